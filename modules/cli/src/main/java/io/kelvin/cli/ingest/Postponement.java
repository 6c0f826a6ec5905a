package io.kelvin.cli.ingest;

/** Ends the attempt of a source whose effect depends on the sources that are not listed yet. */
final class Postponement extends RuntimeException {
  private static final long serialVersionUID = 1;

  Postponement() {
    super(null, null, false, false);
  }
}

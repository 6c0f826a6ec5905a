package io.kelvin.executor.read;

/** The {@link PrefetchBuffer} has dropped a job's input, whose reads have been cancelled. */
final class PrefetchDroppedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  PrefetchDroppedException() {
    super(null, null, false, false);
  }
}

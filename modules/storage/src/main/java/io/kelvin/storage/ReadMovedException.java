package io.kelvin.storage;

/** A read has left the disk queue, because another replica can serve it sooner. */
final class ReadMovedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  ReadMovedException() {
    super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
  }
}

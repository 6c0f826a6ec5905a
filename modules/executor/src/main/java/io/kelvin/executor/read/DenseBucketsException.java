package io.kelvin.executor.read;

/**
 * The selected buckets exceed the memory that was reserved for them, as when most readings lie on
 * cell edges. The reads have been cancelled.
 */
public final class DenseBucketsException extends RuntimeException {
  private static final long serialVersionUID = 1;

  DenseBucketsException() {
    super(null, null, false, false);
  }
}

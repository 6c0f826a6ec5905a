package io.kelvin.protocol;

/** Lends the accumulator memory of a compute node that no query has reserved. Thread-safe. */
public interface MemoryLender {
  /** Takes {@code bytes} if they are free, and returns whether it did. */
  boolean tryBorrowBytes(long bytes);

  void returnBytes(long bytes);
}

package io.kelvin.driver;

import io.kelvin.protocol.MemoryLender;

/** Lends from a fixed number of bytes. */
final class FakeMemoryLender implements MemoryLender {
  private long freeBytes;

  FakeMemoryLender(long freeBytes) {
    this.freeBytes = freeBytes;
  }

  synchronized long getFreeBytes() {
    return freeBytes;
  }

  @Override
  public synchronized boolean tryBorrowBytes(long bytes) {
    boolean fits = bytes <= freeBytes;
    freeBytes -= fits ? bytes : 0;
    return fits;
  }

  @Override
  public synchronized void returnBytes(long bytes) {
    freeBytes += bytes;
  }
}

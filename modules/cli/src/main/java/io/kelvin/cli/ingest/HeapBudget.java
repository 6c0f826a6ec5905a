package io.kelvin.cli.ingest;

import java.util.concurrent.Semaphore;

/**
 * Bounds the heap that the tiles in flight hold, and the garbage that they leave. A tile that needs
 * more than the whole budget runs alone. Thread-safe.
 */
final class HeapBudget {
  private static final int KIB = 1024;

  /** One tile's share. */
  final class Reservation implements AutoCloseable {
    private int kibibytes;

    void reserve(long bytes) {
      kibibytes = Math.clamp(bytes / KIB, 1, budgetKibibytes);
      freeKibibytes.acquireUninterruptibly(kibibytes);
      collectGarbage(bytes);
    }

    void shrink(long bytes) {
      int keptKibibytes = (int) Math.min(bytes / KIB, kibibytes);
      freeKibibytes.release(kibibytes - keptKibibytes);
      kibibytes = keptKibibytes;
    }

    @Override
    public void close() {
      shrink(0);
    }
  }

  private final long limitBytes;
  private final int budgetKibibytes;
  private final Semaphore freeKibibytes;

  HeapBudget(long limitBytes) {
    this.limitBytes = limitBytes;
    long heapBytes = Math.min(Runtime.getRuntime().maxMemory(), limitBytes);
    budgetKibibytes = Math.clamp(heapBytes / 2 / KIB, 1, Integer.MAX_VALUE);
    freeKibibytes = new Semaphore(budgetKibibytes, true);
  }

  Reservation createReservation() {
    return new Reservation();
  }

  /**
   * Without --memory the maximum heap is far above the limit, so that one huge file can be read.
   * The collector would grow the heap to that maximum before it freed the old generation.
   */
  private synchronized void collectGarbage(long neededBytes) {
    Runtime runtime = Runtime.getRuntime();
    if (runtime.maxMemory() > limitBytes
        && runtime.totalMemory() - runtime.freeMemory() + neededBytes > limitBytes) {
      System.gc();
    }
  }
}

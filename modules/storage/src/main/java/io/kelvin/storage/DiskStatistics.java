package io.kelvin.storage;

/** Measures a disk's speed and use from the events of its queue. Not thread-safe. */
final class DiskStatistics {
  /** The mean covers about this many reads. */
  private static final int WINDOW_READ_COUNT = 64;

  /** The first reads count as this many, so that one late read does not mark a disk as slow. */
  private static final int MIN_READ_COUNT = 8;

  static final long MEAN_LIFETIME_NANOS = 10_000_000_000L;

  private static final double BACKLOG_TIME_CONSTANT_NANOS = 2e9;

  private double meanBacklogMillis;
  private long backlogNanos;
  private int runningCount;
  private long updateNanos;
  private long busyNanos;
  private long busyNanosAtRead;
  private long progressNanos;
  private long readNanos;
  private double recentBusyNanos;
  private double recentReadCount;

  void recordStart(long nowNanos) {
    advanceTime(nowNanos);
    if (runningCount++ == 0) {
      progressNanos = nowNanos;
      if (nowNanos - readNanos > MEAN_LIFETIME_NANOS) {
        recentBusyNanos = 0;
        recentReadCount = 0;
      }
    }
  }

  void recordRead(long nowNanos) {
    advanceTime(nowNanos);
    double decay = 1 - 1.0 / WINDOW_READ_COUNT;
    recentBusyNanos = decay * recentBusyNanos + (double) (busyNanos - busyNanosAtRead);
    recentReadCount = decay * recentReadCount + 1;
    busyNanosAtRead = busyNanos;
    readNanos = nowNanos;
    progressNanos = nowNanos;
  }

  void recordEnd(long nowNanos) {
    advanceTime(nowNanos);
    progressNanos = nowNanos;
    if (--runningCount == 0) {
      // Jobs that the page cache has served say nothing about the next read.
      busyNanosAtRead = busyNanos;
    }
  }

  /** Returns the total time for which at least one job was running. */
  long getBusyNanos(long nowNanos) {
    advanceTime(nowNanos);
    return busyNanos;
  }

  /** Returns the recent busy time per read, or 0 if there was no read. */
  long getMeanReadNanos(long nowNanos) {
    return runningCount == 0 && nowNanos - readNanos > MEAN_LIFETIME_NANOS
        ? 0
        : (long) (recentBusyNanos / Math.max(MIN_READ_COUNT, recentReadCount));
  }

  /** Returns for how long jobs have been running without the progress of any. */
  long getStallNanos(long nowNanos) {
    return runningCount == 0 ? 0 : nowNanos - progressNanos;
  }

  /**
   * Takes {@code backlogMillis} for the backlog since the last call, and returns the recent mean.
   */
  long updateMeanBacklog(long backlogMillis, long nowNanos) {
    double elapsedNanos = Math.abs((double) (nowNanos - backlogNanos));
    backlogNanos = nowNanos;
    meanBacklogMillis +=
        ((double) backlogMillis - meanBacklogMillis)
            * (elapsedNanos / (elapsedNanos + BACKLOG_TIME_CONSTANT_NANOS));
    return (long) meanBacklogMillis;
  }

  private void advanceTime(long nowNanos) {
    busyNanos += runningCount > 0 ? nowNanos - updateNanos : 0;
    updateNanos = nowNanos;
  }
}

package io.kelvin.consensus;

/**
 * Finds a leader whose own fsync holds up the commits. It compares with the followers, so disks
 * that are all busy cause no election.
 */
final class FlushMonitor {
  private long flushIndex;

  /** Advances by intervals, so that a pause of the process does not count. */
  private long stalledMillis;

  /** Returns for how long the followers have been ahead of a flush index that has not changed. */
  long updateStalledMillis(RatisServer server, long intervalMillis) {
    long previousIndex = flushIndex;
    flushIndex = server.getFlushIndex();
    boolean isStalled = flushIndex == previousIndex && server.haveFollowersFlushedPast(flushIndex);
    stalledMillis = isStalled ? stalledMillis + intervalMillis : 0;
    return stalledMillis;
  }
}

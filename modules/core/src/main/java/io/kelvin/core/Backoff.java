package io.kelvin.core;

import java.util.random.RandomGenerator;

/** An exponential retry schedule with a limit and jitter. */
public record Backoff(long initialMillis, long maxMillis) {
  private static final int MAX_SHIFT = 30;

  /** Returns the delay after {@code failureCount} consecutive failures, from 1. */
  public long getDelayMillis(int failureCount, RandomGenerator random) {
    long millis = getDelayMillis(failureCount);
    return millis - random.nextLong(millis / 4 + 1);
  }

  /** Omits the jitter, for a timeout, a documented period, or a schedule of the leader alone. */
  public long getDelayMillis(int failureCount) {
    return Math.min(maxMillis, initialMillis << Math.min(failureCount - 1, MAX_SHIFT));
  }
}

package io.kelvin.executor.session;

import io.kelvin.protocol.proto.ScanComparison;

/**
 * Detects that this node scans far slower than other nodes. Each driver compares the node's scans
 * with those of its other participants, and the node sums the comparisons of all queries, because
 * one of many concurrent queries has too few tasks here. See journal/slow-nodes.md. Confined to the
 * event loop.
 */
public final class SlowdownMeter {
  /** Scan time up to this multiple of the expected time is normal variation. */
  private static final double TOLERATED_RATIO = 2;

  /** The excess at which the node becomes slow. It stays slow until the excess is 0. */
  private static final double SLOW_EXCESS_NANOS_PER_CORE = 1.5e9;

  /** Bounds the healthy work that clears the status. */
  private static final double MAX_EXCESS_NANOS_PER_CORE = 3e9;

  /**
   * A slow node can get no tasks, so its status expires this long after the last comparison. The
   * period doubles each time that the node is then found to be still slow.
   */
  private static final long MIN_EXPIRY_MILLIS = 30_000;

  private static final long MAX_EXPIRY_MILLIS = 480_000;

  /**
   * With this share of each core, scans are slow because their code is not compiled yet, or because
   * the node's other threads are busy. Avoiding the node would keep its code uncompiled.
   */
  private static final double MIN_HEALTHY_CORE_SHARE = 0.4;

  /** Beyond this, the processor itself is taken to be slow, which its share does not show. */
  private static final double MAX_DISMISSED_SLOWDOWN = 16;

  /** One pause of the node can give a comparison any ratio. */
  private static final int MIN_UNDISMISSED_COMPARISON_COUNT = 3;

  /** Covers several of the leader's measurements. */
  private static final long DISMISSAL_MILLIS = 15_000;

  private final int coreCount;
  private double excessNanos;

  // The sums over the comparisons that have raised excessNanos since it was last 0.
  private double actualNanos;
  private double expectedNanos;
  private int slowComparisonCount;

  private long expiryPeriodMillis = MIN_EXPIRY_MILLIS;
  private long lastComparisonMillis;
  private boolean isSlow;
  private long dismissalEndMillis = Long.MIN_VALUE;

  public SlowdownMeter(int coreCount) {
    this.coreCount = coreCount;
  }

  public void recordComparison(ScanComparison comparison, long nowMillis) {
    double nanos = (double) comparison.getActualNanos();
    // A time between the two estimates is no evidence.
    double addedNanos =
        nanos
            - Math.clamp(
                nanos,
                TOLERATED_RATIO * (double) comparison.getMinExpectedNanos(),
                TOLERATED_RATIO * (double) comparison.getMaxExpectedNanos());
    if (hasExpired(nowMillis) && isSlow && addedNanos > 0) {
      expiryPeriodMillis = Math.min(MAX_EXPIRY_MILLIS, 2 * expiryPeriodMillis);
    } else if (hasExpired(nowMillis)) {
      reset();
    }
    lastComparisonMillis = nowMillis;
    if (addedNanos > 0) {
      slowComparisonCount++;
      actualNanos += nanos;
      expectedNanos += (double) comparison.getMaxExpectedNanos();
    }
    excessNanos = Math.min(MAX_EXCESS_NANOS_PER_CORE * coreCount, excessNanos + addedNanos);
    isSlow |= excessNanos >= SLOW_EXCESS_NANOS_PER_CORE * coreCount;
    if (excessNanos <= 0) {
      reset();
    }
  }

  /** Takes the CPU time that the process has recently got, as a share of the elapsed time. */
  public void recordCoreShare(double coreShare, long nowMillis) {
    if (coreShare >= MIN_HEALTHY_CORE_SHARE * coreCount) {
      dismissalEndMillis = nowMillis + DISMISSAL_MILLIS;
      if (getRatio() <= MAX_DISMISSED_SLOWDOWN) {
        reset();
      }
    }
  }

  /** Returns whether the scans are slow, or half of the evidence for that exists. */
  public boolean needsMeasurement(long nowMillis) {
    return !hasExpired(nowMillis)
        && (isSlow || 2 * excessNanos >= SLOW_EXCESS_NANOS_PER_CORE * coreCount);
  }

  /** Returns the node's scan time as a multiple of other nodes', or 0 unless it is slow. */
  public float getSlowdown(long nowMillis) {
    return isReported(nowMillis) && !hasExpired(nowMillis) ? (float) getRatio() : 0;
  }

  /** Returns whether the latest comparisons showed the node to be slow, and have expired. */
  public boolean hasSlowdownExpired(long nowMillis) {
    return isReported(nowMillis) && hasExpired(nowMillis);
  }

  private boolean isReported(long nowMillis) {
    return isSlow
        && (nowMillis >= dismissalEndMillis
            || (getRatio() > MAX_DISMISSED_SLOWDOWN
                && slowComparisonCount >= MIN_UNDISMISSED_COMPARISON_COUNT));
  }

  private double getRatio() {
    return actualNanos / Math.max(1, expectedNanos);
  }

  private boolean hasExpired(long nowMillis) {
    return nowMillis - lastComparisonMillis >= expiryPeriodMillis;
  }

  private void reset() {
    excessNanos = 0;
    slowComparisonCount = 0;
    actualNanos = 0;
    expectedNanos = 0;
    expiryPeriodMillis = MIN_EXPIRY_MILLIS;
    isSlow = false;
  }
}

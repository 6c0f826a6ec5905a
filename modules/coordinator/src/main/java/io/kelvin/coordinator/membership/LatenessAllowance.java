package io.kelvin.coordinator.membership;

/**
 * What one storage node's recent heartbeats add to its timeout. Reads saturate its link by design,
 * and each lost packet then doubles a heartbeat's delay. See journal/lossy-links.md.
 */
final class LatenessAllowance {
  private static final long LATENESS_FACTOR = 8;
  private static final long MAX_MILLIS = 12_000;
  private static final double HALF_LIFE_MILLIS = 30_000;

  /** Less than TCP's least retransmission timeout is not due to a lost packet. */
  static final long MIN_LATENESS_MILLIS = 200;

  /** After this long without a late heartbeat, earlier lateness no longer extends a timeout. */
  static final long EXPIRY_MILLIS = 20_000;

  /** A longer silence was an outage, and says nothing about the link's load. */
  private static final long MAX_LATENESS_MILLIS = 20_000;

  private long lastHeartbeatMillis = -1;
  private long lastLateMillis;
  private double millis;

  long getMillis() {
    return (long) millis;
  }

  /** Records a heartbeat, also one that ends a false death. */
  void recordHeartbeat(long nowMillis, long intervalMillis) {
    long gapMillis = lastHeartbeatMillis < 0 ? 0 : nowMillis - lastHeartbeatMillis;
    lastHeartbeatMillis = nowMillis;
    millis *= Math.pow(0.5, (double) gapMillis / HALF_LIFE_MILLIS);
    long latenessMillis = gapMillis - intervalMillis;
    if (latenessMillis >= MIN_LATENESS_MILLIS && latenessMillis <= MAX_LATENESS_MILLIS) {
      millis = Math.max(millis, (double) Math.min(MAX_MILLIS, LATENESS_FACTOR * latenessMillis));
      lastLateMillis = nowMillis;
    } else if (nowMillis - lastLateMillis > EXPIRY_MILLIS) {
      millis = 0;
    }
  }
}

package io.kelvin.executor.schedule;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Measures each user's recent share of a node's running work. Deadlines alone let one user's
 * overdue backlog pass everything, so the work of a user who is far behind another is promoted
 * ahead of all deadlines. With one user, or with similar shares, nothing is promoted. See
 * journal/fair-shares.md. Confined to the event loop.
 */
public final class UserShares {
  /** Exceeds any backlog, and fits the 32 bits of a read's remaining time. */
  public static final long PROMOTION_MILLIS = 24 * 3_600_000L;

  /** The usage of a user who has the node alone tends to this. */
  private static final double DECAY_MILLIS = 5_000;

  /** A user is behind if another's usage exceeds this multiple of theirs, plus the slack. */
  private static final double MAX_USAGE_RATIO = 2;

  private static final double SLACK_MILLIS = 1_000;
  private static final double MIN_RETAINED_MILLIS = 1;

  private static final class Share {
    int jobCount;
    double usageMillis;
  }

  private final LongSupplier clockMillis;
  private final Map<String, Share> sharesByUser = new HashMap<>();
  private int jobCount;
  private long updateMillis;
  private double maxUsageMillis;

  public UserShares(LongSupplier clockMillis) {
    this.clockMillis = clockMillis;
    updateMillis = clockMillis.getAsLong();
  }

  /** Time is divided among the users by their numbers of started jobs. */
  void recordStart(String user) {
    addJobs(user, 1);
  }

  void recordEnd(String user) {
    addJobs(user, -1);
  }

  public boolean isBehind(String user) {
    updateUsage();
    Share share = sharesByUser.get(user);
    return maxUsageMillis
        > MAX_USAGE_RATIO * (share == null ? 0 : share.usageMillis) + SLACK_MILLIS;
  }

  private void addJobs(String user, int count) {
    updateUsage();
    sharesByUser.computeIfAbsent(user, _ -> new Share()).jobCount += count;
    jobCount += count;
  }

  private void updateUsage() {
    long nowMillis = clockMillis.getAsLong();
    if (nowMillis <= updateMillis) {
      return;
    }
    double retainedFraction = StrictMath.exp((double) (updateMillis - nowMillis) / DECAY_MILLIS);
    double millisPerJob = DECAY_MILLIS * (1 - retainedFraction) / Math.max(1, jobCount);
    updateMillis = nowMillis;
    maxUsageMillis = 0;
    for (Share share : sharesByUser.values()) {
      share.usageMillis = retainedFraction * share.usageMillis + millisPerJob * share.jobCount;
      maxUsageMillis = Math.max(maxUsageMillis, share.usageMillis);
    }
    sharesByUser
        .values()
        .removeIf(share -> share.jobCount == 0 && share.usageMillis < MIN_RETAINED_MILLIS);
  }
}

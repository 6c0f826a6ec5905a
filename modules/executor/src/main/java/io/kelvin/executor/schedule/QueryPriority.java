package io.kelvin.executor.schedule;

import java.util.Arrays;
import java.util.function.LongSupplier;

/**
 * How far a query's work yields to that of smaller queries. Each queue of a node is ordered by
 * deadline: the time of arrival plus a deferral that grows with the query's size. Small queries
 * overtake all others, those of seconds run in order of arrival, those of hours yield to them, and
 * nothing starves. See journal/deadlines.md.
 *
 * @param user whose {@link UserShares share} can promote the work ahead of all deadlines
 * @param readingsPerCore the work on all nodes over all cores, so that every node ranks alike
 * @param burstReadingsPerCore the size that decides whether the query is small; infinite if it is
 *     part of a batch, whose queries run in order of arrival
 * @param overloadOffsetMillis gives the query's current offset in the node's {@link OverloadOrder}
 */
public record QueryPriority(
    String user,
    double readingsPerCore,
    double burstReadingsPerCore,
    LongSupplier overloadOffsetMillis) {
  /** A query is small well below this size, which is less than a task per core. */
  private static final double SMALL_READINGS_PER_CORE = 1 << 18;

  /** The time for which a query that is not small yields to small ones. */
  private static final double SMALL_QUERY_LEAD_MILLIS = 16_000;

  /** With this many earlier queries of its user on a node, a query is part of a batch. */
  private static final int MIN_BATCH_QUERY_COUNT = 3;

  private static final double DEFERRAL_MILLIS_PER_READING = 1e-4;
  private static final double MAX_DEFERRAL_MILLIS = 60_000;

  /**
   * Work that arrives this soon after its query, such as a stolen task, keeps the position of the
   * query.
   */
  private static final long MAX_BACKDATING_MILLIS = 12_000;

  public QueryPriority(String user, double readingsPerCore) {
    this(user, readingsPerCore, readingsPerCore, () -> 0);
  }

  /**
   * A user's earlier queries of at most twice the size add to a query's size, so that a burst is
   * not small. In a batch, each small query that overtook would only let a larger one in sooner;
   * see journal/batch-order.md.
   */
  public static QueryPriority chooseBeside(String user, double size, double... otherSizes) {
    double burstSize =
        otherSizes.length >= MIN_BATCH_QUERY_COUNT
            ? Double.POSITIVE_INFINITY
            : size + Arrays.stream(otherSizes).filter(other -> other <= 2 * size).sum();
    return new QueryPriority(user, size, burstSize, () -> 0);
  }

  public QueryPriority withOverloadOffset(LongSupplier offsetMillis) {
    return new QueryPriority(user, readingsPerCore, burstReadingsPerCore, offsetMillis);
  }

  /**
   * Returns whether the node is overloaded and this query is over twice the size of {@code other}.
   * Its tasks then join no job of {@code other}, whose deadline their own reads would get.
   */
  public boolean yieldsTo(QueryPriority other) {
    return overloadOffsetMillis.getAsLong() - other.overloadOffsetMillis.getAsLong()
        > OverloadOrder.OFFSET_MILLIS_PER_DOUBLING;
  }

  public long getDeferralMillis() {
    double ratio = burstReadingsPerCore / SMALL_READINGS_PER_CORE;
    return (long)
        Math.min(
            MAX_DEFERRAL_MILLIS,
            SMALL_QUERY_LEAD_MILLIS * (1 - 1 / (1 + Math.pow(ratio, 4)))
                + DEFERRAL_MILLIS_PER_READING * readingsPerCore);
  }

  /**
   * Returns the deadline of work that arrives at {@code arrivalMillis}, for a query that arrived at
   * {@code startMillis}.
   */
  public long getDeadlineMillis(long startMillis, long arrivalMillis) {
    return Math.max(startMillis, arrivalMillis - MAX_BACKDATING_MILLIS) + getDeferralMillis();
  }

  /**
   * Adds the current overload offset to a result of {@link #getDeadlineMillis}. A positive offset
   * counts from {@code startMillis}, so a query yields for it once, and not again with each task.
   */
  public long addOverloadOffset(long startMillis, long deadlineMillis) {
    long offsetMillis = overloadOffsetMillis.getAsLong();
    return offsetMillis <= 0
        ? deadlineMillis + offsetMillis
        : Math.max(deadlineMillis, getDeadlineMillis(startMillis, startMillis) + offsetMillis);
  }
}

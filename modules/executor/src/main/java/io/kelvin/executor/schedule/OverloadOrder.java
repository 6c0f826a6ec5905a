package io.kelvin.executor.schedule;

/**
 * Orders a node's queries by size while the cluster has many. In order of arrival every query waits
 * for the whole backlog, which gives the lowest p95 only while that is short. The order is an
 * offset to the deadlines of {@link QueryPriority}, so every queue follows it, and it is bounded,
 * so nothing starves. See journal/overload-order.md. Confined to the event loop.
 */
public final class OverloadOrder {
  /** An overload begins above this many queries. */
  private static final int MAX_REGULAR_QUERY_COUNT = 24;

  /** An overload ends below this many queries. The gap keeps changes of the order rare. */
  private static final int MIN_OVERLOAD_QUERY_COUNT = 16;

  /**
   * At the storage nodes, the reads of nodes without an overload rank with queries of this size.
   */
  private static final double ZERO_OFFSET_READINGS_PER_CORE = 1 << 20;

  /** Exceeds the spread of a burst's arrivals, and the small queries' lead. */
  static final long OFFSET_MILLIS_PER_DOUBLING = 24_000;

  private static final long MAX_OFFSET_MILLIS = 120_000;

  private boolean isOverloaded;

  public boolean isOverloaded() {
    return isOverloaded;
  }

  /** Takes the number of running queries, and returns whether the offsets have changed. */
  public boolean updateQueryCount(int queryCount) {
    boolean wasOverloaded = isOverloaded;
    isOverloaded =
        wasOverloaded
            ? queryCount >= MIN_OVERLOAD_QUERY_COUNT
            : queryCount > MAX_REGULAR_QUERY_COUNT;
    return isOverloaded != wasOverloaded;
  }

  /**
   * Returns the current offset of a query that scans {@code readingsPerCore}; it can be negative.
   */
  public long getOffsetMillis(double readingsPerCore) {
    if (!isOverloaded) {
      return 0;
    }
    double doublingCount =
        StrictMath.log(readingsPerCore / ZERO_OFFSET_READINGS_PER_CORE) / StrictMath.log(2);
    return Math.clamp(
        (long) (OFFSET_MILLIS_PER_DOUBLING * doublingCount), -MAX_OFFSET_MILLIS, MAX_OFFSET_MILLIS);
  }
}

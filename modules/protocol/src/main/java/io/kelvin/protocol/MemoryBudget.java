package io.kelvin.protocol;

/**
 * The division of a compute node's memory budget.
 *
 * <p>The buffers form separate pools. A task waits for a holder, but a holder waits for nothing, so
 * the pools cannot deadlock.
 */
public record MemoryBudget(long totalBytes) {
  /** The task pool holds the input of at least this many tasks per core. */
  public static final int TASKS_PER_CORE = 4;

  /** The heap beyond the budget that a node has for small plans, and again for large ones. */
  public static final long PLAN_ALLOWANCE_BYTES = 4L << 20;

  /** The heap beyond the budget for the one task that a node scans in parts at a time. */
  public static final long MULTIPART_HEAP_BYTES = 3 << 20;

  /** On a small node, the heap beyond the budget provides the rest of this. */
  private static final long MIN_INDEX_POOL_BYTES = 3 << 19;

  private static final long AMPLE_BUFFER_BYTES = 128L << 20;
  private static final long MAX_SMALL_NODE_BYTES = 2L << 30;
  private static final int MIN_FETCH_COUNT = 4;
  private static final int MAX_FETCH_COUNT = 32;

  /**
   * Either the heap or direct memory can hold nearly all of the buffers, so a node provides for
   * them twice. Up to this size of the buffers, the JVM's allowance pays for that; see
   * journal/heap-bounds.md.
   */
  private static final long SMALL_BUFFER_BYTES = 40L << 20;

  /** Returns what queries can reserve for accumulators, which are on the heap. */
  public long getAccumulatorBytes() {
    long bufferBytes = getBufferBytes();
    return totalBytes
        - bufferBytes
        - Math.max(0, bufferBytes - SMALL_BUFFER_BYTES)
        - getExtraCacheMemoryBytes();
  }

  /** Returns how much of the accumulators' memory all plans together may borrow. */
  public long getMaxPlanLoanBytes() {
    return getAccumulatorBytes() / 8 * 7;
  }

  /** Returns the accumulator memory that plans always leave. */
  public long getUnlentBytes() {
    return getAccumulatorBytes() - getMaxPlanLoanBytes();
  }

  /** Returns the size of the largest plan. */
  public long getMaxPlanBytes() {
    return PLAN_ALLOWANCE_BYTES + getMaxPlanLoanBytes();
  }

  /** Returns the size of all pools together. About half is on the heap and half is direct. */
  public long getBufferBytes() {
    return Math.min(totalBytes / 4, Math.max(AMPLE_BUFFER_BYTES, totalBytes / 16));
  }

  /** Returns the pool for the tile bytes and outgoing contributions of running tasks. */
  public long getTaskPoolBytes() {
    return getBufferBytes() / 2;
  }

  /** Returns the part of the task pool that a task takes if it is scanned in parts. */
  public long getMultipartPoolBytes() {
    return getTaskPoolBytes() * 3 / 4;
  }

  /** Returns the pool for the indexes and chunk plans of running tasks. */
  public long getIndexPoolBytes() {
    return Math.max(MIN_INDEX_POOL_BYTES, getBufferBytes() / 4);
  }

  /** Returns the pool for incoming contributions, and for partials on their way to an owner. */
  public long getReceivePoolBytes() {
    return getBufferBytes() / 8;
  }

  /** Returns the pool for merging and encoding slices. */
  public long getFinishPoolBytes() {
    return getBufferBytes() / 4;
  }

  /**
   * Returns how many of a slice's remote partials its owner fetches at once. A hot slice can have
   * one on every node, and each round of fetches delays the result.
   */
  public int getParallelFetchCount(int sourceCount, long blockBytes) {
    long fittingCount = getFinishPoolBytes() / 4 / Math.max(1, blockBytes);
    return Math.min(sourceCount, Math.clamp(fittingCount, MIN_FETCH_COUNT, MAX_FETCH_COUNT));
  }

  /**
   * Returns the heap for parsed tile indexes and the tables of the disk cache and the kept states.
   * Apart from {@link #getExtraCacheMemoryBytes}, it is what tasks leave free in the index pool.
   */
  public long getCacheMemoryBytes() {
    return getBufferBytes() / 8 + getExtraCacheMemoryBytes();
  }

  /** Returns the part of {@link #getCacheMemoryBytes} for the table of kept states. */
  public long getStateTableBytes() {
    return getCacheMemoryBytes() / 8;
  }

  /** Returns the part of {@link #getCacheMemoryBytes} for tile indexes and the disk cache. */
  public long getTileCacheMemoryBytes() {
    return getCacheMemoryBytes() - getStateTableBytes();
  }

  /** Returns the heap beside the buffers with which a large node addresses a cache of terabytes. */
  public long getExtraCacheMemoryBytes() {
    return Math.max(0, totalBytes - MAX_SMALL_NODE_BYTES) / 40;
  }
}

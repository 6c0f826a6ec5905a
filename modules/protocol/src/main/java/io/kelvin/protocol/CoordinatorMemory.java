package io.kelvin.protocol;

import java.util.Arrays;

/**
 * Divides a coordinator's heap. Every ceiling on that heap is a {@link Share}, and the catalog's
 * tiles and segments get the remainder. See journal/coordinator-memory.md.
 */
public record CoordinatorMemory(long heapBytes) {
  private static final long MIB = 1 << 20;

  public static final long DEFAULT_HEAP_BYTES = 4096 * MIB;

  /** For the collector's free regions, connections and the JDK. */
  private static final int RESERVE_DIVISOR = 10;

  /** A scaling share grows at this fraction of its rate beyond the default heap. */
  private static final int GROWTH_DIVISOR = 4;

  /** With the default heap, the largest batches of one dataset fit in this fraction. */
  private static final int MAX_COMPACTION_DIVISOR = 6;

  /** Ingest can fill the rest of the catalog's unused bytes while a batch runs. */
  private static final double CATALOG_LOAN_FRACTION = 0.75;

  /** Each is proportional to the heap up to {@link #DEFAULT_HEAP_BYTES}. */
  public enum Share {
    /** The records of active queries and of retained results, when a query is accepted. */
    QUERY_RECORDS(512, true),
    /** The slices that those queries add afterwards. Users with few may exceed it by a tenth. */
    SLICES(512, true),
    QUERY_HISTORY(128, false),
    RECENT_SLICES(16, false),
    COORDINATES(640, false),
    RESULT_SCHEMAS(64, false),
    REQUEST_BODIES(64, false),
    RESPONSES(128, false),
    RESPONSE_FILE_WRITES(32, false),
    GEOTIFF_CONVERSIONS(128, false),
    GEOTIFF_CHUNKS(64, false),
    TILE_SELECTIONS(96, true),
    SKETCHES(8, false),
    /** The minimum; see {@link #getCompactionBytes}. */
    COMPACTION_BATCHES(32, false),
    BACKUP_COMMANDS(64, true),
    RAFT_LOG(32, false),
    UNAUTHENTICATED_NODE_CONNECTIONS(96, false),
    UNAUTHENTICATED_HTTP_CONNECTIONS(32, false);

    private final int defaultMib;
    private final boolean isScaling;

    Share(int defaultMib, boolean isScaling) {
      this.defaultMib = defaultMib;
      this.isScaling = isScaling;
    }
  }

  public static CoordinatorMemory ofThisProcess() {
    return new CoordinatorMemory(Runtime.getRuntime().maxMemory());
  }

  public long getBytes(Share share) {
    long excessBytes = Math.max(0, heapBytes - DEFAULT_HEAP_BYTES);
    long basisBytes =
        heapBytes - excessBytes + (share.isScaling ? excessBytes / GROWTH_DIVISOR : 0);
    return basisBytes * share.defaultMib / (DEFAULT_HEAP_BYTES / MIB);
  }

  public long getReserveBytes() {
    return heapBytes / RESERVE_DIVISOR;
  }

  /** Returns the bytes for running compactions, which borrow from the catalog's unused ones. */
  public long getCompactionBytes(long usedCatalogBytes) {
    long unusedBytes = Math.max(0, getCatalogBytes() - usedCatalogBytes);
    long loanBytes = (long) (CATALOG_LOAN_FRACTION * (double) unusedBytes);
    return Math.min(
        heapBytes / MAX_COMPACTION_DIVISOR, getBytes(Share.COMPACTION_BATCHES) + loanBytes);
  }

  /** Returns the bytes for the catalog's tiles and segments. */
  public long getCatalogBytes() {
    return heapBytes
        - getReserveBytes()
        - Arrays.stream(Share.values()).mapToLong(this::getBytes).sum();
  }
}

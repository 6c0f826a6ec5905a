package io.kelvin.coordinator.term;

import io.kelvin.catalog.Catalog;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;

/** Keeps the catalog within its share of the heap, so that ingest cannot stop the coordinators. */
public record CatalogCapacity(long usedBytes, long maxBytes) {
  /** Includes the segments that compaction will add, since nothing refuses those. */
  public static CatalogCapacity measure(LeaderTerm term) {
    Catalog catalog = term.getCatalog();
    LeaderOptions options = term.getOptions();
    return new CatalogCapacity(
        catalog.estimateHeapBytes(options.compaction().shape().getSegmentBytes()),
        options.getMemory().getCatalogBytes());
  }

  /** Fails with REFUSED if no further tile may be added. */
  public void checkAvailable() {
    if (usedBytes >= maxBytes) {
      throw new KelvinException(
          ErrorCode.REFUSED,
          ("the catalog's tiles and segments take %d bytes of the leader's heap, and may take %d; restart"
                  + " the coordinators with a larger --coordinator-memory, or delete tiles and wait"
                  + " for snapshot_retention_seconds")
              .formatted(usedBytes, maxBytes));
    }
  }
}

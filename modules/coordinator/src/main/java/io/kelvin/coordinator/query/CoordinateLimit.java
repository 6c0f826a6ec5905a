package io.kelvin.coordinator.query;

import io.kelvin.core.Aggregate;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Grid;
import io.kelvin.core.KelvinException;
import io.kelvin.core.Query;
import io.kelvin.protocol.CoordinatorMemory;
import io.kelvin.protocol.CoordinatorMemory.Share;

/** The limit on a result's coordinate arrays, which the leader builds for each metadata request. */
final class CoordinateLimit {
  /**
   * Each of two API threads holds up to five copies of a forwarded response before it is charged.
   * With the default heap, every query within the parser's limits passes.
   */
  private static final int COPY_COUNT = 2 * 5;

  private CoordinateLimit() {}

  /** Fails with REFUSED if the coordinates of {@code query} exceed their share of the heap. */
  static void checkSize(Query query, CoordinatorMemory memory) {
    Grid grid = query.grid();
    long valueCount =
        (long) grid.width() + grid.height() + (grid.hasTimeStep() ? grid.getStepCount() : 0);
    for (Aggregate aggregate : query.aggregates()) {
      if (aggregate instanceof Aggregate.Histogram histogram) {
        valueCount += histogram.binCount();
      }
    }
    long byteCount = valueCount * Long.BYTES;
    long maxBytes = memory.getBytes(Share.COORDINATES) / COPY_COUNT;
    if (byteCount > maxBytes) {
      throw new KelvinException(
          ErrorCode.REFUSED,
          ("the result's coordinates take %d bytes, and may take %d of the leader's heap; use"
                  + " fewer columns, rows, time steps or bins, or raise --coordinator-memory")
              .formatted(byteCount, maxBytes));
    }
  }
}

package io.kelvin.scan;

import io.kelvin.core.BucketFilter;
import io.kelvin.format.TileIndex;
import org.jspecify.annotations.Nullable;

/** Decides how much of a chunk's coordinates a {@link CellMapper} needs. Thread-safe. */
interface CoordinatePlanner {
  /** The components of a {@link ChunkPlan} that depend on the kind of grid. */
  record Plan(
      BucketFilter[] bucketFilters,
      double longitudeShift,
      ChunkPlan.@Nullable QuantumAxes quantumAxes,
      ChunkPlan.@Nullable Float32Axes float32Axes,
      int blockKey) {}

  /**
   * Plans a chunk, and updates the elements LAT_COLUMN and LON_COLUMN of the three arrays, which
   * are indexed by the query's column.
   *
   * @param step see {@link ChunkPlan#step}
   * @param isNeeded whether a column is decoded; on entry, whether an expression reads it. A
   *     coordinate that is not decoded maps as its least value does
   * @param sourceColumns the tile's column to decode
   * @param ranges the range of that column in the chunk
   */
  Plan planChunk(
      TileIndex index,
      int chunk,
      int step,
      boolean needsMask,
      boolean[] isNeeded,
      int[] sourceColumns,
      ValueRange[] ranges);
}

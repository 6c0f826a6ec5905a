package io.kelvin.scan;

import io.kelvin.core.BucketFilter;
import org.jspecify.annotations.Nullable;

/**
 * The work that one chunk needs, as far as its entry in the tile's index proves.
 *
 * @param decodedColumns the query's columns to decode
 * @param tileColumns the index in the tile of each of {@code decodedColumns}, followed by the other
 *     columns that have their keys
 * @param bucketFilters by LAT_COLUMN and LON_COLUMN, the buckets that are needed
 * @param constantColumns the query's columns for which one value can stand for all readings
 * @param constants that value for each of {@code constantColumns}
 * @param float32Columns for each of the query's columns, whether it decodes to float32 in the tile
 * @param coordinatePrecision present if the snapping of footprints depends on it
 * @param longitudeShift if all readings are in the grid's box, the multiple of 360 that each adds
 *     to {@code longitude - west}; otherwise NaN
 * @param quantumAxes present if lat and lon can be mapped from their quanta
 * @param float32Axes present if lat and lon are decoded as float32, for the mapping alone
 * @param step the time step of all readings, or -1 if it must be found per reading
 * @param blockKey the key of the block of all readings, or -1 if it must be found per reading
 * @param conditions the conjuncts of {@code where} that may be false or missing
 * @param dropsMissing whether some reading may lack every primary input
 */
record ChunkPlan(
    int[] decodedColumns,
    int[] tileColumns,
    BucketFilter[] bucketFilters,
    int[] constantColumns,
    double[] constants,
    boolean[] float32Columns,
    @Nullable CoordinatePrecision coordinatePrecision,
    double longitudeShift,
    @Nullable QuantumAxes quantumAxes,
    @Nullable Float32Axes float32Axes,
    int step,
    int blockKey,
    Condition[] conditions,
    boolean needsMask,
    boolean dropsMissing) {

  /** The plan of a chunk that cannot affect the result. */
  static final ChunkPlan SKIPPED =
      new ChunkPlan(
          new int[0],
          new int[0],
          new BucketFilter[0],
          new int[0],
          new double[0],
          new boolean[0],
          null,
          0,
          null,
          null,
          0,
          0,
          new Condition[0],
          false,
          false);

  /**
   * A conjunct that the chunk needs.
   *
   * @param conjunct an index into {@link ScanPlan#conjuncts}
   * @param tableOrigin if it reads one column, whose values span less than {@link
   *     PageFilter#MAX_TABLE_LENGTH}, the start of such a span; otherwise NaN
   */
  record Condition(int conjunct, double tableOrigin) {}

  record QuantumAxes(QuantumAxis rows, QuantumAxis columns) {}

  record Float32Axes(Float32Axis rows, Float32Axis columns) {}

  @SuppressWarnings("ReferenceEquality")
  boolean isSkipped() {
    return this == SKIPPED;
  }

  BucketFilter getBucketFilter(int tileColumn) {
    return tileColumn < bucketFilters.length ? bucketFilters[tileColumn] : BucketFilter.ALL;
  }

  boolean isInterior() {
    return !Double.isNaN(longitudeShift);
  }
}

package io.kelvin.scan;

import static io.kelvin.core.FootprintColumns.wrapOffset;
import static io.kelvin.format.TileIndex.LAT_COLUMN;
import static io.kelvin.format.TileIndex.LON_COLUMN;

import io.kelvin.core.FootprintColumns;
import io.kelvin.format.TileIndex;

/**
 * Bounds how far the rounding of a tile's coordinates has moved the corners of its footprints. It
 * depends only on their packing, which compaction keeps.
 */
record CoordinatePrecision(Axis latitude, Axis longitude) {
  /** With a larger error, the two sides of a footprint could meet. */
  static final double MAX_FRACTION = 1.0 / 4;

  /**
   * About 11 m, with room for a float32 scale. The centres of a grid are commonly exact multiples
   * of a coarser packing, such as 0.01 or whole degrees, so a tolerance of that size would move
   * exact sides.
   */
  private static final double MAX_ROUNDING_STEP_DEGREES = 1.001e-4;

  static CoordinatePrecision forTile(TileIndex index) {
    return new CoordinatePrecision(
        new Axis(index.isFloat32(LAT_COLUMN), index.getPackingStep(LAT_COLUMN), 90),
        new Axis(index.isFloat32(LON_COLUMN), index.getPackingStep(LON_COLUMN), 360));
  }

  /**
   * One coordinate.
   *
   * @param maxDegrees its largest magnitude. A small float32 value keeps the error of a large one
   *     from which it was computed, as by a wrap from [0, 360] to [-180, 180].
   */
  record Axis(boolean isFloat32, double packingStep, float maxDegrees) {
    /** Returns the largest error of {@code corners}, as a fraction of their extent. */
    double computeRelativeError(double[] corners) {
      double minOffset = 0;
      double maxOffset = 0;
      for (double corner : corners) {
        double offset = wrapOffset(corner - corners[0]);
        minOffset = Math.min(minOffset, offset);
        maxOffset = Math.max(maxOffset, offset);
      }
      double extent = maxOffset - minOffset;
      double error = FootprintColumns.UNIT_DEGREES;
      if (isFloat32) {
        // A corner that is extrapolated along both axes has four times the error of a centre.
        error += Math.max(2 * Math.ulp((float) corners[0]), Math.ulp(maxDegrees));
      }
      if (packingStep <= MAX_ROUNDING_STEP_DEGREES) {
        error += packingStep;
      }
      return Math.min(MAX_FRACTION, error / extent);
    }
  }
}

package io.kelvin.ingest.footprint;

import io.kelvin.core.FootprintColumns;
import io.kelvin.format.PackedColumn;
import io.kelvin.format.PackedType;
import io.kelvin.format.Packing;
import io.kelvin.format.Strides;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;

/**
 * The footprints of a tile, in the form of {@link FootprintColumns}.
 *
 * @param latOffsets by corner, the results of {@link #encodeOffset}
 * @param chords the distance from each reading to its farthest corner, through the unit sphere
 */
record Footprints(
    List<int[]> latOffsets,
    Strides latStrides,
    List<int[]> lonOffsets,
    Strides lonStrides,
    DoubleSummaryStatistics chords) {
  /** A corner that is farther from its reading is taken for an undeclared fill value. */
  static final int MAX_RADIUS_DEGREES = 15;

  static final double MAX_CHORD = 2 * StrictMath.sin(StrictMath.toRadians(MAX_RADIUS_DEGREES) / 2);
  private static final int MISSING_OFFSET = Integer.MIN_VALUE;
  private static final Packing PACKING =
      Packing.IDENTITY
          .withScaling(FootprintColumns.UNIT_DEGREES, 0, false)
          .withMissingValues(MISSING_OFFSET);

  static int[] createMissingOffsets(int count) {
    int[] offsets = new int[count];
    Arrays.fill(offsets, MISSING_OFFSET);
    return offsets;
  }

  static int encodeOffset(double corner, double center) {
    double offset = FootprintColumns.roundToUnit(corner) - FootprintColumns.roundToUnit(center);
    return (int) (FootprintColumns.wrapOffset(offset) / FootprintColumns.UNIT_DEGREES);
  }

  static boolean isValidLatitude(double latitude) {
    return Math.abs(latitude) <= 90;
  }

  static boolean isValidLongitude(double longitude) {
    return longitude >= -180 && longitude <= 360;
  }

  List<PackedColumn> createColumns() {
    List<PackedColumn> columns = new ArrayList<>();
    for (int corner = 0; corner < FootprintColumns.CORNER_COUNT; corner++) {
      columns.add(
          createColumn(
              FootprintColumns.LAT_OFFSET_NAMES.get(corner), latOffsets.get(corner), latStrides));
      columns.add(
          createColumn(
              FootprintColumns.LON_OFFSET_NAMES.get(corner), lonOffsets.get(corner), lonStrides));
    }
    columns.add(createRadiusColumn(FootprintColumns.MAX_RADIUS_NAME, Math.max(0, chords.getMax())));
    columns.add(createRadiusColumn(FootprintColumns.MEAN_RADIUS_NAME, chords.getAverage()));
    return columns;
  }

  private static PackedColumn createRadiusColumn(String name, double chord) {
    double degrees = StrictMath.toDegrees(2 * StrictMath.asin(chord / 2));
    // Two more units cover the truncation, and the rounding of the corners.
    int[] value = {(int) (degrees / FootprintColumns.UNIT_DEGREES) + 2};
    return createColumn(name, value, Strides.PER_TILE);
  }

  private static PackedColumn createColumn(String name, int[] values, Strides strides) {
    return new PackedColumn(name, "", PackedType.INT32, values, strides, PACKING);
  }
}

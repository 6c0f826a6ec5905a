package io.kelvin.ingest.cf;

import io.kelvin.format.PackedColumn;
import io.kelvin.format.PackedType;
import io.kelvin.format.Packing;
import java.util.Arrays;
import java.util.Collections;

/** Normalizes the longitude axis of a grid that extends beyond [-180, 360], such as 20 to 380. */
final class LongitudeAxis {
  /** Larger magnitudes, such as -999, are undeclared fill values. */
  private static final double MAX_MAGNITUDE = 720;

  private LongitudeAxis() {}

  /**
   * Returns whether {@code space} is a grid, or one row, column or cell of a grid. The latitude and
   * longitude of a list with one point share their dimension.
   */
  static boolean isAxis(ReadingSpace space) {
    Geolocation pair = space.geolocation();
    return space.isGrid()
        || ((pair.lat().getElementCount() == 1 || pair.lon().getElementCount() == 1)
            && Collections.disjoint(pair.lat().dimensions(), pair.lon().dimensions()));
  }

  /** Returns {@code axis} with its out-of-range values shifted by a multiple of 360 degrees. */
  static PackedColumn wrap(PackedColumn axis) {
    double[] values = axis.decodeValues();
    if (Arrays.stream(values).noneMatch(LongitudeAxis::needsWrapping)) {
      return axis;
    }
    double[] wrapped =
        Arrays.stream(values)
            .map(lon -> needsWrapping(lon) ? lon - 360 * Math.floor(lon / 360) : lon)
            .toArray();
    return new PackedColumn(
        axis.name(), axis.units(), PackedType.FLOAT64, wrapped, axis.strides(), Packing.IDENTITY);
  }

  private static boolean needsWrapping(double lon) {
    return (lon < -180 || lon > 360) && Math.abs(lon) <= MAX_MAGNITUDE;
  }
}

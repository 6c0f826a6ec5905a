package io.kelvin.ingest.source;

import io.kelvin.format.PackedColumn;
import io.kelvin.format.PackedType;
import io.kelvin.format.Packing;
import java.util.Arrays;

/** Keeps the row of a grid that a rounded step or scale factor puts slightly beyond a pole. */
public final class LatitudeAxis {
  /** Exceeds the error of a pixel size with 6 significant digits, summed over 180 degrees. */
  private static final double POLE_TOLERANCE_DEGREES = 1e-3;

  private LatitudeAxis() {}

  public static double clampToPole(double latitude) {
    return needsClamping(latitude) ? Math.copySign(90, latitude) : latitude;
  }

  /** Returns {@code axis} itself if none of its values is slightly beyond a pole. */
  public static PackedColumn clampToPoles(PackedColumn axis) {
    double[] values = axis.decodeValues();
    if (Arrays.stream(values).noneMatch(LatitudeAxis::needsClamping)) {
      return axis;
    }
    double[] clamped = Arrays.stream(values).map(LatitudeAxis::clampToPole).toArray();
    return new PackedColumn(
        axis.name(), axis.units(), PackedType.FLOAT64, clamped, axis.strides(), Packing.IDENTITY);
  }

  private static boolean needsClamping(double latitude) {
    return Math.abs(latitude) > 90 && Math.abs(latitude) <= 90 + POLE_TOLERANCE_DEGREES;
  }
}

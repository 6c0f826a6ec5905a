package io.kelvin.ingest.source;

/** Keeps the row of a grid that a rounded step or scale factor puts slightly beyond a pole. */
public final class LatitudeAxis {
  /** Exceeds the error of a pixel size with 6 significant digits, summed over 180 degrees. */
  public static final double POLE_TOLERANCE_DEGREES = 1e-3;

  private LatitudeAxis() {}

  public static double clampToPole(double latitude) {
    return needsClamping(latitude) ? Math.copySign(90, latitude) : latitude;
  }

  private static boolean needsClamping(double latitude) {
    return Math.abs(latitude) > 90 && Math.abs(latitude) <= 90 + POLE_TOLERANCE_DEGREES;
  }
}

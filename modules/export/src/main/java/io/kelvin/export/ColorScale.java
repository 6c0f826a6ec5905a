package io.kelvin.export;

import java.util.Arrays;
import java.util.List;

/**
 * Maps values to colours of increasing lightness.
 *
 * @param isClippedBelow whether some values are below {@code min}
 * @param isClippedAbove whether some values are above {@code max}
 */
record ColorScale(double min, double max, boolean isClippedBelow, boolean isClippedAbove) {
  static final int MISSING_COLOR = 0xD9DCE0;

  private static final int[] STOPS = {
    0x0A1A3F, 0x1B3E8C, 0x5B4CA8, 0xA4579B, 0xE26F6A, 0xFAA63F, 0xF9F08A
  };

  /** The share of values at each end that may be treated as outliers. */
  private static final double OUTLIER_FRACTION = 0.005;

  /** Spans all values, except at an end where outliers would take over a third of the scale. */
  static ColorScale fitValues(List<double[]> panels) {
    double[] sorted =
        panels.stream().flatMapToDouble(Arrays::stream).filter(Double::isFinite).toArray();
    Arrays.parallelSort(sorted);
    if (sorted.length == 0) {
      return new ColorScale(0, 1, false, false);
    }
    int outlierCount = (int) (sorted.length * OUTLIER_FRACTION);
    double least = sorted[0];
    double greatest = sorted[sorted.length - 1];
    double low = sorted[outlierCount];
    double high = sorted[sorted.length - 1 - outlierCount];
    boolean isClippedBelow = low < high && low - least > (high - low) / 2;
    boolean isClippedAbove = low < high && greatest - high > (high - low) / 2;
    return new ColorScale(
        isClippedBelow ? low : least,
        isClippedAbove ? high : greatest,
        isClippedBelow,
        isClippedAbove);
  }

  /** Returns the position of a value on the scale, from 0 to 1. */
  double getFraction(double value) {
    // Halving keeps the differences finite.
    return min == max ? 0.5 : Math.clamp((value / 2 - min / 2) / (max / 2 - min / 2), 0, 1);
  }

  int getColor(double value) {
    return Double.isNaN(value) ? MISSING_COLOR : interpolateColor(getFraction(value));
  }

  static int interpolateColor(double fraction) {
    double position = fraction * (STOPS.length - 1);
    int stop = Math.min((int) position, STOPS.length - 2);
    int color = 0;
    for (int shift = 0; shift < 24; shift += 8) {
      int from = (STOPS[stop] >> shift) & 0xFF;
      int to = (STOPS[stop + 1] >> shift) & 0xFF;
      color |= (int) Math.round(from + (to - from) * (position - stop)) << shift;
    }
    return color;
  }
}

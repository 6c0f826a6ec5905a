package io.kelvin.format;

import io.kelvin.core.Bounds;
import java.util.Arrays;

/** An arc that contains a chunk's longitudes, with the conventions of {@link Bounds}. */
record LongitudeRange(double west, double east) {
  private static final int BUCKET_COUNT = 360;

  /** Maps a longitude from [-180, 360] to [-180, 180), without rounding. */
  static double wrapLongitude(double lon) {
    return lon >= 180 ? lon - 360 : lon;
  }

  /** Returns the narrowest arc, to within a degree, around values of which one is not NaN. */
  static LongitudeRange enclose(double[] longitudes, int count, ValueStatistics statistics) {
    if (statistics.max() - statistics.min() <= 180) {
      return normalize(statistics.min(), statistics.max());
    }
    double[] least = new double[BUCKET_COUNT];
    double[] greatest = new double[BUCKET_COUNT];
    Arrays.fill(least, Double.POSITIVE_INFINITY);
    Arrays.fill(greatest, Double.NEGATIVE_INFINITY);
    for (int i = 0; i < count; i++) {
      double lon = wrapLongitude(longitudes[i]);
      if (!Double.isNaN(lon)) {
        int bucket = Math.min((int) (lon + 180), BUCKET_COUNT - 1);
        least[bucket] = Math.min(least[bucket], lon);
        greatest[bucket] = Math.max(greatest[bucket], lon);
      }
    }
    return excludeWidestGap(least, greatest);
  }

  private static LongitudeRange excludeWidestGap(double[] least, double[] greatest) {
    double west = Arrays.stream(least).min().orElseThrow();
    double east = Arrays.stream(greatest).max().orElseThrow();
    double widestGap = west + 360 - east;
    double previous = west;
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      if (least[bucket] <= greatest[bucket]) {
        if (least[bucket] - previous > widestGap) {
          widestGap = least[bucket] - previous;
          west = least[bucket];
          east = Math.nextUp(previous + 360);
        }
        previous = greatest[bucket];
      }
    }
    return normalize(west, east);
  }

  static LongitudeRange normalize(double west, double east) {
    Bounds bounds = Bounds.normalize(west, 0, east, 0, 0, 0);
    return new LongitudeRange(bounds.west(), bounds.east());
  }
}

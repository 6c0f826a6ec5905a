package io.kelvin.catalog;

import io.kelvin.core.Bounds;
import io.kelvin.protocol.PackedBox;

/** Measures how far the boxes and time ranges of two tiles overlap. */
final class Overlap {
  /** Is added to each side of a box, so that a point or a meridian has an area. */
  private static final double MARGIN_DEGREES = 0.5 / PackedBox.UNITS_PER_DEGREE;

  private Overlap() {}

  static boolean intersects(Bounds first, Bounds second) {
    return computeSharedMillis(first, second) > 0 && computeSharedArea(first, second) > 0;
  }

  /** Returns whether the tiles share over half of the smaller box and of the shorter time range. */
  static boolean isMajor(Bounds first, Bounds second) {
    return 2 * computeSharedMillis(first, second) > Math.min(getMillis(first), getMillis(second))
        && 2 * computeSharedArea(first, second) > Math.min(getArea(first), getArea(second));
  }

  /** Returns a number from 0 for disjoint bounds to 1 for equal ones. */
  static double computeSimilarity(Bounds first, Bounds second) {
    return computeSharedMillis(first, second)
        / Math.max(getMillis(first), getMillis(second))
        * computeSharedArea(first, second)
        / Math.max(getArea(first), getArea(second));
  }

  private static double getMillis(Bounds bounds) {
    return computeSharedMillis(bounds, bounds);
  }

  private static double getArea(Bounds bounds) {
    return computeSharedArea(bounds, bounds);
  }

  private static double computeSharedMillis(Bounds first, Bounds second) {
    double endMillis = (double) Math.min(first.maxTimeMillis(), second.maxTimeMillis()) + 1;
    return Math.max(0, endMillis - Math.max(first.minTimeMillis(), second.minTimeMillis()));
  }

  private static double computeSharedArea(Bounds first, Bounds second) {
    double width = 0;
    for (int shift = -360; shift <= 360; shift += 360) {
      width +=
          computeSharedDegrees(
              first.west(), first.east(), second.west() + shift, second.east() + shift);
    }
    return width
        * computeSharedDegrees(first.south(), first.north(), second.south(), second.north());
  }

  private static double computeSharedDegrees(
      double firstStart, double firstEnd, double secondStart, double secondEnd) {
    return Math.max(
        0, Math.min(firstEnd, secondEnd) - Math.max(firstStart, secondStart) + 2 * MARGIN_DEGREES);
  }
}

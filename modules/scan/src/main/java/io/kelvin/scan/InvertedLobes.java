package io.kelvin.scan;

import java.util.Arrays;
import java.util.stream.DoubleStream;

/**
 * Detects the parts of a self-intersecting {@link MapPolygon} whose winding number has the opposite
 * sign of its area. {@link OverlapRasterizer} omits them, so the other fractions would exceed 1.
 */
final class InvertedLobes {
  /** A smaller fraction of the polygon's area is within the precision of float32. */
  private static final double MAX_AREA_FRACTION = 1e-7;

  private InvertedLobes() {}

  /** The area of {@code polygon} must be finite and not 0. */
  static boolean hasInvertedLobe(MapPolygon polygon) {
    if (polygon.hasUniformOrientation()) {
      return false;
    }
    // Between consecutive levels, the inverted width is linear.
    double[] levels = findVertexAndIntersectionLevels(polygon);
    double area = 0;
    for (int index = 1; index < levels.length; index++) {
      double height = levels[index] - levels[index - 1];
      if (height > 0) {
        area += height * measureInvertedWidth(polygon, levels[index - 1] + height / 2);
      }
    }
    return area > MAX_AREA_FRACTION * Math.abs(polygon.signedArea);
  }

  private static double[] findVertexAndIntersectionLevels(MapPolygon polygon) {
    double[] starts = polygon.starts.y;
    double[] ends = polygon.ends.y;
    DoubleStream.Builder levels = DoubleStream.builder();
    for (int side = 0; side < polygon.starts.count; side++) {
      levels.add(starts[side]);
      double minLevel = Math.min(starts[side], ends[side]);
      double maxLevel = Math.max(starts[side], ends[side]);
      for (int other = 0; other < side; other++) {
        double low = Math.max(minLevel, Math.min(starts[other], ends[other]));
        double high = Math.min(maxLevel, Math.max(starts[other], ends[other]));
        if (low < high) {
          double lowGap = getColumn(polygon, side, low) - getColumn(polygon, other, low);
          double highGap = getColumn(polygon, side, high) - getColumn(polygon, other, high);
          if (lowGap * highGap < 0) {
            levels.add(low + (high - low) * lowGap / (lowGap - highGap));
          }
        }
      }
    }
    return levels.build().sorted().toArray();
  }

  /** The winding number is inverted wherever the n-th exit precedes the n-th entry. */
  private static double measureInvertedWidth(MapPolygon polygon, double level) {
    DoubleStream.Builder entries = DoubleStream.builder();
    DoubleStream.Builder exits = DoubleStream.builder();
    for (int side = 0; side < polygon.starts.count; side++) {
      boolean startsAbove = polygon.starts.y[side] > level;
      if (startsAbove != (polygon.ends.y[side] > level)) {
        boolean isEntry = startsAbove == (polygon.signedArea > 0);
        (isEntry ? entries : exits).add(getColumn(polygon, side, level));
      }
    }
    double[] entryColumns = entries.build().toArray();
    double[] exitColumns = exits.build().toArray();
    Arrays.sort(entryColumns);
    Arrays.sort(exitColumns);
    double width = 0;
    for (int index = 0; index < entryColumns.length; index++) {
      width += Math.max(0, entryColumns[index] - exitColumns[index]);
    }
    return width;
  }

  private static double getColumn(MapPolygon polygon, int side, double level) {
    Vertices starts = polygon.starts;
    Vertices ends = polygon.ends;
    double fraction = (level - starts.y[side]) / (ends.y[side] - starts.y[side]);
    return starts.x[side] + fraction * (ends.x[side] - starts.x[side]);
  }
}

package io.kelvin.ingest.cf;

import io.kelvin.ingest.source.Dimension;
import java.util.List;

/** Finds the direction of a coordinate of any rank along one of its dimensions. */
final class CoordinateDirection {
  private CoordinateDirection() {}

  /**
   * Returns "ascending" or "descending" if the finite {@code elements} are strictly so in every row
   * along {@code axis}, and otherwise an empty string. Sources store the result.
   *
   * @param elements in row-major order of {@code dimensions}
   */
  static String findDirection(double[] elements, List<Dimension> dimensions, int axis) {
    int length = (int) dimensions.get(axis).length();
    int stride =
        (int) CoordinateTable.countElements(dimensions.subList(axis + 1, dimensions.size()));
    boolean isAscending = true;
    boolean isDescending = true;
    for (int row = 0; row * length < elements.length; row++) {
      int start = row / stride * stride * length + row % stride;
      double previous = Double.NaN;
      for (int index = 0; index < length; index++) {
        double value = elements[start + index * stride];
        if (Double.isFinite(value)) {
          isAscending &= Double.isNaN(previous) || value > previous;
          isDescending &= Double.isNaN(previous) || value < previous;
          previous = value;
        }
      }
    }
    return isAscending == isDescending ? "" : isAscending ? "ascending" : "descending";
  }
}

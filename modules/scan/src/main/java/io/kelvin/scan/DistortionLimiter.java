package io.kelvin.scan;

import static io.kelvin.core.FootprintColumns.wrapOffset;

import io.kelvin.core.Bounds;
import io.kelvin.core.CellMapping;

/**
 * Confines a footprint that a projection stretches. Its straight pieces can then run far from its
 * true sides, into cells that pruning excludes for some chunks and not for others.
 */
final class DistortionLimiter implements CellMapping.RectangleVisitor {
  /** Up to this scale, the pieces stay within the margin of {@link io.kelvin.core.Grid}. */
  private static final double MAX_SAFE_SCALE = 2.5;

  /** A stretched outline of this size surrounds the map's antipode, or crosses a discontinuity. */
  private static final double MAX_STRETCHED_DEGREES = 30;

  private final CellMapping mapping;
  private final double degreesPerColumn;
  private final double degreesPerRow;

  // The cells that the current footprint's own bounds can reach.
  private double minColumn;
  private double maxColumn;
  private double minRow;
  private double maxRow;

  DistortionLimiter(CellMapping mapping) {
    this.mapping = mapping;
    degreesPerColumn = mapping.getDegreesPerUnit() * mapping.getExtent().spanX() / mapping.width();
    degreesPerRow = mapping.getDegreesPerUnit() * mapping.getExtent().getSpanY() / mapping.height();
  }

  /**
   * Narrows the ranges of columns and rows of {@code polygon}, whose vertices in degrees are {@code
   * positions} from {@code start} to before {@code end}. Returns false if the map cannot show it.
   */
  boolean tryConfine(MapPolygon polygon, Vertices positions, int start, int end) {
    double west = 0;
    double east = 0;
    double south = 90;
    double north = -90;
    for (int index = start; index < end; index++) {
      double offset = wrapOffset(positions.x[index] - positions.x[start]);
      west = Math.min(west, offset);
      east = Math.max(east, offset);
      south = Math.min(south, positions.y[index]);
      north = Math.max(north, positions.y[index]);
    }
    double poleFraction = Math.max(north, -south) / 90;
    double approximateCosine = 1 - poleFraction * poleFraction;
    double mapDegrees =
        Math.max(
            polygon.width * degreesPerColumn, (polygon.maxRow - polygon.minRow) * degreesPerRow);
    if (mapDegrees <= MAX_SAFE_SCALE * Math.max(north - south, (east - west) * approximateCosine)) {
      return true;
    }
    if (mapDegrees > MAX_STRETCHED_DEGREES && Double.isNaN(mapping.getCutLongitude())) {
      return false;
    }
    minColumn = Double.POSITIVE_INFINITY;
    double origin = wrapOffset(positions.x[start]);
    mapping.forEachRectangle(
        Bounds.normalize(origin + west, south, origin + east, north, 0, 0), this);
    polygon.minColumn = Math.max(polygon.minColumn, minColumn);
    polygon.maxColumn = Math.min(polygon.maxColumn, maxColumn);
    polygon.minRow = Math.max(polygon.minRow, minRow);
    polygon.maxRow = Math.min(polygon.maxRow, maxRow);
    return true;
  }

  @Override
  public void visit(double firstColumn, double lastColumn, double firstRow, double lastRow) {
    minColumn = Math.min(minColumn, firstColumn);
    maxColumn = lastColumn;
    minRow = firstRow;
    maxRow = lastRow;
  }
}

package io.kelvin.core;

import java.util.List;

/**
 * Cells that are equal in degrees, and the scalar definition of the mapping to them.
 *
 * @param west the west edge as the query gives it, in [-180, 360]
 * @param span the width in degrees, in (0, 360]
 * @param edgeToleranceDegrees is added to an offset from the origin before it is scaled
 */
public record GeographicMapping(
    double west,
    double south,
    double span,
    double north,
    int width,
    int height,
    double edgeToleranceDegrees)
    implements CellMapping {
  /** Keeps a coordinate on a cell edge from rounding into the cell below. */
  static final double EDGE_TOLERANCE_DEGREES = 0x1p-38;

  /** Exceeds the rounding error of any longitude arithmetic, in degrees. */
  static final double LONGITUDE_MARGIN = 1e-11;

  /** The least multiple of 360 that can move a longitude of some bounds into the grid. */
  private static final int MIN_LONGITUDE_SHIFT = -720;

  private static final int MAX_LONGITUDE_SHIFT = 1080;

  @Override
  public Extent getExtent() {
    return new Extent(west, south, span, north);
  }

  @Override
  public List<String> getDimensionNames() {
    return List.of(Expression.LATITUDE, Expression.LONGITUDE);
  }

  @Override
  public double getDegreesPerUnit() {
    return 1;
  }

  @Override
  public double getCutLongitude() {
    return west;
  }

  /** Returns the number of columns per degree. */
  public double getColumnScale() {
    return width / span;
  }

  /** Returns the number of rows per degree. */
  public double getRowScale() {
    return height / (north - south);
  }

  /** Returns the fractional column at {@code offset} degrees east of the west edge. */
  public double getColumnPosition(double offset) {
    return (offset + edgeToleranceDegrees) * getColumnScale();
  }

  /** Returns the fractional row of a latitude. */
  public double getRowPosition(double latitude) {
    return (latitude - south + edgeToleranceDegrees) * getRowScale();
  }

  /** Returns the exclusive upper limit of the selected latitudes, which includes the pole. */
  public double getLatitudeLimit() {
    return north == 90 ? Math.nextUp(north) : north;
  }

  /** Returns the column of a longitude, or -1 if it is not selected. */
  public int findColumn(double longitude) {
    if (!(longitude >= -180 && longitude <= 360)) {
      return -1;
    }
    double offset = longitude - west;
    while (offset < 0) {
      offset += 360;
    }
    if (offset >= 360) {
      offset -= 360;
    }
    return offset < span ? getNearestColumn(offset) : -1;
  }

  /** Returns the row of a latitude, or -1 if it is not selected. */
  public int findRow(double latitude) {
    return latitude >= south && latitude < getLatitudeLimit() ? getNearestRow(latitude) : -1;
  }

  @Override
  public long findCell(double latitude, double longitude) {
    int row = findRow(latitude);
    int column = findColumn(longitude);
    return row < 0 || column < 0 ? -1 : (long) row * width + column;
  }

  @Override
  public Locator newLocator() {
    double columnScale = getColumnScale();
    double rowScale = getRowScale();
    return (latitudes, longitudes, count, columns, rows) -> {
      for (int index = 0; index < count; index++) {
        columns[index] = (longitudes[index] - west) * columnScale;
        rows[index] = (latitudes[index] - south) * rowScale;
      }
    };
  }

  /** Returns the column at {@code offset} degrees east of the west edge, clamped to the grid. */
  private int getNearestColumn(double offset) {
    return Math.clamp((long) getColumnPosition(offset), 0, width - 1);
  }

  private int getNearestRow(double latitude) {
    return Math.clamp((long) getRowPosition(latitude), 0, height - 1);
  }

  @Override
  public boolean intersects(Bounds bounds) {
    if (!intersectsRows(bounds)) {
      return false;
    }
    for (int shift = MIN_LONGITUDE_SHIFT; shift <= MAX_LONGITUDE_SHIFT; shift += 360) {
      if (intersectsShifted(bounds, shift)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void forEachRectangle(Bounds bounds, RectangleVisitor visitor) {
    if (!intersectsRows(bounds)) {
      return;
    }
    for (int shift = MIN_LONGITUDE_SHIFT; shift <= MAX_LONGITUDE_SHIFT; shift += 360) {
      if (intersectsShifted(bounds, shift)) {
        visitor.visit(
            getColumnPosition(getMinOffset(bounds, shift)),
            getColumnPosition(getMaxOffset(bounds, shift)),
            getRowPosition(bounds.south()),
            getRowPosition(bounds.north()));
      }
    }
  }

  private boolean intersectsRows(Bounds bounds) {
    return bounds.north() >= south && bounds.south() < getLatitudeLimit();
  }

  /** Returns whether the longitudes of the bounds, plus {@code shift}, may be in the grid. */
  private boolean intersectsShifted(Bounds bounds, int shift) {
    return getMaxOffset(bounds, shift) >= 0 && getMinOffset(bounds, shift) < span;
  }

  private double getMinOffset(Bounds bounds, int shift) {
    return bounds.west() + shift - west - LONGITUDE_MARGIN;
  }

  private double getMaxOffset(Bounds bounds, int shift) {
    return bounds.east() + shift - west + LONGITUDE_MARGIN;
  }
}

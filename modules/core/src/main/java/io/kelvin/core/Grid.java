package io.kelvin.core;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The output grid of a query, and the scalar definition of the mapping from readings to cells. */
public final class Grid {
  /** Exceeds the rounding error of any longitude arithmetic, in degrees. */
  static final double LONGITUDE_MARGIN = 1e-11;

  /** The least multiple of 360 that can move a longitude of some bounds into the grid. */
  static final int MIN_LONGITUDE_SHIFT = -720;

  static final int MAX_LONGITUDE_SHIFT = 1080;

  /** Keeps a coordinate on a cell edge from rounding into the cell below. */
  static final double EDGE_TOLERANCE_DEGREES = 0x1p-38;

  private final double west;
  private final double south;
  private final double span;
  private final double north;
  private final int width;
  private final int height;
  private final long[] stepEdges;
  private final boolean hasTimeStep;
  private final double edgeToleranceDegrees;

  Grid(
      double west,
      double south,
      double span,
      double north,
      int width,
      int height,
      long[] stepEdges,
      boolean hasTimeStep,
      double edgeToleranceDegrees) {
    this.west = west;
    this.south = south;
    this.span = span;
    this.north = north;
    this.width = width;
    this.height = height;
    this.stepEdges = stepEdges;
    this.hasTimeStep = hasTimeStep;
    this.edgeToleranceDegrees = edgeToleranceDegrees;
  }

  /** Returns the west edge as the query gives it, in [-180, 360]. */
  public double west() {
    return west;
  }

  public double south() {
    return south;
  }

  /** Returns the width in degrees, in (0, 360]. */
  public double span() {
    return span;
  }

  public double north() {
    return north;
  }

  public int width() {
    return width;
  }

  public int height() {
    return height;
  }

  /** Returns the inclusive start of the time range; {@code Long.MIN_VALUE} if there is none. */
  public long startMillis() {
    return stepEdges[0];
  }

  /** Returns the exclusive end of the time range; {@code Long.MAX_VALUE} if there is none. */
  public long endMillis() {
    return stepEdges[stepEdges.length - 1];
  }

  public boolean hasTimeRange() {
    return startMillis() != Long.MIN_VALUE;
  }

  /** Returns whether the result has a time dimension. */
  public boolean hasTimeStep() {
    return hasTimeStep;
  }

  /** Returns the number of time steps; 1 without {@code time_step}. */
  public int getStepCount() {
    return stepEdges.length - 1;
  }

  /** Returns the start of a step; for {@code step == getStepCount()}, the end of the range. */
  public long getStepStartMillis(int step) {
    return stepEdges[step];
  }

  public long getCellCount() {
    return (long) width * height * getStepCount();
  }

  /** Returns the number of columns per degree. */
  public double getColumnScale() {
    return width / span;
  }

  /** Returns the number of rows per degree. */
  public double getRowScale() {
    return height / (north - south);
  }

  /** Returns the amount that is added to an offset from the grid's origin before it is scaled. */
  public double getEdgeToleranceDegrees() {
    return edgeToleranceDegrees;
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

  /** Returns the step of a time, or -1 if it is not selected. */
  public int findStep(long timeMillis) {
    return timeMillis >= startMillis() && timeMillis < endMillis()
        ? getNearestStep(timeMillis)
        : -1;
  }

  /** Returns the column at {@code offset} degrees east of the west edge, clamped to the grid. */
  public int getNearestColumn(double offset) {
    return Math.clamp((long) getColumnPosition(offset), 0, width - 1);
  }

  public int getNearestRow(double latitude) {
    return Math.clamp((long) getRowPosition(latitude), 0, height - 1);
  }

  public int getNearestStep(long timeMillis) {
    // Steps are equally long, but for calendar units and the last one, so the estimate is close.
    int lastStep = getStepCount() - 1;
    double fraction =
        ((double) timeMillis - (double) startMillis()) / (double) (endMillis() - startMillis());
    int step = Math.max(0, Math.min((int) (fraction * getStepCount()), lastStep));
    while (step > 0 && timeMillis < stepEdges[step]) {
      step--;
    }
    while (step < lastStep && timeMillis >= stepEdges[step + 1]) {
      step++;
    }
    return step;
  }

  /** Returns false only if no reading within the bounds is selected. */
  public boolean intersects(Bounds bounds) {
    if (!intersectsRowsAndSteps(bounds)) {
      return false;
    }
    for (int shift = MIN_LONGITUDE_SHIFT; shift <= MAX_LONGITUDE_SHIFT; shift += 360) {
      if (intersectsShifted(bounds, shift)) {
        return true;
      }
    }
    return false;
  }

  /** Receives a range of degrees east of the grid's west edge, which may run past the grid. */
  public interface LongitudeRangeVisitor {
    void visit(double minOffset, double maxOffset);
  }

  /** Visits the parts of the bounds that can be in the grid, from west to east. */
  public void forEachLongitudeRange(Bounds bounds, LongitudeRangeVisitor visitor) {
    if (!intersectsRowsAndSteps(bounds)) {
      return;
    }
    for (int shift = MIN_LONGITUDE_SHIFT; shift <= MAX_LONGITUDE_SHIFT; shift += 360) {
      if (intersectsShifted(bounds, shift)) {
        visitor.visit(getMinOffset(bounds, shift), getMaxOffset(bounds, shift));
      }
    }
  }

  private boolean intersectsRowsAndSteps(Bounds bounds) {
    return bounds.north() >= south
        && bounds.south() < getLatitudeLimit()
        && bounds.maxTimeMillis() >= startMillis()
        && bounds.minTimeMillis() < endMillis();
  }

  /** Returns whether the longitudes of the bounds, plus {@code shift}, may be in the grid. */
  boolean intersectsShifted(Bounds bounds, int shift) {
    return getMaxOffset(bounds, shift) >= 0 && getMinOffset(bounds, shift) < span;
  }

  double getMinOffset(Bounds bounds, int shift) {
    return bounds.west() + shift - west - LONGITUDE_MARGIN;
  }

  double getMaxOffset(Bounds bounds, int shift) {
    return bounds.east() + shift - west + LONGITUDE_MARGIN;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Grid grid
        && west == grid.west
        && south == grid.south
        && span == grid.span
        && north == grid.north
        && width == grid.width
        && height == grid.height
        && hasTimeStep == grid.hasTimeStep
        && edgeToleranceDegrees == grid.edgeToleranceDegrees
        && Arrays.equals(stepEdges, grid.stepEdges);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(new double[] {west, south, span, north, width, height});
  }

  @Override
  public String toString() {
    return "Grid[west=%s, south=%s, span=%s, north=%s, shape=%d x %d x %d]"
        .formatted(west, south, span, north, getStepCount(), height, width);
  }
}

package io.kelvin.core;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The output grid of a query: its cells and its time steps. */
public final class Grid {
  private final CellMapping mapping;
  private final long[] stepEdges;

  /** The value of {@code grid.time_step}. */
  private final @Nullable Object timeStep;

  /** The distance from a reading within which it can affect cells; 0 if readings are points. */
  private final double marginDegrees;

  private final boolean samplesCentres;
  private final boolean usesCoordinatePrecision;

  Grid(CellMapping mapping, long[] stepEdges, @Nullable Object timeStep) {
    this(mapping, stepEdges, timeStep, 0, false, false);
  }

  private Grid(
      CellMapping mapping,
      long[] stepEdges,
      @Nullable Object timeStep,
      double marginDegrees,
      boolean samplesCentres,
      boolean usesCoordinatePrecision) {
    this.usesCoordinatePrecision = usesCoordinatePrecision;
    this.samplesCentres = samplesCentres;
    this.marginDegrees = marginDegrees;
    this.mapping = mapping;
    this.stepEdges = stepEdges;
    this.timeStep = timeStep;
  }

  /** Returns this grid for readings whose corners are within {@code radiusDegrees} of them. */
  public Grid withFootprints(double radiusDegrees) {
    // The factor allows for the deviation of an outline's straight pieces from its sides.
    return new Grid(
        mapping,
        stepEdges,
        timeStep,
        1.1 * radiusDegrees + FootprintColumns.UNIT_DEGREES,
        samplesCentres,
        usesCoordinatePrecision);
  }

  Grid withCentreSampling() {
    return new Grid(mapping, stepEdges, timeStep, marginDegrees, true, false);
  }

  Grid withCoordinatePrecision() {
    return new Grid(mapping, stepEdges, timeStep, marginDegrees, samplesCentres, true);
  }

  /** Returns the text of {@code time_step}, or null. */
  @Nullable String getTimeStep() {
    return timeStep == null ? null : timeStep.toString();
  }

  /** Returns the grid of the same query with {@code timeJson} as the value of its time key. */
  public Grid withTime(String timeJson) {
    return new Grid(
        mapping,
        TimeParser.parseStepEdges(Json.parse(timeJson), timeStep),
        timeStep,
        marginDegrees,
        samplesCentres,
        usesCoordinatePrecision);
  }

  /** Returns whether a reading is spread over the cells that its footprint overlaps. */
  public boolean hasFootprints() {
    return marginDegrees > 0;
  }

  /** Returns whether a footprint counts only in the cells whose centre it covers, unweighted. */
  public boolean samplesCentres() {
    return samplesCentres;
  }

  /** Returns whether a footprint's side snaps to a cell edge within its coordinates' precision. */
  public boolean usesCoordinatePrecision() {
    return usesCoordinatePrecision;
  }

  public CellMapping mapping() {
    return mapping;
  }

  public int width() {
    return mapping.width();
  }

  public int height() {
    return mapping.height();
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
    return timeStep != null;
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
    return (long) width() * height() * getStepCount();
  }

  /** Returns the step of a time, or -1 if it is not selected. */
  public int findStep(long timeMillis) {
    return timeMillis >= startMillis() && timeMillis < endMillis()
        ? getNearestStep(timeMillis)
        : -1;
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
    return intersectsSteps(bounds) && mapping.intersects(addMargin(bounds));
  }

  /** As {@link CellMapping#forEachRectangle}; visits none outside the time range. */
  public void forEachRectangle(Bounds bounds, CellMapping.RectangleVisitor visitor) {
    if (intersectsSteps(bounds)) {
      mapping.forEachRectangle(addMargin(bounds), visitor);
    }
  }

  /** Returns bounds that contain the footprints of the readings within {@code bounds}. */
  public Bounds addMargin(Bounds bounds) {
    return hasFootprints() ? bounds.widen(marginDegrees) : bounds;
  }

  private boolean intersectsSteps(Bounds bounds) {
    return bounds.maxTimeMillis() >= startMillis() && bounds.minTimeMillis() < endMillis();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Grid grid
        && mapping.equals(grid.mapping)
        && marginDegrees == grid.marginDegrees
        && samplesCentres == grid.samplesCentres
        && hasTimeStep() == grid.hasTimeStep()
        && Arrays.equals(stepEdges, grid.stepEdges);
  }

  @Override
  public int hashCode() {
    return mapping.hashCode();
  }

  @Override
  public String toString() {
    return "Grid[%s, stepCount=%d]".formatted(mapping, getStepCount());
  }
}

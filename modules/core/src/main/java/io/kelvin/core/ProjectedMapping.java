package io.kelvin.core;

import io.kelvin.core.OverlapTable.Overlap;
import io.kelvin.core.crs.CoordinateSystem;
import io.kelvin.core.crs.GridCrs;
import io.kelvin.core.crs.Parameter;
import io.kelvin.core.crs.ProjectionMethod;
import io.kelvin.core.projection.ForwardProjection;
import io.kelvin.core.projection.Interval;
import io.kelvin.core.projection.Rectangle;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Cells that are equal on a map projection. */
public final class ProjectedMapping implements CellMapping {
  /**
   * A position up to 0.06 mm below a cell edge counts as on it, so that one that is mathematically
   * there, as a pole or a round meridian often is, is not scattered over both sides by rounding.
   */
  private static final double EDGE_TOLERANCE_METERS = 0x1p-14;

  /** Exceeds the edge tolerance on a cylindrical map, whose eastern edge would drop a reading. */
  private static final double CUT_TOLERANCE_DEGREES = 2e-9;

  /** Exceeds the error of {@link ForwardProjection#computeEnvelope}. */
  private static final double MARGIN_METERS = 2;

  /** Bounds are split at its multiples: the envelope of a whole ring would contain its interior. */
  private static final int SECTOR_DEGREES = 15;

  private static final double METERS_PER_DEGREE = 111_195;

  /**
   * Converts metres from the projection's origin to fractional cells of at most {@code maxCell}.
   * All lengths are metres.
   */
  private record Axis(double falseOrigin, double start, double cellSize, double maxCell) {
    double toCell(double position) {
      return Math.min(
          (position + (falseOrigin - start + EDGE_TOLERANCE_METERS)) / cellSize, maxCell);
    }

    /** Returns an axis whose last cell includes {@code maxPosition}, if that is its upper edge. */
    Axis includeEnd(double maxPosition, int cellCount) {
      double end = start - falseOrigin + cellCount * cellSize;
      return Math.abs(maxPosition - end) <= 2 * EDGE_TOLERANCE_METERS
          ? new Axis(falseOrigin, start, cellSize, Math.nextDown((double) cellCount))
          : this;
    }

    void convertToCells(double[] positions, int count) {
      for (int index = 0; index < count; index++) {
        positions[index] = toCell(positions[index]);
      }
    }

    Interval toCells(Interval positions) {
      return positions.widen(MARGIN_METERS).mapMonotonic(this::toCell);
    }

    double computeMaxDistance(int cellCount) {
      return Interval.between(start - falseOrigin, start - falseOrigin + cellCount * cellSize)
          .widen(MARGIN_METERS)
          .getMaxMagnitude();
    }
  }

  /** A part of some bounds, with longitudes east of the central meridian. */
  private record Sector(Interval latitudes, Interval longitudes) {}

  private final GridCrs crs;
  private final Extent extent;
  private final int width;
  private final int height;
  private final ForwardProjection projection;
  private final double centralLongitude;
  private final Axis columnAxis;
  private final Axis rowAxis;
  private final Rectangle allCells;
  private final OverlapTable overlaps = new OverlapTable(this::classifyBox);

  /** The distance of the farthest corner from the projection's origin. */
  private final double maxDistance;

  ProjectedMapping(
      GridCrs crs, ForwardProjection projection, Extent extent, int width, int height) {
    this.crs = crs;
    this.projection = projection;
    this.extent = extent;
    this.width = width;
    this.height = height;
    CoordinateSystem system = crs.system();
    centralLongitude = Math.IEEEremainder(system.getCentralLongitude(), 360);
    double unit = system.metersPerUnit();
    columnAxis =
        new Axis(
            system.getValue(Parameter.FALSE_EASTING),
            unit * extent.minX(),
            unit * extent.spanX() / width,
            Double.POSITIVE_INFINITY);
    Axis openRowAxis =
        new Axis(
            system.getValue(Parameter.FALSE_NORTHING),
            unit * extent.minY(),
            unit * extent.getSpanY() / height,
            Double.POSITIVE_INFINITY);
    // As on a grid in degrees, the north pole is in the last row if the map ends with it.
    rowAxis =
        system.method().isCylindrical() || system.method() == ProjectionMethod.SINUSOIDAL
            ? openRowAxis.includeEnd(computePoleY(projection), height)
            : openRowAxis;
    allCells = new Rectangle(new Interval(0, width), new Interval(0, height));
    maxDistance =
        StrictMath.hypot(columnAxis.computeMaxDistance(width), rowAxis.computeMaxDistance(height));
  }

  private static double computePoleY(ForwardProjection projection) {
    double[] y = new double[1];
    projection.project(
        new double[] {90},
        new double[1],
        1,
        new double[1],
        y,
        new double[ForwardProjection.BUFFER_COUNT][1]);
    return y[0];
  }

  public GridCrs crs() {
    return crs;
  }

  @Override
  public int width() {
    return width;
  }

  @Override
  public int height() {
    return height;
  }

  @Override
  public Extent getExtent() {
    return extent;
  }

  @Override
  public List<String> getDimensionNames() {
    return List.of("y", "x");
  }

  @Override
  public double getDegreesPerUnit() {
    return crs.system().metersPerUnit() / METERS_PER_DEGREE;
  }

  @Override
  public double getCutLongitude() {
    return projection.hasCut() ? centralLongitude - 180 : Double.NaN;
  }

  /** Returns the time to locate one position, in the units of {@link ExpressionCost}. */
  public double getProjectionCost() {
    return projection.getCost();
  }

  @Override
  public long findCell(double latitude, double longitude) {
    if (!(Math.abs(latitude) <= 90 && longitude >= -180 && longitude <= 360)) {
      return -1;
    }
    double[] column = new double[1];
    double[] row = new double[1];
    newWrappingLocator().locate(new double[] {latitude}, new double[] {longitude}, 1, column, row);
    return findCellAt(column[0], row[0]);
  }

  private long findCellAt(double column, double row) {
    boolean isInside = column >= 0 && column < width && row >= 0 && row < height;
    return isInside ? ((long) row) * width + (long) column : -1;
  }

  @Override
  public Locator newLocator() {
    return new ProjectingLocator(!projection.hasCut());
  }

  /** Returns a locator that takes any valid longitude, and agrees with {@link #findCell}. */
  public Locator newWrappingLocator() {
    return new ProjectingLocator(true);
  }

  private final class ProjectingLocator implements Locator {
    /** The degrees to subtract per whole turn from the central meridian. */
    private final double turnDegrees;

    private final double minOffset;

    private double[] offsets = {};
    private double[][] buffers = new double[ForwardProjection.BUFFER_COUNT][0];

    ProjectingLocator(boolean wraps) {
      turnDegrees = wraps ? 360 : 0;
      minOffset = wraps ? -180 : Double.NEGATIVE_INFINITY;
    }

    @Override
    public void locate(
        double[] latitudes, double[] longitudes, int count, double[] columns, double[] rows) {
      if (count > offsets.length) {
        offsets = new double[count];
        buffers = new double[ForwardProjection.BUFFER_COUNT][count];
      }
      computeOffsets(longitudes, count);
      projection.project(latitudes, offsets, count, columns, rows, buffers);
      columnAxis.convertToCells(columns, count);
      rowAxis.convertToCells(rows, count);
    }

    /** The meridian opposite the central one is the map's western edge, however it is stored. */
    private void computeOffsets(double[] longitudes, int count) {
      for (int index = 0; index < count; index++) {
        double offset = longitudes[index] - centralLongitude;
        double turnCount = Math.floor((offset + (180 + CUT_TOLERANCE_DEGREES)) * (1.0 / 360));
        offsets[index] = Math.max(offset - turnDegrees * turnCount, minOffset);
      }
    }
  }

  @Override
  public boolean intersects(Bounds bounds) {
    Overlap overlap = overlaps.classifyBounds(bounds);
    return overlap == Overlap.INSIDE
        || (overlap == Overlap.UNKNOWN
            && splitBounds(bounds).stream().anyMatch(sector -> findCells(sector) != null));
  }

  private Overlap classifyBox(Bounds box) {
    boolean isOutside = true;
    boolean isInside = true;
    for (Sector sector : splitBounds(box)) {
      Rectangle cells = findCells(sector);
      isOutside &= cells == null;
      isInside &= cells != null && findMinCell(cells) >= 0 && findMaxCell(cells) >= 0;
    }
    return isOutside ? Overlap.OUTSIDE : isInside ? Overlap.INSIDE : Overlap.UNKNOWN;
  }

  private long findMinCell(Rectangle cells) {
    return findCellAt(cells.x().min(), cells.y().min());
  }

  private long findMaxCell(Rectangle cells) {
    return findCellAt(cells.x().max(), cells.y().max());
  }

  @Override
  public void forEachRectangle(Bounds bounds, RectangleVisitor visitor) {
    if (overlaps.classifyBounds(bounds) == Overlap.OUTSIDE) {
      return;
    }
    Rectangle western = null;
    Rectangle eastern = null;
    for (Sector sector : splitBounds(bounds)) {
      if (sector.longitudes.min() < 0) {
        western = unite(western, findCells(sector));
      } else {
        eastern = unite(eastern, findCells(sector));
      }
    }
    Rectangle both = unite(western, eastern);
    if (both == null) {
      return;
    }
    List<Interval> columnRanges =
        western != null && eastern != null && western.x().max() < eastern.x().min()
            ? List.of(western.x(), eastern.x())
            : List.of(both.x());
    for (Interval columns : columnRanges) {
      visitor.visit(columns.min(), columns.max(), both.y().min(), both.y().max());
    }
  }

  private static @Nullable Rectangle unite(@Nullable Rectangle first, @Nullable Rectangle second) {
    return first == null ? second : second == null ? first : first.unite(second);
  }

  /** Returns true only if every position within the bounds is selected, and in the same cell. */
  public boolean isWithinOneCell(Bounds bounds) {
    Rectangle union = null;
    for (Sector sector : splitBounds(bounds)) {
      Rectangle cells = findCells(sector);
      if (cells == null) {
        return false;
      }
      union = union == null ? cells : union.unite(cells);
      if (findMinCell(union) < 0 || findMinCell(union) != findMaxCell(union)) {
        return false;
      }
    }
    return true;
  }

  private List<Sector> splitBounds(Bounds bounds) {
    double south = Math.clamp(bounds.south(), -90, 90);
    double north = Math.clamp(bounds.north(), -90, 90);
    double west = bounds.west() - centralLongitude - GeographicMapping.LONGITUDE_MARGIN;
    double east =
        bounds.east()
            - centralLongitude
            + GeographicMapping.LONGITUDE_MARGIN
            + CUT_TOLERANCE_DEGREES;
    List<Sector> sectors = new ArrayList<>();
    for (int start = (int) Math.floor(west / SECTOR_DEGREES) * SECTOR_DEGREES;
        start < east;
        start += SECTOR_DEGREES) {
      int shift = 360 * Math.floorDiv(start + 180, 360);
      Interval longitudes =
          new Interval(
              Math.max(west, start) - shift, Math.min(east, start + SECTOR_DEGREES) - shift);
      if (south < 0) {
        sectors.add(new Sector(new Interval(south, Math.min(north, -0.0)), longitudes));
      }
      if (north >= 0) {
        sectors.add(new Sector(new Interval(Math.max(south, 0.0), north + 0.0), longitudes));
      }
    }
    return sectors;
  }

  /** Returns fractional cells that contain a sector, or null if it is outside the grid. */
  private @Nullable Rectangle findCells(Sector sector) {
    Rectangle envelope = projection.computeEnvelope(sector.latitudes, sector.longitudes);
    Rectangle cells =
        new Rectangle(columnAxis.toCells(envelope.x()), rowAxis.toCells(envelope.y()));
    return cells.intersects(allCells)
            && projection.computeMinDistance(sector.latitudes, sector.longitudes) <= maxDistance
        ? cells
        : null;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ProjectedMapping mapping
        && crs.equals(mapping.crs)
        && extent.equals(mapping.extent)
        && width == mapping.width
        && height == mapping.height;
  }

  @Override
  public int hashCode() {
    return Objects.hash(crs.identifier(), extent, width, height);
  }

  @Override
  public String toString() {
    return "ProjectedMapping[crs=%s, extent=%s, width=%d, height=%d]"
        .formatted(crs.identifier(), extent, width, height);
  }
}

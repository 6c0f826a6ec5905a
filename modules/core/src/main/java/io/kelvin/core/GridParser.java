package io.kelvin.core;

import static io.kelvin.core.GridArea.formatNumber;
import static io.kelvin.core.QueryFields.createError;

import java.util.List;
import java.util.Map;

/** Parses the {@code bbox}, {@code time} and {@code grid} of a query. */
final class GridParser implements GridArea {
  private final List<Object> bbox;
  private final double west;
  private final double south;
  private final double north;
  private final double span;
  private final double edgeToleranceDegrees;

  private GridParser(List<Object> bbox, LanguageVersion version) {
    this.bbox = bbox;
    edgeToleranceDegrees =
        version.isAtLeast(LanguageVersion.V2) ? GeographicMapping.EDGE_TOLERANCE_DEGREES : 0;
    west = readEdge(0, "west", -180, 360);
    south = readEdge(1, "south", -90, 90);
    double east = readEdge(2, "east", -180, 360);
    north = readEdge(3, "north", -90, 90);
    span = east - west < 0 ? east - west + 360 : east - west;
    if (south >= north) {
      throw createError("bbox: south (%s) must be less than north (%s)", bbox.get(1), bbox.get(3));
    }
    if (span <= 0 || span > 360) {
      throw createError(
          "bbox: the span from west (%s) to east (%s) must be in (0, 360], got %s",
          bbox.get(0), bbox.get(2), formatNumber(span));
    }
  }

  static Grid parse(Map<String, Object> query, LanguageVersion version) {
    Map<String, Object> grid = Json.getObject(query, "grid");
    QueryFields.checkKeys(
        grid, "grid", List.of("width", "height", "resolution", "time_step", "crs", "extent"));
    GridArea area =
        grid.get("crs") != null || grid.get("extent") != null
            ? new ProjectedArea(grid)
            : parseBox(query, version);
    boolean hasResolution = grid.get("resolution") != null;
    if (hasResolution == (grid.get("width") != null || grid.get("height") != null)) {
      throw createError(
          "grid must have either resolution, or width and height; got %s", Json.describe(grid));
    }
    long[] stepEdges = TimeParser.parseStepEdges(query.get("time"), grid.get("time_step"));
    Size size =
        hasResolution
            ? area.computeSize(Json.asDouble(grid.get("resolution"), "grid.resolution"))
            : new Size(
                QueryFields.readSize(grid.get("width"), "grid.width", QueryLimits.MAX_GRID_SIDE),
                QueryFields.readSize(grid.get("height"), "grid.height", QueryLimits.MAX_GRID_SIDE));
    int stepCount = stepEdges.length - 1;
    QueryFields.checkResultLimit(
        "the cell count of the grid ("
            + stepCount
            + " x "
            + size.height()
            + " x "
            + size.width()
            + ")",
        (double) size.width() * size.height() * stepCount,
        QueryLimits.MAX_CELL_COUNT);
    return new Grid(
        area.createMapping(size.width(), size.height()), stepEdges, grid.get("time_step"));
  }

  static GridParser parseBox(Map<String, Object> query, LanguageVersion version) {
    return new GridParser(
        QueryFields.readTuple(query.get("bbox"), "bbox", "west", "south", "east", "north"),
        version);
  }

  /** Returns whether {@code bounds} lie wholly within the box, edges included. */
  boolean containsBounds(Bounds bounds) {
    double offset = bounds.west() - west;
    offset -= 360 * Math.floor(offset / 360);
    return bounds.south() >= south
        && bounds.north() <= north
        && (span == 360 || offset + (bounds.east() - bounds.west()) <= span);
  }

  /** Returns the text of a condition that selects the readings in the box. */
  String formatCondition() {
    String latitudes = south + " <= lat " + (north == 90 ? "<= " : "< ") + north;
    if (span == 360) {
      return latitudes;
    }
    double east = Json.asDouble(bbox.get(2), "bbox: east");
    double start = west >= 180 ? west - 360 : west;
    double end = east > 180 ? east - 360 : east;
    return "%s and (lon >= %s %s lon < %s)"
        .formatted(latitudes, start, start < end ? "and" : "or", end);
  }

  private double readEdge(int index, String name, int min, int max) {
    double value = Json.asDouble(bbox.get(index), "bbox: " + name);
    if (value < min || value > max) {
      throw createError(
          "bbox: %s must be in [%d, %d], got %s; the order is [west, south, east, north]",
          name, min, max, Json.describe(bbox.get(index)));
    }
    return value + 0.0;
  }

  @Override
  public CellMapping createMapping(int width, int height) {
    if (Double.isInfinite(width / span) || Double.isInfinite(height / (north - south))) {
      throw createError("bbox %s is too small for float64 cell sizes", Json.describe(bbox));
    }
    return new GeographicMapping(west, south, span, north, width, height, edgeToleranceDegrees);
  }

  @Override
  public Size computeSize(double resolution) {
    if (resolution <= 0 || resolution > 180) {
      throw createError(
          "grid.resolution must be in (0, 180] degrees, got %s", formatNumber(resolution));
    }
    double width = countCells(span, resolution, 360);
    double height = countCells(north - south, resolution, 180);
    Size size = Size.create(width, height, resolution);
    if (GridArea.isClose(width * resolution, span)
        && GridArea.isClose(height * resolution, north - south)) {
      return size;
    }
    double nearestEast = west + width * resolution;
    boolean wraps = Json.asDouble(bbox.get(2), "bbox: east") < west;
    if (nearestEast > 360 || (wraps && nearestEast >= 180 && nearestEast - west < 360)) {
      nearestEast -= 360;
    }
    double nearestNorth = Math.min(south + height * resolution, 90);
    throw createError(
        "grid.resolution %s does not divide bbox %s; the nearest box that it divides is"
            + " [%s, %s, %s, %s]",
        formatNumber(resolution),
        Json.describe(bbox),
        formatNumber(nearestEast == west ? west - 360 : west),
        formatNumber(nearestNorth < 90 ? south : 90 - height * resolution),
        formatNumber(nearestEast),
        formatNumber(nearestNorth));
  }

  /** Returns the positive number of cells that is nearest to {@code extent} and fits the globe. */
  private static double countCells(double extent, double resolution, double maxExtent) {
    double count = Math.max(1, Math.rint(extent / resolution));
    boolean fits =
        count * resolution <= maxExtent || GridArea.isClose(count * resolution, maxExtent);
    return fits ? count : count - 1;
  }
}

package io.kelvin.core;

import static io.kelvin.core.GridArea.formatNumber;
import static io.kelvin.core.QueryFields.createError;

import io.kelvin.core.crs.CrsFailures;
import io.kelvin.core.crs.GridCrs;
import io.kelvin.core.crs.Parameter;
import io.kelvin.core.projection.ForwardProjection;
import java.util.List;
import java.util.Map;

/** Parses the {@code crs} and {@code extent} of a projected grid. */
final class ProjectedArea implements GridArea {
  private static final double MAX_COORDINATE_METERS = 1e9;
  private static final double MIN_CELL_METERS = 1e-3;

  private final GridCrs crs;
  private final ForwardProjection projection;
  private final double metersPerUnit;
  private final List<Object> edges;
  private final CellMapping.Extent extent;

  ProjectedArea(Map<String, Object> grid) {
    Object value = grid.get("crs");
    if (value == null) {
      throw createError("grid.extent requires grid.crs; a grid in degrees takes bbox instead");
    }
    String text =
        value instanceof Number
            ? Long.toString(Json.asLong(value, "grid.crs"))
            : Json.asString(value, "grid.crs");
    try {
      crs = GridCrs.parse(text);
      projection = ForwardProjection.create(crs.system());
    } catch (KelvinException failure) {
      throw createError(
          "grid.crs %s: %s",
          Json.describe(value), CrsFailures.getMessageWithoutFileAdvice(failure));
    }
    metersPerUnit = crs.system().metersPerUnit();
    edges =
        QueryFields.readTuple(
            grid.get("extent"), "grid.extent", "x_min", "y_min", "x_max", "y_max");
    double minX = readEdge(0, "x_min");
    extent =
        new CellMapping.Extent(
            minX, readEdge(1, "y_min"), readEdge(2, "x_max") - minX, readEdge(3, "y_max"));
    if (extent.spanX() <= 0 || extent.getSpanY() <= 0) {
      throw createError(
          "grid.extent %s must have x_min < x_max and y_min < y_max; the order is"
              + " [x_min, y_min, x_max, y_max]",
          Json.describe(edges));
    }
    double centerX = crs.system().getValue(Parameter.FALSE_EASTING) / metersPerUnit;
    double maxDistance = projection.getMaxX() / metersPerUnit;
    if (Math.max(centerX - minX, extent.getMaxX() - centerX) > maxDistance) {
      throw createError(
          "grid.extent: x must be in [%s, %s] in %s, got %s",
          formatNumber(centerX - maxDistance),
          formatNumber(centerX + maxDistance),
          crs.identifier(),
          Json.describe(edges));
    }
  }

  private double readEdge(int index, String name) {
    double value = Json.asDouble(edges.get(index), "grid.extent: " + name);
    if (Math.abs(value) * metersPerUnit > MAX_COORDINATE_METERS) {
      throw createError(
          "grid.extent: the magnitude of %s must be at most %s m, got %s",
          name, formatNumber(MAX_COORDINATE_METERS), Json.describe(edges.get(index)));
    }
    return value + 0.0;
  }

  @Override
  public Size computeSize(double resolution) {
    if (resolution <= 0) {
      throw createError("grid.resolution must be positive, got %s", formatNumber(resolution));
    }
    Size size =
        Size.create(
            Math.max(1, Math.rint(extent.spanX() / resolution)),
            Math.max(1, Math.rint(extent.getSpanY() / resolution)),
            resolution);
    double spanX = size.width() * resolution;
    double spanY = size.height() * resolution;
    if (GridArea.isClose(spanX, extent.spanX()) && GridArea.isClose(spanY, extent.getSpanY())) {
      return size;
    }
    throw createError(
        "grid.resolution %s does not divide grid.extent %s, both in %s; the nearest extent that it"
            + " divides is [%s, %s, %s, %s]",
        formatNumber(resolution),
        Json.describe(edges),
        crs.formatUnits(),
        formatNumber(extent.minX()),
        formatNumber(extent.minY()),
        formatNumber(extent.minX() + spanX),
        formatNumber(extent.minY() + spanY));
  }

  @Override
  public CellMapping createMapping(int width, int height) {
    double cellMeters =
        Math.min(extent.spanX() / width, extent.getSpanY() / height) * metersPerUnit;
    if (cellMeters < MIN_CELL_METERS) {
      throw createError(
          "the cells of grid.extent %s have a side of %s m; the minimum is %s m",
          Json.describe(edges), formatNumber(cellMeters), formatNumber(MIN_CELL_METERS));
    }
    return new ProjectedMapping(crs, projection, extent, width, height);
  }
}

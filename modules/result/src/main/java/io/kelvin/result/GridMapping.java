package io.kelvin.result;

import io.kelvin.core.CellMapping;
import io.kelvin.core.Grid;
import io.kelvin.core.Json;
import io.kelvin.core.ProjectedMapping;
import java.util.List;
import java.util.Map;

/** The CF grid mapping of a result: a scalar without a chunk, whose attributes give its system. */
public final class GridMapping {
  /** The attribute of a result array that names its grid mapping. */
  public static final String ATTRIBUTE_NAME = "grid_mapping";

  static final String DEFAULT_NAME = "crs";

  private static final double SEMI_MAJOR_AXIS_METERS = 6378137;
  private static final double INVERSE_FLATTENING = 298.257223563;
  static final String ANGLES_WKT = "PRIMEM[\"Greenwich\",0],UNIT[\"degree\",0.0174532925199433]";
  static final String WKT =
      "GEOGCS[\"WGS 84\",DATUM[\"WGS_1984\",SPHEROID[\"WGS 84\","
          + (SEMI_MAJOR_AXIS_METERS + "," + INVERSE_FLATTENING)
          + ("]]," + ANGLES_WKT + ",")
          + "AXIS[\"Latitude\",NORTH],AXIS[\"Longitude\",EAST],AUTHORITY[\"EPSG\",\"4326\"]]";

  private static final String SPATIAL_CONVENTION_UUID = "689b58e2-cf7b-45e0-9fff-9cfc0883d6b4";

  private GridMapping() {}

  /** Returns whether an axis has one cell, whose size the cell centres do not determine. */
  public static boolean needsTransform(Grid grid) {
    return grid.width() == 1 || grid.height() == 1;
  }

  /** Returns GDAL's {@code GeoTransform} attribute, for rows in their stored order. */
  public static String formatGeoTransform(Grid grid) {
    return "%3$s %1$s %2$s %6$s %4$s %5$s".formatted(getTransform(grid).toArray());
  }

  /**
   * Returns the array attributes of the Zarr {@code spatial:} convention. {@code zarr_conventions}
   * is JSON text: GDAL parses that, and xarray cannot write a list of objects to NetCDF.
   */
  public static Map<String, Object> describeTransform(Grid grid) {
    return Json.createObject(
        "zarr_conventions",
        Json.write(List.of(Json.createObject("uuid", SPATIAL_CONVENTION_UUID, "name", "spatial:"))),
        "spatial:dimensions",
        grid.mapping().getDimensionNames(),
        "spatial:transform",
        getTransform(grid));
  }

  /**
   * Returns the row-major affine matrix from (column, row, 1) to (x, y) or (longitude, latitude).
   */
  private static List<Double> getTransform(Grid grid) {
    CellMapping.Extent extent = grid.mapping().getExtent();
    double cellHeight = (extent.maxY() - extent.minY()) / grid.height();
    return List.of(
        extent.spanX() / grid.width(), 0.0, extent.minX(), 0.0, cellHeight, extent.minY());
  }

  static ArrayMetadata describeArray(CellMapping mapping) {
    Map<String, Object> attributes =
        mapping instanceof ProjectedMapping projected
            ? new CrsDescription(projected.crs()).createCfAttributes()
            : createGeographicAttributes();
    return new ArrayMetadata(
        List.of(), Coordinate.INT64, 0, List.of(ArrayMetadata.BYTES_CODEC), attributes);
  }

  private static Map<String, Object> createGeographicAttributes() {
    Map<String, Object> attributes = Json.createObject("grid_mapping_name", "latitude_longitude");
    attributes.put("semi_major_axis", SEMI_MAJOR_AXIS_METERS);
    attributes.put("inverse_flattening", INVERSE_FLATTENING);
    attributes.put("longitude_of_prime_meridian", 0.0);
    attributes.put("crs_wkt", WKT);
    return attributes;
  }
}

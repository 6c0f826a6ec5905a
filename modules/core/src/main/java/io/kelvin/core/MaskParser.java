package io.kelvin.core;

import static io.kelvin.core.QueryFields.createError;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the GeoJSON {@code mask} of a query. Members that it does not need are ignored. */
final class MaskParser {
  /** WGS 84, and the geographic systems that PROJ moves by at most 2 m to reach it. */
  private static final Pattern WGS_84_NAME =
      Pattern.compile(
          "(?i).*(CRS:?8[34]h?|EPSG[:/].*\\b"
              + "(4326|4979|4269|6318|4617|4258|4171|4283|7844|4167|4674|4490|4612|6668))");

  /** A vertex this near a pole or the antimeridian is on it: reprojection leaves such errors. */
  private static final double SNAP_DISTANCE_DEGREES = 1e-9;

  private final boolean checksCrs;
  private final double snapDistanceDegrees;
  private final List<Mask.Polygon> polygons = new ArrayList<>();
  private int vertexCount;

  private MaskParser(boolean checksCrs, LanguageVersion version) {
    snapDistanceDegrees = version.isAtLeast(LanguageVersion.V2) ? SNAP_DISTANCE_DEGREES : 0;
    this.checksCrs = checksCrs;
  }

  static Mask parse(Object geoJson, boolean checksCrs, LanguageVersion version) {
    MaskParser parser = new MaskParser(checksCrs, version);
    parser.addObject(geoJson, "mask");
    if (parser.polygons.isEmpty()) {
      throw createError("mask has no polygon: %s", Json.describe(geoJson));
    }
    return new Mask(List.copyOf(parser.polygons));
  }

  private void addObject(@Nullable Object value, String field) {
    Map<String, Object> object = Json.asObject(value, field);
    String type = Json.asString(object.get("type"), field + ".type");
    if (checksCrs) {
      checkCrs(object.get("crs"), field + ".crs");
    }
    switch (type) {
      case "Polygon" -> addPolygon(object.get("coordinates"), field + ".coordinates");
      case "MultiPolygon" -> {
        List<Object> members = Json.asList(object.get("coordinates"), field + ".coordinates");
        for (int index = 0; index < members.size(); index++) {
          addPolygon(members.get(index), field + ".coordinates[" + index + "]");
        }
      }
      case "Feature" -> {
        if (!object.containsKey("geometry") || object.get("geometry") != null) {
          addObject(object.get("geometry"), field + ".geometry");
        }
      }
      case "FeatureCollection" -> addObjects(object.get("features"), field + ".features");
      case "GeometryCollection" -> addObjects(object.get("geometries"), field + ".geometries");
      default ->
          throw createError(
              "%s.type must be Polygon, MultiPolygon, Feature, FeatureCollection or"
                  + " GeometryCollection, got %s",
              field, Json.describe(type));
    }
  }

  private static void checkCrs(@Nullable Object crs, String field) {
    Object name = crs;
    if (crs instanceof Map<?, ?> object
        && object.get("properties") instanceof Map<?, ?> properties) {
      name =
          properties.containsKey("name")
              ? properties.get("name")
              : object.get("type") + ":" + properties.get("code");
    }
    if (name != null
        && !(name instanceof String text
            && text.length() <= 100
            && WGS_84_NAME.matcher(text).matches())) {
      throw createError(
          "%s is %s, but a mask must be in WGS 84. Convert it with `ogr2ogr -t_srs EPSG:4326`, or"
              + " remove crs if the difference does not matter",
          field, Json.describe(name));
    }
  }

  private void addObjects(@Nullable Object value, String field) {
    List<Object> members = Json.asList(value, field);
    for (int index = 0; index < members.size(); index++) {
      addObject(members.get(index), field + "[" + index + "]");
    }
  }

  private void addPolygon(@Nullable Object value, String field) {
    List<double[]> rings = new ArrayList<>();
    double west = 360;
    double south = 90;
    double east = -360;
    double north = -90;
    for (Object positions : Json.asList(value, field)) {
      double[] ring = readRing(positions, field + "[" + rings.size() + "]");
      rings.add(ring);
      for (int index = 0; index < ring.length; index += 2) {
        west = Math.min(west, ring[index]);
        east = Math.max(east, ring[index]);
        south = Math.min(south, ring[index + 1]);
        north = Math.max(north, ring[index + 1]);
      }
    }
    if (!rings.isEmpty()) {
      polygons.add(new Mask.Polygon(List.copyOf(rings), west, south, east, north));
    }
  }

  /** Reads a ring and closes it, whether or not its last position repeats the first. */
  private double[] readRing(Object value, String field) {
    List<Object> positions = Json.asList(value, field);
    vertexCount += positions.size();
    if (vertexCount > QueryLimits.MAX_VERTEX_COUNT) {
      throw createError(
          "mask has more than %d vertices; simplify it", QueryLimits.MAX_VERTEX_COUNT);
    }
    if (positions.size() < 3) {
      throw createError("%s must have at least 3 positions, got %s", field, Json.describe(value));
    }
    double[] ring = new double[2 * positions.size() + 2];
    for (int index = 0; index <= positions.size(); index++) {
      int positionIndex = index % positions.size();
      readPosition(
          positions.get(positionIndex), field + "[" + positionIndex + "]", ring, 2 * index);
      double extent = index == 0 ? 0 : Math.abs(ring[2 * index] - ring[2 * index - 2]);
      // Tools disagree on which way round the globe such an edge runs.
      if (extent > 180 && Math.abs(extent - 360) > 1e-6) {
        throw createError(
            "%s: the edge from longitude %s to %s spans more than 180 degrees, which is ambiguous."
                + " To cross the antimeridian, continue past 180 (190 for -170) or split the"
                + " polygon; otherwise add a vertex to the edge",
            field, ring[2 * index - 2], ring[2 * index]);
      }
    }
    return ring;
  }

  private void readPosition(Object value, String field, double[] ring, int offset) {
    if (value instanceof List<?> position
        && position.size() >= 2
        && position.get(0) instanceof Number longitude
        && position.get(1) instanceof Number latitude) {
      ring[offset] = snapDegrees(snapDegrees(longitude.doubleValue(), 180), 360);
      ring[offset + 1] = snapDegrees(latitude.doubleValue(), 90) + 0.0;
      if (Math.abs(ring[offset]) <= 360 && Math.abs(ring[offset + 1]) <= 90) {
        return;
      }
    }
    throw createError(
        "%s must be [longitude, latitude] in degrees, within [-360, 360] and [-90, 90]; got %s",
        field, Json.describe(value));
  }

  private double snapDegrees(double degrees, double magnitude) {
    return Math.abs(Math.abs(degrees) - magnitude) <= snapDistanceDegrees
        ? Math.copySign(magnitude, degrees)
        : degrees;
  }
}

package io.kelvin.core;

import static io.kelvin.core.QueryFields.createError;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Parses the {@code grid.zones} of a query. */
public final class ZoneParser {
  static final String KEY = "zones";
  private static final String FIELD = "grid.zones";
  private static final double MAX_RADIUS_METERS = 20_000_000;

  private ZoneParser() {}

  public static ZoneMapping parseZones(Object value) {
    Map<String, Object> zones = Json.asObject(value, FIELD);
    double radiusMeters = readRadius(zones.get("radius_m"));
    if (zones.get("hash") != null) {
      return parseReference(zones, radiusMeters);
    }
    QueryFields.checkKeys(zones, FIELD, List.of("features", "id", "radius_m"));
    List<Object> features = readFeatures(zones.get("features"));
    String idProperty =
        zones.get("id") == null ? null : Json.asString(zones.get("id"), FIELD + ".id");
    MaskParser parser =
        new MaskParser(
            FIELD,
            QueryLimits.MAX_ZONE_VERTEX_COUNT,
            /* checksCrs= */ true,
            LanguageVersion.CURRENT);
    ZoneGeometry.Builder shapes = new ZoneGeometry.Builder();
    List<Object> ids = new ArrayList<>();
    boolean hasPoints = false;
    for (int zone = 0; zone < features.size(); zone++) {
      String field = FIELD + ".features.features[" + zone + "]";
      Map<String, Object> feature = Json.asObject(features.get(zone), field);
      ids.add(readId(feature, idProperty, zone, field));
      if (feature.get("geometry") instanceof Map<?, ?> geometry
          && "Point".equals(geometry.get("type"))) {
        hasPoints = true;
        double[] point =
            parser.readPoint(geometry.get("coordinates"), field + ".geometry.coordinates");
        shapes.addShape(zone, List.of(point));
      } else {
        for (Mask.Polygon polygon : parser.readPolygons(feature, field)) {
          shapes.addShape(zone, polygon.rings());
        }
      }
    }
    if (hasPoints != radiusMeters > 0) {
      throw createError(
          hasPoints
              ? "%s has points, so it needs radius_m"
              : "%s has no Point for radius_m to apply to; polygons are not buffered",
          FIELD);
    }
    ZoneGeometry geometry = shapes.build();
    if (geometry.getShapeCount() == 0) {
      throw createError("%s.features has no polygon and no point", FIELD);
    }
    return new ZoneMapping(
        checkIds(ids), radiusMeters, ZoneSummary.create(geometry, radiusMeters), geometry);
  }

  /**
   * Returns the value of {@code grid.zones} that names the geometry of {@code zones} by its hash.
   */
  public static Map<String, Object> createReference(ZoneMapping zones) {
    ZoneSummary summary = zones.summary();
    return Json.createObject(
        "hash", summary.hash(),
        "length", summary.length(),
        "shape_count", summary.shapeCount(),
        "overlap_count", summary.overlapCount(),
        "boxes",
            summary.boxes().stream()
                .map(box -> List.of(box.west(), box.south(), box.east(), box.north()))
                .toList(),
        "radius_m", zones.hasPoints() ? zones.radiusMeters() : null,
        "ids", zones.ids());
  }

  /** The compute nodes compare the reference with the geometry. */
  private static ZoneMapping parseReference(Map<String, Object> zones, double radiusMeters) {
    QueryFields.checkKeys(
        zones,
        FIELD,
        List.of("hash", "length", "shape_count", "overlap_count", "boxes", "radius_m", "ids"));
    String hash = Json.asString(zones.get("hash"), FIELD + ".hash");
    if (!hash.matches("[0-9a-f]{64}")) {
      throw createError(
          "%s.hash must be 64 hexadecimal digits, got %s", FIELD, Json.describe(hash));
    }
    List<Object> boxes = Json.asList(zones.get("boxes"), FIELD + ".boxes");
    List<Object> ids = Json.asList(zones.get("ids"), FIELD + ".ids");
    QueryFields.readInteger(boxes.size(), "the number of boxes", 1, ZoneSummary.MAX_BOX_COUNT);
    QueryFields.readSize(ids.size(), "the number of zones", QueryLimits.MAX_ZONE_COUNT);
    ZoneSummary summary =
        new ZoneSummary(
            hash,
            readCount(zones, "length"),
            readCount(zones, "shape_count"),
            boxes.stream().map(ZoneParser::readBox).toList(),
            readCount(zones, "overlap_count"));
    return new ZoneMapping(checkIds(ids), radiusMeters, summary, null);
  }

  private static int readCount(Map<String, Object> zones, String key) {
    // A ring of 3 positions, the least, takes 12 elements.
    int maxLength = 5 * QueryLimits.MAX_ZONE_VERTEX_COUNT;
    return (int) QueryFields.readInteger(zones.get(key), FIELD + "." + key, 1, maxLength);
  }

  private static ZoneGeometry.Box readBox(Object value) {
    String field = FIELD + ".boxes";
    double[] edges =
        QueryFields.readTuple(value, field, "west", "south", "east", "north").stream()
            .mapToDouble(edge -> Json.asDouble(edge, field) + 0.0)
            .toArray();
    if (edges[0] > edges[2]
        || edges[1] > edges[3]
        || Arrays.stream(edges).anyMatch(edge -> Math.abs(edge) > 360)) {
      throw createError("%s has the invalid box %s", field, Json.describe(value));
    }
    return new ZoneGeometry.Box(edges[0], edges[1], edges[2], edges[3]);
  }

  private static double readRadius(@Nullable Object value) {
    double meters = value == null ? 0 : Json.asDouble(value, FIELD + ".radius_m");
    if (value != null && !(meters > 0 && meters <= MAX_RADIUS_METERS)) {
      throw createError(
          "%s.radius_m must be in (0, %.0f], got %s",
          FIELD, MAX_RADIUS_METERS, Json.describe(value));
    }
    return meters;
  }

  private static List<Object> readFeatures(@Nullable Object value) {
    String field = FIELD + ".features";
    Map<String, Object> collection = Json.asObject(value, field);
    if (!"FeatureCollection".equals(collection.get("type"))) {
      throw createError(
          "%s.type must be FeatureCollection, got %s",
          field, Json.describe(collection.get("type")));
    }
    MaskParser.checkCrs(collection.get("crs"), field + ".crs");
    List<Object> features = Json.asList(collection.get("features"), field + ".features");
    QueryFields.checkResultLimit(
        "the number of zones", features.size(), QueryLimits.MAX_ZONE_COUNT);
    return features;
  }

  /** Without {@code property}, the label is the feature's own id, or else its index. */
  private static Object readId(
      Map<String, Object> feature, @Nullable String property, long zone, String field) {
    if (property == null) {
      return Objects.requireNonNullElse(feature.get("id"), zone);
    }
    Map<?, ?> properties = feature.get("properties") instanceof Map<?, ?> map ? map : Map.of();
    Object id = properties.get(property);
    if (id == null) {
      throw createError(
          "%s has no value for the property %s, which %s.id names; its properties are %s",
          field, Json.describe(property), FIELD, Json.describe(properties.keySet()));
    }
    return id;
  }

  /** Returns the labels as integers if all are, and otherwise as text. */
  private static List<Object> checkIds(List<Object> values) {
    boolean areIntegers = values.stream().allMatch(ZoneParser::isExactInteger);
    Map<Object, Integer> zonesById = new LinkedHashMap<>();
    for (Object value : values) {
      if (!(value instanceof String || value instanceof Number)
          || value.toString().length() > QueryLimits.MAX_NAME_LENGTH) {
        throw createError(
            "%s: the id of zone %d must be a number, or a string of at most %d characters; got %s",
            FIELD, zonesById.size(), QueryLimits.MAX_NAME_LENGTH, Json.describe(value));
      }
      Object id = areIntegers ? (Object) ((Number) value).longValue() : value.toString();
      Integer earlierZone = zonesById.putIfAbsent(id, zonesById.size());
      if (earlierZone != null) {
        throw createError(
            "%s: zones %d and %d both have the id %s; name another property, omit id, or merge them into a MultiPolygon",
            FIELD, earlierZone, zonesById.size(), Json.describe(id));
      }
    }
    return List.copyOf(zonesById.keySet());
  }

  private static boolean isExactInteger(Object value) {
    return value instanceof Number number
        && number.doubleValue() == Math.rint(number.doubleValue())
        && Math.abs(number.doubleValue()) < 0x1p53;
  }
}

package io.kelvin.sources;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Selects the data asset of a STAC item, and reads its time and packing. */
record StacAssets(SourceStores stores, @Nullable String assetKey, Predicate<String> isDataName) {
  private static final Set<String> OTHER_ROLES =
      Set.of("thumbnail", "overview", "visual", "metadata");

  /** The other formats state a time for each reading, and their own packing. */
  private static final Pattern RASTER = Pattern.compile("(?i)^image/(tiff|jp2)|\\.(tiff?|jp2)$");

  SourceEntry selectEntry(SourceFile document, Map<String, Object> item) {
    Map<String, Object> assets = Json.getObject(item, "assets");
    String key = selectKey(assets);
    Map<String, Object> asset = Json.getObject(assets, key);
    SourceFile file = stores.resolveLink(document, Json.getString(asset, "href"), null);
    String tileId = Json.getString(item, "id") + "/" + key;
    if (Stream.of(Json.getString(asset, "type", ""), Packaging.getUncompressedName(file.getName()))
        .noneMatch(RASTER.asPredicate())) {
      return new SourceEntry(file, tileId, null, List.of());
    }
    Map<String, Object> properties = Json.getObject(item, "properties");
    String time =
        Stream.of(asset, properties)
            .flatMap(fields -> Stream.of(fields.get("datetime"), fields.get("start_datetime")))
            .filter(Objects::nonNull)
            .map(value -> Json.asString(value, "datetime"))
            .findFirst()
            .orElse(null);
    return new SourceEntry(file, tileId, time, parseBands(asset, properties));
  }

  private String selectKey(Map<String, Object> assets) {
    if (assetKey != null) {
      if (!assets.containsKey(assetKey)) {
        throw createError("it has no asset '%s', only %s".formatted(assetKey, assets.keySet()));
      }
      return assetKey;
    }
    List<String> keys =
        assets.keySet().stream().filter(key -> isData(Json.getObject(assets, key))).toList();
    if (keys.size() != 1) {
      // Their bands would all be named band_1, and so be mixed in one variable.
      throw createError(
          "it has %d data assets; choose one of %s with --asset, and use a dataset for each"
              .formatted(keys.size(), keys.isEmpty() ? assets.keySet() : keys));
    }
    return keys.getFirst();
  }

  private boolean isData(Map<String, Object> asset) {
    List<?> roles = asset.get("roles") instanceof List<?> list ? list : List.of();
    String path = Json.getString(asset, "href", "").replaceFirst("(?s)[?#].*", "");
    return roles.contains("data")
        || (Collections.disjoint(roles, OTHER_ROLES)
            && (isDataName.test(path.substring(path.lastIndexOf('/') + 1))
                || RASTER.matcher(Json.getString(asset, "type", "")).find()));
  }

  /** STAC 1.0 has {@code raster:bands}. In 1.1, a band inherits from its asset and item. */
  private static List<SourceEntry.Band> parseBands(
      Map<String, Object> asset, Map<String, Object> properties) {
    if (asset.containsKey("raster:bands")) {
      return getObjects(asset, "raster:bands").stream().map(band -> parseBand(band, "")).toList();
    }
    List<Map<String, Object>> bands = getObjects(asset, "bands");
    return (bands.isEmpty() ? List.of(Map.<String, Object>of()) : bands)
        .stream()
            .map(
                band -> {
                  Map<String, Object> fields = new HashMap<>(properties);
                  fields.putAll(asset);
                  fields.putAll(band);
                  return parseBand(fields, "raster:");
                })
            .toList();
  }

  private static SourceEntry.Band parseBand(Map<String, Object> band, String prefix) {
    boolean isScaled = band.get(prefix + "scale") != null || band.get(prefix + "offset") != null;
    // The texts "nan", "inf" and "-inf" name values that are always missing.
    Object stated = band.get("nodata");
    Double nodata =
        stated == null || String.valueOf(stated).matches("(?i)nan|[-+]?inf")
            ? null
            : Json.asDouble(stated, "nodata");
    return new SourceEntry.Band(
        isScaled ? Json.getDouble(band, prefix + "scale", 1) : null,
        Json.getDouble(band, prefix + "offset", 0),
        nodata);
  }

  static List<Map<String, Object>> getObjects(Map<String, Object> object, String key) {
    return object.get(key) == null
        ? List.of()
        : Json.getList(object, key).stream().map(value -> Json.asObject(value, key)).toList();
  }

  private static KelvinException createError(String message) {
    return new KelvinException(ErrorCode.INVALID_INPUT, message);
  }
}

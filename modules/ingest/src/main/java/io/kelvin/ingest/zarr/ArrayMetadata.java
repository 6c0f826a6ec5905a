package io.kelvin.ingest.zarr;

import io.kelvin.core.Json;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Container;
import io.kelvin.ingest.source.Dimension;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.NumericArray;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An array of either version.
 *
 * @param path relative to the store's root
 * @param type null if the values are not numbers
 * @param keyPrefix what precedes the first index in a chunk's key: "c" or nothing
 * @param description the metadata that does not change when the array grows
 */
record ArrayMetadata(
    String path,
    @Nullable DataType type,
    List<Dimension> dimensions,
    long[] chunkShape,
    List<Object> codecs,
    @Nullable Object fillValue,
    String keyPrefix,
    String separator,
    Attributes attributes,
    String description) {

  ArrayMetadata {
    if (chunkShape.length != dimensions.size()
        || chunkShape.length > Container.MAX_RANK
        || !separator.matches("[./]")) {
      throw Failures.createCorrupt(
          "it has the dimensions %s, the chunks %s and the separator '%s'"
              .formatted(dimensions, Arrays.toString(chunkShape), separator));
    }
    chunkShape = Arrays.stream(chunkShape).map(length -> Math.max(1, length)).toArray();
  }

  static ArrayMetadata parseVersion2(
      String path, Map<String, Object> json, Map<String, Object> attributeJson) {
    DataType type = DataType.parseNumpyType(json.get("dtype")).orElse(null);
    List<Dimension> dimensions = createDimensions(json, attributeJson.get("_ARRAY_DIMENSIONS"));
    List<Object> codecs = new ArrayList<>();
    if (Json.getString(json, "order").equals("F")) {
      List<Long> axes = IntStream.range(0, dimensions.size()).asLongStream().boxed().toList();
      codecs.add(Map.of("id", "transpose", "order", axes.reversed()));
    }
    codecs.add(
        Map.of("id", "bytes", "endian", type != null && type.isBigEndian() ? "big" : "little"));
    codecs.addAll(json.get("filters") == null ? List.of() : Json.getList(json, "filters"));
    codecs.addAll(json.get("compressor") == null ? List.of() : List.of(json.get("compressor")));
    Map<String, Object> attributes = new HashMap<>(createAttributes(attributeJson, type).values());
    // As in xarray and GDAL, the fill value means missing. The library's default of 0 would hide a
    // coordinate variable's 0, though CF permits it no missing value.
    Object fill = json.get("fill_value");
    if (type != null && fill != null && !(fill instanceof Boolean)) {
      NumericArray value = NumericArray.allocate(type.packedType(), 1);
      value.fill(0, 1, type.parseFillValue(fill));
      if (value.getNumber(0).doubleValue() != 0 || !isCoordinate(path, dimensions)) {
        attributes.putIfAbsent("_FillValue", value);
      }
    }
    return new ArrayMetadata(
        path,
        type,
        dimensions,
        getLongs(json, "chunks"),
        codecs,
        fill,
        "",
        json.get("dimension_separator") == null ? "." : Json.getString(json, "dimension_separator"),
        new Attributes(attributes),
        describeJson(json) + Json.write(attributeJson));
  }

  static ArrayMetadata parseVersion3(String path, Map<String, Object> json) {
    DataType type =
        DataType.parseExtension(ZarrExtension.parse(json.get("data_type"), "data_type"))
            .orElse(null);
    ZarrExtension grid = ZarrExtension.parse(json.get("chunk_grid"), "chunk_grid");
    ZarrExtension keys = ZarrExtension.parse(json.get("chunk_key_encoding"), "chunk_key_encoding");
    if (!grid.name().equals("regular")
        || !keys.name().matches("default|v2")
        || (json.get("storage_transformers") instanceof List<?> list && !list.isEmpty())) {
      throw Failures.createInvalid(
          "only regular chunks with default or v2 keys and no storage transformer are supported");
    }
    boolean hasDefaultKeys = keys.name().equals("default");
    return new ArrayMetadata(
        path,
        type,
        createDimensions(json, json.get("dimension_names")),
        getLongs(grid.configuration(), "chunk_shape"),
        Json.getList(json, "codecs"),
        json.get("fill_value"),
        hasDefaultKeys ? "c" : "",
        Json.getString(keys.configuration(), "separator", hasDefaultKeys ? "/" : "."),
        createAttributes(
            Json.asObject(json.getOrDefault("attributes", Map.of()), "attributes"), type),
        describeJson(json));
  }

  private static Attributes createAttributes(Map<String, Object> json, @Nullable DataType type) {
    Map<String, Object> all = new HashMap<>(json);
    if (type != null && !type.units().isEmpty()) {
      all.put("units", type.units());
    }
    return ZarrAttributes.convertJson(all);
  }

  private static String describeJson(Map<String, Object> json) {
    Map<String, Object> members = new TreeMap<>(json);
    members.remove("shape");
    return Json.write(members);
  }

  private static List<Dimension> createDimensions(
      Map<String, Object> json, @Nullable Object names) {
    long[] shape = getLongs(json, "shape");
    if (names != null && Json.asList(names, "the dimension names").size() != shape.length) {
      throw Failures.createCorrupt(
          "the shape %s has the names %s".formatted(Arrays.toString(shape), Json.describe(names)));
    }
    return IntStream.range(0, shape.length)
        .mapToObj(
            axis ->
                new Dimension(
                    names instanceof List<?> list && list.get(axis) instanceof String name
                        ? name
                        : "",
                    shape[axis]))
        .toList();
  }

  static long[] getLongs(Map<String, Object> json, String key) {
    long[] values =
        Json.getList(json, key).stream().mapToLong(item -> Json.asLong(item, key)).toArray();
    if (Arrays.stream(values).anyMatch(value -> value < 0 || value > 1L << 48)) {
      throw Failures.createCorrupt(key + " is " + Arrays.toString(values));
    }
    return values;
  }

  private static boolean isCoordinate(String path, List<Dimension> dimensions) {
    return dimensions.size() == 1 && ("/" + path).endsWith("/" + dimensions.getFirst().name());
  }

  boolean isAxisOrScalar() {
    return dimensions.isEmpty() || isCoordinate(path, dimensions);
  }

  /** Returns whether this is the coordinate variable of a dimension of times. */
  boolean isTimeAxis() {
    return isCoordinate(path, dimensions) && attributes.getText("units").contains(" since ");
  }

  /** Returns the key of the chunk whose first element has the index {@code origin}. */
  String formatKey(long[] origin) {
    List<String> parts = new ArrayList<>(keyPrefix.isEmpty() ? List.of() : List.of(keyPrefix));
    IntStream.range(0, origin.length)
        .forEach(axis -> parts.add(Long.toString(origin[axis] / chunkShape[axis])));
    return path + "/" + (parts.isEmpty() ? "0" : String.join(separator, parts));
  }
}

package io.kelvin.result;

import io.kelvin.core.Json;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The {@code zarr.json} of an array with a regular chunk grid and keys such as {@code c.3.7}.
 *
 * @param dataType the Zarr name of the element type
 * @param fillValue 0 or NaN
 */
record ArrayMetadata(
    List<Dimension> dimensions,
    String dataType,
    double fillValue,
    List<?> codecs,
    Map<String, Object> attributes) {

  static final Map<String, Object> BYTES_CODEC = createExtension("bytes", "endian", "little");
  static final Map<String, Object> KEY_ENCODING = createExtension("default", "separator", ".");

  /** Returns the JSON of a codec or another extension point. */
  static Map<String, Object> createExtension(String name, Object... keysAndValues) {
    return Json.createObject("name", name, "configuration", Json.createObject(keysAndValues));
  }

  Map<String, Object> toJson() {
    List<Integer> chunkShape = dimensions.stream().map(Dimension::chunkLength).toList();
    Map<String, Object> json = new LinkedHashMap<>();
    json.put("zarr_format", 3);
    json.put("node_type", "array");
    json.put("shape", dimensions.stream().map(Dimension::length).toList());
    json.put("data_type", dataType);
    json.put("chunk_grid", createExtension("regular", "chunk_shape", chunkShape));
    json.put("chunk_key_encoding", KEY_ENCODING);
    json.put("fill_value", Double.isNaN(fillValue) ? "NaN" : 0);
    json.put("codecs", codecs);
    json.put("dimension_names", dimensions.stream().map(Dimension::name).toList());
    json.put("attributes", attributes);
    return json;
  }

  static ArrayMetadata fromJson(Map<String, Object> json) {
    List<Object> names = Json.getList(json, "dimension_names");
    List<Object> shape = Json.getList(json, "shape");
    List<Object> chunkShape =
        Json.getList(
            Json.getObject(Json.getObject(json, "chunk_grid"), "configuration"), "chunk_shape");
    if (shape.size() != names.size() || chunkShape.size() != names.size()) {
      throw new IllegalArgumentException("shape, chunk_shape and dimension_names differ in length");
    }
    if (!KEY_ENCODING.equals(json.get("chunk_key_encoding"))) {
      throw new IllegalArgumentException("chunk_key_encoding is not " + Json.write(KEY_ENCODING));
    }
    List<Dimension> dimensions = new ArrayList<>();
    for (int index = 0; index < names.size(); index++) {
      dimensions.add(
          new Dimension(
              Json.asString(names.get(index), "dimension_names"),
              readLength(shape.get(index), "shape"),
              readLength(chunkShape.get(index), "chunk_shape")));
    }
    return new ArrayMetadata(
        List.copyOf(dimensions),
        Json.getString(json, "data_type"),
        "NaN".equals(json.get("fill_value")) ? Double.NaN : Json.getDouble(json, "fill_value"),
        Json.getList(json, "codecs"),
        Json.getObject(json, "attributes"));
  }

  private static int readLength(Object value, String field) {
    long length = Json.asLong(value, field);
    if (length < 1 || length > Integer.MAX_VALUE) {
      throw new IllegalArgumentException(field + " has the length " + length);
    }
    return (int) length;
  }
}

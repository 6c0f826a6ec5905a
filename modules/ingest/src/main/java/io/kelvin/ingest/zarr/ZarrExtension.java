package io.kelvin.ingest.zarr;

import io.kelvin.core.Json;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A codec, data type, chunk grid or key encoding, given by its name or as an object. */
record ZarrExtension(String name, Map<String, Object> configuration) {
  /** An object of version 2 has an {@code id}, and is its own configuration. */
  static ZarrExtension parse(@Nullable Object json, String field) {
    if (json instanceof String name) {
      return new ZarrExtension(name, Map.of());
    }
    Map<String, Object> object = Json.asObject(json, field);
    return object.containsKey("id")
        ? new ZarrExtension(Json.getString(object, "id"), object)
        : new ZarrExtension(
            Json.getString(object, "name"),
            Json.asObject(object.getOrDefault("configuration", Map.of()), field));
  }
}

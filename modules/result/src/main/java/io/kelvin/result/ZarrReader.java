package io.kelvin.result;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Reads a result that Kelvin wrote; it is not a reader of Zarr in general. */
public final class ZarrReader {
  private final ZarrStore store;
  private final Map<String, Object> attributes;
  private final Map<String, ZarrArray> arrays = new LinkedHashMap<>();

  private ZarrReader(ZarrStore store, Map<String, Object> group) {
    this.store = store;
    attributes = Json.getObject(group, "attributes");
    Json.getObject(Json.getObject(group, "consolidated_metadata"), "metadata")
        .forEach(
            (name, json) -> {
              if (!SlicePackIndex.isValidKey(name)) {
                throw new IllegalArgumentException("invalid array name " + Json.describe(name));
              }
              ArrayMetadata metadata = ArrayMetadata.fromJson(Json.asObject(json, name));
              arrays.put(name, new ZarrArray(name, store, metadata));
            });
  }

  /** Reads the metadata, or throws {@link ErrorCode#INVALID_INPUT}. */
  public static ZarrReader open(Path directory) {
    return open(new ZarrStore.Directory(directory));
  }

  public static ZarrReader open(ZarrStore store) {
    String file = store + "/" + ResultSchema.METADATA_KEY;
    try {
      byte[] group = store.readObject(ResultSchema.METADATA_KEY, UnaryOperator.identity());
      if (group == null) {
        throw new NoSuchFileException(file);
      }
      return new ZarrReader(store, Json.parseObject(group));
    } catch (IOException | IllegalArgumentException | KelvinException failure) {
      String reason = failure instanceof IOException ? "cannot read " + file : failure.getMessage();
      throw new KelvinException(
          ErrorCode.INVALID_INPUT, store + " is not a Kelvin result: " + reason, failure);
    }
  }

  /** Returns the group's attributes, among them {@code query} and {@code snapshot_version}. */
  public Map<String, Object> getAttributes() {
    return attributes;
  }

  /** Returns the names of the result arrays, in the order of the query, without coordinates. */
  public List<String> getArrayNames() {
    return arrays.values().stream()
        .filter(array -> array.getDimensions().size() > 1)
        .map(ZarrArray::getName)
        .toList();
  }

  /** Returns a result array or a coordinate. */
  public ZarrArray getArray(String name) {
    ZarrArray array = arrays.get(name);
    if (array == null) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          "%s has no array %s; its arrays are %s"
              .formatted(store, Json.describe(name), String.join(", ", getArrayNames())));
    }
    return array;
  }
}

package io.kelvin.result;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Reads a result that Kelvin wrote to a directory; it is not a reader of Zarr in general. */
public final class ZarrReader {
  private final Path directory;
  private final Map<String, Object> attributes;
  private final Map<String, ZarrArray> arrays = new LinkedHashMap<>();

  private ZarrReader(Path directory, Map<String, Object> group) {
    this.directory = directory;
    attributes = Json.getObject(group, "attributes");
    Json.getObject(Json.getObject(group, "consolidated_metadata"), "metadata")
        .forEach(
            (name, json) -> {
              if (!SlicePackIndex.isValidKey(name)) {
                throw new IllegalArgumentException("invalid array name " + Json.describe(name));
              }
              ArrayMetadata metadata = ArrayMetadata.fromJson(Json.asObject(json, name));
              arrays.put(name, new ZarrArray(name, directory.resolve(name), metadata));
            });
  }

  /** Reads the metadata, or throws {@link ErrorCode#INVALID_INPUT}. */
  public static ZarrReader open(Path directory) {
    Path file = directory.resolve(ResultSchema.METADATA_KEY);
    try {
      return new ZarrReader(directory, Json.parseObject(Files.readAllBytes(file)));
    } catch (IOException | IllegalArgumentException | KelvinException failure) {
      String reason = failure instanceof IOException ? "cannot read " + file : failure.getMessage();
      throw new KelvinException(
          ErrorCode.INVALID_INPUT, directory + " is not a Kelvin result: " + reason, failure);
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
              .formatted(directory, Json.describe(name), String.join(", ", getArrayNames())));
    }
    return array;
  }
}

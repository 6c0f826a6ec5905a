package io.kelvin.result;

import static io.kelvin.result.ResultSchema.METADATA_KEY;

import io.kelvin.core.DataType;
import io.kelvin.core.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The form of a result that Zarr readers get. GDAL takes a fill value for missing data, so an array
 * whose empty cells are 0 has every chunk, and a fill value that no cell has. In slice packs and
 * their metadata, such an array has the fill value 0, and no empty chunk.
 */
public final class ExplicitZeros {
  private ExplicitZeros() {}

  /** Returns the metadata objects that change, by key, given the group's metadata for packs. */
  public static Map<String, byte[]> convertMetadata(byte[] groupJson) {
    Map<String, Object> group = Json.parseObject(groupJson);
    Map<String, byte[]> objects = new LinkedHashMap<>();
    findZeroFilledArrays(group)
        .forEach(
            (name, array) -> {
              array.put("fill_value", getUnusedValue(Json.getString(array, "data_type")));
              objects.put(name + "/" + METADATA_KEY, Json.writeBytes(array));
            });
    objects.put(METADATA_KEY, Json.writeBytes(group));
    return objects;
  }

  /** Converts a directory into which all slice packs and their metadata have been extracted. */
  public static void convertDirectory(Path directory) throws IOException {
    byte[] groupJson = Files.readAllBytes(directory.resolve(METADATA_KEY));
    for (var entry : findZeroFilledArrays(Json.parseObject(groupJson)).entrySet()) {
      ArrayMetadata array = ArrayMetadata.fromJson(entry.getValue());
      byte[] chunk = ZeroChunk.forArray(array).encodeChunk();
      writeAbsentChunks(directory.resolve(entry.getKey()), "c", array.dimensions(), chunk);
    }
    for (Map.Entry<String, byte[]> object : convertMetadata(groupJson).entrySet()) {
      Files.write(directory.resolve(object.getKey()), object.getValue());
    }
  }

  private static void writeAbsentChunks(
      Path arrayDirectory, String namePrefix, List<Dimension> dimensions, byte[] chunk)
      throws IOException {
    if (dimensions.isEmpty()) {
      Path file = arrayDirectory.resolve(namePrefix);
      if (Files.notExists(file)) {
        Files.write(file, chunk);
      }
      return;
    }
    Dimension first = dimensions.getFirst();
    for (int index = 0; index < Math.ceilDiv(first.length(), first.chunkLength()); index++) {
      writeAbsentChunks(
          arrayDirectory,
          namePrefix + "." + index,
          dimensions.subList(1, dimensions.size()),
          chunk);
    }
  }

  /** Returns parts of {@code group}, by name. Coordinates have fewer than two dimensions. */
  private static Map<String, Map<String, Object>> findZeroFilledArrays(Map<String, Object> group) {
    Map<String, Map<String, Object>> arrays = new LinkedHashMap<>();
    Json.getObject(Json.getObject(group, "consolidated_metadata"), "metadata")
        .forEach(
            (name, json) -> {
              Map<String, Object> array = Json.asObject(json, name);
              ArrayMetadata metadata = ArrayMetadata.fromJson(array);
              if (metadata.dimensions().size() > 1
                  && metadata.fillValue() == 0
                  && SlicePackIndex.isValidKey(name)) {
                arrays.put(name, array);
              }
            });
    return arrays;
  }

  private static Object getUnusedValue(String dataType) {
    return switch (DataType.fromWireName(dataType)) {
      case UINT32 -> 0xFFFF_FFFFL;
      case UINT64 -> Long.MAX_VALUE;
      case FLOAT32, FLOAT64 -> "NaN";
    };
  }
}

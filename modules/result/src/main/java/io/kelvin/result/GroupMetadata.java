package io.kelvin.result;

import static io.kelvin.result.ArrayMetadata.createExtension;
import static io.kelvin.result.ResultSchema.METADATA_KEY;

import io.kelvin.core.Json;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Converts the metadata of slice packs into that which Zarr readers get. Not thread-safe.
 *
 * <p>GDAL takes a fill value for missing data, so for readers an array whose empty cells are 0 has
 * every chunk, and a fill value that no cell has. In slice packs and their metadata, such an array
 * has the fill value 0, and no empty chunk.
 */
public final class GroupMetadata {
  private final Map<String, Object> group;
  private final Map<String, Object> arraysByName;
  private final List<ChunkGrid> grids = new ArrayList<>();
  private final Map<String, Map<String, Object>> changedArrays = new LinkedHashMap<>();

  /** Parses the group's {@code zarr.json} of the metadata pack. */
  public GroupMetadata(byte[] groupJson) {
    group = Json.parseObject(groupJson);
    arraysByName = Json.getObject(Json.getObject(group, "consolidated_metadata"), "metadata");
    for (String name : arraysByName.keySet()) {
      Map<String, Object> array = Json.getObject(arraysByName, name);
      // Coordinates have no compressor after their first codec.
      if (Json.getList(array, "codecs").size() > 1 && SlicePackIndex.isValidKey(name)) {
        var grid = new ChunkGrid(name, ArrayMetadata.fromJson(array));
        grids.add(grid);
        if (grid.isZeroFilled()) {
          putField(name, "fill_value", getUnusedValue(grid));
        }
      }
    }
  }

  /** Returns the result arrays as they are in slice packs, without the coordinates. */
  public List<ChunkGrid> getChunkGrids() {
    return List.copyOf(grids);
  }

  /** Declares that each outer chunk of {@code grouping} is one encoded chunk. */
  public void declareMergedChunks(ChunkGrouping grouping) {
    ChunkGrid grid = grouping.getOuterGrid();
    putField(grid.getName(), "chunk_grid", grid.getMetadata().describeChunkGrid());
  }

  /** Declares that each outer chunk of {@code grouping} is a shard with its index at the end. */
  public void declareShards(ChunkGrouping grouping) {
    declareMergedChunks(grouping);
    ChunkGrid grid = grouping.getInnerGrid();
    Map<String, Object> codec =
        createExtension(
            "sharding_indexed",
            "chunk_shape",
            Arrays.stream(grid.getChunkShape()).boxed().toList(),
            "codecs",
            grid.getMetadata().codecs(),
            "index_codecs",
            List.of(ArrayMetadata.BYTES_CODEC, Map.of("name", "crc32c")),
            "index_location",
            "end");
    putField(grid.getName(), "codecs", List.of(codec));
  }

  /** Returns the objects that differ from those of the metadata pack, by key. */
  public Map<String, byte[]> encodeChangedObjects() {
    Map<String, byte[]> objects = new LinkedHashMap<>();
    for (Map.Entry<String, Map<String, Object>> array : changedArrays.entrySet()) {
      objects.put(array.getKey() + "/" + METADATA_KEY, Json.writeBytes(array.getValue()));
    }
    if (!objects.isEmpty()) {
      objects.put(METADATA_KEY, Json.writeBytes(group));
    }
    return objects;
  }

  private void putField(String arrayName, String field, Object value) {
    Map<String, Object> array = Json.getObject(arraysByName, arrayName);
    array.put(field, value);
    changedArrays.put(arrayName, array);
  }

  private static Object getUnusedValue(ChunkGrid grid) {
    return switch (grid.getDataType()) {
      case UINT32 -> 0xFFFF_FFFFL;
      case UINT64 -> Long.MAX_VALUE;
      case FLOAT32, FLOAT64 -> "NaN";
    };
  }
}

package io.kelvin.result;

import io.kelvin.core.Aggregate;
import io.kelvin.core.BlockLayout;
import io.kelvin.core.Grid;
import io.kelvin.core.Json;
import io.kelvin.core.Query;
import io.kelvin.core.ResultArray;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * The Zarr v3 group of a query's result. Each block is one chunk of each array, and a chunk that is
 * absent holds the fill value. Immutable and thread-safe.
 */
public final class ResultSchema {
  /** The key of the group's metadata, and the last segment of the key of an array's. */
  public static final String METADATA_KEY = "zarr.json";

  /** The group's attribute that lists, for xarray, the coordinates that are not dimensions. */
  public static final String COORDINATES_ATTRIBUTE = "coordinates";

  static final String CHUNK_PREFIX = "/c.";

  private final Query query;
  private final BlockLayout layout;
  private final List<ResultArray> arrays;
  private final long snapshotVersion;
  private final String gridMappingName;

  public ResultSchema(
      Query query, BlockLayout layout, List<ResultArray> arrays, long snapshotVersion) {
    this.query = query;
    this.layout = layout;
    this.arrays = List.copyOf(arrays);
    this.snapshotVersion = snapshotVersion;
    gridMappingName =
        chooseUnusedName(GridMapping.DEFAULT_NAME, arrays.stream().map(ResultArray::name).toList());
  }

  /** Returns {@code name}, with as many underscores as make it differ from {@code arrayNames}. */
  public static String chooseUnusedName(String name, List<String> arrayNames) {
    return arrayNames.contains(name) ? chooseUnusedName(name + "_", arrayNames) : name;
  }

  public Grid getGrid() {
    return layout.grid();
  }

  public List<ResultArray> getArrays() {
    return arrays;
  }

  /** Builds every object but the result arrays' chunks, by key. The group's metadata is last. */
  public Map<String, byte[]> getMetadata() {
    Map<String, byte[]> objects = new LinkedHashMap<>();
    Map<String, Object> arrayMetadata = new LinkedHashMap<>();
    for (Coordinate coordinate : createCoordinates()) {
      arrayMetadata.put(coordinate.name(), coordinate.describeArray().toJson());
      objects.put(coordinate.name() + CHUNK_PREFIX + 0, coordinate.encodeChunk());
    }
    Map<String, Object> groupAttributes = createGroupAttributes();
    arrayMetadata.put(gridMappingName, GridMapping.describeArray(layout.grid().mapping()).toJson());
    groupAttributes.put(COORDINATES_ATTRIBUTE, gridMappingName);
    for (ResultArray array : arrays) {
      arrayMetadata.put(array.name(), describeArray(array).toJson());
    }
    arrayMetadata.forEach(
        (name, metadata) -> objects.put(name + "/" + METADATA_KEY, Json.writeBytes(metadata)));
    Map<String, Object> group = Json.createObject("zarr_format", 3, "node_type", "group");
    group.put("attributes", groupAttributes);
    group.put(
        "consolidated_metadata",
        Json.createObject("kind", "inline", "must_understand", false, "metadata", arrayMetadata));
    objects.put(METADATA_KEY, Json.writeBytes(group));
    return objects;
  }

  private Map<String, Object> createGroupAttributes() {
    Map<String, Object> attributes = new LinkedHashMap<>();
    attributes.put("Conventions", "CF-1.10");
    attributes.put("source", "Kelvin");
    attributes.put("dataset", query.dataset());
    attributes.put("query", query.json());
    attributes.put("snapshot_version", snapshotVersion);
    return attributes;
  }

  private List<Coordinate> createCoordinates() {
    Grid grid = layout.grid();
    List<Coordinate> coordinates = new ArrayList<>();
    if (grid.hasTimeStep()) {
      coordinates.add(Coordinate.createTime(grid));
    }
    coordinates.add(Coordinate.createRows(grid.mapping()));
    coordinates.add(Coordinate.createColumns(grid.mapping()));
    for (Aggregate aggregate : query.aggregates()) {
      for (ResultArray array : arrays) {
        if (aggregate instanceof Aggregate.Histogram histogram
            && array.name().equals(histogram.name())) {
          coordinates.add(Coordinate.createBins(histogram, array.attributes().get("bin_units")));
        }
      }
    }
    return coordinates;
  }

  private ArrayMetadata describeArray(ResultArray array) {
    Grid grid = layout.grid();
    List<Dimension> dimensions = new ArrayList<>();
    if (grid.hasTimeStep()) {
      dimensions.add(new Dimension(Coordinate.TIME, grid.getStepCount(), layout.stepsPerBlock()));
    }
    List<String> names = grid.mapping().getDimensionNames();
    dimensions.add(new Dimension(names.getFirst(), grid.height(), 1 << layout.heightLog2()));
    dimensions.add(new Dimension(names.getLast(), grid.width(), 1 << layout.widthLog2()));
    if (array.binCount() > 0) {
      String name = Coordinate.getBinName(array.name());
      dimensions.add(new Dimension(name, array.binCount(), array.binCount()));
    }
    Map<String, Object> attributes = new LinkedHashMap<>(array.attributes());
    attributes.put(GridMapping.ATTRIBUTE_NAME, gridMappingName);
    if (GridMapping.needsTransform(grid)) {
      attributes.putAll(GridMapping.describeTransform(grid));
    }
    return new ArrayMetadata(
        dimensions,
        array.dataType().getWireName(),
        array.fillValue(),
        ChunkEncoder.describeCodecs(array),
        attributes);
  }

  /** Returns the key of a block's chunk, such as {@code sst_max/c.3.7}. */
  public String getChunkKey(int arrayIndex, int block) {
    ResultArray array = arrays.get(arrayIndex);
    StringBuilder key = new StringBuilder(array.name()).append(CHUNK_PREFIX);
    if (layout.grid().hasTimeStep()) {
      key.append(layout.getStepGroup(block)).append('.');
    }
    key.append(layout.getBlockRow(block)).append('.').append(layout.getBlockColumn(block));
    return key.append(array.binCount() > 0 ? ".0" : "").toString();
  }

  /** Returns the stand-in for the absent chunk {@code key}, if its empty cells are 0. */
  public Optional<ZeroChunk> findZeroChunk(String key) {
    return findArray(key)
        .filter(array -> array.fillValue() == 0)
        .map(array -> ZeroChunk.forArray(describeArray(array)));
  }

  /** Returns the chunk shape of the array that has the chunk {@code key}, whatever its indices. */
  public Optional<List<Integer>> findChunkShape(String key) {
    return findArray(key)
        .map(
            array ->
                describeArray(array).dimensions().stream().map(Dimension::chunkLength).toList());
  }

  private Optional<ResultArray> findArray(String chunkKey) {
    return arrays.stream()
        .filter(array -> chunkKey.startsWith(array.name() + CHUNK_PREFIX))
        .findFirst();
  }

  /** Returns the block of a key that {@link #getChunkKey} can return, and else nothing. */
  public OptionalInt findBlock(String key) {
    for (int arrayIndex = 0; arrayIndex < arrays.size(); arrayIndex++) {
      String prefix = arrays.get(arrayIndex).name() + CHUNK_PREFIX;
      if (key.startsWith(prefix)) {
        int block = parseBlock(key.substring(prefix.length()).split("\\.", 4));
        if (block >= 0 && getChunkKey(arrayIndex, block).equals(key)) {
          return OptionalInt.of(block);
        }
      }
    }
    return OptionalInt.empty();
  }

  /** Returns the block at the leading chunk indices, or -1. */
  private int parseBlock(String[] indices) {
    int rowPosition = layout.grid().hasTimeStep() ? 1 : 0;
    if (indices.length < rowPosition + 2) {
      return -1;
    }
    int stepGroup = rowPosition == 0 ? 0 : parseIndex(indices[0], layout.getStepGroupCount());
    int row = parseIndex(indices[rowPosition], layout.getBlockRowCount());
    int column = parseIndex(indices[rowPosition + 1], layout.getBlockColumnCount());
    return stepGroup < 0 || row < 0 || column < 0
        ? -1
        : layout.getBlockIndex(stepGroup, row, column);
  }

  /** Returns a negative number unless {@code text} is an integer in [0, limit). */
  private static int parseIndex(String text, int limit) {
    try {
      int index = Integer.parseInt(text);
      return index < limit ? index : -1;
    } catch (NumberFormatException notAnInteger) {
      return -1;
    }
  }
}

package io.kelvin.result;

import io.kelvin.core.Aggregate;
import io.kelvin.core.BlockLayout;
import io.kelvin.core.Grid;
import io.kelvin.core.Json;
import io.kelvin.core.Query;
import io.kelvin.core.ResultArray;
import io.kelvin.core.ZoneMapping;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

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
  private final @Nullable String clusterId;
  private final String gridMappingName;

  /** The dimensions that all arrays start with. */
  private final BlockDimensions blockDimensions;

  public ResultSchema(
      Query query, BlockLayout layout, List<ResultArray> arrays, long snapshotVersion) {
    this(query, layout, arrays, snapshotVersion, null);
  }

  /** The attribute {@code clusterId} tells whose {@code snapshotVersion} it is. */
  public ResultSchema(
      Query query,
      BlockLayout layout,
      List<ResultArray> arrays,
      long snapshotVersion,
      @Nullable String clusterId) {
    this.clusterId = clusterId;
    this.query = query;
    this.layout = layout;
    this.arrays = List.copyOf(arrays);
    this.snapshotVersion = snapshotVersion;
    blockDimensions = new BlockDimensions(layout);
    List<String> names = new ArrayList<>(arrays.stream().map(ResultArray::name).toList());
    blockDimensions.getDimensions().forEach(dimension -> names.add(dimension.name()));
    gridMappingName = chooseUnusedName(GridMapping.DEFAULT_NAME, names);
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
    if (isRaster()) {
      arrayMetadata.put(
          gridMappingName, GridMapping.describeArray(layout.grid().mapping()).toJson());
      groupAttributes.put(COORDINATES_ATTRIBUTE, gridMappingName);
    }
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

  private boolean isRaster() {
    return !(layout.grid().mapping() instanceof ZoneMapping);
  }

  private Map<String, Object> createGroupAttributes() {
    Map<String, Object> attributes = new LinkedHashMap<>();
    attributes.put("Conventions", "CF-1.10");
    attributes.put("source", "Kelvin");
    attributes.put("dataset", query.dataset());
    attributes.put("query", query.json());
    attributes.put("snapshot_version", snapshotVersion);
    if (clusterId != null) {
      attributes.put("cluster_id", clusterId);
    }
    return attributes;
  }

  private List<Coordinate> createCoordinates() {
    Grid grid = layout.grid();
    List<Coordinate> coordinates = new ArrayList<>();
    if (grid.hasTimeStep()) {
      coordinates.add(Coordinate.createTime(grid));
    }
    grid.grouping().getAxes().forEach(axis -> coordinates.add(Coordinate.createGroups(axis)));
    if (grid.mapping() instanceof ZoneMapping zones) {
      coordinates.add(Coordinate.createZones(zones));
    } else {
      coordinates.add(Coordinate.createRows(grid.mapping()));
      coordinates.add(Coordinate.createColumns(grid.mapping()));
    }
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
    List<Dimension> dimensions = new ArrayList<>(blockDimensions.getDimensions());
    if (array.binCount() > 0) {
      String name = Coordinate.getBinName(array.name());
      dimensions.add(new Dimension(name, array.binCount(), array.binCount()));
    }
    Map<String, Object> attributes = new LinkedHashMap<>(array.attributes());
    if (isRaster()) {
      attributes.put(GridMapping.ATTRIBUTE_NAME, gridMappingName);
    }
    if (isRaster() && GridMapping.needsTransform(grid)) {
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
    return array.name()
        + CHUNK_PREFIX
        + blockDimensions.formatChunkIndices(block)
        + (array.binCount() > 0 ? ".0" : "");
  }

  /** Returns the stand-in for the absent chunk {@code key}, if its empty cells are 0. */
  public Optional<ZeroChunk> findZeroChunk(String key) {
    return arrays.stream()
        .filter(array -> array.fillValue() == 0 && key.startsWith(array.name() + CHUNK_PREFIX))
        .findFirst()
        .map(array -> ZeroChunk.forArray(describeArray(array)));
  }

  /** Returns the block of a key that {@link #getChunkKey} can return, and else nothing. */
  public OptionalInt findBlock(String key) {
    for (int arrayIndex = 0; arrayIndex < arrays.size(); arrayIndex++) {
      String prefix = arrays.get(arrayIndex).name() + CHUNK_PREFIX;
      if (key.startsWith(prefix)) {
        int block = blockDimensions.parseBlock(key.substring(prefix.length()));
        if (block >= 0 && getChunkKey(arrayIndex, block).equals(key)) {
          return OptionalInt.of(block);
        }
      }
    }
    return OptionalInt.empty();
  }
}

package io.kelvin.ingest.zarr;

import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.ingest.source.Container;
import io.kelvin.ingest.source.Dimension;
import io.kelvin.ingest.source.Failures;
import io.kelvin.sources.LocalFile;
import io.kelvin.sources.SourceFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;

/** The metadata of a store's groups and arrays. Immutable once it is open. */
public final class ZarrStore {
  /** A group has one of the first two. */
  private static final List<String> METADATA_NAMES = List.of("zarr.json", ".zgroup", ".zmetadata");

  private static final int MAX_DEPTH = 32;
  private static final long MAX_SLICE_COUNT = 1 << 22;

  /** A slice takes whole chunks along time until its largest array has this many values. */
  private static final double MIN_SLICE_LENGTH = 1 << 22;

  /** A chunk along time is divided among slices if its largest array would have more values. */
  private static final double MAX_SLICE_LENGTH = 1 << 26;

  /** A group, an array, or neither. */
  private record Node(
      Optional<Map<String, Object>> groupAttributes, Optional<ArrayMetadata> array) {}

  final StoreObjects objects;
  final List<ArrayMetadata> arrays = new ArrayList<>();

  /** The root's come first. */
  final List<Map<String, Object>> groupAttributes = new ArrayList<>();

  final int version;
  private final Optional<Map<String, Object>> rootJson;
  private Optional<Set<String>> consolidatedKeys = Optional.empty();

  private ZarrStore(SourceFile root) {
    objects = new StoreObjects(root);
    rootJson = objects.readJson("zarr.json");
    version = rootJson.isPresent() ? 3 : 2;
    Map<String, Object> attributes =
        readNode("")
            .groupAttributes
            .orElseThrow(
                () ->
                    Failures.createInvalid(
                        "it is no Zarr group; name the group that has the arrays and their coordinates"));
    addGroup("", attributes, 0);
  }

  /** Returns whether {@code file} is a store's root, or a remote name of one or of its metadata. */
  public static boolean isStore(SourceFile file) {
    if (file instanceof LocalFile(Path path) && Files.isDirectory(path)) {
      return METADATA_NAMES.stream().anyMatch(name -> Files.exists(path.resolve(name)));
    }
    return METADATA_NAMES.contains(file.getName())
        || (!(file instanceof LocalFile) && file.getLocation().matches("(?is).*\\.zarr/?"));
  }

  /** Returns the root of the store that {@code file} names, without a trailing slash. */
  public static SourceFile findRoot(SourceFile file) {
    if (file instanceof LocalFile(Path path) && file.getName().matches("\\.\\.?")) {
      return new LocalFile(path.toAbsolutePath().normalize());
    }
    return METADATA_NAMES.contains(file.getName()) || file.getName().isEmpty()
        ? file.resolveParent()
        : file;
  }

  public static ZarrStore open(SourceFile root) {
    return new ZarrStore(root);
  }

  private void addGroup(String prefix, Map<String, Object> attributes, int depth) {
    if (depth > MAX_DEPTH || arrays.size() + groupAttributes.size() > Container.MAX_OBJECT_COUNT) {
      throw Failures.createTooLarge(
          "the store has more than %d nodes, or %d levels of groups"
              .formatted(Container.MAX_OBJECT_COUNT, MAX_DEPTH));
    }
    groupAttributes.add(attributes);
    List<String> names =
        objects.listDirectories(prefix).orElseGet(() -> listConsolidatedNames(prefix)).stream()
            .filter(name -> !name.startsWith("."))
            .distinct()
            .sorted()
            .toList();
    List<Node> nodes =
        names.stream()
            .gather(
                Gatherers.mapConcurrent(
                    StoreObjects.MAX_REQUEST_COUNT, name -> readNode(prefix + name + "/")))
            .toList();
    for (int index = 0; index < names.size(); index++) {
      String path = prefix + names.get(index);
      Node node = nodes.get(index);
      if (node.array.isEmpty() && node.groupAttributes.isEmpty()) {
        // An incomplete copy has chunks without their metadata.
        throw Failures.createInvalid(path + " has no metadata of a Zarr array or group");
      }
      node.array.ifPresent(arrays::add);
      node.groupAttributes.ifPresent(own -> addGroup(path + "/", own, depth + 1));
    }
  }

  /**
   * Only the names are taken from the consolidated metadata, since an append can outdate the rest.
   */
  private List<String> listConsolidatedNames(String prefix) {
    if (consolidatedKeys.isEmpty()) {
      Optional<Map<String, Object>> json =
          version == 2
              ? objects.readJson(".zmetadata")
              : rootJson
                  .map(root -> root.get("consolidated_metadata"))
                  .map(value -> Json.asObject(value, "consolidated_metadata"));
      consolidatedKeys = json.map(object -> Json.getObject(object, "metadata").keySet());
    }
    return consolidatedKeys
        .orElseThrow(
            () ->
                Failures.createInvalid(
                    "HTTP cannot list the store's arrays; run zarr.consolidate_metadata on it, or use its s3:// URL"))
        .stream()
        .filter(key -> key.startsWith(prefix))
        .map(key -> key.substring(prefix.length()).split("/", 2)[0])
        .filter(name -> !name.isEmpty())
        .toList();
  }

  private Node readNode(String prefix) {
    String path = prefix.replaceFirst("/$", "");
    try {
      if (version == 3) {
        Optional<Map<String, Object>> json =
            prefix.isEmpty() ? rootJson : objects.readJson(prefix + "zarr.json");
        boolean isArray =
            json.isPresent() && Json.getString(json.get(), "node_type").equals("array");
        return isArray
            ? new Node(Optional.empty(), json.map(own -> ArrayMetadata.parseVersion3(path, own)))
            : new Node(
                json.map(
                    own -> Json.asObject(own.getOrDefault("attributes", Map.of()), "attributes")),
                Optional.empty());
      }
      Map<String, Object> attributes = objects.readJson(prefix + ".zattrs").orElse(Map.of());
      Optional<ArrayMetadata> array =
          objects
              .readJson(prefix + ".zarray")
              .map(own -> ArrayMetadata.parseVersion2(path, own, attributes));
      return new Node(
          array.isPresent()
              ? Optional.empty()
              : objects.readJson(prefix + ".zgroup").map(_ -> attributes),
          array);
    } catch (KelvinException failure) {
      throw path.isEmpty() ? failure : Failures.addContext(path, failure);
    }
  }

  /**
   * Divides the store along its time dimension, if it has exactly one. The slices' starts do not
   * depend on that dimension's length, so an append changes at most the last slice.
   */
  public List<ZarrSlice> listSlices() {
    List<Dimension> axes =
        arrays.stream()
            .filter(ArrayMetadata::isTimeAxis)
            .map(array -> array.dimensions().getFirst())
            .distinct()
            .toList();
    boolean isRagged =
        arrays.stream().anyMatch(array -> array.attributes().contains("sample_dimension"));
    if (axes.size() != 1 || isRagged) {
      return List.of(new ZarrSlice(this, null, 0, 0));
    }
    Dimension time = axes.getFirst();
    long stepCount = countSliceSteps(time);
    long sliceCount = Math.max(1, Math.ceilDiv(time.length(), stepCount));
    if (sliceCount > MAX_SLICE_COUNT) {
      throw Failures.createTooLarge(
          "the store would make %d tiles; the limit is %d".formatted(sliceCount, MAX_SLICE_COUNT));
    }
    return LongStream.range(0, sliceCount)
        .map(index -> index * stepCount)
        .mapToObj(
            start -> new ZarrSlice(this, time, start, Math.min(stepCount, time.length() - start)))
        .toList();
  }

  private long countSliceSteps(Dimension time) {
    double stepLength = 0;
    long chunkSteps = 1;
    for (ArrayMetadata array : arrays) {
      for (int axis = 0; axis < array.dimensions().size(); axis++) {
        Dimension dimension = array.dimensions().get(axis);
        if (!dimension.name().equals(time.name())) {
          continue;
        } else if (!dimension.equals(time)) {
          throw Failures.createInvalid(
              "%s has %s, but its coordinate has %s, as during an append"
                  .formatted(array.path(), dimension, time));
        }
        double length =
            array.dimensions().stream()
                .filter(other -> !other.equals(time))
                .mapToDouble(Dimension::length)
                .reduce(1, (product, factor) -> product * factor);
        if (length > stepLength) {
          stepLength = length;
          chunkSteps = array.chunkShape()[axis];
        }
      }
    }
    double chunkLength = stepLength * chunkSteps;
    return chunkLength > MAX_SLICE_LENGTH
        ? Math.max(1, (long) (MAX_SLICE_LENGTH / stepLength))
        : chunkSteps * (long) Math.ceil(MIN_SLICE_LENGTH / chunkLength);
  }
}

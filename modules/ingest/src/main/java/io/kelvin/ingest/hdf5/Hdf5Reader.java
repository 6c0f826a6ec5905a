package io.kelvin.ingest.hdf5;

import io.kelvin.format.PackedType;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Container;
import io.kelvin.ingest.source.Container.Unreadable;
import io.kelvin.ingest.source.Dimension;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.InputFile;
import io.kelvin.ingest.source.NumericArray;
import io.kelvin.ingest.source.SourceVariable;
import io.kelvin.ingest.source.TextArray;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Lists the datasets of an HDF5 file, with the dimension names that the file declares. */
public final class Hdf5Reader {
  /** NetCDF-4's prefix for a variable that has a dimension's name without being its coordinate. */
  private static final String NON_COORDINATE_PREFIX = "_nc4_non_coord_";

  /** Converters generate these names for dimensions that have none. */
  private static final Pattern GENERATED_NAME = Pattern.compile("(phony_dim_|fakeDim)\\d+");

  private static final int MAX_TEXT_BYTES = 1 << 24;

  private record Dataset(
      String name, long address, ObjectHeader header, Dataspace space, Attributes attributes) {

    boolean isScale() {
      return space.shape().length > 0 && attributes.getText("CLASS").equals("DIMENSION_SCALE");
    }

    /** Every array of a NetCDF-4 file is a dimension scale or lists some, also in no-fill mode. */
    boolean isPlainHdf5() {
      return space.shape().length > 0 && !isScale() && !attributes.contains("DIMENSION_LIST");
    }

    boolean hasMeaningfulName() {
      return !GENERATED_NAME.matcher(name).matches();
    }

    boolean isDimensionOnly() {
      return attributes.getText("NAME").startsWith("This is a netCDF dimension but not");
    }
  }

  private record Group(String path, ObjectHeader header) {}

  private final Hdf5File file;
  private final AttributeReader attributeReader;
  private final Map<String, Dataset> datasetsByPath = new LinkedHashMap<>();
  private final Map<String, String> softLinkTargetsByPath = new LinkedHashMap<>();
  private final Map<Long, Dataset> scalesByAddress = new HashMap<>();
  private final Map<Long, Dataset> scalesByDimensionId = new HashMap<>();
  private final Map<Long, List<String>> declaredNamesByAddress = new HashMap<>();
  private final List<Unreadable> unreadable = new ArrayList<>();
  private final Map<String, Supplier<Attributes>> groupAttributes = new LinkedHashMap<>();

  private Hdf5Reader(Hdf5File file) {
    this.file = file;
    attributeReader = new AttributeReader(file);
  }

  /** Throws if {@code input} is an HDF5 file that its writer has not closed. */
  public static void checkClosed(InputFile input) {
    if (Hdf5File.findSuperblock(input).stream()
        .anyMatch(offset -> Hdf5File.isOpenForWriting(input, offset))) {
      throw Failures.createUnfinished("its HDF5 superblock is marked as open for writing");
    }
  }

  /** Returns the metadata of {@code input}, or nothing if it is not an HDF5 file. */
  public static Optional<Container> parse(InputFile input) {
    OptionalLong offset = Hdf5File.findSuperblock(input);
    if (offset.isEmpty()) {
      return Optional.empty();
    }
    Hdf5Reader reader = new Hdf5Reader(new Hdf5File(input, offset.getAsLong()));
    reader.visitGroups();
    return Optional.of(reader.createContainer());
  }

  private void visitGroups() {
    Deque<Group> pending =
        new ArrayDeque<>(List.of(new Group("/", new ObjectHeader(file, file.rootAddress))));
    Set<Long> groupAddresses = new HashSet<>(List.of(file.rootAddress));
    int objectCount = 0;
    while (!pending.isEmpty()) {
      Group group = pending.remove();
      groupAttributes.put(group.path, () -> attributeReader.read(group.header));
      for (Link link : Link.readAll(file, group.header)) {
        if (++objectCount > Container.MAX_OBJECT_COUNT) {
          throw Failures.createTooLarge(
              "file has more than " + Container.MAX_OBJECT_COUNT + " objects");
        }
        String name = link.name().replace(NON_COORDINATE_PREFIX, "");
        String path = group.path + name;
        switch (link) {
          case Link.External _ ->
              unreadable.add(new Unreadable(path, "it is a link to another file"));
          case Link.Soft(var _, String target) ->
              softLinkTargetsByPath.put(
                  path, target.startsWith("/") ? target : group.path + target);
          case Link.Hard(var _, long address) -> {
            ObjectHeader header = new ObjectHeader(file, address);
            if (header.findMessage(ObjectHeader.LAYOUT) != null) {
              Dataspace space = Dataspace.parse(file, header.getMessage(ObjectHeader.DATASPACE));
              addDataset(
                  path, new Dataset(name, address, header, space, attributeReader.read(header)));
            } else if (groupAddresses.add(address)) {
              pending.add(new Group(path + "/", header));
            }
          }
        }
      }
    }
  }

  private void addDataset(String path, Dataset dataset) {
    if (dataset.isScale()) {
      scalesByAddress.putIfAbsent(dataset.address, dataset);
      NumericArray dimensionId = dataset.attributes.getNumbers("_Netcdf4Dimid");
      if (dimensionId != null) {
        scalesByDimensionId.put(dimensionId.getNumber(0).longValue(), dataset);
      }
    }
    if (!dataset.isDimensionOnly()) {
      datasetsByPath.put(path, dataset);
    }
  }

  private Container createContainer() {
    softLinkTargetsByPath.forEach(
        (path, targetPath) -> {
          Dataset target = datasetsByPath.get(targetPath);
          if (target == null) {
            unreadable.add(
                new Unreadable(path, "it is a link to " + targetPath + ", which is not a dataset"));
          } else {
            datasetsByPath.put(path, target);
          }
        });
    readDeclaredNames();
    Map<Long, Long> unlimitedLengths = findUnlimitedLengths();
    List<SourceVariable> variables = new ArrayList<>();
    datasetsByPath.forEach(
        (path, dataset) -> {
          Datatype datatype = Datatype.parse(dataset.header.getMessage(ObjectHeader.DATATYPE));
          PackedType type = datatype.numericType();
          if (type == null) {
            unreadable.add(
                new Unreadable(
                    path,
                    "its values are not integers, float32 or float64",
                    dataset.attributes,
                    createText(dataset, getDimensions(dataset, unlimitedLengths))));
          } else {
            DatasetStorage storage =
                new DatasetStorage(
                    file,
                    dataset.header,
                    dataset.space,
                    type,
                    1,
                    datatype.order(),
                    dataset.isPlainHdf5());
            variables.add(
                new SourceVariable(
                    path,
                    type,
                    getDimensions(dataset, unlimitedLengths),
                    OdimPacking.addAttributes(path, dataset.attributes, groupAttributes),
                    storage));
          }
        });
    return new Container(
        "NetCDF-4/HDF5", variables, unreadable, List.copyOf(groupAttributes.values()));
  }

  /**
   * Returns the length of each unlimited dimension by its scale's address. Each dataset grows only
   * as far as it is written, and NetCDF pads it to the longest.
   */
  private Map<Long, Long> findUnlimitedLengths() {
    Map<Long, Long> lengths = new HashMap<>();
    for (Dataset dataset : datasetsByPath.values()) {
      for (int axis = 0; axis < dataset.space.shape().length; axis++) {
        Dataset scale = findScale(dataset, axis);
        if (scale != null && dataset.space.maxShape()[axis] < 0) {
          lengths.merge(scale.address, dataset.space.shape()[axis], Math::max);
        }
      }
    }
    return lengths;
  }

  private List<Dimension> getDimensions(Dataset dataset, Map<Long, Long> unlimitedLengths) {
    List<Dimension> dimensions = new ArrayList<>();
    for (int axis = 0; axis < dataset.space.shape().length; axis++) {
      Dataset scale = findScale(dataset, axis);
      long length = dataset.space.shape()[axis];
      if (scale != null && dataset.space.maxShape()[axis] < 0) {
        length = unlimitedLengths.getOrDefault(scale.address, length);
      }
      dimensions.add(
          new Dimension(
              scale != null && scale.hasMeaningfulName()
                  ? scale.name
                  : getDeclaredName(dataset, axis),
              length));
    }
    return dimensions;
  }

  /** Collects the names from GPM's attribute, HDF5's dimension labels and HDF-EOS5's metadata. */
  private void readDeclaredNames() {
    StringBuilder text = new StringBuilder();
    for (int index = 0; text.length() < MAX_TEXT_BYTES; index++) {
      Dataset part = datasetsByPath.get(StructMetadata.PATH_PREFIX + index);
      TextArray strings =
          part == null || part.space.shape().length > 0 ? null : createText(part, List.of());
      if (strings == null || strings.getByteCount() > MAX_TEXT_BYTES) {
        break;
      }
      text.append(strings.read().apply(0));
    }
    StructMetadata metadata = new StructMetadata(text.toString());
    datasetsByPath.forEach(
        (path, dataset) -> {
          String list =
              dataset.attributes.getText("DimensionNames", "DIMENSION_LABELS", "_ARRAY_DIMENSIONS");
          List<String> names =
              list.isEmpty()
                  ? metadata.getDimensionNames(path, dataset.space.shape())
                  : List.of(list.split("[,\\s]+"));
          if (names.size() == dataset.space.shape().length) {
            declaredNamesByAddress.put(dataset.address, names);
          }
        });
  }

  /** Returns an empty name if there is none, or if it may be a synonym of a dimension scale. */
  private String getDeclaredName(Dataset dataset, int axis) {
    List<String> names = declaredNamesByAddress.get(dataset.address);
    if (names == null) {
      return "";
    }
    List<String> scaleNames =
        scalesByAddress.values().stream()
            .filter(
                scale ->
                    scale.hasMeaningfulName()
                        && scale.space.shape()[0] == dataset.space.shape()[axis])
            .map(Dataset::name)
            .toList();
    return scaleNames.isEmpty()
            || scaleNames.contains(names.get(axis))
            || names.containsAll(scaleNames)
        ? names.get(axis)
        : "";
  }

  /** Returns the values of {@code dataset}, or null if they are not strings. */
  private @Nullable TextArray createText(Dataset dataset, List<Dimension> dimensions) {
    Datatype datatype = Datatype.parse(dataset.header.getMessage(ObjectHeader.DATATYPE));
    if (datatype.kind() != Datatype.Kind.FIXED_STRING
        && datatype.kind() != Datatype.Kind.VARIABLE_STRING) {
      return null;
    }
    int width = Math.toIntExact(datatype.byteCount());
    return TextArray.create(
        dimensions,
        width,
        new DatasetStorage(
            file,
            dataset.header,
            dataset.space,
            PackedType.UINT8,
            width,
            datatype.order(),
            dataset.isPlainHdf5()),
        bytes -> attributeReader.readString(new Cursor(file, bytes), datatype));
  }

  private @Nullable Dataset findScale(Dataset dataset, int axis) {
    if (axis == 0 && dataset.isScale()) {
      return dataset;
    }
    // A scale cannot have scales attached, so NetCDF-4 lists its further dimensions by ID.
    NumericArray keys =
        dataset.attributes.getNumbers(dataset.isScale() ? "_Netcdf4Coordinates" : "DIMENSION_LIST");
    if (keys == null || axis >= keys.getLength()) {
      return null;
    }
    return (dataset.isScale() ? scalesByDimensionId : scalesByAddress)
        .get(keys.getNumber(axis).longValue());
  }
}

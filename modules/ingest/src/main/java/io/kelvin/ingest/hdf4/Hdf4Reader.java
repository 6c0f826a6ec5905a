package io.kelvin.ingest.hdf4;

import io.kelvin.ingest.hdf4.Hdf4File.ElementKey;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Container;
import io.kelvin.ingest.source.Dimension;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.InputFile;
import io.kelvin.ingest.source.NumericArray;
import io.kelvin.ingest.source.SourceVariable;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Lists the datasets of an HDF4 file. The library's SD interface keeps each as a vgroup of its
 * dimensions, attributes and elements, and lists these in one vgroup of the class CDF0.0.
 */
public final class Hdf4Reader {
  public static final String SIGNATURE = "\016\003\023\001";

  private static final int NUMBER_TYPE_TAG = 106;
  private static final int SHAPE_TAG = 701;
  private static final int VALUES_TAG = 702;

  /** An application's vgroup refers to a dataset by its element of this tag. */
  private static final int DATA_GROUP_TAG = 720;

  private static final String ATTRIBUTE_CLASS = "Attr0.0";
  private static final Pattern LIBRARY_CLASS = Pattern.compile("(CDF|Var|U?Dim|RIG|RI)0\\.0");
  private static final Pattern GENERATED_NAME = Pattern.compile("fakeDim\\d+");
  private static final int MAX_DEPTH = 64;

  /** A dataset of characters has no {@code variable}. */
  private record Dataset(String name, @Nullable SourceVariable variable) {}

  private final Hdf4File file;
  private final Map<ElementKey, Vgroup> vgroups = new LinkedHashMap<>();
  private final Map<ElementKey, Dataset> ungroupedDatasets = new LinkedHashMap<>();
  private final Set<ElementKey> visitedVgroups = new HashSet<>();

  private Hdf4Reader(InputFile input) {
    file = new Hdf4File(input);
    file.listKeys(Vgroup.TAG).forEach(key -> vgroups.put(key, Vgroup.parse(file.readHeader(key))));
  }

  /** Returns the root. A dataset or vgroup that is in several vgroups is listed in the first. */
  public static Hdf4Group parse(InputFile input) {
    return new Hdf4Reader(input).readRoot();
  }

  private Hdf4Group readRoot() {
    Vgroup index =
        vgroups.values().stream()
            .filter(vgroup -> vgroup.className().equals("CDF0.0"))
            .findFirst()
            .orElseThrow(
                () ->
                    Failures.createInvalid(
                        "the HDF4 file has no index of scientific datasets: its writer has not closed it, or it has only tables, images or datasets of the DFSD interface"));
    for (ElementKey key : index.listMembers(Vgroup.TAG)) {
      Vgroup vgroup = getVgroup(key);
      if (vgroup.className().equals("Var0.0")) {
        addDataset(key, vgroup);
      }
    }
    Set<ElementKey> nestedKeys = new HashSet<>();
    vgroups.values().forEach(vgroup -> nestedKeys.addAll(vgroup.listMembers(Vgroup.TAG)));
    List<Hdf4Group> groups =
        readGroups(vgroups.keySet().stream().filter(key -> !nestedKeys.contains(key)).toList(), 0);
    Vgroup root = new Vgroup("", "", new ArrayList<>(ungroupedDatasets.keySet()));
    index.listMembers(Vdata.HEADER_TAG).forEach(root.members()::add);
    return createGroup(root, groups);
  }

  private Vgroup getVgroup(ElementKey key) {
    Vgroup vgroup = vgroups.get(key);
    if (vgroup == null) {
      throw Failures.createCorrupt("the vgroup with reference " + key.reference() + " is missing");
    }
    return vgroup;
  }

  private List<Hdf4Group> readGroups(List<ElementKey> keys, int depth) {
    if (depth > MAX_DEPTH) {
      throw Failures.createTooLarge("vgroups are nested more than " + MAX_DEPTH + " deep");
    }
    List<Hdf4Group> groups = new ArrayList<>();
    for (ElementKey key : keys) {
      Vgroup vgroup = vgroups.get(key); // Deleting a vgroup leaves the references to it.
      if (vgroup != null
          && !LIBRARY_CLASS.matcher(vgroup.className()).matches()
          && visitedVgroups.add(key)) {
        groups.add(createGroup(vgroup, readGroups(vgroup.listMembers(Vgroup.TAG), depth + 1)));
      }
    }
    return groups;
  }

  private Hdf4Group createGroup(Vgroup vgroup, List<Hdf4Group> groups) {
    List<SourceVariable> datasets = new ArrayList<>();
    List<SourceVariable> tableFields = new ArrayList<>();
    List<String> textNames = new ArrayList<>();
    for (ElementKey key : vgroup.members()) {
      Dataset dataset = ungroupedDatasets.remove(key);
      if (dataset != null && dataset.variable != null) {
        datasets.add(dataset.variable);
      } else if (dataset != null) {
        textNames.add(dataset.name);
      }
    }
    List<Vdata> vdatas = readVdatas(vgroup);
    for (Vdata table : vdatas) {
      for (Vdata.Field field : table.fields) {
        if (table.className.equals(ATTRIBUTE_CLASS) || field.valueCount() != 1) {
          continue;
        }
        if (field.getType().isText()) {
          textNames.add(field.name());
        } else {
          tableFields.add(
              new SourceVariable(
                  field.name(),
                  field.getType().packedType(),
                  List.of(new Dimension("", table.recordCount)),
                  new Attributes(Map.of()),
                  table.createStorage(field)));
        }
      }
    }
    return new Hdf4Group(
        vgroup.name(),
        vgroup.className(),
        readAttributes(vdatas),
        datasets,
        tableFields,
        textNames,
        groups);
  }

  private List<Vdata> readVdatas(Vgroup vgroup) {
    // A dataset without one of its attributes would be decoded wrongly, so none may be missing.
    boolean mayBeDeleted = !vgroup.name().isEmpty() && !vgroup.className().equals("Var0.0");
    return vgroup.listMembers(Vdata.HEADER_TAG).stream()
        .filter(key -> !mayBeDeleted || file.contains(key))
        .map(key -> new Vdata(file, key.reference()))
        .toList();
  }

  private static Attributes readAttributes(List<Vdata> vdatas) {
    Map<String, Object> values = new HashMap<>();
    vdatas.stream()
        .filter(vdata -> vdata.className.equals(ATTRIBUTE_CLASS))
        .forEach(vdata -> values.put(vdata.name, vdata.readAttributeValue()));
    return new Attributes(values);
  }

  private void addDataset(ElementKey vgroupKey, Vgroup vgroup) {
    NumberType type = NumberType.parseElement(readMember(vgroup, NUMBER_TYPE_TAG));
    ElementKey valuesKey =
        vgroup.listMembers(VALUES_TAG).stream().filter(file::contains).findFirst().orElse(null);
    List<Vgroup> axes = vgroup.listMembers(Vgroup.TAG).stream().map(this::getVgroup).toList();
    long[] shape = readShape(vgroup, axes.size());
    // The stated length of an unlimited dimension is not updated when records are appended.
    if (!axes.isEmpty()
        && axes.getFirst().className().equals("UDim0.0")
        && (valuesKey == null || !file.isChunked(valuesKey))) {
      shape[0] = type.getByteCount();
      long recordBytes = Math.max(1, NumericArray.countElements(shape));
      shape[0] = valuesKey == null ? 0 : Math.max(0, file.getByteCount(valuesKey)) / recordBytes;
    }
    List<Dimension> dimensions = new ArrayList<>();
    for (Vgroup axis : axes) {
      String name = GENERATED_NAME.matcher(axis.name()).matches() ? "" : axis.name();
      dimensions.add(new Dimension(name, shape[dimensions.size()]));
    }
    // A dimension's attributes are on a dataset of its name, which has values only if it is a
    // scale.
    if (valuesKey == null && axes.size() == 1 && axes.getFirst().name().equals(vgroup.name())) {
      return;
    }
    var variable =
        new SourceVariable(
            vgroup.name(),
            type.packedType(),
            dimensions,
            readAttributes(readVdatas(vgroup)),
            new DatasetStorage(file, valuesKey, type, shape));
    ungroupedDatasets.put(
        vgroup.listMembers(DATA_GROUP_TAG).stream().findFirst().orElse(vgroupKey),
        new Dataset(vgroup.name(), type.isText() ? null : variable));
  }

  private long[] readShape(Vgroup vgroup, int rank) {
    ByteBuffer element = readMember(vgroup, SHAPE_TAG);
    if (element.getChar() != rank || rank > Container.MAX_RANK) {
      throw Failures.createCorrupt(
          "the shape of dataset %s does not have its %d dimensions".formatted(vgroup.name(), rank));
    }
    long[] shape = new long[rank];
    for (int axis = 0; axis < rank; axis++) {
      shape[axis] = Integer.toUnsignedLong(element.getInt());
    }
    return shape;
  }

  private ByteBuffer readMember(Vgroup vgroup, int tag) {
    List<ElementKey> keys = vgroup.listMembers(tag);
    if (keys.isEmpty()) {
      throw Failures.createCorrupt("dataset " + vgroup.name() + " has no element of tag " + tag);
    }
    return file.readHeader(keys.getFirst());
  }
}

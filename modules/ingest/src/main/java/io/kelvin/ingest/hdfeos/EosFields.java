package io.kelvin.ingest.hdfeos;

import io.kelvin.ingest.hdf4.Hdf4Group;
import io.kelvin.ingest.source.ArrayStorage;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Dimension;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.NumericArray;
import io.kelvin.ingest.source.SourceVariable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The fields of a grid or swath, with the dimensions and attributes that HDF-EOS declares. */
final class EosFields {
  private final Hdf4Group group;
  private final OdlNode structure;
  private final Map<String, List<String>> dimensionNamesByField = new HashMap<>();
  private final Map<String, Object> structureAttributes = new HashMap<>();

  EosFields(Hdf4Group group, OdlNode structure) {
    this.group = group;
    this.structure = structure;
    for (String kind : List.of("GeoField", "DataField")) {
      for (OdlNode field : structure.listObjects(kind)) {
        dimensionNamesByField.put(field.getText(kind + "Name"), field.getList("DimList"));
      }
    }
    group.groups().forEach(child -> structureAttributes.putAll(child.attributes().values()));
  }

  /** Returns the fields below {@code groupPath}. A table that is no field is left out. */
  List<SourceVariable> createVariables(String groupPath) {
    List<SourceVariable> stored = new ArrayList<>(group.datasets());
    for (Hdf4Group child : group.groups()) {
      child.datasets().forEach(dataset -> stored.addAll(splitMergedFields(dataset)));
      child.tableFields().stream()
          .filter(field -> dimensionNamesByField.containsKey(field.path()))
          .forEach(stored::add);
    }
    return stored.stream()
        .map(
            field ->
                new SourceVariable(
                    groupPath + EosFile.escapeName(field.path()),
                    field.type(),
                    createDimensions(field),
                    createAttributes(field),
                    field.storage()))
        .toList();
  }

  /** A dataset's own dimension names end in a colon and the structure's name. */
  private List<Dimension> createDimensions(SourceVariable field) {
    List<String> names = dimensionNamesByField.getOrDefault(field.path(), List.of());
    List<Dimension> dimensions = new ArrayList<>();
    for (Dimension own : field.dimensions()) {
      dimensions.add(
          new Dimension(
              names.size() == field.dimensions().size()
                  ? names.get(dimensions.size())
                  : own.name().replace(":" + group.name(), ""),
              own.length()));
    }
    return dimensions;
  }

  /** A field that is a table or is merged has its attributes among those of the structure. */
  private Attributes createAttributes(SourceVariable field) {
    String name = field.path();
    Map<String, Object> values = new HashMap<>(field.attributes().values());
    Map.of(
            "_FillValue", "_FV_" + name,
            "missing_value", name + ".missing",
            "units", name + ".units")
        .forEach(
            (key, source) -> values.computeIfAbsent(key, _ -> structureAttributes.get(source)));
    // CloudSat's equation is (stored - offset) / factor.
    if (structureAttributes.get(name + ".factor") instanceof NumericArray factor
        && structureAttributes.get(name + ".offset") instanceof NumericArray offset) {
      double scale = 1 / factor.getNumber(0).doubleValue();
      ModisProduct.putScaling(
          values, new double[] {scale}, new double[] {offset.getNumber(0).doubleValue()});
    }
    boolean isGeolocation =
        structure.listObjects("GeoField").stream()
            .anyMatch(node -> node.getText("GeoFieldName").equals(name));
    if (isGeolocation && name.equals("Time")) {
      values.putIfAbsent("units", "TAI93");
    }
    return new Attributes(values);
  }

  /** The library may stack several fields along the first dimension of one dataset. */
  private List<SourceVariable> splitMergedFields(SourceVariable dataset) {
    List<String> names =
        structure.listObjects("MergedFields").stream()
            .filter(node -> node.getText("MergedFieldName").equals(dataset.path()))
            .flatMap(node -> node.getList("FieldList").stream())
            .toList();
    if (names.isEmpty()) {
      return List.of(dataset);
    }
    NumericArray offsets = dataset.attributes().getNumbers("Field Offsets");
    NumericArray lengths = dataset.attributes().getNumbers("Field Dims");
    if (offsets == null || lengths == null || dataset.dimensions().isEmpty()) {
      throw Failures.createCorrupt(dataset + " lacks the attribute Field Offsets or Field Dims");
    }
    return IntStream.range(0, names.size())
        .mapToObj(
            index ->
                selectPlanes(
                    dataset,
                    names.get(index),
                    offsets.getNumber(index).intValue(),
                    lengths.getNumber(index).intValue()))
        .toList();
  }

  private SourceVariable selectPlanes(SourceVariable merged, String name, int first, int count) {
    long[] shape = merged.getShape();
    if (first < 0 || count < 1 || (long) first + count > shape[0]) {
      throw Failures.createCorrupt("the field " + name + " is outside " + merged);
    }
    List<Dimension> dimensions = new ArrayList<>(merged.dimensions().subList(1, shape.length));
    if (count > 1 || dimensionNamesByField.getOrDefault(name, List.of()).size() == shape.length) {
      dimensions.addFirst(new Dimension("", count));
    }
    long start = first * NumericArray.countElements(Arrays.copyOfRange(shape, 1, shape.length));
    return new SourceVariable(
        name,
        merged.type(),
        dimensions,
        new Attributes(Map.of()),
        new MergedStorage(merged, start));
  }

  /** The elements of {@code merged} from the index {@code start}. */
  private record MergedStorage(SourceVariable merged, long start) implements ArrayStorage {
    @Override
    public void checkSupported() {
      merged.storage().checkSupported();
    }

    @Override
    public boolean hasDefaultFillValue() {
      return merged.storage().hasDefaultFillValue();
    }

    @Override
    public long getBufferBytes() {
      return NumericArray.countElements(
          merged.getElementCount(), 3L * merged.type().getByteCount());
    }

    @Override
    public BitSet read(NumericArray target, long[] shape) {
      NumericArray all = NumericArray.allocate(merged.type(), merged.getElementCount());
      BitSet unwritten = merged.storage().read(all, merged.getShape());
      System.arraycopy(all.values(), (int) start, target.values(), 0, target.getLength());
      return unwritten.get((int) start, (int) start + target.getLength());
    }
  }
}

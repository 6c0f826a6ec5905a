package io.kelvin.format;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Collects the columns and the distinct schemas ({@link SegmentTable}) of a segment's chunks. */
final class SegmentSchemas {
  /** In the order of their first appearance, which starts with the coordinates. */
  private final Map<String, Integer> columnIndices = new LinkedHashMap<>();

  private final Map<Set<ColumnDescriptor>, Integer> schemasByPacking = new HashMap<>();
  private final IdentityHashMap<TileIndex, Integer> schemasByView = new IdentityHashMap<>();
  private final List<Map<String, ColumnDescriptor>> schemas = new ArrayList<>();

  /** Returns the number of the schema of a tile's index or of a segment's view. */
  int addView(TileIndex view) {
    return schemasByView.computeIfAbsent(view, this::mergeView);
  }

  /** Makes a schema's descriptor hold for values that no input's descriptor covers. */
  void includeStatistics(int schema, String name, ValueStatistics statistics) {
    schemas.get(schema).computeIfPresent(name, (_, descriptor) -> descriptor.include(statistics));
  }

  int getSchemaCount() {
    return schemas.size();
  }

  int getColumnCount() {
    return columnIndices.size();
  }

  List<String> listColumnNames() {
    return List.copyOf(columnIndices.keySet());
  }

  ColumnDescriptor getDescriptor(int schema, String name) {
    return schemas.get(schema).getOrDefault(name, SegmentTable.ABSENT);
  }

  private int mergeView(TileIndex view) {
    List<ColumnDescriptor> descriptors = new ArrayList<>();
    Set<ColumnDescriptor> packing = new HashSet<>();
    for (int column = 0; column < view.getColumnCount(); column++) {
      ColumnDescriptor descriptor = view.getDescriptor(column);
      if (!SegmentTable.isAbsent(descriptor)) {
        columnIndices.putIfAbsent(descriptor.name(), columnIndices.size());
        descriptors.add(descriptor);
        packing.add(descriptor.withoutValues());
      }
    }
    int schema = schemasByPacking.computeIfAbsent(packing, _ -> schemas.size());
    if (schema == schemas.size()) {
      schemas.add(new HashMap<>());
    }
    descriptors.forEach(
        descriptor ->
            schemas.get(schema).merge(descriptor.name(), descriptor, ColumnDescriptor::include));
    return schema;
  }
}

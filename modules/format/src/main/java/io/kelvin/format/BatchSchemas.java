package io.kelvin.format;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Numbers the schemas ({@link SegmentTable}) of many files, and tells which of them fit in one
 * segment. Unlike {@link SegmentLimits}, it keeps no index and no descriptor.
 */
public final class BatchSchemas {
  /** The heap of one schema, without its set of columns, which most schemas share. */
  public static final long BYTES_PER_SCHEMA = 128;

  /** A segment's writer needs about 16 MiB for this many. */
  private static final int MAX_DESCRIPTOR_COUNT = 1 << 14;

  /** With those descriptors, this many column chunks keep an index within its weight. */
  private static final int MAX_ENTRY_COUNT = TileIndex.MAX_ENTRY_COUNT / 4;

  private static final int MAX_COLUMN_COUNT =
      TileIndex.FIRST_VARIABLE_COLUMN + TileData.MAX_VARIABLE_COUNT;

  /** Only the first MAX_COLUMN_COUNT names have a number; all others count as distinct. */
  private record Columns(BitSet numbers, int unnumberedCount) {}

  private final Map<String, Integer> columnNumbersByName = new HashMap<>();
  private final Map<Long, Integer> schemasByHash = new HashMap<>();
  private final Map<Columns, Columns> sharedColumns = new HashMap<>();
  private final List<Columns> columnsBySchema = new ArrayList<>();

  /** Returns the number of the schema of a {@link TileIndex#findView view}. */
  public int addView(TileIndex view) {
    long hash = 0;
    BitSet numbers = new BitSet();
    int unnumberedCount = 0;
    for (int column = 0; column < view.getColumnCount(); column++) {
      ColumnDescriptor descriptor = view.getDescriptor(column);
      if (SegmentTable.isAbsent(descriptor)) {
        continue;
      }
      // The sum does not depend on the order of the columns.
      long product = descriptor.withoutValues().hashCode() * 0x9e3779b97f4a7c15L;
      hash += product ^ (product >>> 29);
      if (columnNumbersByName.size() < MAX_COLUMN_COUNT) {
        columnNumbersByName.putIfAbsent(descriptor.name(), columnNumbersByName.size());
      }
      Integer number = columnNumbersByName.get(descriptor.name());
      if (number == null) {
        unnumberedCount++;
      } else {
        numbers.set(number);
      }
    }
    int schema = schemasByHash.computeIfAbsent(hash, _ -> columnsBySchema.size());
    if (schema == columnsBySchema.size()) {
      columnsBySchema.add(
          sharedColumns.computeIfAbsent(new Columns(numbers, unnumberedCount), columns -> columns));
    }
    return schema;
  }

  /**
   * Returns whether {@code chunkCount} chunks of {@code schemas} can share a segment, which has a
   * descriptor for each schema and column, and an entry for each chunk and column. Chunks of one
   * schema always can, within the limits of their size.
   */
  public boolean canShareSegment(BitSet schemas, int chunkCount) {
    int schemaCount = schemas.cardinality();
    if (schemaCount <= 1) {
      return true;
    }
    BitSet numbers = new BitSet();
    long columnCount = 0;
    for (int schema : schemas.stream().toArray()) {
      numbers.or(columnsBySchema.get(schema).numbers());
      columnCount += columnsBySchema.get(schema).unnumberedCount();
    }
    columnCount += numbers.cardinality();
    return columnCount <= MAX_COLUMN_COUNT
        && columnCount * schemaCount <= MAX_DESCRIPTOR_COUNT
        && columnCount * chunkCount <= MAX_ENTRY_COUNT;
  }
}

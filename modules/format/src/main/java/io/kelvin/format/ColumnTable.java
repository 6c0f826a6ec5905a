package io.kelvin.format;

import io.kelvin.core.Checksums;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The column descriptors in a tile's index. Immutable. Most tiles of a dataset have the same bytes
 * there, so their indexes share one instance.
 */
final class ColumnTable {
  private static final int MAX_SHARED_LENGTH = 4096;

  /** Recent tables, by the hash of their bytes. A race only parses one again. */
  private static final @Nullable ColumnTable[] RECENT_TABLES = new ColumnTable[256];

  final ColumnDescriptor[] descriptors;

  private final ByteBuffer bytes;
  private final int version;
  private final Map<String, Integer> columnIndices = new HashMap<>();

  private ColumnTable(ByteBuffer source, int columnCount, int version) {
    this.version = version;
    // A shared table must not keep the whole index that it came from.
    bytes =
        source.remaining() <= MAX_SHARED_LENGTH
            ? ByteBuffer.allocate(source.remaining()).put(source).flip()
            : source;
    ByteReader input = new ByteReader(bytes);
    descriptors = new ColumnDescriptor[columnCount];
    for (int column = 0; column < columnCount; column++) {
      descriptors[column] = ColumnDescriptor.readFrom(input, column, version);
      String name = descriptors[column].name();
      if (columnIndices.put(name, column) != null
          || (column < TileIndex.FIRST_VARIABLE_COLUMN
              && !name.equals(TileIndex.COORDINATE_NAMES.get(column)))) {
        throw Corruption.createError("column " + column + " has a repeated or unexpected name");
      }
    }
    Corruption.checkRange("the index's trailing byte count", input.getRemainingLength(), 0, 0);
  }

  /** Returns the table of {@code columnCount} descriptors that fill {@code source}. */
  static ColumnTable parse(ByteBuffer source, int columnCount, int version) {
    int slot = Checksums.computeCrc32c(source) & (RECENT_TABLES.length - 1);
    ColumnTable table = RECENT_TABLES[slot];
    if (table == null
        || table.version != version
        || table.descriptors.length != columnCount
        || !table.bytes.equals(source)) {
      table = new ColumnTable(source.duplicate(), columnCount, version);
      if (source.remaining() <= MAX_SHARED_LENGTH) {
        RECENT_TABLES[slot] = table;
      }
    }
    return table;
  }

  /** Returns the index of the named column, or -1. */
  int getColumnIndex(String name) {
    return columnIndices.getOrDefault(name, -1);
  }
}

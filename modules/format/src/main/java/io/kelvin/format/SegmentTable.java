package io.kelvin.format;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the index of a segment has in place of a tile's descriptors. A schema is the descriptors of
 * the chunks whose tiles have the same variables, units and packing. An array is a {@link
 * PackedArray}.
 *
 * <pre>
 * u32    length of the {@link SegmentDescription}
 * for each variable: its name, as a u16 length and UTF-8
 * u32    schema count, and for each schema and column:
 *          u8 0 if the schema lacks the column, else 1 and a {@link ColumnDescriptor} without a name
 * u32    member count, and an array of their versions, ascending
 * u32    section count, and an array of the chunks at which they end
 * array  for each chunk, its schema
 * array  for each chunk, its member
 * array  for each chunk, its number in the member's own file
 * </pre>
 */
final class SegmentTable {
  static final int FORMAT_VERSION = 3;

  /** The version of a segment whose column chunks may have Rice codes and surfaces. */
  static final int DENSE_FORMAT_VERSION = 4;

  static final int MAX_MEMBER_COUNT = 1 << 16;
  static final int MAX_SECTION_COUNT = 1024;

  /** The descriptor of the empty column chunks of a variable that a schema lacks. */
  static final ColumnDescriptor ABSENT =
      ColumnDescriptor.createEmpty("absent", "", new ValueConverter(PackedType.INT8, 1, 0, false));

  /** The parsed size of a descriptor and of a column's name, in offsets of column chunks. */
  private static final int DESCRIPTOR_WEIGHT = 28;

  private static final int COLUMN_WEIGHT = 48;

  final int descriptionLength;
  final List<String> columnNames = new ArrayList<>(TileIndex.COORDINATE_NAMES);
  final ColumnDescriptor[][] schemas;
  final int memberCount;
  final int sectionCount;

  private final Map<String, Integer> columnIndices = new HashMap<>();
  private final PackedArray memberVersions;
  private final PackedArray sectionEnds;
  private final PackedArray chunkSchemas;
  private final PackedArray chunkMembers;
  private final PackedArray originalChunks;

  /** Reads the table from {@code input}, which is a reader of all of {@code index}. */
  SegmentTable(byte[] index, ByteReader input, TileHeader header) {
    int chunkCount = header.chunkCount();
    int columnCount = header.columnCount();
    descriptionLength =
        Corruption.checkRange(
            "the description's length", input.readInt(), 1, TileIndex.MAX_TILE_BYTES);
    while (columnNames.size() < columnCount) {
      columnNames.add(input.readString());
    }
    columnNames.forEach(name -> columnIndices.put(name, columnIndices.size()));
    Corruption.checkRange("the number of names", columnIndices.size(), columnCount, columnCount);
    int schemaCount = Corruption.checkRange("the schema count", input.readInt(), 1, chunkCount);
    if (getWeight(chunkCount, columnCount, schemaCount) > header.getMaxEntryCount()) {
      throw Corruption.createError("the index is too short for " + schemaCount + " schemas");
    }
    schemas = new ColumnDescriptor[schemaCount][columnCount];
    Map<String, String> sharedUnits = new HashMap<>();
    for (ColumnDescriptor[] schema : schemas) {
      for (int column = 0; column < columnCount; column++) {
        int minFlag = column < TileIndex.FIRST_VARIABLE_COLUMN ? 1 : 0;
        schema[column] =
            Corruption.checkRange("a presence flag", input.readUnsignedByte(), minFlag, 1) == 0
                ? ABSENT
                : ColumnDescriptor.readUnnamed(input, column, columnNames.get(column), sharedUnits);
      }
    }
    int maxMemberCount = Math.min(chunkCount, MAX_MEMBER_COUNT);
    memberCount = Corruption.checkRange("the member count", input.readInt(), 1, maxMemberCount);
    memberVersions = new PackedArray(index, input, memberCount);
    sectionCount =
        Corruption.checkRange("the section count", input.readInt(), 1, MAX_SECTION_COUNT);
    sectionEnds = new PackedArray(index, input, sectionCount);
    chunkSchemas = new PackedArray(index, input, chunkCount);
    chunkMembers = new PackedArray(index, input, chunkCount);
    originalChunks = new PackedArray(index, input, chunkCount);
  }

  /**
   * Returns the parsed size of an index beyond its bytes, in offsets of column chunks. It has the
   * limits that the number of column chunks has in a tile.
   */
  static long getWeight(long chunkCount, int columnCount, long schemaCount) {
    return columnCount * (chunkCount + COLUMN_WEIGHT + DESCRIPTOR_WEIGHT * schemaCount);
  }

  /** Returns the index of the named column, or -1 if {@code schema} or the segment lacks it. */
  int getColumnIndex(String name, ColumnDescriptor @Nullable [] schema) {
    int column = columnIndices.getOrDefault(name, -1);
    return column >= 0 && schema != null && isAbsent(schema[column]) ? -1 : column;
  }

  @SuppressWarnings("ReferenceEquality") // A variable may have the fields of ABSENT.
  static boolean isAbsent(ColumnDescriptor descriptor) {
    return descriptor == ABSENT;
  }

  int getSchema(int chunk) {
    return Corruption.checkRange("a schema", chunkSchemas.getInt(chunk), 0, schemas.length - 1);
  }

  int getMember(int chunk) {
    return Corruption.checkRange("a member", chunkMembers.getInt(chunk), 0, memberCount - 1);
  }

  long getVersion(int member) {
    return memberVersions.getLong(member);
  }

  int getOriginalChunk(int chunk) {
    return originalChunks.getInt(chunk);
  }

  /** Returns the first chunk of a section; that of {@link #sectionCount} is the chunk count. */
  int getSectionStart(int section) {
    return section == 0 ? 0 : sectionEnds.getInt(section - 1);
  }
}

package io.kelvin.format;

import io.kelvin.core.Bounds;
import io.kelvin.core.CoarseCoordinates;
import io.kelvin.core.VariableStats;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;

/**
 * The index at the start of a tile, in the layout that {@link TileWriter} documents. Immutable. No
 * method changes a buffer's position, and malformed bytes cause CORRUPT_DATA.
 */
public final class TileIndex {
  public static final int LAT_COLUMN = 0;
  public static final int LON_COLUMN = 1;

  /** The column that decodes to Unix milliseconds. */
  public static final int TIME_COLUMN = 2;

  /**
   * The quanta of lat, and in the next column those of lon ({@link CoarseCoordinates}). In a chunk
   * that does not have them, every value is missing.
   */
  public static final int COARSE_LAT_COLUMN = 3;

  public static final int COARSE_LON_COLUMN = 4;
  public static final int FIRST_VARIABLE_COLUMN = 5;

  /** The number of bytes that {@link #getIndexLength(ByteBuffer)} needs. */
  public static final int PREFIX_LENGTH = 12;

  public static final int MAX_TILE_BYTES = 1 << 30;
  public static final int MAX_INDEX_BYTES = 16 << 20;
  public static final int MAX_CHUNK_READINGS = 16_384;

  /** Exceeds the length of any column chunk: two incompressible planes and their headers. */
  public static final int MAX_COLUMN_CHUNK_BYTES = MAX_CHUNK_READINGS * Long.BYTES + 4096;

  static final List<String> COORDINATE_NAMES =
      List.of("lat", "lon", "time", CoarseCoordinates.LAT_NAME, CoarseCoordinates.LON_NAME);
  static final List<String> COORDINATE_UNITS =
      List.of("degrees_north", "degrees_east", "ms", "", "");

  /** "KLVT" as a little-endian integer. */
  static final int MAGIC = 0x54564C4B;

  static final int VERSION = 1;
  static final int HEADER_BYTES = 20;
  static final int CHUNK_BYTES = 20;
  static final int ENTRY_BYTES = 26;

  /** Keeps differences between times exact in float64. */
  private static final double MAX_TIME_MILLIS = 0x1p52;

  private final ByteBuffer bytes;
  private final int chunkCount;
  private final int sourceReadingCount;
  private final int entriesStart;
  private final ColumnDescriptor[] descriptors;
  private final ColumnTable columnTable;

  private TileIndex(ByteBuffer bytes) {
    this.bytes = bytes;
    ByteReader input = new ByteReader(bytes);
    input.skipBytes(Integer.BYTES + Short.BYTES);
    int columnCount =
        Corruption.checkRange(
            "the column count",
            input.readUnsignedShort(),
            COORDINATE_NAMES.size(),
            COORDINATE_NAMES.size() + TileData.MAX_VARIABLE_COUNT);
    int maxChunkCount = input.readInt() / (CHUNK_BYTES + columnCount * ENTRY_BYTES);
    chunkCount = Corruption.checkRange("the chunk count", input.readInt(), 0, maxChunkCount);
    sourceReadingCount =
        Corruption.checkRange("the reading count", input.readInt(), 0, Shape.MAX_READING_COUNT);
    input.skipBytes(chunkCount * CHUNK_BYTES);
    entriesStart = input.skipBytes(chunkCount * columnCount * ENTRY_BYTES);
    int tableLength = input.getRemainingLength() - Integer.BYTES;
    columnTable =
        ColumnTable.parse(bytes.slice(input.skipBytes(tableLength), tableLength), columnCount);
    descriptors = columnTable.descriptors;
  }

  /** Returns the length of the index, from at least {@link #PREFIX_LENGTH} bytes of a tile. */
  public static int getIndexLength(ByteBuffer firstBytes) {
    ByteReader input = new ByteReader(firstBytes);
    if (firstBytes.remaining() < PREFIX_LENGTH || input.readInt() != MAGIC) {
      throw Corruption.createError("it does not start with a tile header");
    }
    Corruption.checkRange("the format version", input.readUnsignedShort(), VERSION, VERSION);
    input.skipBytes(Short.BYTES);
    return Corruption.checkRange(
        "the index length", input.readInt(), HEADER_BYTES + Integer.BYTES, MAX_INDEX_BYTES);
  }

  public int getIndexLength() {
    return bytes.capacity();
  }

  /** Copies and checks the index at the buffer's position; bytes after the index are ignored. */
  public static TileIndex parse(ByteBuffer indexBytes) {
    TileIndex index = parseValidated(indexBytes);
    TileIndexChecker.checkIndex(index);
    return index;
  }

  /**
   * Like {@link #parse}, for a tile that {@link TileValidator} accepted before it was stored. The
   * checksum then shows that its records are still consistent.
   */
  public static TileIndex parseValidated(ByteBuffer indexBytes) {
    int length = getIndexLength(indexBytes);
    Corruption.checkRange("the index length", length, 0, indexBytes.remaining());
    ByteBuffer copy = ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
    return wrapBytes(copy.put(0, indexBytes, indexBytes.position(), length));
  }

  /** Verifies the checksum of a little-endian buffer that holds just an index, and keeps it. */
  static TileIndex wrapBytes(ByteBuffer bytes) {
    int checksumOffset = bytes.capacity() - Integer.BYTES;
    if (computeChecksum(bytes.slice(0, checksumOffset)) != bytes.getInt(checksumOffset)) {
      throw Corruption.createError("the index does not match its checksum");
    }
    return new TileIndex(bytes);
  }

  public int getTileLength() {
    return getEntryStart(chunkCount * descriptors.length);
  }

  public int getChunkCount() {
    return chunkCount;
  }

  public int getColumnCount() {
    return descriptors.length;
  }

  /** Returns the index of the named column, or -1 if the tile has none. */
  public int getColumnIndex(String name) {
    return columnTable.getColumnIndex(name);
  }

  public String getColumnName(int column) {
    return descriptors[column].name();
  }

  /** Returns whether {@link ColumnDecoder#convertPresent} can decode the column. */
  public boolean isFloat32(int column) {
    return getConverter(column).isFloat32();
  }

  /**
   * Returns whether the column's decoded type is float32, which that of unscaled integers is not.
   */
  public boolean decodesToFloat32(int column) {
    ValueConverter converter = getConverter(column);
    return converter.isFloat32Arithmetic()
        || (converter.type() == PackedType.FLOAT32
            && converter.isIdentity()
            && !descriptors[column].isWidened());
  }

  /** Returns the number of readings that a decoder yields, including invalid ones. */
  public int getReadingCount(int chunk) {
    return bytes.getChar(getChunkRecord(chunk));
  }

  /** Returns bounds on the chunk's valid readings, of which it has at least one. */
  public Bounds getBounds(int chunk) {
    LongitudeRange longitudes = getLongitudeRange(chunk);
    return new Bounds(
        longitudes.west(),
        getMin(chunk, LAT_COLUMN),
        longitudes.east(),
        getMax(chunk, LAT_COLUMN),
        (long) getMin(chunk, TIME_COLUMN),
        (long) getMax(chunk, TIME_COLUMN));
  }

  /** Returns the offset of a column chunk from the start of the tile. */
  public int getOffset(int chunk, int column) {
    return getEntryStart(getEntryIndex(chunk, column, chunkCount));
  }

  public int getLength(int chunk, int column) {
    return bytes.getInt(getEntry(chunk, column)) - getOffset(chunk, column);
  }

  /** Returns how many readings decode to NaN. */
  public int getMissingCount(int chunk, int column) {
    return bytes.getChar(getEntry(chunk, column) + 8);
  }

  /** Returns the coarse column of lat or lon if the chunk has it, and otherwise that column. */
  public int findCoarsestColumn(int chunk, int coordinateColumn) {
    int coarseColumn = COARSE_LAT_COLUMN + coordinateColumn;
    return getMissingCount(chunk, coarseColumn) < getReadingCount(chunk)
        ? coarseColumn
        : coordinateColumn;
  }

  /** Returns the least decoded value, or positive infinity if all are missing. */
  public double getMin(int chunk, int column) {
    return bytes.getDouble(getEntry(chunk, column) + 10);
  }

  /** Returns the greatest decoded value, or negative infinity if all are missing. */
  public double getMax(int chunk, int column) {
    return bytes.getDouble(getEntry(chunk, column) + 18);
  }

  /** Throws CORRUPT_DATA unless the remaining bytes have the recorded length and CRC32C. */
  public void verify(int chunk, int column, ByteBuffer columnBytes) {
    int entry = getEntryIndex(chunk, column);
    if (columnBytes.remaining() != getLength(chunk, column)
        || !matchesChecksums(entry, entry + 1, columnBytes)) {
      throw Corruption.createError(describe(chunk, column) + " does not match its checksum");
    }
  }

  /** Returns the position of a column chunk in file order. */
  public int getEntryIndex(int chunk, int column) {
    return getEntryIndex(chunk, Objects.checkIndex(column, descriptors.length), chunkCount);
  }

  /** Returns the offset in the tile of the column chunk at a position in file order. */
  public int getEntryStart(int entryIndex) {
    return entryIndex == 0
        ? getIndexLength()
        : bytes.getInt(entriesStart + (entryIndex - 1) * ENTRY_BYTES);
  }

  /**
   * Returns whether the column chunks from {@code firstEntry} to before {@code endEntry}, which
   * start at the position of {@code entryBytes}, match their CRC32Cs.
   */
  public boolean matchesChecksums(int firstEntry, int endEntry, ByteBuffer entryBytes) {
    ByteBuffer window = entryBytes.slice();
    int start = getEntryStart(firstEntry);
    CRC32C checksum = new CRC32C();
    for (int entry = firstEntry; entry < endEntry; entry++) {
      checksum.reset();
      checksum.update(window.limit(getEntryStart(entry + 1) - start));
      if ((int) checksum.getValue() != bytes.getInt(entriesStart + entry * ENTRY_BYTES + 4)) {
        return false;
      }
    }
    return true;
  }

  public TileSummary getSummary() {
    List<TileSummary.Section> sections = new ArrayList<>();
    int sectionCount = Math.min(chunkCount, TileSummary.MAX_SECTION_COUNT);
    for (int i = 0; i < sectionCount; i++) {
      sections.add(
          summarizeChunks(chunkCount * i / sectionCount, chunkCount * (i + 1) / sectionCount));
    }
    List<VariableStats> variables = new ArrayList<>();
    for (int column = 0; column < descriptors.length; column++) {
      if (column != TIME_COLUMN) {
        variables.add(summarizeColumn(column));
      }
    }
    return new TileSummary(sourceReadingCount, List.copyOf(sections), List.copyOf(variables));
  }

  private TileSummary.Section summarizeChunks(int firstChunk, int endChunk) {
    Bounds bounds = getBounds(firstChunk);
    long readingCount = getReadingCount(firstChunk);
    for (int chunk = firstChunk + 1; chunk < endChunk; chunk++) {
      bounds = bounds.union(getBounds(chunk));
      readingCount += getReadingCount(chunk);
    }
    return new TileSummary.Section(firstChunk, endChunk - firstChunk, readingCount, bounds);
  }

  private VariableStats summarizeColumn(int column) {
    double min = Double.POSITIVE_INFINITY;
    double max = Double.NEGATIVE_INFINITY;
    long storedBytes = 0;
    for (int chunk = 0; chunk < chunkCount; chunk++) {
      min = Math.min(min, getMin(chunk, column));
      max = Math.max(max, getMax(chunk, column));
      // The size of a coarse column is what a query that can use it reads.
      boolean isCoarse = column == COARSE_LAT_COLUMN || column == COARSE_LON_COLUMN;
      storedBytes +=
          getLength(
              chunk, isCoarse ? findCoarsestColumn(chunk, column - COARSE_LAT_COLUMN) : column);
    }
    ColumnDescriptor descriptor = descriptors[column];
    return new VariableStats(
        descriptor.name(),
        descriptor.units(),
        min,
        max,
        descriptor.lowestBitExponent(),
        descriptor.hasFloat32Values(),
        storedBytes);
  }

  int getSourceReadingCount() {
    return sourceReadingCount;
  }

  ChunkShape getChunkShape(int chunk) {
    return new ChunkShape(getReadingCount(chunk), bytes.getChar(getChunkRecord(chunk) + 2));
  }

  LongitudeRange getLongitudeRange(int chunk) {
    int start = getChunkRecord(chunk);
    return new LongitudeRange(bytes.getDouble(start + 4), bytes.getDouble(start + 12));
  }

  ColumnDescriptor getDescriptor(int column) {
    return descriptors[column];
  }

  ValueConverter getConverter(int column) {
    return descriptors[column].converter();
  }

  String describe(int chunk, int column) {
    return "column " + getColumnName(column) + " of chunk " + chunk;
  }

  /** Returns the least value that a column may hold. */
  static double getLeastValue(int column) {
    return column == LON_COLUMN ? -180 : -getGreatestValue(column);
  }

  static double getGreatestValue(int column) {
    return switch (column) {
      case LAT_COLUMN -> 90;
      case LON_COLUMN -> 360;
      case TIME_COLUMN -> MAX_TIME_MILLIS;
      default -> Double.MAX_VALUE;
    };
  }

  /** Returns the position of a column chunk in file order. */
  static int getEntryIndex(int chunk, int column, int chunkCount) {
    Objects.checkIndex(chunk, chunkCount);
    return switch (column) {
      case LAT_COLUMN, COARSE_LAT_COLUMN -> column * chunkCount + 2 * chunk;
      case LON_COLUMN, COARSE_LON_COLUMN -> (column - 1) * chunkCount + 2 * chunk + 1;
      default -> column * chunkCount + chunk;
    };
  }

  static int computeChecksum(ByteBuffer buffer) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer.duplicate());
    return (int) checksum.getValue();
  }

  private int getChunkRecord(int chunk) {
    return HEADER_BYTES + Objects.checkIndex(chunk, chunkCount) * CHUNK_BYTES;
  }

  private int getEntry(int chunk, int column) {
    return entriesStart + getEntryIndex(chunk, column) * ENTRY_BYTES;
  }
}

package io.kelvin.format;

import io.kelvin.core.Bounds;
import io.kelvin.core.Checksums;
import io.kelvin.core.CoarseCoordinates;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The index at the start of a tile, in the layout that {@link TileWriter} documents. Immutable. No
 * method changes a buffer's position, and malformed bytes cause CORRUPT_DATA.
 *
 * <p>The chunks of a segment ({@link SegmentWriter}) can differ in packing, so the methods that
 * describe a column's packing without naming a chunk need a view ({@link #findView}). All others
 * give the same on a view as on the whole index, except {@link #getColumnIndex}.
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

  /** The largest number of column chunks in a tile. */
  static final int MAX_ENTRY_COUNT = 1 << 20;

  /** Keeps differences between times exact in float64. */
  private static final double MAX_TIME_MILLIS = 0x1p52;

  /** The columns of a shorter index are few, and are parsed once for many tiles. */
  private static final int MAX_SHORT_INDEX_BYTES = 4096;

  /** The objects of one column. All columns take at most four times their encoded length. */
  private static final long PARSED_COLUMN_BYTES = 256;

  private static final long MAX_PARSED_COLUMN_BYTES = 1 << 20;

  private static final int PARSED_OVERHEAD_BYTES = 1024;

  private static final TileIndex[] NO_VIEWS = {};

  private final int version;
  private final int indexLength;
  private final int chunkCount;
  private final int sourceReadingCount;
  private final IndexRecords records;
  private final int columnCount;

  /** Null in the whole index of a segment. */
  private final ColumnDescriptor @Nullable [] descriptors;

  // A tile has the first, and a segment the others.
  private final @Nullable ColumnTable columnTable;
  private final @Nullable SegmentTable segmentTable;
  private final TileIndex[] views;

  private TileIndex(byte[] bytes) {
    ByteReader input = new ByteReader(ByteBuffer.wrap(bytes, 0, bytes.length - Integer.BYTES));
    TileHeader header = TileHeader.readFrom(input);
    columnCount = header.columnCount();
    version = header.version();
    indexLength = header.indexLength();
    chunkCount = header.chunkCount();
    sourceReadingCount = header.sourceReadingCount();
    long weight = header.getEntryCount();
    if (version >= SegmentTable.FORMAT_VERSION) {
      int tableLength = input.readInt();
      int remainingLength = input.getRemainingLength() - tableLength;
      SegmentTable table = new SegmentTable(bytes, input, header);
      Corruption.checkRange(
          "the length after the table",
          input.getRemainingLength(),
          remainingLength,
          remainingLength);
      records =
          new PackedRecords(
              new PackedFields(bytes, input, chunkCount, columnCount),
              chunk -> table.schemas[table.getSchema(chunk)]);
      weight = SegmentTable.getWeight(chunkCount, columnCount, table.schemas.length);
      segmentTable = table;
      columnTable = null;
      descriptors = null;
      views = new TileIndex[table.schemas.length];
      Arrays.setAll(views, schema -> new TileIndex(this, table.schemas[schema]));
    } else {
      ColumnTable table;
      if (version == 1) {
        records = new FixedRecords(input, chunkCount, columnCount);
        table =
            ColumnTable.parse(input.readSlice(input.getRemainingLength()), columnCount, version);
      } else {
        table = ColumnTable.parse(input.readSlice(input.readInt()), columnCount, version);
        records =
            new PackedRecords(
                new PackedFields(bytes, input, chunkCount, columnCount), _ -> table.descriptors);
      }
      segmentTable = null;
      columnTable = table;
      descriptors = table.descriptors;
      views = NO_VIEWS;
    }
    if (indexLength != TileHeader.MIN_INDEX_BYTES_PER_ENTRY * weight) {
      Corruption.checkRange("the index's padding length", input.getRemainingLength(), 0, 0);
    }
  }

  private TileIndex(TileIndex segment, ColumnDescriptor[] schema) {
    version = segment.version;
    indexLength = segment.indexLength;
    chunkCount = segment.chunkCount;
    sourceReadingCount = segment.sourceReadingCount;
    records = segment.records;
    columnCount = segment.columnCount;
    segmentTable = segment.segmentTable;
    views = segment.views;
    columnTable = null;
    descriptors = schema;
  }

  /** Returns the length of the index, from at least {@link #PREFIX_LENGTH} bytes of a tile. */
  public static int getIndexLength(ByteBuffer firstBytes) {
    ByteReader input = new ByteReader(firstBytes);
    if (firstBytes.remaining() < PREFIX_LENGTH || input.readInt() != TileHeader.MAGIC) {
      throw Corruption.createError("it does not start with a tile header");
    }
    Corruption.checkRange(
        "the format version", input.readUnsignedShort(), 1, SegmentTable.DENSE_FORMAT_VERSION);
    input.skipBytes(Short.BYTES);
    return Corruption.checkRange(
        "the index length", input.readInt(), TileHeader.LENGTH + Integer.BYTES, MAX_INDEX_BYTES);
  }

  /** Returns a bound on the heap that an index of {@code indexLength} bytes takes once parsed. */
  public static long estimateHeapBytes(int indexLength) {
    long offsetBytes =
        (long) Integer.BYTES
            * Math.min(MAX_ENTRY_COUNT, indexLength / TileHeader.MIN_INDEX_BYTES_PER_ENTRY);
    // A byte encodes either entries or columns, so the latter add only their higher ratio.
    long columnBytes =
        indexLength <= MAX_SHORT_INDEX_BYTES
            ? 0
            : Math.min(MAX_PARSED_COLUMN_BYTES, 2L * indexLength);
    return indexLength + offsetBytes + columnBytes + PARSED_OVERHEAD_BYTES;
  }

  /** Returns the heap that this index takes, which is usually half of the bound or less. */
  public long estimateHeapBytes() {
    long addedBytes =
        isSegment()
            ? Integer.BYTES * SegmentTable.getWeight(chunkCount, columnCount, views.length)
            : columnCount * ((long) Integer.BYTES * chunkCount + PARSED_COLUMN_BYTES);
    return Math.min(
        estimateHeapBytes(indexLength), indexLength + addedBytes + PARSED_OVERHEAD_BYTES);
  }

  public int getVersion() {
    return version;
  }

  public int getIndexLength() {
    return indexLength;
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
  @SuppressWarnings("ByteBufferBackingArray") // The index starts at the array's first byte.
  static TileIndex wrapBytes(ByteBuffer bytes) {
    int checksumOffset = bytes.capacity() - Integer.BYTES;
    if (Checksums.computeCrc32c(bytes.slice(0, checksumOffset)) != bytes.getInt(checksumOffset)) {
      throw Corruption.createError("the index does not match its checksum");
    }
    return new TileIndex(bytes.array());
  }

  /** Returns the length of the file, which for a segment includes its description and parity. */
  public int getTileLength() {
    return isSegment()
        ? new SegmentParity(getDescriptionOffset() + getDescriptionLength()).getFileLength()
        : getEntryStart(chunkCount * columnCount);
  }

  public boolean isSegment() {
    return segmentTable != null;
  }

  /**
   * Returns the index as it is for {@code chunk}, with the file's numbers of chunks, columns and
   * entries. Chunks of the same variables, units and packing share one instance.
   */
  public TileIndex findView(int chunk) {
    return segmentTable == null ? this : views[segmentTable.getSchema(chunk)];
  }

  /** Returns the catalog version of the tile to which a segment's chunk belongs. */
  public long getMemberVersion(int chunk) {
    return getSegmentTable().getVersion(getSegmentTable().getMember(chunk));
  }

  /** Returns the number that a chunk has in its tile's own file. */
  public int getOriginalChunk(int chunk) {
    return segmentTable == null ? chunk : segmentTable.getOriginalChunk(chunk);
  }

  /** Returns how many readings a segment has of each tile, by the tile's version. */
  public SortedMap<Long, Long> getMemberReadingCounts() {
    SortedMap<Long, Long> counts = new TreeMap<>();
    for (int chunk = 0; chunk < chunkCount; chunk++) {
      counts.merge(getMemberVersion(chunk), (long) getReadingCount(chunk), Long::sum);
    }
    return counts;
  }

  /** Returns the offset of a segment's {@link SegmentDescription}. */
  public int getDescriptionOffset() {
    return getEntryStart(chunkCount * columnCount);
  }

  public int getDescriptionLength() {
    return getSegmentTable().descriptionLength;
  }

  /** Returns the CRC32C of a block after the index; a segment has more than its column chunks. */
  int getBlockChecksum(int block) {
    return records.getChecksum(block);
  }

  SegmentTable getSegmentTable() {
    return Objects.requireNonNull(segmentTable, "the file is a tile, not a segment");
  }

  public int getChunkCount() {
    return chunkCount;
  }

  public int getColumnCount() {
    return columnCount;
  }

  /** Returns the index of the named column, or -1 if the file or the view has none. */
  public int getColumnIndex(String name) {
    return columnTable != null
        ? columnTable.getColumnIndex(name)
        : getSegmentTable().getColumnIndex(name, descriptors);
  }

  public String getColumnName(int column) {
    return segmentTable != null
        ? segmentTable.columnNames.get(column)
        : getDescriptor(column).name();
  }

  /** Returns whether {@link ColumnDecoder#convertPresent} can decode the column. */
  public boolean isFloat32(int column) {
    return getConverter(column).isFloat32();
  }

  /** Returns the difference between consecutive values of a column of integers, or else 0. */
  public double getPackingStep(int column) {
    ValueConverter converter = getConverter(column);
    return converter.type().isFloatingPoint() ? 0 : Math.abs(converter.scale());
  }

  /** Returns the value that the column's packed 0 decodes to. */
  public double getPackingOffset(int column) {
    return getConverter(column).offset();
  }

  /**
   * Returns whether the column's decoded type is float32, which that of unscaled integers is not.
   */
  public boolean decodesToFloat32(int column) {
    ValueConverter converter = getConverter(column);
    return converter.isFloat32Arithmetic()
        || (converter.type() == PackedType.FLOAT32
            && converter.isIdentity()
            && !getDescriptor(column).isWidened());
  }

  /** Returns the number of readings that a decoder yields, including invalid ones. */
  public int getReadingCount(int chunk) {
    return records.getReadingCount(chunk);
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
    return records.getEntryEnd(getEntryIndex(chunk, column)) - getOffset(chunk, column);
  }

  /** Returns how many readings decode to NaN. */
  public int getMissingCount(int chunk, int column) {
    return records.getMissingCount(chunk, column);
  }

  /**
   * Returns the coarse column of lat or lon if it gives the chunk's cells in a grid whose edges are
   * boundaries of quanta, and otherwise {@code coordinateColumn}.
   */
  public int findCoarsestColumn(int chunk, int coordinateColumn) {
    Refinement refinement = getRefinement(chunk, coordinateColumn);
    return hasQuanta(chunk, coordinateColumn)
            && (refinement == null || !refinement.touchesBoundary())
        ? COARSE_LAT_COLUMN + coordinateColumn
        : coordinateColumn;
  }

  /**
   * Returns the column whose bytes have the bitmap and the keys of a column chunk. That is the
   * coarse column for a refined coordinate, and lat/coarse for any quanta in Z-order codes.
   */
  public int findKeyColumn(int chunk, int column) {
    int keyColumn = getRefinement(chunk, column) == null ? column : COARSE_LAT_COLUMN + column;
    return keyColumn == COARSE_LON_COLUMN && hasZOrderCodes(chunk) ? COARSE_LAT_COLUMN : keyColumn;
  }

  /** Returns whether lon/coarse is empty, because lat/coarse has both ({@link ZOrderEncoder}). */
  boolean hasZOrderCodes(int chunk) {
    return getLength(chunk, COARSE_LON_COLUMN) == records.getTrailerLength();
  }

  public int getQuantaPerDegree() {
    return getQuantizer().quantaPerDegree;
  }

  /**
   * Returns the buckets of a refined chunk of lat or lon, which is decoded together with its coarse
   * column. Returns null for any other column chunk.
   */
  public @Nullable BucketRange findBuckets(int chunk, int column) {
    Refinement refinement = getRefinement(chunk, column);
    return refinement == null
        ? null
        : BucketRange.enclose(
            findView(chunk).getQuantizer(),
            refinement.bucketShift(),
            getMin(chunk, column),
            getMax(chunk, column));
  }

  /** Returns the least decoded value, or positive infinity if all are missing. */
  public double getMin(int chunk, int column) {
    return records.getMin(chunk, column);
  }

  /** Returns the greatest decoded value, or negative infinity if all are missing. */
  public double getMax(int chunk, int column) {
    return records.getMax(chunk, column);
  }

  public BitSummary getBits(int chunk, int column) {
    return records.getBits(chunk, column);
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
    return getEntryIndex(chunk, Objects.checkIndex(column, columnCount), chunkCount);
  }

  /** Returns the column at a position in file order. */
  public int getEntryColumn(int entryIndex) {
    int firstColumn = getInterleavedColumn(entryIndex);
    return firstColumn < 0
        ? entryIndex / chunkCount
        : firstColumn + (entryIndex - firstColumn * chunkCount) % 2;
  }

  /** Returns the chunk at a position in file order. */
  public int getEntryChunk(int entryIndex) {
    int firstColumn = getInterleavedColumn(entryIndex);
    return firstColumn < 0 ? entryIndex % chunkCount : (entryIndex - firstColumn * chunkCount) / 2;
  }

  /** Returns the offset in the tile of the column chunk at a position in file order. */
  public int getEntryStart(int entryIndex) {
    return entryIndex == 0 ? getIndexLength() : records.getEntryEnd(entryIndex - 1);
  }

  /**
   * Returns whether the column chunks from {@code firstEntry} to before {@code endEntry}, which
   * start at the position of {@code entryBytes}, match their CRC32Cs.
   */
  public boolean matchesChecksums(int firstEntry, int endEntry, ByteBuffer entryBytes) {
    ByteBuffer view = entryBytes.slice();
    int start = getEntryStart(firstEntry);
    CRC32C checksum = new CRC32C();
    for (int entry = firstEntry; entry < endEntry; entry++) {
      checksum.reset();
      checksum.update(view.limit(getEntryStart(entry + 1) - start));
      if ((int) checksum.getValue() != records.getChecksum(entry)) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether the remaining bytes are intact buckets of a refined column chunk. */
  public boolean matchesBucketChecksum(int entryIndex, ByteBuffer bucketBytes) {
    return bucketBytes.remaining() > records.getTrailerLength()
        && Checksums.computeCrc32c(bucketBytes) == records.getChecksum(entryIndex);
  }

  public TileSummary getSummary() {
    return new TileSummarizer(this).summarizeFile();
  }

  boolean hasQuanta(int chunk, int coordinateColumn) {
    return getMissingCount(chunk, COARSE_LAT_COLUMN + coordinateColumn) < getReadingCount(chunk);
  }

  @Nullable Refinement getRefinement(int chunk, int column) {
    return column <= LON_COLUMN ? records.getRefinement(chunk, column) : null;
  }

  int getSourceReadingCount() {
    return sourceReadingCount;
  }

  public ChunkShape getChunkShape(int chunk) {
    return new ChunkShape(getReadingCount(chunk), records.getRowLength(chunk));
  }

  LongitudeRange getLongitudeRange(int chunk) {
    return records.getLongitudeRange(chunk);
  }

  /** Returns the length of a column chunk without its trailer. */
  int getContentLength(int chunk, int column) {
    return Math.max(0, getLength(chunk, column) - records.getTrailerLength());
  }

  /** Returns the remaining bytes of a column chunk without its trailer. */
  ByteBuffer sliceContents(ByteBuffer columnBytes) {
    return columnBytes.slice(
        columnBytes.position(), Math.max(0, columnBytes.remaining() - records.getTrailerLength()));
  }

  /** Returns the quantizer of both coarse columns. */
  CoordinateQuantizer getQuantizer() {
    return CoordinateQuantizer.forConverter(getConverter(COARSE_LAT_COLUMN));
  }

  ColumnDescriptor getDescriptor(int column) {
    if (descriptors == null) {
      throw new IllegalStateException("the packing of a segment's column requires findView");
    }
    return descriptors[column];
  }

  ValueConverter getConverter(int column) {
    return getDescriptor(column).converter();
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

  /** Returns the first of the two columns that alternate at {@code entryIndex}, or -1. */
  private int getInterleavedColumn(int entryIndex) {
    return switch (entryIndex / chunkCount) {
      case LAT_COLUMN, LON_COLUMN -> LAT_COLUMN;
      case COARSE_LAT_COLUMN, COARSE_LON_COLUMN -> COARSE_LAT_COLUMN;
      default -> -1;
    };
  }

  public static boolean isCoarse(int column) {
    return column == COARSE_LAT_COLUMN || column == COARSE_LON_COLUMN;
  }
}

package io.kelvin.format;

import io.kelvin.core.Checksums;
import java.nio.ByteBuffer;

/** The fields at the start of an index, which every format version has ({@link TileWriter}). */
record TileHeader(
    int version, int columnCount, int indexLength, int chunkCount, int sourceReadingCount) {
  static final int LENGTH = 20;

  /** "KLVT" as a little-endian integer. */
  static final int MAGIC = 0x54564C4B;

  /**
   * A parsed index has an offset for each column chunk, so this minimum bounds its heap by a
   * multiple of its length, even if the packed arrays have a width of 0.
   */
  static final int MIN_INDEX_BYTES_PER_ENTRY = 2;

  /** Reads the header of an index whose prefix {@link TileIndex#getIndexLength} has accepted. */
  static TileHeader readFrom(ByteReader input) {
    input.skipBytes(Integer.BYTES);
    int version = input.readUnsignedShort();
    int columnCount =
        Corruption.checkRange(
            "the column count",
            input.readUnsignedShort(),
            TileIndex.FIRST_VARIABLE_COLUMN,
            TileIndex.FIRST_VARIABLE_COLUMN + TileData.MAX_VARIABLE_COUNT);
    int indexLength = input.readInt();
    int maxEntryCount = getMaxEntryCount(indexLength);
    return new TileHeader(
        version,
        columnCount,
        indexLength,
        Corruption.checkRange("the chunk count", input.readInt(), 0, maxEntryCount / columnCount),
        Corruption.checkRange("the reading count", input.readInt(), 0, Shape.MAX_READING_COUNT));
  }

  private static int getMaxEntryCount(int indexLength) {
    return Math.min(TileIndex.MAX_ENTRY_COUNT, indexLength / MIN_INDEX_BYTES_PER_ENTRY);
  }

  int getMaxEntryCount() {
    return getMaxEntryCount(indexLength);
  }

  int getEntryCount() {
    return chunkCount * columnCount;
  }

  /** Returns a whole index, after it has padded {@code body} for {@code entryCount} offsets. */
  static ByteBuffer createPaddedIndex(
      int version,
      int columnCount,
      int chunkCount,
      int readingCount,
      int entryCount,
      ByteWriter body) {
    int unpaddedLength = LENGTH + body.getLength() + Integer.BYTES;
    int indexLength = Math.max(unpaddedLength, MIN_INDEX_BYTES_PER_ENTRY * entryCount);
    body.writeBytes(ByteBuffer.allocate(indexLength - unpaddedLength));
    return new TileHeader(version, columnCount, indexLength, chunkCount, readingCount)
        .createIndex(body.getBytes());
  }

  /** Returns a whole index: this header, {@code body}, and the checksum of both. */
  ByteBuffer createIndex(ByteBuffer body) {
    ByteWriter index = new ByteWriter(indexLength);
    index
        .writeInt(MAGIC)
        .writeShort(version)
        .writeShort(columnCount)
        .writeInt(indexLength)
        .writeInt(chunkCount)
        .writeInt(sourceReadingCount)
        .writeBytes(body);
    return index.writeInt(Checksums.computeCrc32c(index.getBytes())).getBytes();
  }
}

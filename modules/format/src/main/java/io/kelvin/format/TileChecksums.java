package io.kelvin.format;

import java.nio.ByteBuffer;

/**
 * The extents and checksums of a tile's column chunks, in file order. Unlike {@link TileIndex} it
 * does not need the Vector API, which storage nodes lack.
 */
public final class TileChecksums {
  private final int entryCount;
  private final EntryTable entries;

  /**
   * {@code index} holds just an index, and must not change. Throws CORRUPT_DATA if its entries
   * exceed it.
   */
  public TileChecksums(ByteBuffer index) {
    int length = index.remaining();
    Corruption.checkRange("the index length", TileIndex.getIndexLength(index), length, length);
    ByteReader input = new ByteReader(index);
    TileHeader header = TileHeader.readFrom(input);
    entryCount = header.getEntryCount();
    if (header.version() == 1) {
      entries = new FixedRecords(input, header.chunkCount(), header.columnCount());
    } else {
      input.skipBytes(input.readInt());
      entries = new PackedFields(getArray(index), input, header.chunkCount(), header.columnCount());
    }
  }

  @SuppressWarnings("ByteBufferBackingArray") // Only a buffer that spans its array shares it.
  private static byte[] getArray(ByteBuffer index) {
    if (index.hasArray() && index.array().length == index.remaining()) {
      return index.array();
    }
    byte[] copy = new byte[index.remaining()];
    index.get(index.position(), copy);
    return copy;
  }

  public int getEntryCount() {
    return entryCount;
  }

  /** Returns the offset in the tile at which a column chunk ends, and the next one starts. */
  public int getEndOffset(int entry) {
    return entries.getEntryEnd(entry);
  }

  /** Returns the CRC32C of all bytes of a column chunk, including its trailer. */
  public int getChecksum(int entry) {
    return entries.getChecksum(entry);
  }
}

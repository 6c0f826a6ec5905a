package io.kelvin.format;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The extents and checksums of a tile's column chunks, in file order. Unlike {@link TileIndex} it
 * neither copies the index nor needs the Vector API, which storage nodes lack.
 */
public final class TileChecksums {
  private static final int COLUMN_COUNT_OFFSET = 6;
  private static final int CHUNK_COUNT_OFFSET = 12;

  private final ByteBuffer entries;

  /** {@code index} holds just an index. Throws CORRUPT_DATA if its entries exceed it. */
  public TileChecksums(ByteBuffer index) {
    ByteBuffer bytes = index.slice().order(ByteOrder.LITTLE_ENDIAN);
    int length = bytes.capacity();
    Corruption.checkRange("the index length", TileIndex.getIndexLength(bytes), length, length);
    int entryBytesPerChunk = bytes.getChar(COLUMN_COUNT_OFFSET) * TileIndex.ENTRY_BYTES;
    int chunkCount =
        Corruption.checkRange(
            "the chunk count",
            bytes.getInt(CHUNK_COUNT_OFFSET),
            0,
            (length - TileIndex.HEADER_BYTES) / (TileIndex.CHUNK_BYTES + entryBytesPerChunk));
    entries =
        bytes
            .slice(
                TileIndex.HEADER_BYTES + chunkCount * TileIndex.CHUNK_BYTES,
                chunkCount * entryBytesPerChunk)
            .order(ByteOrder.LITTLE_ENDIAN);
  }

  public int getEntryCount() {
    return entries.capacity() / TileIndex.ENTRY_BYTES;
  }

  /** Returns the offset in the tile at which a column chunk ends, and the next one starts. */
  public int getEndOffset(int entry) {
    return entries.getInt(entry * TileIndex.ENTRY_BYTES);
  }

  public int getChecksum(int entry) {
    return entries.getInt(entry * TileIndex.ENTRY_BYTES + Integer.BYTES);
  }
}

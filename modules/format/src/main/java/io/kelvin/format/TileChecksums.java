package io.kelvin.format;

import io.kelvin.core.ChecksumTrailer;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The extents and checksums of the blocks after a tile's or a segment's index, in file order.
 * Unlike {@link TileIndex} it does not need the Vector API, which storage nodes lack.
 */
public final class TileChecksums {
  private final int entryCount;
  private final EntryTable entries;

  /** Null in a tile, which has only column chunks. */
  private final @Nullable SegmentParity parity;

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
    int descriptionLength = 0;
    if (header.version() == 1) {
      entries = new FixedRecords(input, header.chunkCount(), header.columnCount());
    } else {
      ByteReader table = new ByteReader(input.readSlice(input.readInt()));
      if (header.version() >= SegmentTable.FORMAT_VERSION) {
        Corruption.checkRange("the chunk count", header.chunkCount(), 1, Integer.MAX_VALUE);
        descriptionLength =
            Corruption.checkRange(
                "the description's length", table.readInt(), 1, TileIndex.MAX_TILE_BYTES);
      }
      entries = new PackedFields(getArray(index), input, header.chunkCount(), header.columnCount());
    }
    parity =
        descriptionLength == 0
            ? null
            : new SegmentParity(entries.getEntryEnd(entryCount - 1) + descriptionLength);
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

  /** Returns null for a tile. A segment's last blocks are those of the parity's stripes. */
  public @Nullable SegmentParity getParity() {
    return parity;
  }

  /** Overwrites the trailer of a segment's block, which makes any contents match its checksum. */
  public void writeTrailer(int entry, ByteBuffer bytes) {
    ChecksumTrailer.writeTrailer(bytes, ((PackedFields) entries).getSalt(entry));
  }

  public int getEntryCount() {
    return entryCount + (parity == null ? 0 : 1 + parity.getStripeCount());
  }

  /** Returns the offset in the tile at which a block ends, and the next one starts. */
  public int getEndOffset(int entry) {
    return parity == null || entry < entryCount
        ? entries.getEntryEnd(entry)
        : parity.getBlockOffset(entry - entryCount);
  }

  /** Returns the CRC32C of all bytes of a block, including its trailer. */
  public int getChecksum(int entry) {
    return entries.getChecksum(entry);
  }
}

package io.kelvin.format;

import io.kelvin.core.Checksums;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The records of format version 1.
 *
 * <pre>
 * for each chunk:                       u16 reading count, u16 row length, f64 west, f64 east
 * for each column chunk, in file order: u32 end offset, u32 CRC32C, u16 missing count,
 *                                       f64 min, f64 max
 * </pre>
 */
final class FixedRecords implements IndexRecords {
  static final int CHUNK_BYTES = 20;
  static final int ENTRY_BYTES = 26;

  private final ByteBuffer chunks;
  private final ByteBuffer entries;
  private final int chunkCount;

  FixedRecords(ByteReader input, int chunkCount, int columnCount) {
    this.chunkCount = chunkCount;
    chunks = input.readSlice(chunkCount * CHUNK_BYTES);
    entries = input.readSlice(chunkCount * columnCount * ENTRY_BYTES);
  }

  /** Writes the records of a tile whose column chunks are {@code entries}, in file order. */
  static void writeRecords(
      List<EncodedChunk> chunks,
      EncodedChunk.Column[] entries,
      int indexLength,
      ByteWriter output) {
    for (EncodedChunk chunk : chunks) {
      output
          .writeShort(chunk.shape().readingCount())
          .writeShort(chunk.shape().rowLength())
          .writeDouble(chunk.longitudes().west())
          .writeDouble(chunk.longitudes().east());
    }
    int endOffset = indexLength;
    for (EncodedChunk.Column entry : entries) {
      endOffset += entry.contents().remaining();
      output
          .writeInt(endOffset)
          .writeInt(Checksums.computeCrc32c(entry.contents().duplicate()))
          .writeShort(entry.statistics().missingCount())
          .writeDouble(entry.statistics().min())
          .writeDouble(entry.statistics().max());
    }
  }

  @Override
  public int getReadingCount(int chunk) {
    return chunks.getChar(getChunkOffset(chunk));
  }

  @Override
  public int getRowLength(int chunk) {
    return chunks.getChar(getChunkOffset(chunk) + 2);
  }

  @Override
  public LongitudeRange getLongitudeRange(int chunk) {
    int offset = getChunkOffset(chunk);
    return new LongitudeRange(chunks.getDouble(offset + 4), chunks.getDouble(offset + 12));
  }

  @Override
  public @Nullable Refinement getRefinement(int chunk, int coordinateColumn) {
    return null;
  }

  @Override
  public int getMissingCount(int chunk, int column) {
    return entries.getChar(getEntryOffset(chunk, column) + 8);
  }

  @Override
  public double getMin(int chunk, int column) {
    return entries.getDouble(getEntryOffset(chunk, column) + 10);
  }

  @Override
  public double getMax(int chunk, int column) {
    return entries.getDouble(getEntryOffset(chunk, column) + 18);
  }

  @Override
  public BitSummary getBits(int chunk, int column) {
    return BitSummary.UNKNOWN;
  }

  @Override
  public int getEntryEnd(int entryIndex) {
    return entries.getInt(entryIndex * ENTRY_BYTES);
  }

  @Override
  public int getChecksum(int entryIndex) {
    return entries.getInt(entryIndex * ENTRY_BYTES + 4);
  }

  @Override
  public int getTrailerLength() {
    return 0;
  }

  private int getChunkOffset(int chunk) {
    return Objects.checkIndex(chunk, chunkCount) * CHUNK_BYTES;
  }

  private int getEntryOffset(int chunk, int column) {
    return TileIndex.getEntryIndex(chunk, column, chunkCount) * ENTRY_BYTES;
  }
}

package io.kelvin.format;

import java.nio.ByteBuffer;

/**
 * Hashes the positions and times of an encoded tile. The hash is a sum over the readings with valid
 * coordinates, so it depends neither on their order nor on the chunks or the encoding. Positions
 * are rounded to float32, with longitudes in [0, 360), so that neither a file's type nor its
 * longitude convention matters.
 *
 * <p>The catalog stores these hashes, so their definition must never change.
 */
public final class PositionHasher {
  /** Receives the position of each reading with valid coordinates, as it is hashed. */
  public interface PositionVisitor {
    void visitPosition(int chunk, float lat, float lon);
  }

  private final TileIndex index;
  private final PositionVisitor visitor;
  private final ColumnDecoder decoder = new ColumnDecoder();
  private final double[] page = new double[ColumnDecoder.OUTPUT_LENGTH];

  /** For each reading of the current chunk, the float32 bits of lat and lon. */
  private final long[] positions;

  private int chunk;
  private int column = TileIndex.LAT_COLUMN;
  private long hash;

  public PositionHasher(TileIndex index) {
    this(index, (_, _, _) -> {});
  }

  public PositionHasher(TileIndex index, PositionVisitor visitor) {
    this.visitor = visitor;
    this.index = index;
    positions = new long[Math.min(index.getSourceReadingCount(), TileIndex.MAX_CHUNK_READINGS)];
  }

  public boolean isFinished() {
    return chunk == index.getChunkCount();
  }

  /** Returns the offset in the tile of the bytes that {@link #addColumnChunk} expects next. */
  public int getNextOffset() {
    return index.getOffset(chunk, column);
  }

  public int getNextLength() {
    return index.getLength(chunk, column);
  }

  public long getHash() {
    return hash;
  }

  /** Adds the next column chunk; fails with CORRUPT_DATA if its checksum is wrong. */
  public void addColumnChunk(ByteBuffer bytes) {
    index.verify(chunk, column, bytes);
    decoder.open(index, chunk, column, bytes);
    int start = 0;
    for (int length = decoder.read(page); length > 0; length = decoder.read(page)) {
      addPage(start, length);
      start += length;
    }
    if (column++ == TileIndex.TIME_COLUMN) {
      column = TileIndex.LAT_COLUMN;
      chunk++;
    }
  }

  private void addPage(int start, int length) {
    if (column == TileIndex.LAT_COLUMN) {
      for (int i = 0; i < length; i++) {
        // Adding 0 turns a negative zero into a positive one.
        positions[start + i] = (long) Float.floatToIntBits((float) page[i] + 0f) << Integer.SIZE;
      }
    } else if (column == TileIndex.LON_COLUMN) {
      for (int i = 0; i < length; i++) {
        float lon = (float) (page[i] < 0 ? page[i] + 360 : page[i]);
        positions[start + i] |= lon == 360 ? 0 : Float.floatToIntBits(lon + 0f);
      }
    } else {
      for (int i = 0; i < length; i++) {
        if (!Double.isNaN(page[i])) {
          long position = positions[start + i];
          hash += mixBits(mixBits(position) ^ Double.doubleToLongBits(page[i] + 0.0));
          visitor.visitPosition(
              chunk,
              Float.intBitsToFloat((int) (position >>> Integer.SIZE)),
              Float.intBitsToFloat((int) position));
        }
      }
    }
  }

  /** One step of SplitMix64, which is a bijection. */
  private static long mixBits(long value) {
    long bits = value + 0x9e3779b97f4a7c15L;
    bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }
}

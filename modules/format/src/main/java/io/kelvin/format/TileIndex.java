package io.kelvin.format;

import io.kelvin.core.Bounds;
import java.nio.ByteBuffer;
import java.util.List;

/** The index at the start of a tile. Immutable. No method changes a buffer's position. */
public final class TileIndex {
  public static final int LAT_COLUMN = 0;
  public static final int LON_COLUMN = 1;

  /** The column that decodes to Unix milliseconds. */
  public static final int TIME_COLUMN = 2;

  /** The number of bytes that {@link #getIndexLength(ByteBuffer)} needs. */
  public static final int PREFIX_LENGTH = 12;

  public static final int MAX_TILE_BYTES = 1 << 30;
  public static final int MAX_CHUNK_READINGS = 16_384;
  static final List<String> COORDINATE_NAMES = List.of("lat", "lon", "time");

  private TileIndex() {}

  public static int getIndexLength(ByteBuffer firstBytes) {
    throw new UnsupportedOperationException();
  }

  public int getIndexLength() {
    throw new UnsupportedOperationException();
  }

  /** Copies what it needs; bytes after the index are ignored. */
  public static TileIndex parse(ByteBuffer indexBytes) {
    throw new UnsupportedOperationException();
  }

  public int getTileLength() {
    throw new UnsupportedOperationException();
  }

  public int getChunkCount() {
    throw new UnsupportedOperationException();
  }

  public int getColumnCount() {
    throw new UnsupportedOperationException();
  }

  /** Returns the index of the named column, or -1 if the tile has none. */
  public int getColumnIndex(String name) {
    throw new UnsupportedOperationException();
  }

  public String getColumnName(int column) {
    throw new UnsupportedOperationException();
  }

  /** Returns whether {@link ColumnDecoder#read(float[])} can decode the column. */
  public boolean isFloat32(int column) {
    throw new UnsupportedOperationException();
  }

  /** Returns the number of readings that a decoder yields, including invalid ones. */
  public int getReadingCount(int chunk) {
    throw new UnsupportedOperationException();
  }

  public Bounds getBounds(int chunk) {
    throw new UnsupportedOperationException();
  }

  public int getOffset(int chunk, int column) {
    throw new UnsupportedOperationException();
  }

  public int getLength(int chunk, int column) {
    throw new UnsupportedOperationException();
  }

  /** Returns the least decoded value, or positive infinity if all are missing. */
  public double getMin(int chunk, int column) {
    throw new UnsupportedOperationException();
  }

  /** Returns the greatest decoded value, or negative infinity if all are missing. */
  public double getMax(int chunk, int column) {
    throw new UnsupportedOperationException();
  }

  /** Returns how many readings decode to NaN. */
  public int getMissingCount(int chunk, int column) {
    throw new UnsupportedOperationException();
  }

  /** Throws CORRUPT_DATA unless the remaining bytes have the recorded length and CRC32C. */
  public void verify(int chunk, int column, ByteBuffer bytes) {
    throw new UnsupportedOperationException();
  }

  public TileSummary getSummary() {
    throw new UnsupportedOperationException();
  }
}

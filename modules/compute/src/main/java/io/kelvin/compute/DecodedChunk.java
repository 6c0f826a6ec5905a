package io.kelvin.compute;

import io.kelvin.format.ColumnDecoder;
import io.kelvin.format.ReadingHasher;
import io.kelvin.format.TileIndex;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The decoded columns of one chunk at a time, in buffers that successive scans reuse. */
final class DecodedChunk {
  interface Visitor {
    void visitReading(double lat, double lon, double timeMillis, boolean isValid, long valueHash);
  }

  /**
   * A variable whose values make readings valid.
   *
   * @param min with {@code max}, the range that defines {@link #hasInteriorValue}
   * @param isRaw whether a visitor gets the bits of this variable's value instead of a hash
   */
  record Variable(int column, float min, float max, boolean isRaw) {
    Variable(int column, float min, float max) {
      this(column, min, max, false);
    }

    static Variable ofRawValues(int column) {
      return new Variable(column, 0, 0, true);
    }
  }

  private final ColumnDecoder decoder = new ColumnDecoder();
  private final double[] page = new double[ColumnDecoder.OUTPUT_LENGTH];
  private final double[][] coordinates = new double[TileIndex.TIME_COLUMN + 1][0];

  /** The chunk's coarse columns, if lat or lon is decoded together with one. */
  private final ByteBuffer[] coarseBytes = new ByteBuffer[2];

  private boolean[] isValid = {};
  private long[] valueHashes = {};
  private boolean areAllValid;
  private boolean hashesValues;
  private int chunk;
  private int readingCount;

  /** Returns whether a value of the reading is strictly within the range of its variable. */
  static boolean hasInteriorValue(long valueHash) {
    return (valueHash & 1) != 0;
  }

  int getChunk() {
    return chunk;
  }

  void startChunk(TileIndex index, int chunk, boolean areAllValid, boolean hashesValues) {
    this.chunk = chunk;
    this.areAllValid = areAllValid;
    this.hashesValues = hashesValues;
    readingCount = index.getReadingCount(chunk);
    if (coordinates[0].length < readingCount) {
      Arrays.setAll(coordinates, _ -> new double[readingCount]);
    }
    if (!areAllValid || hashesValues) {
      if (isValid.length < readingCount) {
        isValid = new boolean[readingCount];
        valueHashes = new long[readingCount];
      }
      Arrays.fill(isValid, 0, readingCount, false);
      Arrays.fill(valueHashes, 0, readingCount, 0);
    }
  }

  /** A coarse column must precede the coordinates that depend on it. */
  void decodeCoordinate(TileIndex index, int column, ByteBuffer bytes) {
    if (TileIndex.isCoarse(column)) {
      coarseBytes[column - TileIndex.COARSE_LAT_COLUMN] = bytes;
      return;
    }
    decoder.open(
        index,
        chunk,
        column,
        needed -> needed == column ? bytes : coarseBytes[needed - TileIndex.COARSE_LAT_COLUMN]);
    int start = 0;
    for (int length = decoder.read(page); length > 0; length = decoder.read(page)) {
      System.arraycopy(page, 0, coordinates[column], start, length);
      start += length;
    }
  }

  /** {@code variableIndex} must be the same for this variable in both tiles. */
  void decodeVariable(TileIndex index, Variable variable, int variableIndex, ByteBuffer bytes) {
    decoder.open(index, chunk, variable.column(), _ -> bytes);
    int start = 0;
    for (int length = decoder.read(page); length > 0; length = decoder.read(page)) {
      for (int i = 0; i < length; i++) {
        if (!Double.isNaN(page[i])) {
          isValid[start + i] = true;
          if (hashesValues && variable.isRaw()) {
            valueHashes[start + i] = Double.doubleToRawLongBits(page[i]);
          } else if (hashesValues) {
            // A copy may store the values as float32.
            addValue(start + i, (float) page[i] + 0f, variable, variableIndex);
          }
        }
      }
      start += length;
    }
  }

  private void addValue(int reading, float value, Variable variable, int variableIndex) {
    long bits = ((variableIndex + 1L) << Integer.SIZE) + Float.floatToRawIntBits(value);
    valueHashes[reading] += CoordinateFilter.mixBits(CoordinateFilter.mixBits(bits)) << 1;
    valueHashes[reading] |= value > variable.min() && value < variable.max() ? 1 : 0;
  }

  /** Requires that all coordinates are decoded. */
  void hashPositions(ReadingHasher hasher) {
    for (int column = TileIndex.LAT_COLUMN; column <= TileIndex.TIME_COLUMN; column++) {
      hasher.addColumn(chunk, column, coordinates[column], readingCount);
    }
  }

  /** Visits the readings with valid coordinates. A coordinate that was not decoded is arbitrary. */
  void visitReadings(Visitor visitor) {
    double[] lats = coordinates[TileIndex.LAT_COLUMN];
    double[] lons = coordinates[TileIndex.LON_COLUMN];
    double[] times = coordinates[TileIndex.TIME_COLUMN];
    for (int i = 0; i < readingCount; i++) {
      if (!Double.isNaN(times[i])) {
        visitor.visitReading(
            lats[i],
            lons[i],
            times[i],
            areAllValid || isValid[i],
            hashesValues ? valueHashes[i] : 0);
      }
    }
  }

  void addReadingsTo(CoordinateFilter filter) {
    double[] lats = coordinates[TileIndex.LAT_COLUMN];
    double[] lons = coordinates[TileIndex.LON_COLUMN];
    double[] times = coordinates[TileIndex.TIME_COLUMN];
    for (int i = 0; i < readingCount; i++) {
      if (!Double.isNaN(times[i])) {
        filter.addReading(lats[i], lons[i], times[i]);
      }
    }
  }

  /** Returns whether {@code filter} may contain one of the readings. */
  boolean intersects(CoordinateFilter filter) {
    return filter.mayContainAny(
        coordinates[TileIndex.LAT_COLUMN],
        coordinates[TileIndex.LON_COLUMN],
        coordinates[TileIndex.TIME_COLUMN],
        readingCount);
  }
}

package io.kelvin.compute;

/**
 * A Bloom filter of readings by their first {@code coordinateCount} coordinates, in the order time,
 * latitude, longitude. It contains every reading that is a partner of an added one. Positions count
 * by their cell, so it also contains those up to about 100 m away.
 */
final class CoordinateFilter {
  static final int ALL_COORDINATE_COUNT = 3;

  private static final double MARGIN_DEGREES =
      TileOutline.TOLERANCE_DEGREES + PartnerSearch.ROUNDING_DEGREES;

  /** A cell is wider than twice the tolerance, so a reading has partners in at most four. */
  private static final int CELLS_PER_DEGREE = 1024;

  private static final long COLUMN_COUNT = 360L * CELLS_PER_DEGREE;

  /** Moves the edges of the cells off the round coordinates of grids. */
  private static final double CELL_OFFSET = 0.381966;

  /** With 4 bits in each and a word per reading, about 1 in 10^7 other readings is contained. */
  private static final int WORDS_PER_KEY = 3;

  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final int coordinateCount;
  private final long[] words;

  CoordinateFilter(int coordinateCount, int readingCount) {
    this.coordinateCount = coordinateCount;
    words = new long[Integer.highestOneBit(2 * Math.max(readingCount, 512) - 1)];
  }

  static long getRow(double lat) {
    return (long) (lat * CELLS_PER_DEGREE + (2 * COLUMN_COUNT + CELL_OFFSET));
  }

  /** {@code lon} must be above -720. */
  static long getColumn(double lon) {
    return getRow(lon) % COLUMN_COUNT;
  }

  static long hashCell(long row, long column, double timeMillis) {
    // The addition turns -0.0 into 0.0.
    long timeBits = Double.doubleToRawLongBits(timeMillis + 0.0);
    return mixBits(mixBits(timeBits ^ (timeBits >>> 32)) + (row << 20) + column);
  }

  static long mixBits(long value) {
    long product = value * MULTIPLIER;
    return product ^ (product >>> 32);
  }

  void addReading(double lat, double lon, double timeMillis) {
    long southRow = getKeyRow(lat - MARGIN_DEGREES);
    long northRow = getKeyRow(lat + MARGIN_DEGREES);
    long westColumn = getKeyColumn(lon - MARGIN_DEGREES);
    long eastColumn = getKeyColumn(lon + MARGIN_DEGREES);
    for (long row = southRow; row <= northRow; row++) {
      addKey(hashCell(row, westColumn, timeMillis));
      if (eastColumn != westColumn) {
        addKey(hashCell(row, eastColumn, timeMillis));
      }
    }
  }

  boolean mayContain(double lat, double lon, double timeMillis) {
    long key = hashCell(getKeyRow(lat), getKeyColumn(lon), timeMillis);
    for (int round = 0; round < WORDS_PER_KEY; round++) {
      key = mixBits(key);
      if ((~words[getWordIndex(key)] & getMask(key)) != 0) {
        return false;
      }
    }
    return true;
  }

  private void addKey(long cellHash) {
    long key = cellHash;
    for (int round = 0; round < WORDS_PER_KEY; round++) {
      key = mixBits(key);
      words[getWordIndex(key)] |= getMask(key);
    }
  }

  private long getKeyRow(double lat) {
    return coordinateCount > 1 ? getRow(lat) : 0;
  }

  private long getKeyColumn(double lon) {
    return coordinateCount > 2 ? getColumn(lon) : 0;
  }

  private int getWordIndex(long key) {
    return (int) (key >>> 40) & (words.length - 1);
  }

  private static long getMask(long key) {
    return (1L << key) | (1L << (key >>> 6)) | (1L << (key >>> 12)) | (1L << (key >>> 18));
  }
}

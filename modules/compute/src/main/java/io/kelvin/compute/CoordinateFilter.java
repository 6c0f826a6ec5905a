package io.kelvin.compute;

/**
 * A Bloom filter of readings by their first {@code coordinateCount} coordinates, in the order time,
 * latitude, longitude. It contains every reading that is a partner of an added one. Positions count
 * by their cell, so it also contains those up to about 150 m away.
 */
final class CoordinateFilter {
  static final int ALL_COORDINATE_COUNT = 3;

  static final double MARGIN_DEGREES =
      TileOutline.TOLERANCE_DEGREES + PartnerSearch.ROUNDING_DEGREES;

  /** A cell is wider than twice the tolerance, so a reading has partners in at most four. */
  private static final long COLUMN_COUNT = 1 << 18;

  private static final double CELLS_PER_DEGREE = COLUMN_COUNT / 360.0;

  /**
   * Adding it rounds to an integer, in the low bits of the sum; a cast costs several times more.
   */
  private static final double ROUNDING_ADDEND = 0x1.8p52;

  private static final long TIME_MULTIPLIER = 0x9e3779b97f4a7c15L;
  private static final long ROW_MULTIPLIER = 0xbf58476d1ce4e5b9L;
  private static final long COLUMN_MULTIPLIER = 0x94d049bb133111ebL;

  /** Each is 0 if the coordinate does not count. */
  private final long rowMask;

  private final long columnMask;

  /**
   * Has a byte per reading, so that it stays in a core's cache. It ends about 97% of the probes.
   */
  private final long[] firstWords;

  /** Has 4 bytes per reading, and each key in two words. About 1 in 10^6 probes passes both. */
  private final long[] secondWords;

  /** More than 2^17 readings only raise the share of false positives. */
  CoordinateFilter(int coordinateCount, int readingCount) {
    rowMask = coordinateCount > 1 ? -1 : 0;
    columnMask = coordinateCount > 2 ? -1 : 0;
    int capacity = Integer.highestOneBit(2 * Math.clamp(readingCount, 4096, 1 << 17) - 1);
    firstWords = new long[capacity / 8];
    secondWords = new long[capacity / 2];
  }

  static long getRow(double lat) {
    return Double.doubleToRawLongBits(lat * CELLS_PER_DEGREE + ROUNDING_ADDEND);
  }

  static long getColumn(double lon) {
    return getRow(lon) & (COLUMN_COUNT - 1);
  }

  /** Only the high bits of the result depend on all arguments. */
  static long hashCell(long row, long column, double timeMillis) {
    // The addition turns -0.0 into 0.0.
    long timeBits = Double.doubleToRawLongBits(timeMillis + 0.0);
    return timeBits * TIME_MULTIPLIER + row * ROW_MULTIPLIER + column * COLUMN_MULTIPLIER;
  }

  static long mixBits(long value) {
    long product = (value ^ (value >>> 32)) * TIME_MULTIPLIER;
    return product ^ (product >>> 32);
  }

  void addReading(double lat, double lon, double timeMillis) {
    long northRow = getRow(lat + MARGIN_DEGREES) & rowMask;
    long westColumn = getColumn(lon - MARGIN_DEGREES) & columnMask;
    long eastColumn = getColumn(lon + MARGIN_DEGREES) & columnMask;
    for (long row = getRow(lat - MARGIN_DEGREES) & rowMask; row <= northRow; row++) {
      addKey(hashCell(row, westColumn, timeMillis));
      if (eastColumn != westColumn) {
        addKey(hashCell(row, eastColumn, timeMillis));
      }
    }
  }

  boolean mayContain(double lat, double lon, double timeMillis) {
    long key = hashCell(getRow(lat) & rowMask, getColumn(lon) & columnMask, timeMillis);
    return hasBits(firstWords, key) && hasSecondBits(key);
  }

  /** A reading whose time is NaN is contained no more often than any other that was not added. */
  boolean mayContainAny(double[] lats, double[] lons, double[] timesMillis, int readingCount) {
    for (int i = 0; i < readingCount; i++) {
      // The compiler's size limit would keep a call of mayContain from being inlined.
      long key =
          hashCell(getRow(lats[i]) & rowMask, getColumn(lons[i]) & columnMask, timesMillis[i]);
      if (hasBits(firstWords, key) && hasSecondBits(key)) {
        return true;
      }
    }
    return false;
  }

  private boolean hasSecondBits(long key) {
    long mixedKey = mixBits(key);
    return hasBits(secondWords, mixedKey) && hasBits(secondWords, mixBits(mixedKey));
  }

  private void addKey(long key) {
    long mixedKey = mixBits(key);
    setBits(firstWords, key);
    setBits(secondWords, mixedKey);
    setBits(secondWords, mixBits(mixedKey));
  }

  private static void setBits(long[] words, long key) {
    words[getWordIndex(words, key)] |=
        (1L << (key >>> 41)) | (1L << (key >>> 35)) | (1L << (key >>> 29));
  }

  private static boolean hasBits(long[] words, long key) {
    long word = words[getWordIndex(words, key)];
    return ((word >>> (key >>> 41)) & (word >>> (key >>> 35)) & (word >>> (key >>> 29)) & 1) != 0;
  }

  private static int getWordIndex(long[] words, long key) {
    return (int) (key >>> 47) & (words.length - 1);
  }
}

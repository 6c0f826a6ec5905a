package io.kelvin.compute;

import java.util.function.ObjIntConsumer;

/** Hashes readings by their time and their cell of {@link CoordinateFilter}, in batches. */
final class ReadingKeys implements DecodedChunk.Visitor {
  /** The slots of a batch stay in a core's first cache, and their pages in its TLB. */
  private static final int BATCH_LENGTH = 256;

  private static final int MAX_KEY_COUNT_PER_READING = 4;

  private final double marginDegrees;
  private final ObjIntConsumer<long[]> consumer;
  private final long[] keys = new long[BATCH_LENGTH + MAX_KEY_COUNT_PER_READING];
  private int keyCount;

  private ReadingKeys(double marginDegrees, ObjIntConsumer<long[]> consumer) {
    this.marginDegrees = marginDegrees;
    this.consumer = consumer;
  }

  /** Yields one key per reading. */
  static ReadingKeys ofReadings(ObjIntConsumer<long[]> consumer) {
    return new ReadingKeys(0, consumer);
  }

  /** Yields every key that {@link #ofReadings} can yield for a partner of a reading. */
  static ReadingKeys ofPartners(ObjIntConsumer<long[]> consumer) {
    return new ReadingKeys(CoordinateFilter.MARGIN_DEGREES, consumer);
  }

  void addChunk(DecodedChunk chunk) {
    chunk.visitReadings(this);
    flushKeys();
  }

  @Override
  public void visitReading(
      double lat, double lon, double timeMillis, boolean isValid, long valueHash) {
    long northRow = CoordinateFilter.getRow(lat + marginDegrees);
    long westColumn = CoordinateFilter.getColumn(lon - marginDegrees);
    long eastColumn = CoordinateFilter.getColumn(lon + marginDegrees);
    for (long row = CoordinateFilter.getRow(lat - marginDegrees); row <= northRow; row++) {
      addKey(row, westColumn, timeMillis);
      if (eastColumn != westColumn) {
        addKey(row, eastColumn, timeMillis);
      }
    }
    if (keyCount >= BATCH_LENGTH) {
      flushKeys();
    }
  }

  private void addKey(long row, long column, double timeMillis) {
    keys[keyCount++] =
        CoordinateFilter.mixBits(
            CoordinateFilter.mixBits(CoordinateFilter.hashCell(row, column, timeMillis)));
  }

  private void flushKeys() {
    consumer.accept(keys, keyCount);
    keyCount = 0;
  }
}

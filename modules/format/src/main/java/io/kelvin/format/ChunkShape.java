package io.kelvin.format;

/**
 * The arrangement of a chunk's readings in rows, of which the last may be incomplete. A page is as
 * many whole rows as fit in {@link ColumnDecoder#MAX_PAGE_LENGTH} readings.
 */
public record ChunkShape(int readingCount, int rowLength) {
  static final int MIN_ROW_LENGTH = 8;
  static final int MAX_ROW_LENGTH = 256;
  static final int MAX_ROW_COUNT = 512;

  public int getRowCount() {
    return Math.ceilDiv(readingCount, rowLength);
  }

  /** Returns the number of readings in each page but the last. */
  public int getPageLength() {
    return ColumnDecoder.MAX_PAGE_LENGTH / rowLength * rowLength;
  }
}

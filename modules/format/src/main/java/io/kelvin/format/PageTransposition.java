package io.kelvin.format;

import static io.kelvin.format.Chunk.Points.ROW_LENGTH;
import static io.kelvin.format.ColumnDecoder.MAX_PAGE_LENGTH;

/**
 * Where a chunk stores each point. Within each page, successive ranks go down the columns, because
 * a value is predicted from those above it. An incomplete last row is in the order of its ranks.
 */
final class PageTransposition {
  private PageTransposition() {}

  /** Returns the index at which a chunk of {@code count} points stores the one of {@code rank}. */
  static int getIndex(int rank, int count) {
    int pageStart = rank & -MAX_PAGE_LENGTH;
    int offset = rank - pageStart;
    if (count - pageStart >= MAX_PAGE_LENGTH) {
      int rowCount = MAX_PAGE_LENGTH / ROW_LENGTH;
      return pageStart + offset % rowCount * ROW_LENGTH + offset / rowCount;
    }
    int rowCount = (count - pageStart) / ROW_LENGTH;
    return offset < rowCount * ROW_LENGTH
        ? pageStart + offset % rowCount * ROW_LENGTH + offset / rowCount
        : rank;
  }
}

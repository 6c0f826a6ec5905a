package io.kelvin.catalog;

import com.google.protobuf.CodedInputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Append-only byte strings, one per row. They are stored in pages of about 100 KB, because G1 would
 * round one large array up to whole regions.
 */
final class RecordColumn {
  private static final int ROWS_PER_PAGE = 256;

  private int rowCount;

  /** The end of each record, from the start of its page. */
  private int[] ends = {};

  private final List<byte[]> pages = new ArrayList<>();

  void append(byte[] record) {
    int row = rowCount++;
    if (row == ends.length) {
      ends = Arrays.copyOf(ends, Math.max(4, 2 * row));
    }
    if (row % ROWS_PER_PAGE == 0) {
      pages.add(new byte[0]);
    }
    int end = getStart(row) + record.length;
    ends[row] = end;
    byte[] page = pages.getLast();
    boolean isPageFull = rowCount % ROWS_PER_PAGE == 0;
    if (isPageFull || end > page.length) {
      page = Arrays.copyOf(page, isPageFull ? end : 2 * end);
      pages.set(pages.size() - 1, page);
    }
    System.arraycopy(record, 0, page, getStart(row), record.length);
  }

  CodedInputStream openRecord(int row) {
    int start = getStart(row);
    return CodedInputStream.newInstance(pages.get(row / ROWS_PER_PAGE), start, ends[row] - start);
  }

  byte[] copyRecord(int row) {
    return Arrays.copyOfRange(pages.get(row / ROWS_PER_PAGE), getStart(row), ends[row]);
  }

  private int getStart(int row) {
    return row % ROWS_PER_PAGE == 0 ? 0 : ends[row - 1];
  }

  private int getPageLength(int page) {
    return ends[Math.min(rowCount, (page + 1) * ROWS_PER_PAGE) - 1];
  }

  /** Returns a view of the present rows, which later appends do not change. */
  RecordColumn capture() {
    RecordColumn view = new RecordColumn();
    view.rowCount = rowCount;
    view.ends = ends;
    view.pages.addAll(pages);
    return view;
  }

  int getEncodedLength() {
    return rowCount * Integer.BYTES
        + IntStream.range(0, pages.size()).map(this::getPageLength).sum();
  }

  /** Writes the end of each record, and then the pages. */
  void encode(ByteBuffer output) {
    for (int row = 0; row < rowCount; row++) {
      output.putInt(ends[row]);
    }
    for (int page = 0; page < pages.size(); page++) {
      output.put(pages.get(page), 0, getPageLength(page));
    }
  }

  static RecordColumn decode(ByteBuffer input, int rowCount) {
    RecordColumn column = new RecordColumn();
    column.rowCount = rowCount;
    column.ends = new int[rowCount];
    Arrays.setAll(column.ends, _ -> input.getInt());
    for (int page = 0; page < Math.ceilDiv(rowCount, ROWS_PER_PAGE); page++) {
      column.pages.add(new byte[column.getPageLength(page)]);
      input.get(column.pages.getLast());
    }
    return column;
  }
}

package io.kelvin.catalog;

import com.google.protobuf.CodedInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Byte strings, one per row. They are stored in pages of about 100 KB, because G1 would round one
 * large array up to whole regions.
 */
final class RecordColumn {
  private static final int ROWS_PER_PAGE = 256;

  private int rowCount;

  /** The end of each record, from the start of its page. */
  private int[] ends = {};

  private final List<byte[]> pages = new ArrayList<>();

  private long byteCount;

  void append(byte[] record) {
    int row = rowCount++;
    byteCount += record.length;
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

  /** Copies each page that changes, so that captured views keep their records. */
  void replaceRecords(BitSet rows, IntFunction<byte[]> createRecord) {
    int[] newEnds = ends.clone();
    for (int first = rows.nextSetBit(0); first >= 0; ) {
      int page = first / ROWS_PER_PAGE;
      int endRow = Math.min(rowCount, (page + 1) * ROWS_PER_PAGE);
      ByteArrayOutputStream output = new ByteArrayOutputStream(getPageLength(page));
      for (int row = page * ROWS_PER_PAGE; row < endRow; row++) {
        output.writeBytes(rows.get(row) ? createRecord.apply(row) : copyRecord(row));
        newEnds[row] = output.size();
      }
      byteCount += output.size() - getPageLength(page);
      pages.set(page, output.toByteArray());
      first = rows.nextSetBit(endRow);
    }
    ends = newEnds;
  }

  long getByteCount() {
    return byteCount;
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

  /** Returns a view of the present rows, which later changes do not affect. */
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
      column.byteCount += column.getPageLength(page);
    }
    return column;
  }
}

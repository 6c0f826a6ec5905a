package io.kelvin.scan;

import io.kelvin.core.ScanMemory;
import io.kelvin.format.ColumnDecoder;
import io.kelvin.format.TileIndex;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Decodes a chunk a page at a time, and passes each page to the scanners of one or more queries.
 * One thread may use it at a time.
 */
public final class ChunkReader {
  private static final int MAX_IDLE_BYTES = 3 << 19;

  private final List<PageColumn> columns = new ArrayList<>();

  /** The length of the largest chunk of each of {@code columns}, whose decoder keeps a copy. */
  private final List<Integer> maxChunkLengths = new ArrayList<>();

  private final List<ChunkScanner> scanners = new ArrayList<>();
  private int[] tileColumns = {};
  private int chunk;
  private int readingCount;

  /**
   * Starts on a chunk.
   *
   * @param tileColumns at least the {@link TileScan#getColumns} of every query that will be added
   * @param bytes the verified bytes of each of {@code tileColumns}
   */
  public void openChunk(TileIndex index, int chunk, int[] tileColumns, ByteBuffer[] bytes) {
    this.chunk = chunk;
    this.tileColumns = tileColumns;
    readingCount = index.getReadingCount(chunk);
    scanners.clear();
    for (int position = 0; position < tileColumns.length; position++) {
      if (position == columns.size()) {
        columns.add(PageColumn.createDecoded());
        maxChunkLengths.add(0);
      }
      if (bytes[position].remaining() > maxChunkLengths.get(position)) {
        maxChunkLengths.set(position, bytes[position].remaining());
      }
      columns.get(position).openChunk(index, chunk, tileColumns[position], bytes[position]);
    }
  }

  /** Makes {@link #scanChunk} pass every reading that can affect a query's result to its sink. */
  public void addQuery(ChunkScanner scanner, TileScan scan, BatchSink sink) {
    if (scan.isChunkNeeded(chunk)) {
      scanner.beginChunk(this, scan.getChunkPlan(chunk), sink);
      scanners.add(scanner);
    }
  }

  public void scanChunk() {
    scanChunk(() -> {});
  }

  /** Calls {@code onStep}, which must not throw, after each page of each query. */
  public void scanChunk(Runnable onStep) {
    for (int remainingCount = readingCount; remainingCount > 0; ) {
      int count = Math.min(remainingCount, ColumnDecoder.MAX_PAGE_LENGTH);
      for (int position = 0; position < tileColumns.length; position++) {
        count = columns.get(position).readPage();
      }
      if (count == 0) {
        throw new IllegalStateException(
            "chunk " + chunk + " ends " + remainingCount + " readings before its recorded count");
      }
      remainingCount -= count;
      for (int index = 0; index < scanners.size(); index++) {
        scanners.get(index).scanPage(count);
        onStep.run();
      }
    }
    scanners.forEach(ChunkScanner::endChunk);
    scanners.clear();
  }

  /** Discards the decoders that an idle thread should not keep. Call it between chunks. */
  public void trimDecoders() {
    while (estimateRetainedBytes() > MAX_IDLE_BYTES) {
      columns.removeLast();
      maxChunkLengths.removeLast();
    }
  }

  long estimateRetainedBytes() {
    long byteCount = 0;
    for (int length : maxChunkLengths) {
      byteCount += ScanMemory.estimateDecoderBytes(length);
    }
    return byteCount;
  }

  PageColumn getColumn(int tileColumn) {
    for (int position = 0; position < tileColumns.length; position++) {
      if (tileColumns[position] == tileColumn) {
        return columns.get(position);
      }
    }
    throw new IllegalArgumentException(
        "column " + tileColumn + " of chunk " + chunk + " is not open");
  }
}

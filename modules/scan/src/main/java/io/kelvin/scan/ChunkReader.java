package io.kelvin.scan;

import io.kelvin.core.ScanMemory;
import io.kelvin.format.ChunkShape;
import io.kelvin.format.ColumnDecoder;
import io.kelvin.format.TileIndex;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a chunk a page at a time, and passes each page to the scanners of one or more queries.
 * One thread may use it at a time.
 */
public final class ChunkReader {
  private static final int MAX_IDLE_BYTES = 3 << 19;

  private final List<PageColumn> columns = new ArrayList<>();

  /** The length of the largest chunk of each of {@code columns}, whose decoder keeps a copy. */
  private final List<Integer> maxChunkLengths = new ArrayList<>();

  /** Those of {@code columns} that have decoded a refined coordinate. */
  private final BitSet refinedColumns = new BitSet();

  private final List<ChunkScanner> scanners = new ArrayList<>();
  private final IntFunction<ByteBuffer> bytesGetter = this::getBytes;
  private @Nullable TileIndex tileIndex;
  private @Nullable ColumnDecoder codeSource;
  private int[] tileColumns = {};
  private ByteBuffer[] columnBytes = {};

  /** The tile's column in each of the first {@link #openCount} of {@link #columns}. */
  private int[] openColumns = {};

  private int openCount;
  private int chunk;
  private ChunkShape shape = new ChunkShape(0, 0);

  /**
   * Starts on a chunk.
   *
   * @param tileColumns at least the {@link TileScan#getColumns} of every query that will be added
   * @param bytes the verified bytes of each of {@code tileColumns}, with at least the buckets of
   *     every {@link TileScan#getBucketFilter}
   */
  public void openChunk(TileIndex index, int chunk, int[] tileColumns, ByteBuffer[] bytes) {
    this.chunk = chunk;
    this.tileColumns = tileColumns;
    shape = index.getChunkShape(chunk);
    scanners.clear();
    tileIndex = index;
    columnBytes = bytes;
    openColumns = new int[tileColumns.length];
    openCount = 0;
    codeSource = null;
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
    int pageLength = shape.getPageLength();
    for (int start = 0; start < shape.readingCount(); start += pageLength) {
      for (int position = 0; position < openCount; position++) {
        columns.get(position).advancePage();
      }
      for (int index = 0; index < scanners.size(); index++) {
        scanners.get(index).scanPage(start, Math.min(pageLength, shape.readingCount() - start));
        onStep.run();
      }
    }
    scanners.forEach(ChunkScanner::endChunk);
    scanners.clear();
    tileIndex = null;
    columnBytes = new ByteBuffer[0];
  }

  /** Discards the decoders that an idle thread should not keep. Call it between chunks. */
  public void trimDecoders() {
    while (estimateRetainedBytes() > MAX_IDLE_BYTES) {
      columns.removeLast();
      maxChunkLengths.removeLast();
      refinedColumns.clear(columns.size());
    }
  }

  long estimateRetainedBytes() {
    long byteCount = refinedColumns.cardinality() * ScanMemory.REFINEMENT_BYTES;
    for (int length : maxChunkLengths) {
      byteCount += ScanMemory.estimateDecoderBytes(length);
    }
    return byteCount;
  }

  ChunkShape getShape() {
    return shape;
  }

  /** Opens the column on first use: a coarse column may be there for a refined one alone. */
  PageColumn getColumn(int tileColumn) {
    for (int position = 0; position < openCount; position++) {
      if (openColumns[position] == tileColumn) {
        return columns.get(position);
      }
    }
    if (openCount == columns.size()) {
      columns.add(PageColumn.createDecoded());
      maxChunkLengths.add(0);
    }
    TileIndex index = Objects.requireNonNull(tileIndex);
    int keyColumn = index.findKeyColumn(chunk, tileColumn);
    int length =
        index.getLength(chunk, tileColumn)
            + (keyColumn == tileColumn ? 0 : index.getLength(chunk, keyColumn));
    if (length > maxChunkLengths.get(openCount)) {
      maxChunkLengths.set(openCount, length);
    }
    if (keyColumn != tileColumn && !TileIndex.isCoarse(tileColumn)) {
      refinedColumns.set(openCount);
    }
    PageColumn column = columns.get(openCount);
    openColumns[openCount++] = tileColumn;
    codeSource = column.openChunk(index, chunk, tileColumn, bytesGetter, codeSource);
    return column;
  }

  private ByteBuffer getBytes(int tileColumn) {
    for (int position = 0; position < tileColumns.length; position++) {
      if (tileColumns[position] == tileColumn) {
        return columnBytes[position];
      }
    }
    throw new IllegalArgumentException(
        "column " + tileColumn + " of chunk " + chunk + " was not read");
  }
}

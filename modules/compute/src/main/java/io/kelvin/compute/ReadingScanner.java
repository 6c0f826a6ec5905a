package io.kelvin.compute;

import io.kelvin.compute.StoredTileReader.ColumnChunk;
import io.kelvin.format.ColumnDecoder;
import io.kelvin.format.ReadingHasher;
import io.kelvin.format.TileIndex;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One pass over the readings of a stored tile that have valid coordinates, a chunk at a time. */
final class ReadingScanner {
  interface Visitor {
    void visitReading(double lat, double lon, double timeMillis, boolean isValid, long valueHash);
  }

  private final StoredTileReader reader;
  private final TileIndex index;
  private final List<Integer> variableColumns;
  private final @Nullable ReadingHasher hasher;
  private final Visitor visitor;
  private final ColumnDecoder decoder = new ColumnDecoder();
  private final double[] page = new double[ColumnDecoder.OUTPUT_LENGTH];
  private final double[][] coordinates =
      new double[TileIndex.TIME_COLUMN + 1][TileIndex.MAX_CHUNK_READINGS];

  /** The current chunk's coarse columns, if lat or lon is decoded together with one. */
  private final ByteBuffer[] coarseBytes = new ByteBuffer[2];

  private final boolean[] isValid = new boolean[TileIndex.MAX_CHUNK_READINGS];
  private final long[] valueHashes = new long[TileIndex.MAX_CHUNK_READINGS];
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private IntPredicate chunkFilter = _ -> true;
  private boolean hashesValues;

  /**
   * A reading is valid if one of {@code variableColumns} has a value, or if there are none. The
   * {@code hasher} receives the coordinates too.
   */
  ReadingScanner(
      StoredTileReader reader,
      TileIndex index,
      List<Integer> variableColumns,
      @Nullable ReadingHasher hasher,
      Visitor visitor) {
    this.reader = reader;
    this.index = index;
    this.variableColumns = variableColumns;
    this.hasher = hasher;
    this.visitor = visitor;
  }

  CompletableFuture<Void> scanTile() {
    scanChunk(0);
    return completion;
  }

  /** Scans only the chunks that pass {@code filter}, and hashes the variables' values too. */
  CompletableFuture<Void> scanValues(IntPredicate filter) {
    chunkFilter = filter;
    hashesValues = true;
    return scanTile();
  }

  private void scanChunk(int firstChunk) {
    int chunk = firstChunk;
    while (chunk < index.getChunkCount() && !chunkFilter.test(chunk)) {
      chunk++;
    }
    if (chunk == index.getChunkCount()) {
      completion.complete(null);
    } else {
      readChunk(chunk);
    }
  }

  private void readChunk(int chunk) {
    Arrays.fill(isValid, areAllValid(chunk));
    Arrays.fill(valueHashes, 0);
    readColumns(chunk, listColumns(chunk));
  }

  private boolean areAllValid(int chunk) {
    return variableColumns.isEmpty()
        || variableColumns.stream().anyMatch(column -> index.getMissingCount(chunk, column) == 0);
  }

  private List<Integer> listColumns(int chunk) {
    List<Integer> columns = new ArrayList<>();
    for (int column = TileIndex.LAT_COLUMN; column <= TileIndex.TIME_COLUMN; column++) {
      int keyColumn = index.findKeyColumn(chunk, column);
      if (keyColumn != column && !columns.contains(keyColumn)) {
        columns.add(keyColumn);
      }
      columns.add(column);
    }
    if (!areAllValid(chunk) || hashesValues) {
      variableColumns.stream()
          .filter(column -> index.getMissingCount(chunk, column) < index.getReadingCount(chunk))
          .forEach(columns::add);
    }
    return columns;
  }

  /**
   * Returns, lazily, the reads of {@code columns} of {@code chunk}, and then of the later chunks.
   */
  private Stream<ColumnChunk> streamReads(int chunk, List<Integer> columns) {
    return IntStream.range(chunk, index.getChunkCount())
        .filter(chunkFilter)
        .boxed()
        .flatMap(
            next ->
                (next == chunk ? columns : listColumns(next))
                    .stream().map(column -> new ColumnChunk(next, column)));
  }

  /** Starts each read from the last one's completion; a chain of futures could exceed the stack. */
  private void readColumns(int chunk, List<Integer> columns) {
    int column = columns.removeFirst();
    reader
        .readColumn(index, new ColumnChunk(chunk, column), streamReads(chunk, columns))
        .thenAcceptAsync(
            bytes -> {
              decodeColumn(chunk, column, bytes);
              if (columns.isEmpty()) {
                visitChunk(chunk);
                scanChunk(chunk + 1);
              } else {
                readColumns(chunk, columns);
              }
            },
            reader.getContext().tileExecutor())
        .exceptionally(
            failure -> {
              completion.completeExceptionally(failure);
              return null;
            });
  }

  private void decodeColumn(int chunk, int column, ByteBuffer bytes) {
    if (TileIndex.isCoarse(column)) {
      coarseBytes[column - TileIndex.COARSE_LAT_COLUMN] = bytes;
      return;
    }
    boolean isCoordinate = column <= TileIndex.TIME_COLUMN;
    decoder.open(
        index,
        chunk,
        column,
        needed -> needed == column ? bytes : coarseBytes[needed - TileIndex.COARSE_LAT_COLUMN]);
    long multiplier = 0x9e3779b97f4a7c15L * (2 * variableColumns.indexOf(column) + 1);
    int start = 0;
    for (int length = decoder.read(page); length > 0; length = decoder.read(page)) {
      if (isCoordinate) {
        System.arraycopy(page, 0, coordinates[column], start, length);
      } else {
        for (int i = 0; i < length; i++) {
          if (!Double.isNaN(page[i])) {
            isValid[start + i] = true;
            // A copy may store the values as float32.
            valueHashes[start + i] +=
                hashesValues ? (Float.floatToIntBits((float) page[i]) + 1L) * multiplier : 0;
          }
        }
      }
      start += length;
    }
    if (isCoordinate && hasher != null) {
      hasher.addColumn(chunk, column, coordinates[column], start);
    }
  }

  private void visitChunk(int chunk) {
    double[] lats = coordinates[TileIndex.LAT_COLUMN];
    double[] lons = coordinates[TileIndex.LON_COLUMN];
    double[] times = coordinates[TileIndex.TIME_COLUMN];
    for (int i = 0, count = index.getReadingCount(chunk); i < count; i++) {
      if (!Double.isNaN(lats[i] + lons[i] + times[i])) {
        visitor.visitReading(lats[i], lons[i], times[i], isValid[i], valueHashes[i]);
      }
    }
  }
}

package io.kelvin.compute;

import io.kelvin.compute.DecodedChunk.Variable;
import io.kelvin.compute.StoredTileReader.ColumnChunk;
import io.kelvin.format.TileIndex;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One pass over some columns of some chunks of a stored tile, in the order of the chunks. */
final class ReadingScanner {
  /**
   * What a scan decodes. A reading is valid if one of {@code variables} has a value, or if there
   * are none.
   *
   * @param coordinateCount how many of time, lat and lon, in that order
   * @param prefetchBytes limits the bytes of one request, unless a column chunk is longer
   */
  record Projection(
      int coordinateCount, List<Variable> variables, boolean hashesValues, long prefetchBytes) {
    static Projection ofCoordinates(int coordinateCount, long prefetchBytes) {
      return new Projection(coordinateCount, List.of(), false, prefetchBytes);
    }
  }

  /** {@code variableIndex} is negative for a coordinate. */
  private record PlannedRead(ColumnChunk columnChunk, int variableIndex) {}

  private static final List<Integer> COORDINATE_COLUMNS =
      List.of(TileIndex.TIME_COLUMN, TileIndex.LAT_COLUMN, TileIndex.LON_COLUMN);

  private static final int MAX_PLANNED_READ_COUNT = 4096;

  private final StoredTileReader reader;
  private final TileIndex index;
  private final Projection projection;
  private final BitSet chunks;
  private final DecodedChunk decoded;
  private final Consumer<DecodedChunk> consumer;
  private final Deque<PlannedRead> plannedReads = new ArrayDeque<>();
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private int lastPlannedChunk = -1;
  private int lastStartedChunk = -1;

  private ReadingScanner(
      StoredTileReader reader,
      Projection projection,
      BitSet chunks,
      DecodedChunk decoded,
      Consumer<DecodedChunk> consumer) {
    this.reader = reader;
    index = reader.getOutline().index();
    this.projection = projection;
    this.chunks = chunks;
    this.decoded = decoded;
    this.consumer = consumer;
  }

  /** The {@code consumer} can end the scan early by clearing {@code chunks}. */
  static CompletableFuture<Void> scanChunks(
      StoredTileReader reader,
      Projection projection,
      BitSet chunks,
      DecodedChunk decoded,
      Consumer<DecodedChunk> consumer) {
    ReadingScanner scanner = new ReadingScanner(reader, projection, chunks, decoded, consumer);
    scanner.readNextColumns();
    return scanner.completion;
  }

  /** Starts each read from the last one's completion; nested futures could exceed the stack. */
  private void readNextColumns() {
    for (int chunk = chunks.nextSetBit(lastPlannedChunk + 1);
        chunk >= 0 && plannedReads.size() < MAX_PLANNED_READ_COUNT;
        chunk = chunks.nextSetBit(chunk + 1)) {
      planChunk(chunk);
    }
    if (plannedReads.isEmpty() || chunks.isEmpty()) {
      completion.complete(null);
      return;
    }
    reader
        .readColumns(
            plannedReads.stream().map(PlannedRead::columnChunk).iterator(),
            projection.prefetchBytes())
        .thenAcceptAsync(
            columns -> {
              for (int i = 0; i < columns.size() && !chunks.isEmpty(); i++) {
                decodeColumn(plannedReads.removeFirst(), columns.get(i));
              }
              readNextColumns();
            },
            reader.getExecutor())
        .exceptionally(
            failure -> {
              completion.completeExceptionally(failure);
              return null;
            });
  }

  private void planChunk(int chunk) {
    lastPlannedChunk = chunk;
    List<Integer> columns = new ArrayList<>();
    for (int column : COORDINATE_COLUMNS.subList(0, projection.coordinateCount())) {
      int keyColumn = index.findKeyColumn(chunk, column);
      if (keyColumn != column && !columns.contains(keyColumn)) {
        columns.add(keyColumn);
      }
      columns.add(column);
    }
    columns.forEach(
        column -> plannedReads.add(new PlannedRead(new ColumnChunk(chunk, column), -1)));
    if (projection.hashesValues() || !areAllValid(chunk)) {
      for (int variableIndex = 0; variableIndex < projection.variables().size(); variableIndex++) {
        int column = projection.variables().get(variableIndex).column();
        if (index.getMissingCount(chunk, column) < index.getReadingCount(chunk)) {
          plannedReads.add(new PlannedRead(new ColumnChunk(chunk, column), variableIndex));
        }
      }
    }
  }

  private boolean areAllValid(int chunk) {
    return projection.variables().isEmpty()
        || projection.variables().stream()
            .anyMatch(variable -> index.getMissingCount(chunk, variable.column()) == 0);
  }

  private void decodeColumn(PlannedRead read, ByteBuffer bytes) {
    int chunk = read.columnChunk().chunk();
    if (chunk != lastStartedChunk) {
      lastStartedChunk = chunk;
      decoded.startChunk(index, chunk, areAllValid(chunk), projection.hashesValues());
    }
    if (read.variableIndex() < 0) {
      decoded.decodeCoordinate(index, read.columnChunk().column(), bytes);
    } else {
      Variable variable = projection.variables().get(read.variableIndex());
      decoded.decodeVariable(index, variable, read.variableIndex(), bytes);
    }
    if (plannedReads.isEmpty() || plannedReads.getFirst().columnChunk().chunk() != chunk) {
      consumer.accept(decoded);
    }
  }
}

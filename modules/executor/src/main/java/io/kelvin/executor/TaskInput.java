package io.kelvin.executor;

import io.kelvin.format.TileIndex;
import io.kelvin.protocol.proto.PartialRef;
import io.kelvin.protocol.proto.RunTask;
import io.kelvin.scan.BatchSink;
import io.kelvin.scan.ChunkScanner;
import io.kelvin.scan.TileScan;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The chunks and columns that one attempt at a task needs, and the byte ranges that hold them. */
final class TaskInput {
  private record Chunk(TileInput tile, TileScan scan, int chunk) {}

  private final QueryLayout layout;
  private final Map<Integer, PartialRef> bindings = new HashMap<>();
  private final List<Chunk> chunks = new ArrayList<>();
  private final List<TileRange> ranges;
  private final Set<Integer> remoteBlocks = new HashSet<>();
  private final boolean isEverySliceLocal;
  private long readingCount;
  private long remoteReadingCount;

  /** Each of {@code tiles} has its index. */
  TaskInput(QueryLayout layout, RunTask command, TaskTiles tiles) {
    this.layout = layout;
    command.getBindingsList().forEach(binding -> bindings.put(binding.getSlice(), binding));
    isEverySliceLocal =
        command.getSkippedSlicesCount() == 0
            && bindings.values().stream().allMatch(binding -> binding.getAddress().isEmpty());
    Map<TileInput, TileScan> scans = new HashMap<>();
    for (int range = 0; range < command.getBlobIdsCount(); range++) {
      TileInput tile = tiles.getTile(command.getBlobIds(range));
      TileScan scan = scans.computeIfAbsent(tile, _ -> layout.scanPlan().bind(tile.getIndex()));
      int firstChunk = command.getFirstChunks(range);
      for (int chunk = firstChunk; chunk < firstChunk + command.getChunkCounts(range); chunk++) {
        if (scan.isChunkNeeded(chunk) && reachesBoundSlice(tile.getIndex(), chunk)) {
          addChunk(tile, scan, chunk);
        }
      }
    }
    ranges = tiles.createRanges();
  }

  List<TileRange> getRanges() {
    return ranges;
  }

  long getReadingCount() {
    return readingCount;
  }

  /** Returns the memory for the tile bytes, and a bound on that for the contributions. */
  long getBufferBytes() {
    long outgoingBytes = remoteReadingCount * layout.accumulator().getRowBytes();
    if (OutgoingBlock.isCombinable(layout)) {
      outgoingBytes = Math.min(outgoingBytes, remoteBlocks.size() * layout.getBlockBytes());
    }
    // A contribution is copied once, into its payload.
    return ranges.stream().mapToLong(range -> range.length).sum() + 2 * outgoingBytes;
  }

  void scanChunks(BatchSink sink, Runnable afterChunk) {
    ChunkScanner scanner =
        Objects.requireNonNullElseGet(layout.idleScanners().poll(), layout.scanPlan()::newScanner);
    for (Chunk chunk : chunks) {
      int[] tileColumns = chunk.scan().getColumns(chunk.chunk());
      ByteBuffer[] columns = new ByteBuffer[tileColumns.length];
      for (int index = 0; index < columns.length; index++) {
        columns[index] = chunk.tile().getColumn(chunk.chunk(), tileColumns[index]);
      }
      scanner.scanChunk(chunk.scan(), chunk.chunk(), columns, sink);
      afterChunk.run();
    }
    layout.idleScanners().add(scanner);
  }

  private boolean reachesBoundSlice(TileIndex index, int chunk) {
    if (isEverySliceLocal) {
      return true;
    }
    List<Integer> blocks = new ArrayList<>();
    layout.blocks().forEachBlock(index.getBounds(chunk), blocks::add);
    boolean isBound = false;
    boolean isRemote = false;
    for (int block : blocks) {
      PartialRef binding = bindings.get(layout.getSlice(block));
      isBound |= binding != null;
      if (binding != null && !binding.getAddress().isEmpty()) {
        isRemote = true;
        remoteBlocks.add(block);
      }
    }
    remoteReadingCount += isRemote ? index.getReadingCount(chunk) : 0;
    return isBound;
  }

  private void addChunk(TileInput tile, TileScan scan, int chunk) {
    for (int column : scan.getColumns(chunk)) {
      tile.selectColumn(chunk, column);
    }
    chunks.add(new Chunk(tile, scan, chunk));
    readingCount += tile.getIndex().getReadingCount(chunk);
  }
}

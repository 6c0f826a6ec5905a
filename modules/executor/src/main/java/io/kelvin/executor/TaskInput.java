package io.kelvin.executor;

import io.kelvin.core.ScanMemory;
import io.kelvin.format.TileIndex;
import io.kelvin.protocol.proto.PartialRef;
import io.kelvin.protocol.proto.RunTask;
import io.kelvin.scan.TileScan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The chunks that one attempt at a task needs. */
final class TaskInput {
  /** A chunk's plan, its visit, and its columns' ranges. */
  private static final long CHUNK_BYTES = 320;

  private static final long CHUNK_BYTES_PER_COLUMN = 24;

  /** An {@link OutgoingBlock} with its smallest buffer, and its fragment. */
  private static final long OUTGOING_BLOCK_BYTES = 1280;

  /** A chunk of scattered points can reach millions of blocks, and this runs on the event loop. */
  private static final long MAX_VISITED_BLOCK_COUNT = 1 << 18;

  record Chunk(TileInput tile, TileScan scan, int index) {
    /** Returns the length of the columns that the scan reads. */
    long getByteCount() {
      return Arrays.stream(scan.getColumns(index))
          .mapToLong(column -> tile.getIndex().getLength(index, column))
          .sum();
    }
  }

  private final QueryLayout layout;
  private final Map<Integer, PartialRef> bindings = new HashMap<>();
  private final BitSet remoteBlocks = new BitSet();
  private final boolean isEverySliceLocal;
  private List<Chunk> chunks = List.of();
  private long readingCount;
  private long remoteReadingCount;
  private long visitedBlockCount;

  // Whether the chunk that is being examined reaches any slice with a binding, and a remote one.
  private boolean isChunkBound;
  private boolean isChunkRemote;

  /** Creates an input without chunks. */
  TaskInput(QueryLayout layout, RunTask command) {
    this.layout = layout;
    command.getBindingsList().forEach(binding -> bindings.put(binding.getSlice(), binding));
    isEverySliceLocal =
        command.getSkippedSlicesCount() == 0
            && bindings.values().stream().allMatch(binding -> binding.getAddress().isEmpty());
  }

  /** Selects all needed columns in {@code tiles}, each of which has its index. */
  TaskInput(QueryLayout layout, RunTask command, TaskTiles tiles) {
    this(layout, command);
    List<Chunk> neededChunks = new ArrayList<>();
    for (int range = 0; range < command.getBlobIdsCount(); range++) {
      neededChunks.addAll(
          findChunks(
              tiles.getTile(command.getBlobIds(range)),
              command.getFirstChunks(range),
              command.getChunkCounts(range)));
    }
    selectChunks(neededChunks);
  }

  /** Returns the heap that describing one chunk takes, whether or not it is needed. */
  static long estimateBytesPerChunk(QueryLayout layout) {
    return CHUNK_BYTES + CHUNK_BYTES_PER_COLUMN * layout.scanPlan().getColumnCount();
  }

  /** Returns the needed chunks of a range, and counts them in the readings and contributions. */
  List<Chunk> findChunks(TileInput tile, int firstChunk, int chunkCount) {
    TileScan scan = layout.scanPlan().bind(tile.getIndex());
    List<Chunk> neededChunks = new ArrayList<>();
    for (int chunk = firstChunk; chunk < firstChunk + chunkCount; chunk++) {
      if (scan.isChunkNeeded(chunk) && reachesBoundSlice(tile.getIndex(), chunk)) {
        neededChunks.add(new Chunk(tile, scan, chunk));
        readingCount += tile.getIndex().getReadingCount(chunk);
      }
    }
    return neededChunks;
  }

  /** Makes these the chunks of the next scan, and selects their columns in their tiles. */
  void selectChunks(List<Chunk> nextChunks) {
    chunks = nextChunks;
    for (Chunk chunk : chunks) {
      for (int column : chunk.scan().getColumns(chunk.index())) {
        chunk.tile().selectColumn(chunk.index(), column);
      }
    }
  }

  List<Chunk> getChunks() {
    return chunks;
  }

  long getReadingCount() {
    return readingCount;
  }

  /** Returns a bound on the memory for the contributions. */
  long getContributionBytes() {
    long blockCount = Math.min(remoteReadingCount, countRemoteBlocks());
    long outgoingBytes = remoteReadingCount * layout.accumulator().getRowBytes();
    if (OutgoingBlock.isCombinable(layout)) {
      outgoingBytes = Math.min(outgoingBytes, blockCount * layout.getBlockBytes());
    }
    // A contribution is copied once, into its payload.
    return 2 * outgoingBytes + blockCount * OUTGOING_BLOCK_BYTES;
  }

  /** Returns the bytes of scanners and decoders to charge for one scan of all {@code inputs}. */
  static long estimateScratchBytes(List<TaskInput> inputs) {
    long scannerBytes = 0;
    int queryColumnCount = 0;
    BitSet tileColumns = new BitSet();
    int maxLength = 0;
    for (TaskInput input : inputs) {
      scannerBytes += input.layout.scanPlan().estimateScannerBytes();
      queryColumnCount += input.layout.scanPlan().getColumnCount();
      for (Chunk chunk : input.chunks) {
        for (int column : chunk.scan().getColumns(chunk.index())) {
          tileColumns.set(column);
          maxLength = Math.max(maxLength, chunk.tile().getIndex().getLength(chunk.index(), column));
        }
      }
    }
    long decoderBytes =
        Math.min(queryColumnCount, tileColumns.cardinality())
            * ScanMemory.estimateDecoderBytes(maxLength);
    return Math.max(0, scannerBytes + decoderBytes - ScanMemory.UNCHARGED_BYTES);
  }

  private long countRemoteBlocks() {
    if (visitedBlockCount <= MAX_VISITED_BLOCK_COUNT) {
      return remoteBlocks.cardinality();
    }
    int[] starts = layout.sliceStarts();
    return bindings.values().stream()
        .filter(binding -> !binding.getAddress().isEmpty())
        .mapToLong(binding -> starts[binding.getSlice() + 1] - starts[binding.getSlice()])
        .sum();
  }

  /** Past {@link #MAX_VISITED_BLOCK_COUNT}, it assumes that the chunk reaches every slice. */
  private boolean reachesBoundSlice(TileIndex index, int chunk) {
    if (isEverySliceLocal) {
      return true;
    }
    boolean isAssumed = visitedBlockCount > MAX_VISITED_BLOCK_COUNT;
    isChunkBound = isAssumed;
    isChunkRemote = isAssumed && countRemoteBlocks() > 0;
    if (!isAssumed) {
      layout.blocks().forEachBlock(index.getBounds(chunk), this::visitBlock);
    }
    remoteReadingCount += isChunkRemote ? index.getReadingCount(chunk) : 0;
    return isChunkBound;
  }

  private void visitBlock(int block) {
    visitedBlockCount++;
    PartialRef binding = bindings.get(layout.getSlice(block));
    isChunkBound |= binding != null;
    if (binding != null && !binding.getAddress().isEmpty()) {
      isChunkRemote = true;
      remoteBlocks.set(block);
    }
  }
}

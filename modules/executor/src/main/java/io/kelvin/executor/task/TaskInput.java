package io.kelvin.executor.task;

import io.kelvin.core.ScanMemory;
import io.kelvin.executor.partial.PartialTable;
import io.kelvin.executor.partial.QueryLayout;
import io.kelvin.executor.read.ColumnSelection;
import io.kelvin.format.TileIndex;
import io.kelvin.protocol.proto.PartialRef;
import io.kelvin.protocol.proto.RunTask;
import io.kelvin.scan.ScanPlan;
import io.kelvin.scan.TileScan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The chunks that one attempt at a task needs, and the memory that their scan takes. */
final class TaskInput {
  /** An {@link OutgoingBlock} with its smallest buffer, and its fragment. */
  static final long OUTGOING_BLOCK_BYTES = 1280;

  /** A chunk of scattered points can reach millions of blocks, and this runs on the event loop. */
  private static final long MAX_VISITED_BLOCK_COUNT = 1 << 18;

  /** In a segment, {@code tile} is the view that has the chunk's packing. */
  record Chunk(long blobId, TileIndex tile, TileScan scan, int index) {
    /** Returns the length of the columns that the scan reads. */
    long getByteCount() {
      return Arrays.stream(scan.getColumns(index))
          .mapToLong(column -> tile.getLength(index, column))
          .sum();
    }
  }

  private final QueryLayout layout;
  private final PartialTable partials;
  private final boolean stopsEarly;
  private final ScanPlan plan;
  private final MemberFilter members;
  private final int task;

  /** The size for which the planner cuts a task whose rows have no bound. */
  private final long plannedContributionBytes;

  /** What the contributions took in an earlier scan that exceeded its estimate, or 0. */
  private final long measuredContributionBytes;

  private final Map<Integer, PartialRef> bindings = new HashMap<>();
  private final BitSet remoteBlocks = new BitSet();
  private final boolean isEverySliceLocal;
  private List<Chunk> chunks = List.of();
  private ColumnSelection selection = ColumnSelection.EMPTY;
  private long readingCount;
  private long remoteReadingCount;
  private long visitedBlockCount;

  // The columns of the selected chunks, and the greatest length among them.
  private final BitSet tileColumns = new BitSet();
  private int maxColumnLength;

  // Whether the chunk that is being examined reaches any slice with a binding, and a remote one.
  private boolean isChunkBound;
  private boolean isChunkRemote;

  /** Creates an input without chunks. */
  TaskInput(TaskRun run) {
    layout = run.session.layout;
    partials = run.session.partials;
    stopsEarly = layout.query().keepsOnlyLatestReadings();
    plan = run.getScanPlan();
    members = new MemberFilter(run.session.request, run.command);
    task = run.command.getTask();
    plannedContributionBytes = run.session.resources.receivePool().getCapacityBytes();
    measuredContributionBytes = run.getMeasuredContributionBytes();
    run.command.getBindingsList().forEach(binding -> bindings.put(binding.getSlice(), binding));
    isEverySliceLocal =
        // With footprints, the chunks' other slices can belong to other tasks.
        !layout.query().grid().hasFootprints()
            && run.command.getSkippedSlicesCount() == 0
            && bindings.values().stream().allMatch(binding -> binding.getAddress().isEmpty());
  }

  /**
   * Returns the needed chunks of {@code ranges}, and counts them in the readings and contributions.
   *
   * @param indexes the index of each of their tiles, by blob id
   */
  List<Chunk> findChunks(RunTask ranges, Map<Long, TileIndex> indexes) {
    IdentityHashMap<TileIndex, TileScan> scansByView = new IdentityHashMap<>();
    List<Chunk> neededChunks = new ArrayList<>();
    for (int range = 0; range < ranges.getBlobIdsCount(); range++) {
      long blobId = ranges.getBlobIds(range);
      TileIndex file = Objects.requireNonNull(indexes.get(blobId));
      int firstChunk = ranges.getFirstChunks(range);
      for (int chunk = firstChunk; chunk < firstChunk + ranges.getChunkCounts(range); chunk++) {
        if (file.isSegment() && !members.containsMember(blobId, file.getMemberVersion(chunk))) {
          continue;
        }
        TileIndex tile = file.findView(chunk);
        TileScan scan = scansByView.computeIfAbsent(tile, plan::bind);
        if (scan.isChunkNeeded(chunk)
            && !(stopsEarly && partials.isSuperseded(tile.getBounds(chunk)))
            && reachesBoundSlice(tile, chunk)) {
          neededChunks.add(new Chunk(blobId, tile, scan, chunk));
          readingCount += tile.getReadingCount(chunk);
        }
      }
    }
    return neededChunks;
  }

  /** Makes these the chunks of the next scan. */
  void selectChunks(List<Chunk> nextChunks) {
    chunks = nextChunks;
    tileColumns.clear();
    maxColumnLength = 0;
    ColumnSelection.Builder columns = new ColumnSelection.Builder();
    for (Chunk chunk : chunks) {
      int index = chunk.index();
      for (int column : chunk.scan().getColumns(index)) {
        columns.addColumn(
            chunk.blobId(),
            chunk.tile(),
            index,
            column,
            chunk.scan().getBucketFilter(index, column));
        tileColumns.set(column);
        maxColumnLength = Math.max(maxColumnLength, chunk.tile().getLength(index, column));
      }
    }
    selection = columns.build();
  }

  ColumnSelection getSelection() {
    return selection;
  }

  List<Chunk> getChunks() {
    return chunks;
  }

  long getReadingCount() {
    return readingCount;
  }

  /** Returns the memory for the contributions. {@link ContributionBudget} charges any excess. */
  long getContributionBytes() {
    boolean hasFootprints = layout.query().grid().hasFootprints();
    long blockCount =
        hasFootprints ? countRemoteBlocks() : Math.min(remoteReadingCount, countRemoteBlocks());
    long outgoingBytes = remoteReadingCount * layout.accumulator().getRowBytes();
    if (OutgoingBlock.isCombinable(layout)) {
      long blockBytes = blockCount * layout.getBlockBytes();
      outgoingBytes = hasFootprints ? blockBytes : Math.min(outgoingBytes, blockBytes);
    } else if (OutgoingBlock.hasUnboundedRows(layout) && remoteReadingCount > 0) {
      outgoingBytes = plannedContributionBytes;
    }
    // A contribution is copied once, into its payload.
    return Math.max(
        measuredContributionBytes, 2 * outgoingBytes + blockCount * OUTGOING_BLOCK_BYTES);
  }

  /**
   * Returns what one scan of all {@code inputs} takes of the task pool, beside the tiles' bytes.
   */
  static long estimateScanBytes(List<TaskInput> inputs) {
    return inputs.stream().mapToLong(TaskInput::getContributionBytes).sum()
        + estimateScratchBytes(inputs);
  }

  /** The tasks of one plan share a scanner, unless they are attempts at one task. */
  private static long estimateScratchBytes(List<TaskInput> inputs) {
    Map<ScanPlan, Set<Integer>> tasksByPlan = new HashMap<>();
    long scannerBytes = 0;
    int queryColumnCount = 0;
    BitSet tileColumns = new BitSet();
    int maxLength = 0;
    for (TaskInput input : inputs) {
      Set<Integer> tasks = tasksByPlan.computeIfAbsent(input.plan, _ -> new HashSet<>());
      if (!tasks.add(input.task) || tasks.size() == 1) {
        scannerBytes += input.plan.estimateScannerBytes();
        queryColumnCount += ScanMemory.countDecoders(input.plan.getColumnCount());
      }
      tileColumns.or(input.tileColumns);
      maxLength = Math.max(maxLength, input.maxColumnLength);
    }
    long decoderBytes =
        ScanMemory.estimateDecodersBytes(
            Math.min(queryColumnCount, tileColumns.cardinality()), maxLength);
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

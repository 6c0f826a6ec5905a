package io.kelvin.executor;

import io.kelvin.protocol.MemoryBudget;
import io.kelvin.protocol.proto.RunTask;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Runs a task whose indexes or input exceed their pool. It loads the indexes of one group of chunk
 * ranges at a time, and reads and scans each group in parts.
 *
 * <p>A later part can be unreadable, so no part changes a partial: the readings for this node are
 * collected as a contribution too. It takes over half of the task pool, so a node runs one at a
 * time. Confined to the event loop.
 */
final class MultipartScan {
  /** Some chunks of the command's range whose replicas start at {@code replicaPosition}. */
  private record ChunkRange(int range, int replicaPosition, int firstChunk, int chunkCount) {}

  private record Group(List<ChunkRange> ranges, long metadataBytes) {}

  /** The node's accumulator memory lacks what the scan needs beyond its buffers. */
  static final class MemoryUnavailableException extends RuntimeException {
    private static final long serialVersionUID = 1;
    final long missingBytes;

    MemoryUnavailableException(long missingBytes) {
      super(null, null, false, false);
      this.missingBytes = missingBytes;
    }
  }

  private final TaskRun run;
  private final QuerySession session;
  private final ExecutorResources resources;
  private final RunTask command;
  private final MemoryBudget budget;
  private final ReplicaReader.Reads reads;
  private final TaskInput input;
  private final TaskScan scan;
  private final Queue<Group> groups = new ArrayDeque<>();
  private final Queue<TaskInput.Chunk> unscannedChunks = new ArrayDeque<>();
  private final long maxMetadataBytes;
  private final long indexPoolBytes;
  private TaskTiles tiles;
  private long borrowedBytes;

  MultipartScan(TaskRun run) {
    this.run = run;
    session = run.session;
    resources = session.resources;
    run.bindAllAsRemote();
    command = run.command;
    budget = new MemoryBudget(resources.context().node().getMemoryBudgetBytes());
    reads = session.createReads();
    input = new TaskInput(session.layout, command);
    scan = new TaskScan(run, input, List.of());
    tiles = new TaskTiles(resources);
    cutGroups(resources.indexPool().getCapacityBytes() / 4);
    maxMetadataBytes = groups.stream().mapToLong(Group::metadataBytes).max().orElse(0);
    indexPoolBytes = Math.min(maxMetadataBytes, resources.indexPool().getCapacityBytes());
  }

  /** Completes once the attempt has ended, or has been queued again. */
  CompletableFuture<Void> run() {
    return resources
        .indexPool()
        .runWithBytes(
            session.flow,
            indexPoolBytes,
            () ->
                resources
                    .taskPool()
                    .runWithBytes(session.flow, budget.getMultipartPoolBytes(), this::scanTask));
  }

  private CompletableFuture<Void> scanTask() {
    scheduleStep();
    return run.finishAfter(scan.getOutcome())
        .whenComplete((_, _) -> session.partials.getAccount().release(borrowedBytes));
  }

  private void scheduleStep() {
    CompletableFuture.completedFuture(this)
        .thenComposeAsync(MultipartScan::runStep, resources.context().loop())
        .whenComplete(
            (isLast, failure) -> {
              reads.close();
              if (failure == null && !isLast) {
                scheduleStep();
                return;
              }
              scan.closeRouter();
              run.stats.setBytesRead(run.stats.getBytesRead() + reads.getByteCount());
              scan.end(failure);
            });
  }

  /** Returns whether it was the last step, which creates the contributions. */
  private CompletableFuture<Boolean> runStep() {
    session.checkOpen();
    tiles.clearSelection();
    input.selectChunks(List.of());
    if (scan.hasFailed() || (unscannedChunks.isEmpty() && groups.isEmpty())) {
      return resources
          .workers()
          .submitScan(session.flow, () -> SharedScan.scanTasks(List.of(scan), resources))
          .thenApply(_ -> true);
    }
    return unscannedChunks.isEmpty() ? loadGroup(groups.remove()) : scanPart();
  }

  private CompletableFuture<Boolean> loadGroup(Group group) {
    borrowExcess(input.getContributionBytes());
    TaskTiles groupTiles = new TaskTiles(resources);
    tiles = groupTiles;
    group.ranges().forEach(range -> tiles.addTile(command, range.range(), range.replicaPosition()));
    return groupTiles
        .loadIndexes(reads, session.minCacheSequence)
        .thenApply(
            _ -> {
              for (ChunkRange range : group.ranges()) {
                TileInput tile = groupTiles.getTile(command.getBlobIds(range.range()));
                unscannedChunks.addAll(
                    input.findChunks(tile, range.firstChunk(), range.chunkCount()));
              }
              return false;
            });
  }

  private CompletableFuture<Boolean> scanPart() {
    List<TaskInput.Chunk> chunks = new ArrayList<>();
    long freeBytes = budget.getTaskPoolBytes() / 8;
    while (!unscannedChunks.isEmpty()) {
      freeBytes -= unscannedChunks.element().getByteCount();
      if (freeBytes < 0 && !chunks.isEmpty()) {
        break;
      }
      chunks.add(unscannedChunks.remove());
    }
    input.selectChunks(chunks);
    List<TileRange> ranges = tiles.createRanges();
    borrowExcess(ScanJob.estimateBufferBytes(ranges, List.of(input)));
    return reads
        .readRanges(ranges)
        .thenCompose(
            _ ->
                resources
                    .workers()
                    .submitScan(session.flow, () -> SharedScan.scanPart(List.of(scan), resources)))
        .thenApply(
            nanos -> {
              run.stats.setScanNanos(run.stats.getScanNanos() + nanos);
              return false;
            });
  }

  /** Takes from the accumulator memory what the pools and the query's reservation do not cover. */
  private void borrowExcess(long bufferBytes) {
    long excessBytes =
        (maxMetadataBytes - indexPoolBytes)
            + (bufferBytes - budget.getMultipartPoolBytes())
            - MemoryBudget.MULTIPART_HEAP_BYTES
            - session.request.getScanExcessBytes();
    if (excessBytes > borrowedBytes) {
      if (!session.partials.getAccount().tryReserveAnyFree(excessBytes - borrowedBytes)) {
        throw new MemoryUnavailableException(excessBytes);
      }
      borrowedBytes = excessBytes;
    }
  }

  /** A group exceeds {@code maxBytes} only if it has one range. */
  private void cutGroups(long maxBytes) {
    long bytesPerChunk = TaskInput.estimateBytesPerChunk(session.layout);
    int maxChunkCount = Math.clamp(maxBytes / 2 / bytesPerChunk, 1, Integer.MAX_VALUE);
    List<ChunkRange> ranges = new ArrayList<>();
    long groupBytes = 0;
    for (int range = 0, position = 0; range < command.getBlobIdsCount(); range++) {
      int endChunk = command.getFirstChunks(range) + command.getChunkCounts(range);
      for (int chunk = command.getFirstChunks(range), count; chunk < endChunk; chunk += count) {
        count = Math.min(maxChunkCount, endChunk - chunk);
        long bytes =
            TaskTiles.estimateTileBytes(command.getIndexLengths(range)) + count * bytesPerChunk;
        if (!ranges.isEmpty() && groupBytes + bytes > maxBytes) {
          groups.add(new Group(ranges, groupBytes));
          ranges = new ArrayList<>();
          groupBytes = 0;
        }
        ranges.add(new ChunkRange(range, position, chunk, count));
        groupBytes += bytes;
      }
      position += command.getReplicaCounts(range);
    }
    groups.add(new Group(ranges, groupBytes));
  }
}

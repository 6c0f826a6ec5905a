package io.kelvin.executor.task;

import io.kelvin.executor.read.ChunkLease;
import io.kelvin.executor.read.ColumnSelection;
import io.kelvin.executor.session.ExecutorResources;
import io.kelvin.executor.session.QuerySession;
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
  /** Some of the command's chunks, as the ranges of a task without bindings. */
  private record Group(RunTask ranges, long metadataBytes) {}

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
  private final TaskInput input;
  private final TaskScan scan;
  private final Queue<Group> groups = new ArrayDeque<>();
  private final Queue<TaskInput.Chunk> unscannedChunks = new ArrayDeque<>();
  private final long maxMetadataBytes;
  private final long indexPoolBytes;

  /** The reads of the current group. */
  private ChunkLease lease;

  private long borrowedBytes;

  MultipartScan(TaskRun run) {
    this.run = run;
    session = run.session;
    resources = session.resources;
    run.bindAllAsRemote();
    command = run.command;
    budget = new MemoryBudget(resources.context().node().getMemoryBudgetBytes());
    lease = run.openLease(session.cacheAccess);
    input = new TaskInput(run);
    scan = new TaskScan(run, input, List.of());
    cutGroups(resources.indexPool().getCapacityBytes() / 4);
    maxMetadataBytes = groups.stream().mapToLong(Group::metadataBytes).max().orElse(0);
    indexPoolBytes = Math.min(maxMetadataBytes, resources.indexPool().getCapacityBytes());
  }

  /** Completes once the attempt has ended, or has been queued again. */
  CompletableFuture<Void> run() {
    return resources
        .indexPool()
        .runWithBytes(
            run.getDeadlineMillis(),
            indexPoolBytes,
            () ->
                resources
                    .taskPool()
                    .runWithBytes(
                        run.getDeadlineMillis(), budget.getMultipartPoolBytes(), this::scanTask));
  }

  private CompletableFuture<Void> scanTask() {
    session.runIfClosedDuring(scan.getOutcome(), () -> lease.cancelReads());
    scheduleStep();
    return run.finishAfter(scan.getOutcome())
        .whenComplete((_, _) -> session.partials.getAccount().release(borrowedBytes));
  }

  private void scheduleStep() {
    CompletableFuture.completedFuture(this)
        .thenComposeAsync(MultipartScan::runStep, resources.context().loop())
        .whenComplete(
            (isLast, failure) -> {
              lease.close();
              if (failure == null && !isLast) {
                scheduleStep();
                return;
              }
              scan.closeRouter();
              recordStorageBytes();
              scan.end(failure);
            });
  }

  /** Returns whether it was the last step, which creates the contributions. */
  private CompletableFuture<Boolean> runStep() {
    session.checkOpen();
    input.selectChunks(List.of());
    if (!scan.isActive() || (unscannedChunks.isEmpty() && groups.isEmpty())) {
      return resources.workers().submitScan(session.priority, this::finishScan);
    }
    return unscannedChunks.isEmpty() ? loadGroup(groups.remove()) : scanPart();
  }

  private boolean finishScan() {
    scan.finishChunks();
    return true;
  }

  private CompletableFuture<Boolean> loadGroup(Group group) {
    borrowExcess(input.getContributionBytes());
    recordStorageBytes();
    lease = run.openLease(session.cacheAccess);
    return lease
        .readIndexes(List.of(group.ranges()))
        .thenApply(
            indexes -> {
              recordCachedBytes(group.ranges(), ColumnSelection.EMPTY);
              unscannedChunks.addAll(input.findChunks(group.ranges(), indexes));
              return false;
            });
  }

  private CompletableFuture<Boolean> scanPart() {
    List<TaskInput.Chunk> chunks = new ArrayList<>();
    long freeBytes = getMaxPartBytes();
    while (!unscannedChunks.isEmpty()) {
      freeBytes -= unscannedChunks.element().getByteCount();
      if (freeBytes < 0 && !chunks.isEmpty()) {
        break;
      }
      chunks.add(unscannedChunks.remove());
    }
    input.selectChunks(chunks);
    ColumnSelection selection = input.getSelection();
    borrowExcess(lease.estimateBytes(selection) + TaskInput.estimateScanBytes(List.of(input)));
    return lease
        .readColumns(selection)
        .thenCompose(
            columns -> {
              recordCachedBytes(RunTask.getDefaultInstance(), selection);
              return resources
                  .workers()
                  .submitScan(
                      session.priority,
                      () -> SharedScan.scanPart(List.of(scan), columns, resources));
            })
        .thenApply(
            nanos -> {
              run.stats.setScanNanos(run.stats.getScanNanos() + nanos);
              return false;
            });
  }

  /** Each part costs a disk a seek per column, so it takes half of what the contributions leave. */
  private long getMaxPartBytes() {
    return Math.max(
        budget.getTaskPoolBytes() / 8,
        (budget.getMultipartPoolBytes() - input.getContributionBytes()) / 2);
  }

  /** Is called once per lease, after its last read. */
  private void recordStorageBytes() {
    run.stats.setBytesRead(run.stats.getBytesRead() + lease.getStorageBytes());
  }

  private void recordCachedBytes(RunTask indexedRanges, ColumnSelection selection) {
    run.stats.setBytesCached(
        run.stats.getBytesCached() + lease.measureDemand(indexedRanges, selection).cachedBytes());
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
    long bytesPerChunk = MetadataSize.estimateBytesPerChunk(run);
    int maxChunkCount = Math.clamp(maxBytes / 2 / bytesPerChunk, 1, Integer.MAX_VALUE);
    RunTask.Builder ranges = RunTask.newBuilder();
    long groupBytes = 0;
    for (int range = 0, position = 0; range < command.getBlobIdsCount(); range++) {
      List<Integer> replicas =
          command.getReplicasList().subList(position, position + command.getReplicaCounts(range));
      int endChunk = command.getFirstChunks(range) + command.getChunkCounts(range);
      for (int chunk = command.getFirstChunks(range), count; chunk < endChunk; chunk += count) {
        count = Math.min(maxChunkCount, endChunk - chunk);
        long bytes =
            MetadataSize.estimateTileBytes(command.getIndexLengths(range)) + count * bytesPerChunk;
        if (groupBytes > 0 && groupBytes + bytes > maxBytes) {
          groups.add(createGroup(ranges, groupBytes));
          ranges.clear();
          groupBytes = 0;
        }
        ranges
            .addBlobIds(command.getBlobIds(range))
            .addIndexLengths(command.getIndexLengths(range))
            .addFirstChunks(chunk)
            .addChunkCounts(count)
            .addReplicaCounts(replicas.size())
            .addAllReplicas(replicas);
        groupBytes += bytes;
      }
      position += replicas.size();
    }
    groups.add(createGroup(ranges, groupBytes));
  }

  private Group createGroup(RunTask.Builder ranges, long metadataBytes) {
    return new Group(
        ranges.addAllStorageAddresses(command.getStorageAddressesList()).build(), metadataBytes);
  }
}

package io.kelvin.executor.task;

import io.kelvin.executor.read.ChunkLease;
import io.kelvin.executor.read.ChunkSource;
import io.kelvin.executor.read.ColumnChunks;
import io.kelvin.executor.read.ColumnSelection;
import io.kelvin.executor.read.DenseBucketsException;
import io.kelvin.executor.read.UpcomingReads;
import io.kelvin.executor.schedule.TaskScheduler;
import io.kelvin.executor.session.ExecutorResources;
import io.kelvin.format.TileIndex;
import io.kelvin.protocol.proto.WorkStats;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Reads the input of one task, or of several that overlap, and scans it once for all of them.
 *
 * <p>It reads and verifies everything before it changes a partial, so that no failure of another
 * node can leave a partial with part of a task. Each task succeeds or fails by itself. Confined to
 * the event loop.
 */
public final class ScanJob implements TaskScheduler.Job<TaskRun> {
  private final List<TaskRun> runs;
  private final ExecutorResources resources;
  private final TaskRun firstRun;
  private final ChunkSource.CacheAccess cacheAccess;
  private final long startNanos;
  private ChunkLease lease;

  /** The input of each run, once the indexes have been read. */
  private final List<TaskInput> inputs = new ArrayList<>();

  private Runnable onCached = () -> {};

  /** The latest read of column chunks. */
  private CompletableFuture<?> columnRead = CompletableFuture.completedFuture(null);

  private boolean isRequeued;

  /** Completes when the job needs its scheduler slot no more. */
  private final CompletableFuture<Boolean> slot = new CompletableFuture<>();

  /** The first of {@code runs} has the earliest deadline. */
  public ScanJob(List<TaskRun> runs) {
    this.runs = runs;
    firstRun = runs.getFirst();
    resources = firstRun.session.resources;
    cacheAccess =
        runs.stream()
            .map(run -> run.session.cacheAccess)
            .reduce(ChunkSource.CacheAccess::intersect)
            .orElseThrow();
    lease = firstRun.openLease(cacheAccess);
    startNanos = resources.getNanos();
  }

  @Override
  public boolean canCacheInput(TaskRun task) {
    if (!lease.usesDiskCache()
        || !task.session.cacheAccess.usesDisk()
        || !task.mayShareWith(firstRun)) {
      return false;
    }
    return runs.stream().anyMatch(task::overlaps);
  }

  @Override
  public CompletableFuture<?> run(Supplier<List<TaskRun>> followers, Runnable onCached) {
    this.onCached = onCached;
    lease.setUpcomingReads(() -> describeReads(followers.get()));
    runs.forEach(TaskRun::recordStart);
    runs.forEach(run -> run.session.runIfClosedDuring(slot, this::cancelUnneededReads));
    CompletableFuture.completedFuture(runs)
        .thenCompose(_ -> readIndexes())
        .thenCompose(isScanned -> isScanned ? CompletableFuture.completedFuture(null) : divideJob())
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                failRuns(failure);
              }
              endReading();
            });
    return slot;
  }

  @Override
  public void requeueIfReading() {
    if (!columnRead.isDone()) {
      isRequeued = true;
      lease.cancelReads();
    }
  }

  private static UpcomingReads describeReads(List<TaskRun> tasks) {
    return (blobId, index, chunk, column) -> {
      for (TaskRun task : tasks) {
        if (task.needsColumn(blobId, index, chunk, column)) {
          return true;
        }
      }
      return false;
    };
  }

  /** Goes on to the scan. Returns false, with nothing scanned, if the job exceeds a pool. */
  private CompletableFuture<Boolean> readIndexes() {
    MetadataSize size = MetadataSize.estimate(runs, cacheAccess.minIndexSequence());
    if (size.getTotalBytes() > resources.indexPool().getCapacityBytes()) {
      return CompletableFuture.completedFuture(false);
    }
    return resources
        .indexPool()
        .runWithBytes(
            firstRun.getDeadlineMillis(),
            size.privateBytes(),
            size.sharedIndexes(),
            () -> {
              checkAnyOpen();
              return lease
                  .readIndexes(runs.stream().map(run -> run.command).toList())
                  .thenCompose(this::readInputs);
            });
  }

  /** Fails only if no task has been scanned. Returns false if the input exceeds the task pool. */
  private CompletableFuture<Boolean> readInputs(Map<Long, TileIndex> indexes) {
    for (TaskRun run : runs) {
      TaskInput input = new TaskInput(run);
      input.selectChunks(input.findChunks(run.command, indexes));
      inputs.add(input);
    }
    ColumnSelection selection =
        ColumnSelection.computeUnion(inputs.stream().map(TaskInput::getSelection).toList());
    if (runs.stream().noneMatch(run -> run.session.hasDenseBuckets)) {
      lease.expectSparseBuckets();
    }
    long bufferBytes = lease.estimateBytes(selection) + TaskInput.estimateScanBytes(inputs);
    if (bufferBytes > resources.taskPool().getCapacityBytes()) {
      return CompletableFuture.completedFuture(false);
    }
    CompletableFuture<Void> prefetch = CompletableFuture.completedFuture(null);
    if (bufferBytes <= resources.chunkSource().getPrefetchBytes()) {
      checkAnyOpen();
      prefetch = lease.prefetchColumns(selection);
      columnRead = prefetch;
      // A follower's requests now join this job's in the disks' queues.
      onCached.run();
    }
    return prefetch
        .thenCompose(
            _ ->
                isRequeued
                    ? CompletableFuture.failedFuture(new CancellationException())
                    : resources
                        .taskPool()
                        .runWithBytes(
                            firstRun.getDeadlineMillis(),
                            bufferBytes,
                            () -> {
                              checkAnyOpen();
                              CompletableFuture<ColumnChunks> read = lease.readColumns(selection);
                              columnRead = read;
                              return read.thenCompose(this::scanInputs);
                            }))
        .thenApply(_ -> true);
  }

  /** The planner sizes a task by the dataset's means, and does not know which tasks share a job. */
  private CompletableFuture<Void> divideJob() {
    if (runs.size() > 1) {
      enqueueSeparately();
      return CompletableFuture.completedFuture(null);
    }
    recordReads();
    // The job's indexes are no longer charged to the index pool.
    inputs.clear();
    lease.close();
    lease = firstRun.openLease(cacheAccess);
    onCached.run();
    return new MultipartScan(firstRun).run();
  }

  private void cancelUnneededReads() {
    if (runs.stream().noneMatch(run -> run.session.isOpen())) {
      lease.cancelReads();
    }
  }

  private void checkAnyOpen() {
    if (runs.stream().noneMatch(run -> run.session.isOpen())) {
      firstRun.session.checkOpen();
    }
  }

  /**
   * A task whose partials are not ready is scanned later, alone. Otherwise jobs could hold one
   * query's partials while they wait for another's, and deadlock.
   */
  private CompletableFuture<Void> scanInputs(ColumnChunks columns) {
    // The cache can complete a read whose withdrawal came too late.
    isRequeued = false;
    recordReads();
    runs.forEach(run -> resources.speedMeter().recordReads(run.stats));
    List<TaskScan> readyScans = new ArrayList<>();
    List<CompletableFuture<?>> scanEnds = new ArrayList<>();
    List<CompletableFuture<?>> runEnds = new ArrayList<>();
    for (int index = 0; index < runs.size(); index++) {
      TaskRun run = runs.get(index);
      TaskInput input = inputs.get(index);
      CompletableFuture<TaskScan> preparation =
          run.beginWrite().thenApply(writable -> new TaskScan(run, input, writable));
      if (preparation.state() == CompletableFuture.State.SUCCESS) {
        readyScans.add(preparation.resultNow());
      } else {
        preparation.thenAccept(scan -> submitScans(List.of(scan), columns));
      }
      CompletableFuture<TaskScan.Outcome> outcome = preparation.thenCompose(TaskScan::getOutcome);
      scanEnds.add(outcome);
      runEnds.add(run.finishAfter(outcome));
    }
    if (!readyScans.isEmpty()) {
      submitScans(readyScans, columns);
    }
    // Followers must not wait for a stalled disk beyond the scans' end, which may depend on them.
    if (readyScans.size() < runs.size()) {
      onCached.run();
    } else {
      lease.getCacheWrites().thenRun(onCached);
    }
    CompletableFuture.allOf(scanEnds.toArray(CompletableFuture[]::new))
        .whenComplete((_, _) -> endReading());
    return CompletableFuture.allOf(runEnds.toArray(CompletableFuture[]::new));
  }

  private void submitScans(List<TaskScan> scans, ColumnChunks columns) {
    resources
        .workers()
        .submitScan(
            firstRun.session.priority, () -> SharedScan.scanTasks(scans, columns, resources))
        .whenComplete(
            (nanos, failure) -> {
              for (TaskScan scan : scans) {
                scan.run.stats.setScanNanos(failure == null ? nanos / scans.size() : 0);
                scan.end(failure);
              }
              // The times of a shared job say nothing about one query's cost.
              TaskRun run = scans.getFirst().run;
              if (runs.size() == 1 && run.stats.getReadingsScanned() > 0) {
                resources
                    .speedMeter()
                    .recordTask(
                        run.session.layout.queryId(),
                        run.session.request.getCostPerReading(),
                        run.stats);
              }
            });
  }

  /** Divides the bytes from storage by the tasks' demands, so that the queries' totals add up. */
  private void recordReads() {
    List<ChunkLease.Demand> demands = new ArrayList<>();
    for (int index = 0; index < runs.size(); index++) {
      ColumnSelection selection =
          index < inputs.size() ? inputs.get(index).getSelection() : ColumnSelection.EMPTY;
      demands.add(lease.measureDemand(runs.get(index).command, selection));
    }
    long uncachedBytes = demands.stream().mapToLong(ChunkLease.Demand::uncachedBytes).sum();
    double paidFraction = (double) lease.getStorageBytes() / (double) Math.max(1, uncachedBytes);
    for (int index = 0; index < runs.size(); index++) {
      ChunkLease.Demand demand = demands.get(index);
      long readBytes = Math.round(paidFraction * (double) demand.uncachedBytes());
      long sharedBytes = runs.size() == 1 ? 0 : Math.max(0, demand.uncachedBytes() - readBytes);
      WorkStats.Builder stats = runs.get(index).stats;
      stats
          .setBytesRead(stats.getBytesRead() + readBytes)
          .setBytesCached(demand.cachedBytes())
          .setBytesShared(sharedBytes)
          .setReadNanos(resources.getNanos() - startNanos);
    }
  }

  /** The failure of a shared job may concern only some of its tasks, so each is tried alone. */
  private void failRuns(Throwable failure) {
    if (isRequeued) {
      recordReads();
      runs.forEach(TaskRun::requeue);
    } else if (failure.getCause() instanceof DenseBucketsException) {
      runs.forEach(run -> run.session.hasDenseBuckets = true);
      enqueueSeparately();
    } else if (runs.size() == 1) {
      recordReads();
      runs.getFirst().fail(failure);
    } else {
      enqueueSeparately();
    }
  }

  private void enqueueSeparately() {
    recordReads();
    runs.forEach(run -> run.enqueue(false));
  }

  private void endReading() {
    lease.close();
    slot.complete(true);
  }
}

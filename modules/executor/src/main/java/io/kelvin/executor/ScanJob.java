package io.kelvin.executor;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the input of one task, or of several that overlap, and scans it once for all of them.
 *
 * <p>It reads and verifies everything before it changes a partial, so that no failure of another
 * node can leave a partial with part of a task. Each task succeeds or fails by itself. Confined to
 * the event loop.
 */
final class ScanJob {
  private final List<TaskRun> runs;
  private final ExecutorResources resources;
  private final QueryFlow flow;
  private final ReplicaReader.Reads reads;
  private final TaskTiles tiles;
  private final long startNanos;

  /** Completes when the job needs its scheduler slot no more. */
  private final CompletableFuture<Boolean> slot = new CompletableFuture<>();

  ScanJob(List<TaskRun> runs) {
    this.runs = runs;
    QuerySession shortest =
        runs.stream()
            .map(run -> run.session)
            .min(Comparator.comparingDouble(session -> session.flow.coreSeconds))
            .orElseThrow();
    resources = shortest.resources;
    flow = shortest.flow;
    reads = shortest.createReads();
    tiles = new TaskTiles(resources);
    startNanos = resources.getNanos();
  }

  /** Starts the job, and returns a future that completes when its slot is free. */
  CompletableFuture<?> run() {
    runs.forEach(run -> run.session.waitingRuns.remove(run));
    CompletableFuture.completedFuture(runs)
        .thenCompose(_ -> loadIndexes())
        .thenCompose(isScanned -> isScanned ? CompletableFuture.completedFuture(null) : divideJob())
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                failRuns(failure);
              }
              endReading();
            });
    runs.forEach(run -> TaskTiles.prefetchIndexes(run.session));
    return slot;
  }

  /** Returns what one scan of {@code inputs}, which {@code ranges} hold, takes of the task pool. */
  static long estimateBufferBytes(List<TileRange> ranges, List<TaskInput> inputs) {
    return ranges.stream().mapToLong(range -> range.length).sum()
        + inputs.stream().mapToLong(TaskInput::getContributionBytes).sum()
        + TaskInput.estimateScratchBytes(inputs);
  }

  /** Goes on to the scan. Returns false, with nothing scanned, if the job exceeds a pool. */
  private CompletableFuture<Boolean> loadIndexes() {
    runs.forEach(run -> tiles.addTiles(run.command));
    long minCacheSequence =
        runs.stream().mapToLong(run -> run.session.minCacheSequence).max().orElseThrow();
    Set<TaskTiles.SharedIndex> sharedIndexes = tiles.listSharedIndexes(minCacheSequence);
    long privateBytes =
        tiles.estimatePrivateBytes() + runs.stream().mapToLong(ScanJob::estimateChunkBytes).sum();
    long sharedBytes = sharedIndexes.stream().mapToLong(TaskTiles.SharedIndex::getByteCount).sum();
    if (privateBytes + sharedBytes > resources.indexPool().getCapacityBytes()) {
      return CompletableFuture.completedFuture(false);
    }
    return resources
        .indexPool()
        .runWithBytes(
            flow,
            privateBytes,
            sharedIndexes,
            () -> {
              checkAnySessionOpen();
              return tiles.loadIndexes(reads, minCacheSequence).thenCompose(_ -> readInputs());
            });
  }

  private static long estimateChunkBytes(TaskRun run) {
    return TaskInput.estimateBytesPerChunk(run.session.layout)
        * run.command.getChunkCountsList().stream().mapToLong(Integer::longValue).sum();
  }

  /** Fails only if no task has been scanned. Returns false if the input exceeds the task pool. */
  private CompletableFuture<Boolean> readInputs() {
    List<TaskInput> inputs =
        runs.stream().map(run -> new TaskInput(run.session.layout, run.command, tiles)).toList();
    List<TileRange> ranges = tiles.createRanges();
    long bufferBytes = estimateBufferBytes(ranges, inputs);
    if (bufferBytes > resources.taskPool().getCapacityBytes()) {
      return CompletableFuture.completedFuture(false);
    }
    return resources
        .taskPool()
        .runWithBytes(
            flow,
            bufferBytes,
            () -> {
              checkAnySessionOpen();
              return reads.readRanges(ranges).thenCompose(_ -> scanInputs(inputs));
            })
        .thenApply(_ -> true);
  }

  /** The planner sizes a task by the dataset's means, and does not know which tasks share a job. */
  private CompletableFuture<Void> divideJob() {
    tiles.clear();
    if (runs.size() > 1) {
      enqueueSeparately();
      return CompletableFuture.completedFuture(null);
    }
    recordReads();
    return new MultipartScan(runs.getFirst()).run();
  }

  private void checkAnySessionOpen() {
    if (runs.stream().noneMatch(run -> run.session.isOpen())) {
      runs.getFirst().session.checkOpen();
    }
  }

  /**
   * A task whose partials are not ready is scanned later, alone. Otherwise jobs could hold one
   * query's partials while they wait for another's, and deadlock.
   */
  private CompletableFuture<Void> scanInputs(List<TaskInput> inputs) {
    recordReads();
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
        preparation.thenAccept(scan -> submitScans(List.of(scan)));
      }
      CompletableFuture<TaskScan.Outcome> outcome = preparation.thenCompose(TaskScan::getOutcome);
      scanEnds.add(outcome);
      runEnds.add(run.finishAfter(outcome));
    }
    if (!readyScans.isEmpty()) {
      submitScans(readyScans);
    }
    CompletableFuture.allOf(scanEnds.toArray(CompletableFuture[]::new))
        .whenComplete((_, _) -> endReading());
    return CompletableFuture.allOf(runEnds.toArray(CompletableFuture[]::new));
  }

  private void submitScans(List<TaskScan> scans) {
    resources
        .workers()
        .submitScan(flow, () -> SharedScan.scanTasks(scans, resources))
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

  /** Gives each task an equal share of the bytes, so that the queries' totals add up. */
  private void recordReads() {
    for (TaskRun run : runs) {
      run.stats
          .setBytesRead(run.stats.getBytesRead() + reads.getByteCount() / runs.size())
          .setReadNanos(resources.getNanos() - startNanos);
    }
  }

  /** The failure of a shared job may concern only some of its tasks, so each is tried alone. */
  private void failRuns(Throwable failure) {
    if (runs.size() == 1) {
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
    reads.close();
    slot.complete(true);
  }
}

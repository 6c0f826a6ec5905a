package io.kelvin.executor;

import io.kelvin.protocol.proto.AttemptReport;
import io.kelvin.protocol.proto.PartialRef;
import io.kelvin.protocol.proto.RunTask;
import io.kelvin.protocol.proto.WorkStats;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * One attempt at a task. It reads and verifies all of its input before it changes a partial, so
 * that no failure of another node can leave a partial with part of the task. Runs on the event
 * loop, except for {@link #scanInput}.
 */
final class TaskRun {
  /** The rough time of one unit of a query's cost per reading. */
  private static final double SECONDS_PER_COST_UNIT = 1e-10;

  private record Scan(
      List<Integer> untouchedSlices, List<Contributions.Outgoing> contributions, long nanos) {}

  private final QuerySession session;
  private final ExecutorResources resources;
  private final Contributions contributions;
  private final RunTask command;
  private final AttemptReport.Builder report;
  private final WorkStats.Builder stats;
  private final ReplicaReader.Reads reads;

  /** Completes when the task needs its scheduler slot no more. */
  private final CompletableFuture<Boolean> slot = new CompletableFuture<>();

  private long startNanos;

  TaskRun(
      QuerySession session,
      Contributions contributions,
      RunTask command,
      AttemptReport.Builder report) {
    this.session = session;
    this.contributions = contributions;
    this.command = command;
    this.report = report;
    resources = session.resources;
    stats = report.getStatsBuilder();
    reads =
        resources.replicaReader().new Reads(session.flow, session.request.getPeerTimeoutMillis());
  }

  /** Completes when the report is filled in; never, if the session closes before the start. */
  CompletableFuture<?> run() {
    CompletableFuture<Boolean> start = new CompletableFuture<>();
    CompletableFuture<?> end =
        start
            .thenCompose(started -> prepareInput())
            .thenCompose(
                input ->
                    resources
                        .taskPool()
                        .runWithBytes(
                            session.flow,
                            input.getBufferBytes(),
                            () -> readAndScan(input).thenCompose(this::deliverContributions)))
            .exceptionally(this::reportUnreadableTiles)
            .whenComplete((value, failure) -> endReading());
    resources
        .scheduler()
        .submit(
            session.flow,
            estimateCostSeconds(),
            () -> {
              start.complete(true);
              return slot;
            });
    return end;
  }

  private double estimateCostSeconds() {
    return (double) session.request.getShape().getTaskReadingCount()
        * session.request.getCostPerReading()
        * SECONDS_PER_COST_UNIT;
  }

  private CompletableFuture<TaskInput> prepareInput() {
    startNanos = resources.getNanos();
    TaskTiles tiles = new TaskTiles(resources);
    tiles.addTiles(command);
    return tiles
        .loadIndexes(reads, session.minCacheSequence)
        .thenApply(_ -> new TaskInput(session.layout, command, tiles));
  }

  private CompletableFuture<Scan> readAndScan(TaskInput input) {
    session.checkOpen();
    return reads
        .readRanges(input.getRanges())
        .thenCompose(
            filled -> {
              stats.setReadNanos(resources.getNanos() - startNanos);
              return session.partials.beginWrite(
                  command.getTask(), findLocalPartials(), session::checkOpen);
            })
        .thenCompose(
            writable ->
                resources
                    .workers()
                    .submitScan(session.flow, () -> scanInput(input, writable))
                    .whenComplete(
                        (scan, failure) ->
                            session.partials.endWrite(command.getTask(), writable, failure)))
        .thenApply(
            scan -> {
              stats.setScanNanos(scan.nanos()).setReadingsScanned(input.getReadingCount());
              endReading();
              resources
                  .speedMeter()
                  .recordTask(session.layout.queryId(), session.request.getCostPerReading(), stats);
              return scan;
            });
  }

  private List<SlicePartial> findLocalPartials() {
    session.checkOpen();
    List<SlicePartial> partials = new ArrayList<>();
    for (PartialRef binding : command.getBindingsList()) {
      SlicePartial partial =
          binding.getAddress().isEmpty()
              ? session.partials.findPartial(binding.getSlice(), binding.getPartialId())
              : null;
      if (partial != null) {
        partials.add(partial);
      }
    }
    return partials;
  }

  private Scan scanInput(TaskInput input, List<SlicePartial> writable) {
    long scanStartNanos = resources.getNanos();
    try (TaskRouter router = new TaskRouter(session, command, writable)) {
      input.scanChunks(router, resources.workers()::recordStep);
      List<Integer> untouchedSlices =
          command.getBindingsList().stream()
              .map(PartialRef::getSlice)
              .filter(slice -> !router.isTouched(slice))
              .toList();
      return new Scan(
          untouchedSlices, router.createContributions(), resources.getNanos() - scanStartNanos);
    }
  }

  private CompletableFuture<Void> deliverContributions(Scan scan) {
    report.addAllUntouchedSlices(scan.untouchedSlices());
    scan.untouchedSlices()
        .forEach(slice -> session.partials.recordUntouched(slice, command.getTask()));
    for (PartialRef binding : command.getBindingsList()) {
      if (binding.getAddress().isEmpty()) {
        report.addAppliedSlices(binding.getSlice());
      }
    }
    long sendStartNanos = resources.getNanos();
    return CompletableFuture.allOf(
            scan.contributions().stream().map(this::deliver).toArray(CompletableFuture[]::new))
        .thenRun(() -> stats.setShuffleNanos(resources.getNanos() - sendStartNanos));
  }

  private CompletableFuture<?> deliver(Contributions.Outgoing outgoing) {
    stats.setBytesShuffled(stats.getBytesShuffled() + outgoing.payload().remaining());
    return contributions
        .send(session, command.getTask(), outgoing)
        .whenComplete(
            (response, failure) -> {
              if (failure == null) {
                outgoing
                    .slices()
                    .forEach(slice -> report.addAppliedSlices(slice.getPartial().getSlice()));
              } else {
                report.addFailedAddresses(outgoing.address());
              }
            });
  }

  private Void reportUnreadableTiles(Throwable failure) {
    if (!(failure.getCause() instanceof ReplicaReader.UnreadableTilesException unreadable)) {
      throw failure instanceof CompletionException wrapped
          ? wrapped
          : new CompletionException(failure);
    }
    Arrays.stream(unreadable.blobIds).forEach(report::addUnreadableBlobIds);
    return null;
  }

  private void endReading() {
    stats.setBytesRead(reads.getByteCount());
    reads.close();
    slot.complete(true);
  }
}

package io.kelvin.executor;

import io.kelvin.protocol.proto.AttemptReport;
import io.kelvin.protocol.proto.PartialRef;
import io.kelvin.protocol.proto.RunTask;
import io.kelvin.protocol.proto.WorkStats;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

  /** The outcome of a scan, which changed nothing if it found corrupt ranges. */
  private record Scan(
      Set<TileRange> corruptRanges,
      List<Integer> untouchedSlices,
      List<Contributions.Outgoing> contributions,
      long nanos) {}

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
    reads = resources.replicaReader().new Reads(session.request.getPeerTimeoutMillis());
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
    List<TileRange.Source> sources = createSources();
    return new IndexLoader(session, reads)
        .loadIndexes(sources)
        .thenApply(indexes -> new TaskInput(session.layout, command, sources, indexes));
  }

  private List<TileRange.Source> createSources() {
    Map<Long, TileRange.Source> byBlobId = new HashMap<>();
    List<TileRange.Source> sources = new ArrayList<>();
    for (int range = 0, replica = 0; range < command.getBlobIdsCount(); range++) {
      List<String> addresses = new ArrayList<>();
      for (int count = command.getReplicaCounts(range); count > 0; count--) {
        addresses.add(command.getStorageAddresses(command.getReplicas(replica++)));
      }
      int indexLength = command.getIndexLengths(range);
      sources.add(
          byBlobId.computeIfAbsent(
              command.getBlobIds(range), id -> new TileRange.Source(id, indexLength, addresses)));
    }
    return sources;
  }

  private CompletableFuture<Scan> readAndScan(TaskInput input) {
    session.checkOpen();
    return reads
        .fillRanges(input.getRanges())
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
                            session.partials.endWrite(
                                command.getTask(),
                                writable,
                                failure == null && scan.corruptRanges().isEmpty(),
                                failure)))
        .thenCompose(
            scan -> {
              if (!scan.corruptRanges().isEmpty()) {
                scan.corruptRanges().forEach(reads::rejectRange);
                return readAndScan(input);
              }
              stats.setScanNanos(scan.nanos()).setReadingsScanned(input.getReadingCount());
              endReading();
              resources
                  .speedMeter()
                  .recordTask(session.layout.queryId(), session.request.getCostPerReading(), stats);
              return CompletableFuture.completedFuture(scan);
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
    Set<TileRange> corruptRanges = input.findCorruptRanges();
    if (!corruptRanges.isEmpty()) {
      return new Scan(corruptRanges, List.of(), List.of(), 0);
    }
    try (TaskRouter router = new TaskRouter(session, command, writable)) {
      input.scanChunks(router, resources.workers()::recordStep);
      List<Integer> untouchedSlices =
          command.getBindingsList().stream()
              .map(PartialRef::getSlice)
              .filter(slice -> !router.isTouched(slice))
              .toList();
      return new Scan(
          corruptRanges,
          untouchedSlices,
          router.createContributions(),
          resources.getNanos() - scanStartNanos);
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

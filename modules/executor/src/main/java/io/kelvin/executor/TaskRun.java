package io.kelvin.executor;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.AttemptReport;
import io.kelvin.protocol.proto.PartialRef;
import io.kelvin.protocol.proto.RunTask;
import io.kelvin.protocol.proto.WorkStats;
import io.kelvin.transport.EventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One attempt at a task: its claim on the partials, its contributions and its report. A {@link
 * ScanJob} reads and scans its input. Confined to the event loop.
 */
final class TaskRun {
  /** The rough time of one unit of a query's cost per reading. */
  private static final double SECONDS_PER_COST_UNIT = 1e-10;

  private static final long MEMORY_RETRY_MILLIS = 500;

  /** Two queries could otherwise wait for each other's reservations for ever. */
  private static final long MEMORY_TIMEOUT_MILLIS = 120_000;

  final QuerySession session;
  RunTask command;
  final WorkStats.Builder stats;

  boolean hasPrefetchedIndexes;
  private long memoryDeadlineMillis = Long.MAX_VALUE;
  private final ExecutorResources resources;
  private final Contributions contributions;
  private final AttemptReport.Builder report;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();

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
  }

  /** Completes when the report is filled in; never, if the session closes before the start. */
  CompletableFuture<?> run() {
    session.runWithMaskIndex(
        failure -> {
          if (failure == null) {
            enqueue(command.hasScanRange());
          } else {
            fail(failure);
          }
        });
    return completion;
  }

  /** Waits for a job, which it shares with other tasks only if {@code mayShare}. */
  void enqueue(boolean mayShare) {
    if (!session.isOpen()) {
      return;
    }
    double costSeconds =
        (double) session.request.getShape().getTaskReadingCount()
            * session.request.getCostPerReading()
            * SECONDS_PER_COST_UNIT;
    ScanPosition position =
        mayShare
            ? ScanPosition.create(
                session.layout.query(),
                session.request.getShape(),
                costSeconds,
                command.getScanRange())
            : null;
    session.waitingRuns.add(this);
    resources.scheduler().submit(session.flow, costSeconds, position, this);
    if (session.waitingRuns.size() == TaskTiles.MIN_PREFETCH_TASK_COUNT) {
      // Deferred, so that it covers the driver's whole batch.
      resources.context().loop().execute(() -> TaskTiles.prefetchIndexes(session));
    }
  }

  /** Makes the readings for this node's partials a contribution, as those for others are. */
  void bindAllAsRemote() {
    RunTask.Builder builder = command.toBuilder();
    for (PartialRef.Builder binding : builder.getBindingsBuilderList()) {
      if (binding.getAddress().isEmpty()) {
        binding.setAddress(resources.context().node().getAddress());
      }
    }
    command = builder.build();
  }

  /** Returns the local partials that do not contain the task, once they can be updated. */
  CompletableFuture<List<SlicePartial>> beginWrite() {
    return CompletableFuture.completedFuture(session.partials)
        .thenCompose(
            partials ->
                partials.beginWrite(command.getTask(), findLocalPartials(), session::checkOpen));
  }

  /** Ends the attempt when {@code scan} has completed and its contributions are delivered. */
  CompletableFuture<Void> finishAfter(CompletableFuture<TaskScan.Outcome> scan) {
    return scan.thenCompose(this::deliverContributions)
        .handle(
            (_, failure) -> {
              if (failure == null) {
                completion.complete(null);
              } else {
                fail(failure);
              }
              return null;
            });
  }

  void fail(Throwable failure) {
    if (failure.getCause() instanceof ReplicaReader.UnreadableTilesException unreadable) {
      Arrays.stream(unreadable.blobIds).forEach(report::addUnreadableBlobIds);
      Arrays.stream(unreadable.damagedBlobIds).forEach(report::addDamagedBlobIds);
      completion.complete(null);
    } else if (failure.getCause() instanceof MultipartScan.MemoryUnavailableException unavailable) {
      waitForMemory(unavailable.missingBytes);
    } else {
      completion.completeExceptionally(failure);
    }
  }

  /** Queues the task again, without a slot or buffers meanwhile, unless waiting cannot help. */
  private void waitForMemory(long missingBytes) {
    EventLoop loop = resources.context().loop();
    memoryDeadlineMillis = Math.min(memoryDeadlineMillis, loop.getMillis() + MEMORY_TIMEOUT_MILLIS);
    long obtainableBytes = session.partials.getAccount().getMaxGrowthBytes();
    if (missingBytes <= obtainableBytes && loop.getMillis() < memoryDeadlineMillis) {
      loop.schedule(MEMORY_RETRY_MILLIS, () -> enqueue(false));
      return;
    }
    String shortage =
        missingBytes > obtainableBytes
            ? "at most " + obtainableBytes + " are available"
            : "they have been in use for " + MEMORY_TIMEOUT_MILLIS + " ms";
    completion.completeExceptionally(
        new KelvinException(
            ErrorCode.REFUSED,
            "a tile's index and one of its chunks need %d bytes beyond the buffers of %s, and %s; use fewer variables, smaller tiles, or a larger compute memory budget"
                .formatted(missingBytes, resources.context().node().getNodeId(), shortage)));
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

  private CompletableFuture<Void> deliverContributions(TaskScan.Outcome scan) {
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
}

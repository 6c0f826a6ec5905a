package io.kelvin.executor.task;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.core.Optimization;
import io.kelvin.executor.partial.SlicePartial;
import io.kelvin.executor.read.ChunkLease;
import io.kelvin.executor.read.ChunkSource;
import io.kelvin.executor.read.UnreadableTilesException;
import io.kelvin.executor.schedule.TaskScheduler;
import io.kelvin.executor.schedule.UserShares;
import io.kelvin.executor.session.ExecutorResources;
import io.kelvin.executor.session.QuerySession;
import io.kelvin.format.TileIndex;
import io.kelvin.protocol.proto.AttemptReport;
import io.kelvin.protocol.proto.PartialRef;
import io.kelvin.protocol.proto.RunTask;
import io.kelvin.protocol.proto.WorkStats;
import io.kelvin.scan.ScanPlan;
import io.kelvin.transport.EventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a task: its claim on the partials, its contributions and its report. A {@link
 * ScanJob} reads and scans its input. Confined to the event loop.
 */
public final class TaskRun implements TaskScheduler.Task<TaskRun> {
  /**
   * A task that is larger than the first query's part of a job by more than this factor would delay
   * it too much.
   */
  private static final int MAX_CHUNK_COUNT_RATIO = 8;

  /**
   * While storage is the bottleneck, a job takes its query's next tasks up to this share of the
   * pool, for larger requests.
   */
  private static final double MAX_BATCH_POOL_SHARE = 0.35;

  private static final long MAX_BATCH_BYTES = 64 << 20;

  private static final long MEMORY_RETRY_MILLIS = 500;

  /** Two queries could otherwise wait for each other's reservations for ever. */
  private static final long MEMORY_TIMEOUT_MILLIS = 120_000;

  public final QuerySession session;
  RunTask command;
  final WorkStats.Builder stats;

  private final ExecutorResources resources;
  private final TaskScheduler<TaskRun> scheduler;
  private final Contributions contributions;
  private final ChunkSet chunks;
  private final long metadataBytes;
  private final AttemptReport.Builder report;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();

  private final long regularDeadlineMillis;
  private long deadlineMillis;
  private boolean mayShare;
  private long memoryDeadlineMillis = Long.MAX_VALUE;
  private @Nullable ContributionBudget contributionBudget;
  private long measuredContributionBytes;

  // Whether this task overlaps one of the first comparedCount tasks of comparedJob.
  private List<TaskRun> comparedJob = List.of();
  private int comparedCount;
  private boolean overlaps;

  public TaskRun(
      QuerySession session,
      TaskScheduler<TaskRun> scheduler,
      Contributions contributions,
      RunTask command,
      long deadlineMillis,
      AttemptReport.Builder report) {
    this.session = session;
    this.contributions = contributions;
    this.command = command;
    this.report = report;
    resources = session.resources;
    this.scheduler = scheduler;
    stats = report.getStatsBuilder();
    chunks = new ChunkSet(command);
    metadataBytes = MetadataSize.estimate(List.of(this), 0).getTotalBytes();
    this.deadlineMillis = deadlineMillis;
    regularDeadlineMillis = deadlineMillis;
  }

  /** Completes when the report is filled in; never, if the session closes before the start. */
  public CompletableFuture<?> run() {
    session.runWithMaskIndex(
        failure -> {
          if (failure == null) {
            enqueue(session.layout.query().isEnabled(Optimization.SHARED_SCANS));
          } else {
            fail(failure);
          }
        });
    return completion;
  }

  /** Waits for a job, which it shares with other tasks only if {@code mayShare}. */
  void enqueue(boolean mayShare) {
    if (session.isOpen()) {
      this.mayShare = mayShare;
      deadlineMillis = session.addOverloadOffset(regularDeadlineMillis);
      scheduler.submitTask(this);
    }
  }

  /** Waits for a job again, with the current overload offset. The task must not be waiting. */
  public void requeue() {
    enqueue(mayShare);
  }

  /** Ends the attempt, which the caller has removed from the scheduler's waiting tasks. */
  public void reportRecall() {
    report.setIsRecalled(true);
    completion.complete(null);
  }

  /**
   * Returns whether an earlier scan, whose contributions were dropped, may have changed partials.
   */
  public boolean hasBeenScanned() {
    return measuredContributionBytes > 0;
  }

  long getMeasuredContributionBytes() {
    return measuredContributionBytes;
  }

  /** {@link #finishAfter} releases {@code budget}. */
  void setContributionBudget(ContributionBudget budget) {
    contributionBudget = budget;
  }

  /** Is called when a job takes the task out of the queue. */
  void recordStart() {
    session.scanKey = command.getScanKey();
    // Otherwise each job would retain the one before it, for as long as the queue is not empty.
    comparedJob = List.of();
  }

  @Override
  public long getDeadlineMillis() {
    return deadlineMillis;
  }

  @Override
  public long getInputBytes() {
    return command.getInputBytes();
  }

  @Override
  public String getUser() {
    return session.priority.user();
  }

  @Override
  public void promote() {
    deadlineMillis -= UserShares.PROMOTION_MILLIS;
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public boolean canJoin(List<TaskRun> job, boolean isBatching) {
    TaskRun first = job.getFirst();
    if (!mayShareWith(first) || session.priority.yieldsTo(first.session.priority)) {
      return false;
    }
    long inputBytes = command.getInputBytes();
    long jobMetadataBytes = metadataBytes;
    long firstQueryChunkCount = 0;

    for (TaskRun member : job) {
      inputBytes += member.command.getInputBytes();
      jobMetadataBytes += member.metadataBytes;
      firstQueryChunkCount += member.session == first.session ? member.chunks.getCount() : 0;
    }
    if (jobMetadataBytes > resources.indexPool().getAvailableBytes(first.deadlineMillis)) {
      return false;
    }
    // A task would delay the job with its own reads, and can get the few common bytes from the
    // cache.
    boolean isCacheShared =
        session.cacheAccess.usesDisk() && resources.chunkSource().isStorageSlow();
    // The scheduler asks again as the job grows.
    if (job != comparedJob) {
      comparedJob = job;
      comparedCount = 0;
      overlaps = false;
    }
    for (; !overlaps && comparedCount < job.size(); comparedCount++) {
      TaskRun member = job.get(comparedCount);
      overlaps = (!isCacheShared || sharesVariables(member)) && overlaps(member);
    }
    if (!overlaps && !(isBatching && session == first.session)) {
      return false;
    }
    long poolBytes = resources.taskPool().getAvailableBytes(first.deadlineMillis);
    if (overlaps) {
      return inputBytes <= poolBytes
          && chunks.getCount() <= MAX_CHUNK_COUNT_RATIO * firstQueryChunkCount;
    }
    return inputBytes
            <= Math.min(MAX_BATCH_BYTES, (long) (MAX_BATCH_POOL_SHARE * (double) poolBytes))
        && resources.chunkSource().isStorageSlow()
        && resources.chunkSource().getPrefetchBytes() == 0;
  }

  boolean mayShareWith(TaskRun other) {
    return mayShare
        && other.mayShare
        && session.layout.query().dataset().equals(other.session.layout.query().dataset());
  }

  /** Returns whether {@code other} is of another query, and has a chunk of this task. */
  boolean overlaps(TaskRun other) {
    return other.session != session && chunks.intersects(other.chunks);
  }

  /**
   * Estimates whether the task reads all of a column chunk. Exact coordinates and times rarely are.
   */
  boolean needsColumn(long blobId, TileIndex index, int chunk, int column) {
    return column >= TileIndex.COARSE_LAT_COLUMN
        && chunks.contains(blobId, chunk)
        && (column < TileIndex.FIRST_VARIABLE_COLUMN
            || session.variableNames.contains(index.getColumnName(column)));
  }

  private boolean sharesVariables(TaskRun other) {
    return session.variableNames.isEmpty()
        || !Collections.disjoint(session.variableNames, other.session.variableNames);
  }

  /** Begins reads with this task's deadline. */
  ChunkLease openLease(ChunkSource.CacheAccess access) {
    return resources
        .chunkSource()
        .openLease(deadlineMillis, session.request.getPeerTimeoutMillis(), access);
  }

  ScanPlan getScanPlan() {
    return session.layout.getScannerPool(command).getPlan();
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
  public CompletableFuture<List<SlicePartial>> beginWrite() {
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
              if (contributionBudget != null) {
                contributionBudget.releaseBytes();
                contributionBudget = null;
              }
              if (failure == null) {
                completion.complete(null);
              } else {
                fail(failure);
              }
              return null;
            });
  }

  void fail(Throwable failure) {
    if (failure.getCause() instanceof UnreadableTilesException unreadable) {
      Arrays.stream(unreadable.blobIds).forEach(report::addUnreadableBlobIds);
      Arrays.stream(unreadable.damagedBlobIds).forEach(report::addDamagedBlobIds);
      completion.complete(null);
    } else if (failure.getCause() instanceof ContributionBudget.ExceededException exceeded) {
      measuredContributionBytes = exceeded.neededBytes;
      reportLocalSlices();
      enqueue(false);
    } else if (failure.getCause() instanceof MultipartScan.MemoryUnavailableException unavailable) {
      if (command.getExceedsBuffers() && !hasBeenScanned()) {
        report.setNeedsFewerBindings(true);
        completion.complete(null);
      } else {
        waitForMemory(unavailable.missingBytes);
      }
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
    reportLocalSlices();
    long sendStartNanos = resources.getNanos();
    return CompletableFuture.allOf(
            scan.contributions().stream().map(this::deliver).toArray(CompletableFuture[]::new))
        .thenRun(() -> stats.setShuffleNanos(resources.getNanos() - sendStartNanos));
  }

  private void reportLocalSlices() {
    for (PartialRef binding : command.getBindingsList()) {
      if (binding.getAddress().isEmpty()) {
        report.addAppliedSlices(binding.getSlice());
      }
    }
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

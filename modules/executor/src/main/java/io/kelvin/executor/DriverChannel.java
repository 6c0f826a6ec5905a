package io.kelvin.executor;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.executor.finish.CoverageCheck;
import io.kelvin.executor.finish.SliceFinisher;
import io.kelvin.executor.peer.Peers;
import io.kelvin.executor.schedule.TaskScheduler;
import io.kelvin.executor.session.QuerySession;
import io.kelvin.executor.task.Contributions;
import io.kelvin.executor.task.TaskRun;
import io.kelvin.protocol.QueryIds;
import io.kelvin.protocol.proto.AttemptReport;
import io.kelvin.protocol.proto.ExecutorCommand;
import io.kelvin.protocol.proto.OpenQueryResponse;
import io.kelvin.protocol.proto.PartialRef;
import io.kelvin.protocol.proto.SyncRequest;
import io.kelvin.protocol.proto.SyncResponse;
import io.kelvin.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The executor's end of a session's channel: it runs each command once, in order, and keeps each
 * report until the driver has it. While the session has enough tasks left to fill the node's slots,
 * their reports accumulate, so that a long query costs its driver one message per batch. Confined
 * to the event loop.
 */
final class DriverChannel {
  private static final int MIN_RECALLED_BACKLOG = 3;

  private static final Logger LOG = LoggerFactory.getLogger(DriverChannel.class);

  private record Poll(CompletableFuture<SyncResponse> response, EventLoop.Timer timer) {}

  final QuerySession session;
  final OpenQueryResponse openResponse;
  final TaskDeadlines deadlines;

  private final TaskScheduler<TaskRun> scheduler;
  private final Contributions contributions;
  private final IntSupplier otherQueryCount;
  private final EventLoop loop;
  private final Queue<AttemptReport> reports = new ArrayDeque<>();
  private long firstReportIndex;
  private long nextCommandIndex;
  private long lastSyncMillis;
  private int unfinishedTaskCount;
  private int refillTaskCount;

  private boolean isResponseDue;
  private @Nullable Poll poll;

  DriverChannel(
      QuerySession session,
      TaskDeadlines deadlines,
      TaskScheduler<TaskRun> scheduler,
      Contributions contributions,
      long scanKey,
      IntSupplier otherQueryCount) {
    this.otherQueryCount = otherQueryCount;
    this.scheduler = scheduler;
    this.session = session;
    this.contributions = contributions;
    loop = session.resources.context().loop();
    lastSyncMillis = loop.getMillis();
    this.deadlines = deadlines;
    openResponse =
        session.partials.beginSession(session.getId()).toBuilder()
            .setScanKey(scanKey)
            .setSlowdown(getSlowdown())
            .setHasSlowdownExpired(hasSlowdownExpired())
            .setOtherQueryCount(otherQueryCount.getAsInt())
            .build();
  }

  long getLastSyncMillis() {
    return lastSyncMillis;
  }

  CompletableFuture<SyncResponse> sync(SyncRequest request) {
    lastSyncMillis = loop.getMillis();
    for (; firstReportIndex < request.getNextReportIndex(); firstReportIndex++) {
      reports.remove();
    }
    answerPoll();
    refillTaskCount = request.getRefillTaskCount();
    boolean hasGap = request.getFirstCommandIndex() > nextCommandIndex;
    long endIndex = request.getFirstCommandIndex() + request.getCommandsCount();
    scheduler.submitBatch(
        () -> {
          while (!hasGap && nextCommandIndex < endIndex) {
            runCommand(
                request.getCommands((int) (nextCommandIndex++ - request.getFirstCommandIndex())));
          }
        });
    isResponseDue &= !reports.isEmpty();
    if (hasGap || isResponseDue || request.getWaitMillis() == 0) {
      return CompletableFuture.completedFuture(createResponse());
    }
    poll =
        new Poll(
            new CompletableFuture<>(), loop.schedule(request.getWaitMillis(), this::answerPoll));
    return poll.response();
  }

  void close() {
    session.close();
    scheduler.removeWaitingTasks(run -> run.session == session);
    answerPoll();
  }

  private void runCommand(ExecutorCommand command) {
    switch (command.getKindCase()) {
      case RUN_TASK -> {
        session.restorePeers(command.getRunTask().getBindingsList());
        AttemptReport.Builder report = createReport(command.getRunTask().getAttemptId());
        unfinishedTaskCount++;
        long deadlineMillis =
            deadlines.assignDeadline(session.createRegularDeadlineMillis(), unfinishedTaskCount);

        sendWhenDone(
            new TaskRun(
                    session, scheduler, contributions, command.getRunTask(), deadlineMillis, report)
                .run(),
            report,
            true);
      }
      case FINISH_SLICE -> {
        session.restorePeers(command.getFinishSlice().getSourcesList());
        AttemptReport.Builder report = createReport(command.getFinishSlice().getAttemptId());
        sendWhenDone(
            new SliceFinisher(session, command.getFinishSlice(), report).run(), report, false);
      }
      case RELEASE_PARTIAL -> {
        PartialRef partial = command.getReleasePartial();
        session.partials.releasePartial(partial.getSlice(), partial.getPartialId());
      }
      case ABANDONED_ADDRESS -> {
        session.abandonPeer(command.getAbandonedAddress());
        deadlines.recordLoss();
      }
      case RECALLED_TASK_COUNT -> recallTasks(command.getRecalledTaskCount());
      case SCAN_COMPARISON ->
          session
              .resources
              .slowdownMeter()
              .recordComparison(command.getScanComparison(), loop.getMillis());
      case KIND_NOT_SET -> throw new IllegalArgumentException("command has no kind");
    }
  }

  private void recallTasks(int maxCount) {
    List<TaskRun> runs = streamRecallableTasks().limit(maxCount).toList();
    scheduler.removeWaitingTasks(runs::contains);
    runs.reversed().forEach(TaskRun::reportRecall);
    isResponseDue |= !runs.isEmpty();
  }

  /**
   * A node's buffers bound its reads from slow disks, so a long backlog delays all its queries. A
   * short one is not worth the loss of cached and shared input.
   */
  private Stream<TaskRun> streamRecallableTasks() {
    return session.resources.chunkSource().isStorageSlow() && countBacklog() < MIN_RECALLED_BACKLOG
        ? Stream.empty()
        : scheduler
            .streamWaitingTasks()
            .filter(run -> run.session == session && !run.hasBeenScanned());
  }

  /** While storage is slow every node has waiting tasks, so those of later queries do not count. */
  private int countBacklog() {
    if (!session.resources.chunkSource().isStorageSlow()) {
      return scheduler.getWaitingCount();
    }
    long deadlineMillis = session.createDeadlineMillis();
    return (int)
        scheduler
            .streamWaitingTasks()
            .filter(run -> run.getDeadlineMillis() <= deadlineMillis)
            .count();
  }

  private static AttemptReport.Builder createReport(long attemptId) {
    return AttemptReport.newBuilder().setAttemptId(attemptId);
  }

  private void sendWhenDone(
      CompletableFuture<?> attempt, AttemptReport.Builder report, boolean isTask) {
    attempt.whenComplete(
        (value, failure) -> {
          if (failure != null && !Peers.isPeerFailure(failure)) {
            KelvinException error = KelvinException.from(failure);
            // Only the driver knows whether invalid coverage is a bug or a superseded attempt.
            // A full disk is retried many times, and the query's status and error name it.
            if (!(error.getCause() instanceof CoverageCheck.InvalidCoverageException)
                && error.getCode() != ErrorCode.DISK_FULL) {
              LOG.warn(
                  "query {}: attempt failed", QueryIds.format(session.layout.queryId()), error);
            }
            report.setErrorCode(error.getCode().getWireName()).setErrorMessage(error.getMessage());
          }
          reports.add(report.build());
          unfinishedTaskCount -= isTask ? 1 : 0;
          isResponseDue |=
              !isTask
                  || failure != null
                  || report.getUnreadableBlobIdsCount() > 0
                  || unfinishedTaskCount <= refillTaskCount;
          if (isResponseDue) {
            answerPoll();
          }
        });
  }

  private void answerPoll() {
    if (poll != null) {
      Poll answered = poll;
      poll = null;
      answered.timer().cancel();
      answered.response().complete(createResponse());
    }
  }

  private boolean hasSlowdownExpired() {
    return session.resources.slowdownMeter().hasSlowdownExpired(loop.getMillis());
  }

  private float getSlowdown() {
    return session.resources.slowdownMeter().getSlowdown(loop.getMillis());
  }

  private SyncResponse createResponse() {
    return SyncResponse.newBuilder()
        .setNextCommandIndex(nextCommandIndex)
        .setFirstReportIndex(firstReportIndex)
        .addAllReports(reports)
        .setStalledMillis(session.resources.workers().getStalledMillis())
        .setReadState(session.resources.chunkSource().getReadState())
        .setOtherQueryCount(otherQueryCount.getAsInt())
        .setIsWaitingForDisks(session.resources.chunkSource().getDiskLoad().isWaiting())
        .setSlowdown(getSlowdown())
        .setHasSlowdownExpired(hasSlowdownExpired())
        .setWaitingTaskCount(countBacklog())
        .setRecallableTaskCount((int) streamRecallableTasks().count())
        .setLongScanNanos(session.longScanNanos.sum())
        .setLongScanReadingCount(session.longScanReadingCount.sum())
        .setSpilledBytes(session.partials.getSpilledBytes())
        .setReceivedBytes(session.receivedBytes.sum())
        .setApplyNanos(session.applyNanos.sum())
        .setPeakAccumulatorBytes(session.partials.getAccount().getPeakBytes())
        .build();
  }
}

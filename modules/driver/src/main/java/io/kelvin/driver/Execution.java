package io.kelvin.driver;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.planner.Decomposition;
import io.kelvin.planner.Planner;
import io.kelvin.planner.QueryModel;
import io.kelvin.protocol.TaskSets;
import io.kelvin.protocol.proto.AttemptReport;
import io.kelvin.protocol.proto.ExecutorCommand;
import io.kelvin.protocol.proto.FinishSlice;
import io.kelvin.protocol.proto.OpenQueryResponse;
import io.kelvin.protocol.proto.SliceResult;
import io.kelvin.protocol.proto.SyncResponse;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import org.roaringbitmap.RoaringBitmap;

/**
 * Runs a plan until every slice has a result. Passes and recovery are one mechanism: a slice
 * without a holder is pending, and a task runs whenever an open slice misses it.
 */
final class Execution implements Roster.Listener {
  private static final long TICK_MILLIS = 100;
  private static final int TICKS_PER_MEMBER_REFRESH = 5;
  private static final long RETRY_DELAY_MILLIS = 250;

  /** How long one task or slice may keep failing before the query does. */
  private static final long FAILURE_TIMEOUT_MILLIS = 30_000;

  private static final int MIN_FAILURE_COUNT = 5;

  /** The events of an execution. */
  interface Listener {
    /** The slice is finished, or its copies have changed. */
    void onSliceFinished(SliceResult result);

    void onQueryFinished();
  }

  private record FailureStreak(long startMillis, long endMillis, int count) {}

  private final QueryScope scope;
  private final Members members;
  private final QueryModel model;
  private final QueryStats stats;
  private final Listener listener;
  private final Roster roster;
  private final CoverageLedger ledger;
  private final TileLocations locations;
  private final TaskDispatcher dispatcher;
  private final ResultCopies copies;
  private final LinkFaults linkFaults = new LinkFaults();
  private final Map<String, FailureStreak> failureStreaks = new HashMap<>();
  private final TreeSet<String> nodesLostWithoutProgress = new TreeSet<>();
  private final int maxEvictionsWithoutProgress;
  private int evictionsWithoutProgress;
  private long tickCount;
  private long lastTickMillis;
  private long awakeSinceMillis;
  private long checkedMembersVersion;

  Execution(
      QueryScope scope, Members members, Planner planner, QueryStats stats, Listener listener) {
    this.scope = scope;
    this.members = members;
    this.stats = stats;
    this.listener = listener;
    model = planner.getModel();
    Decomposition decomposition = planner.getDecomposition();
    roster = new Roster(scope, members, planner, this);
    ledger = new CoverageLedger(scope, planner.getPlan(), decomposition);
    locations = new TileLocations(scope, members, decomposition.sections());
    dispatcher =
        new TaskDispatcher(
            scope, decomposition.tasks(), ledger, locations, roster.getParticipants(), stats);
    copies =
        new ResultCopies(
            scope,
            members,
            roster,
            decomposition.shape().getPlanHash(),
            this::publishResult,
            this::recomputeSlice);
    maxEvictionsWithoutProgress = 4 + 3 * planner.getPlan().nodeCount();
  }

  /** Starts from the slices that earlier drivers finished. */
  void start(List<SliceResult> earlierResults) {
    earlierResults.forEach(
        result -> recordResult(ledger.getSlices().get(result.getSlice()), result));
    for (SliceState slice : ledger.getSlices()) {
      if (slice.possibleTasks.isEmpty()) {
        recordResult(
            slice,
            SliceResult.newBuilder()
                .setSlice(slice.index)
                .setFirstBlock(slice.definition.firstBlock())
                .setBlockCount(slice.definition.blockCount())
                .build());
      }
    }
    lastTickMillis = scope.getMillis();
    tick();
  }

  double getProgress() {
    return ledger.getProgress();
  }

  List<SliceResult> getResults() {
    return ledger.getResults();
  }

  void closeSessions() {
    roster.closeSessions();
  }

  @Override
  public void onJoined(Participant participant, OpenQueryResponse response) {
    stats.endQueueing();
    ledger.adoptPartials(participant, response);
  }

  @Override
  public void onSettled() {
    resumeSlices(ledger.getSlices().stream().filter(SliceState::isOpen).toList());
    openPassIfDue();
  }

  @Override
  public void onReports(Participant runner, List<AttemptReport> reports, SyncResponse response) {
    stats.peakMemoryBytes = Math.max(stats.peakMemoryBytes, response.getPeakAccumulatorBytes());
    for (AttemptReport report : reports) {
      stats.addWork(runner.node.getNodeId(), report.getStats());
      switch (Objects.requireNonNull(runner.attempts.remove(report.getAttemptId()))) {
        case Attempt.OfTask attempt -> acceptTaskReport(runner, attempt, report);
        case Attempt.OfSlice attempt -> acceptSliceReport(attempt, report);
      }
    }
    if (reports.isEmpty()) {
      return;
    }
    dispatcher.fillWindow(runner, true);
    openPassIfDue();
    reports.forEach(report -> report.getFailedAddressesList().forEach(to -> blameLink(runner, to)));
    finishIfDone();
  }

  @Override
  public void onEvicted(Participant participant, String reason) {
    String nodeId = participant.node.getNodeId();
    scope.logInfo("evicting " + nodeId + ": " + reason);
    stats.lostNodeCount++;
    nodesLostWithoutProgress.add(nodeId);
    if (++evictionsWithoutProgress > maxEvictionsWithoutProgress) {
      throw new KelvinException(
          ErrorCode.INSUFFICIENT_NODES,
          "no work completes on compute nodes %s; %s failed last: %s"
              .formatted(nodesLostWithoutProgress, nodeId, reason));
    }
    linkFaults.removeLinks(participant);
    List<Integer> reclaimedTasks = dispatcher.reclaimTasks(participant);
    List<Partial> dropped = ledger.dropPartials(participant);
    dropped.forEach(partial -> stats.redoneReadingCount += partial.readingCount);
    ledger.getSlices().forEach(copies::checkSlice);
    roster.fillVacancies();
    if (roster.hasSettled()) {
      ledger.openSlices(roster.getParticipants());
      reclaimedTasks.forEach(dispatcher::enqueueTask);
      onSettled();
    }
  }

  private void tick() {
    long nowMillis = scope.getMillis();
    // After a pause of this node, its peers' silence proves nothing.
    if (nowMillis - lastTickMillis > 5 * TICK_MILLIS) {
      awakeSinceMillis = nowMillis;
    }
    lastTickMillis = nowMillis;
    List.copyOf(roster.getParticipants())
        .forEach(participant -> participant.channel.checkSilence(awakeSinceMillis));
    if (++tickCount % TICKS_PER_MEMBER_REFRESH == 0) {
      members.refresh();
    }
    if (members.getVersion() != checkedMembersVersion || !copies.isSafe()) {
      checkedMembersVersion = members.getVersion();
      ledger.getSlices().forEach(copies::checkSlice);
    }
    copies.restoreCopies();
    if (!ledger.isFinished()) {
      roster.fillVacancies();
    }
    if (roster.hasSettled()) {
      dispatcher.fillWindows();
      dispatcher.duplicateStragglers();
      openPassIfDue();
    }
    scope.schedule(TICK_MILLIS, this::tick);
    finishIfDone();
  }

  /**
   * Opens pending slices once the queues are empty, if much memory is free. Opening them one by one
   * would read the tasks on their borders many times.
   */
  private void openPassIfDue() {
    if (ledger.getPendingCount() == 0 || dispatcher.hasQueuedTasks() || !roster.hasSettled()) {
      return;
    }
    List<Participant> participants = roster.getParticipants();
    long freeBytes = participants.stream().mapToLong(node -> node.freeBytes).sum();
    long capacityBytes = participants.stream().mapToLong(node -> node.denseBytes).sum();
    if (ledger.getOpenCount() == 0
        || freeBytes >= Math.min(ledger.getPendingBytes(), capacityBytes / 2)) {
      List<SliceState> opened = ledger.openSlices(participants);
      stats.passCount += opened.isEmpty() ? 0 : 1;
      resumeSlices(opened);
    }
  }

  /** Queues the tasks that the slices miss, and finishes the slices that miss none. */
  private void resumeSlices(List<SliceState> slices) {
    RoaringBitmap.or(slices.stream().map(slice -> slice.missingTasks).iterator())
        .forEach((int task) -> dispatcher.enqueueTask(task));
    slices.forEach(this::finishSliceIfComplete);
    dispatcher.fillWindows();
  }

  private void acceptTaskReport(Participant runner, Attempt.OfTask attempt, AttemptReport report) {
    throwReportedError(report);
    int task = attempt.task();
    dispatcher.endAttempt(runner, attempt);
    for (Partial binding : attempt.bindings()) {
      if (report.getUntouchedSlicesList().contains(binding.slice.index)) {
        ledger.recordUntouched(task, binding.slice);
      } else if (report.getAppliedSlicesList().contains(binding.slice.index)) {
        ledger.recordApplied(task, binding);
      }
      finishSliceIfComplete(binding.slice);
    }
    List<Long> blobIds = report.getUnreadableBlobIdsList();
    if (blobIds.isEmpty() && report.getFailedAddressesCount() == 0) {
      recordProgress("task " + task);
      dispatcher.retryTask(task, null);
      return;
    }
    if (ledger.findSlicesNeeding(task).isEmpty()) {
      return;
    }
    if (recordFailure("task " + task)) {
      throw blobIds.isEmpty()
          ? createUnreachableError(report)
          : locations.createUnavailableError(blobIds);
    }
    dispatcher.holdTask(task);
    Runnable retry =
        () ->
            scope.schedule(
                RETRY_DELAY_MILLIS,
                () -> {
                  dispatcher.releaseTask(task);
                  dispatcher.retryTask(task, blobIds.isEmpty() ? null : runner);
                });
    if (blobIds.isEmpty()) {
      retry.run();
    } else {
      locations.relocateTiles(blobIds, retry);
    }
  }

  private void finishSliceIfComplete(SliceState slice) {
    if (!slice.isOpen() || !slice.missingTasks.isEmpty() || slice.finishAttempt != null) {
      return;
    }
    Participant owner =
        Collections.max(slice.partials, Comparator.comparingDouble(partial -> partial.readingCount))
            .holder;
    FinishSlice.Builder command =
        FinishSlice.newBuilder()
            .setAttemptId(scope.createId())
            .setSlice(slice.index)
            .setPossibleTasks(TaskSets.encode(slice.possibleTasks))
            .setUntouchedTasks(TaskSets.encode(slice.untouchedTasks))
            .addAllTargetAddresses(copies.chooseTargets(owner))
            .setBufferBytes(
                slice.definition.denseBytes()
                    / model.accumulator().getBytesPerCell()
                    * model.getBufferBytesPerCell());
    slice.partials.stream()
        .filter(partial -> !slice.untouchedTasks.contains(partial.boundTasks))
        .forEach(partial -> command.addSources(partial.createRef(owner)));
    slice.finishAttempt = new Attempt.OfSlice(slice, command.getAttemptId());
    owner.attempts.put(command.getAttemptId(), slice.finishAttempt);
    owner.channel.send(ExecutorCommand.newBuilder().setFinishSlice(command).build());
  }

  private void acceptSliceReport(Attempt.OfSlice attempt, AttemptReport report) {
    SliceState slice = attempt.slice();
    if (report.hasResult()) {
      // The owner has checked the coverage, so even a superseded attempt's result is right.
      recordProgress("slice " + slice.index);
      recordResult(slice, report.getResult());
    } else if (attempt.equals(slice.finishAttempt)) {
      throwReportedError(report);
      if (recordFailure("slice " + slice.index)) {
        throw createUnreachableError(report);
      }
      scope.schedule(
          RETRY_DELAY_MILLIS,
          () -> {
            if (attempt.equals(slice.finishAttempt)) {
              slice.finishAttempt = null;
              finishSliceIfComplete(slice);
            }
          });
    }
  }

  private void recordResult(SliceState slice, SliceResult result) {
    if (slice.result == null) {
      ledger.finishSlice(slice, result);
      stats.resultBytes += result.getLength();
      copies.checkSlice(slice);
      listener.onSliceFinished(result);
    }
  }

  private void publishResult(SliceResult result) {
    listener.onSliceFinished(result);
    finishIfDone();
  }

  private void recomputeSlice(SliceState slice) {
    stats.resultBytes -= Objects.requireNonNull(slice.result).getLength();
    stats.redoneReadingCount += slice.definition.readingCount();
    ledger.resetSlice(slice);
  }

  private void finishIfDone() {
    if (ledger.isFinished() && copies.isSafe()) {
      listener.onQueryFinished();
    }
  }

  private void blameLink(Participant from, String address) {
    Participant to = roster.findByAddress(address);
    if (to != null && to != from && roster.getParticipants().contains(from)) {
      Participant culprit = linkFaults.recordFailure(from, to, scope.getMillis());
      if (culprit != null) {
        roster.evict(culprit, from.node.getNodeId() + " cannot reach " + to.node.getNodeId());
      }
    }
  }

  private void recordProgress(String subject) {
    failureStreaks.remove(subject);
    evictionsWithoutProgress = 0;
    nodesLostWithoutProgress.clear();
  }

  /** Returns whether the subject has now failed for too long. */
  private boolean recordFailure(String subject) {
    long nowMillis = scope.getMillis();
    FailureStreak streak =
        failureStreaks.merge(
            subject,
            new FailureStreak(nowMillis, nowMillis, 1),
            (old, added) -> new FailureStreak(old.startMillis(), nowMillis, old.count() + 1));
    return streak.count() >= MIN_FAILURE_COUNT
        && streak.endMillis() - streak.startMillis() > FAILURE_TIMEOUT_MILLIS;
  }

  private static KelvinException createUnreachableError(AttemptReport report) {
    return new KelvinException(
        ErrorCode.INSUFFICIENT_NODES,
        "nodes at %s have been unreachable for over %d ms"
            .formatted(report.getFailedAddressesList(), FAILURE_TIMEOUT_MILLIS));
  }

  private static void throwReportedError(AttemptReport report) {
    if (!report.getErrorCode().isEmpty()) {
      throw new KelvinException(
          ErrorCode.fromWireName(report.getErrorCode()), report.getErrorMessage());
    }
  }
}

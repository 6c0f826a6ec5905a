package io.kelvin.driver;

import io.kelvin.core.Query;
import io.kelvin.planner.Decomposition;
import io.kelvin.planner.Planner;
import io.kelvin.protocol.proto.AttemptReport;
import io.kelvin.protocol.proto.OpenQueryResponse;
import io.kelvin.protocol.proto.SliceProgress;
import io.kelvin.protocol.proto.SliceResult;
import io.kelvin.protocol.proto.SyncResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.roaringbitmap.RoaringBitmap;

/**
 * Runs a plan until every slice has a result. Passes and recovery are one mechanism: a slice
 * without a holder is pending, and a task runs whenever an open slice misses it.
 */
final class Execution implements Roster.Listener {
  private static final long TICK_MILLIS = 100;
  private static final int TICKS_PER_MEMBER_REFRESH = 5;

  /** The events of an execution. */
  interface Listener extends WindowLoader.Source {
    /** The slice is finished, or its copies have changed. */
    void onSliceFinished(SliceResult result);

    /** The node has opened a session, possibly without a grant of the leader. */
    void onReplacementJoined(String nodeId);

    void onQueryFinished();
  }

  private final QueryScope scope;
  private final Members members;
  private final QueryStats stats;
  private final Listener listener;
  private final Roster roster;
  private final TaskTable tasks;
  private final WindowLoader windows;
  private final CoverageLedger ledger;
  private final TaskDispatcher dispatcher;
  private final FailureLimits limits;
  private final TaskOutcomes taskOutcomes;
  private final SliceCompletion completion;
  private final LinkFaults linkFaults;
  private final StorageFaults storageFaults = new StorageFaults();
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
    Decomposition decomposition = planner.getDecomposition();
    roster = new Roster(scope, members, planner, this);
    Query query = planner.getModel().query();
    tasks = new TaskTable(decomposition);
    ledger = new CoverageLedger(scope, query, planner.getPlan(), decomposition, tasks);
    TileLocations locations = new TileLocations(scope, members, tasks);
    dispatcher =
        new TaskDispatcher(scope, query, tasks, ledger, locations, roster.getParticipants(), stats);
    windows =
        new WindowLoader(
            listener, tasks, ledger, dispatcher, roster.getParticipants(), this::onWindowLoaded);
    stats.taskCount = tasks.estimateTaskCount();
    limits = new FailureLimits(scope, members, planner.getPlan().nodeCount());
    taskOutcomes = new TaskOutcomes(scope, roster, ledger, locations, dispatcher, limits);
    completion =
        new SliceCompletion(
            scope, members, planner, roster, ledger, limits, stats, listener::onSliceFinished);
    linkFaults = new LinkFaults(members);
  }

  /** Starts from the slices that earlier drivers finished, without a silent node, if any. */
  void start(List<SliceResult> earlierResults, String silentNodeId, boolean isRecomputation) {
    roster.suspectNode(silentNodeId);
    completion.recordInitialResults(earlierResults);
    if (isRecomputation) {
      roster.limitReservation(ledger.getPendingBytes());
    }
    lastTickMillis = scope.getMillis();
    tick();
  }

  /** Recomputes the slices that the leader reports as unreadable. */
  void recomputeSlices(List<SliceResult> lostResults) {
    for (SliceResult lost : lostResults) {
      scope.execute(() -> completion.recomputeIfCurrent(lost));
    }
  }

  void recordUnreadablePack(String nodeId) {
    completion.recordUnreadablePack(nodeId);
  }

  double getProgress() {
    return ledger.getProgress();
  }

  String getWaitReason() {
    return completion.getWaitReason();
  }

  int getUnfinishedSliceCount() {
    return ledger.getPendingCount() + ledger.getOpenCount();
  }

  List<SliceResult> getResults() {
    return ledger.getResults();
  }

  List<SliceProgress> describeSlices() {
    return ledger.getSlices().stream().map(SliceState::describeProgress).toList();
  }

  void closeSessions() {
    roster.closeSessions();
  }

  @Override
  public void onJoined(Participant participant, OpenQueryResponse response) {
    stats.endQueueing();
    ledger.adoptPartials(participant, response);
    if (roster.hasSettled()) {
      listener.onReplacementJoined(participant.node.getNodeId());
    }
  }

  @Override
  public void onSettled() {
    resumeSlices(ledger.getSlices().stream().filter(SliceState::isOpen).toList());
    openPassIfDue();
  }

  @Override
  public void onReports(Participant runner, List<AttemptReport> reports, SyncResponse response) {
    stats.updateTotals(runner.node.getNodeId(), response);
    if (storageFaults.recordState(runner, response.getReadState(), scope.getMillis())) {
      scope.execute(
          () -> limits.evictReader(roster, runner, "it is cut off from the storage nodes"));
    }
    List<LinkFaults.Failure> linkFailures = new ArrayList<>();
    for (AttemptReport report : reports) {
      stats.addWork(runner.node.getNodeId(), report.getStats());
      Attempt ended = Objects.requireNonNull(runner.attempts.remove(report.getAttemptId()));
      linkFailures.addAll(LinkFaults.findFailures(ended, report));
      switch (ended) {
        case Attempt.OfTask attempt -> acceptTaskReport(runner, attempt, report);
        case Attempt.OfSlice attempt -> completion.acceptReport(runner, attempt, report);
      }
    }
    if (reports.isEmpty()) {
      return;
    }
    dispatcher.fillWindow(runner, true);
    openPassIfDue();
    linkFailures.forEach(failure -> recordLinkFailure(runner, failure));
    finishIfDone();
  }

  @Override
  public void onEvicted(Participant participant, String reason) {
    String nodeId = participant.node.getNodeId();
    scope.logInfo("evicting " + nodeId + ": " + reason);
    stats.lostNodeCount++;
    limits.recordEviction(participant.node, reason);
    linkFaults.removeLinks(participant);
    storageFaults.removeParticipant(participant);
    List<Integer> reclaimedTasks = dispatcher.reclaimTasks(participant);
    List<Partial> dropped = ledger.dropPartials(participant);
    dropped.forEach(partial -> stats.redoneReadingCount += partial.readingCount);
    // Redoing the partials can take longer than a slice may keep failing.
    dropped.forEach(partial -> limits.forgetFailures("slice " + partial.slice.index));
    completion.removeOwner(participant);
    roster.fillVacancies();
    if (roster.hasSettled()) {
      ledger.openSlices(roster.getParticipants());
      reclaimedTasks.forEach(dispatcher::enqueueTask);
      onSettled();
    }
  }

  private void onWindowLoaded() {
    stats.taskCount = tasks.estimateTaskCount();
    if (tasks.isFullyListed()) {
      completion.recordInitialResults(List.of());
      ledger.getSlices().forEach(completion::finishIfComplete);
    }
    dispatcher.fillWindows();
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
    completion.restoreCopies(members.getVersion() != checkedMembersVersion);
    checkedMembersVersion = members.getVersion();
    if (!ledger.isFinished()) {
      roster.fillVacancies();
    }
    if (roster.hasSettled()) {
      dispatcher.fillWindows();
      dispatcher.duplicateStragglers();
      openPassIfDue();
      windows.loadWindowIfDue();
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
    slices.forEach(completion::finishIfComplete);
    dispatcher.fillWindows();
  }

  private void acceptTaskReport(Participant runner, Attempt.OfTask attempt, AttemptReport report) {
    taskOutcomes.acceptReport(runner, attempt, report);
    attempt.bindings().forEach(binding -> completion.finishIfComplete(binding.slice));
  }

  private void finishIfDone() {
    if (completion.isDone()) {
      listener.onQueryFinished();
    }
  }

  private void recordLinkFailure(Participant from, LinkFaults.Failure failure) {
    Participant to = roster.findByAddress(failure.address());
    if (to != null && to != from && roster.getParticipants().contains(from)) {
      Participant faultyEnd =
          linkFaults.recordFailure(from, to, failure.attemptStartMillis(), scope.getMillis());
      if (faultyEnd != null) {
        roster.recordFailedLink(from.node, to.node);
        roster.evict(faultyEnd, from.node.getNodeId() + " cannot reach " + to.node.getNodeId());
      }
    }
  }
}

package io.kelvin.driver;

import io.kelvin.planner.Decomposition;
import io.kelvin.planner.Planner;
import io.kelvin.protocol.proto.AttemptReport;
import io.kelvin.protocol.proto.OpenQueryResponse;
import io.kelvin.protocol.proto.SliceProgress;
import io.kelvin.protocol.proto.SliceResult;
import io.kelvin.protocol.proto.SyncResponse;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import org.roaringbitmap.RoaringBitmap;

/**
 * Runs a plan until every slice has a result. Passes and recovery are one mechanism: a slice
 * without a holder is pending, and a task runs whenever an open slice misses it.
 */
final class Execution implements SessionManager.Listener {
  private static final long TICK_MILLIS = 100;
  private static final long MIN_PAUSE_MILLIS = 5 * TICK_MILLIS;
  private static final int TICKS_PER_MEMBER_REFRESH = 5;
  private static final int MIN_TASKS_PER_ADDED_NODE = 8;

  /** The events of an execution. */
  interface Listener extends WindowLoader.Source {
    /** The slice is finished, or its copies have changed. */
    void onSliceFinished(SliceResult result);

    /** The node has opened a session, possibly without a grant of the leader. */
    void onReplacementJoined(String nodeId);

    /** Raises the memory of the driver's plan to {@code totalBytes}, or returns false. */
    boolean tryReservePlanBytes(long totalBytes);

    void onQueryFinished();
  }

  private final QueryScope scope;
  private final Members members;
  private final QueryStats stats;
  private final Listener listener;
  private final SessionManager sessions;
  private final TaskTable tasks;
  private final WindowLoader windows;
  private final CoverageTable coverageTable;
  private final TaskDispatcher dispatcher;
  private final FailureLimits limits;
  private final TaskOutcomes taskOutcomes;
  private final SliceCompletion completion;
  private final TileLocations locations;
  private final LinkFaults linkFaults;
  private final SlowNodes slowNodes;
  private final NodeGrowth growth;
  private final StorageFaults storageFaults = new StorageFaults();
  private long tickCount;
  private long lastTickMillis;
  private long awakeSinceMillis;
  private long checkedMembersVersion;
  private boolean hasLostState;

  Execution(
      QueryScope scope, Members members, Planner planner, QueryStats stats, Listener listener) {
    this.scope = scope;
    this.members = members;
    this.stats = stats;
    this.listener = listener;
    Decomposition decomposition = planner.getDecomposition();
    sessions = new SessionManager(scope, members, planner, this);

    tasks = new TaskTable(decomposition);
    coverageTable = new CoverageTable(scope, planner, tasks);
    locations = new TileLocations(scope, members, tasks);
    dispatcher =
        new TaskDispatcher(
            scope,
            members,
            planner,
            tasks,
            coverageTable,
            locations,
            sessions.getParticipants(),
            stats);
    windows =
        new WindowLoader(
            listener,
            tasks,
            coverageTable,
            dispatcher,
            sessions.getParticipants(),
            this::onWindowLoaded);
    stats.taskCount = tasks.estimateTaskCount();
    limits = new FailureLimits(scope, members, planner.getPlan().nodeCount());
    taskOutcomes =
        new TaskOutcomes(
            scope,
            sessions,
            coverageTable,
            locations,
            dispatcher,
            limits,
            storageFaults,
            new HashSet<>(),
            new HashSet<>());
    completion =
        new SliceCompletion(
            scope,
            members,
            planner,
            sessions,
            coverageTable,
            limits,
            stats,
            listener::onSliceFinished);
    linkFaults = new LinkFaults(members);
    slowNodes = new SlowNodes(scope, members, planner.getModel().query(), sessions, coverageTable);
    growth = new NodeGrowth(scope, planner, sessions, listener::tryReservePlanBytes);
  }

  /** Starts from the slices that earlier drivers finished, without a silent node, if any. */
  void start(List<SliceResult> earlierResults, String silentNodeId, boolean isRecomputation) {
    sessions.suspectNode(silentNodeId);
    completion.recordInitialResults(earlierResults);
    if (isRecomputation) {
      sessions.limitReservation(coverageTable.getPendingBytes());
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

  /** Gives up all partials and queues for memory again. The finished slices stay. */
  void yieldMemory() {
    List<Participant> released =
        coverageTable.isFinished() ? List.of() : sessions.releaseSessions();
    if (!released.isEmpty()) {
      scope.logInfo("yielding its memory at the leader's request");
      stats.preemptionCount++;
      released.forEach(this::abandonWork);
      sessions.openMissingSessions();
    }
  }

  void recordUnreadablePack(String nodeId) {
    completion.recordUnreadablePack(nodeId);
  }

  double getProgress() {
    return coverageTable.getProgress();
  }

  String getWaitReason() {
    String storageReason = locations.getWaitReason();
    return storageReason.isEmpty() ? completion.getWaitReason() : storageReason;
  }

  int getUnfinishedSliceCount() {
    return coverageTable.getPendingCount() + coverageTable.getOpenCount();
  }

  List<SliceResult> getResults() {
    return coverageTable.getResults();
  }

  /** Returns the blocks of the slices that no task can touch. */
  RoaringBitmap getEmptyBlocks() {
    RoaringBitmap blocks = new RoaringBitmap();
    for (SliceState slice : coverageTable.getSlices()) {
      if (slice.possibleTasks.isEmpty()) {
        long firstBlock = slice.definition.firstBlock();
        blocks.add(firstBlock, firstBlock + slice.definition.blockCount());
      }
    }
    blocks.runOptimize();
    return blocks;
  }

  List<SliceProgress> describeSlices() {
    return coverageTable.getSlices().stream().map(SliceState::describeProgress).toList();
  }

  void closeSessions() {
    sessions.closeSessions();
  }

  @Override
  public void onJoined(Participant participant, OpenQueryResponse response) {
    stats.endQueueing();
    dispatcher.addParticipant(participant, response);
    slowNodes.addParticipant(participant, response);
    coverageTable.adoptPartials(participant, response);
    if (sessions.hasInitialSessions()) {
      listener.onReplacementJoined(participant.node.getNodeId());
    }
  }

  @Override
  public void onSessionsOpened() {
    slowNodes.updateSlowdowns();
    resumeOpenSlices();
    openPassIfDue();
  }

  @Override
  public void onReports(Participant runner, List<AttemptReport> reports, SyncResponse response) {
    stats.updateTotals(runner.node.getNodeId(), response);
    dispatcher.recordLoad(runner, response);
    slowNodes.recordLoad(runner, response);
    coverageTable.recordSpill(runner, response.getSpilledBytes());
    if (storageFaults.recordState(
        runner, response.getReadState(), scope.getMillis(), members.getStorageLatenessMillis())) {
      scope.execute(
          () -> limits.evictReader(sessions, runner, "it is cut off from the storage nodes"));
    }
    List<LinkFaults.Failure> linkFailures = new ArrayList<>();
    for (AttemptReport report : reports) {
      stats.addWork(runner.node.getNodeId(), report.getStats());
      slowNodes.recordWork(runner, report.getStats());
      Attempt ended = Objects.requireNonNull(runner.attempts.remove(report.getAttemptId()));
      linkFailures.addAll(LinkFaults.findFailures(ended, report));
      switch (ended) {
        case Attempt.OfTask attempt when report.getIsRecalled() ->
            dispatcher.acceptRecall(runner, attempt);
        case Attempt.OfTask attempt -> acceptTaskReport(runner, attempt, report);
        case Attempt.OfSlice attempt when report.getIsStateLost() && attempt.isCurrent() ->
            dropKeptState(attempt.slice());
        case Attempt.OfSlice attempt -> completion.acceptReport(runner, attempt, report);
      }
    }
    if (reports.isEmpty()) {
      return;
    }
    if (reports.stream().anyMatch(AttemptReport::getIsRecalled)) {
      dispatcher.dispatchTasks();
    } else {
      dispatcher.dispatchTasksTo(runner, true);
    }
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
    abandonWork(participant);
    sessions.openMissingSessions();
    if (sessions.hasInitialSessions()) {
      coverageTable.openSlices(listFastParticipants());
      onSessionsOpened();
    }
  }

  /** Makes the tasks and the partials of a node that has left the query missing again. */
  private void abandonWork(Participant participant) {
    linkFaults.removeLinks(participant);
    slowNodes.removeParticipant(participant);
    storageFaults.removeParticipant(participant);
    dispatcher.reclaimTasks(participant);
    List<Partial> dropped = coverageTable.dropPartials(participant);
    dropped.forEach(partial -> stats.redoneReadingCount += partial.readingCount);
    // Redoing the partials can take longer than a slice may keep failing.
    dropped.forEach(partial -> limits.forgetFailures("slice " + partial.slice.index));
    completion.removeOwner(participant);
  }

  private void onWindowLoaded() {
    stats.taskCount = tasks.estimateTaskCount();
    if (tasks.isFullyListed()) {
      completion.recordInitialResults(List.of());
      coverageTable.getSlices().forEach(completion::finishIfComplete);
    }
    dispatcher.dispatchTasks();
  }

  private void tick() {
    long nowMillis = scope.getMillis();
    // After a pause of this node, its peers' silence proves nothing.
    if (nowMillis - lastTickMillis > MIN_PAUSE_MILLIS) {
      awakeSinceMillis = nowMillis;
    }
    lastTickMillis = nowMillis;
    List.copyOf(sessions.getParticipants())
        .forEach(participant -> participant.channel.checkSilence(awakeSinceMillis));
    if (++tickCount % TICKS_PER_MEMBER_REFRESH == 0) {
      members.refresh();
    }
    completion.restoreCopies(members.getVersion() != checkedMembersVersion);
    checkedMembersVersion = members.getVersion();
    if (!coverageTable.isFinished()) {
      sessions.openMissingSessions();
    }
    if (sessions.hasInitialSessions()) {
      if (hasLostState) {
        hasLostState = false;
        resumeOpenSlices();
      }
      slowNodes.checkParticipants(TICK_MILLIS);
      completion.replaceSlowOwners();
      growth.addNodesIfDue(getProgress(), dispatcher.getQueuedCount());
      dispatcher.dispatchTasks();
      dispatcher.recallTasks();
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
    if (coverageTable.getPendingCount() == 0
        || dispatcher.hasQueuedTasks()
        || !sessions.hasInitialSessions()) {
      return;
    }
    List<Participant> participants = listFastParticipants();
    long freeBytes = participants.stream().mapToLong(node -> node.freeBytes).sum();
    long capacityBytes = participants.stream().mapToLong(node -> node.denseBytes).sum();
    if (coverageTable.getOpenCount() == 0
        || freeBytes >= Math.min(coverageTable.getPendingBytes(), capacityBytes / 2)) {
      List<SliceState> opened = coverageTable.openSlices(participants);
      stats.passCount += opened.isEmpty() ? 0 : 1;
      resumeSlices(opened);
    }
  }

  private List<Participant> listFastParticipants() {
    return sessions.getParticipants().stream().filter(node -> !node.avoidsSlices).toList();
  }

  private void resumeOpenSlices() {
    resumeSlices(coverageTable.getSlices().stream().filter(SliceState::isOpen).toList());
  }

  /** Queues the tasks that the slices miss, and finishes the slices that miss none. */
  private void resumeSlices(List<SliceState> slices) {
    dispatcher.enqueueTasks(
        RoaringBitmap.or(slices.stream().map(slice -> slice.missingTasks).iterator()).stream());
    slices.forEach(completion::finishIfComplete);
    dispatcher.dispatchTasks();
  }

  private void acceptTaskReport(Participant runner, Attempt.OfTask attempt, AttemptReport report) {
    taskOutcomes.acceptReport(runner, attempt, report);
    attempt.bindings().forEach(binding -> completion.finishIfComplete(binding.slice));
  }

  /**
   * The next tick queues the tasks, so that one scan serves the slices that lose their state
   * together.
   */
  private void dropKeptState(SliceState slice) {
    scope.logInfo("scanning for slice " + slice.index + ": its kept state is lost");
    // The plan has only the nodes for what the state lacked.
    sessions.requireNodes(slice.keptTasks.getCardinality() / MIN_TASKS_PER_ADDED_NODE);
    coverageTable.dropKeptState(slice);
    hasLostState = true;
  }

  private void finishIfDone() {
    if (completion.isDone()) {
      listener.onQueryFinished();
    }
  }

  private void recordLinkFailure(Participant from, LinkFaults.Failure failure) {
    Participant to = sessions.findByAddress(failure.address());
    if (to != null && to != from && sessions.getParticipants().contains(from)) {
      Participant faultyEnd =
          linkFaults.recordFailure(from, to, failure.attemptStartMillis(), scope.getMillis());
      if (faultyEnd != null) {
        sessions.recordFailedLink(from.node, to.node);
        sessions.evict(faultyEnd, from.node.getNodeId() + " cannot reach " + to.node.getNodeId());
      }
    }
  }
}

package io.kelvin.coordinator.query;

import io.kelvin.coordinator.admission.Admission;
import io.kelvin.coordinator.membership.FailureDetector;
import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.membership.Permission;
import io.kelvin.coordinator.query.ActiveQuery.FailedDriver;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.DriverMethods;
import io.kelvin.protocol.MemoryBudget;
import io.kelvin.protocol.proto.AssignDriver;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.QueryRecord;
import io.kelvin.protocol.proto.SliceResult;
import io.kelvin.protocol.proto.StartDriverRequest;
import io.kelvin.protocol.proto.StopDriverRequest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts each query's driver on a lightly loaded compute node, and replaces it when it fails. */
final class DriverSupervisor {
  private static final Logger LOG = LoggerFactory.getLogger(DriverSupervisor.class);
  static final long SILENCE_TIMEOUT_MILLIS = 2_000;

  /** If the node's heartbeats have stopped too: as long as a driver waits for a participant. */
  private static final long SILENT_NODE_TIMEOUT_MILLIS = 1_500;

  static final long NO_NODE_TIMEOUT_MILLIS = 15_000;
  static final int MAX_FAILED_DRIVER_COUNT = 10;

  /** Ends a query whose drivers all advance, but stall below the query's greatest progress. */
  private static final int MAX_ADVANCING_FAILED_DRIVER_COUNT = 100;

  /** A driver holds these before its plan has memory. */
  private static final int MAX_SENT_SLICE_COUNT = 32;

  /** A driver that has waited in a queue for this long shows that its query stalls no driver. */
  private static final long MIN_HEALTHY_WAIT_MILLIS = 10_000;

  private static final long MEMORY_REPORT_TIMEOUT_MILLIS = 10_000;
  private static final long CALL_TIMEOUT_MILLIS = 30_000;
  private static final long PENDING_CHOICE_TIMEOUT_MILLIS = 2_000;

  /** A choice whose commit is under way. Without these, a burst's queries would share one node. */
  private record PendingChoice(String nodeId, long millis) {}

  private final LeaderTerm term;
  private final Membership membership;
  private final Admission admission;
  private final Collection<ActiveQuery> queries;
  private final Consumer<ActiveQuery> stallHandler;
  private final BiConsumer<ActiveQuery, KelvinException> failureHandler;

  /** When a driver last failed on each node; such a node is avoided until its next heartbeat. */
  private final Map<String, Long> failureMillisByNode = new HashMap<>();

  private final List<PendingChoice> pendingChoices = new ArrayList<>();
  private final Map<String, Long> lastChoiceByNode = new HashMap<>();
  private long choiceCount;

  /**
   * @param queries a live view of the queries that have not ended
   * @param stallHandler suspends or ends a query whose drivers' nodes have stalled too often
   * @param failureHandler ends a query for which no driver can run
   */
  DriverSupervisor(
      LeaderTerm term,
      Membership membership,
      Admission admission,
      Collection<ActiveQuery> queries,
      Consumer<ActiveQuery> stallHandler,
      BiConsumer<ActiveQuery, KelvinException> failureHandler) {
    this.term = term;
    this.membership = membership;
    this.admission = admission;
    this.queries = queries;
    this.stallHandler = stallHandler;
    this.failureHandler = failureHandler;
  }

  /** Returns the best node for a driver, preferably not among {@code avoidedNodeIds}, or null. */
  @Nullable Node chooseNode(List<String> avoidedNodeIds) {
    return chooseNode(avoidedNodeIds, -1);
  }

  private @Nullable Node chooseNode(List<String> avoidedNodeIds, long insufficientBudgetBytes) {
    Map<String, Integer> driverCounts = new HashMap<>();
    queries.forEach(query -> driverCounts.merge(query.driver.getNodeId(), 1, Integer::sum));
    long nowMillis = term.getMillis();
    pendingChoices.removeIf(choice -> nowMillis - choice.millis() > PENDING_CHOICE_TIMEOUT_MILLIS);
    pendingChoices.forEach(choice -> driverCounts.merge(choice.nodeId(), 1, Integer::sum));
    List<String> degradedNodeIds = membership.getDegradedNodeIds();
    Comparator<Node> order =
        Comparator.comparing((Node node) -> !node.isLive() || isSuspect(node))
            .thenComparingInt(node -> avoidedNodeIds.lastIndexOf(node.getId()))
            .thenComparing(node -> degradedNodeIds.contains(node.getId()))
            // The earlier drivers may have stopped because their nodes cannot hold the plan.
            .thenComparingLong(
                node -> avoidedNodeIds.size() > 1 ? -node.getInfo().getMemoryBudgetBytes() : 0)
            .thenComparingDouble(
                node ->
                    driverCounts.getOrDefault(node.getId(), 0)
                        / Math.max(1.0, node.getInfo().getCoreCount()))
            // A node that drove recently has compiled the planner, and has its connections open.
            .thenComparingLong(
                node ->
                    avoidedNodeIds.isEmpty() ? -lastChoiceByNode.getOrDefault(node.getId(), 0L) : 0)
            .thenComparingInt(node -> admission.getQueryCount(node.getId()));
    List<Node> nodes = new ArrayList<>(membership.getNodes());
    if (!avoidedNodeIds.isEmpty()) {
      // In the order of ids, a driver would move to each next node of a rolling restart.
      Collections.shuffle(nodes, term.getRandom());
    }
    Node chosen =
        nodes.stream()
            .filter(membership::acceptsQueries)
            .filter(node -> node.getInfo().getMemoryBudgetBytes() > insufficientBudgetBytes)
            .min(order)
            .orElse(null);
    if (chosen != null) {
      lastChoiceByNode.put(chosen.getId(), ++choiceCount);
      pendingChoices.add(new PendingChoice(chosen.getId(), nowMillis));
    }
    return chosen;
  }

  KelvinException createNoNodeError(ErrorCode code) {
    return new KelvinException(
        code, "no compute node is available; " + membership.describeUnavailableNodes(false));
  }

  /** Starts the committed epoch's driver, once its node has memory for the query's text. */
  void startDriver(ActiveQuery query, String silentNodeId) {
    pendingChoices.stream()
        .filter(choice -> choice.nodeId().equals(query.driver.getNodeId()))
        .findFirst()
        .ifPresent(pendingChoices::remove);
    Node node = findDriverNode(query);
    query.isStartDeferred =
        node != null
            && DriverTextBudget.isLimited(query)
            && !new DriverTextBudget(queries, query).tryAddQuery(query, node);
    if (query.isStartDeferred) {
      query.waitReason = "waiting for memory for its text on node " + query.driver.getNodeId();
    } else if (node != null) {
      sendStart(query, node, silentNodeId);
    }
  }

  private void startDeferredDrivers() {
    List<ActiveQuery> deferred =
        queries.stream()
            .filter(
                query ->
                    query.isStartDeferred
                        && query.pendingError == null
                        && !query.crashes.isSuspended())
            .toList();
    if (deferred.isEmpty()) {
      return;
    }
    DriverTextBudget budget = new DriverTextBudget(queries, null);
    for (ActiveQuery query : deferred) {
      query.lastReportMillis = membership.getDetector().getObservedMillis();
      query.driverStartMillis = query.lastReportMillis;
      Node node = findDriverNode(query);
      if (node != null && !query.isEnding && budget.tryAddQuery(query, node)) {
        query.isStartDeferred = false;
        query.waitReason = "";
        sendStart(query, node, "");
      }
    }
  }

  /** Sends the committed epoch to its process. If that is lost, the driver's silence shows it. */
  private void sendStart(ActiveQuery query, Node node, String silentNodeId) {
    int epoch = query.epoch;
    StartDriverRequest.Builder request =
        StartDriverRequest.newBuilder()
            .setSpec(query.spec)
            .setEpoch(epoch)
            .setIncarnation(node.getIncarnation())
            .setHasIdenticalQuery(query.identicalQueryId != 0 && !query.slices.hasShape())
            .setSilentNodeId(silentNodeId);
    query.recordPresence(node.getId(), term.getMillis());
    request.setIsRecomputation(query.isRecomputation);
    request.addAllUnreadablePackNodeIds(query.unreadablePackNodeIds);
    if (query.slices.getSliceCount() > MAX_SENT_SLICE_COUNT) {
      request.setShape(query.slices.getShape()).setMustListSlices(true);
    } else if (query.slices.hasShape()) {
      request.setShape(query.slices.getShape());
      query.slices.getSlicesAfter(0).stream()
          .filter(slice -> !query.slices.isLost(slice.getSlice()))
          .forEach(request::addFinishedSlices);
    }
    if (query.isRecomputation && query.spec.getLayoutVersion() != 0) {
      for (SliceResult slice :
          query.slices.getSlicesAfter(0).stream()
              .sorted(Comparator.comparingInt(SliceResult::getSlice))
              .toList()) {
        request.getShapeBuilder().addPublishedSliceBlockCounts(slice.getBlockCount());
      }
    }
    term.call(node.getAddress(), DriverMethods.START_DRIVER, request.build(), CALL_TIMEOUT_MILLIS)
        .whenComplete(
            (_, failure) -> {
              if (failure != null && query.epoch == epoch && !query.hasFullReport) {
                handleStartFailure(query, KelvinException.from(failure));
              }
            });
  }

  void stopDriver(ActiveQuery query) {
    Node node = membership.findNode(query.driver.getNodeId());
    if (node != null) {
      // If this is lost, the driver stops when its next report is FENCED.
      StopDriverRequest request =
          StopDriverRequest.newBuilder().setQueryId(query.getId()).setEpoch(query.epoch).build();
      term.call(node.getAddress(), DriverMethods.STOP_DRIVER, request, CALL_TIMEOUT_MILLIS);
    }
  }

  /** From now on, only nodes that are larger than the present driver's get the query's driver. */
  void requireLargerNode(ActiveQuery query) {
    Node node = findDriverNode(query);
    if (node != null) {
      query.insufficientBudgetBytes = node.getInfo().getMemoryBudgetBytes();
      query.waitReason = "waiting for a compute node that can hold its plan";
    }
  }

  /**
   * Replaces a driver that cannot advance, if the files of its layout have been replaced. Returns
   * false if they have not.
   */
  boolean tryRestartInPresentLayout(ActiveQuery query) {
    boolean hasEndedLayout = query.hasEndedLayout(term.getCatalog());
    if (hasEndedLayout) {
      replaceDriver(query, "tiles of its dataset have moved to other files", false);
    }
    return hasEndedLayout;
  }

  /** Returns whether a query whose reservation was refused is to wait for a larger node. */
  boolean tryWaitForLargerExecutor(ActiveQuery query, long floorBytes) {
    List<Node> fittingNodes =
        membership.getNodes(
            node ->
                !node.isStorage()
                    && new MemoryBudget(node.getInfo().getMemoryBudgetBytes()).getAccumulatorBytes()
                        >= floorBytes);
    if (fittingNodes.isEmpty() || fittingNodes.stream().anyMatch(Permission.SCHEDULE)) {
      return false;
    }
    if (query.withoutExecutorSinceMillis < 0) {
      query.withoutExecutorSinceMillis = membership.getDetector().getObservedMillis();
    }
    return true;
  }

  void checkDrivers() {
    FailureDetector detector = membership.getDetector();
    startDeferredDrivers();
    for (ActiveQuery query : List.copyOf(queries)) {
      if (query.pendingError != null) {
        failureHandler.accept(query, query.pendingError);
        continue;
      }
      if (query.crashes.isSuspended()) {
        // A new driver would plan the query, which may be what ends its nodes.
        query.mayBeStopped = true;
        query.withoutDriverSinceMillis = -1;
        continue;
      }
      // Each failure lengthens the timeout, in case the query itself stalls its drivers.
      long timeoutMillis =
          (isNodeSilent(query) ? SILENT_NODE_TIMEOUT_MILLIS : SILENCE_TIMEOUT_MILLIS)
                  * (1 + Math.min(query.failedDrivers.size(), MAX_FAILED_DRIVER_COUNT))
              + detector.getExtensionMillis();
      long silenceMillis = detector.getObservedMillis() - query.lastReportMillis;
      if (isAwaitingMemoryReport(query, silenceMillis)) {
        continue;
      }
      if (query.withoutExecutorSinceMillis >= 0) {
        query.withoutExecutorSinceMillis = waitForNode(query, query.withoutExecutorSinceMillis);
      }
      if (isDriverNodeTooSmall(query)) {
        replaceDriver(query, "its node cannot hold the plan", false);
      } else if (findDriverNode(query) == null) {
        Node node = membership.findNode(query.driver.getNodeId());
        replaceDriver(query, "its node died or restarted", node == null || !node.hasStopped());
      } else if (silenceMillis > timeoutMillis) {
        replaceDriver(query, "it sent no report for " + silenceMillis + " ms", true);
      } else if (canLeaveSlowNode(query)) {
        replaceDriver(query, "its node is slow", false);
      } else {
        query.withoutDriverSinceMillis = -1;
        boolean isQueued =
            query.planQueuePosition > 0
                || query.sliceQueueStatus != null
                || admission.getQueueStatus(query.getId()) != null;
        if (isQueued
            && query.lastReportMillis - query.driverStartMillis > MIN_HEALTHY_WAIT_MILLIS) {
          query.clearFailedDrivers();
        }
      }
    }
  }

  private boolean isDriverNodeTooSmall(ActiveQuery query) {
    Node node = findDriverNode(query);
    return node != null && node.getInfo().getMemoryBudgetBytes() <= query.insufficientBudgetBytes;
  }

  /** A driver that was started on a slow node stays, because no better node could take it. */
  private boolean canLeaveSlowNode(ActiveQuery query) {
    Node node = findDriverNode(query);
    if (node == null || !node.hasBecomeSlowAfter(query.driverStartMillis)) {
      return false;
    }
    List<String> degradedNodeIds = membership.getDegradedNodeIds();
    return degradedNodeIds.contains(node.getId())
        && membership.getNodes(membership::acceptsQueries).stream()
            .anyMatch(
                other ->
                    !degradedNodeIds.contains(other.getId())
                        && other.getInfo().getMemoryBudgetBytes() > query.insufficientBudgetBytes);
  }

  private boolean isNodeSilent(ActiveQuery query) {
    Node node = findDriverNode(query);
    return node != null && node.isLive() && membership.isLate(node);
  }

  private boolean isNodeSilentOrDead(ActiveQuery query) {
    return isNodeSilent(query) || findDriverNode(query) == null;
  }

  private boolean isSuspect(Node node) {
    Long failureMillis = failureMillisByNode.get(node.getId());
    return membership.isLate(node)
        || (failureMillis != null && failureMillis >= node.getHeartbeatMillis());
  }

  private @Nullable Node findDriverNode(ActiveQuery query) {
    Node node = membership.findNode(query.driver.getNodeId());
    return node != null
            && node.permits(Permission.READ)
            && node.getIncarnation() == query.driver.getIncarnation()
        ? node
        : null;
  }

  /** Only such a failure can be the query's own fault; see also {@link MemoryFailures}. */
  private boolean hasProcessSurvived(FailedDriver driver) {
    Node node = membership.findNode(driver.getNodeId());
    return node != null
        && node.getIncarnation() == driver.process().getIncarnation()
        && (node.permits(Permission.READ) || node.getHeartbeatMillis() > driver.millis());
  }

  /** The report of a second node that has run out of memory would spare a third. */
  private boolean isAwaitingMemoryReport(ActiveQuery query, long silenceMillis) {
    return !query.exhaustedNodeIds.isEmpty()
        && !query.exhaustedNodeIds.contains(query.driver.getNodeId())
        && silenceMillis < MEMORY_REPORT_TIMEOUT_MILLIS;
  }

  private void handleStartFailure(ActiveQuery query, KelvinException error) {
    switch (error.getCode()) {
      case INVALID_QUERY, INVALID_INPUT, REFUSED -> failureHandler.accept(query, error);
      default -> {
        failureMillisByNode.put(query.driver.getNodeId(), term.getMillis());
        // Without a healthy node, the silence timeout paces the attempts.
        Node next = chooseNode(List.of(), query.insufficientBudgetBytes);
        if (next != null && !isSuspect(next)) {
          replaceDriver(
              query,
              "it did not start: " + error.getMessage(),
              isCountedStartFailure(query, error));
        }
      }
    }
  }

  /** Many nodes can fail at once, and seem live until their heartbeats are late. */
  private boolean isCountedStartFailure(ActiveQuery query, KelvinException error) {
    if (error.getCode() != ErrorCode.UNAVAILABLE) {
      return true;
    }
    long nowMillis = membership.getDetector().getObservedMillis();
    if (query.unreachableSinceMillis < 0) {
      query.unreachableSinceMillis = nowMillis;
    }
    return nowMillis - query.unreachableSinceMillis > NO_NODE_TIMEOUT_MILLIS;
  }

  /**
   * {@code isCounted} says whether the failure counts towards {@link #MAX_FAILED_DRIVER_COUNT}
   * while the driver's process lives.
   */
  private void replaceDriver(ActiveQuery query, String reason, boolean isCounted) {
    if (query.isReplacingDriver || query.isEnding || query.hasEnded || term.hasEnded()) {
      return;
    }
    String oldNodeId = query.driver.getNodeId();
    if (!isDriverNodeTooSmall(query)) {
      failureMillisByNode.put(oldNodeId, term.getMillis());
    }
    List<String> avoidedNodeIds =
        new ArrayList<>(query.failedDrivers.stream().map(FailedDriver::getNodeId).toList());
    avoidedNodeIds.add(oldNodeId);
    Node node = chooseNode(avoidedNodeIds, query.insufficientBudgetBytes);
    if (node == null) {
      query.withoutDriverSinceMillis = waitForNode(query, query.withoutDriverSinceMillis);
      return;
    }
    query.withoutDriverSinceMillis = -1;
    if (!query.mayBeStopped) {
      if (isCounted) {
        // A node behind a lasting one-way cut is silent too, but its drivers never report.
        boolean isPause =
            query.lastReportMillis > query.driverStartMillis && isNodeSilentOrDead(query);
        query.failedDrivers.add(new FailedDriver(query.driver, term.getMillis(), isPause));
      }
      if (enforceFailureLimits(query, reason)) {
        return;
      }
    }
    LOG.warn(
        "query {}: moving the driver from node {} to node {}, because {}",
        query.getIdText(),
        oldNodeId,
        node.getId(),
        reason);
    assignDriver(query, node.toCopy());
  }

  /** Fails or suspends the query, and returns true, if too many drivers failed on live nodes. */
  private boolean enforceFailureLimits(ActiveQuery query, String reason) {
    List<FailedDriver> stalledDrivers =
        query.failedDrivers.stream()
            .skip(query.failureCountAtLastAdvance)
            .filter(this::hasProcessSurvived)
            .toList();
    List<String> failedNodeIds =
        stalledDrivers.stream()
            .filter(driver -> !driver.isPause())
            .map(FailedDriver::getNodeId)
            .toList();
    String message;
    if (failedNodeIds.size() >= MAX_FAILED_DRIVER_COUNT) {
      message =
          "the query's driver failed on the live nodes %s without any progress; the last one because %s"
              .formatted(failedNodeIds, reason);
    } else if (stalledDrivers.size() >= MAX_FAILED_DRIVER_COUNT
        && query.failedDrivers.getLast().isPause()
        && isNodeSilentOrDead(query)) {
      stallHandler.accept(query);
      return true;
    } else if (query.failedDrivers.stream().filter(this::hasProcessSurvived).count()
        < MAX_ADVANCING_FAILED_DRIVER_COUNT) {
      return false;
    } else if (isNodeSilentOrDead(query)) {
      // Pauses of whole nodes are tolerated faults, unless the query causes them.
      stallHandler.accept(query);
      return true;
    } else {
      message =
          "%d drivers failed on live nodes below the query's greatest progress; the last one because %s"
              .formatted(MAX_ADVANCING_FAILED_DRIVER_COUNT, reason);
    }
    failureHandler.accept(query, new KelvinException(ErrorCode.INSUFFICIENT_NODES, message));
    return true;
  }

  /** Fails the query at its timeout. Returns the next {@code sinceMillis}, which is -1 at first. */
  private long waitForNode(ActiveQuery query, long sinceMillis) {
    long nowMillis = membership.getDetector().getObservedMillis();
    boolean isNodeAwaited =
        membership.getNodes().stream()
            .anyMatch(
                node ->
                    !node.isStorage()
                        && membership.isAwaited(node)
                        && node.getInfo().getMemoryBudgetBytes() > query.insufficientBudgetBytes);
    if (isNodeAwaited && query.insufficientBudgetBytes < 0) {
      query.waitReason =
          "waiting for a compute node; " + membership.describeUnavailableNodes(false);
    }
    if (sinceMillis < 0 || membership.hasWarmingComputeNode()) {
      return nowMillis;
    }
    if (nowMillis - sinceMillis > NO_NODE_TIMEOUT_MILLIS && !isNodeAwaited) {
      boolean needsLargerNode =
          query.insufficientBudgetBytes >= 0 || query.withoutExecutorSinceMillis >= 0;
      failureHandler.accept(
          query,
          needsLargerNode
              ? createNoLargeNodeError(query)
              : createNoNodeError(ErrorCode.INSUFFICIENT_NODES));
    }
    return sinceMillis;
  }

  /**
   * After INSUFFICIENT_NODES, readers restart a recomputation until a larger node returns. That
   * would never end once the node is removed.
   */
  private KelvinException createNoLargeNodeError(ActiveQuery query) {
    boolean isLargestNodeAvailable =
        membership.getNodes(node -> !node.isStorage()).stream()
            .max(
                Comparator.comparingLong((Node node) -> node.getInfo().getMemoryBudgetBytes())
                    .thenComparing(membership::acceptsQueries))
            .filter(membership::acceptsQueries)
            .isPresent();
    return new KelvinException(
        query.isRecomputation && isLargestNodeAvailable
            ? ErrorCode.REFUSED
            : ErrorCode.INSUFFICIENT_NODES,
        "no available compute node can hold the query's plan and one slice; "
            + membership.describeUnavailableNodes(false));
  }

  /** Commits the next epoch, and starts its driver. */
  void assignDriver(ActiveQuery query, BlobCopy driver) {
    query.isReplacingDriver = true;
    AssignDriver.Builder command =
        AssignDriver.newBuilder()
            .setQueryId(query.getId())
            .setEpoch(query.epoch + 1)
            .setDriver(driver);
    term.logFailure(
        term.submit(
                query.isRecomputation
                    ? Command.newBuilder().setAssignRecomputation(command)
                    : Command.newBuilder().setAssignDriver(command))
            .whenComplete((result, failure) -> query.isReplacingDriver = false)
            .thenAccept(result -> switchDriver(query, result.getQuery())),
        "replacing the driver of query " + query.getIdText());
  }

  private void switchDriver(ActiveQuery query, QueryRecord record) {
    if (query.hasEnded || record.getEpoch() <= query.epoch) {
      return;
    }
    stopDriver(query);
    String silentNodeId =
        isNodeSilent(query) && !query.driver.equals(record.getDriver())
            ? query.driver.getNodeId()
            : "";
    query.epoch = record.getEpoch();
    query.driver = record.getDriver();
    query.withoutExecutorSinceMillis = -1;
    query.mayBeStopped = false;
    query.hasFullReport = false;
    query.lastReportSequence = 0;
    query.awaitsIdenticalQuery = false;
    query.lastReportMillis = membership.getDetector().getObservedMillis();
    query.driverStartMillis = query.lastReportMillis;
    query.lastAdvanceMillis = query.lastReportMillis;
    if (query.hasEndedLayout(term.getCatalog())) {
      query.pinPresentLayout(term.getLayoutPins());
    }
    if (query.pendingError == null) {
      startDriver(query, silentNodeId);
    }
  }
}

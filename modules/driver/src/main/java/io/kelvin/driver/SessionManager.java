package io.kelvin.driver;

import io.kelvin.core.Backoff;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.core.Strategy;
import io.kelvin.planner.HomeAssigner;
import io.kelvin.planner.Plan;
import io.kelvin.planner.Planner;
import io.kelvin.protocol.ExecutorMethods;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.MemoryBudget;
import io.kelvin.protocol.proto.AttemptReport;
import io.kelvin.protocol.proto.ExecutorCommand;
import io.kelvin.protocol.proto.Member;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.NodeRole;
import io.kelvin.protocol.proto.OpenQueryRequest;
import io.kelvin.protocol.proto.OpenQueryResponse;
import io.kelvin.protocol.proto.ReserveMemoryRequest;
import io.kelvin.protocol.proto.ReserveMemoryResponse;
import io.kelvin.protocol.proto.SyncResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The compute nodes of a query: reserves their memory, opens their sessions, evicts those that seem
 * to have failed, and replaces them. A wrong eviction costs only time.
 */
final class SessionManager {
  private static final long LEADER_TIMEOUT_MILLIS = 5_000;
  private static final long RETRY_DELAY_MILLIS = 100;
  private static final long REFUSAL_RETRY_MILLIS = 25;
  private static final int MAX_REFUSAL_RETRIES = 12;
  private static final Backoff EXCLUSION_BACKOFF = new Backoff(2_000, 64_000);
  private static final long SLOW_NODE_EXCLUSION_MILLIS = 60_000;
  private static final int POLL_MILLIS = 300;
  private static final int POLL_MILLIS_PER_MEMBER = 2;
  private static final int SILENCE_MILLIS = 1_200;
  private static final int SILENCE_MILLIS_PER_MEMBER = 4;
  private static final int SILENCE_MILLIS_PER_HOST_NODE = 5;
  private static final int MAX_SILENCE_DOUBLINGS = 2;
  private static final long STALL_MILLIS = 3_000;
  private static final long STALL_MILLIS_PER_HOST_NODE = 80;
  private static final int MAX_UNSTARVED_HOST_NODES = 32;
  private static final long MAX_STALL_MILLIS = 120_000;

  /** How long every granted node may fail to open a session before the query does. */
  private static final long NO_SESSION_TIMEOUT_MILLIS = 120_000;

  private static final int MIN_FAILED_OPEN_COUNT = 5;
  private static final int MAX_DOUBLINGS = 5;
  private static final int MIN_RECOMPUTED_SLICE_COUNT = 2;

  /** After this many evictions for one cause, a node rejoins only if it is needed. */
  private static final int LASTING_FAULT_COUNT = 2;

  /** If further nodes cannot read a tile either, its replicas are at fault. */
  private static final int MAX_REPLACED_READER_COUNT = 2;

  /** The events of the sessions. */
  interface Listener {
    void onJoined(Participant participant, OpenQueryResponse response);

    /** No session is being opened any more, or a replacement has joined. */
    void onSessionsOpened();

    void onReports(Participant participant, List<AttemptReport> reports, SyncResponse response);

    void onEvicted(Participant participant, String reason);
  }

  /** A node that has failed in this query. Each failure doubles its timeouts and its exclusion. */
  private static final class History {
    int evictionCount;
    int failedOpenCount;
    int diskFaultCount;

    /** The evictions for failed reads since the node's last successful task. */
    int readFaultCount;

    long excludedUntilMillis;
    long slowUntilMillis = Long.MIN_VALUE;
    boolean isSuspected;
  }

  private final QueryScope scope;
  private final Members members;

  private final Listener listener;
  private final boolean isForced;
  private final OpenQueryRequest.Builder openRequest;
  private final List<Participant> participants = new ArrayList<>();
  private final Set<String> usedNodeIds = new HashSet<>();
  private final Map<String, History> histories = new HashMap<>();
  private final Map<Set<String>, Integer> linkFaultCounts = new HashMap<>();
  private final long largestSliceBytes;
  private final long totalDenseBytes;
  private final int plannedSliceCount;
  private Plan plan;
  private int targetCount;
  private int openingCount;
  private int replacedReaderCount;

  /** When the first of the grants came that have led to no session, or null. */
  private @Nullable Long firstUnusedGrantMillis;

  private boolean isReserving;
  private boolean hasYielded;
  private boolean hasInitialSessions;

  /** Whether the only participant fails, so that even a node with a lasting fault may join. */
  private boolean needsSecondNode;

  SessionManager(QueryScope scope, Members members, Planner planner, Listener listener) {
    this.scope = scope;
    this.members = members;
    this.listener = listener;
    plan = planner.getPlan();
    largestSliceBytes = planner.getDecomposition().getLargestSliceBytes();
    totalDenseBytes = planner.getDecomposition().getDenseBytes();
    plannedSliceCount = planner.getDecomposition().slices().size();
    isForced = planner.getModel().query().strategy() != Strategy.AUTO;
    openRequest =
        OpenQueryRequest.newBuilder()
            .setSpec(scope.spec)
            .setGenerationId(scope.generationId)
            .setShape(planner.getDecomposition().shape().toBuilder().clearRegions())
            .setReadingsPerCore(planner.getReadingsPerCore())
            .setScannedReadingsPerCore(planner.getScannedReadingsPerCore())
            .setCostPerReading(planner.getModel().costPerReading())
            .addSliceStarts(0);
    planner
        .getDecomposition()
        .slices()
        .forEach(slice -> openRequest.addSliceStarts(slice.firstBlock() + slice.blockCount()));
  }

  List<Participant> getParticipants() {
    return participants;
  }

  /** Returns whether the first sessions are open, so that the partials to adopt are known. */
  boolean hasInitialSessions() {
    return hasInitialSessions;
  }

  /** Returns whether the node was evicted or unreachable, and has not answered since. */
  boolean isSuspected(String nodeId) {
    History history = histories.get(nodeId);
    return history != null && history.isSuspected;
  }

  @Nullable Participant findByAddress(String address) {
    return participants.stream()
        .filter(participant -> participant.node.getAddress().equals(address))
        .findFirst()
        .orElse(null);
  }

  /**
   * Reserves memory only for slices of {@code pendingBytes}. Any that are lost later take passes.
   */
  void limitReservation(long pendingBytes) {
    plan =
        plan.limitToShare(
            Math.max(pendingBytes, MIN_RECOMPUTED_SLICE_COUNT * largestSliceBytes),
            totalDenseBytes);
  }

  /** Replaces lost nodes. A query that holds no memory goes through the leader's queue. */
  void openMissingSessions() {
    if (isReserving || (openingCount > 0 && participants.isEmpty())) {
      return;
    }
    if (participants.isEmpty()) {
      reserveMemory();
    } else if (usedNodeIds.size() < targetCount) {
      members.getAvailable(NodeRole.NODE_ROLE_COMPUTE).stream()
          .filter(member -> isEligible(member.getInfo()))
          .filter(member -> needsSecondNode || !member.getIsDegraded())
          .sorted(Comparator.comparingLong(Member::getReservedBytes))
          .limit(targetCount - usedNodeIds.size())
          .toList()
          .forEach(member -> openSession(member.getInfo(), findSmallestGroup()));
    }
  }

  /** Adds a node to a query that has only one, in case that one is the cause of its failures. */
  void requireSecondNode() {
    requireNodes(2);
    needsSecondNode = participants.size() < 2;
  }

  /** Adds available nodes until the query has {@code nodeCount}. */
  void requireNodes(int nodeCount) {
    targetCount = Math.max(targetCount, nodeCount);
  }

  /**
   * Returns the healthy nodes outside the query that seem to have memory for a session, unless
   * queued queries need it.
   */
  Stream<Member> streamUnusedNodes() {
    if (members.getState().getHasQueuedQueries()) {
      return Stream.empty();
    }
    return members.getAvailable(NodeRole.NODE_ROLE_COMPUTE).stream()
        .filter(member -> isEligible(member.getInfo()) && !member.getIsDegraded())
        .filter(
            member ->
                member.getReservedBytes() + openRequest.getReservationBytes()
                    <= new MemoryBudget(member.getInfo().getMemoryBudgetBytes())
                        .getAccumulatorBytes());
  }

  /** Opens sessions beyond the plan's node count. */
  void addNodes(List<Member> nodes) {
    for (Member member : nodes) {
      scope.logInfo("adding " + member.getInfo().getNodeId() + " to the running query");
      openSession(member.getInfo(), findSmallestGroup());
    }
  }

  /** Evicts a node that has not failed, so the slice packs that it stores still count. */
  void evictSlowNode(Participant participant, String reason) {
    getHistory(participant.node).slowUntilMillis = scope.getMillis() + SLOW_NODE_EXCLUSION_MILLIS;
    removeParticipant(participant, reason, /* isSuspected= */ false);
  }

  void evict(Participant participant, String reason) {
    removeParticipant(participant, reason, /* isSuspected= */ true);
  }

  private void removeParticipant(Participant participant, String reason, boolean isSuspected) {
    if (participants.remove(participant)) {
      participant.channel.close();
      needsSecondNode &= !participants.isEmpty();
      excludeNode(participant.node, isSuspected);
      participants.forEach(other -> abandonPeer(other, participant.node));
      listener.onEvicted(participant, reason);
    }
  }

  private static void abandonPeer(Participant participant, NodeInfo peer) {
    participant.channel.send(
        ExecutorCommand.newBuilder().setAbandonedAddress(peer.getAddress()).build());
  }

  /** Returns how often the node has failed to write or read a spill file, this time included. */
  int recordDiskFault(NodeInfo node) {
    return ++getHistory(node).diskFaultCount;
  }

  /** Records that the node is evicted because it cannot read tiles. */
  void recordReadFault(NodeInfo node) {
    getHistory(node).readFaultCount++;
  }

  void recordSuccessfulTask(NodeInfo node) {
    History history = histories.get(node.getNodeId());
    if (history != null) {
      history.readFaultCount = 0;
    }
  }

  /** Keeps out a node that is about to be evicted for its reads, if another can take its part. */
  boolean tryKeepOutReader(NodeInfo node) {
    if (replacedReaderCount >= MAX_REPLACED_READER_COUNT || !hasUsableNode(node.getNodeId())) {
      return false;
    }
    replacedReaderCount++;
    getHistory(node).readFaultCount = LASTING_FAULT_COUNT;
    return true;
  }

  /** Records that one of two nodes is evicted because of the link between them. */
  void recordFailedLink(NodeInfo first, NodeInfo second) {
    linkFaultCounts.merge(Set.of(first.getNodeId(), second.getNodeId()), 1, Integer::sum);
  }

  /** Excludes a node as if it had been evicted, so that the first sessions do not wait for it. */
  void suspectNode(String nodeId) {
    Member member = members.findById(nodeId);
    if (member != null) {
      excludeNode(member.getInfo(), true);
    }
  }

  /** Closes and returns all sessions, or none while one is being opened. */
  List<Participant> releaseSessions() {
    List<Participant> released = openingCount > 0 ? List.of() : List.copyOf(participants);
    if (!released.isEmpty()) {
      closeSessions();
      participants.clear();
      usedNodeIds.clear();
      needsSecondNode = false;
      hasYielded = true;
    }
    return released;
  }

  void closeSessions() {
    participants.forEach(participant -> participant.channel.close());
  }

  private void reserveMemory() {
    isReserving = true;
    ReserveMemoryRequest request =
        ReserveMemoryRequest.newBuilder()
            .setQueryId(scope.spec.getQueryId())
            .setEpoch(scope.epoch)
            .setHasYielded(hasYielded)
            .setNodeCount(isForced ? 0 : plan.nodeCount())
            .setBytesPerNode(plan.getReservationBytes())
            .setMinBytesPerNode(plan.minBytes())
            .setPlannedSliceCount(plannedSliceCount)
            .setFloorBytesPerNode(plan.getFloorBytes(largestSliceBytes))
            .addAllPreferredNodeIds(plan.preferredNodeIds())
            .setPredictedCoreSeconds(plan.prediction().coreSeconds())
            .setScannedReadingsPerCore(openRequest.getScannedReadingsPerCore())
            .addAllExcludedNodeIds(
                histories.keySet().stream()
                    .filter(nodeId -> isExcludedAsSuspect(nodeId) || isKeptOut(nodeId))
                    .sorted()
                    .toList())
            .addAllExcludedNodeIds(
                members.listSlowNodes().stream().map(NodeInfo::getNodeId).toList())
            .build();
    scope.await(
        scope.context.leader().call(LeaderMethods.RESERVE_MEMORY, request, LEADER_TIMEOUT_MILLIS),
        grant -> {
          if (grant.getNodesCount() == 0 && request.getExcludedNodeIdsCount() > 0) {
            // The other nodes are busy, and have not failed to open a session.
            firstUnusedGrantMillis = null;
          }
          acceptGrant(grant);
        },
        failure -> {
          if (failure.getCode() == ErrorCode.REFUSED
              || failure.getCode() == ErrorCode.INSUFFICIENT_NODES) {
            throw failure;
          }
          scope.schedule(RETRY_DELAY_MILLIS, this::reserveMemory);
        });
  }

  private void acceptGrant(ReserveMemoryResponse grant) {
    if (grant.getNodesCount() == 0) {
      reserveMemory();
      return;
    }
    isReserving = false;
    hasYielded = false;
    if (firstUnusedGrantMillis == null) {
      firstUnusedGrantMillis = scope.getMillis();
    }
    long bytes = Math.min(grant.getBytesPerNode(), plan.getReservationBytes());
    openRequest
        .setReservationBytes(bytes)
        .setSessionBytes(plan.sessionBytes())
        .setScanExcessBytes(plan.scanExcessBytes())
        .setDenseBytes(Math.min(bytes - plan.sessionBytes(), plan.denseBytes()));
    targetCount = Math.max(plan.nodeCount(), grant.getNodesCount());
    int groupCount =
        plan.strategy() == Strategy.PARTITIONED ? grant.getNodesCount() : plan.groupCount();
    // Nodes with adjacent ids form a group, so that ids can keep a group within a rack or a site.
    List<NodeInfo> nodes =
        grant.getNodesList().stream().sorted(Comparator.comparing(NodeInfo::getNodeId)).toList();
    for (int index = 0; index < nodes.size(); index++) {
      if (isEligible(nodes.get(index))) {
        openSession(nodes.get(index), HomeAssigner.getGroup(index, nodes.size(), groupCount));
      }
    }
    if (openingCount == 0) {
      // The leader has yet to notice that the granted nodes have failed.
      members.getAvailable(NodeRole.NODE_ROLE_COMPUTE).stream()
          .filter(member -> isEligible(member.getInfo()))
          .min(Comparator.comparingLong(Member::getReservedBytes))
          .ifPresent(member -> openSession(member.getInfo(), 0));
    }
  }

  private boolean isEligible(NodeInfo node) {
    History history = histories.get(node.getNodeId());
    return !usedNodeIds.contains(node.getNodeId())
        && (history == null || scope.getMillis() >= history.excludedUntilMillis)
        && (needsSecondNode || !isKeptOut(node.getNodeId()));
  }

  /** Each return of such a node would only get more work lost. */
  private boolean isKeptOut(String nodeId) {
    return (hasLastingFault(nodeId) && hasUsableNode(nodeId))
        || isExcludedAsSlow(nodeId)
        || linkFaultCounts.entrySet().stream()
            .anyMatch(
                link ->
                    link.getValue() >= LASTING_FAULT_COUNT
                        && link.getKey().contains(nodeId)
                        && !Collections.disjoint(link.getKey(), usedNodeIds));
  }

  private boolean hasLastingFault(String nodeId) {
    History history = histories.get(nodeId);
    return history != null
        && Math.max(history.diskFaultCount, history.readFaultCount) >= LASTING_FAULT_COUNT;
  }

  private boolean isExcludedAsSlow(String nodeId) {
    History history = histories.get(nodeId);
    return history != null
        && scope.getMillis() < history.slowUntilMillis
        && !participants.isEmpty();
  }

  private boolean isExcludedAsSuspect(String nodeId) {
    History history = histories.get(nodeId);
    return history != null
        && history.isSuspected
        && scope.getMillis() < history.excludedUntilMillis;
  }

  /** Returns whether a node other than {@code faultyNodeId} can run the query. */
  boolean hasUsableNode(String faultyNodeId) {
    return members.getAvailable(NodeRole.NODE_ROLE_COMPUTE).stream()
        .map(member -> member.getInfo().getNodeId())
        .filter(nodeId -> !nodeId.equals(faultyNodeId))
        .anyMatch(nodeId -> !hasLastingFault(nodeId) && !isExcludedAsSuspect(nodeId));
  }

  private int findSmallestGroup() {
    if (plan.strategy() == Strategy.PARTITIONED) {
      return -(int) scope.createId();
    }
    int[] sizes = new int[plan.groupCount()];
    participants.forEach(participant -> sizes[participant.group]++);
    int smallest = 0;
    for (int group = 1; group < sizes.length; group++) {
      smallest = sizes[group] < sizes[smallest] ? group : smallest;
    }
    return smallest;
  }

  private void openSession(NodeInfo node, int group) {
    usedNodeIds.add(node.getNodeId());
    openingCount++;
    OpenQueryRequest request =
        openRequest
            .setSessionId(scope.createId())
            .setIncarnation(node.getIncarnation())
            .setAdoptsPartials(!hasInitialSessions && !histories.containsKey(node.getNodeId()))
            // A node that returns has longer timeouts, so it must have recovered first.
            .setMaxStalledMillis(isSuspected(node.getNodeId()) ? STALL_MILLIS : 0)
            .setPeerTimeoutMillis(
                getTimeouts(node).silenceMillis() + members.getMaxLatenessMillis())
            .build();
    sendOpen(node, group, request, MAX_REFUSAL_RETRIES);
  }

  private void sendOpen(NodeInfo node, int group, OpenQueryRequest request, int retryCount) {
    ExecutorChannel.Timeouts timeouts = getTimeouts(node);
    long timeoutMillis =
        (long) timeouts.pollMillis() + timeouts.silenceMillis() + members.getMaxLatenessMillis();
    ExecutorChannel channel =
        new ExecutorChannel(
            scope,
            node.getAddress(),
            request.getSessionId(),
            timeouts,
            members::getMaxLatenessMillis);
    scope.await(
        scope
            .context
            .transport()
            .call(node.getAddress(), ExecutorMethods.OPEN_QUERY, request, timeoutMillis),
        response -> {
          addParticipant(new Participant(node, group, channel, response.getDenseBytes()), response);
          endOpening();
        },
        failure -> {
          if (failure.getCode() == ErrorCode.INTERNAL) {
            throw failure;
          }
          boolean isRefused = failure.getCode() == ErrorCode.REFUSED;
          // The leader can grant memory a moment before its last user has released it.
          if (isRefused && retryCount > 0) {
            scope.schedule(
                REFUSAL_RETRY_MILLIS, () -> sendOpen(node, group, request, retryCount - 1));
            return;
          }
          scope.logInfo("cannot use " + node.getNodeId() + ": " + failure.getMessage());
          channel.close();
          excludeNode(node, !isRefused);
          recordFailedOpen(node, failure);
          endOpening();
        });
  }

  /** Time alone does not end the query, because it may have waited in the leader's queue. */
  private void recordFailedOpen(NodeInfo node, KelvinException failure) {
    if (++getHistory(node).failedOpenCount >= MIN_FAILED_OPEN_COUNT
        && firstUnusedGrantMillis != null
        && scope.getMillis() - firstUnusedGrantMillis > NO_SESSION_TIMEOUT_MILLIS) {
      throw new KelvinException(
          ErrorCode.INSUFFICIENT_NODES,
          "none of the compute nodes %s has accepted the query for over %d ms; the last because %s"
              .formatted(
                  new TreeSet<>(histories.keySet()),
                  NO_SESSION_TIMEOUT_MILLIS,
                  failure.getMessage()));
    }
  }

  private void addParticipant(Participant participant, OpenQueryResponse response) {
    History history = histories.get(participant.node.getNodeId());
    if (history != null) {
      history.isSuspected = false;
      history.failedOpenCount = 0;
    }
    participants.add(participant);
    needsSecondNode = false;
    firstUnusedGrantMillis = null;
    participant.channel.start(
        (reports, sync) -> listener.onReports(participant, reports, sync),
        reason -> evict(participant, reason));
    if (scope.epoch > 1) {
      // The calls of an earlier driver's session to a slow node would hold their buffers.
      members.listSlowNodes().stream()
          .filter(node -> !usedNodeIds.contains(node.getNodeId()))
          .forEach(node -> abandonPeer(participant, node));
    }
    listener.onJoined(participant, response);
  }

  private void endOpening() {
    if (--openingCount == 0 && !hasInitialSessions && !participants.isEmpty()) {
      hasInitialSessions = true;
      // Neighbours along the block curve are then in one group.
      participants.sort(
          Comparator.<Participant>comparingInt(participant -> participant.group)
              .thenComparing(participant -> participant.node.getNodeId()));
    }
    if (hasInitialSessions) {
      listener.onSessionsOpened();
    }
  }

  private History getHistory(NodeInfo node) {
    return histories.computeIfAbsent(node.getNodeId(), key -> new History());
  }

  private void excludeNode(NodeInfo node, boolean isSuspected) {
    usedNodeIds.remove(node.getNodeId());
    History history = getHistory(node);
    history.isSuspected = isSuspected;
    history.excludedUntilMillis =
        scope.getMillis() + EXCLUSION_BACKOFF.getDelayMillis(history.evictionCount + 1);
    history.evictionCount += isSuspected ? 1 : 0;
  }

  /**
   * Timeouts grow with the node count, and most with the nodes that share a machine; see
   * journal/scaling.md.
   */
  private ExecutorChannel.Timeouts getTimeouts(NodeInfo node) {
    History history = histories.get(node.getNodeId());
    int doublings = history == null ? 0 : Math.min(history.evictionCount, MAX_DOUBLINGS);
    int memberCount = members.getAll().size();
    int hostNodeCount = members.countNodesOnHost(node.getHost());
    int silenceMillis =
        SILENCE_MILLIS
            + SILENCE_MILLIS_PER_MEMBER * memberCount
            + SILENCE_MILLIS_PER_HOST_NODE * hostNodeCount;
    long stallMillis =
        STALL_MILLIS
            + silenceMillis
            + STALL_MILLIS_PER_HOST_NODE * Math.max(0, hostNodeCount - MAX_UNSTARVED_HOST_NODES);
    return new ExecutorChannel.Timeouts(
        POLL_MILLIS + POLL_MILLIS_PER_MEMBER * memberCount,
        silenceMillis << Math.min(doublings, MAX_SILENCE_DOUBLINGS),
        Math.min(MAX_STALL_MILLIS, stallMillis << (2 * doublings)));
  }
}

package io.kelvin.coordinator.compaction;

import io.kelvin.coordinator.admission.Admission;
import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.membership.Permission;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.CompactionMethods;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.PlanUsage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Gives compaction tasks their compute nodes, in order of arrival. */
final class TaskSlots {
  private static final int MAX_SLOTS_PER_NODE = 4;
  private static final int CORES_PER_SLOT = 2;
  private static final long BUDGET_BYTES_PER_SLOT = 128 << 20;

  /** While queries wait for memory, tasks run on one in this many nodes, and on at least one. */
  private static final int OVERLOAD_NODE_DIVISOR = 4;

  /**
   * While a query or a plan needs the memory that a node retains for compaction, the node gets no
   * task for this long after its last one. Its heartbeat meanwhile offers that memory.
   */
  private static final long PAUSE_MILLIS = CompactionMethods.LOAN_RETENTION_MILLIS + 1_000;

  /** For this long after a task has failed on a node, it gets one only if no other node exists. */
  private static final long FAILURE_PENALTY_MILLIS = 30_000;

  /** A task that needs a node.memory of {@code minMemoryBytes}, if any node has that. */
  private record Waiter(long minMemoryBytes, CompletableFuture<NodeInfo> node) {}

  private final LeaderTerm term;
  private final Membership membership;
  private final Admission admission;
  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private final Map<String, Integer> taskCountsByNodeId = new HashMap<>();
  private final Map<String, Long> penaltyEndsByNodeId = new HashMap<>();
  private final Map<String, Long> pauseEndsByNodeId = new HashMap<>();

  TaskSlots(LeaderTerm term, Membership membership, Admission admission) {
    this.term = term;
    this.membership = membership;
    this.admission = admission;
  }

  /** Completes with a node that the caller must release. Failing the future ends the wait. */
  CompletableFuture<NodeInfo> acquireSlot(long minMemoryBytes) {
    Waiter waiter = new Waiter(minMemoryBytes, new CompletableFuture<>());
    waiters.add(waiter);
    assignSlots();
    return waiter.node();
  }

  /**
   * Counts the task that an earlier leader has started on {@code process}, and returns the node to
   * release. Returns nothing if that process is dead.
   */
  Optional<NodeInfo> occupySlot(BlobCopy process) {
    Node node = membership.findNode(process.getNodeId());
    if (node == null || !node.toCopy().equals(process) || !node.permits(Permission.READ)) {
      return Optional.empty();
    }
    taskCountsByNodeId.merge(node.getId(), 1, Integer::sum);
    return Optional.of(node.getInfo());
  }

  /** Returns the largest node.memory of the nodes that take tasks, or 0 without any. */
  long getMaxMemoryBytes() {
    return listNodes().stream().mapToLong(TaskSlots::getMemoryBytes).max().orElse(0);
  }

  void releaseSlot(NodeInfo node) {
    taskCountsByNodeId.computeIfPresent(
        node.getNodeId(), (_, count) -> count == 1 ? null : count - 1);
    pauseEndsByNodeId.put(node.getNodeId(), term.getMillis() + PAUSE_MILLIS);
    assignSlots();
  }

  void avoidNode(NodeInfo node) {
    penaltyEndsByNodeId.put(node.getNodeId(), term.getMillis() + FAILURE_PENALTY_MILLIS);
  }

  /** Returns whether the disk of {@code node} stalls, and other nodes can take its tasks. */
  boolean hasStalledDisk(NodeInfo node) {
    return listNodes().stream()
            .anyMatch(
                live ->
                    live.getId().equals(node.getNodeId()) && live.getHeartbeat().getIsDiskSlow())
        && membership.getDegradedNodeIds().contains(node.getNodeId());
  }

  /** Returns why no task runs although some wait. */
  Optional<String> findObstacle() {
    if (waiters.isEmpty() || !taskCountsByNodeId.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        admission.hasWaitingQueries() ? "queries wait for memory" : "no compute node is live");
  }

  /** Call this periodically too, since nodes and queries come and go. */
  void assignSlots() {
    penaltyEndsByNodeId.values().removeIf(endMillis -> endMillis <= term.getMillis());
    pauseEndsByNodeId.values().removeIf(endMillis -> endMillis <= term.getMillis());
    waiters.removeIf(waiter -> waiter.node().isDone());
    while (!waiters.isEmpty()) {
      Optional<Node> node = chooseNode(waiters.getFirst().minMemoryBytes());
      if (node.isEmpty()) {
        return;
      }
      CompletableFuture<NodeInfo> waiter = waiters.removeFirst().node();
      if (!waiter.isDone()) {
        taskCountsByNodeId.merge(node.get().getId(), 1, Integer::sum);
        waiter.complete(node.get().getInfo());
      }
    }
  }

  private List<Node> listNodes() {
    return membership.getNodes(node -> !node.isStorage() && node.permits(Permission.SCHEDULE));
  }

  private Optional<Node> chooseNode(long minMemoryBytes) {
    List<Node> nodes = new ArrayList<>(listNodes());
    if (admission.hasWaitingQueries()
        && taskCountsByNodeId.size() >= Math.ceilDiv(nodes.size(), OVERLOAD_NODE_DIVISOR)) {
      return Optional.empty();
    }
    long requiredBytes = Math.min(minMemoryBytes, getMaxMemoryBytes());
    nodes.removeIf(node -> getMemoryBytes(node) < requiredBytes);
    List<String> degradedIds = membership.getDegradedNodeIds();
    List<Node> healthyNodes =
        nodes.stream()
            .filter(node -> !degradedIds.contains(node.getId()) && getPenaltyEnd(node).isEmpty())
            .toList();
    return (healthyNodes.isEmpty() ? nodes : healthyNodes)
        .stream()
            .filter(node -> getTaskCount(node) < getSlotCount(node))
            .min(
                Comparator.comparing((Node node) -> getPenaltyEnd(node).orElse(Long.MIN_VALUE))
                    .thenComparing(node -> !hasIdleLoan(node))
                    .thenComparingInt(
                        node -> getTaskCount(node) + admission.getQueryCount(node.getId()))
                    .thenComparingLong(node -> -node.getHeartbeat().getFreeDiskBytes()));
  }

  /** The heartbeat can be from before the node obtained the bytes that its last task awaited. */
  private boolean hasIdleLoan(Node node) {
    PlanUsage usage = node.getHeartbeat().getPlanUsage();
    return getTaskCount(node) == 0 && usage.getBorrowedBytes() + usage.getAwaitedBytes() > 0;
  }

  private boolean isPaused(Node node) {
    return pauseEndsByNodeId.containsKey(node.getId())
        && (admission.isQueryBlockedByLoans()
            || node.getHeartbeat().getPlanUsage().getAwaitedBytes() > 0);
  }

  private static long getMemoryBytes(Node node) {
    return node.getInfo().getMemoryBudgetBytes();
  }

  private Optional<Long> getPenaltyEnd(Node node) {
    return Optional.ofNullable(penaltyEndsByNodeId.get(node.getId()));
  }

  private int getTaskCount(Node node) {
    return taskCountsByNodeId.getOrDefault(node.getId(), 0);
  }

  private int getSlotCount(Node node) {
    if (isPaused(node)) {
      return 0;
    }
    if (admission.hasWaitingQueries() || admission.getQueryCount(node.getId()) > 0) {
      return 1;
    }
    long slotCount =
        Math.min(
            node.getInfo().getCoreCount() / CORES_PER_SLOT,
            getMemoryBytes(node) / BUDGET_BYTES_PER_SLOT);
    return Math.clamp(slotCount, 1, MAX_SLOTS_PER_NODE);
  }
}

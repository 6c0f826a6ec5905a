package io.kelvin.coordinator.admission;

import io.kelvin.protocol.MemoryBudget;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.PlanUsage;
import io.kelvin.protocol.proto.ReserveMemoryRequest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The free memory of the compute nodes during one scheduling pass. */
final class MemoryPool {
  /** The assumed cost of each further pass over the output, as a fraction of the query's time. */
  private static final double PASS_COST = 0.25;

  /** A query that can run in passes leaves this fraction of the free memory to later queries. */
  private static final int HEADROOM_DIVISOR = 8;

  private static final int OVERLOAD_HEADROOM_DIVISOR = 3;

  /**
   * A possible grant.
   *
   * @param slowdown the predicted extra time, as a fraction of the time with a full grant
   */
  record Offer(List<Node> nodes, long bytesPerNode, double slowdown) {}

  static final class Node {
    final NodeInfo info;

    /** The number of earlier nodes on the same host, whose links and cores this one shares. */
    private final int indexOnHost;

    private final long idleCapacityBytes;

    /** Excludes what plans have borrowed. */
    private final long capacityBytes;

    private final long awaitedPlanBytes;
    private long freeBytes;
    private long preReservedBytes;
    private int queryCount;

    private Node(NodeInfo info, int indexOnHost, ReservationTable reservations) {
      this.info = info;
      this.indexOnHost = indexOnHost;
      PlanUsage plans = reservations.getPlanUsage(info.getNodeId());
      idleCapacityBytes = new MemoryBudget(info.getMemoryBudgetBytes()).getAccumulatorBytes();
      capacityBytes = idleCapacityBytes - plans.getBorrowedBytes();
      awaitedPlanBytes = plans.getAwaitedBytes();
      freeBytes = capacityBytes - reservations.getReservedBytes(info.getNodeId());
      queryCount = reservations.getQueryCount(info.getNodeId());
    }

    private long getAvailableBytes(boolean mayBackfill, boolean isSmall) {
      return Math.max(
          0, freeBytes - (mayBackfill ? 0 : preReservedBytes) - (isSmall ? 0 : awaitedPlanBytes));
    }

    private double getLoad() {
      return (queryCount + 1.0) / Math.max(1, info.getCoreCount());
    }
  }

  private final List<Node> nodes;
  private final long[] ascendingCapacities;
  private final LongSummaryStatistics idleCapacities;

  MemoryPool(List<NodeInfo> infos, ReservationTable reservations) {
    this(createNodes(infos, reservations));
  }

  private MemoryPool(List<Node> nodes) {
    this.nodes = nodes;
    ascendingCapacities = nodes.stream().mapToLong(node -> node.capacityBytes).sorted().toArray();
    idleCapacities = nodes.stream().mapToLong(node -> node.idleCapacityBytes).summaryStatistics();
  }

  private static List<Node> createNodes(List<NodeInfo> infos, ReservationTable reservations) {
    List<Node> nodes = new ArrayList<>();
    Map<String, Integer> hostNodeCounts = new HashMap<>();
    for (NodeInfo info : infos) {
      int indexOnHost = hostNodeCounts.merge(info.getHost(), 1, Integer::sum) - 1;
      nodes.add(new Node(info, indexOnHost, reservations));
    }
    return nodes;
  }

  /**
   * Returns a view without {@code nodeIds}, whose grants this pool shares. Returns this pool if the
   * other nodes could not hold {@code request} even when idle.
   */
  MemoryPool excludeNodes(Collection<String> nodeIds, ReserveMemoryRequest request) {
    if (nodeIds.isEmpty()) {
      return this;
    }
    MemoryPool view =
        new MemoryPool(
            nodes.stream().filter(node -> !nodeIds.contains(node.info.getNodeId())).toList());
    return view.nodes.isEmpty() || getMinBytes(request) > view.getMaxBytes(request) ? this : view;
  }

  int getCoreCount() {
    return Math.max(1, nodes.stream().mapToInt(node -> node.info.getCoreCount()).sum());
  }

  static long getMinBytes(ReserveMemoryRequest request) {
    long minBytes = request.getMinBytesPerNode();
    return minBytes == 0
        ? request.getBytesPerNode()
        : Math.min(minBytes, request.getBytesPerNode());
  }

  /** Returns the most bytes per node that the request could get on an idle cluster. */
  long getMaxBytes(ReserveMemoryRequest request) {
    return request.getNodeCount() == 0 ? idleCapacities.getMin() : idleCapacities.getMax();
  }

  /**
   * Returns whether idle nodes have room for the request's minimum, or any has for one slice. A
   * plan's minimum can exceed a smaller node that joined after the planning.
   */
  boolean canEverFit(ReserveMemoryRequest request) {
    long floorBytes = request.getFloorBytesPerNode();
    return getMinBytes(request) <= getMaxBytes(request)
        || (floorBytes > 0 && floorBytes <= idleCapacities.getMax());
  }

  /**
   * Lowers a request that cannot fit beside the nodes' plans, so that it runs in more passes. It
   * must not wait for them, because they may be waiting for it, or be its own.
   */
  ReserveMemoryRequest fitBesidePlans(ReserveMemoryRequest request) {
    ReserveMemoryRequest.Builder fitted = request.toBuilder();
    if (request.getNodeCount() == 0 && ascendingCapacities[0] < request.getFloorBytesPerNode()) {
      fitted.setNodeCount(nodes.size());
    }
    long maxBytes = ascendingCapacities[fitted.getNodeCount() == 0 ? 0 : nodes.size() - 1];
    if (getMinBytes(request) > maxBytes) {
      fitted.setBytesPerNode(maxBytes).setMinBytesPerNode(maxBytes);
    }
    return fitted.build();
  }

  /** Returns whether the plans leave some node room for one slice of the query. */
  boolean hasRoomBesidePlans(ReserveMemoryRequest request) {
    return ascendingCapacities[nodes.size() - 1] >= request.getFloorBytesPerNode();
  }

  /** Returns the node count of a full grant. */
  int getFullNodeCount(ReserveMemoryRequest request) {
    long minBytes = getMinBytes(request);
    int usableCount = (int) nodes.stream().filter(node -> node.capacityBytes >= minBytes).count();
    return request.getNodeCount() <= 0
        ? usableCount
        : Math.min(request.getNodeCount(), usableCount);
  }

  /** Returns the bytes per node of a full grant: the request's, capped at the nodes' capacity. */
  long getFullBytes(ReserveMemoryRequest request) {
    return Math.min(
        request.getBytesPerNode(),
        subtractHeadroom(request, ascendingCapacities[nodes.size() - getFullNodeCount(request)]));
  }

  /** Returns whether the request fits in the headroom that others leave on an idle node. */
  boolean isSmall(ReserveMemoryRequest request) {
    return request.getBytesPerNode() <= idleCapacities.getMin() / HEADROOM_DIVISOR;
  }

  private long subtractHeadroom(ReserveMemoryRequest request, long bytes) {
    long minBytes = getMinBytes(request);
    boolean leavesHeadroom =
        minBytes < request.getBytesPerNode() && minBytes <= ascendingCapacities[0] / 2;
    return leavesHeadroom ? bytes - bytes / HEADROOM_DIVISOR : bytes;
  }

  /** Returns the bytes that are available on each of the nodes that a full grant would take. */
  long getAvailableBytes(ReserveMemoryRequest request) {
    return sortByAvailableBytes(false, isSmall(request))
        .get(getFullNodeCount(request) - 1)
        .getAvailableBytes(false, isSmall(request));
  }

  /** Returns the grant with the least slowdown that fits now, or null if none does. */
  @Nullable Offer findOffer(
      ReserveMemoryRequest request, String driverNodeId, boolean mayBackfill) {
    int fullCount = getFullNodeCount(request);
    long fullBytes = getFullBytes(request);
    boolean isSmall = isSmall(request);
    List<Node> sorted = sortByAvailableBytes(mayBackfill, isSmall);
    int bestCount = 0;
    long bestBytes = 0;
    double bestSlowdown = Double.POSITIVE_INFINITY;
    for (int count = request.getNodeCount() == 0 ? fullCount : 1; count <= fullCount; count++) {
      long availableBytes = sorted.get(count - 1).getAvailableBytes(mayBackfill, isSmall);
      long bytes = Math.min(fullBytes, subtractHeadroom(request, availableBytes));
      if (bytes < getMinBytes(request)) {
        break;
      }
      double nodeRatio = (double) fullCount / count;
      double passCount = nodeRatio * (bytes == fullBytes ? 1 : (double) fullBytes / bytes);
      double slowdown = nodeRatio * (1 + PASS_COST * (passCount - 1)) - 1;
      if (slowdown < bestSlowdown) {
        bestCount = count;
        bestBytes = bytes;
        bestSlowdown = slowdown;
      }
    }
    if (bestCount == 0) {
      return null;
    }
    long bytes = bestBytes;
    Set<String> preferredIds = Set.copyOf(request.getPreferredNodeIdsList());
    // The driver's node comes next, so that a one-node query makes no calls between compute nodes.
    List<Node> chosen =
        sorted.stream()
            .filter(node -> node.getAvailableBytes(mayBackfill, isSmall) >= bytes)
            .sorted(
                Comparator.comparing((Node node) -> !preferredIds.contains(node.info.getNodeId()))
                    .thenComparing(node -> !node.info.getNodeId().equals(driverNodeId))
                    .thenComparingDouble(Node::getLoad)
                    .thenComparingInt(node -> node.indexOnHost))
            .limit(bestCount)
            .toList();
    return new Offer(chosen, bytes, bestSlowdown);
  }

  /** Like {@link #findOffer}, but leaves room on every node for the small queries of a burst. */
  @Nullable Offer findOfferWithinHeadroom(
      ReserveMemoryRequest request, String driverNodeId, boolean mayBackfill) {
    nodes.forEach(node -> node.freeBytes -= node.capacityBytes / OVERLOAD_HEADROOM_DIVISOR);
    Offer offer = findOffer(request, driverNodeId, mayBackfill);
    nodes.forEach(node -> node.freeBytes += node.capacityBytes / OVERLOAD_HEADROOM_DIVISOR);
    return offer;
  }

  void addFreeBytes(ToLongFunction<String> bytesByNodeId) {
    nodes.forEach(node -> node.freeBytes += bytesByNodeId.applyAsLong(node.info.getNodeId()));
  }

  void takeOffer(Offer offer) {
    for (Node node : offer.nodes()) {
      node.freeBytes -= offer.bytesPerNode();
      node.queryCount++;
    }
  }

  /** Withholds a full grant's memory from the requests that follow in the queue. */
  void preReserveMemory(ReserveMemoryRequest request) {
    long bytes = getFullBytes(request);
    sortByAvailableBytes(false, isSmall(request)).stream()
        .filter(node -> node.capacityBytes >= bytes)
        .limit(getFullNodeCount(request))
        .forEach(node -> node.preReservedBytes += bytes);
  }

  private List<Node> sortByAvailableBytes(boolean mayBackfill, boolean isSmall) {
    List<Node> sorted = new ArrayList<>(nodes);
    sorted.sort(Comparator.comparingLong(node -> -node.getAvailableBytes(mayBackfill, isSmall)));
    return sorted;
  }
}

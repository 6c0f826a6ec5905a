package io.kelvin.coordinator.replication;

import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.membership.Permission;
import io.kelvin.coordinator.placement.PlacementPolicy;
import io.kelvin.coordinator.term.AbsenceTimeouts;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.proto.BlobCopy;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** Lists the storage nodes that can take a blob, among which {@link PlacementPolicy} chooses. */
public final class Placement {
  private final LeaderTerm term;
  private final Membership membership;
  private final PlacementPolicy policy;

  /** By node incarnation, the time of the first failed write since the last successful one. */
  private final Map<BlobCopy, Long> firstWriteFailureMillis = new HashMap<>();

  public Placement(LeaderTerm term, Membership membership) {
    this.term = term;
    this.membership = membership;
    policy = new PlacementPolicy(term, membership);
  }

  public PlacementPolicy getPolicy() {
    return policy;
  }

  /** Returns the storage nodes that take new blobs, whether or not they have space. */
  public List<Node> getSchedulableNodes() {
    return membership.getNodes(node -> node.isStorage() && node.permits(Permission.SCHEDULE));
  }

  /** Returns the storage nodes that can take a tile of {@code length} bytes. */
  public List<Node> getCandidates(long length) {
    return getSchedulableNodes().stream().filter(node -> hasSpace(node, length)).toList();
  }

  /** Returns the storage nodes that can take a slice pack of {@code length} bytes. */
  List<Node> getPackCandidates(long length) {
    return getSchedulableNodes().stream().filter(node -> node.getFreePackBytes() > length).toList();
  }

  /** Returns the storage nodes that can take a tile of {@code length} bytes if they evict packs. */
  List<Node> getEvictionCandidates(long length) {
    return getSchedulableNodes().stream()
        .filter(node -> hasSpace(node, length - node.getHeartbeat().getEvictableDiskBytes()))
        .toList();
  }

  /**
   * Returns the draining nodes that can take the second replica of a tile of {@code length} bytes
   * if no other node can. There are none while another storage node may only be restarting.
   */
  List<Node> getFallbackCandidates(long length) {
    List<Node> nodes = membership.getNodes(Node::isStorage);
    if (nodes.stream()
        .anyMatch(node -> !node.isDraining() && membership.isBrieflyUnavailable(node))) {
      return List.of();
    }
    return nodes.stream()
        .filter(
            node ->
                node.isDraining() && node.permits(Permission.COUNT_COPY) && hasSpace(node, length))
        .toList();
  }

  /**
   * Returns a fallback candidate that passes {@code filter}, for a replica beside {@code replicas}.
   * Of the policy's best it is the one with the most tiles, so that nodes that have been reported
   * as drained stay so where possible.
   */
  Optional<Node> findFallbackTarget(long length, List<Node> replicas, Predicate<Node> filter) {
    List<Node> candidates = getFallbackCandidates(length).stream().filter(filter).toList();
    return policy.selectBestTargets(candidates, replicas).stream()
        .max(Comparator.comparingLong(node -> term.getCatalog().getReplicaCount(node.getNumber())));
  }

  /**
   * Records failed writes to {@code nodes}, and returns whether one of them may only be restarting.
   * A write fails before the leader detects the crash.
   */
  boolean recordFailedWrites(List<Node> nodes) {
    long nowMillis = term.getMillis();
    boolean mayBeRestarting = false;
    for (Node node : nodes) {
      long firstMillis = firstWriteFailureMillis.computeIfAbsent(node.toCopy(), _ -> nowMillis);
      mayBeRestarting |= nowMillis - firstMillis < AbsenceTimeouts.RESTART_MILLIS;
    }
    return mayBeRestarting;
  }

  void recordSuccessfulWrites(List<BlobCopy> copies) {
    copies.forEach(firstWriteFailureMillis::remove);
  }

  static boolean hasSpace(Node node, long length) {
    return node.getHeartbeat().getFreeDiskBytes() > length;
  }
}

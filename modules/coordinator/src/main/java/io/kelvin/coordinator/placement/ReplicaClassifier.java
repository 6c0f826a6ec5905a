package io.kelvin.coordinator.placement;

import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.membership.Permission;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Classifies replica sets by the node states at the time of its creation. A replica set is the node
 * numbers of a blob's recorded replicas; a damaged file is not among them.
 */
public final class ReplicaClassifier {
  private final FailureDomains domains;
  private final int replicaCount;
  private final int fullSpread;
  private final NodeSet live;
  private final NodeSet readable;
  private final NodeSet reliable;
  private final NodeSet staying;
  private final NodeSet draining;
  private final NodeSet stayingForDrain;

  /** The replicas that trimming can remove, and those that it can rely on. */
  private final NodeSet trimmable;

  private final NodeSet verifiable;

  ReplicaClassifier(Membership membership, FailureDomains domains, int replicaCount) {
    this.domains = domains;
    this.replicaCount = replicaCount;
    fullSpread = domains.getFullSpread();
    live = selectNodes(membership, Node::isLive);
    readable = selectNodes(membership, Permission.CONNECT);
    reliable = selectNodes(membership, Permission.COUNT_REPLICA);
    staying = selectNodes(membership, Permission.KEEP_REPLICA);
    draining = selectNodes(membership, Node::isDraining);
    stayingForDrain = selectNodes(membership, Permission.REPLACE_OTHER_COPY);
    trimmable = selectNodes(membership, node -> isTrimmable(membership, node));
    verifiable = selectNodes(membership, node -> isVerifiable(membership, node));
  }

  /** Returns whether the deletion of another copy can rely on the node's, once it is verified. */
  public static boolean isVerifiable(Membership membership, Node node) {
    return node.permits(Permission.REPLACE_OTHER_COPY) && !membership.isLate(node);
  }

  /** A draining node is emptied in any state, so that its death does not stop its drain. */
  public static boolean isTrimmable(Membership membership, Node node) {
    return node.isDraining() || isVerifiable(membership, node);
  }

  public ReplicaHealth classify(int[] replicas) {
    int[] stayingReplicas = selectStayingReplicas(replicas);
    if (stayingReplicas.length < replicaCount) {
      return live.countReplicas(replicas) == 0
          ? ReplicaHealth.UNRECOVERABLE
          : ReplicaHealth.UNDER_REPLICATED;
    }
    if (replicas.length > replicaCount && hasSurplus(replicas)) {
      return ReplicaHealth.OVER_REPLICATED;
    }
    return domains.getSpread(stayingReplicas) < fullSpread
        ? ReplicaHealth.MISPLACED
        : ReplicaHealth.HEALTHY;
  }

  /**
   * Returns nodes without which a replica set has the classes that {@code earlier} gives it, or
   * nothing if any set can differ.
   */
  public Optional<NodeSet> findChangedNodes(ReplicaClassifier earlier) {
    return domains.extendsDomains(earlier.domains)
        ? Optional.of(NodeSet.findDifferences(listNodeSets(), earlier.listNodeSets()))
        : Optional.empty();
  }

  private List<NodeSet> listNodeSets() {
    return List.of(
        live, readable, reliable, staying, draining, stayingForDrain, trimmable, verifiable);
  }

  /** Returns a filter for the replica sets of the class {@code health}. */
  public Predicate<int[]> createFilter(ReplicaHealth health) {
    return replicas -> classify(replicas) == health;
  }

  /** Returns whether a live node without a certificate fault has a replica. */
  public boolean isAvailable(int[] replicas) {
    return readable.countReplicas(replicas) > 0;
  }

  /** Returns whether the full count is on live nodes without a fault, draining ones included. */
  public boolean hasFullCount(int[] replicas) {
    return reliable.countReplicas(replicas) >= replicaCount;
  }

  /** Returns whether the replicas of {@link #hasFullCount} span every required host and rack. */
  public boolean hasFullSpread(int[] replicas) {
    return domains.getSpread(reliable.selectReplicas(replicas)) == fullSpread;
  }

  /** Returns a filter for the replica sets to which one of {@code targets} adds a domain. */
  public Predicate<int[]> createImprovableFilter(List<Node> targets) {
    NodeSet targetSet = new NodeSet(targets);
    return createImprovableFilter(targetSet, domains.hosts)
        .or(createImprovableFilter(targetSet, domains.racks));
  }

  private Predicate<int[]> createImprovableFilter(NodeSet targets, FailureDomains.Level level) {
    BitSet targetDomainIds = targets.getDomainIds(level);
    int targetDomainCount = targetDomainIds.cardinality();
    return replicas -> {
      int[] stayingReplicas = selectStayingReplicas(replicas);
      int[] inTargetDomains =
          Arrays.stream(stayingReplicas)
              .filter(number -> targetDomainIds.get(level.getDomainId(number)))
              .toArray();
      return level.countDomains(stayingReplicas) < level.getRequiredCount(replicaCount)
          && level.countDomains(inTargetDomains) < targetDomainCount;
    };
  }

  /** A drain ends with a deletion, so it counts only the replicas that a deletion can rely on. */
  private int[] selectStayingReplicas(int[] replicas) {
    return (draining.countReplicas(replicas) > 0 ? stayingForDrain : staying)
        .selectReplicas(replicas);
  }

  /** Returns whether {@link PlacementPolicy#findSurplusReplica} finds one. */
  private boolean hasSurplus(int[] replicas) {
    int[] verifiableReplicas = verifiable.selectReplicas(replicas);
    for (int removed : trimmable.selectReplicas(replicas)) {
      int[] remaining = Arrays.stream(verifiableReplicas).filter(n -> n != removed).toArray();
      int[] withRemoved = Arrays.copyOf(remaining, remaining.length + 1);
      withRemoved[remaining.length] = removed;
      if (remaining.length >= replicaCount
          && domains.getSpread(live.selectReplicas(withRemoved)) == domains.getSpread(remaining)) {
        return true;
      }
    }
    return false;
  }

  private static NodeSet selectNodes(Membership membership, Predicate<Node> filter) {
    return new NodeSet(membership.getNodes(filter.and(Node::isStorage)));
  }
}

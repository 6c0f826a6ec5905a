package io.kelvin.coordinator.placement;

import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.term.LeaderTerm;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses, validates and trims the replicas of any kind of blob. Replicas are on distinct nodes,
 * and on as many distinct hosts and racks as exist. Within those constraints, nodes fill in
 * proportion to their capacities. See journal/placement.md.
 */
public final class PlacementPolicy {
  // Each penalty exceeds the sum of those below it. A copy on a node with a certificate fault is no
  // replica; maintenance, lateness and a slow disk cost only time, so failure domains outrank them.
  private static final int CERTIFICATE_FAULT_PENALTY = 32;
  private static final int SAME_HOST_PENALTY = 16;
  private static final int SAME_RACK_PENALTY = 8;
  private static final int MAINTENANCE_PENALTY = 4;
  private static final int LATE_PENALTY = 2;
  private static final int SLOW_DISK_PENALTY = 1;

  private final LeaderTerm term;
  private final Membership membership;
  private final int replicaCount;
  private final WeightedRounds rounds;
  private @Nullable FailureDomains domains;
  private long domainsMembersVersion;

  public PlacementPolicy(LeaderTerm term, Membership membership) {
    this.term = term;
    this.membership = membership;
    replicaCount = term.getOptions().replicaCount();
    rounds = new WeightedRounds(term.getRandom());
  }

  /** Returns up to {@code count} distinct {@code candidates} for the replicas of a new blob. */
  public List<Node> chooseTargets(List<Node> candidates, int count) {
    List<Node> targets = new ArrayList<>();
    while (targets.size() < count) {
      Node target = chooseTarget(candidates, targets, _ -> true);
      if (target == null) {
        break;
      }
      targets.add(target);
    }
    return targets;
  }

  /**
   * Returns a candidate for one more replica beside {@code replicas}, or null if there is none or
   * if none of the best is {@code isIdle}. The caller then waits, instead of taking a worse node.
   */
  public @Nullable Node chooseTarget(
      List<Node> candidates, List<Node> replicas, Predicate<Node> isIdle) {
    List<Node> eligible = selectBestTargets(candidates, replicas).stream().filter(isIdle).toList();
    if (eligible.isEmpty()) {
      return null;
    }
    int statePenalty = getStatePenalty(eligible.getFirst());
    return rounds.drawNode(
        eligible,
        candidates.stream().filter(node -> getStatePenalty(node) <= statePenalty).toList());
  }

  /** Returns the {@code candidates} that are equally best for a replica beside {@code replicas}. */
  public List<Node> selectBestTargets(List<Node> candidates, List<Node> replicas) {
    FailureDomains current = getDomains();
    List<Node> best = new ArrayList<>();
    int bestPenalty = Integer.MAX_VALUE;
    for (Node node : candidates) {
      int penalty =
          getStatePenalty(node)
              + (current.hosts.sharesDomain(node, replicas) ? SAME_HOST_PENALTY : 0)
              + (current.racks.sharesDomain(node, replicas) ? SAME_RACK_PENALTY : 0);
      if (penalty > bestPenalty || replicas.contains(node)) {
        continue;
      }
      if (penalty < bestPenalty) {
        best.clear();
        bestPenalty = penalty;
      }
      best.add(node);
    }
    return best;
  }

  /** Returns whether {@code replicas} span every required host and rack. */
  public boolean isFullySpread(List<Node> replicas) {
    return getDomains().getSpread(replicas) == getDomains().getFullSpread();
  }

  /** Returns whether {@code node} adds a required host or rack to {@code replicas}. */
  public boolean addsFailureDomain(Node node, List<Node> replicas) {
    return getDomains().getSpread(replicas, node) > getDomains().getSpread(replicas);
  }

  /** Returns the {@code candidates} that can replace {@code replaced} without a loss of domains. */
  public List<Node> selectSubstitutes(List<Node> candidates, List<Node> replicas, Node replaced) {
    FailureDomains current = getDomains();
    int spread = current.getSpread(replicas);
    List<Node> remaining = replicas.stream().filter(node -> !node.equals(replaced)).toList();
    return candidates.stream()
        .filter(node -> !replicas.contains(node) && current.getSpread(remaining, node) >= spread)
        .toList();
  }

  /**
   * Returns whether the replica on {@code node} can be removed: {@code remaining} have the full
   * count, and it adds no failure domain to them. A node that is not live adds none.
   */
  public boolean isSurplus(Node node, List<Node> remaining) {
    return remaining.size() >= replicaCount
        && !(node.isLive() && addsFailureDomain(node, remaining));
  }

  /**
   * Returns the replica to trim first: that of a draining node, of one with a certificate fault, or
   * else of the fullest node.
   *
   * @param isStaying selects the replicas that the others' removal can rely on
   * @param getRemovedBytes the bytes that a node is about to lose, and that the catalog still has
   */
  public Optional<Node> findSurplusReplica(
      List<Node> replicas, Predicate<Node> isStaying, ToLongFunction<Node> getRemovedBytes) {
    return replicas.stream()
        .filter(
            node ->
                isSurplus(
                    node,
                    replicas.stream().filter(isStaying.and(other -> !other.equals(node))).toList()))
        .max(
            Comparator.comparing(Node::isDraining)
                .thenComparing(Node::hasCertificateFault)
                .thenComparingDouble(
                    node ->
                        (double) (getReplicaBytes(node) - getRemovedBytes.applyAsLong(node))
                            / node.getCapacityBytes()));
  }

  /** Returns the bytes that each of {@code nodes} would hold if their replicas were balanced. */
  public Map<Node, Double> computeFairShares(List<Node> nodes) {
    return FairShares.computeShares(
        nodes, getDomains(), replicaCount, nodes.stream().mapToLong(this::getReplicaBytes).sum());
  }

  /** Returns how many bytes of files fit on {@code nodes}, with fully spread replicas. */
  public long computeFittingBytes(List<Node> nodes, ToLongFunction<Node> getFreeBytes) {
    long fittingBytes = divideSpace(nodes.stream().mapToLong(getFreeBytes), replicaCount);
    for (FailureDomains.Level level : List.of(getDomains().hosts, getDomains().racks)) {
      Map<Integer, Long> freeBytesByDomain =
          nodes.stream()
              .collect(
                  Collectors.groupingBy(
                      node -> level.getDomainId(node.getNumber()),
                      Collectors.summingLong(getFreeBytes)));
      LongStream freeBytes = freeBytesByDomain.values().stream().mapToLong(Long::longValue);
      fittingBytes =
          Math.min(fittingBytes, divideSpace(freeBytes, level.getRequiredCount(replicaCount)));
    }
    return fittingBytes;
  }

  /** Returns how many bytes fit if each needs {@code copyCount} distinct {@code freeBytes}. */
  private static long divideSpace(LongStream freeBytes, int copyCount) {
    long[] sortedBytes = freeBytes.sorted().toArray();
    long fittingBytes = Long.MAX_VALUE;
    long sum = 0;
    // Without the entries after index, which can each take a copy of everything.
    for (int index = 0; index < sortedBytes.length; index++) {
      sum += sortedBytes[index];
      int remainingCount = copyCount - (sortedBytes.length - 1 - index);
      if (remainingCount > 0) {
        fittingBytes = Math.min(fittingBytes, sum / remainingCount);
      }
    }
    return sortedBytes.length < copyCount ? 0 : fittingBytes;
  }

  /** Returns the total length of the catalog's replicas on {@code node}. */
  public long getReplicaBytes(Node node) {
    return term.getCatalog().getReplicaBytes(node.getNumber());
  }

  /** Returns a classifier for the nodes' present states. */
  public ReplicaClassifier createClassifier() {
    return new ReplicaClassifier(membership, getDomains(), replicaCount);
  }

  private FailureDomains getDomains() {
    if (domains == null || domainsMembersVersion != membership.getVersion()) {
      domainsMembersVersion = membership.getVersion();
      domains = new FailureDomains(membership.getNodes(), replicaCount);
    }
    return domains;
  }

  private int getStatePenalty(Node node) {
    return (node.hasCertificateFault() ? CERTIFICATE_FAULT_PENALTY : 0)
        + (node.isInMaintenance() ? MAINTENANCE_PENALTY : 0)
        + (membership.isLate(node) ? LATE_PENALTY : 0)
        + (node.getHeartbeat().getIsDiskSlow() ? SLOW_DISK_PENALTY : 0);
  }
}

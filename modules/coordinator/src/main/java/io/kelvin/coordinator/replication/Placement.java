package io.kelvin.coordinator.replication;

import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.proto.BlobCopy;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the storage nodes of new replicas. Nodes are drawn at random without replacement, round
 * after round, so that any run of consecutive tiles is spread evenly and no period of the input
 * maps to one node. See journal/placement.md.
 */
public final class Placement {

  private static final int LATE_PENALTY = 16;
  private static final int CERTIFICATE_FAULT_PENALTY = 8;
  private static final int SAME_HOST_PENALTY = 4;
  private static final int SLOW_DISK_PENALTY = 2;
  private static final int USED_PENALTY = 1;

  private final LeaderTerm term;
  private final Membership membership;
  private final BitSet usedInRound = new BitSet();

  /** By node incarnation, the time of the first failed write since the last successful one. */
  private final Map<BlobCopy, Long> firstWriteFailureMillis = new HashMap<>();

  public Placement(LeaderTerm term, Membership membership) {
    this.term = term;
    this.membership = membership;
  }

  /** Returns the storage nodes that take new blobs, whether or not they have space. */
  public List<Node> getSchedulableNodes() {
    return membership.getNodes(node -> node.isStorage() && node.isSchedulable());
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
            node -> node.isDraining() && node.isLiveWithoutDiskFault() && hasSpace(node, length))
        .toList();
  }

  /**
   * Returns the fallback candidate with the most tiles that passes {@code filter}, so that nodes
   * that have been reported as drained stay so where possible.
   */
  Optional<Node> findFallbackTarget(long length, Predicate<Node> filter) {
    return getFallbackCandidates(length).stream()
        .filter(filter)
        .min(
            Comparator.comparing(membership::isLate)
                .thenComparingLong(node -> -term.getCatalog().getReplicaCount(node.getNumber())));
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
      mayBeRestarting |= nowMillis - firstMillis < Membership.RESTART_ALLOWANCE_MILLIS;
    }
    return mayBeRestarting;
  }

  void recordSuccessfulWrites(List<BlobCopy> copies) {
    copies.forEach(firstWriteFailureMillis::remove);
  }

  static boolean hasSpace(Node node, long length) {
    return node.getHeartbeat().getFreeDiskBytes() > length;
  }

  /** Returns up to {@code count} distinct candidates, on distinct hosts where possible. */
  List<Node> chooseTargets(List<Node> candidates, int count) {
    List<Node> targets = new ArrayList<>();
    while (targets.size() < count) {
      Node target = chooseTarget(candidates, targets, node -> true);
      if (target == null) {
        break;
      }
      targets.add(target);
    }
    return targets;
  }

  /**
   * Returns a candidate for one more replica beside {@code replicas}, or null. A node on a new host
   * that is not {@code isIdle} is waited for, instead of taking an idle one on a used host.
   */
  @Nullable Node chooseTarget(List<Node> candidates, List<Node> replicas, Predicate<Node> isIdle) {
    Node best = null;
    int bestPenalty = Integer.MAX_VALUE;
    int leastHardPenalty = Integer.MAX_VALUE;
    int tieCount = 0;
    boolean hasUnusedNode = false;
    for (Node node : candidates) {
      boolean isLate = membership.isLate(node);
      boolean isUsed = usedInRound.get(node.getNumber());
      boolean isDiskSlow = node.getHeartbeat().getIsDiskSlow();
      hasUnusedNode |= !isUsed && !isLate && !isDiskSlow && !node.hasCertificateFault();
      if (replicas.contains(node)) {
        continue;
      }
      int hardPenalty =
          (isLate ? LATE_PENALTY : 0)
              + (node.hasCertificateFault() ? CERTIFICATE_FAULT_PENALTY : 0)
              + (sharesHost(node, replicas) ? SAME_HOST_PENALTY : 0)
              + (isDiskSlow ? SLOW_DISK_PENALTY : 0);
      leastHardPenalty = Math.min(leastHardPenalty, hardPenalty);
      int penalty = hardPenalty + (isUsed ? USED_PENALTY : 0);
      if (penalty > bestPenalty || !isIdle.test(node)) {
        continue;
      }
      tieCount = penalty < bestPenalty ? 1 : tieCount + 1;
      bestPenalty = penalty;
      if (term.getRandom().nextInt(tieCount) == 0) {
        best = node;
      }
    }
    if (best == null || bestPenalty > leastHardPenalty + USED_PENALTY) {
      return null;
    }
    if (!hasUnusedNode) {
      usedInRound.clear();
    }
    usedInRound.set(best.getNumber());
    return best;
  }

  /** Returns whether another of {@code nodes} is on the host of {@code node}. */
  static boolean sharesHost(Node node, List<Node> nodes) {
    for (Node other : nodes) {
      if (other.getNumber() != node.getNumber()
          && other.getInfo().getHost().equals(node.getInfo().getHost())) {
        return true;
      }
    }
    return false;
  }
}

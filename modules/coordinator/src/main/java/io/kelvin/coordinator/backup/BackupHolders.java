package io.kelvin.coordinator.backup;

import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.membership.Permission;
import io.kelvin.coordinator.placement.PlacementPolicy;
import io.kelvin.coordinator.term.LeaderOptions;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.Backoff;
import io.kelvin.protocol.Separation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Chooses the storage nodes that receive the backups, and replaces those that fail. */
final class BackupHolders {
  private static final Logger LOG = LoggerFactory.getLogger(BackupHolders.class);

  /** One more than an acknowledgement waits for, so that one slow disk delays none. */
  private static final int HOLDER_COUNT = LeaderOptions.MIN_REPLICA_COUNT + 1;

  private static final long SLOW_WRITE_MILLIS = 2_000;
  private static final Backoff BACKOFF = new Backoff(1_000, 256_000);

  private record Failure(long incarnation, int count, long retryMillis) {}

  private final LeaderTerm term;
  private final Membership membership;
  private final CommandBuffer buffer;
  private final PlacementPolicy policy;
  private final Map<String, Failure> failuresByNodeId = new HashMap<>();
  private final List<BackupHolder> holders = new ArrayList<>();
  private int requiredCount = LeaderOptions.MIN_REPLICA_COUNT;

  BackupHolders(LeaderTerm term, Membership membership, CommandBuffer buffer) {
    this.term = term;
    this.membership = membership;
    this.buffer = buffer;
    policy = new PlacementPolicy(term, membership);
  }

  List<BackupHolder> getHolders() {
    return List.copyOf(holders);
  }

  /** Returns the holders that have not failed a snapshot lately. */
  List<BackupHolder> getSnapshotTargets() {
    return holders.stream().filter(holder -> isCandidate(holder.getNode())).toList();
  }

  /** Returns whether some storage node takes snapshots, or is about to. */
  boolean acceptsSnapshots() {
    return requiredCount > 0;
  }

  /** Returns whether a node that has yet to reach this leader could add a holder. */
  boolean isIncomplete() {
    return holders.size() < HOLDER_COUNT
        && !membership.getNodes(BackupHolders::isPresumedLiveStorage).isEmpty();
  }

  /**
   * Returns whether copies on {@code savedHolders} suffice: they are on two nodes and in two
   * failure domains, as far as the cluster has them now.
   */
  boolean isDurable(List<BackupHolder> savedHolders) {
    return savedHolders.size() >= Math.max(1, requiredCount)
        && getSeparation(savedHolders).compareTo(getSeparation(getSnapshotTargets())) >= 0;
  }

  void updateHolders() {
    List<Node> candidates = new ArrayList<>(membership.getNodes(this::isCandidate));
    holders.removeIf(holder -> holder.hasRestarted() || !isUsable(holder.getNode()));
    if (!getNodes(holders).containsAll(candidates)) {
      holders.stream()
          .filter(holder -> !candidates.contains(holder.getNode()))
          .findFirst()
          .ifPresent(holders::remove);
    }
    if (candidates.size() > HOLDER_COUNT) {
      holders.stream()
          .filter(holder -> holder.isWriteOlderThan(SLOW_WRITE_MILLIS))
          .findFirst()
          .ifPresent(
              holder -> {
                recordCommandFailure(holder, "a write has taken over " + SLOW_WRITE_MILLIS + " ms");
                candidates.remove(holder.getNode());
              });
    }
    List<Node> nodes = getNodes(holders);
    if (holders.size() == HOLDER_COUNT
        && candidates.stream().anyMatch(node -> policy.addsFailureDomain(node, nodes))) {
      holders.stream().filter(this::addsNoFailureDomain).findFirst().ifPresent(holders::remove);
    }
    while (holders.size() < HOLDER_COUNT) {
      Node node = policy.chooseTarget(candidates, getNodes(holders), _ -> true);
      if (node == null) {
        break;
      }
      holders.add(new BackupHolder(term, buffer, node));
    }
    // A node that has failed only once is tried again within the timeout of an acknowledgement.
    requiredCount =
        Math.min(
            LeaderOptions.MIN_REPLICA_COUNT,
            membership
                .getNodes(
                    node ->
                        isPresumedLiveStorage(node) || (isUsable(node) && countFailures(node) <= 1))
                .size());
  }

  /** Removes {@code holder}, whose node then is no candidate for a time that doubles. */
  void recordCommandFailure(BackupHolder holder, String reason) {
    recordSnapshotFailure(holder, reason);
    holders.remove(holder);
  }

  /** Until another node can replace {@code holder}, it gets commands: they may still fit. */
  void recordSnapshotFailure(BackupHolder holder, String reason) {
    Node node = holder.getNode();
    if (holders.contains(holder) && !term.hasEnded() && !holder.hasRestarted()) {
      LOG.warn("node {} cannot take the catalog's backup: {}", node.getId(), reason);
      int count = countFailures(node);
      long delayMillis = BACKOFF.getDelayMillis(count + 1);
      failuresByNodeId.put(
          node.getId(),
          new Failure(node.getIncarnation(), count + 1, term.getMillis() + delayMillis));
    }
  }

  void recordSnapshot(BackupHolder holder) {
    if (holders.contains(holder)) {
      failuresByNodeId.remove(holder.getNode().getId());
    }
  }

  static List<Node> getNodes(List<BackupHolder> holders) {
    return holders.stream().map(BackupHolder::getNode).toList();
  }

  private static Separation getSeparation(List<BackupHolder> holders) {
    return Separation.getWidest(getNodes(holders).stream().map(Node::getInfo).toList());
  }

  private boolean addsNoFailureDomain(BackupHolder holder) {
    List<Node> others = new ArrayList<>(getNodes(holders));
    others.remove(holder.getNode());
    return !policy.addsFailureDomain(holder.getNode(), others);
  }

  private int countFailures(Node node) {
    Failure failure = failuresByNodeId.get(node.getId());
    return failure == null || failure.incarnation() != node.getIncarnation() ? 0 : failure.count();
  }

  private boolean isCandidate(Node node) {
    Failure failure = failuresByNodeId.get(node.getId());
    return isUsable(node)
        && (failure == null
            || failure.incarnation() != node.getIncarnation()
            || term.getMillis() >= failure.retryMillis());
  }

  private static boolean isUsable(Node node) {
    return node.isStorage() && node.permits(Permission.KEEP_REPLICA);
  }

  private static boolean isPresumedLiveStorage(Node node) {
    return node.isStorage() && node.getState() == Node.State.PRESUMED_LIVE;
  }
}

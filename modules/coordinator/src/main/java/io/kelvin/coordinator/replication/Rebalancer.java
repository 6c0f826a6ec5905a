package io.kelvin.coordinator.replication;

import io.kelvin.catalog.Catalog;
import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.membership.Permission;
import io.kelvin.coordinator.placement.NodeSet;
import io.kelvin.coordinator.placement.PlacementPolicy;
import io.kelvin.coordinator.placement.ReplicaClassifier;
import io.kelvin.coordinator.placement.ReplicaHealth;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.proto.TileRecord;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Moves replicas of {@link ReplicaHealth#HEALTHY} tiles until each storage node has its fair share
 * of the bytes. It only adds copies; {@link Trimmer} then removes the replica on the fullest node.
 *
 * <p>A pass samples the whole catalog at the rate that fills the deficit, so that a new node gets
 * its share of every region and period.
 */
final class Rebalancer {
  /** A pass starts once a node's bytes differ from its share by this fraction of the share. */
  private static final double TOLERANCE = 0.1;

  /** The difference must also exceed this many tiles of mean length. */
  private static final int MIN_DIFFERENCE_TILE_COUNT = 4;

  /** A smaller fraction of the capacity is ignored if it is only due to the tiles' lengths. */
  private static final double MIN_DIFFERENCE_CAPACITY_FRACTION = 0.001;

  private static final int TRANSFER_COUNT = 2;
  private static final long FUTILE_PASS_DELAY_MILLIS = 300_000;

  private record Move(Node donor, List<Node> targets) {}

  private final LeaderTerm term;
  private final Membership membership;
  private final Placement placement;
  private final PlacementPolicy policy;
  private final ReplicaSets replicaSets;
  private final TileCopier copier;

  /** Each node's bytes once the pass's copies and their trims are done. */
  private final Map<Node, Double> projectedBytesByNode = new HashMap<>();

  private final Deque<Long> sampledBlobIds = new ArrayDeque<>();
  private Catalog.@Nullable TileCursor cursor;
  private Map<Node, Double> fairShares = Map.of();
  private List<Node> receivers = List.of();
  private Set<Node> donors = Set.of();
  private double samplingRate;
  private long passMembersVersion;
  private long nextPassMillis;

  Rebalancer(
      LeaderTerm term,
      Membership membership,
      Placement placement,
      ReplicaSets replicaSets,
      TileCopier copier) {
    this.term = term;
    this.membership = membership;
    this.placement = placement;
    this.replicaSets = replicaSets;
    this.copier = copier;
    policy = placement.getPolicy();
    nextPassMillis = term.getMillis();
  }

  /** Ends the running pass, because repair needs the bandwidth. */
  void stopPass() {
    cursor = null;
    sampledBlobIds.clear();
  }

  /** Starts a pass if one is needed; no trim may be pending, or the counts would be too high. */
  void checkBalance(ReplicaClassifier classifier) {
    boolean isDue =
        passMembersVersion != membership.getVersion() || term.getMillis() >= nextPassMillis;
    if (cursor != null || !isDue || !copier.isIdle()) {
      return;
    }
    // Trimming neither removes nor counts the copies of a node with a certificate fault.
    List<Node> nodes =
        placement.getSchedulableNodes().stream().filter(Permission.COUNT_REPLICA).toList();
    Catalog catalog = term.getCatalog();
    fairShares = policy.computeFairShares(nodes);
    projectedBytesByNode.clear();
    nodes.forEach(node -> projectedBytesByNode.put(node, (double) policy.getReplicaBytes(node)));
    long replicaCount =
        nodes.stream().mapToLong(node -> catalog.getReplicaCount(node.getNumber())).sum();
    double meanLength =
        nodes.stream().mapToDouble(this::getBytes).sum() / Math.max(1, replicaCount);
    double movedBytes = selectDonorsAndReceivers(nodes, meanLength);
    if (movedBytes == 0) {
      return;
    }
    NodeSet donorSet = new NodeSet(donors);
    Predicate<int[]> isMovable =
        classifier
            .createFilter(ReplicaHealth.HEALTHY)
            .and(replicas -> donorSet.countReplicas(replicas) > 0);
    samplingRate = movedBytes / meanLength / Math.max(1, catalog.countTiles(isMovable));
    passMembersVersion = membership.getVersion();
    nextPassMillis = term.getMillis() + FUTILE_PASS_DELAY_MILLIS;
    cursor = catalog.scanTiles(isMovable);
    runStep();
  }

  /**
   * Returns the bytes that the pass is to move: to the nodes that are far below their shares, and
   * from those that are far above. Any node on the other side of its share is their counterpart.
   */
  private double selectDonorsAndReceivers(List<Node> nodes, double meanLength) {
    Predicate<Node> isOutlier = node -> isOutlier(node, meanLength);
    List<Node> above = nodes.stream().filter(node -> getExcess(node) > 0).toList();
    List<Node> below =
        nodes.stream().filter(node -> getExcess(node) < 0 && Placement.hasSpace(node, 0)).toList();
    List<Node> overfull = above.stream().filter(isOutlier).toList();
    List<Node> underfull = below.stream().filter(isOutlier).toList();
    donors = Set.copyOf(underfull.isEmpty() ? overfull : above);
    receivers = overfull.isEmpty() ? underfull : below;
    return Math.max(
        overfull.stream().mapToDouble(this::getExcess).sum(),
        underfull.stream().mapToDouble(node -> -getExcess(node)).sum());
  }

  private boolean isOutlier(Node node, double meanLength) {
    double share = fairShares.getOrDefault(node, 0.0);
    double toleranceBytes = Math.max(TOLERANCE * share, MIN_DIFFERENCE_TILE_COUNT * meanLength);
    double excess = getExcess(node);
    double excessByCount = term.getCatalog().getReplicaCount(node.getNumber()) * meanLength - share;
    return Math.abs(excess) > toleranceBytes
        && (Math.abs(excess) > MIN_DIFFERENCE_CAPACITY_FRACTION * node.getCapacityBytes()
            || Math.signum(excess) * excessByCount > toleranceBytes);
  }

  private void runStep() {
    Catalog.TileCursor pass = cursor;
    if (pass == null) {
      return;
    }
    if (passMembersVersion != membership.getVersion()) {
      stopPass();
      return;
    }
    while (!sampledBlobIds.isEmpty()) {
      if (!tryMove(sampledBlobIds.getFirst())) {
        if (copier.isIdle()) {
          stopPass();
        }
        return;
      }
      sampledBlobIds.removeFirst();
    }
    if (pass.isDone()) {
      stopPass();
      return;
    }
    for (TileRecord tile : pass.readNext(ReplicaSets.BATCH_SIZE)) {
      if (term.getRandom().nextDouble() < samplingRate) {
        sampledBlobIds.add(tile.getBlobId());
      }
    }
    term.logFailure(term.yieldLoop().thenRun(this::runStep), "a rebalancing step");
  }

  /** Returns false if the tile has to wait for a node's transfers to end. */
  private boolean tryMove(long blobId) {
    TileRecord tile = term.getCatalog().findTile(blobId).orElse(null);
    if (tile == null || copier.isLocked(blobId)) {
      return true;
    }
    List<Node> replicas = replicaSets.getReplicas(tile, Permission.KEEP_REPLICA);
    Optional<Move> move =
        replicas.stream()
            .filter(node -> donors.contains(node) && getExcess(node) > 0)
            .sorted(Comparator.comparingDouble(node -> -getFillFraction(node, 0)))
            .map(donor -> new Move(donor, listTargets(tile, replicas, donor)))
            .filter(candidate -> !candidate.targets().isEmpty())
            .findFirst();
    if (move.isEmpty()) {
      return true;
    }
    Node source = copier.findSource(tile, TRANSFER_COUNT);
    Node target =
        move.get().targets().stream()
            .filter(node -> copier.getReceiveCount(node) < TRANSFER_COUNT)
            .min(Comparator.comparingDouble(node -> getFillFraction(node, 0)))
            .orElse(null);
    if (source == null || target == null) {
      return false;
    }
    projectedBytesByNode.merge(move.get().donor(), (double) -tile.getLength(), Double::sum);
    projectedBytesByNode.merge(target, (double) tile.getLength(), Double::sum);
    copier
        .copyTile(tile, source, target, this::runStep)
        .thenRun(() -> nextPassMillis = term.getMillis());
    return true;
  }

  /** A target must stay emptier than {@code donor}, or trimming would remove the new replica. */
  private List<Node> listTargets(TileRecord tile, List<Node> replicas, Node donor) {
    long length = tile.getLength();
    return policy.selectSubstitutes(
        receivers.stream()
            .filter(node -> getExcess(node) < 0 && Placement.hasSpace(node, length))
            .filter(node -> getFillFraction(node, length) < getFillFraction(donor, 0))
            .toList(),
        replicas,
        donor);
  }

  private double getBytes(Node node) {
    return projectedBytesByNode.getOrDefault(node, 0.0);
  }

  private double getFillFraction(Node node, long addedBytes) {
    return (getBytes(node) + addedBytes) / node.getCapacityBytes();
  }

  private double getExcess(Node node) {
    return getBytes(node) - fairShares.getOrDefault(node, 0.0);
  }
}

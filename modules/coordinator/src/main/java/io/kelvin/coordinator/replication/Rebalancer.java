package io.kelvin.coordinator.replication;

import io.kelvin.catalog.Catalog;
import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.proto.TileRecord;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Evens out the tile counts of storage nodes. It only adds copies; {@link Trimmer} then removes the
 * replica on the fullest node.
 *
 * <p>A pass samples the whole catalog at the rate that fills the deficit, so that a new node gets
 * its share of every region and period.
 */
final class Rebalancer {
  /** A node is filled once its count is this far below the mean. */
  private static final double TOLERANCE = 0.1;

  private static final int MIN_DEFICIT = 4;
  private static final int TRANSFER_COUNT = 2;
  private static final long FUTILE_PASS_DELAY_MILLIS = 300_000;

  private final LeaderTerm term;
  private final Membership membership;
  private final Placement placement;
  private final ReplicaSets replicaSets;
  private final TileCopier copier;

  /** Each node's tile count minus the mean, once the pass's copies and their trims are done. */
  private final Map<Node, Double> excessByNode = new HashMap<>();

  private final Deque<Long> sampledBlobIds = new ArrayDeque<>();
  private Catalog.@Nullable TileCursor cursor;
  private List<Node> underfullNodes = List.of();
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
    nextPassMillis = term.getMillis();
  }

  /** Ends the running pass, because repair needs the bandwidth. */
  void stopPass() {
    cursor = null;
    sampledBlobIds.clear();
  }

  /** Starts a pass if one is needed; no trim may be pending, or the counts would be too high. */
  void checkBalance() {
    boolean isDue =
        passMembersVersion != membership.getVersion() || term.getMillis() >= nextPassMillis;
    if (cursor != null || !isDue || !copier.isIdle()) {
      return;
    }
    // Trimming neither removes nor counts the copies of a node with a certificate fault.
    List<Node> nodes =
        placement.getSchedulableNodes().stream().filter(Node::isLiveWithoutFault).toList();
    Catalog catalog = term.getCatalog();
    long replicaCount =
        nodes.stream().mapToLong(node -> catalog.getReplicaCount(node.getNumber())).sum();
    double mean = (double) replicaCount / Math.max(1, nodes.size());
    excessByNode.clear();
    nodes.forEach(node -> excessByNode.put(node, catalog.getReplicaCount(node.getNumber()) - mean));
    underfullNodes =
        placement.getCandidates(0).stream()
            .filter(node -> -getExcess(node) > Math.max(MIN_DEFICIT, TOLERANCE * mean))
            .toList();
    if (underfullNodes.isEmpty()) {
      return;
    }
    BitSet overfull = replicaSets.getNodeNumbers(node -> getExcess(node) > 0);
    Predicate<int[]> isMovable = replicas -> ReplicaSets.countReplicas(replicas, overfull) > 0;
    double deficit = -underfullNodes.stream().mapToDouble(this::getExcess).sum();
    samplingRate = deficit / Math.max(1, catalog.countTiles(isMovable));
    passMembersVersion = membership.getVersion();
    nextPassMillis = term.getMillis() + FUTILE_PASS_DELAY_MILLIS;
    cursor = catalog.scanTiles(isMovable);
    runStep();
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
    List<Node> replicas = replicaSets.getReplicas(tile, Node::isSchedulable);
    Node donor = replicas.stream().max(Comparator.comparingDouble(this::getExcess)).orElse(null);
    if (donor == null || getExcess(donor) <= 0) {
      return true;
    }
    List<Node> remaining = replicas.stream().filter(node -> !node.equals(donor)).toList();
    boolean mayShareHost = Placement.sharesHost(donor, remaining);
    List<Node> targets =
        underfullNodes.stream()
            .filter(node -> getExcess(node) <= -1 && !replicas.contains(node))
            .filter(node -> Placement.hasSpace(node, tile.getLength()))
            .filter(node -> mayShareHost || !Placement.sharesHost(node, remaining))
            .toList();
    Node source = copier.findSource(tile, TRANSFER_COUNT);
    Node target =
        targets.stream()
            .filter(node -> copier.getReceiveCount(node) < TRANSFER_COUNT)
            .min(Comparator.comparingDouble(this::getExcess))
            .orElse(null);
    if (source == null || target == null) {
      return targets.isEmpty();
    }
    excessByNode.merge(donor, -1.0, Double::sum);
    excessByNode.merge(target, 1.0, Double::sum);
    copier
        .copyTile(tile, source, target, this::runStep)
        .thenRun(() -> nextPassMillis = term.getMillis());
    return true;
  }

  private double getExcess(Node node) {
    return excessByNode.getOrDefault(node, 0.0);
  }
}

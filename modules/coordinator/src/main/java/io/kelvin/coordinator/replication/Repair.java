package io.kelvin.coordinator.replication;

import static io.kelvin.coordinator.replication.ReplicaSets.countReplicas;
import static io.kelvin.coordinator.term.LeaderOptions.MIN_REPLICA_COUNT;

import io.kelvin.catalog.Catalog;
import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.proto.TileRecord;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores missing replicas, and copies those of draining nodes and of nodes with a certificate
 * fault, between all storage nodes at once. It keeps no list of damaged tiles: each pass finds them
 * in the catalog.
 */
final class Repair {
  private static final Logger LOG = LoggerFactory.getLogger(Repair.class);

  /** Transfers per node and direction while queries run, and otherwise. */
  static final int BUSY_TRANSFER_COUNT = 2;

  static final int IDLE_TRANSFER_COUNT = 8;

  /** The tiles that are examined for one whose nodes are free, per storage node. */
  private static final int WINDOW_PER_NODE = 16;

  private static final long WARNING_INTERVAL_MILLIS = 60_000;

  private final LeaderTerm term;
  private final Membership membership;
  private final Placement placement;
  private final ReplicaSets replicaSets;
  private final TileCopier copier;
  private final Inventory inventory;
  private final List<TileRecord> window = new ArrayList<>();
  private Catalog.@Nullable TileCursor cursor;
  private Predicate<int[]> certificateFaultFilter = _ -> false;
  private long passMembersVersion;
  private boolean isStepScheduled;
  private boolean hasWork;

  /** The number of urgent tiles at the start of the latest pass, or 0 if it has all tiles. */
  private long urgentPassTileCount;

  /** The numbers of the tiles that the latest pass has examined, and that fit on no node. */
  private long examinedCount;

  private long unplaceableCount;
  private boolean isEveryTileUnplaceable;
  private long nextWarningMillis = Long.MIN_VALUE;

  Repair(
      LeaderTerm term,
      Membership membership,
      Placement placement,
      ReplicaSets replicaSets,
      TileCopier copier,
      Inventory inventory) {
    this.term = term;
    this.membership = membership;
    this.placement = placement;
    this.replicaSets = replicaSets;
    this.copier = copier;
    this.inventory = inventory;
  }

  /** Returns whether the last check found a tile that can be repaired. */
  boolean hasWork() {
    return hasWork;
  }

  /** Starts a pass if any tile needs one, unless a pass for the same node states is running. */
  void checkReplicas() {
    if (cursor == null || passMembersVersion != membership.getVersion()) {
      if (passMembersVersion != membership.getVersion()) {
        urgentPassTileCount = 0;
        isEveryTileUnplaceable = false;
      }
      passMembersVersion = membership.getVersion();
      examinedCount = 0;
      unplaceableCount = 0;
      window.clear();
      cursor = startPass();
      isEveryTileUnplaceable &= cursor != null;
      hasWork = cursor != null && !isEveryTileUnplaceable;
    }
    scheduleStep();
  }

  /**
   * Tiles with one copy left go before those that only lack their full count, for as long as their
   * number falls: one that cannot be copied must not hold back the others.
   */
  private Catalog.@Nullable TileCursor startPass() {
    BitSet live = replicaSets.getNodeNumbers(Node::isLive);
    BitSet present = replicaSets.getNodeNumbers(this::isPresent);
    BitSet staying = replicaSets.getNodeNumbers(this::isStaying);
    BitSet draining = replicaSets.getNodeNumbers(Node::isDraining);
    BitSet stayingForDrain = replicaSets.getNodeNumbers(this::isStayingForDrain);
    BitSet fallbacks = replicaSets.getNodeNumbers(placement.getFallbackCandidates(0)::contains);
    int fallbackCount = fallbacks.cardinality();
    BitSet targets = new BitSet();
    placement.getEvictionCandidates(0).forEach(node -> targets.set(node.getNumber()));
    placement.getSchedulableNodes().stream()
        .filter(node -> !inventory.getDamagedIds(node).isEmpty())
        .forEach(node -> targets.set(node.getNumber()));
    int targetCount = targets.cardinality();
    int replicaCount = term.getOptions().replicaCount();
    Predicate<int[]> lacksSecondReplica =
        replicas -> countReplicas(replicas, present) < MIN_REPLICA_COUNT;
    Predicate<int[]> hasTarget =
        replicas ->
            countReplicas(replicas, targets) < targetCount
                || (lacksSecondReplica.test(replicas)
                    && countReplicas(replicas, fallbacks) < fallbackCount);
    Predicate<int[]> lacksReplica =
        replicas ->
            countReplicas(
                        replicas, countReplicas(replicas, draining) > 0 ? stayingForDrain : staying)
                    < replicaCount
                && countReplicas(replicas, live) > 0
                && hasTarget.test(replicas);
    certificateFaultFilter = createCertificateFaultFilter();
    Predicate<int[]> isRepairable = lacksReplica.or(certificateFaultFilter);
    Predicate<int[]> isUrgent = isRepairable.and(lacksSecondReplica);
    if (term.getCatalog().countTiles(isRepairable) == 0) {
      urgentPassTileCount = 0;
      return null;
    }
    long urgentCount = term.getCatalog().countTiles(isUrgent);
    boolean isStuck = urgentPassTileCount > 0 && urgentCount >= urgentPassTileCount;
    urgentPassTileCount = isStuck ? 0 : urgentCount;
    return term.getCatalog().scanTiles(urgentPassTileCount > 0 ? isUrgent : isRepairable);
  }

  /**
   * Selects the tiles that reach the replica count only with nodes that have a certificate fault,
   * and that have a source and a target without one. While half of the live storage nodes or more
   * have that fault, as after a simultaneous expiry, the copies would fill the others' disks, so it
   * selects only the tiles of draining nodes.
   */
  private Predicate<int[]> createCertificateFaultFilter() {
    BitSet faulty = replicaSets.getNodeNumbers(Node::isLiveWithCertificateFault);
    BitSet draining = replicaSets.getNodeNumbers(Node::isDraining);
    BitSet sources = replicaSets.getNodeNumbers(Node::isLive);
    BitSet staying = replicaSets.getNodeNumbers(this::isStaying);
    BitSet targets = new BitSet();
    placement.getCandidates(0).forEach(node -> targets.set(node.getNumber()));
    List.of(sources, staying, targets).forEach(nodeNumbers -> nodeNumbers.andNot(faulty));
    boolean isMinority = faulty.cardinality() < sources.cardinality();
    int targetCount = targets.cardinality();
    return replicas ->
        countReplicas(replicas, faulty) > 0
            && (isMinority || countReplicas(replicas, draining) > 0)
            && countReplicas(replicas, staying) < term.getOptions().replicaCount()
            && countReplicas(replicas, sources) > 0
            && countReplicas(replicas, targets) < targetCount;
  }

  private boolean isPresent(Node node) {
    return node.isLiveWithoutDiskFault() || membership.isInRepairGrace(node);
  }

  private boolean isStaying(Node node) {
    return isPresent(node) && !node.isDraining();
  }

  /** Trimming needs the full count of live replicas, so a drain does not wait for a long grace. */
  private boolean isStayingForDrain(Node node) {
    return isStaying(node) && (node.isLive() || membership.isBrieflyUnavailable(node));
  }

  private void scheduleStep() {
    if (!isStepScheduled && cursor != null) {
      isStepScheduled = true;
      term.logFailure(term.yieldLoop().thenRun(this::runStep), "a repair step");
    }
  }

  private void runStep() {
    isStepScheduled = false;
    Catalog.TileCursor pass = cursor;
    if (pass == null) {
      return;
    }
    List<Node> candidates = placement.getCandidates(0);
    int windowSize = WINDOW_PER_NODE * Math.max(1, candidates.size());
    if (window.size() < windowSize && !pass.isDone()) {
      List<TileRecord> tiles = pass.readNext(windowSize - window.size());
      examinedCount += tiles.size();
      window.addAll(tiles);
    }
    int transferCount =
        term.getCatalog().getActiveQueries().isEmpty() ? IDLE_TRANSFER_COUNT : BUSY_TRANSFER_COUNT;
    window.removeIf(tile -> tryRepair(tile, candidates, transferCount));
    if (window.isEmpty() && pass.isDone()) {
      endPass();
    } else if (window.size() < windowSize && !pass.isDone()) {
      scheduleStep();
    }
  }

  private void endPass() {
    cursor = null;
    if (urgentPassTileCount == 0) {
      isEveryTileUnplaceable = unplaceableCount > 0 && unplaceableCount == examinedCount;
    }
    if (unplaceableCount > 0 && term.getMillis() >= nextWarningMillis) {
      nextWarningMillis = term.getMillis() + WARNING_INTERVAL_MILLIS;
      LOG.warn("{} tiles lack a replica, and no storage node has room for it", unplaceableCount);
    }
  }

  /** Returns false if the tile has to wait for a node's transfers to end. */
  private boolean tryRepair(TileRecord listed, List<Node> candidates, int transferCount) {
    if (copier.findSource(listed, transferCount) == null) {
      return replicaSets.getReplicas(listed, Node::isLive).isEmpty();
    }
    TileRecord tile = term.getCatalog().findTile(listed.getBlobId()).orElse(null);
    if (tile == null || copier.isLocked(tile.getBlobId())) {
      return true;
    }
    boolean isOnDrainingNode = !replicaSets.getReplicas(tile, Node::isDraining).isEmpty();
    List<Node> staying =
        replicaSets.getReplicas(tile, isOnDrainingNode ? this::isStayingForDrain : this::isStaying);
    Node source = copier.findSource(tile, transferCount);
    boolean replacesFaultyReplica =
        staying.size() >= term.getOptions().replicaCount()
            && certificateFaultFilter.test(
                tile.getReplicaNodeNumbersList().stream().mapToInt(Integer::intValue).toArray());
    if (replacesFaultyReplica) {
      staying.removeIf(Node::isLiveWithCertificateFault);
    }
    if (source == null || staying.size() >= term.getOptions().replicaCount()) {
      return true;
    }
    List<Node> withSpace =
        candidates.stream()
            .filter(node -> Placement.hasSpace(node, tile.getLength()) && !staying.contains(node))
            .filter(node -> !replacesFaultyReplica || !node.hasCertificateFault())
            .toList();
    List<Node> present = replicaSets.getReplicas(tile, this::isPresent);
    if (withSpace.isEmpty() && present.size() < term.getOptions().replicaCount()) {
      // A lost replica, unlike a drain, is worth the copies of results, which can be recomputed.
      withSpace =
          placement.getEvictionCandidates(tile.getLength()).stream()
              .filter(node -> !staying.contains(node))
              .toList();
    }
    if (withSpace.isEmpty()) {
      // A copy that replaces a damaged file needs no more space than that file has.
      withSpace =
          placement.getSchedulableNodes().stream()
              .filter(node -> inventory.getDamagedIds(node).contains(tile.getBlobId()))
              .filter(node -> !staying.contains(node))
              .toList();
    }
    if (withSpace.isEmpty() && present.size() < MIN_REPLICA_COUNT) {
      withSpace =
          placement.findFallbackTarget(tile.getLength(), node -> !present.contains(node)).stream()
              .toList();
    }
    Node target =
        placement.chooseTarget(
            withSpace, staying, node -> copier.getReceiveCount(node) < transferCount);
    if (target != null) {
      copier.copyTile(tile, source, target, this::scheduleStep);
    }
    unplaceableCount += withSpace.isEmpty() ? 1 : 0;
    return target != null || withSpace.isEmpty();
  }
}

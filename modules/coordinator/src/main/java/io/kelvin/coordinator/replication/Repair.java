package io.kelvin.coordinator.replication;

import static io.kelvin.coordinator.term.LeaderOptions.MIN_REPLICA_COUNT;

import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.membership.Permission;
import io.kelvin.coordinator.placement.NodeSet;
import io.kelvin.coordinator.placement.ReplicaHealth;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.proto.TileRecord;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Handles {@link ReplicaHealth#UNDER_REPLICATED}: restores missing replicas once their nodes' grace
 * has ended, and copies those of draining nodes and of nodes with a certificate fault. It keeps no
 * list of tiles: each pass finds them in the catalog.
 */
final class Repair implements CopyPass.Handler {
  private static final Logger LOG = LoggerFactory.getLogger(Repair.class);
  private static final long WARNING_INTERVAL_MILLIS = 60_000;

  /** Repair counts as progressing for this long after its start, and after each copy. */
  private static final long PROGRESS_MILLIS = 10_000;

  private final LeaderTerm term;
  private final Membership membership;
  private final Placement placement;
  private final ReplicaSets replicaSets;
  private final Inventory inventory;
  private final CopyPass pass;
  private Predicate<int[]> certificateFaultFilter = _ -> false;
  private long passMembersVersion;
  private boolean hasWork;
  private long workStartMillis;

  /** Whether the latest pass has only the urgent tiles, which have one copy left. */
  private boolean isUrgentPass;

  /** The number of urgent tiles at the start of the latest pass, or the least one since. */
  private long urgentCount;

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
    this.inventory = inventory;
    pass = new CopyPass(term, placement, replicaSets, copier, this);
  }

  /** Returns whether the last check found a tile that can be repaired. */
  boolean hasWork() {
    return hasWork;
  }

  /** Returns whether there is work, other than copies that have all failed for a while. */
  boolean isProgressing() {
    return hasWork
        && term.getMillis() - Math.max(workStartMillis, pass.getLastCopyMillis()) < PROGRESS_MILLIS;
  }

  /** As {@link #checkReplicas()}, but reads nothing if {@code census} shows no such tile. */
  void checkReplicas(ReplicaCensus census) {
    if (census.getTileCount(ReplicaHealth.UNDER_REPLICATED) > 0) {
      checkReplicas();
    } else {
      stopPass();
    }
  }

  /**
   * Starts a pass if any tile needs one. A running pass is replaced if a node's state has changed,
   * or if further tiles have become urgent during a pass over all, as during a long drain.
   */
  void checkReplicas() {
    boolean hasNodeChanged = passMembersVersion != membership.getVersion();
    passMembersVersion = membership.getVersion();
    if (hasNodeChanged) {
      isUrgentPass = false;
      isEveryTileUnplaceable = false;
    }
    if (hasNodeChanged || !pass.isRunning() || (!isUrgentPass && hasNewUrgentTiles())) {
      startPass();
    } else {
      pass.scheduleStep();
    }
  }

  private boolean hasNewUrgentTiles() {
    long previousCount = urgentCount;
    urgentCount =
        term.getCatalog().countTiles(createLastCopyFilter().and(createRepairableFilter()));
    return urgentCount > previousCount;
  }

  /**
   * Urgent tiles go before those that only lack their full count, for as long as their number
   * falls: one that cannot be copied must not hold back the others.
   */
  private void startPass() {
    Predicate<int[]> isRepairable = createRepairableFilter();
    if (term.getCatalog().countTiles(isRepairable) == 0) {
      stopPass();
      return;
    }
    Predicate<int[]> isUrgent = createLastCopyFilter().and(isRepairable);
    long previousCount = urgentCount;
    urgentCount = term.getCatalog().countTiles(isUrgent);
    boolean isStuck = isUrgentPass && urgentCount >= previousCount;
    isUrgentPass = urgentCount > 0 && !isStuck;
    workStartMillis = hasWork ? workStartMillis : term.getMillis();
    hasWork = !isEveryTileUnplaceable;
    pass.start(isUrgentPass ? isUrgent : isRepairable);
  }

  private void stopPass() {
    pass.stop();
    hasWork = false;
    isUrgentPass = false;
    isEveryTileUnplaceable = false;
  }

  private Predicate<int[]> createLastCopyFilter() {
    NodeSet present = replicaSets.selectNodes(this::isPresent);
    return replicas -> present.countReplicas(replicas) < MIN_REPLICA_COUNT;
  }

  /** Selects the under-replicated tiles whose copy is due, and for which a node may have room. */
  private Predicate<int[]> createRepairableFilter() {
    NodeSet staying = replicaSets.selectNodes(this::isStaying);
    NodeSet draining = replicaSets.selectNodes(Node::isDraining);
    NodeSet stayingForDrain = replicaSets.selectNodes(this::isStayingForDrain);
    NodeSet fallbacks = new NodeSet(placement.getFallbackCandidates(0));
    NodeSet targets =
        new NodeSet(
            Stream.concat(
                    placement.getEvictionCandidates(0).stream(),
                    placement.getSchedulableNodes().stream()
                        .filter(node -> !inventory.getDamagedIds(node).isEmpty()))
                .toList());
    int replicaCount = term.getOptions().replicaCount();
    Predicate<int[]> isDue =
        replicas ->
            (draining.countReplicas(replicas) > 0 ? stayingForDrain : staying)
                    .countReplicas(replicas)
                < replicaCount;
    Predicate<int[]> hasTarget =
        createLastCopyFilter().and(fallbacks::hasOtherNode).or(targets::hasOtherNode);
    certificateFaultFilter = createCertificateFaultFilter();
    return placement
        .getPolicy()
        .createClassifier()
        .createFilter(ReplicaHealth.UNDER_REPLICATED)
        .and(isDue.and(hasTarget).or(certificateFaultFilter));
  }

  /**
   * Selects the tiles that reach the replica count only with nodes that have a certificate fault,
   * and that have a source and a target without one. While half of the live storage nodes or more
   * have that fault, as after a simultaneous expiry, the copies would fill the others' disks, so it
   * selects only the tiles of draining nodes.
   */
  private Predicate<int[]> createCertificateFaultFilter() {
    Predicate<Node> hasNoFault = Predicate.not(Repair::isLiveWithCertificateFault);
    NodeSet faulty = replicaSets.selectNodes(Repair::isLiveWithCertificateFault);
    NodeSet draining = replicaSets.selectNodes(Node::isDraining);
    NodeSet sources = replicaSets.selectNodes(hasNoFault.and(Node::isLive));
    NodeSet staying = replicaSets.selectNodes(hasNoFault.and(this::isStaying));
    NodeSet targets = new NodeSet(placement.getCandidates(0).stream().filter(hasNoFault).toList());
    boolean isMinority = faulty.size() < sources.size();
    return replicas ->
        faulty.countReplicas(replicas) > 0
            && (isMinority || draining.countReplicas(replicas) > 0)
            && staying.countReplicas(replicas) < term.getOptions().replicaCount()
            && sources.countReplicas(replicas) > 0
            && targets.hasOtherNode(replicas);
  }

  private static boolean isLiveWithCertificateFault(Node node) {
    return node.isLive() && !node.permits(Permission.CONNECT);
  }

  private boolean isPresent(Node node) {
    return node.permits(Permission.COUNT_COPY) || membership.isInRepairGrace(node);
  }

  private boolean isStaying(Node node) {
    return isPresent(node) && !node.isDraining();
  }

  /** Trimming cannot rely on a node in a long grace or in maintenance, so a drain does not. */
  private boolean isStayingForDrain(Node node) {
    return isStaying(node)
        && !node.isInMaintenance()
        && (node.isLive() || membership.isBrieflyUnavailable(node));
  }

  @Override
  public void onPassEnd(long examinedCount, long unplaceableCount) {
    if (!isUrgentPass) {
      isEveryTileUnplaceable = unplaceableCount > 0 && unplaceableCount == examinedCount;
    }
    if (unplaceableCount > 0 && term.getMillis() >= nextWarningMillis) {
      nextWarningMillis = term.getMillis() + WARNING_INTERVAL_MILLIS;
      LOG.warn("{} tiles lack a replica, and no storage node has room for it", unplaceableCount);
    }
  }

  @Override
  public Optional<CopyPass.CopyRequest> createRequest(TileRecord tile, List<Node> candidates) {
    int replicaCount = term.getOptions().replicaCount();
    boolean isOnDrainingNode = !replicaSets.getReplicas(tile, Node::isDraining).isEmpty();
    List<Node> staying =
        replicaSets.getReplicas(tile, isOnDrainingNode ? this::isStayingForDrain : this::isStaying);
    boolean replacesFaultyReplica =
        staying.size() >= replicaCount
            && certificateFaultFilter.test(ReplicaSets.getNodeNumbers(tile));
    if (replacesFaultyReplica) {
      staying.removeIf(Repair::isLiveWithCertificateFault);
    }
    if (staying.size() >= replicaCount) {
      return Optional.empty();
    }
    List<Node> present = replicaSets.getReplicas(tile, this::isPresent);
    // A copy on a node in maintenance can replace a lost replica, but does not advance a drain.
    boolean isDrainOnly = isOnDrainingNode && present.size() >= replicaCount;
    List<Node> targets =
        candidates.stream()
            .filter(node -> Placement.hasSpace(node, tile.getLength()) && !present.contains(node))
            .filter(node -> !isDrainOnly || !node.isInMaintenance())
            .filter(node -> !replacesFaultyReplica || !node.hasCertificateFault())
            .toList();
    return Optional.of(
        new CopyPass.CopyRequest(
            staying, targets.isEmpty() ? listLastResortTargets(tile, present) : targets));
  }

  /** Returns the targets of a tile for which no node that takes new blobs has space. */
  private List<Node> listLastResortTargets(TileRecord tile, List<Node> present) {
    List<Node> targets = List.of();
    if (present.size() < term.getOptions().replicaCount()) {
      // A lost replica, unlike a drain, is worth the copies of results, which can be recomputed.
      targets =
          placement.getEvictionCandidates(tile.getLength()).stream()
              .filter(node -> !present.contains(node))
              .toList();
    }
    if (targets.isEmpty()) {
      // A copy that replaces a damaged file needs no more space than that file has.
      targets =
          placement.getSchedulableNodes().stream()
              .filter(node -> inventory.getDamagedIds(node).contains(tile.getBlobId()))
              .filter(node -> !present.contains(node))
              .toList();
    }
    if (targets.isEmpty() && present.size() < MIN_REPLICA_COUNT) {
      targets =
          placement.findFallbackTarget(tile.getLength(), present, _ -> true).stream().toList();
    }
    return targets;
  }
}

package io.kelvin.coordinator.replication;

import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.membership.Permission;
import io.kelvin.coordinator.placement.PlacementPolicy;
import io.kelvin.coordinator.placement.ReplicaClassifier;
import io.kelvin.coordinator.placement.ReplicaHealth;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.proto.TileRecord;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Handles {@link ReplicaHealth#MISPLACED}: copies a tile to a host or rack that lacks it. {@link
 * Trimmer} then removes a replica from the domain that has two.
 */
final class Relocator implements CopyPass.Handler {
  /** Relocation leaves the rest of a disk to repair, which matters more. */
  private static final double MAX_FILL_FRACTION = 0.9;

  /** The delay after a pass that has copied nothing, unless a node's state changes. */
  private static final long FUTILE_PASS_DELAY_MILLIS = 10_000;

  private final LeaderTerm term;
  private final Membership membership;
  private final Placement placement;
  private final PlacementPolicy policy;
  private final ReplicaSets replicaSets;
  private final CopyPass pass;
  private long passMembersVersion;
  private long passStartMillis;
  private long passEndMillis = Long.MIN_VALUE;
  private boolean isEveryTileUnplaceable;
  private boolean hasWork;

  Relocator(
      LeaderTerm term,
      Membership membership,
      Placement placement,
      ReplicaSets replicaSets,
      TileCopier copier) {
    this.term = term;
    this.membership = membership;
    this.placement = placement;
    this.replicaSets = replicaSets;
    policy = placement.getPolicy();
    pass = new CopyPass(term, placement, replicaSets, copier, this);
  }

  /** Returns whether the last check found a misplaced tile for which a node has room. */
  boolean hasWork() {
    return hasWork;
  }

  /** Returns whether a node has room for a misplaced tile that passes {@code replicaFilter}. */
  boolean canRelocate(Predicate<int[]> replicaFilter) {
    Predicate<int[]> isMovable = createMovableFilter(policy.createClassifier());
    return !isEveryTileUnplaceable
        && term.getCatalog().countTiles(replicaFilter.and(isMovable)) > 0;
  }

  /**
   * Starts or continues a pass if any tile needs one.
   *
   * @param isPaused whether repair needs the bandwidth
   */
  void checkReplicas(ReplicaCensus census, boolean isPaused) {
    boolean hasNodeChanged = passMembersVersion != membership.getVersion();
    Predicate<int[]> isMovable = createMovableFilter(census.getClassifier());
    boolean hasMovableTiles =
        census.getTileCount(ReplicaHealth.MISPLACED) > 0
            && term.getCatalog().countTiles(isMovable) > 0;
    isEveryTileUnplaceable &= hasMovableTiles && !hasNodeChanged;
    hasWork = hasMovableTiles && !isEveryTileUnplaceable;
    boolean isDue =
        pass.getLastCopyMillis() >= passStartMillis
            || term.getMillis() >= passEndMillis + FUTILE_PASS_DELAY_MILLIS;
    if (isPaused || !hasMovableTiles) {
      pass.stop();
    } else if (hasNodeChanged || (isDue && !pass.isRunning())) {
      passMembersVersion = membership.getVersion();
      passStartMillis = term.getMillis();
      pass.start(isMovable);
    } else {
      pass.scheduleStep();
    }
  }

  @Override
  public Optional<CopyPass.CopyRequest> createRequest(TileRecord tile, List<Node> candidates) {
    boolean isOnDrainingNode = !replicaSets.getReplicas(tile, Node::isDraining).isEmpty();
    List<Node> staying =
        replicaSets.getReplicas(
            tile, isOnDrainingNode ? Permission.REPLACE_OTHER_COPY : Permission.KEEP_REPLICA);
    if (policy.isFullySpread(staying)) {
      return Optional.empty();
    }
    List<Node> targets =
        policy.selectBestTargets(selectTargets(candidates, tile.getLength()), staying);
    boolean isUseful = !targets.isEmpty() && policy.addsFailureDomain(targets.getFirst(), staying);
    return Optional.of(new CopyPass.CopyRequest(staying, isUseful ? targets : List.of()));
  }

  @Override
  public void onPassEnd(long examinedCount, long unplaceableCount) {
    passEndMillis = term.getMillis();
    isEveryTileUnplaceable = unplaceableCount > 0 && unplaceableCount == examinedCount;
  }

  private Predicate<int[]> createMovableFilter(ReplicaClassifier classifier) {
    return classifier
        .createFilter(ReplicaHealth.MISPLACED)
        .and(classifier.createImprovableFilter(selectTargets(placement.getCandidates(0), 0)));
  }

  private List<Node> selectTargets(List<Node> candidates, long length) {
    return candidates.stream()
        .filter(node -> node.permits(Permission.REPLACE_OTHER_COPY) && hasRoom(node, length))
        .toList();
  }

  /** The catalog has the copies that the latest heartbeat lacks. */
  private boolean hasRoom(Node node, long length) {
    long usedBytes = Math.max(node.getHeartbeat().getStoredBytes(), policy.getReplicaBytes(node));
    return usedBytes + length < MAX_FILL_FRACTION * node.getCapacityBytes();
  }
}

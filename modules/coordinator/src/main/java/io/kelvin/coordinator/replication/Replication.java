package io.kelvin.coordinator.replication;

import static io.kelvin.coordinator.term.LeaderOptions.MIN_REPLICA_COUNT;

import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.membership.Permission;
import io.kelvin.coordinator.placement.NodeSet;
import io.kelvin.coordinator.placement.ReplicaHealth;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.protocol.proto.LocateTilesRequest;
import io.kelvin.protocol.proto.LocateTilesResponse;
import io.kelvin.protocol.proto.ReportLostTilesRequest;
import io.kelvin.protocol.proto.SegmentRecord;
import io.kelvin.protocol.proto.SliceResult;
import io.kelvin.protocol.proto.TileLocation;
import io.kelvin.protocol.proto.TileRecord;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The services that keep every blob on the right nodes, and the order in which they run. */
public final class Replication {
  private static final Logger LOG = LoggerFactory.getLogger(Replication.class);
  private static final long CHECK_INTERVAL_MILLIS = 500;
  private static final int LOCATED_FILES_PER_STEP = 256;
  private static final int MAX_NAMED_MEMBER_COUNT = 5;

  /** Lengthens the interval for many replica sets, so that checks take a bounded share of time. */
  private static final long CHECKED_SETS_PER_MILLI = 200;

  private final LeaderTerm term;
  private final DeletionGuard deletionGuard;
  private final Membership membership;
  private final Placement placement;
  private final ReplicaSets replicaSets;
  private final DefectiveTileCounter defectiveTiles;
  private final TileIngest ingest;
  private final SegmentPlacement segmentPlacement;
  private final DuplicateScan duplicateScan;
  private final TileCopier copier;
  private final Repair repair;
  private final BlockRepair blockRepair;
  private final Inventory inventory;
  private final Trimmer trimmer;
  private final Relocator relocator;
  private final Rebalancer rebalancer;
  private final ResultRepair resultRepair;
  private final ResultEviction resultEviction;
  private final ResultCollector resultCollector;
  private final SegmentAdoption adoption;
  private final CollectionSwitch collectionSwitch;
  private long checkedMembersVersion;
  private int checkedReturningCount;
  private long nextCheckMillis = Long.MIN_VALUE;

  /** {@code backupVerifier} returns whether a backup with that command count was read back. */
  public Replication(
      LeaderTerm term,
      Membership membership,
      LongFunction<CompletableFuture<Boolean>> backupVerifier) {
    this.term = term;
    this.membership = membership;
    BlobClient blobs = new BlobClient(term);
    BlobIdAllocator blobIds = new BlobIdAllocator(term);
    placement = new Placement(term, membership);
    replicaSets = new ReplicaSets(term, membership, placement.getPolicy());
    defectiveTiles = new DefectiveTileCounter(term, replicaSets);
    copier = new TileCopier(term, membership, replicaSets, blobs);
    inventory =
        new Inventory(term, membership, replicaSets, blobs, this::checkRepair, this::collectFiles);
    deletionGuard =
        new DeletionGuard(
            term,
            membership,
            placement.getPolicy(),
            replicaSets,
            copier,
            inventory,
            blobs,
            backupVerifier);
    repair = new Repair(term, membership, placement, replicaSets, copier, inventory);
    blockRepair =
        new BlockRepair(term, membership, placement, replicaSets, copier, inventory, blobs);
    trimmer =
        new Trimmer(term, membership, placement.getPolicy(), replicaSets, inventory, deletionGuard);
    ReplicaConfirmer confirmer =
        new ReplicaConfirmer(term, replicaSets, placement, blobs, copier, trimmer);
    resultEviction = new ResultEviction(term, membership, replicaSets, blobs);
    duplicateScan = new DuplicateScan(term, membership, replicaSets);
    ingest =
        new TileIngest(
            term, membership, placement, replicaSets, blobIds, copier, confirmer, resultEviction);
    segmentPlacement = new SegmentPlacement(term, membership, placement, blobIds, deletionGuard);
    relocator = new Relocator(term, membership, placement, replicaSets, copier);
    rebalancer = new Rebalancer(term, membership, placement, replicaSets, copier);
    resultRepair = new ResultRepair(term, membership, placement, blobs, resultEviction);
    resultCollector = new ResultCollector(term, membership, blobs);
    adoption = new SegmentAdoption(term, membership, replicaSets, blobs, copier);
    collectionSwitch =
        new CollectionSwitch(term, membership, replicaSets, blobIds, blobs, adoption);
    Collector collector =
        new Collector(term, blobIds, ingest.getProgress(), deletionGuard, resultCollector);
    term.schedulePeriodic(Collector.INTERVAL_MILLIS, collector::collectGarbage);
    term.schedulePeriodic(CHECK_INTERVAL_MILLIS, this::checkReplicas);
    new LegacyTileClassifier(term, replicaSets).schedulePass();
  }

  /** {@code tryRecompute} takes a query id and a lost slice, and returns false to postpone it. */
  public void startResultRepair(
      BiPredicate<Long, SliceResult> tryRecompute, LongPredicate isRecomputing) {
    resultEviction.setRecomputationTest(isRecomputing);
    resultRepair.start(tryRecompute, isRecomputing);
  }

  /** See {@link SegmentAdoption#setUndoListener}. */
  public void setUndoListener(BiConsumer<String, Long> listener) {
    adoption.setUndoListener(listener);
  }

  public void requestResultRepair() {
    resultRepair.requestPass();
  }

  public DeletionGuard getDeletionGuard() {
    return deletionGuard;
  }

  public TileIngest getIngest() {
    return ingest;
  }

  public SegmentPlacement getSegmentPlacement() {
    return segmentPlacement;
  }

  public BlockRepair getBlockRepair() {
    return blockRepair;
  }

  public DuplicateScan getDuplicateScan() {
    return duplicateScan;
  }

  public ReplicaSets getReplicaSets() {
    return replicaSets;
  }

  public CompletableFuture<DefectiveTileCounter.Counts> countDefectiveTiles() {
    return defectiveTiles.countTiles();
  }

  public long countUnderReplicatedResults() {
    return resultRepair.countUnderReplicatedResults();
  }

  public ResultCollector getResultCollector() {
    return resultCollector;
  }

  public CompletableFuture<Empty> reportLostTiles(ReportLostTilesRequest request) {
    if (request.getHasRecoveredTiles()) {
      inventory.requestReconciliation(request.getNodeId());
    }
    BlobCopy copy =
        BlobCopy.newBuilder()
            .setNodeId(request.getNodeId())
            .setIncarnation(request.getIncarnation())
            .build();
    return replicaSets
        .removeReplicas(copy, request.getBlobIdsList(), 0)
        .thenApply(
            removedIds -> {
              if (!removedIds.isEmpty()) {
                LOG.warn("node {} lost {} tiles", request.getNodeId(), removedIds.size());
                // A delayed report can name a copy that has been repaired since.
                inventory.requestReconciliation(request.getNodeId());
                blockRepair.recordLostTiles(request.getNodeId());
                repair.checkReplicas();
              }
              return Empty.getDefaultInstance();
            });
  }

  /** During an outage, a driver asks for every file of its window at once. */
  public CompletableFuture<LocateTilesResponse> locateTilesInSteps(LocateTilesRequest request) {
    LocateTilesResponse.Builder response = LocateTilesResponse.newBuilder();
    List<Long> blobIds = request.getBlobIdsList();
    return term.enqueueRead(
        () -> {
          int start = response.getTilesCount();
          int end = Math.min(blobIds.size(), start + LOCATED_FILES_PER_STEP);
          response.mergeFrom(
              locateTiles(
                  LocateTilesRequest.newBuilder()
                      .addAllBlobIds(blobIds.subList(start, end))
                      .build()));
          return end == blobIds.size() ? Optional.of(response.build()) : Optional.empty();
        });
  }

  public LocateTilesResponse locateTiles(LocateTilesRequest request) {
    LocateTilesResponse.Builder response = LocateTilesResponse.newBuilder();
    for (long blobId : request.getBlobIdsList()) {
      TileLocation.Builder location = TileLocation.newBuilder().setBlobId(blobId);
      term.getCatalog()
          .findTile(blobId)
          .ifPresent(
              tile ->
                  location
                      .setTileId(describeFile(tile))
                      .addAllReplicaNodeNumbers(tile.getReplicaNodeNumbersList()));
      blockRepair.describeDamage(location);
      if (location.getReplicaNodeNumbersList().stream()
          .map(membership::findNode)
          .anyMatch(node -> node != null && membership.isAwaited(node))) {
        location.clearIsLossConfirmed();
      }
      response.addTiles(location);
    }
    return response.build();
  }

  /** Returns a tile's id, or a segment's name with the ids of some of its tiles. */
  private String describeFile(TileRecord file) {
    SegmentRecord segment = term.getCatalog().findSegment(file.getBlobId()).orElse(null);
    if (segment == null) {
      return file.getTileId();
    }
    List<Long> versions =
        IntStream.range(0, segment.getMemberEndVersionsCount())
            .filter(index -> segment.getMemberEndVersions(index) != 0)
            .boxed()
            // The live tiles come first, since ingesting the others again would not help.
            .sorted(Comparator.comparingLong(index -> -segment.getMemberEndVersions(index)))
            .map(segment.getContent()::getMemberVersions)
            .toList();
    String tileIds =
        versions.stream()
            .limit(MAX_NAMED_MEMBER_COUNT)
            .flatMap(
                version -> term.getCatalog().findTileByVersion(file.getDataset(), version).stream())
            .map(TileRecord::getTileId)
            .collect(Collectors.joining(", "));
    int unnamedCount = versions.size() - MAX_NAMED_MEMBER_COUNT;
    return "%s%s in %s"
        .formatted(
            tileIds,
            unnamedCount > 0 ? " and %d other tiles".formatted(unnamedCount) : "",
            file.getTileId());
  }

  /** Returns whether the catalog counts on the node for any tile or result. */
  public boolean holdsBlobs(Node node) {
    return term.getCatalog().getReplicaCount(node.getNumber()) > 0
        || blockRepair.holdsBlocks(node)
        || resultRepair.holdsResults(node);
  }

  /** Returns why tiles or results cannot leave a draining node unless something changes. */
  public Optional<String> findDrainObstacle(Node node) {
    if (!node.isDraining()
        || !membership
            .getNodes(other -> other.isStorage() && membership.isBrieflyUnavailable(other))
            .isEmpty()) {
      return Optional.empty();
    }
    long lostCount =
        countTilesWithFewerReplicas(
            node, 1, other -> other.isLive() || membership.isInRepairGrace(other));
    if (lostCount > 0) {
      return Optional.of(
          "%d of its tiles have no live replica; start the node, or remove it by force"
              .formatted(lostCount));
    }
    long waitingCount =
        countTilesWithFewerReplicas(
            node, term.getOptions().replicaCount(), Permission.REPLACE_OTHER_COPY);
    if (waitingCount > 0 && !repair.hasWork()) {
      return Optional.of(
          "no other live storage node can take %d of its tiles; add a node or disk space, or wait for a node to return; %s"
              .formatted(waitingCount, membership.describeUnavailableNodes(true)));
    }
    Predicate<int[]> isMisplaced =
        placement.getPolicy().createClassifier().createFilter(ReplicaHealth.MISPLACED);
    long misplacedCount = term.getCatalog().countTiles(createNodeFilter(node).and(isMisplaced));
    if (misplacedCount > 0 && !relocator.canRelocate(createNodeFilter(node))) {
      return Optional.of(
          "without it, %d of its tiles or segments would be on too few hosts or racks; add a node or disk space to its host or rack, or drain the other nodes there; %s"
              .formatted(misplacedCount, membership.describeUnavailableNodes(true)));
    }
    Optional<String> copyFailure = copier.findDrainFailure(node);
    if (waitingCount + misplacedCount > 0 && copyFailure.isPresent()) {
      return copyFailure;
    }
    if (deletionGuard.isWaitingForBackup()
        && term.getCatalog().getReplicaCount(node.getNumber()) > 0) {
      return Optional.of(
          "its tiles are deleted once the catalog has a verified backup; free disk space on two other storage nodes");
    }
    return resultRepair.hasUnplaceableSlice(node)
        ? Optional.of(
            "no other live storage node can take its results; release some, or add a node or disk space")
        : resultRepair.findDrainFailure(node).or(() -> blockRepair.findDrainObstacle(node));
  }

  /** Fails if too few nodes would remain after draining {@code node}. */
  public void checkDrainable(Node node) {
    int requiredCount = node.isStorage() ? term.getOptions().replicaCount() : 1;
    int remainingCount =
        membership
            .getNodes(
                other ->
                    other.isStorage() == node.isStorage()
                        && other.permits(Permission.SCHEDULE)
                        && !other.hasPendingDrain()
                        && !other.equals(node))
            .size();
    if (remainingCount < requiredCount) {
      membership.checkStatesKnown(node.isStorage());
      throw new KelvinException(
          ErrorCode.REFUSED,
          "draining node %s would leave %d live nodes of its role, and %d are required"
              .formatted(node.getId(), remainingCount, requiredCount));
    }
  }

  /** Fails if a tile would have no reachable copy while {@code node} is away. */
  public void checkMaintainable(Node node) {
    Predicate<Node> isOtherCopy = Permission.REPLACE_OTHER_COPY.and(other -> !other.equals(node));
    long tileCount = countTilesWithFewerReplicas(node, 1, isOtherCopy);
    if (tileCount > 0) {
      membership.checkStatesKnown(true);
      List<String> otherIds =
          membership
              .getNodes(
                  other -> other.isStorage() && !other.equals(node) && !isOtherCopy.test(other))
              .stream()
              .map(Node::getId)
              .limit(MAX_NAMED_MEMBER_COUNT)
              .toList();
      throw new KelvinException(
          ErrorCode.REFUSED,
          "without node %s, %d of its tiles or segments would have no reachable copy; wait for repair, or for the nodes that are absent, draining, faulty or in maintenance, such as %s"
              .formatted(node.getId(), tileCount, otherIds));
    }
  }

  /**
   * Forgets a dead node and its replicas.
   *
   * @param force whether to go on although some of its tiles lack two live replicas elsewhere
   */
  public CompletableFuture<Void> removeNode(Node node, boolean force) {
    return removeNode(node, force, Command.newBuilder());
  }

  /** Submits the removal in {@code command}, which can have the record of its request. */
  public CompletableFuture<Void> removeNode(Node node, boolean force, Command.Builder command) {
    checkDead(node);
    return force || term.getCatalog().findDatasetsWithRetiredFiles().isEmpty()
        ? removeDeadNode(node, force, command)
        : new RetiredReplicas(term, replicaSets)
            .removeReplicas(
                node, createReplicaFilter(node, MIN_REPLICA_COUNT, Permission.COUNT_REPLICA))
            .thenCompose(_ -> removeDeadNode(node, false, command));
  }

  private void checkDead(Node node) {
    if (node.getState() != Node.State.DEAD) {
      membership.checkStatesKnown(node.isStorage());
      throw new KelvinException(
          ErrorCode.CONFLICT,
          "node %s is not dead; drain it and stop its process first".formatted(node.getId()));
    }
  }

  private CompletableFuture<Void> removeDeadNode(
      Node node, boolean force, Command.Builder command) {
    checkDead(node);
    long dependentCount =
        countTilesWithFewerReplicas(node, MIN_REPLICA_COUNT, Permission.COUNT_REPLICA);
    if (dependentCount > 0 && !force) {
      membership.checkStatesKnown(true);
      return rejectRemoval(node, dependentCount);
    }
    if (!force) {
      blockRepair.checkRemovable(node);
    }
    BlobCopy copy = node.toCopy();
    return replicaSets
        .scanNode(node, ids -> replicaSets.removeReplicas(copy, ids, force ? 0 : MIN_REPLICA_COUNT))
        .thenCompose(_ -> membership.removeNode(node, command));
  }

  /**
   * Fails with CONFLICT. After a restore, tiles that were purged since the backup await no repair.
   */
  private CompletableFuture<Void> rejectRemoval(Node node, long dependentCount) {
    String reason =
        "%d tiles or segments of node %s lack %d live replicas elsewhere; "
            .formatted(dependentCount, node.getId(), MIN_REPLICA_COUNT);
    KelvinException error =
        new KelvinException(ErrorCode.CONFLICT, reason + "wait for repair, or pass force=true");
    Predicate<int[]> hasNoLiveReplica = createReplicaFilter(node, 1, Node::isLive);
    if (term.getCatalog().countTiles(hasNoLiveReplica) < dependentCount) {
      throw error;
    }
    return replicaSets
        .scanTiles(
            term.getCatalog().scanTiles(hasNoLiveReplica),
            tiles ->
                tiles.stream().anyMatch(tile -> tile.getEndVersion() == 0)
                    ? CompletableFuture.failedFuture(error)
                    : CompletableFuture.completedFuture(null))
        .thenRun(
            () -> {
              throw new KelvinException(
                  ErrorCode.CONFLICT,
                  reason
                      + "all are deleted or replaced, and have no live replica to repair from."
                      + " Start the node, or pass force=true if no earlier snapshot is needed");
            });
  }

  /** See {@link CollectionSwitch#enableCollection}. */
  public CompletableFuture<?> enableCollection(long confirmedTileCount) {
    return enableCollection(confirmedTileCount, Command.newBuilder());
  }

  /** Submits the change in {@code command}, which can have the record of its request. */
  public CompletableFuture<?> enableCollection(long confirmedTileCount, Command.Builder command) {
    return collectionSwitch.enableCollection(confirmedTileCount, command);
  }

  /**
   * Counts the tiles of {@code node} with fewer than {@code count} replicas that pass {@code
   * filter}.
   */
  private long countTilesWithFewerReplicas(Node node, int count, Predicate<Node> filter) {
    return term.getCatalog().countTiles(createReplicaFilter(node, count, filter));
  }

  private Predicate<int[]> createReplicaFilter(Node node, int count, Predicate<Node> filter) {
    NodeSet counted = replicaSets.selectNodes(filter);
    return createNodeFilter(node).and(replicas -> counted.countReplicas(replicas) < count);
  }

  private static Predicate<int[]> createNodeFilter(Node node) {
    return replicas -> Arrays.binarySearch(replicas, node.getNumber()) >= 0;
  }

  private void collectFiles(Node node, List<Long> blobIds) {
    deletionGuard.collectFiles(node, blobIds);
  }

  private void checkRepair() {
    repair.checkReplicas();
  }

  /** Trimming cannot complete a move from, to or beside a node in maintenance. */
  private boolean hasStorageMaintenance() {
    return membership.getNodes(Node::isStorage).stream().anyMatch(Node::isInMaintenance);
  }

  /** Classifies the tiles, and runs the handler of each class, in order of urgency. */
  private void checkReplicas() {
    // The end of a grace period changes no version.
    List<Node> returningNodes =
        membership.getNodes(node -> node.isStorage() && membership.isInRepairGrace(node));
    if (term.getMillis() < nextCheckMillis
        && checkedMembersVersion == membership.getVersion()
        && checkedReturningCount == returningNodes.size()) {
      return;
    }
    checkedReturningCount = returningNodes.size();
    ReplicaCensus census = replicaSets.takeCensus();
    checkedMembersVersion = membership.getVersion();
    nextCheckMillis = term.getMillis() + census.getSetCount() / CHECKED_SETS_PER_MILLI;
    blockRepair.checkTiles(census);
    repair.checkReplicas(census);
    boolean isTrimming = trimmer.checkReplicas(census);
    relocator.checkReplicas(census, repair.isProgressing());
    if (repair.hasWork() || relocator.hasWork()) {
      rebalancer.stopPass();
    } else if (!isTrimming && returningNodes.isEmpty() && !hasStorageMaintenance()) {
      rebalancer.checkBalance(census.getClassifier());
    }
  }
}

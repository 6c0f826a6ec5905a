package io.kelvin.coordinator.replication;

import io.kelvin.catalog.Catalog;
import io.kelvin.catalog.UnreleasedSwap;
import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.placement.PlacementPolicy;
import io.kelvin.coordinator.replication.SegmentReader.FoundSegment;
import io.kelvin.coordinator.term.AbsenceTimeouts;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.ReleaseFiles;
import io.kelvin.protocol.proto.TileRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides and sends every deletion of a tile's or a segment's file. Either the catalog shows that
 * the file has no retained reading, or the files that keep those readings pass a {@link
 * RedundancyCheck}. See journal/deletion-rule.md.
 */
public final class DeletionGuard {
  private static final Logger LOG = LoggerFactory.getLogger(DeletionGuard.class);

  /** The unknown files that share one check, and so one read of the files that replace them. */
  private static final int UNKNOWN_BATCH_SIZE = 256;

  private final LeaderTerm term;
  private final Catalog catalog;
  private final ReplicaSets replicaSets;
  private final TileCopier copier;
  private final Inventory inventory;
  private final BlobClient blobs;
  private final RedundancyCheck.Context checkContext;
  private final RetainedReadings retainedReadings;

  /** By node, the files of other generations that are being checked, and the end of that work. */
  private final Map<Node, Set<Long>> pendingIdsByNode = new HashMap<>();

  private final Map<Node, CompletableFuture<Void>> collectionsByNode = new HashMap<>();
  private final Set<Long> reportedIds = new HashSet<>();
  private long backupFailureStartMillis = Long.MAX_VALUE;

  DeletionGuard(
      LeaderTerm term,
      Membership membership,
      PlacementPolicy policy,
      ReplicaSets replicaSets,
      TileCopier copier,
      Inventory inventory,
      BlobClient blobs,
      LongFunction<CompletableFuture<Boolean>> backupVerifier) {
    this.term = term;
    this.replicaSets = replicaSets;
    this.copier = copier;
    this.inventory = inventory;
    this.blobs = blobs;
    catalog = term.getCatalog();
    retainedReadings = new RetainedReadings(term);
    checkContext =
        new RedundancyCheck.Context(
            term,
            membership,
            policy,
            replicaSets,
            blobs,
            commandCount -> backupVerifier.apply(commandCount).thenApply(this::recordBackupState));
  }

  /** Returns whether other files with the readings of the catalog's {@code blobIds} can go. */
  public CompletableFuture<Boolean> verifyFiles(Collection<Long> blobIds) {
    RedundancyCheck check = new RedundancyCheck(checkContext, null);
    return check
        .verifyAllFiles(blobIds)
        .thenApply(_ -> blobIds.stream().allMatch(check::isRedundant));
  }

  /**
   * Releases and deletes the inputs of {@code swap}, which must be the dataset's first unreleased
   * one. Returns false if they have to stay.
   */
  public CompletableFuture<Boolean> releaseFiles(String dataset, UnreleasedSwap swap) {
    ReleaseFiles command =
        ReleaseFiles.newBuilder().setDataset(dataset).setLayoutVersion(swap.version()).build();
    Set<Long> lostInputIds = findLostInputIds(swap);
    return retainedReadings
        .findSuccessors(dataset, swap, lostInputIds)
        .thenCompose(
            successorIds -> {
              RedundancyCheck check = new RedundancyCheck(checkContext, null);
              return check
                  .verifyAllFiles(successorIds)
                  .thenCompose(
                      _ -> submitRelease(command, swap, lostInputIds, check, successorIds));
            });
  }

  /** Returns whether deletions have lacked a verified backup for longer than a restart takes. */
  boolean isWaitingForBackup() {
    return backupFailureStartMillis < term.getMillis() - AbsenceTimeouts.RESTART_MILLIS;
  }

  /** Removes the node's replicas of the redundant {@code blobIds}, from the catalog first. */
  CompletableFuture<?> removeSurplusReplicas(Node node, List<Long> blobIds) {
    RedundancyCheck check = new RedundancyCheck(checkContext, node);
    Predicate<Long> isIdle = blobId -> isIdle(node, blobId);
    return check
        .verifyEachFile(blobIds.stream().filter(isIdle).toList())
        .thenCompose(
            _ ->
                removeReplicas(
                    node, blobIds.stream().filter(isIdle.and(check::isRedundant)).toList()));
  }

  /** Deletes the node's damaged files of the redundant {@code blobIds}. */
  CompletableFuture<?> deleteDamagedFiles(Node node, List<Long> blobIds) {
    RedundancyCheck check = new RedundancyCheck(checkContext, node);
    Predicate<Long> isUnrecorded = blobId -> isUnrecorded(node, blobId);
    return check
        .verifyEachFile(blobIds.stream().filter(isUnrecorded).toList())
        .thenRun(
            () ->
                blobs.deleteTiles(
                    node.getInfo(),
                    blobIds,
                    "their files are damaged, and the full count of other replicas was verified",
                    isUnrecorded.and(check::isRedundant)));
  }

  /** Deletes the replicas, on the live nodes, of files that a command has purged or released. */
  void deletePurgedFiles(List<TileRecord> files) {
    Map<Node, List<Long>> blobIdsByNode = new LinkedHashMap<>();
    for (TileRecord file : files) {
      for (Node node : replicaSets.getReplicas(file, Node::isLive)) {
        blobIdsByNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(file.getBlobId());
      }
    }
    blobIdsByNode.forEach(
        (node, blobIds) ->
            deleteUnneededFiles(
                node.getInfo(),
                blobIds,
                // Above the watermark a delayed commit could still name the blob; the inventory
                // deletes it later. A recorded replica needs no confirmation by an operator, unless
                // it has tiles that the catalog lacks.
                blobId ->
                    catalog.isCollectable(blobId, node.getNumber())
                        || (blobId < catalog.getCollectionWatermark()
                            && catalog.needsConfirmation(blobId, node.getNumber())
                            && !catalog.hasUnconfirmedTiles(blobId))));
  }

  /**
   * Deletes those of the node's {@code blobIds} that the catalog can never count again. A file of
   * another generation is identified first, since it can be a segment with retained tiles. So is
   * any file while tiles are lost, since it can be an input of their compaction.
   */
  void collectFiles(Node node, List<Long> blobIds) {
    boolean hasLostTiles = !blobIds.isEmpty() && hasLostCompactedTiles();
    Predicate<Long> isUnneeded = blobId -> !hasLostTiles && catalog.isCollectable(blobId);
    deleteUnneededFiles(node.getInfo(), blobIds, isUnneeded);
    Set<Long> pendingIds = pendingIdsByNode.computeIfAbsent(node, _ -> new HashSet<>());
    List<Long> unknownIds =
        blobIds.stream()
            .filter(blobId -> !isUnneeded.test(blobId) && !pendingIds.contains(blobId))
            .distinct()
            .toList();
    pendingIds.addAll(unknownIds);
    for (List<Long> batch :
        unknownIds.stream().gather(Gatherers.windowFixed(UNKNOWN_BATCH_SIZE)).toList()) {
      CompletableFuture<Void> collection =
          collectionsByNode
              .getOrDefault(node, CompletableFuture.completedFuture(null))
              .thenCompose(_ -> collectUnknownFiles(node, batch));
      term.logFailure(collection, "collecting the unknown files of node " + node.getId());
      collectionsByNode.put(
          node,
          collection.exceptionally(_ -> null).thenRun(() -> batch.forEach(pendingIds::remove)));
    }
  }

  /** Deletes segments that no swap will ever name. The inventory finds what this misses. */
  void deleteAbandonedSegments(NodeInfo node, List<Long> blobIds) {
    blobs.deleteTiles(node, blobIds, "their compaction was abandoned", this::isUnknown);
  }

  private boolean hasLostCompactedTiles() {
    return replicaSets.hasUnreadableTiles()
        && catalog.getDatasetNames().stream()
            .anyMatch(dataset -> catalog.getFileLayout(dataset).getSegmentCount() > 0);
  }

  private boolean recordBackupState(boolean isVerified) {
    backupFailureStartMillis =
        isVerified ? Long.MAX_VALUE : Math.min(backupFailureStartMillis, term.getMillis());
    return isVerified;
  }

  /** Returns the inputs without a recorded replica, whose release deletes no file. */
  private Set<Long> findLostInputIds(UnreleasedSwap swap) {
    if (!replicaSets.hasUnreadableTiles()) {
      return Set.of();
    }
    return swap.inputBlobIds().stream()
        .flatMap(blobId -> catalog.findTile(blobId).stream())
        .filter(file -> file.getReplicaNodeNumbersCount() == 0)
        .map(TileRecord::getBlobId)
        .collect(Collectors.toSet());
  }

  private CompletableFuture<Boolean> submitRelease(
      ReleaseFiles command,
      UnreleasedSwap swap,
      Set<Long> lostInputIds,
      RedundancyCheck check,
      Set<Long> successorIds) {
    if (!successorIds.stream().allMatch(check::isRedundant)) {
      return CompletableFuture.completedFuture(false);
    }
    List<String> segmentIds =
        swap.inputBlobIds().stream()
            .filter(blobId -> catalog.findSegment(blobId).isPresent())
            .map(Long::toHexString)
            .toList();
    return term.submit(Command.newBuilder().setReleaseFiles(command))
        .thenCompose(
            result -> {
              LOG.info(
                  "releasing {} files of dataset {}, whose tiles are in the blobs {}; released segments: {}",
                  result.getPurgedTilesCount(),
                  command.getDataset(),
                  successorIds.stream().map(Long::toHexString).toList(),
                  segmentIds);
              // A copy of a lost input that has returned meanwhile is left to collectFiles.
              deletePurgedFiles(
                  result.getPurgedTilesList().stream()
                      .filter(file -> !lostInputIds.contains(file.getBlobId()))
                      .toList());
              return result.getHasMore()
                  ? submitRelease(command, swap, lostInputIds, check, successorIds)
                  : CompletableFuture.completedFuture(true);
            });
  }

  private CompletableFuture<?> removeReplicas(Node node, List<Long> blobIds) {
    NodeInfo info = node.getInfo();
    blobIds.forEach(copier::lockTile);
    return replicaSets
        .removeReplicas(node.toCopy(), blobIds, term.getOptions().replicaCount())
        .whenComplete((_, _) -> blobIds.forEach(copier::unlockTile))
        .thenAccept(
            removedIds -> {
              inventory.excludeTrimmedReplicas(node, removedIds);
              // The files of a dead node are found by its next inventory.
              if (node.getState() != Node.State.DEAD) {
                blobs.deleteTiles(
                    info,
                    removedIds,
                    "they are surplus, and the full count of other replicas was verified",
                    blobId -> isUnrecorded(node, blobId));
              }
            });
  }

  private CompletableFuture<Void> collectUnknownFiles(Node node, List<Long> blobIds) {
    NodeInfo info = node.getInfo();
    Map<Long, Set<Long>> successorsByBlobId = new TreeMap<>();
    CompletableFuture<Void> identification = term.yieldLoop();
    for (long blobId : blobIds) {
      identification =
          identification
              .thenCompose(_ -> findSuccessors(node, blobId))
              .thenAccept(found -> found.ifPresent(ids -> successorsByBlobId.put(blobId, ids)));
    }
    RedundancyCheck check = new RedundancyCheck(checkContext, null);
    return identification
        .thenCompose(
            _ -> {
              Set<Long> successorIds = new TreeSet<>();
              successorsByBlobId.values().forEach(successorIds::addAll);
              return check.verifyEachFile(successorIds);
            })
        .thenRun(
            () -> {
              successorsByBlobId
                  .values()
                  .removeIf(ids -> !ids.stream().allMatch(check::isRedundant));
              deleteUnneededFiles(
                  info,
                  successorsByBlobId.keySet(),
                  blobId -> catalog.isCollectable(blobId, node.getNumber()));
            });
  }

  /** Returns nothing if the node's file cannot be identified. */
  private CompletableFuture<Optional<Set<Long>>> findSuccessors(Node node, long blobId) {
    if (!node.isLive()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    TileRecord tile = catalog.findTileByBlobId(blobId).orElse(null);
    if (tile != null) {
      return CompletableFuture.completedFuture(
          Optional.of(
              catalog.listFilesOf(tile).stream()
                  .map(TileRecord::getBlobId)
                  .collect(Collectors.toSet())));
    }
    return new SegmentReader(term)
        .readCopy(blobId, node.getInfo())
        .thenCompose(
            segment ->
                segment
                    .map(FoundSegment::description)
                    .map(retainedReadings::findSuccessors)
                    .orElseGet(() -> CompletableFuture.completedFuture(Set.of())))
        .thenApply(Optional::of)
        .exceptionally(
            failure -> {
              term.checkNotEnded();
              if (reportedIds.add(blobId)) {
                LOG.warn(
                    "node {} keeps the unknown file {} until it can be identified: {}",
                    node.getId(),
                    "%016x".formatted(blobId),
                    KelvinException.from(failure).getMessage());
              }
              return Optional.empty();
            });
  }

  private void deleteUnneededFiles(
      NodeInfo node, Collection<Long> blobIds, Predicate<Long> isCollectable) {
    blobs.deleteTiles(
        node,
        blobIds,
        "no retained version or pending upload has them",
        isCollectable.and(this::isUnknown).and(blobId -> !catalog.isDeletionDelayed(blobId)));
  }

  /** Returns whether the catalog neither has a file with this id nor can be about to. */
  private boolean isUnknown(long blobId) {
    return catalog.findTile(blobId).isEmpty() && !copier.isLocked(blobId);
  }

  /** Returns whether neither a copy nor an inventory can be about to change the node's replica. */
  private boolean isIdle(Node node, long blobId) {
    return !copier.isLocked(blobId) && !inventory.isReconciling(node);
  }

  /** Returns whether the catalog neither counts the node's copy nor can be about to. */
  private boolean isUnrecorded(Node node, long blobId) {
    return node.isLive()
        && isIdle(node, blobId)
        && catalog.findTile(blobId).filter(tile -> ReplicaSets.isRecorded(tile, node)).isEmpty();
  }
}

package io.kelvin.coordinator.replication;

import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.replication.CollectionAudit.TileCounts;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.EnableCollection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns collection on after a restore, once the operator knows which tiles that deletes. */
final class CollectionSwitch {
  private static final Logger LOG = LoggerFactory.getLogger(CollectionSwitch.class);

  /** A file with a higher id is left alone, so that it cannot exhaust the blob ids. */
  private static final long MAX_COLLECTED_BLOB_ID = Long.MAX_VALUE - (1L << 60);

  private static final int MAX_NAMED_DATASET_COUNT = 10;

  private final LeaderTerm term;
  private final Membership membership;
  private final ReplicaSets replicaSets;
  private final BlobIdAllocator blobIds;
  private final BlobClient blobs;
  private final SegmentAdoption adoption;

  /** An audit reads every unknown file, so a repeated request joins one of the same nodes. */
  private @Nullable CompletableFuture<CollectionAudit> audit;

  private List<BlobCopy> auditedNodes = List.of();

  CollectionSwitch(
      LeaderTerm term,
      Membership membership,
      ReplicaSets replicaSets,
      BlobIdAllocator blobIds,
      BlobClient blobs,
      SegmentAdoption adoption) {
    this.adoption = adoption;
    this.term = term;
    this.membership = membership;
    this.replicaSets = replicaSets;
    this.blobIds = blobIds;
    this.blobs = blobs;
  }

  /**
   * First adopts the segments that tiles need. Fails unless every storage node is live, no unknown
   * file can have a tile that lacks replicas, and the number of tiles that would be deleted is 0 or
   * {@code confirmedTileCount}.
   */
  CompletableFuture<?> enableCollection(long confirmedTileCount, Command.Builder request) {
    List<Node> nodes = membership.getNodes(Node::isStorage);
    if (!nodes.stream().allMatch(Node::isLive)) {
      membership.checkStatesKnown(true);
      throw new KelvinException(
          ErrorCode.CONFLICT,
          "collection needs every storage node to be live or removed; "
              + membership.describeUnavailableNodes(true));
    }
    EnableCollection.Builder command =
        EnableCollection.newBuilder()
            .setLastConfirmedNodeNumber(nodes.stream().mapToInt(Node::getNumber).max().orElse(0));
    List<BlobCopy> copies = nodes.stream().map(Node::toCopy).toList();
    if (audit == null || audit.isDone() || !auditedNodes.equals(copies)) {
      auditedNodes = copies;
      audit =
          adoption
              .adoptSegments()
              .thenCompose(
                  _ ->
                      new CollectionAudit(term, replicaSets, new UnknownFiles(term, blobs))
                          .auditNodes(nodes));
    }
    return audit
        .thenCompose(
            result -> {
              checkRetainedTiles(result);
              // The catalog marks no segment before the first confirmation.
              if (term.getCatalog().isCollectionEnabled()) {
                command.addAllConfirmedSegmentIds(result.unconfirmedSegmentIds);
              }
              return confirmDeletion(result, confirmedTileCount);
            })
        .thenRun(() -> checkSameProcesses(copies))
        .thenCompose(_ -> term.submit(request.setEnableCollection(command)));
  }

  /**
   * A node that has restarted or joined since the audit began can have files that it has missed.
   */
  private void checkSameProcesses(List<BlobCopy> copies) {
    for (Node node : membership.getNodes(Node::isStorage)) {
      if (!node.isLive() || !copies.contains(node.toCopy())) {
        throw new KelvinException(
            ErrorCode.UNAVAILABLE,
            "node " + node.getId() + " has stopped or started while the files were counted");
      }
    }
  }

  private void checkRetainedTiles(CollectionAudit result) {
    if (result.lostTiles.getTileCount() > 0) {
      throw new KelvinException(
          ErrorCode.CONFLICT,
          ("%s have no live replica, and files that the catalog does not know may hold parts of"
                  + " them. Start every storage node, also those that were added after the backup,"
                  + " or ingest their files again, or delete them")
              .formatted(describeRetainedTiles(result.lostTiles)));
    }
    if (result.underReplicatedTiles.getTileCount() > 0) {
      throw new KelvinException(
          ErrorCode.UNAVAILABLE,
          ("%s have fewer than %d replicas, and files that the catalog does not know may hold"
                  + " them. Wait for repair, or add a storage node or disk space")
              .formatted(
                  describeRetainedTiles(result.underReplicatedTiles),
                  term.getOptions().replicaCount()));
    }
  }

  private CompletableFuture<Void> confirmDeletion(CollectionAudit result, long confirmedTileCount) {
    Map<String, Long> countsByKind = new LinkedHashMap<>();
    countsByKind.put(
        "in segments (" + describeDatasets(result.unknownMembers) + ")",
        result.unknownMembers.getTileCount());
    countsByKind.put("in files of their own, which name no dataset", result.countTileFiles());
    countsByKind.put(
        "unreadable files, each of which can be a segment of many tiles",
        result.getUnreadableFileCount());
    countsByKind.put(
        "deleted or replaced tiles without a replica, which earlier snapshots need ("
            + describeDatasets(result.lostEndedTiles)
            + ")",
        result.lostEndedTiles.getTileCount());
    countsByKind.values().removeIf(count -> count == 0);
    long tileCount = countsByKind.values().stream().mapToLong(Long::longValue).sum();
    String kinds =
        countsByKind.entrySet().stream()
            .map(entry -> entry.getValue() + " " + entry.getKey())
            .collect(Collectors.joining("; "));
    if (tileCount > 0 && confirmedTileCount != tileCount) {
      throw new KelvinException(
          ErrorCode.CONFLICT,
          ("collection would delete %1$d tiles that the catalog does not know, and that may have"
                  + " been acknowledged after its backup: %2$s. Ingest their files again, or restore a"
                  + " later backup. To delete them, pass --delete-tiles %1$d (in HTTP,"
                  + " delete_tile_count=%1$d)")
              .formatted(tileCount, kinds));
    }
    if (tileCount > 0) {
      LOG.warn("an operator has confirmed the deletion of {} unknown tiles: {}", tileCount, kinds);
    } else if (result.unconfirmedIds.isEmpty() && term.getCatalog().isCollectionEnabled()) {
      return CompletableFuture.completedFuture(null);
    }
    // The reservation starts the delay of Catalog.isDeletionDelayed.
    return blobIds.reserveRange(
        Objects.requireNonNullElse(result.unconfirmedIds.floor(MAX_COLLECTED_BLOB_ID), 0L) + 1);
  }

  private static String describeRetainedTiles(TileCounts tiles) {
    return "%d tiles (%s), such as %s,"
        .formatted(
            tiles.getTileCount(),
            describeDatasets(tiles),
            Json.describe(tiles.getFirstTile().getTileId()));
  }

  private static String describeDatasets(TileCounts tiles) {
    int unnamedCount = tiles.getCountsByDataset().size() - MAX_NAMED_DATASET_COUNT;
    return tiles.getCountsByDataset().entrySet().stream()
            .limit(MAX_NAMED_DATASET_COUNT)
            .map(entry -> entry.getValue() + " of dataset " + Json.describe(entry.getKey()))
            .collect(Collectors.joining(", "))
        + (unnamedCount > 0 ? " and the rest of %d other datasets".formatted(unnamedCount) : "");
  }
}

package io.kelvin.coordinator.replication;

import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.EnableCollection;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns collection on after a restore, once the operator knows which tiles that deletes. */
final class CollectionSwitch {
  private static final Logger LOG = LoggerFactory.getLogger(CollectionSwitch.class);

  /** A file with a higher id is left alone, so that it cannot exhaust the blob ids. */
  private static final long MAX_COLLECTED_BLOB_ID = Long.MAX_VALUE - (1L << 60);

  private final LeaderTerm term;
  private final Membership membership;
  private final BlobIdAllocator blobIds;
  private final BlobClient blobs;
  private final SegmentAdoption adoption;

  CollectionSwitch(
      LeaderTerm term,
      Membership membership,
      BlobIdAllocator blobIds,
      BlobClient blobs,
      SegmentAdoption adoption) {
    this.adoption = adoption;
    this.term = term;
    this.membership = membership;
    this.blobIds = blobIds;
    this.blobs = blobs;
  }

  /**
   * First adopts the segments that lost tiles need. Fails with CONFLICT unless every storage node
   * is live, and the number of unknown tiles on them that may have been acknowledged is 0 or {@code
   * confirmedTileCount}.
   */
  CompletableFuture<?> enableCollection(long confirmedTileCount) {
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
    NavigableSet<Long> unknownIds = new TreeSet<>();
    return adoption
        .adoptSegments()
        .thenCompose(
            _ ->
                CompletableFuture.allOf(
                    nodes.stream()
                        .map(node -> listUnknownTiles(node, unknownIds))
                        .toArray(CompletableFuture[]::new)))
        .thenCompose(_ -> confirmDeletion(unknownIds, confirmedTileCount))
        .thenCompose(_ -> term.submit(Command.newBuilder().setEnableCollection(command)));
  }

  private CompletableFuture<Void> listUnknownTiles(Node node, NavigableSet<Long> unknownIds) {
    return blobs.listBlobs(
        node.getInfo(),
        BlobKind.BLOB_KIND_TILE,
        page -> {
          Stream.concat(page.getIdsList().stream(), page.getDamagedIdsList().stream())
              .filter(blobId -> term.getCatalog().needsConfirmation(blobId, node.getNumber()))
              .forEach(unknownIds::add);
          return CompletableFuture.completedFuture(null);
        });
  }

  private CompletableFuture<Void> confirmDeletion(
      NavigableSet<Long> unknownIds, long confirmedTileCount) {
    long unknownCount =
        unknownIds.size()
            + (term.getCatalog().isCollectionEnabled()
                ? 0
                : term.getCatalog().countMembersLostInRestore());
    if (unknownCount == 0) {
      return CompletableFuture.completedFuture(null);
    }
    if (confirmedTileCount != unknownCount) {
      throw new KelvinException(
          ErrorCode.CONFLICT,
          ("collection would delete %1$d tiles that the catalog does not know, and that may have"
                  + " been acknowledged after its backup. Ingest their files again, or restore a"
                  + " later backup. To delete them, pass --delete-tiles %1$d (in HTTP,"
                  + " delete_tile_count=%1$d)")
              .formatted(unknownCount));
    }
    LOG.warn("an operator has confirmed the deletion of {} unknown tiles", unknownCount);
    return blobIds.reserveRange(
        Objects.requireNonNullElse(unknownIds.floor(MAX_COLLECTED_BLOB_ID), 0L) + 1);
  }
}

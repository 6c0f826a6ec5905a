package io.kelvin.coordinator.replication;

import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.ListDamagedBlobsResponse;
import io.kelvin.protocol.proto.TileRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The storage nodes' damaged files of tiles. They are no replicas, so the catalog does not record
 * them, and each leader lists them while they can matter.
 */
final class DamagedFiles {
  private static final long LISTING_INTERVAL_MILLIS = 5_000;
  private static final long UNKNOWN_LENGTH = -1;

  private record Listing(BlobCopy copy, int lossCount, long requestMillis, Set<Long> blobIds) {}

  private final LeaderTerm term;
  private final Membership membership;
  private final Inventory inventory;
  private final BlobClient blobs;
  private final Map<Node, Listing> listings = new HashMap<>();
  private final Set<Node> pendingNodes = new HashSet<>();

  /** By blob id and node, the content length of the file that the node serves. */
  private final Map<Long, Map<Node, Long>> fileLengths = new HashMap<>();

  /** By node id, how often the node has reported lost replicas, which outdates its listing. */
  private final Map<String, Integer> lossCounts = new HashMap<>();

  DamagedFiles(LeaderTerm term, Membership membership, Inventory inventory, BlobClient blobs) {
    this.term = term;
    this.membership = membership;
    this.inventory = inventory;
    this.blobs = blobs;
  }

  void recordLoss(String nodeId) {
    lossCounts.merge(nodeId, 1, Integer::sum);
  }

  /** Renews the due listings of the live storage nodes, or of the draining ones among them. */
  void updateListings(boolean includesAllNodes) {
    List<Node> nodes = membership.getNodes(Node::isStorage);
    Set<Node> removedNodes = new HashSet<>(listings.keySet());
    nodes.forEach(removedNodes::remove);
    removedNodes.forEach(this::removeListing);
    for (Node node : nodes) {
      if (node.isLive() && !includesAllNodes && !node.isDraining()) {
        removeListing(node);
      } else if (node.isLive() && isListingDue(node) && pendingNodes.add(node)) {
        requestListing(node);
      }
    }
  }

  boolean hasCurrentListing(Node node) {
    Listing listing = listings.get(node);
    return listing != null
        && listing.copy().equals(node.toCopy())
        && listing.lossCount() == getLossCount(node);
  }

  /** Returns the blob ids in the node's latest listing, even if it is dead. */
  Set<Long> getBlobIds(Node node) {
    Listing listing = listings.get(node);
    return listing == null ? Set.of() : listing.blobIds();
  }

  /** Like {@link #getBlobIds}, with what an inventory has found since the listing. */
  Stream<Long> streamAllBlobIds(Node node) {
    return Stream.concat(getBlobIds(node).stream(), inventory.getDamagedIds(node).stream())
        .distinct();
  }

  /** Returns the live nodes that have a damaged file of the tile. */
  List<Node> getHolders(long blobId) {
    return getFileLengths(blobId).keySet().stream().filter(Node::isLive).toList();
  }

  /** Returns the holders whose file has the tile's length, without which no read succeeds. */
  List<Node> getReadableHolders(TileRecord tile) {
    return getFileLengths(tile.getBlobId()).entrySet().stream()
        .filter(file -> file.getKey().isLive() && file.getValue() == tile.getLength())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Adds a file to the node's listing, if it has one. */
  void addFile(Node node, long blobId, long length) {
    Listing listing = listings.get(node);
    if (listing != null) {
      listing.blobIds().add(blobId);
      fileLengths.computeIfAbsent(blobId, _ -> new LinkedHashMap<>(4)).put(node, length);
    }
  }

  private Map<Node, Long> getFileLengths(long blobId) {
    return fileLengths.getOrDefault(blobId, Map.of());
  }

  private int getLossCount(Node node) {
    return lossCounts.getOrDefault(node.getId(), 0);
  }

  private boolean isListingDue(Node node) {
    Listing listing = listings.get(node);
    return listing == null
        || !hasCurrentListing(node)
        || term.getMillis() - listing.requestMillis() >= LISTING_INTERVAL_MILLIS;
  }

  private void requestListing(Node node) {
    Listing listing =
        new Listing(node.toCopy(), getLossCount(node), term.getMillis(), new LinkedHashSet<>());
    blobs
        .listDamagedBlobs(node)
        .thenAccept(response -> recordListing(node, listing, response))
        .whenComplete((_, _) -> pendingNodes.remove(node));
  }

  private void recordListing(Node node, Listing listing, ListDamagedBlobsResponse response) {
    removeListing(node);
    listings.put(node, listing);
    // Only the leader knows that a file which nothing has read has a wrong length.
    inventory.getDamagedIds(node).stream()
        .sorted()
        .forEach(blobId -> addFile(node, blobId, UNKNOWN_LENGTH));
    for (int index = 0; index < response.getIdsCount(); index++) {
      addFile(node, response.getIds(index), response.getLengths(index));
    }
  }

  private void removeListing(Node node) {
    for (long blobId : getBlobIds(node)) {
      fileLengths.computeIfPresent(
          blobId,
          (_, lengths) -> {
            lengths.remove(node);
            return lengths.isEmpty() ? null : lengths;
          });
    }
    listings.remove(node);
  }
}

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

  /** {@code lengths} has the content length of the file that the node serves, by blob id. */
  private record Listing(
      BlobCopy copy, int lossCount, long requestMillis, Map<Long, Long> lengths) {}

  private final LeaderTerm term;
  private final Membership membership;
  private final Inventory inventory;
  private final BlobClient blobs;
  private final Map<Node, Listing> listings = new LinkedHashMap<>();
  private final Set<Node> pendingNodes = new HashSet<>();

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
    listings.keySet().retainAll(new HashSet<>(nodes));
    for (Node node : nodes) {
      if (node.isLive() && !includesAllNodes && !node.isDraining()) {
        listings.remove(node);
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
    return listing == null ? Set.of() : listing.lengths().keySet();
  }

  /** Like {@link #getBlobIds}, with what an inventory has found since the listing. */
  Stream<Long> streamAllBlobIds(Node node) {
    return Stream.concat(getBlobIds(node).stream(), inventory.getDamagedIds(node).stream())
        .distinct();
  }

  /** Returns the live nodes that have a damaged file of the tile. */
  List<Node> getHolders(long blobId) {
    return listings.keySet().stream()
        .filter(node -> node.isLive() && getBlobIds(node).contains(blobId))
        .toList();
  }

  /** Returns the holders whose file has the tile's length, without which no read succeeds. */
  List<Node> getReadableHolders(TileRecord tile) {
    return listings.entrySet().stream()
        .filter(entry -> entry.getKey().isLive())
        .filter(
            entry ->
                entry.getValue().lengths().getOrDefault(tile.getBlobId(), UNKNOWN_LENGTH)
                    == tile.getLength())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Records a file that is newer than the node's listing. */
  void addFile(Node node, TileRecord tile) {
    Listing listing = listings.get(node);
    if (listing != null) {
      listing.lengths().put(tile.getBlobId(), tile.getLength());
    }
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
        new Listing(node.toCopy(), getLossCount(node), term.getMillis(), new LinkedHashMap<>());
    blobs
        .listDamagedBlobs(node)
        .thenAccept(response -> recordListing(node, listing, response))
        .whenComplete((_, _) -> pendingNodes.remove(node));
  }

  private void recordListing(Node node, Listing listing, ListDamagedBlobsResponse response) {
    for (int index = 0; index < response.getIdsCount(); index++) {
      listing.lengths().put(response.getIds(index), response.getLengths(index));
    }
    // Only the leader knows that a file which nothing has read has a wrong length.
    inventory.getDamagedIds(node).stream()
        .sorted()
        .forEach(blobId -> listing.lengths().putIfAbsent(blobId, UNKNOWN_LENGTH));
    listings.put(node, listing);
  }
}

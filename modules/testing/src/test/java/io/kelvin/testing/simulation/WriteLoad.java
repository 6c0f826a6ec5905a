package io.kelvin.testing.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.fakes.PayloadTracker;
import io.kelvin.format.TileFormat;
import io.kelvin.format.TileIndex;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.BlobFileKind;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommandResult;
import io.kelvin.protocol.proto.DeleteTile;
import io.kelvin.protocol.proto.TileAcknowledgement;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.protocol.proto.TileUpload;
import io.kelvin.storage.BlobKey;
import io.kelvin.storage.BlobStore;
import io.kelvin.transport.PayloadSource;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Clients that ingest, replace and delete tiles, and the history of their acknowledgements. */
final class WriteLoad {
  /** What one version did; a deletion has a null tile. */
  private record Change(String tileId, TestTile tile) {}

  /** By file, the nodes that have had a tile's readings intact since its upload was repeated. */
  private static final class RepeatedUpload {
    final Map<Long, Set<SimulatedDataNode>> holdersByBlobId = new HashMap<>();
    boolean hasHadTwoCopies;
  }

  private static final List<List<TileFormat>> FORMAT_MIXES =
      List.of(
          List.of(TileFormat.VERSION_1), List.of(TileFormat.LATEST), List.of(TileFormat.values()));

  private final SimulatedCluster cluster;
  private final Faults faults;
  private final List<TileFormat> formats;
  private final NavigableMap<Long, Change> changes = new TreeMap<>();
  private final List<String> idleTileIds = new ArrayList<>();
  private final Map<Long, TileRecord> deletionsByBlobId = new HashMap<>();
  private final Map<String, Long> purgedDeletions = new HashMap<>();
  private final Map<String, RepeatedUpload> repeatedUploads = new HashMap<>();

  private final Set<Long> swapVersions = new HashSet<>();
  private int requestCount;
  private int pendingCount;
  private long greatestSnapshotVersion;
  private long lastCommittedVersion;

  WriteLoad(SimulatedCluster cluster, Faults faults) {
    this.cluster = cluster;
    this.faults = faults;
    formats = cluster.choose(FORMAT_MIXES);
    cluster.raft.addCommitListener(this::checkCommit);
    cluster.raft.addCommitListener(this::trackDeletions);
    cluster.raft.addCommitListener(this::trackSwaps);
    cluster.raft.addCommitListener((_, _) -> recordHolders());
  }

  boolean isIdle() {
    return pendingCount == 0;
  }

  long getAcknowledgedVersion() {
    return changes.isEmpty() ? 0 : changes.lastKey();
  }

  /** Notes a query's snapshot, which no write that starts later may be in. */
  void recordSnapshot(long version) {
    greatestSnapshotVersion = Math.max(greatestSnapshotVersion, version);
  }

  /** Returns the tiles of a snapshot, from the acknowledgements alone. No write may be pending. */
  Collection<TestTile> getSnapshot(long version) {
    assertEquals(
        cluster.catalog.getVersion(),
        changes.size() + swapVersions.size(),
        "P3: the catalog has a version that no request was acknowledged with");
    Map<String, TestTile> tiles = new TreeMap<>();
    changes
        .headMap(version, true)
        .values()
        .forEach(change -> tiles.compute(change.tileId(), (_, _) -> change.tile()));
    return tiles.values();
  }

  void ingestNewTile() {
    uploadTile("tile-" + requestCount, false);
  }

  void replaceRandomTile() {
    uploadTile(idleTileIds.remove(cluster.random.nextInt(idleTileIds.size())), true);
  }

  void startRandomWrite() {
    int draw = cluster.random.nextInt(5);
    if (draw < 2 || idleTileIds.size() < 2) {
      ingestNewTile();
      return;
    }
    String tileId = idleTileIds.remove(cluster.random.nextInt(idleTileIds.size()));
    if (draw == 2) {
      uploadTile(tileId, true);
    } else if (draw == 3) {
      repeatUpload(tileId);
    } else {
      deleteTile(tileId);
    }
  }

  private void uploadTile(String tileId, boolean replaces) {
    TestTile tile =
        TestTile.draw(
            cluster.random, cluster.configuration.hotTileShare(), cluster.choose(formats));
    recordWrite(
        new Change(tileId, tile),
        sendUpload(createUpload(tileId, tile, replaces), tile.bytes())
            .thenApply(TileAcknowledgement::getVersion));
  }

  /** Uploads a tile's live content again. P2 requires two intact copies during the request. */
  void repeatUpload(String tileId) {
    TileRecord live = cluster.catalog.findLiveTile(TestQuery.DATASET, tileId).orElseThrow();
    Change change = changes.get(live.getVersion());
    repeatedUploads.put(tileId, new RepeatedUpload());
    recordHolders();
    recordWrite(
        change,
        sendUpload(createUpload(tileId, change.tile(), false), change.tile().bytes())
            .thenApply(
                acknowledgement -> {
                  recordHolders();
                  if (!repeatedUploads.remove(tileId).hasHadTwoCopies) {
                    cluster.reportFailure(
                        "P2: " + tileId + " is acknowledged again without two copies");
                  }
                  return acknowledgement.getVersion();
                }));
  }

  private void recordHolders() {
    repeatedUploads.forEach(this::recordHolders);
  }

  private void recordHolders(String tileId, RepeatedUpload upload) {
    TileRecord tile = cluster.catalog.findLiveTile(TestQuery.DATASET, tileId).orElseThrow();
    boolean hasTwoCopies = true;
    for (long blobId : cluster.listBlobIdsOf(tile)) {
      Set<SimulatedDataNode> holders =
          upload.holdersByBlobId.computeIfAbsent(blobId, _ -> new HashSet<>());
      cluster.storageNodes.stream()
          .filter(
              node -> hasReadings(node, blobId, tile.getVersion()) || faults.isLossUnknown(node))
          .forEach(holders::add);
      hasTwoCopies &= holders.size() >= 2;
    }
    upload.hasHadTwoCopies |= hasTwoCopies;
  }

  /**
   * Returns whether the node's file is intact, or a segment with all that a read of the tile needs.
   */
  private boolean hasReadings(SimulatedDataNode node, long blobId, long version) {
    BlobKey key = SimulatedCluster.getKey(blobId);
    BlobStore disk = node.disk.copyDurableBlobs();
    BlobStore.Condition condition = disk.verify(key);
    TileRecord file = cluster.catalog.findTile(blobId).orElseThrow();
    if (condition != BlobStore.Condition.CORRUPT
        || !file.getIsSegment()
        || disk.getInfo(key) == null) {
      return condition == BlobStore.Condition.INTACT;
    }
    ByteBuffer bytes =
        disk.readFile(
                BlobFileKind.BLOB_FILE_KIND_STORED,
                new BlobStore.Range(key, 0, (int) file.getLength()))
            .bytes();
    try {
      TileIndex index = TileIndex.parse(bytes.duplicate());
      if (!index.isSegment() || !index.getMemberReadingCounts().containsKey(version)) {
        return false;
      }
      for (int chunk = 0; chunk < index.getChunkCount(); chunk++) {
        for (int column = 0;
            index.getMemberVersion(chunk) == version && column < index.getColumnCount();
            column++) {
          index.verify(
              chunk,
              column,
              bytes.slice(index.getOffset(chunk, column), index.getLength(chunk, column)));
        }
      }
      return true;
    } catch (KelvinException _) {
      return false;
    }
  }

  private TileUpload createUpload(String tileId, TestTile tile, boolean replaces) {
    return TileUpload.newBuilder()
        .setDataset(TestQuery.DATASET)
        .setTileId(tileId)
        .setContentHash("%x%02x".formatted(tile.index(), tile.format().getVersion()))
        .setReplace(replaces)
        .setKeepBoth(true)
        .setBaseVersion(getBaseVersion())
        .setRequestId("request-" + requestCount++)
        .build();
  }

  /** The catalog may reject a base version that is past the retention, and then gets a new one. */
  private CompletableFuture<TileAcknowledgement> sendUpload(TileUpload upload, byte[] bytes) {
    return cluster
        .callNode(
            () -> cluster.computeNodes,
            node -> node.uploader.upload(upload, bytes.length, createBody(node, bytes)))
        .exceptionallyCompose(
            failure ->
                KelvinException.from(failure).getCode() == ErrorCode.CONFLICT
                        && upload.getBaseVersion() < cluster.catalog.getOldestVersion()
                    ? sendUpload(
                        upload.toBuilder().setBaseVersion(cluster.catalog.getVersion()).build(),
                        bytes)
                    : CompletableFuture.failedFuture(failure));
  }

  private void deleteTile(String tileId) {
    DeleteTile command =
        DeleteTile.newBuilder()
            .setDataset(TestQuery.DATASET)
            .setTileId(tileId)
            .setBaseVersion(getBaseVersion())
            .setRequestId("request-" + requestCount++)
            .build();
    recordWrite(
        new Change(tileId, null),
        cluster
            .callLeader(leader -> leader.term().submit(Command.newBuilder().setDeleteTile(command)))
            .thenApply(result -> result.getTile().getEndVersion())
            // A retry that comes after the tile has been purged is NOT_FOUND.
            .exceptionallyCompose(
                failure ->
                    purgedDeletions.containsKey(tileId)
                        ? CompletableFuture.completedFuture(purgedDeletions.get(tileId))
                        : CompletableFuture.failedFuture(failure)));
  }

  private static PayloadSource createBody(SimulatedComputeNode node, byte[] bytes) {
    Queue<byte[]> pieces = new ArrayDeque<>(List.of(bytes, new byte[0]));
    PayloadTracker payloads = node.transport.getPayloads();
    return () ->
        CompletableFuture.completedFuture(
            payloads.createPayload(pieces.remove().clone(), "an upload"));
  }

  private void recordWrite(Change change, CompletableFuture<Long> acknowledgement) {
    long earlierSnapshotVersion = greatestSnapshotVersion;
    pendingCount++;
    acknowledgement.whenComplete(
        (version, failure) -> {
          pendingCount--;
          if (failure != null) {
            cluster.clock.reportFailure("the write of " + change.tileId() + " failed", failure);
            return;
          }
          Change earlier = changes.putIfAbsent(version, change);
          if (earlier == null ? version <= earlierSnapshotVersion : !earlier.equals(change)) {
            cluster.reportFailure(
                "P3: version %d of %s is in an earlier snapshot, or not unique"
                    .formatted(version, change.tileId()));
          }
          if (change.tile() != null) {
            idleTileIds.add(change.tileId());
          }
        });
  }

  /** Returns what a client knows of the catalog's version: swaps take versions too. */
  private long getBaseVersion() {
    return Math.max(
        getAcknowledgedVersion(), cluster.catalog.getFileLayout(TestQuery.DATASET).getVersion());
  }

  private void trackSwaps(Command command, CommandResult result) {
    if (command.hasSwapFiles()) {
      swapVersions.add(result.getLayoutVersion());
    } else if (cluster.catalog.getFeatureLevel() >= FeatureLevels.TILE_MOVES
        && (command.hasMoveTiles() || (command.hasExpire() && result.getPurgedTilesCount() > 0))) {
      // From feature level 6 on, a move and a purge that retires a segment start a layout too.
      long layoutVersion = cluster.catalog.getFileLayout(TestQuery.DATASET).getVersion();
      if (layoutVersion > 0) {
        swapVersions.add(layoutVersion);
      }
    }
  }

  private void trackDeletions(Command command, CommandResult result) {
    if (command.hasDeleteTile()) {
      deletionsByBlobId.put(result.getTile().getBlobId(), result.getTile());
    }
    result.getPurgedTilesList().stream()
        .map(purged -> deletionsByBlobId.get(purged.getBlobId()))
        .filter(Objects::nonNull)
        .forEach(tile -> purgedDeletions.put(tile.getTileId(), tile.getEndVersion()));
  }

  /** Checks P2 at the instant of a commit: two disks have made the tile durable. */
  private void checkCommit(Command command, CommandResult result) {
    if (!command.hasAddTile() || result.getTile().getVersion() <= lastCommittedVersion) {
      return;
    }
    lastCommittedVersion = result.getTile().getVersion();
    BlobKey key = SimulatedCluster.getKey(result.getTile());
    List<SimulatedDataNode> holders =
        cluster.getReplicas(result.getTile()).stream()
            .filter(
                node ->
                    node.disk.copyDurableBlobs().getInfo(key) != null || faults.isLossUnknown(node))
            .toList();
    if (holders.size() < 2) {
      cluster.reportFailure(
          "P2: " + result.getTile().getTileId() + " is acknowledged, and only on " + holders);
    }
  }
}

package io.kelvin.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.coordinator.term.AbsenceTimeouts;
import io.kelvin.core.ErrorCode;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.CommitUploadRequest;
import io.kelvin.protocol.proto.CompareTilesRequest;
import io.kelvin.protocol.proto.LocateTilesRequest;
import io.kelvin.protocol.proto.PlaceTileResponse;
import io.kelvin.protocol.proto.TileAcknowledgement;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.protocol.proto.TileUpload;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Uploads and reads that concern tiles which have no file of their own. */
class CompactedTileTest {
  private static final int TILE_COUNT = 7;

  private final TestCluster cluster = TestCluster.createWithSegments(4, 1);
  private long segmentId;
  private List<FakeNode> replicas;
  private int confirmationCount;

  @BeforeEach
  void compactTiles() {
    cluster.await(commitWithPositions("tile-0", 1));
    for (int index = 1; index < TILE_COUNT; index++) {
      cluster.await(cluster.uploadTile(cluster.createUpload("tile-" + index, "00")));
    }
    segmentId = cluster.swapTiles();
    cluster.loop.runUntil(() -> cluster.getStoredBlobIds().size() == 1, 2_000);
    replicas = cluster.getReplicas(cluster.catalog.findTile(segmentId).orElseThrow());
  }

  @Test
  void everyRepeatedIngestConfirmsBothCopies() {
    cluster.network.requestDelayMillis =
        call -> {
          confirmationCount += call.method().equals(BlobMethods.CONFIRM_BLOB) ? 1 : 0;
          return 1;
        };
    for (TileRecord tile : cluster.getLiveTiles()) {
      TileAcknowledgement acknowledgement =
          cluster.await(placeAgain(tile.getTileId())).getAcknowledgement();
      assertEquals(tile.getVersion(), acknowledgement.getVersion());
      assertEquals(
          replicas.stream().map(node -> node.id).toList(), acknowledgement.getReplicaNodeIdsList());
    }
    assertEquals(2 * TILE_COUNT, confirmationCount);
  }

  @Test
  void repeatedIngestIsNotAcknowledgedByAnEarlierConfirmation() {
    cluster.await(placeAgain("tile-1"));
    replicas.forEach(node -> node.corruptTiles.add(segmentId));
    cluster.awaitFailure(ErrorCode.UNAVAILABLE, placeAgain("tile-1"));
  }

  @Test
  void repeatedIngestCopiesASegmentThatHasLostAReplicaSinceItsConfirmation() {
    cluster.await(placeAgain("tile-1"));
    replicas.getFirst().kill();
    cluster.loop.runFor(3_000);
    List<String> nodeIds =
        cluster.await(placeAgain("tile-2")).getAcknowledgement().getReplicaNodeIdsList();
    assertEquals(2, nodeIds.size());
    assertTrue(
        nodeIds.stream()
            .map(cluster::getNode)
            .allMatch(node -> node.isRunning() && node.tiles.contains(segmentId)));
  }

  @Test
  void ingestRestoresATileOnceItsSegmentsNodesHaveNotRestarted() {
    replicas.forEach(FakeNode::kill);
    cluster.loop.runFor(3_000);
    cluster.awaitFailure(ErrorCode.UNAVAILABLE, placeAgain("tile-1"));
    cluster.loop.runFor(AbsenceTimeouts.RESTART_MILLIS);
    assertRestoredAsNewVersion("tile-1");
  }

  @Test
  void ingestRestoresATileOfALostSegmentWhichNamesItsTiles() {
    for (FakeNode node : replicas) {
      node.tiles.clear();
      node.start();
    }
    cluster.loop.runFor(3_000);
    assertRestoredAsNewVersion("tile-1");
    LocateTilesRequest request = LocateTilesRequest.newBuilder().addBlobIds(segmentId).build();
    assertEquals(
        "tile-0, tile-2, tile-3, tile-4, tile-5 and 2 other tiles in segment %016x"
            .formatted(segmentId),
        cluster
            .await(cluster.callLeader(LeaderMethods.LOCATE_TILES, request))
            .getTiles(0)
            .getTileId());
  }

  @Test
  void comparisonWithACompactedTileNamesItsSegments() {
    CompareTilesRequest.Tile compared =
        cluster.await(commitWithPositions("copy", 1)).getRequiredComparisonsList().stream()
            .map(CompareTilesRequest::getSecond)
            .filter(tile -> tile.getTileId().equals("tile-0"))
            .findFirst()
            .orElseThrow();
    assertEquals(cluster.getLiveTiles().getFirst().getVersion(), compared.getMemberVersion());
    assertEquals(List.of(), compared.getReplicaAddressesList());
    assertEquals(segmentId, compared.getSegments(0).getBlobId());
    assertEquals(
        replicas.stream().map(node -> node.getInfo().getAddress()).toList(),
        compared.getSegments(0).getReplicaAddressesList());
  }

  private CompletableFuture<TileAcknowledgement> commitWithPositions(
      String tileId, long positionHash) {
    TileUpload upload = cluster.createUpload(tileId, "00");
    CommitUploadRequest request =
        cluster.writeCopies(upload, cluster.await(cluster.placeTile(upload)));
    return cluster.callLeader(
        LeaderMethods.COMMIT_UPLOAD, request.toBuilder().setPositionHash(positionHash).build());
  }

  private CompletableFuture<PlaceTileResponse> placeAgain(String tileId) {
    return cluster.placeTile(cluster.createUpload(tileId, "00"));
  }

  private void assertRestoredAsNewVersion(String tileId) {
    long version = cluster.catalog.getVersion();
    assertEquals(
        version + 1,
        cluster.await(cluster.uploadTile(cluster.createUpload(tileId, "00"))).getVersion());
    TileRecord restored = cluster.getLiveTiles().getLast();
    assertEquals(List.of(restored), cluster.catalog.listFilesOf(restored));
    assertEquals(2, restored.getReplicaNodeNumbersCount());
  }
}

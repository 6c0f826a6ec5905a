package io.kelvin.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.catalog.CatalogState;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.coordinator.term.TokenIds;
import io.kelvin.core.ErrorCode;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.CheckTicketRequest;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommitUploadRequest;
import io.kelvin.protocol.proto.PlaceTileRequest;
import io.kelvin.protocol.proto.PutUser;
import io.kelvin.protocol.proto.RemoveUser;
import io.kelvin.protocol.proto.TileAcknowledgement;
import io.kelvin.protocol.proto.TileComparison;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.protocol.proto.TileUpload;
import io.kelvin.protocol.proto.UserRecord;
import io.kelvin.protocol.proto.UserRole;
import io.kelvin.protocol.proto.VariableSource;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IngestTest {
  @Test
  void replacementAddsAVersionOnlyIfAnAttributeDiffers() {
    TestCluster cluster = new TestCluster(2, 0);
    for (long platformHash : List.of(1L, 2L, 2L)) {
      TileUpload.Builder upload = cluster.createUpload("a", "00").toBuilder().setReplace(true);
      upload
          .getMetadataBuilder()
          .addCoordinatesBuilder()
          .setName(":platform")
          .setHash(platformHash);
      assertEquals(platformHash, cluster.await(cluster.uploadTile(upload.build())).getVersion());
    }
  }

  @Test
  void relayThatOnlyPlacesTilesKeepsItsShareOfTheUploads() {
    TestCluster cluster = new TestCluster(2, 0);
    PlaceTileRequest placement =
        PlaceTileRequest.newBuilder()
            .setUpload(cluster.createUpload("a", "00"))
            .setLength(1_000)
            .setRelayId("first")
            .build();
    cluster.await(cluster.callLeader(LeaderMethods.PLACE_TILE, placement));
    CheckTicketRequest check = CheckTicketRequest.newBuilder().setUploadRelayId("second").build();
    assertEquals(
        512,
        cluster
            .await(cluster.callLeader(LeaderMethods.CHECK_TICKET, check))
            .getMaxRunningUploadCount());
  }

  @Test
  void everyRunOfTilesIsSpreadEvenly() {
    TestCluster cluster = new TestCluster(7, 0);
    for (int run = 1; run <= 10; run++) {
      cluster.ingestTiles(14);
      for (FakeNode node : cluster.storageNodes) {
        assertEquals(4 * run, node.tiles.size(), 1, node.id);
      }
    }
    cluster.assertReplication(2);
  }

  @Test
  void uploadThatOutlivesItsTokenIsNotCommitted() {
    TestCluster cluster = new TestCluster(2, 0);
    UserRecord user =
        UserRecord.newBuilder()
            .setName("ann")
            .setRole(UserRole.USER_ROLE_INGEST)
            .setTokenHash(CatalogState.hashToken("token"))
            .build();
    LeaderTerm term = cluster.getLeader().term();
    cluster.await(term.submit(Command.newBuilder().setPutUser(PutUser.newBuilder().setUser(user))));
    long tokenId = TokenIds.getTokenId(user);
    cluster.await(
        cluster.uploadTile(
            cluster.createUpload("a", "01").toBuilder().setTokenId(tokenId).build()));
    TileUpload upload = cluster.createUpload("b", "02").toBuilder().setTokenId(tokenId).build();
    var commit = cluster.writeCopies(upload, cluster.await(cluster.placeTile(upload)));
    cluster.await(
        term.submit(Command.newBuilder().setRemoveUser(RemoveUser.newBuilder().setName("ann"))));
    cluster.awaitFailure(
        ErrorCode.UNAUTHENTICATED, cluster.callLeader(LeaderMethods.COMMIT_UPLOAD, commit));
    assertEquals(1, cluster.getLiveTiles().size());
  }

  @Test
  void replicasAreOnDistinctHosts() {
    TestCluster cluster = new TestCluster(0, 0, 3, 1);
    IntStream.range(0, 7).forEach(index -> cluster.addStorageNode("host-" + index % 3));
    cluster.loop.runFor(1_000);
    cluster.ingestTiles(50);
    for (TileRecord tile : cluster.getLiveTiles()) {
      assertEquals(
          3,
          cluster.getReplicas(tile).stream()
              .map(node -> node.getInfo().getHost())
              .distinct()
              .count());
    }
  }

  @Test
  void fullAndDrainingNodesGetNoTiles() {
    TestCluster cluster = new TestCluster(4, 0);
    cluster.storageNodes.get(0).freeDiskBytes = 10;
    cluster.await(
        cluster
            .getLeader()
            .membership()
            .setDraining(cluster.getMember(cluster.storageNodes.get(1)), true));
    cluster.loop.runFor(1_000);
    cluster.ingestTiles(10);
    assertEquals(
        List.of(0, 0, 10, 10),
        cluster.storageNodes.stream().map(node -> node.tiles.size()).toList());
  }

  @Test
  void refusalNamesTheFullOrDeadNode() {
    TestCluster cluster = new TestCluster(2, 0);
    cluster.storageNodes.get(1).freeDiskBytes = 0;
    cluster.loop.runFor(1_000);
    assertTrue(
        cluster.awaitFailure(ErrorCode.DISK_FULL, cluster.uploadNewTile()).contains("storage-1"));
    cluster.storageNodes.get(1).kill();
    cluster.loop.runFor(4_000);
    assertTrue(
        cluster.awaitFailure(ErrorCode.UNAVAILABLE, cluster.uploadNewTile()).contains("storage-1"));
  }

  @Test
  void identicalAndConflictingTilesAreAnsweredBeforeTheTransfer() {
    TestCluster cluster = new TestCluster(2, 0);
    TileAcknowledgement first = cluster.await(cluster.uploadTile(cluster.createUpload("a", "01")));
    assertEquals(
        first,
        cluster.await(cluster.placeTile(cluster.createUpload("a", "01"))).getAcknowledgement());
    cluster.awaitFailure(ErrorCode.CONFLICT, cluster.placeTile(cluster.createUpload("a", "02")));
    TileUpload replacement = cluster.createUpload("a", "02").toBuilder().setReplace(true).build();
    assertEquals(2, cluster.await(cluster.uploadTile(replacement)).getVersion());
  }

  @Test
  void concurrentIdenticalUploadWithOtherSourcesConflicts() {
    TestCluster cluster = new TestCluster(2, 0);
    CommitUploadRequest first = prepareCommit(cluster, "a", "sst[500]");
    CommitUploadRequest equalSource = prepareCommit(cluster, "a", "sst[500]");
    CommitUploadRequest otherSource = prepareCommit(cluster, "a", "sst[850]");
    CommitUploadRequest otherTileId = prepareCommit(cluster, "b", "sst[500]");
    assertEquals(
        cluster.await(cluster.callLeader(LeaderMethods.COMMIT_UPLOAD, first)),
        cluster.await(cluster.callLeader(LeaderMethods.COMMIT_UPLOAD, equalSource)));
    CommitUploadRequest.Builder compared = otherTileId.toBuilder();
    TileComparison.Builder comparison = compared.addComparisonsBuilder();
    comparison.getFirstBuilder().setBlobId(otherTileId.getBlobId()).setValidPartnerShare(1);
    comparison.getSecondBuilder().setBlobId(first.getBlobId()).setValidPartnerShare(1);
    for (CommitUploadRequest commit : List.of(compared.build(), otherSource)) {
      cluster.awaitFailure(
          ErrorCode.CONFLICT, cluster.callLeader(LeaderMethods.COMMIT_UPLOAD, commit));
    }
    assertEquals(1, cluster.getLiveTiles().size());
  }

  @Test
  void concurrentIdenticalUploadRecordsItsSources() {
    TestCluster cluster = new TestCluster(2, 0);
    for (CommitUploadRequest commit :
        List.of(prepareCommit(cluster, "a", "sst"), prepareCommit(cluster, "a", "sst[500]"))) {
      assertEquals(
          1, cluster.await(cluster.callLeader(LeaderMethods.COMMIT_UPLOAD, commit)).getVersion());
    }
    assertEquals(
        List.of("sst[500]"),
        cluster.catalog.findDataset(TestCluster.DATASET).orElseThrow().getSourcesList().stream()
            .map(VariableSource::getSource)
            .toList());
  }

  /** Places and writes a tile of fixed content, whose variable sst has {@code source}. */
  private static CommitUploadRequest prepareCommit(
      TestCluster cluster, String tileId, String source) {
    TileUpload.Builder builder = cluster.createUpload(tileId, "01").toBuilder();
    builder.getMetadataBuilder().addSourcesBuilder().setName("sst").setSource(source);
    TileUpload upload = builder.build();
    return cluster.writeCopies(upload, cluster.await(cluster.placeTile(upload))).toBuilder()
        .setPositionHash(1)
        .build();
  }

  @Test
  void identicalContentRestoresALostTileUnderItsVersion() {
    TestCluster cluster = new TestCluster(2, 0);
    TileAcknowledgement first = cluster.await(cluster.uploadTile(cluster.createUpload("a", "01")));
    for (FakeNode node : cluster.storageNodes) {
      node.kill();
      node.tiles.clear();
    }
    cluster.storageNodes.forEach(FakeNode::start);
    cluster.loop.runFor(3_000);
    assertEquals(0, cluster.getLiveTiles().getFirst().getReplicaNodeNumbersCount());

    assertEquals(first, cluster.await(cluster.uploadTile(cluster.createUpload("a", "01"))));
    assertEquals(first.getVersion(), cluster.catalog.getVersion());
    cluster.assertReplication(2);
  }

  @Test
  void copyOnANodeThatWasWipedBeforeTheCommitDoesNotCount() {
    TestCluster cluster = new TestCluster(2, 0);
    TileUpload upload = cluster.createUpload("a", "01");
    CommitUploadRequest commit =
        cluster.writeCopies(upload, cluster.await(cluster.placeTile(upload)));
    cluster.storageNodes.getFirst().tiles.clear();
    cluster.storageNodes.getFirst().start();
    cluster.loop.runFor(1_000);
    cluster.awaitFailure(ErrorCode.FENCED, cluster.callLeader(LeaderMethods.COMMIT_UPLOAD, commit));
  }

  @Test
  void invalidNamesAreRefused() {
    TestCluster cluster = new TestCluster(2, 0);
    TileUpload upload = cluster.createUpload("a", "01");
    for (TileUpload invalid :
        List.of(
            upload.toBuilder().setDataset("../x").build(),
            upload.toBuilder().setDataset("d".repeat(129)).build(),
            upload.toBuilder().setTileId("a\nb").build())) {
      cluster.awaitFailure(ErrorCode.INVALID_INPUT, cluster.placeTile(invalid));
    }
  }

  @Test
  void uncommittedTileIsCollectedOnlyOnceItCannotCommit() {
    TestCluster cluster = new TestCluster(2, 0);
    cluster.ingestTiles(3);
    TileUpload upload = cluster.createUpload("slow", "01");
    CommitUploadRequest commit =
        cluster.writeCopies(upload, cluster.await(cluster.placeTile(upload)));
    FakeNode node = cluster.storageNodes.getFirst();
    node.start();
    cluster.loop.runFor(TestCluster.UPLOAD_TIMEOUT_MILLIS - 1_000);
    assertTrue(node.tiles.contains(commit.getBlobId()));
    cluster.loop.runUntil(() -> !node.tiles.contains(commit.getBlobId()), 120_000);
    CommitUploadRequest retry =
        commit.toBuilder()
            .clearCopies()
            .addCopies(node.toCopy())
            .addCopies(cluster.storageNodes.get(1).toCopy())
            .build();
    cluster.awaitFailure(ErrorCode.FENCED, cluster.callLeader(LeaderMethods.COMMIT_UPLOAD, retry));
    cluster.assertReplication(2);
  }

  @Test
  void replacedTileIsDeletedAfterTheSnapshotRetention() {
    TestCluster cluster = new TestCluster(2, 0);
    cluster.await(cluster.uploadTile(cluster.createUpload("a", "01")));
    cluster.await(
        cluster.uploadTile(cluster.createUpload("a", "02").toBuilder().setReplace(true).build()));
    FakeNode node = cluster.storageNodes.getFirst();
    cluster.loop.runFor(TestCluster.RETENTION_MILLIS - 1_000);
    assertEquals(2, node.tiles.size());
    cluster.loop.runUntil(() -> node.tiles.size() == 1, 300_000);
    cluster.loop.runFor(100);
    cluster.assertReplication(2);
  }
}

package io.kelvin.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.cluster.LeaderClient;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.core.UploadBacklog;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.CommitUploadRequest;
import io.kelvin.protocol.proto.PlaceTileRequest;
import io.kelvin.protocol.proto.PlaceTileResponse;
import io.kelvin.protocol.proto.StatBlobResponse;
import io.kelvin.protocol.proto.TileAcknowledgement;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.protocol.proto.TileUpload;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A replica that only the catalog has justifies neither an acknowledgement nor a deletion. */
class UnverifiedReplicaTest {
  private final TestCluster cluster = new TestCluster(4, 0);
  private final TileUpload firstUpload = cluster.createUpload("a", "01");

  @Test
  void repeatedUploadRestoresATileWhoseNodesAreDead() {
    ingestTile().forEach(FakeNode::kill);
    cluster.loop.runFor(10_000);
    assertUploadIsDurable(cluster.createUpload("a", "01"));
  }

  @Test
  void repeatedUploadRestoresATileWhoseLossIsUnreported() {
    ingestTile().forEach(node -> node.tiles.clear());
    assertUploadIsDurable(cluster.createUpload("a", "01"));
  }

  @Test
  void restoringUploadMustAgreeWithTheSources() {
    TileUpload.Builder upload = firstUpload.toBuilder();
    upload.getMetadataBuilder().addSourcesBuilder().setName("sst").setSource("sst[500]");
    cluster.await(cluster.uploadTile(firstUpload));
    assertUploadIsDurable(upload.build());
    for (FakeNode node : cluster.getReplicas(getTile())) {
      node.kill();
      node.tiles.clear();
      node.start();
    }
    cluster.loop.runFor(60_000);
    assertEquals(0, getTile().getReplicaNodeNumbersCount());
    TileUpload agreeing = upload.setRequestId("other").setBaseVersion(1).build();
    upload.getMetadataBuilder().getSourcesBuilder(0).setSource("sst[850]");
    cluster.awaitFailure(ErrorCode.CONFLICT, cluster.placeTile(upload.build()));
    assertUploadIsDurable(agreeing);
  }

  @Test
  void retryWithTheSameRequestIdRestoresALostTile() {
    ingestTile().forEach(node -> node.tiles.clear());
    assertUploadIsDurable(firstUpload);
  }

  @Test
  void repeatedUploadWaitsForASecondCopy() {
    ingestTile().getFirst().kill();
    assertUploadIsDurable(cluster.createUpload("a", "01"));
  }

  @Test
  void repeatedUploadFailsIfOneStorageNodeIsLive() {
    FakeNode survivor = ingestTile().getFirst();
    cluster.storageNodes.stream().filter(node -> !node.equals(survivor)).forEach(FakeNode::kill);
    cluster.loop.runFor(30_000);
    cluster.awaitFailure(
        ErrorCode.INSUFFICIENT_NODES, cluster.placeTile(cluster.createUpload("a", "01")));
  }

  @Test
  void commitIsNotAcknowledgedWithTheLostCopiesOfAConcurrentUpload() {
    TileUpload upload = cluster.createUpload("a", "01");
    CommitUploadRequest commit =
        cluster.writeCopies(upload, cluster.await(cluster.placeTile(upload)));
    ingestTile().forEach(node -> node.tiles.remove(getTile().getBlobId()));
    cluster.awaitFailure(ErrorCode.FENCED, cluster.callLeader(LeaderMethods.COMMIT_UPLOAD, commit));
    assertUploadIsDurable(upload);
  }

  @Test
  void nodesThatReturnWithCorruptFilesCostNoIntactCopy() {
    cluster.ingestTiles(60);
    List<FakeNode> damagedNodes = cluster.storageNodes.subList(0, 2);
    for (FakeNode node : damagedNodes) {
      node.kill();
      node.corruptTiles.addAll(node.tiles);
      cluster.loop.runFor(15_000);
    }
    damagedNodes.forEach(FakeNode::start);
    for (int step = 0; step < 1_000; step++) {
      cluster.loop.runFor(100);
      cluster.getLiveTiles().forEach(tile -> assertTrue(countIntactCopies(tile) >= 2));
    }
    cluster.assertReplication(2);
  }

  @Test
  void truncatedFilesAreNoReplicasOnceTheirNodeIsLive() {
    FakeNode node = ingestTile().getFirst();
    node.wrongHeaders.put(getTile().getBlobId(), StatBlobResponse.getDefaultInstance());
    node.start();
    cluster.loop.runUntil(() -> cluster.getState(node) == Node.State.STARTING, 1_000);
    cluster.loop.runUntil(() -> cluster.getState(node) == Node.State.LIVE, 1_000);
    assertFalse(cluster.getReplicas(getTile()).contains(node));
    cluster.loop.runFor(130_000);
    cluster.assertReplication(2);
    assertEquals(2, countIntactCopies(getTile()));
  }

  @Test
  void processThatResumesWithoutItsFilesIsListedAtOnce() {
    FakeNode node = ingestTile().getFirst();
    node.heartbeatDelayMillis = 4_000;
    cluster.loop.runUntil(() -> cluster.getState(node) == Node.State.DEAD, 4_000);
    node.heartbeatDelayMillis = 0;
    node.tiles.clear();
    cluster.loop.runFor(5_000);
    cluster.assertReplication(2);
  }

  @Test
  void unrecordedFileIsRecordedOnlyWithTheContentOfItsTile() {
    List<FakeNode> replicas = ingestTile();
    long blobId = getTile().getBlobId();
    List<FakeNode> others =
        cluster.storageNodes.stream().filter(node -> !replicas.contains(node)).toList();
    others.getFirst().corruptTiles.add(blobId);
    others
        .getLast()
        .wrongHeaders
        .put(blobId, FakeNode.TILE_HEADER.toBuilder().setChecksum(1).build());
    for (FakeNode node : others) {
      node.tiles.add(blobId);
      node.start();
    }
    for (int step = 0; step < 5_000; step++) {
      cluster.loop.runFor(1);
      assertEquals(replicas, cluster.getReplicas(getTile()));
    }
    cluster.assertReplication(2);
  }

  @Test
  void nodeWithADiskFaultServesItsLastCopyForRepair() {
    List<FakeNode> replicas = ingestTile();
    replicas.getFirst().kill();
    replicas.getLast().hasDiskFault = true;
    cluster.loop.runFor(15_000);
    assertEquals(3, countIntactCopies(getTile()));
    assertEquals(0, cluster.countUnderReplicatedTiles());
  }

  @Test
  void simultaneousCertificateFaultsCountAsMissingReplicasAndMoveNoCopy() {
    List<FakeNode> replicas = ingestTile();
    for (List<FakeNode> faultyNodes :
        List.of(replicas, cluster.storageNodes, List.<FakeNode>of())) {
      cluster.storageNodes.forEach(node -> node.hasCertificateFault = faultyNodes.contains(node));
      cluster.loop.runFor(70_000);
      assertEquals(faultyNodes.isEmpty() ? 0 : 1, cluster.countUnderReplicatedTiles());
      assertEquals(replicas, cluster.getReplicas(getTile()));
      assertEquals(2, countIntactCopies(getTile()));
    }
  }

  @Test
  void noReplicaIsTrimmedFromANodeDuringItsInventory() {
    FakeNode node = ingestTile().getFirst();
    Node member = cluster.getMember(node);
    cluster.network.responseDelayMillis =
        call ->
            call.method().equals(BlobMethods.LIST_BLOBS) && call.to().startsWith(node.id)
                ? 20_000
                : 1;
    cluster.loop.runFor(65_000);
    cluster.await(cluster.getLeader().membership().setDraining(member, true));
    cluster.loop.runFor(5_000);
    assertEquals(3, getTile().getReplicaNodeNumbersCount());
    cluster.loop.runUntil(() -> cluster.getLeader().isDrained(member), 20_000);
  }

  @Test
  void drainEndsAlthoughADiskNeedsLongerThanTheFirstTimeout() {
    cluster.ingestTiles(12);
    slowDownConfirmations(cluster.storageNodes.getLast(), 6_000);
    Node member = cluster.getMember(cluster.storageNodes.getFirst());
    cluster.await(cluster.getLeader().membership().setDraining(member, true));
    cluster.loop.runUntil(() -> cluster.getLeader().isDrained(member), 180_000);
  }

  @Test
  void concurrentRepeatedUploadsOnABusyDiskCopyNothing() {
    cluster.ingestTiles(60);
    slowDownConfirmations(cluster.storageNodes.getLast(), 500);
    List<CompletableFuture<PlaceTileResponse>> placements =
        IntStream.range(0, 60)
            .mapToObj(index -> cluster.createUpload("tile-" + index, "00"))
            .map(upload -> PlaceTileRequest.newBuilder().setUpload(upload).setLength(1_000).build())
            .map(cluster.getLeader().replication().getIngest()::placeTile)
            .toList();
    placements.forEach(placement -> assertTrue(cluster.await(placement).hasAcknowledgement()));
    assertEquals(0, cluster.storageNodes.stream().mapToInt(node -> node.copyCount).sum());
  }

  @Test
  void retryGetsTheConfirmationThatEndedAfterItsTimeout() {
    cluster.ingestTiles(8);
    List<TileUpload> uploads =
        IntStream.range(0, 8)
            .mapToObj(index -> cluster.createUpload("tile-" + index, "00"))
            .toList();
    cluster.network.responseDelayMillis =
        call -> call.method().equals(BlobMethods.CONFIRM_BLOB) ? 4_000 : 1;
    List<CompletableFuture<PlaceTileResponse>> attempts =
        uploads.stream().map(cluster::placeTile).toList();
    cluster.loop.runFor(20_000);
    assertTrue(attempts.getLast().isCompletedExceptionally());
    assertTrue(cluster.await(cluster.placeTile(uploads.getLast())).hasAcknowledgement());
  }

  @Test
  void relayThatTimesOutLearnsThatTheConfirmationsAdvance() {
    cluster.ingestTiles(60);
    slowDownConfirmations(cluster.storageNodes.getLast(), 2_000);
    LeaderClient relay =
        new LeaderClient(
            cluster.network.connect("relay:1", cluster.loop),
            cluster.loop,
            List.of("c0:1", "c1:1", "c2:1"));
    List<PlaceTileRequest> requests =
        IntStream.range(0, 60)
            .mapToObj(index -> cluster.createUpload("tile-" + index, "00"))
            .map(upload -> PlaceTileRequest.newBuilder().setUpload(upload).setLength(1_000).build())
            .toList();
    List<CompletableFuture<PlaceTileResponse>> attempts =
        requests.stream()
            .map(request -> relay.call(LeaderMethods.PLACE_TILE, request, 15_000))
            .toList();
    cluster.loop.runFor(16_000);
    List<Integer> failedIndices =
        IntStream.range(0, 60)
            .filter(index -> attempts.get(index).isCompletedExceptionally())
            .boxed()
            .toList();
    assertTrue(failedIndices.size() > 10);
    for (int index : failedIndices) {
      KelvinException failure = KelvinException.from(attempts.get(index).exceptionNow());
      assertTrue(UploadBacklog.isAdvancing(failure), failure.getMessage());
    }
    // A retry that has waited in its relay's queue causes no second verification.
    cluster.loop.runFor(240_000);
    for (int index : failedIndices) {
      CompletableFuture<PlaceTileResponse> retry =
          relay.call(LeaderMethods.PLACE_TILE, requests.get(index), 1_000);
      assertTrue(cluster.await(retry).hasAcknowledgement());
    }
  }

  @Test
  void repeatedUploadsDoNotWaitForTheGrowingTimeoutOfAHungDisk() {
    cluster.ingestTiles(60);
    slowDownConfirmations(cluster.storageNodes.getLast(), 3_600_000);
    for (int index = 0; index < 60; index++) {
      TileUpload upload = cluster.createUpload("tile-" + index, "00");
      CompletableFuture<PlaceTileResponse> placement =
          cluster
              .getLeader()
              .replication()
              .getIngest()
              .placeTile(PlaceTileRequest.newBuilder().setUpload(upload).setLength(1_000).build());
      cluster.loop.runUntil(placement::isDone, 25_000);
      assertEquals(2, placement.resultNow().getAcknowledgement().getReplicaNodeIdsCount());
    }
  }

  /** Makes the node verify one tile at a time, also if the caller has timed out. */
  private void slowDownConfirmations(FakeNode node, long millisPerTile) {
    AtomicLong idleMillis = new AtomicLong(Long.MIN_VALUE);
    cluster.network.responseDelayMillis =
        call -> {
          if (!call.method().equals(BlobMethods.CONFIRM_BLOB) || !call.to().startsWith(node.id)) {
            return 1;
          }
          long nowMillis = cluster.loop.getMillis();
          return idleMillis.updateAndGet(millis -> Math.max(millis, nowMillis) + millisPerTile)
              - nowMillis;
        };
  }

  private long countIntactCopies(TileRecord tile) {
    return cluster.storageNodes.stream()
        .filter(node -> node.isRunning() && node.hasIntactTile(tile.getBlobId()))
        .count();
  }

  /** Returns the replicas. */
  private List<FakeNode> ingestTile() {
    cluster.await(cluster.uploadTile(firstUpload));
    return cluster.getReplicas(getTile());
  }

  private TileRecord getTile() {
    return cluster.getLiveTiles().getFirst();
  }

  private void assertUploadIsDurable(TileUpload upload) {
    PlaceTileResponse placement = cluster.await(cluster.placeTile(upload));
    TileAcknowledgement acknowledgement =
        placement.hasAcknowledgement()
            ? placement.getAcknowledgement()
            : cluster.await(
                cluster.callLeader(
                    LeaderMethods.COMMIT_UPLOAD, cluster.writeCopies(upload, placement)));
    assertEquals(1, acknowledgement.getVersion());
    assertEquals(2, acknowledgement.getReplicaNodeIdsCount());
    for (String nodeId : acknowledgement.getReplicaNodeIdsList()) {
      FakeNode node = cluster.getNode(nodeId);
      assertTrue(
          node.isRunning() && node.tiles.contains(getTile().getBlobId()), nodeId + " has no copy");
      assertTrue(cluster.getReplicas(getTile()).contains(node), nodeId + " is not recorded");
    }
  }
}

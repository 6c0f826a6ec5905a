package io.kelvin.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.fakes.FakeNetwork;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.QueryIds;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.FinishQueryRequest;
import io.kelvin.protocol.proto.ListBlobsRequest;
import io.kelvin.protocol.proto.TileRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node or tile that is stuck holds back neither repair nor a drain. */
class RepairProgressTest {
  @Test
  void tilesOfANodeWhoseInventoryFailsAreRepaired() {
    TestCluster cluster = createCluster(4, 2);
    FakeNode node = cluster.storageNodes.getFirst();
    node.isListingFailing = true;
    node.start();
    cluster.loop.runFor(TestCluster.REPAIR_GRACE_MILLIS + 3_000);
    assertEquals(Node.State.STARTING, cluster.getState(node));
    assertEquals(0, cluster.countUnderReplicatedTiles());
  }

  @Test
  void tilesOfANodeThatRestartsDuringEachInventoryAreRepaired() {
    TestCluster cluster = createCluster(4, 2);
    FakeNode node = cluster.storageNodes.getFirst();
    cluster.network.responseDelayMillis =
        call -> call.method().equals(BlobMethods.LIST_BLOBS) ? 600 : 1;
    for (int restartCount = 0; restartCount < 20; restartCount++) {
      node.start();
      cluster.loop.runFor(1_000);
    }
    assertEquals(0, cluster.countUnderReplicatedTiles());
  }

  @Test
  void slowInventoryCopiesNothing() {
    TestCluster cluster = createCluster(4, 2);
    FakeNode node = cluster.storageNodes.getFirst();
    node.start();
    cluster.loop.runUntil(() -> cluster.getState(node) == Node.State.STARTING, 1_000);
    cluster.network.responseDelayMillis =
        call -> call.method().equals(BlobMethods.LIST_BLOBS) ? 20_000 : 1;
    cluster.loop.runFor(15_000);
    assertEquals(Node.State.STARTING, cluster.getState(node));
    assertEquals(0, cluster.storageNodes.stream().mapToInt(other -> other.copyCount).sum());
  }

  @Test
  void lostListingRequestsDoNotDelayARestartOfAllStorageNodes() {
    TestCluster cluster = createCluster(2, 2);
    cluster.network.requestDelayMillis = call -> isTileListing(call) ? -1 : 1;
    cluster.storageNodes.forEach(FakeNode::start);
    cluster.loop.runFor(1_000);
    cluster.network.requestDelayMillis = _ -> 1;
    cluster.loop.runFor(5_000);
    cluster.storageNodes.forEach(node -> assertEquals(Node.State.LIVE, cluster.getState(node)));
  }

  @Test
  void slowListingResendsOnlyItsFirstPageRequest() {
    TestCluster cluster = createCluster(2, 2);
    FakeNode node = cluster.storageNodes.getFirst();
    List<ByteString> laterCursors = new ArrayList<>();
    cluster.network.requestDelayMillis =
        call -> {
          if (!(call.request() instanceof ListBlobsRequest request) || !isTileListing(call)) {
            return 1;
          }
          if (call.to().startsWith(node.id) && !request.getCursor().isEmpty()) {
            laterCursors.add(request.getCursor());
          }
          return 20_000;
        };
    cluster.storageNodes.forEach(FakeNode::start);
    cluster.loop.runUntil(() -> cluster.getState(node) == Node.State.STARTING, 1_000);
    cluster.loop.runUntil(() -> cluster.getState(node) == Node.State.LIVE, 600_000);
    assertTrue(laterCursors.size() > 1);
    assertEquals(laterCursors.stream().distinct().toList(), laterCursors);
  }

  @Test
  void drainOfADeadNodeEnds() {
    TestCluster cluster = createCluster(4, 2);
    FakeNode node = cluster.storageNodes.getFirst();
    Node member = cluster.getMember(node);
    node.kill();
    cluster.await(cluster.getLeader().membership().setDraining(member, true));
    cluster.loop.runUntil(() -> cluster.getLeader().isDrained(member), 15_000);
    cluster.assertReplication(2);
  }

  @Test
  void drainThatCannotEndHasAnObstacle() {
    TestCluster cluster = createCluster(3, 2);
    Node member = cluster.getMember(cluster.storageNodes.getFirst());
    cluster.storageNodes.forEach(node -> node.freeDiskBytes = 10);
    cluster.loop.runFor(2_000);
    cluster.await(cluster.getLeader().membership().setDraining(member, true));
    cluster.loop.runFor(3_000);
    for (int step = 0; step < 50; step++) {
      cluster.loop.runFor(70);
      String obstacle = cluster.getLeader().replication().findDrainObstacle(member).orElseThrow();
      assertTrue(obstacle.contains("disk space"), obstacle);
    }
    cluster.storageNodes.forEach(node -> node.freeDiskBytes = 1 << 30);
    cluster.loop.runUntil(() -> cluster.getLeader().isDrained(member), 15_000);
    assertEquals(Optional.empty(), cluster.getLeader().replication().findDrainObstacle(member));
  }

  @Test
  void resultThatNoNodeCanTakeIsAnObstacleToADrain() {
    TestCluster cluster = new TestCluster(2, 2);
    cluster.ingestTiles(3);
    cluster.storageNodes.forEach(node -> node.freeDiskBytes = 0);
    cluster.loop.runFor(1_000);
    FakeNode owner = cluster.computeNodes.getLast();
    TestQuery query = TestQuery.submit(cluster, "ada");
    cluster.await(query.finish(1, query.writeSlice(0, owner)));
    Node member = cluster.getMember(owner);
    cluster.await(cluster.getLeader().membership().setDraining(member, true));
    String obstacle = cluster.getLeader().replication().findDrainObstacle(member).orElseThrow();
    assertTrue(obstacle.contains("results"), obstacle);
  }

  @Test
  void drainEndsIfAResultsOtherCopiesAreIntact() {
    TestCluster cluster = new TestCluster(2, 2);
    cluster.ingestTiles(3);
    FakeNode owner = cluster.computeNodes.getLast();
    TestQuery query = TestQuery.submit(cluster, "ada");
    cluster.await(
        query.finish(
            1,
            query.writeSlice(
                0, owner, cluster.storageNodes.getFirst(), cluster.storageNodes.getLast())));
    Node member = cluster.getMember(owner);
    cluster.await(cluster.getLeader().membership().setDraining(member, true));
    cluster.loop.runUntil(() -> !cluster.getLeader().replication().holdsBlobs(member), 5_000);
  }

  @Test
  void drainIsRefusedIfTheRemainingNodeIsAboutToDrain() {
    TestCluster cluster = createCluster(3, 2);
    cluster
        .getLeader()
        .membership()
        .setDraining(cluster.getMember(cluster.storageNodes.getFirst()), true);
    assertLastNodeIsNotDrainable(cluster);
  }

  @Test
  void drainIsRefusedIfTheRemainingNodeHasReportedItsStop() {
    TestCluster cluster = createCluster(3, 2);
    cluster.await(
        cluster.callLeader(LeaderMethods.REPORT_STOP, cluster.storageNodes.getFirst().toCopy()));
    assertLastNodeIsNotDrainable(cluster);
  }

  @Test
  void stoppedNodeIsNoReplicaAndCanBeRemovedAtOnce() {
    TestCluster cluster = createCluster(4, 2);
    FakeNode node = cluster.storageNodes.getFirst();
    cluster.await(cluster.callLeader(LeaderMethods.REPORT_STOP, node.toCopy()));
    // Its delayed heartbeats must not register it again.
    cluster.loop.runFor(1_000);
    assertEquals(node.tiles.size(), cluster.countUnderReplicatedTiles());
    node.kill();
    cluster.await(cluster.getLeader().replication().removeNode(cluster.getMember(node), true));
    cluster.loop.runFor(5_000);
    cluster.assertReplication(2);
  }

  @Test
  void restartAfterAStopHasTheGraceOfOneAfterACrash() {
    TestCluster cluster = createCluster(4, 2);
    FakeNode node = cluster.storageNodes.getFirst();
    cluster.await(cluster.callLeader(LeaderMethods.REPORT_STOP, node.toCopy()));
    node.kill();
    cluster.loop.runFor(TestCluster.REPAIR_GRACE_MILLIS + 1_500);
    node.start();
    cluster.loop.runFor(5_000);
    assertEquals(Node.State.LIVE, cluster.getState(node));
    assertEquals(0, cluster.storageNodes.stream().mapToInt(other -> other.copyCount).sum());
  }

  @Test
  void lostReplicasEvictResultsButADrainDoesNot() {
    TestCluster cluster = createCluster(3, 2);
    for (FakeNode node : cluster.storageNodes) {
      node.freeDiskBytes = 0;
      node.evictableDiskBytes = 1 << 20;
    }
    cluster.loop.runFor(1_000);
    FakeNode node = cluster.storageNodes.getFirst();
    cluster.await(cluster.getLeader().membership().setDraining(cluster.getMember(node), true));
    cluster.loop.runFor(10_000);
    assertEquals(0, cluster.storageNodes.stream().mapToInt(other -> other.copyCount).sum());
    node.kill();
    cluster.loop.runFor(15_000);
    assertEquals(
        node.tiles.size(),
        cluster.storageNodes.stream().mapToInt(other -> other.evictionCount).sum());
    cluster.assertReplication(2);
  }

  @Test
  void lastCopyThatCannotBeCopiedHoldsBackNoThirdReplica() {
    TestCluster cluster = createCluster(6, 3);
    TileRecord stuckTile = cluster.getLiveTiles().getFirst();
    List<FakeNode> replicas = cluster.getReplicas(stuckTile);
    replicas.getLast().corruptTiles.add(stuckTile.getBlobId());
    replicas.getFirst().kill();
    replicas.get(1).kill();
    cluster.loop.runFor(20_000);
    assertEquals(1, cluster.countUnderReplicatedTiles());
  }

  @Test
  void quarantinedTileIsReplacedOnAFullDisk() {
    TestCluster cluster = createCluster(2, 2);
    cluster.storageNodes.forEach(node -> node.freeDiskBytes = 0);
    FakeNode node = cluster.storageNodes.getFirst();
    long blobId = node.tiles.removeFirst();
    node.quarantinedTiles.add(blobId);
    node.start();
    cluster.loop.runUntil(() -> node.hasIntactTile(blobId), 15_000);
  }

  @Test
  void failingCopiesAreAnObstacleToADrain() {
    TestCluster cluster = createCluster(3, 2);
    cluster.storageNodes.getLast().isCopyFailing = true;
    Node member = cluster.getMember(cluster.storageNodes.getFirst());
    cluster.await(cluster.getLeader().membership().setDraining(member, true));
    cluster.loop.runFor(15_000);
    assertLastingObstacle(cluster, member, "Input/output error");
    cluster.storageNodes.getLast().isCopyFailing = false;
    cluster.loop.runUntil(() -> cluster.getLeader().isDrained(member), 15_000);
    assertEquals(Optional.empty(), cluster.getLeader().replication().findDrainObstacle(member));
  }

  @Test
  void lostResultIsAnObstacleToADrainOnceItsRecomputationHasFailed() {
    TestCluster cluster = new TestCluster(2, 2);
    cluster.ingestTiles(3);
    FakeNode owner = cluster.computeNodes.getLast();
    TestQuery query = TestQuery.submit(cluster, "ada");
    cluster.await(query.finish(1, query.writeSlice(0, owner)));
    owner.results.clear();
    Node member = cluster.getMember(owner);
    cluster.await(cluster.getLeader().membership().setDraining(member, true));
    cluster.loop.runUntil(() -> query.getStatus().isRecomputing(), 10_000);
    cluster.loop.runFor(2_000);
    assertEquals(Optional.empty(), cluster.getLeader().replication().findDrainObstacle(member));
    long queryId = query.getRecord().getSpec().getQueryId();
    cluster.await(
        cluster.callLeader(
            LeaderMethods.FINISH_QUERY,
            FinishQueryRequest.newBuilder()
                .setQueryId(queryId)
                .setEpoch(query.getRecord().getEpoch())
                .setErrorCode(ErrorCode.DATA_UNAVAILABLE.getWireName())
                .setErrorMessage("a tile has no replica")
                .build()));
    assertLastingObstacle(cluster, member, QueryIds.format(queryId));
  }

  @Test
  void slowDiskGetsUploadsOnlyIfNoOtherNodeCanTakeThem() {
    TestCluster cluster = new TestCluster(3, 0, 2, 1);
    FakeNode node = cluster.storageNodes.getFirst();
    node.isDiskSlow = true;
    cluster.loop.runFor(3_000);
    cluster.ingestTiles(20);
    assertEquals(0, node.tiles.size());
    cluster.storageNodes.getLast().freeDiskBytes = 0;
    cluster.loop.runFor(1_000);
    cluster.ingestTiles(25);
    assertTrue(node.tiles.size() >= 5);
  }

  @Test
  void uploadEvictsAResultThatAComputeNodeHasVerified() {
    TestCluster cluster = new TestCluster(2, 2);
    FakeNode node = cluster.storageNodes.getFirst();
    FakeNode holder = cluster.computeNodes.getLast();
    TestQuery query = fillDiskWithResult(cluster, node, holder);
    cluster.awaitFailure(ErrorCode.UNAVAILABLE, cluster.placeTile(cluster.createUpload("a", "00")));
    cluster.loop.runFor(1_000);
    assertEquals(List.of(), node.results);
    assertEquals(1, holder.results.size());
    assertEquals(List.of(holder.toCopy()), query.getRecord().getSlices(0).getCopiesList());
    node.freeDiskBytes = 5_010;
    cluster.loop.runFor(20_000);
    assertEquals(List.of(), node.results);
    cluster.await(cluster.uploadNewTile());
    // The second copy returns, because no upload has taken its space.
    cluster.loop.runFor(60_000);
    assertEquals(1, node.results.size());
  }

  @ParameterizedTest
  @ValueSource(strings = {"storage holder", "dead holder", "lost pack", "lost tile"})
  void uploadKeepsAResultThatCouldBeLost(String fault) {
    TestCluster cluster = new TestCluster(2, 2);
    FakeNode node = cluster.storageNodes.getFirst();
    FakeNode holder =
        (fault.equals("storage holder") ? cluster.storageNodes : cluster.computeNodes).getLast();
    TestQuery query = fillDiskWithResult(cluster, node, holder);
    switch (fault) {
      case "dead holder" -> holder.kill();
      case "lost pack" -> holder.results.clear();
      case "lost tile" -> {
        for (FakeNode replica : cluster.storageNodes) {
          replica.tiles.pollFirst();
          replica.start();
        }
        cluster.loop.runFor(10_000);
      }
      default -> {}
    }
    CompletableFuture<?> _ = cluster.placeTile(cluster.createUpload("a", "00"));
    cluster.loop.runFor(10_000);
    cluster.awaitFailure(ErrorCode.DISK_FULL, cluster.placeTile(cluster.createUpload("a", "00")));
    assertEquals(1, node.results.size());
    assertEquals(2, query.getRecord().getSlices(0).getCopiesCount());
  }

  private static TestQuery fillDiskWithResult(TestCluster cluster, FakeNode node, FakeNode holder) {
    cluster.ingestTiles(3);
    TestQuery query = TestQuery.submit(cluster, "ada");
    cluster.await(
        query.finish(1, query.writeSlice(0, holder, node).toBuilder().setLength(5_000).build()));
    node.freeDiskBytes = 10;
    node.evictableDiskBytes = 5_000;
    cluster.storageNodes.getLast().freeDiskBytes = 2_000;
    cluster.loop.runFor(1_000);
    return query;
  }

  private static void assertLastingObstacle(TestCluster cluster, Node member, String text) {
    for (int step = 0; step < 450; step++) {
      cluster.loop.runFor(70);
      String obstacle = cluster.getLeader().replication().findDrainObstacle(member).orElseThrow();
      assertTrue(obstacle.contains(text), obstacle);
    }
  }

  private static void assertLastNodeIsNotDrainable(TestCluster cluster) {
    Node member = cluster.getMember(cluster.storageNodes.getLast());
    KelvinException error =
        assertThrows(
            KelvinException.class, () -> cluster.getLeader().replication().checkDrainable(member));
    assertEquals(ErrorCode.REFUSED, error.getCode());
  }

  private static boolean isTileListing(FakeNetwork.Call call) {
    return call.request() instanceof ListBlobsRequest request
        && request.getKind() == BlobKind.BLOB_KIND_TILE;
  }

  private static TestCluster createCluster(int storageCount, int replicaCount) {
    TestCluster cluster = new TestCluster(storageCount, 0, replicaCount, 1);
    cluster.ingestTiles(100);
    return cluster;
  }
}

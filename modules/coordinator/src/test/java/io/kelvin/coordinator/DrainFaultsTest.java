package io.kelvin.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.coordinator.membership.Node;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.planner.ClusterProfile;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.GetMembersRequest;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.NodeRole;
import io.kelvin.protocol.proto.PlaceTileRequest;
import io.kelvin.protocol.proto.PlaceTileResponse;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node fails while another is draining. */
class DrainFaultsTest {
  private static final long LONG_GRACE_MILLIS = 1_800_000;

  @Test
  void repairFallsBackOnADrainedNodeUntilTheDeadNodeReturns() {
    TestCluster cluster = createCluster(3, TestCluster.REPAIR_GRACE_MILLIS);
    Node drained = drainNode(cluster, cluster.storageNodes.getFirst());
    cluster.storageNodes.getLast().kill();
    cluster.loop.runFor(10_000);
    assertEquals(0, cluster.countUnderReplicatedTiles());
    assertFalse(cluster.getLeader().isDrained(drained));
    assertTrue(findObstacle(cluster, drained).orElseThrow().contains("add a node"));

    cluster.storageNodes.getLast().start();
    cluster.loop.runFor(20_000);
    assertTrue(cluster.getLeader().isDrained(drained));
    cluster.assertReplication(2);
  }

  @ParameterizedTest
  @ValueSource(longs = {TestCluster.REPAIR_GRACE_MILLIS, LONG_GRACE_MILLIS})
  void uploadFallsBackOnADrainedNodeAndPreventsItsRemoval(long graceMillis) {
    TestCluster cluster = new TestCluster(3, 0, 2, 1, graceMillis);
    Node drained = drainNode(cluster, cluster.storageNodes.getFirst());
    cluster.storageNodes.getLast().kill();
    cluster.loop.runFor(20_000);
    assertTrue(
        cluster.await(cluster.uploadNewTile()).getReplicaNodeIdsList().contains(drained.getId()));
    assertFalse(cluster.getLeader().isDrained(drained));

    cluster.storageNodes.getFirst().kill();
    cluster.loop.runFor(10_000);
    KelvinException error =
        assertThrows(
            KelvinException.class,
            () -> cluster.getLeader().replication().removeNode(drained, false));
    assertTrue(error.getMessage().contains("lack 2 live replicas"), error.getMessage());
  }

  @Test
  void uploadFallsBackOnADrainedNodeAfterAFailedWrite() {
    TestCluster cluster = new TestCluster(3, 0);
    Node drained = drainNode(cluster, cluster.storageNodes.getFirst());
    PlaceTileRequest request =
        PlaceTileRequest.newBuilder()
            .setUpload(cluster.createUpload("a", "00"))
            .setLength(1_000)
            .addExcludedNodeIds(cluster.storageNodes.getLast().id)
            .build();
    for (long delayMillis : List.of(14_000L, 1_000L)) {
      cluster.awaitFailure(
          ErrorCode.UNAVAILABLE, cluster.callLeader(LeaderMethods.PLACE_TILE, request));
      cluster.loop.runFor(delayMillis);
    }
    PlaceTileResponse response =
        cluster.await(cluster.callLeader(LeaderMethods.PLACE_TILE, request));
    assertEquals(
        List.of(drained.getId(), cluster.storageNodes.get(1).id),
        response.getTargetsList().stream().map(NodeInfo::getNodeId).sorted().toList());

    // A successful write resets the delay.
    cluster.ingestTiles(1);
    cluster.awaitFailure(
        ErrorCode.UNAVAILABLE, cluster.callLeader(LeaderMethods.PLACE_TILE, request));
  }

  @Test
  void repeatedUploadFallsBackOnADrainedNode() {
    TestCluster cluster = createCluster(3, LONG_GRACE_MILLIS);
    Node drained = drainNode(cluster, cluster.storageNodes.getFirst());
    cluster.storageNodes.getLast().kill();
    cluster.loop.runFor(20_000);
    PlaceTileResponse response =
        cluster.await(cluster.placeTile(cluster.createUpload("tile-0", "00")));
    assertTrue(response.getAcknowledgement().getReplicaNodeIdsList().contains(drained.getId()));
  }

  @Test
  void drainedNodeGetsNoTileDuringAnotherNodesRestart() {
    TestCluster cluster = createCluster(3, TestCluster.REPAIR_GRACE_MILLIS);
    drainNode(cluster, cluster.storageNodes.getFirst());
    cluster.storageNodes.getLast().kill();
    cluster.loop.runFor(5_000);
    cluster.awaitFailure(ErrorCode.UNAVAILABLE, cluster.uploadNewTile());
    cluster.storageNodes.getLast().start();
    cluster.loop.runFor(20_000);
    assertEquals(0, cluster.storageNodes.getFirst().copyCount);
  }

  @Test
  void noTileIsPlacedOnDrainedNodesOnly() {
    TestCluster cluster = new TestCluster(4, 0);
    cluster.storageNodes.subList(0, 2).forEach(node -> drainNode(cluster, node));
    cluster.storageNodes.get(2).kill();
    cluster.loop.runFor(20_000);
    cluster.ingestTiles(20);
    assertEquals(
        List.of(20, 0, 0, 20),
        cluster.storageNodes.stream().map(node -> node.tiles.size()).toList());
    cluster.storageNodes.get(3).kill();
    cluster.loop.runFor(20_000);
    cluster.awaitFailure(ErrorCode.INSUFFICIENT_NODES, cluster.uploadNewTile());
  }

  @Test
  void drainEndsDuringAnotherNodesRepairGrace() {
    TestCluster cluster = createCluster(4, LONG_GRACE_MILLIS);
    FakeNode draining = cluster.storageNodes.getFirst();
    FakeNode dead = cluster.storageNodes.getLast();
    long unsharedCount = dead.tiles.stream().filter(id -> !draining.tiles.contains(id)).count();
    dead.kill();
    cluster.loop.runFor(3_000);
    drainNode(cluster, draining);
    // The grace still applies to the tiles that the drain does not move.
    assertEquals(unsharedCount, cluster.countUnderReplicatedTiles());
    assertEquals(List.of(), cluster.unsafeDeletions);
  }

  @Test
  void drainThatNeedsANodeInItsRepairGraceNamesIt() {
    TestCluster cluster = createCluster(3, LONG_GRACE_MILLIS);
    FakeNode dead = cluster.storageNodes.getLast();
    dead.kill();
    Node draining = startDrain(cluster, cluster.storageNodes.getFirst());
    cluster.loop.runFor(20_000);
    for (int step = 0; step < 50; step++) {
      cluster.loop.runFor(70);
      assertTrue(findObstacle(cluster, draining).orElseThrow().contains(dead.id));
    }
  }

  @Test
  void queriesFallBackOnADrainedNodeUntilTheDeadNodeReturns() {
    TestCluster cluster = new TestCluster(2, 2);
    cluster.ingestTiles(3);
    FakeNode survivor = cluster.computeNodes.getFirst();
    FakeNode crashed = cluster.computeNodes.getLast();
    Node drained = drainNode(cluster, survivor);
    TestQuery query = TestQuery.submit(cluster, "ada");
    crashed.kill();
    cluster.loop.runUntil(() -> !cluster.getLeader().isDrained(drained), 10_000);
    assertEquals(survivor, query.getDriverNode());
    assertEquals(List.of(survivor.id), listAvailableComputeNodeIds(cluster));
    assertEquals(List.of(drained.getInfo()), cluster.await(query.reserveMemory()).getNodesList());
    assertEquals(survivor, TestQuery.submit(cluster, "bob").getDriverNode());

    crashed.start();
    cluster.loop.runUntil(() -> cluster.getState(crashed) == Node.State.LIVE, 10_000);
    assertEquals(List.of(crashed.id), listAvailableComputeNodeIds(cluster));
    assertEquals(crashed, TestQuery.submit(cluster, "eve").getDriverNode());
  }

  private static List<String> listAvailableComputeNodeIds(TestCluster cluster) {
    return cluster
        .await(
            cluster.callLeader(LeaderMethods.GET_MEMBERS, GetMembersRequest.getDefaultInstance()))
        .getMembersList()
        .stream()
        .filter(member -> ClusterProfile.isAvailable(member, NodeRole.NODE_ROLE_COMPUTE))
        .map(member -> member.getInfo().getNodeId())
        .toList();
  }

  private static Optional<String> findObstacle(TestCluster cluster, Node member) {
    return cluster.getLeader().replication().findDrainObstacle(member);
  }

  private static Node startDrain(TestCluster cluster, FakeNode node) {
    Node member = cluster.getMember(node);
    cluster.await(cluster.getLeader().membership().setDraining(member, true));
    return member;
  }

  private static Node drainNode(TestCluster cluster, FakeNode node) {
    Node member = startDrain(cluster, node);
    cluster.loop.runUntil(() -> cluster.getLeader().isDrained(member), 30_000);
    return member;
  }

  private static TestCluster createCluster(int storageCount, long repairGraceMillis) {
    TestCluster cluster = new TestCluster(storageCount, 0, 2, 1, repairGraceMillis);
    cluster.ingestTiles(40);
    return cluster;
  }
}

package io.kelvin.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.term.AbsenceTimeouts;
import io.kelvin.coordinator.term.CompactionOptions;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.LocateTilesRequest;
import io.kelvin.protocol.proto.LocateTilesResponse;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Absences that the leader waits out: power cuts, maintenance, and an unmounted disk. */
class OutageTest {
  private static final long OUTAGE_MILLIS = 600_000;
  private static final int TILE_COUNT = 60;

  private final TestCluster cluster = createCluster(6);

  private static TestCluster createCluster(int storageCount) {
    return new TestCluster(
        storageCount,
        0,
        2,
        1,
        new AbsenceTimeouts(TestCluster.REPAIR_GRACE_MILLIS, OUTAGE_MILLIS),
        FeatureLevels.LATEST,
        CompactionOptions.DEFAULT);
  }

  private int countFiles() {
    return cluster.storageNodes.stream().mapToInt(node -> node.tiles.size()).sum();
  }

  private void startMaintenance(FakeNode node, long millis) {
    cluster.getLeader().replication().checkMaintainable(cluster.getMember(node));
    cluster.await(cluster.getLeader().membership().setMaintenance(cluster.getMember(node), millis));
  }

  @Test
  void manyFilesAreLocatedInSeveralEvents() {
    cluster.ingestTiles(1);
    long blobId = cluster.getLiveTiles().getFirst().getBlobId();
    LocateTilesRequest request =
        LocateTilesRequest.newBuilder()
            .addAllBlobIds(LongStream.rangeClosed(blobId - 999, blobId).boxed().toList())
            .build();
    CompletableFuture<LocateTilesResponse> response =
        cluster.getLeader().replication().locateTilesInSteps(request);
    assertFalse(response.isDone());
    assertEquals(cluster.getLeader().replication().locateTiles(request), cluster.await(response));
  }

  @Test
  void requestsThatOneBarrierReleasesAreLocatedInLaterEvents() {
    cluster.ingestTiles(1);
    long blobId = cluster.getLiveTiles().getFirst().getBlobId();
    LocateTilesRequest request = LocateTilesRequest.newBuilder().addBlobIds(blobId).build();
    CompletableFuture<LocateTilesResponse> response =
        cluster.getLeader().replication().locateTilesInSteps(request);
    assertFalse(response.isDone());
    assertEquals(cluster.getLeader().replication().locateTiles(request), cluster.await(response));
  }

  @Test
  void allDisksOfAPowerCutAreListedAtOnce() {
    TestCluster large = createCluster(40);
    large.ingestTiles(TILE_COUNT);
    large.storageNodes.forEach(FakeNode::kill);
    large.electLeader(1);
    for (FakeNode node : large.storageNodes) {
      node.listingDelayMillis = 8_000;
      node.start();
    }
    large.loop.runFor(14_000);
    large.storageNodes.forEach(
        node -> assertEquals(Node.State.LIVE, large.getState(node), node.id));
  }

  @Test
  void repairWaitsForEveryLateNodeOfAPowerCutUntilTheTimeout() {
    cluster.ingestTiles(TILE_COUNT);
    List<FakeNode> lateNodes = cluster.storageNodes.subList(0, 3);
    cluster.storageNodes.forEach(FakeNode::kill);
    cluster.electLeader(1);
    cluster.storageNodes.subList(3, 6).forEach(FakeNode::start);
    cluster.loop.runFor(120_000);
    lateNodes.subList(1, 3).forEach(FakeNode::start);
    cluster.loop.runFor(400_000);
    assertEquals(2 * TILE_COUNT, countFiles());
    Node lastNode = cluster.getMember(lateNodes.getFirst());
    assertTrue(cluster.getLeader().membership().isAwaited(lastNode));

    cluster.loop.runFor(120_000);
    assertFalse(cluster.getLeader().membership().isAwaited(lastNode));
    cluster.assertReplication(2);
  }

  @Test
  void electionsDoNotRenewTheWaitForADeadNode() {
    cluster.ingestTiles(TILE_COUNT);
    FakeNode node = cluster.storageNodes.getFirst();
    node.kill();
    for (int election = 1; election <= 8; election++) {
      cluster.loop.runFor(OUTAGE_MILLIS / 6);
      cluster.electLeader(election % 3);
      cluster.loop.runFor(1_000);
      assertEquals(
          election < 6, cluster.getLeader().membership().isAwaited(cluster.getMember(node)));
    }
  }

  @Test
  void repairWaitsForEveryLateNodeOfAPowerCutAcrossAnElection() {
    cluster.ingestTiles(TILE_COUNT);
    List<FakeNode> lateNodes = cluster.storageNodes.subList(0, 3);
    cluster.storageNodes.forEach(FakeNode::kill);
    cluster.electLeader(1);
    cluster.storageNodes.subList(3, 6).forEach(FakeNode::start);
    cluster.loop.runFor(60_000);
    cluster.electLeader(2);
    cluster.loop.runFor(60_000);
    lateNodes.subList(1, 3).forEach(FakeNode::start);
    cluster.loop.runFor(400_000);
    assertEquals(2 * TILE_COUNT, countFiles());
    Node lastNode = cluster.getMember(lateNodes.getFirst());
    assertTrue(cluster.getLeader().membership().isAwaited(lastNode));

    cluster.loop.runFor(180_000);
    assertFalse(cluster.getLeader().membership().isAwaited(lastNode));
    cluster.assertReplication(2);
  }

  @Test
  void powerCutThatHasEndedDelaysNoRepairAfterAnElection() {
    cluster.ingestTiles(TILE_COUNT);
    cluster.storageNodes.forEach(FakeNode::kill);
    cluster.electLeader(1);
    cluster.storageNodes.subList(3, 6).forEach(FakeNode::start);
    cluster.loop.runFor(60_000);
    cluster.storageNodes.subList(1, 3).forEach(FakeNode::start);
    cluster.storageNodes.forEach(node -> node.isCopyFailing = true);
    cluster.loop.runFor(OUTAGE_MILLIS);

    // The wait for node 0 has expired, and node 1 has returned from the power cut.
    cluster.storageNodes.get(1).kill();
    cluster.electLeader(2);
    cluster.storageNodes.forEach(node -> node.isCopyFailing = false);
    cluster.loop.runFor(30_000);
    for (FakeNode node : cluster.storageNodes.subList(0, 2)) {
      assertFalse(cluster.getLeader().membership().isInRepairGrace(cluster.getMember(node)));
    }
  }

  @ParameterizedTest
  @CsvSource({"4, false", "4, true", "5, false", "5, true"})
  void repairDoesNotWaitForALostRack(int lostCount, boolean isLeaderLost) {
    TestCluster racks = createRacks(lostCount);
    racks.storageNodes.subList(0, lostCount).forEach(FakeNode::kill);
    if (isLeaderLost) {
      racks.electLeader(1);
    }
    racks.loop.runFor(30_000);
    racks.assertReplication(2);
  }

  @Test
  void restartAfterTheLossOfARackIsNoPowerCut() {
    TestCluster racks = createRacks(4);
    List<FakeNode> survivors = racks.storageNodes.subList(4, 8);
    survivors.forEach(node -> node.isCopyFailing = true);
    racks.storageNodes.subList(0, 4).forEach(FakeNode::kill);
    racks.loop.runFor(15_000);
    survivors.getFirst().kill();
    racks.loop.runFor(4_000);
    survivors.getFirst().start();
    survivors.forEach(node -> node.isCopyFailing = false);
    racks.loop.runFor(30_000);
    racks.assertReplication(2);
  }

  @Test
  void repairWaitsForARackThatBootsLate() {
    TestCluster racks = createRacks(4);
    racks.storageNodes.forEach(FakeNode::kill);
    racks.electLeader(1);
    racks.storageNodes.subList(4, 8).forEach(FakeNode::start);
    racks.loop.runFor(120_000);
    assertEquals(0, racks.storageNodes.stream().mapToInt(node -> node.copyCount).sum());
  }

  @Test
  void nodesThatDiedBeforeAnElectionAreNoPowerCut() {
    cluster.ingestTiles(TILE_COUNT);
    for (FakeNode node : cluster.storageNodes.subList(0, 3)) {
      node.kill();
      cluster.loop.runFor(30_000);
    }
    cluster.electLeader(1);
    cluster.storageNodes.get(3).kill();
    cluster.loop.runFor(30_000);
    cluster.assertReplication(2);
  }

  @Test
  void repairDoesNotWaitForTwoOfFourNodes() {
    TestCluster four = createCluster(4);
    four.ingestTiles(TILE_COUNT);
    four.storageNodes.subList(0, 2).forEach(FakeNode::kill);
    four.loop.runFor(30_000);
    assertEquals(four.storageNodes.get(2).tiles, four.storageNodes.get(3).tiles);
  }

  @Test
  void unverifiedReplicasStayMarkedAcrossElections() {
    TestCluster pair = createCluster(2);
    pair.ingestTiles(1_000);
    FakeNode node = pair.storageNodes.getFirst();
    Set<Long> blobIds = Set.copyOf(node.tiles);
    long lastBlobId = node.tiles.last();
    node.isCopyFailing = true;
    node.tiles.clear();
    node.start();
    pair.loop.runFor(10_000);
    node.tiles.addAll(blobIds);
    node.corruptTiles.add(lastBlobId);
    node.start();
    pair.loop.runUntil(
        () -> node.startupReadCount > 0 && pair.getState(node) == Node.State.LIVE, 10_000);
    node.isCopyFailing = false;
    pair.network.responseDelayMillis =
        call -> call.method().equals(BlobMethods.CONFIRM_BLOB) ? 200 : 1;
    // No term is long enough for all files.
    for (int term = 1; term <= 12; term++) {
      pair.electLeader(term % 3);
      pair.loop.runFor(30_000);
      assertTrue(node.hasIntactTile(lastBlobId) || pair.countUnderReplicatedTiles() > 0);
    }
    assertTrue(node.hasIntactTile(lastBlobId));
    assertEquals(0, pair.countUnderReplicatedTiles());
  }

  /**
   * Returns eight nodes with tiles, of which the first {@code firstCount} have a rack of their own.
   */
  private static TestCluster createRacks(int firstCount) {
    TestCluster racks = createCluster(0);
    for (int index = 0; index < 8; index++) {
      racks.addStorageNode("host-" + index, index < firstCount ? "first" : "second");
    }
    racks.loop.runFor(1_000);
    racks.ingestTiles(TILE_COUNT);
    return racks;
  }

  @Test
  void repairDoesNotWaitForAMinority() {
    cluster.ingestTiles(TILE_COUNT);
    cluster.storageNodes.getFirst().kill();
    cluster.loop.runFor(30_000);
    cluster.assertReplication(2);
  }

  @Test
  void maintenanceDefersRepairThroughALeaderChangeAndThenExpires() {
    cluster.ingestTiles(TILE_COUNT);
    FakeNode node = cluster.storageNodes.getFirst();
    startMaintenance(node, 1_800_000);
    node.kill();
    cluster.loop.runFor(900_000);
    cluster.electLeader(1);
    cluster.loop.runFor(800_000);
    assertEquals(2 * TILE_COUNT, countFiles());

    cluster.loop.runFor(300_000);
    cluster.assertReplication(2);
  }

  @Test
  void maintenanceIsRefusedForTheOtherReplicaOfATile() {
    cluster.ingestTiles(TILE_COUNT);
    List<FakeNode> replicas = cluster.getReplicas(cluster.getLiveTiles().getFirst());
    startMaintenance(replicas.getFirst(), 60_000);
    KelvinException failure =
        assertThrows(KelvinException.class, () -> startMaintenance(replicas.getLast(), 60_000));
    assertEquals(ErrorCode.REFUSED, failure.getCode());
    assertTrue(failure.getMessage().contains(replicas.getFirst().id), failure.getMessage());

    cluster.loop.runFor(61_000);
    startMaintenance(replicas.getLast(), 60_000);
  }

  @Test
  void returningDiskServesBeforeItIsReadAndIsVerifiedAfterwards() {
    TestCluster pair = createCluster(2);
    pair.ingestTiles(600);
    FakeNode node = pair.storageNodes.getFirst();
    FakeNode other = pair.storageNodes.getLast();
    Set<Long> blobIds = Set.copyOf(node.tiles);
    long lastBlobId = node.tiles.last();
    other.kill();
    node.kill();
    node.tiles.clear();
    node.start();
    pair.loop.runFor(30_000);

    node.kill();
    node.tiles.addAll(blobIds);
    node.corruptTiles.add(lastBlobId);
    node.start();
    pair.loop.runFor(30_000);
    assertEquals(Node.State.LIVE, pair.getState(node));
    assertEquals(256, node.startupReadCount);
    assertEquals(599, pair.catalog.getReplicaCount(pair.getMember(node).getNumber()));
    assertFalse(node.tiles.contains(lastBlobId));
  }
}

package io.kelvin.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.term.LayoutPins;
import io.kelvin.protocol.BlobMethods;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The copies on which a release and a drain may rely. */
class DeletionGuardTest {
  private static final long HOLD_MILLIS = 60_000;
  private static final long MAINTENANCE_MILLIS = 86_400_000;

  enum Condition {
    MAINTENANCE,
    DRAIN,
    DISK_FAULT,
    CERTIFICATE_FAULT
  }

  private TestCluster cluster;
  private Set<Long> inputIds;

  @Test
  void inputsStayIfTheSegmentIsDamagedBehindItsHeader() {
    cluster = TestCluster.createWithSegments(3, 0);
    swapTiles(blobId -> cluster.storageNodes.forEach(node -> node.corruptTiles.add(blobId)));
    assertInputsStay();
  }

  @ParameterizedTest
  @EnumSource
  void inputsStayWhileTheSegmentsNodeIsUnreliable(Condition condition) {
    cluster = TestCluster.createWithSegments(2, 0);
    FakeNode node = cluster.storageNodes.getFirst();
    long segmentId = swapTiles(_ -> setCondition(node, condition, true));
    assertInputsStay();
    setCondition(node, condition, false);
    assertInputsAreDeleted(segmentId);
  }

  @Test
  void inputsStayIfAMaintenanceStartsDuringTheReads() {
    cluster = TestCluster.createWithSegments(2, 0);
    cluster.network.responseDelayMillis =
        call -> call.method().equals(BlobMethods.CONFIRM_BLOB) ? 4_000 : 1;
    swapTiles(_ -> {});
    cluster.loop.runFor(2_000);
    setCondition(cluster.storageNodes.getFirst(), Condition.MAINTENANCE, true);
    assertInputsStay();
  }

  @Test
  void inputsStayWhileTheSegmentIsInOneRack() {
    cluster = TestCluster.createWithSegments(0, 0);
    List.of("host-a", "host-b").forEach(host -> cluster.addStorageNode(host, "first"));
    cluster.loop.runFor(1_000);
    long segmentId =
        swapTiles(_ -> cluster.addStorageNode("host-c", "second").isCopyFailing = true);
    assertInputsStay();
    cluster.storageNodes.getLast().isCopyFailing = false;
    assertInputsAreDeleted(segmentId);
  }

  @Test
  void uploadsAndRebalancingAvoidNodesInMaintenance() {
    cluster = new TestCluster(4, 0);
    List<FakeNode> nodes = cluster.storageNodes.subList(0, 2);
    nodes.forEach(node -> setCondition(node, Condition.MAINTENANCE, true));
    cluster.ingestTiles(60);
    cluster.loop.runFor(HOLD_MILLIS);
    nodes.forEach(node -> assertEquals(Set.of(), node.tiles));
  }

  @Test
  void drainEndsBesideARunningNodeInMaintenance() {
    cluster = new TestCluster(5, 0);
    Node draining = drainBesideMaintenance();
    cluster.loop.runUntil(() -> cluster.getLeader().isDrained(draining), HOLD_MILLIS);
    setCondition(cluster.storageNodes.getFirst(), Condition.MAINTENANCE, false);
    cluster.loop.runFor(HOLD_MILLIS);
    cluster.assertReplication(2);
  }

  @Test
  void drainThatNeedsANodeInMaintenanceNamesIt() {
    cluster = new TestCluster(3, 0);
    assertObstacleNamesMaintenance(drainBesideMaintenance());
  }

  @Test
  void drainWhoseRackHasOnlyANodeInMaintenanceNamesIt() {
    cluster = new TestCluster(0, 0);
    for (int index = 0; index < 4; index++) {
      cluster.addStorageNode("host-" + index, "rack-" + index / 2);
    }
    cluster.loop.runFor(1_000);
    assertObstacleNamesMaintenance(drainBesideMaintenance());
  }

  private void assertObstacleNamesMaintenance(Node draining) {
    cluster.loop.runFor(30_000);
    String obstacle = cluster.getLeader().replication().findDrainObstacle(draining).orElse("none");
    assertTrue(obstacle.contains("maintenance") && obstacle.contains("storage-0"), obstacle);
    setCondition(cluster.storageNodes.getFirst(), Condition.MAINTENANCE, false);
    cluster.loop.runUntil(() -> cluster.getLeader().isDrained(draining), HOLD_MILLIS);
  }

  private Node drainBesideMaintenance() {
    cluster.ingestTiles(60);
    setCondition(cluster.storageNodes.getFirst(), Condition.MAINTENANCE, true);
    setCondition(cluster.storageNodes.get(1), Condition.DRAIN, true);
    return cluster.getMember(cluster.storageNodes.get(1));
  }

  /** Passes the segment's blob id to {@code fault} before the release can start, and returns it. */
  private long swapTiles(LongConsumer fault) {
    cluster.ingestTiles(3);
    inputIds = cluster.getStoredBlobIds();
    try (LayoutPins.Pin _ =
        cluster.getLeader().term().getLayoutPins().pinLayout(TestCluster.DATASET)) {
      long segmentId = cluster.swapTiles();
      fault.accept(segmentId);
      cluster.loop.runFor(1_000);
      return segmentId;
    }
  }

  private void setCondition(FakeNode node, Condition condition, boolean isPresent) {
    Node member = cluster.getMember(node);
    switch (condition) {
      case MAINTENANCE ->
          cluster.await(
              cluster
                  .getLeader()
                  .membership()
                  .setMaintenance(member, isPresent ? MAINTENANCE_MILLIS : 0));
      case DRAIN -> cluster.await(cluster.getLeader().membership().setDraining(member, isPresent));
      case DISK_FAULT -> node.hasDiskFault = isPresent;
      case CERTIFICATE_FAULT -> node.hasCertificateFault = isPresent;
    }
  }

  private void assertInputsStay() {
    cluster.loop.runFor(HOLD_MILLIS);
    assertTrue(cluster.getStoredBlobIds().containsAll(inputIds));
  }

  private void assertInputsAreDeleted(long segmentId) {
    cluster.loop.runFor(2 * HOLD_MILLIS);
    assertEquals(Set.of(segmentId), cluster.getStoredBlobIds());
    assertEquals(List.of(), cluster.unsafeDeletions);
  }
}

package io.kelvin.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.coordinator.membership.Node;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Storage nodes that report a certificate fault, and still answer on their open connections. */
class CertificateFaultTest {
  private final TestCluster cluster = new TestCluster(4, 0);
  private final FakeNode faultyNode = cluster.storageNodes.getFirst();
  private final FakeNode otherNode = cluster.storageNodes.getLast();

  @BeforeEach
  void ingestTiles() {
    cluster.ingestTiles(60);
  }

  @Test
  void trimmingKeepsTheReplicaCountOnNodesWithoutAFault() {
    faultyNode.kill();
    cluster.loop.runFor(30_000);
    cluster.assertReplication(2);
    List<Set<Long>> expectedIds = listBlobIdsByNode();
    faultyNode.hasCertificateFault = true;
    faultyNode.start();
    cluster.loop.runFor(70_000);
    assertEquals(0, cluster.countUnderReplicatedTiles());
    assertEquals(expectedIds, listBlobIdsByNode());
  }

  @Test
  void tilesAreCopiedOnceAndTrimmedOnlyAfterTheFault() {
    Set<Long> expectedIds = Set.copyOf(faultyNode.tiles);
    setFaultyNodeCount(1);
    cluster.loop.runFor(700_000);
    assertEquals(0, cluster.countUnderReplicatedTiles());
    assertEquals(expectedIds, faultyNode.tiles);
    assertEquals(expectedIds.size(), countCopies());
    setFaultyNodeCount(0);
    cluster.loop.runFor(70_000);
    cluster.assertReplication(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void faultsOfHalfOfTheNodesOrMoreMoveNoCopy(int faultyNodeCount) {
    List<Set<Long>> expectedIds = listBlobIdsByNode();
    setFaultyNodeCount(faultyNodeCount);
    cluster.loop.runFor(700_000);
    assertEquals(expectedIds, listBlobIdsByNode());
    assertEquals(0, countCopies());
    long affectedCount =
        expectedIds.stream().limit(faultyNodeCount).flatMap(Set::stream).distinct().count();
    assertEquals(affectedCount, cluster.countUnderReplicatedTiles());
  }

  @Test
  void newTilesGoToNodesWithAFaultOnlyIfNoOtherCanTakeThem() {
    setFaultyNodeCount(2);
    long expectedCount = cluster.countUnderReplicatedTiles();
    cluster.ingestTiles(20);
    assertEquals(expectedCount, cluster.countUnderReplicatedTiles());
    setFaultyNodeCount(4);
    cluster.ingestTiles(20);
    assertEquals(100, cluster.getLiveTiles().size());
  }

  @Test
  void deadNodeIsRepairedWhileAllNodesHaveAFault() {
    setFaultyNodeCount(4);
    otherNode.kill();
    cluster.loop.runFor(70_000);
    cluster.assertReplication(2);
  }

  @Test
  void drainEndsWithTheReplicaCountOnNodesWithoutAFault() {
    setFaultyNodeCount(1);
    Node member = startDrain(otherNode);
    cluster.loop.runUntil(() -> cluster.getLeader().isDrained(member), 70_000);
    cluster.loop.runFor(70_000);
    assertEquals(0, cluster.countUnderReplicatedTiles());
  }

  @Test
  void nodeWithAFaultCanBeDrainedWhileHalfOfTheNodesHaveOne() {
    setFaultyNodeCount(2);
    Node member = startDrain(faultyNode);
    cluster.loop.runUntil(() -> cluster.getLeader().isDrained(member), 70_000);
  }

  @Test
  void drainDeletesNothingAndReportsAnObstacleWhileAllNodesHaveAFault() {
    Set<Long> expectedIds = Set.copyOf(otherNode.tiles);
    setFaultyNodeCount(4);
    Node member = startDrain(otherNode);
    cluster.loop.runFor(70_000);
    assertEquals(expectedIds, otherNode.tiles);
    String obstacle = cluster.getLeader().replication().findDrainObstacle(member).orElseThrow();
    assertTrue(obstacle.contains("certificate fault: storage-0, storage-1"), obstacle);
    setFaultyNodeCount(0);
    cluster.loop.runUntil(() -> cluster.getLeader().isDrained(member), 70_000);
  }

  @Test
  void rebalancingEndsAlthoughTheFullestNodeHasAFault() {
    cluster.ingestTiles(600);
    setFaultyNodeCount(2);
    for (int index = 0; index < 12; index++) {
      cluster.addStorageNode("new-host-" + index);
    }
    cluster.loop.runFor(700_000);
    int copyCount = countCopies();
    cluster.loop.runFor(700_000);
    assertEquals(copyCount, countCopies());
  }

  private void setFaultyNodeCount(int faultyNodeCount) {
    for (int index = 0; index < cluster.storageNodes.size(); index++) {
      cluster.storageNodes.get(index).hasCertificateFault = index < faultyNodeCount;
    }
    cluster.loop.runFor(2_000);
  }

  private Node startDrain(FakeNode node) {
    Node member = cluster.getMember(node);
    cluster.await(cluster.getLeader().membership().setDraining(member, true));
    return member;
  }

  private List<Set<Long>> listBlobIdsByNode() {
    return cluster.storageNodes.stream().map(node -> Set.copyOf(node.tiles)).toList();
  }

  private int countCopies() {
    return cluster.storageNodes.stream().mapToInt(node -> node.copyCount).sum();
  }
}

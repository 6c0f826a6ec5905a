package io.kelvin.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.coordinator.membership.Node;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The outage of one of two hosts with two storage nodes each. */
class HostOutageTest {
  private final TestCluster cluster = new TestCluster(0, 0);
  private final List<FakeNode> failingNodes =
      List.of(cluster.addStorageNode("host-a"), cluster.addStorageNode("host-a"));
  private final List<FakeNode> survivingNodes =
      List.of(cluster.addStorageNode("host-b"), cluster.addStorageNode("host-b"));

  @BeforeEach
  void ingestTiles() {
    cluster.loop.runFor(1_000);
    cluster.ingestTiles(400);
    assertEquals(0, countTilesOnOneHost());
  }

  @Test
  void repairedTilesReturnToDistinctHosts() {
    runOutage(0);
    assertEquals(0, countTilesOnOneHost());
  }

  @Test
  void tilesIngestedInTheOutageMoveToDistinctHosts() {
    runOutage(20);
    assertEquals(0, countTilesOnOneHost());
  }

  @Test
  void drainMovesTilesToDistinctHosts() {
    runOutage(20);
    for (FakeNode node : survivingNodes) {
      Node member = cluster.getMember(node);
      cluster.await(cluster.getLeader().membership().setDraining(member, true));
      cluster.loop.runUntil(() -> cluster.getLeader().isDrained(member), 60_000);
      cluster.await(cluster.getLeader().membership().setDraining(member, false));
    }
    cluster.loop.runFor(120_000);
    cluster.assertReplication(2);
    assertEquals(0, countTilesOnOneHost());
  }

  /** Ingests {@code tileCount} tiles while one host is down, and then waits 15 minutes. */
  private void runOutage(int tileCount) {
    failingNodes.forEach(FakeNode::kill);
    cluster.loop.runFor(30_000);
    cluster.ingestTiles(tileCount);
    cluster.assertReplication(2);
    failingNodes.forEach(FakeNode::start);
    cluster.loop.runFor(900_000);
    cluster.assertReplication(2);
  }

  private long countTilesOnOneHost() {
    return cluster.getLiveTiles().stream()
        .map(cluster::getReplicas)
        .filter(
            nodes -> nodes.stream().map(node -> node.getInfo().getHost()).distinct().count() == 1)
        .count();
  }
}

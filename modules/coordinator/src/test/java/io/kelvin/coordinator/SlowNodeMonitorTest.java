package io.kelvin.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.GetMembersRequest;
import io.kelvin.protocol.proto.Member;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlowNodeMonitorTest {
  private static final double SLOW_LINK_BYTES_PER_SECOND = 1.25e6;

  private final TestCluster cluster = new TestCluster(3, 12);
  private final FakeNode node = cluster.computeNodes.get(3);

  @Test
  void nodeWithASlowLinkGetsNoGrantUntilItHasRecovered() {
    cluster.ingestTiles(3);
    limitLink(node);
    cluster.loop.runFor(1_000);
    assertEquals(List.of(node.id), listSlowNodeIds());
    assertEquals(
        11, cluster.await(TestQuery.submit(cluster, "ada").reserveMemory()).getNodesCount());
    // An idle node has no symptom, which is no recovery.
    node.symptomCount = 0;
    cluster.loop.runFor(300_000);
    assertEquals(List.of(node.id), listSlowNodeIds());
    node.linkBytesPerSecond = 50e6;
    cluster.loop.runFor(12_000);
    assertEquals(List.of(), listSlowNodeIds());
  }

  @Test
  void driverLeavesANodeWithoutCpuTime() {
    cluster.ingestTiles(3);
    TestQuery query = TestQuery.submit(cluster, "ada");
    cluster.loop.runFor(500);
    FakeNode driver = query.getDriverNode();
    driver.coreShare = 0.05;
    driver.symptomCount = 1;
    cluster.loop.runFor(30_000);
    assertNotEquals(driver, query.getDriverNode());
    assertEquals(2, query.getRecord().getEpoch());
  }

  @Test
  void adjacentSlowNodesAreFound() {
    List<FakeNode> rack = cluster.computeNodes.subList(2, 7);
    rack.forEach(SlowNodeMonitorTest::limitLink);
    cluster.loop.runFor(10_000);
    assertEquals(rack.stream().map(slow -> slow.id).toList(), listSlowNodeIds());
  }

  @Test
  void busyNodeAndSlowerLinkAboveTheLimitAreNotSlow() {
    node.symptomCount = 5;
    node.linkBytesPerSecond = 4e6;
    node.coreShare = 0.2;
    cluster.loop.runFor(30_000);
    assertTrue(node.measurementCount > 0);
    assertEquals(List.of(), listSlowNodeIds());
  }

  @Test
  void equallySlowNodesAreKeptAndRarelyMeasured() {
    cluster.computeNodes.forEach(SlowNodeMonitorTest::limitLink);
    node.linkBytesPerSecond /= 3;
    cluster.loop.runFor(600_000);
    assertEquals(List.of(), listSlowNodeIds());
    int measurementCount =
        cluster.computeNodes.stream().mapToInt(other -> other.measurementCount).sum();
    assertTrue(measurementCount < 150, measurementCount + " measurements");
  }

  @Test
  void clusterOfTwoNodesIsNotMeasured() {
    cluster.computeNodes.subList(0, 10).forEach(FakeNode::kill);
    cluster.loop.runFor(10_000);
    FakeNode last = cluster.computeNodes.getLast();
    limitLink(last);
    cluster.loop.runFor(30_000);
    assertEquals(0, last.measurementCount);
  }

  @Test
  void recoveryTakesLongerAfterEachRelapse() {
    for (int relapseCount = 0; relapseCount < 6; relapseCount++) {
      limitLink(node);
      cluster.loop.runFor(5_000);
      assertFalse(listSlowNodeIds().isEmpty());
      node.linkBytesPerSecond = 50e6;
      cluster.loop.runFor(30_000);
      assertEquals(relapseCount < 5, listSlowNodeIds().isEmpty());
    }
  }

  @Test
  void restartEndsTheVerdict() {
    limitLink(node);
    cluster.loop.runFor(1_000);
    node.symptomCount = 0;
    node.start();
    cluster.loop.runFor(1_000);
    assertEquals(List.of(), listSlowNodeIds());
  }

  private static void limitLink(FakeNode slowNode) {
    slowNode.linkBytesPerSecond = SLOW_LINK_BYTES_PER_SECOND;
    slowNode.symptomCount = 1;
  }

  private List<String> listSlowNodeIds() {
    return cluster
        .await(
            cluster.callLeader(LeaderMethods.GET_MEMBERS, GetMembersRequest.getDefaultInstance()))
        .getMembersList()
        .stream()
        .filter(Member::getIsSlow)
        .map(member -> member.getInfo().getNodeId())
        .toList();
  }
}

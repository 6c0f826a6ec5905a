package io.kelvin.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.coordinator.membership.Node;
import io.kelvin.core.ErrorCode;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.GetMembersRequest;
import io.kelvin.protocol.proto.GetMembersResponse;
import io.kelvin.protocol.proto.HeartbeatRequest;
import io.kelvin.protocol.proto.NodeInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LivenessTest {
  private final TestCluster cluster = new TestCluster(4, 6);
  private final List<String> deadNodeIds = new ArrayList<>();

  @BeforeEach
  void recordDeaths() {
    cluster
        .getLeader()
        .membership()
        .addListener(
            node -> {
              if (node.getState() == Node.State.DEAD) {
                deadNodeIds.add(node.getId());
              }
            });
  }

  @Test
  void silentNodeIsDeadAfterTwoToThreeSeconds() {
    FakeNode node = cluster.computeNodes.getFirst();
    node.kill();
    long elapsedMillis = cluster.loop.runUntil(() -> !deadNodeIds.isEmpty(), 3_000);
    assertTrue(elapsedMillis >= 1_900, elapsedMillis + " ms");
    assertEquals(List.of(node.id), deadNodeIds);
  }

  @Test
  void pauseOfTheLeaderKillsNoNode() {
    cluster.loop.skipTime(60_000);
    cluster.loop.runFor(10_000);
    assertEquals(List.of(), deadNodeIds);
  }

  @Test
  void starvedMachineKillsOnlyTheSilentNode() {
    List<FakeNode> nodes = new ArrayList<>(cluster.storageNodes);
    nodes.addAll(cluster.computeNodes);
    nodes.forEach(node -> node.heartbeatDelayMillis = cluster.random.nextLong(1_000, 6_000));
    cluster.loop.runFor(60_000);
    assertEquals(List.of(), deadNodeIds);
    nodes.getFirst().kill();
    cluster.loop.runFor(15_000);
    assertEquals(List.of(nodes.getFirst().id), deadNodeIds);
  }

  @Test
  void lateHeartbeatsExtendTheTimeoutOnlyWhileTheyLast() {
    List<FakeNode> nodes = new ArrayList<>(cluster.storageNodes);
    nodes.addAll(cluster.computeNodes);
    nodes.forEach(node -> node.heartbeatDelayMillis = 10_000);
    nodes.getLast().heartbeatDelayMillis = 25_000;
    cluster.loop.runFor(100_000);
    assertEquals(List.of(), deadNodeIds);

    nodes.forEach(node -> node.heartbeatDelayMillis = 0);
    cluster.loop.runFor(40_000);
    nodes.getFirst().kill();
    cluster.loop.runFor(3_000);
    assertEquals(List.of(nodes.getFirst().id), deadNodeIds);
  }

  @Test
  void lateHeartbeatBeforeACrashDoesNotExtendTheTimeout() {
    List<FakeNode> nodes = new ArrayList<>(cluster.storageNodes);
    nodes.addAll(cluster.computeNodes);
    nodes.removeLast();
    nodes.forEach(node -> node.heartbeatDelayMillis = 11_600);
    cluster.loop.runFor(12_500);
    assertEquals(List.of(), deadNodeIds);
    nodes.forEach(FakeNode::kill);
    cluster.loop.runFor(14_500);
    assertEquals(nodes.size(), deadNodeIds.size());
  }

  @Test
  void nodeThatResumesIsLiveAgain() {
    FakeNode node = cluster.storageNodes.getFirst();
    node.heartbeatDelayMillis = 4_000;
    cluster.loop.runUntil(() -> !deadNodeIds.isEmpty(), 4_000);
    node.heartbeatDelayMillis = 0;
    cluster.loop.runUntil(() -> cluster.getState(node) == Node.State.LIVE, 4_000);
    assertFalse(cluster.catalog.findNode(node.id).orElseThrow().getIsDropped());
  }

  @Test
  void newLeaderKeepsLiveNodesLiveAndDeadNodesDead() {
    FakeNode dead = cluster.storageNodes.getFirst();
    dead.kill();
    cluster.loop.runFor(4_000);
    cluster.electLeader(1);
    GetMembersResponse members =
        cluster.await(
            cluster.callLeader(LeaderMethods.GET_MEMBERS, GetMembersRequest.getDefaultInstance()));
    assertEquals(
        List.of(dead.id),
        members.getMembersList().stream()
            .filter(member -> !member.getIsLive())
            .map(member -> member.getInfo().getNodeId())
            .toList());
  }

  @Test
  void delayedHeartbeatOfAnEarlierProcessIsRejected() {
    FakeNode node = cluster.storageNodes.getFirst();
    NodeInfo unregistered = node.getInfo().toBuilder().setIncarnation(77).build();
    cluster.awaitFailure(
        ErrorCode.FENCED,
        cluster.callLeader(
            LeaderMethods.HEARTBEAT,
            HeartbeatRequest.newBuilder().setInfo(unregistered).setLineage(node.lineage).build()));
    assertEquals(node.getInfo(), cluster.getMember(node).getInfo());
    assertEquals(List.of(), deadNodeIds);
  }

  @Test
  void heartbeatIntervalGrowsWithTheNodeCount() {
    long smallIntervalMillis = cluster.getLeader().membership().getDetector().getIntervalMillis();
    IntStream.range(0, 990).forEach(index -> cluster.addComputeNode());
    cluster.loop.runFor(3_000);
    long intervalMillis = cluster.getLeader().membership().getDetector().getIntervalMillis();
    assertTrue(intervalMillis > smallIntervalMillis);
    int nodeCount = cluster.storageNodes.size() + cluster.computeNodes.size();
    assertEquals(600, nodeCount * 1_000.0 / (double) intervalMillis, 1, "heartbeats per second");
    assertEquals(996, cluster.getLeader().membership().getLiveComputeNodes().size());
  }
}

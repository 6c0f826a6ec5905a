package io.kelvin.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.coordinator.membership.Node;
import io.kelvin.core.ErrorCode;
import io.kelvin.fakes.KnownBugs;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.ClusterState;
import io.kelvin.protocol.proto.GetMembersRequest;
import io.kelvin.protocol.proto.GetMembersResponse;
import io.kelvin.protocol.proto.HeartbeatRequest;
import io.kelvin.protocol.proto.NodeInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LivenessTest {
  private static final long RETRANSMISSION_MILLIS = 400;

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

  /** The longest pauses end last, so the median of the heartbeats that have arrived is too low. */
  @Test
  void unevenStarvationKillsNoNode() {
    List<FakeNode> nodes = new ArrayList<>(cluster.storageNodes);
    nodes.addAll(cluster.computeNodes);
    nodes.subList(0, 5).forEach(node -> node.heartbeatDelayMillis = 3_000);
    nodes.subList(5, 7).forEach(node -> node.heartbeatDelayMillis = 9_000);
    nodes.subList(7, 10).forEach(node -> node.heartbeatDelayMillis = 20_000);
    cluster.loop.runFor(100_000);
    assertEquals(List.of(), deadNodeIds);
  }

  @Test
  void suddenStarvationKillsNoNode() {
    cluster.storageNodes.forEach(node -> node.heartbeatDelayMillis = 20_000);
    cluster.computeNodes.forEach(node -> node.heartbeatDelayMillis = 20_000);
    cluster.loop.runFor(100_000);
    assertEquals(deadNodeIds.stream().distinct().toList(), deadNodeIds, "no node dies twice");
    KnownBugs.expectFailure(
        "K41", !deadNodeIds.isEmpty(), "running nodes were declared dead: " + deadNodeIds);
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

  /** The loss begins with a heartbeat that one retransmission delays. */
  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void lossyStorageLinksCauseNoDeathOrResignation(int lossyNodeCount) {
    AtomicInteger resignationCount = new AtomicInteger();
    cluster.raft.resignationHandler = resignationCount::incrementAndGet;
    List<FakeNode> nodes = cluster.storageNodes.subList(0, lossyNodeCount);
    List<String> addresses = nodes.stream().map(node -> node.getInfo().getAddress()).toList();
    cluster.network.responseDelayMillis =
        call -> addresses.contains(call.to()) ? drawRetransmissionMillis() : 1;
    nodes.forEach(node -> node.heartbeatDelayMillis = RETRANSMISSION_MILLIS);
    for (int step = 0; step < 600; step++) {
      cluster.loop.runFor(1_000);
      nodes.forEach(node -> node.heartbeatDelayMillis = drawRetransmissionMillis());
    }
    assertEquals(List.of(), deadNodeIds);
    assertEquals(0, resignationCount.get());

    assertTrue(lossyNodeCount < 4 || getClusterState().getStorageLatenessMillis() > 1_000);

    nodes.getFirst().kill();
    cluster.loop.runUntil(() -> !deadNodeIds.isEmpty(), 14_500);
  }

  /** Each of up to three consecutive losses doubles TCP's timeout. */
  private long drawRetransmissionMillis() {
    int lossCount = 0;
    while (lossCount < 3 && cluster.random.nextDouble() < 0.4) {
      lossCount++;
    }
    return RETRANSMISSION_MILLIS * ((1L << lossCount) - 1);
  }

  @Test
  void driversLearnTheLatenessOfThreeNodesButNotOfTwo() {
    cluster.computeNodes.subList(0, 2).forEach(node -> node.heartbeatDelayMillis = 1_000);
    cluster.loop.runFor(3_000);
    assertEquals(0, getClusterState().getMaxLatenessMillis());
    cluster.computeNodes.get(2).heartbeatDelayMillis = 1_000;
    cluster.loop.runFor(3_000);
    assertEquals(2_000, getClusterState().getMaxLatenessMillis(), 100);
    cluster.computeNodes.forEach(node -> node.heartbeatDelayMillis = 0);
    cluster.loop.runFor(25_000);
    assertEquals(0, getClusterState().getMaxLatenessMillis());
  }

  @Test
  void assumedLatenessGrowsWithTheNodeCount() {
    IntStream.range(0, 122).forEach(_ -> cluster.addComputeNode());
    cluster.loop.runFor(1_000);
    assertEquals(1_000, getClusterState().getMaxLatenessMillis());
  }

  private ClusterState getClusterState() {
    return cluster
        .await(
            cluster.callLeader(LeaderMethods.GET_MEMBERS, GetMembersRequest.getDefaultInstance()))
        .getState();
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

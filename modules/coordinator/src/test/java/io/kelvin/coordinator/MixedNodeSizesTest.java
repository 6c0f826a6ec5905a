package io.kelvin.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.ErrorCode;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.RecoverSliceRequest;
import io.kelvin.protocol.proto.RecoverSliceResponse;
import io.kelvin.protocol.proto.ReserveMemoryRequest;
import io.kelvin.protocol.proto.Retention;
import io.kelvin.protocol.proto.RetentionPeriod;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A planned query that fits on one compute node of eleven. */
class MixedNodeSizesTest {
  private final TestCluster cluster = new TestCluster(3, 11);
  private final FakeNode largeNode = cluster.computeNodes.getLast();
  private final List<FakeNode> smallNodes = cluster.computeNodes.subList(0, 10);
  private TestQuery query;

  @BeforeEach
  void submitQuery() {
    cluster.ingestTiles(1);
    largeNode.kill();
    largeNode.setMemoryBudgetBytes(4 * FakeNode.MEMORY_BYTES);
    largeNode.start();
    cluster.loop.runFor(5_000);
    query = TestQuery.submit(cluster, "ada");
  }

  @Test
  void driverReturnsToTheLargeNodeAfterEachRestart() {
    // A query that was being planned at each crash would be a suspect; see CrashSuspectsTest.
    cluster.computeNodes.forEach(node -> node.arePlansQueued = true);
    smallNodes.forEach(node -> node.needsLargerNode = true);
    for (int restartCount = 0; restartCount < 12; restartCount++) {
      largeNode.kill();
      cluster.loop.runFor(12_000);
      largeNode.start();
      cluster.loop.runUntil(() -> largeNode.drivers.containsKey(query.id), 1_000);
    }
    assertEquals("", query.getRecord().getErrorMessage());
  }

  @Test
  void queryFailsNamingTheLargeNodeIfThatStaysDead() {
    smallNodes.forEach(node -> node.needsLargerNode = true);
    largeNode.kill();
    assertQueryFailsNamingTheLargeNode();
  }

  @Test
  void readerWaitsForTheLargeNodeToRecomputeItsSlice() {
    FakeNode holder = cluster.storageNodes.getFirst();
    cluster.await(query.finish(1, query.writeSlice(0, holder)));
    RecoverSliceRequest request =
        RecoverSliceRequest.newBuilder().setBlob(holder.results.iterator().next()).build();
    smallNodes.forEach(node -> node.needsLargerNode = true);
    largeNode.kill();
    holder.kill();
    for (int requestCount = 0; requestCount < 40; requestCount++) {
      cluster.loop.runFor(1_000);
      cluster.await(cluster.callLeader(LeaderMethods.RECOVER_SLICE, request));
    }
    largeNode.start();
    cluster.loop.runUntil(() -> largeNode.drivers.containsKey(query.id), 10_000);
    assertTrue(query.getStatus().isRecomputing());
  }

  @Test
  void readerDoesNotWaitForeverForTheLargeNode() {
    FakeNode holder = cluster.storageNodes.getFirst();
    cluster.await(query.finish(1, query.writeSlice(0, holder)));
    RecoverSliceRequest request =
        RecoverSliceRequest.newBuilder().setBlob(holder.results.iterator().next()).build();
    smallNodes.forEach(node -> node.needsLargerNode = true);
    cluster.await(cluster.getLeader().membership().setDraining(cluster.getMember(largeNode), true));
    holder.kill();
    cluster.await(
        cluster
            .getLeader()
            .term()
            .submit(
                Command.newBuilder()
                    .setUpdateRetention(
                        Retention.newBuilder()
                            .setResults(RetentionPeriod.newBuilder().setMillis(3_600_000)))));
    long startMillis = cluster.loop.getMillis();
    CompletableFuture<RecoverSliceResponse> reply;
    do {
      reply = cluster.callLeader(LeaderMethods.RECOVER_SLICE, request);
      cluster.loop.runFor(1_100);
    } while (!reply.isCompletedExceptionally() && cluster.loop.getMillis() < startMillis + 700_000);
    String message = cluster.awaitFailure(ErrorCode.DATA_UNAVAILABLE, reply);
    assertTrue(message.contains(largeNode.id), message);
    assertTrue(cluster.loop.getMillis() > startMillis + 600_000);

    cluster.await(
        cluster.getLeader().membership().setDraining(cluster.getMember(largeNode), false));
    cluster.await(cluster.callLeader(LeaderMethods.RECOVER_SLICE, request));
    cluster.loop.runUntil(() -> largeNode.drivers.containsKey(query.id), 30_000);
  }

  @Test
  void statusNamesTheDrainingNodeThatARecomputationWaitsFor() {
    FakeNode holder = cluster.storageNodes.getFirst();
    cluster.await(query.finish(1, query.writeSlice(0, holder)));
    RecoverSliceRequest request =
        RecoverSliceRequest.newBuilder().setBlob(holder.results.iterator().next()).build();
    smallNodes.forEach(node -> node.needsLargerNode = true);
    cluster.await(cluster.getLeader().membership().setDraining(cluster.getMember(largeNode), true));
    holder.kill();
    for (int requestCount = 0; requestCount < 60; requestCount++) {
      cluster.loop.runFor(1_000);
      cluster.await(cluster.callLeader(LeaderMethods.RECOVER_SLICE, request));
      String reason = query.getStatus().waitReason();
      assertTrue(requestCount < 20 || reason.contains(largeNode.id), reason);
    }
    cluster.await(
        cluster.getLeader().membership().setDraining(cluster.getMember(largeNode), false));
    cluster.await(cluster.callLeader(LeaderMethods.RECOVER_SLICE, request));
    cluster.loop.runUntil(() -> largeNode.drivers.containsKey(query.id), 10_000);
    assertEquals("", query.getStatus().waitReason());
  }

  @Test
  void reservationWaitsForTheLargeNodeToRestart() {
    for (int restartCount = 0; restartCount < 3; restartCount++) {
      largeNode.kill();
      cluster.loop.runFor(5_000);
      assertEquals(List.of(), reserveLargeSlice(1));
      cluster.loop.runFor(8_000);
      largeNode.start();
      cluster.loop.runFor(1_000);
      assertEquals(List.of(largeNode.getInfo()), reserveLargeSlice(1));
    }
  }

  @Test
  void reservationFailsItsQueryIfTheLargeNodeStaysDead() {
    largeNode.kill();
    cluster.loop.runFor(5_000);
    assertEquals(List.of(), reserveLargeSlice(1));
    assertQueryFailsNamingTheLargeNode();
  }

  @Test
  void forcedStrategyRecoversOnTheNodesThatHoldASlice() {
    assertEquals(List.of(largeNode.getInfo()), reserveLargeSlice(0));
  }

  private void assertQueryFailsNamingTheLargeNode() {
    cluster.loop.runUntil(() -> !query.getRecord().getErrorCode().isEmpty(), 20_000);
    assertEquals("insufficient_nodes", query.getRecord().getErrorCode());
    assertTrue(query.getRecord().getErrorMessage().contains(largeNode.id));
  }

  /** Returns the granted nodes. A {@code nodeCount} of 0 is that of a forced strategy. */
  private List<NodeInfo> reserveLargeSlice(int nodeCount) {
    ReserveMemoryRequest request =
        ReserveMemoryRequest.newBuilder()
            .setQueryId(query.id)
            .setEpoch(query.getRecord().getEpoch())
            .setNodeCount(nodeCount)
            .setBytesPerNode(FakeNode.MEMORY_BYTES)
            .setFloorBytesPerNode(FakeNode.MEMORY_BYTES)
            .build();
    return cluster.await(cluster.callLeader(LeaderMethods.RESERVE_MEMORY, request)).getNodesList();
  }
}

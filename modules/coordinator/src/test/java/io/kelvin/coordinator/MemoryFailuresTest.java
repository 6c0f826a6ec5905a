package io.kelvin.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.ReportProgressRequest;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A query that makes compute nodes exit ends after the second exit. */
class MemoryFailuresTest {
  private final TestCluster cluster = new TestCluster(3, 3);
  private TestQuery query;
  private List<FakeNode> executors;

  @BeforeEach
  void submitQuery() {
    cluster.ingestTiles(1);
    query = TestQuery.submit(cluster, "ada");
    executors =
        cluster.computeNodes.stream().filter(node -> !node.equals(query.getDriverNode())).toList();
  }

  @Test
  void restartedNodeWithAnEqualProcessIdCountsAgain() {
    FakeNode node = executors.getFirst();
    for (int exitCount = 0; exitCount < 2; exitCount++) {
      node.reservations.put(query.id, 1L);
      cluster.loop.runFor(1_000);
      exitOutOfMemory(node);
    }
    assertEquals("refused", query.getRecord().getErrorCode());
  }

  @Test
  void executorThatExitsBeforeItsNextHeartbeatCounts() {
    for (FakeNode node : executors) {
      ReportProgressRequest report =
          ReportProgressRequest.newBuilder()
              .setQueryId(query.id)
              .setEpoch(1)
              .addJoinedNodeIds(node.id)
              .build();
      cluster.await(cluster.callLeader(LeaderMethods.REPORT_PROGRESS, report));
      exitOutOfMemory(node);
    }
    assertEquals("refused", query.getRecord().getErrorCode());
  }

  @Test
  void uncaughtErrorsOnTwoNodesFailTheQuery() {
    cluster.await(query.reserveMemory());
    for (FakeNode node : executors) {
      assertEquals("", query.getRecord().getErrorCode());
      cluster.await(cluster.callLeader(LeaderMethods.REPORT_UNCAUGHT_ERROR, node.getInfo()));
      cluster.loop.runFor(100);
    }
    assertEquals("internal", query.getRecord().getErrorCode());
  }

  @Test
  void uncaughtErrorsOfOneNodeFailTheQueryOnlyIfNoOtherNodeIsLive() {
    FakeNode node = executors.getFirst();
    for (int exitCount = 0; exitCount < 3; exitCount++) {
      exitAfterUncaughtError(node);
    }
    assertEquals("", query.getRecord().getErrorCode());
    cluster.computeNodes.stream().filter(other -> !other.equals(node)).forEach(FakeNode::kill);
    cluster.loop.runFor(20_000);
    exitAfterUncaughtError(node);
    assertEquals("internal", query.getRecord().getErrorCode());
  }

  @Test
  void recomputationThatMadeNodesExitIsNotRepeatedWithoutAReader() {
    FakeNode holder = cluster.storageNodes.getFirst();
    cluster.await(query.finish(1, query.writeSlice(0, holder)));
    holder.kill();
    cluster.loop.runUntil(() -> query.getStatus().isRecomputing(), 30_000);
    for (int exitCount = 0; exitCount < 2; exitCount++) {
      cluster.loop.runFor(1_000);
      exitOutOfMemory(query.getDriverNode());
    }
    cluster.loop.runFor(20_000);
    assertFalse(query.getRecord().getIsReleased());
    assertFalse(query.getStatus().isRecomputing());
  }

  @Test
  void verdictDuringTheReplacementOfTheDriverEndsTheQuery() {
    executors.forEach(node -> node.reservations.put(query.id, 1L));
    cluster.loop.runFor(1_000);
    cluster.raft.commitDelayMillis = () -> 500;
    AtomicBoolean isReplacing = new AtomicBoolean();
    cluster.raft.addSubmitListener(command -> isReplacing.set(command.hasAssignDriver()));
    query.getDriverNode().areDriversStalled = true;
    cluster.loop.runUntil(isReplacing::get, 5_000);
    for (FakeNode node : executors) {
      cluster.await(cluster.callLeader(LeaderMethods.REPORT_OUT_OF_MEMORY, node.getInfo()));
    }
    cluster.loop.runFor(2_000);
    assertEquals("refused", query.getRecord().getErrorCode());
  }

  private void exitAfterUncaughtError(FakeNode node) {
    node.reservations.put(query.id, 1L);
    cluster.loop.runFor(1_000);
    cluster.await(cluster.callLeader(LeaderMethods.REPORT_UNCAUGHT_ERROR, node.getInfo()));
    cluster.loop.runFor(100);
    node.start();
  }

  private void exitOutOfMemory(FakeNode node) {
    cluster.await(cluster.callLeader(LeaderMethods.REPORT_OUT_OF_MEMORY, node.getInfo()));
    cluster.loop.runFor(100);
    node.start();
  }
}

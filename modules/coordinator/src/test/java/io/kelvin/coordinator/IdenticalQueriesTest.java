package io.kelvin.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.coordinator.query.QueryStatus;
import io.kelvin.core.QueryParser;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.QueryIds;
import io.kelvin.protocol.proto.AwaitIdenticalQueryRequest;
import io.kelvin.protocol.proto.AwaitIdenticalQueryResponse;
import io.kelvin.protocol.proto.FinishQueryRequest;
import io.kelvin.protocol.proto.ReportProgressRequest;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class IdenticalQueriesTest {
  private final TestCluster cluster = new TestCluster(2, 2);
  private TestQuery first;

  @BeforeEach
  void submitFirstQuery() {
    cluster.ingestTiles(1);
    first = TestQuery.submit(cluster, "ada");
  }

  @Test
  void onlyTheSameJsonValueIsIdentical() {
    assertFalse(hasIdenticalQuery(first));
    assertTrue(hasIdenticalQuery(submitVariant("[0, 0, 16, 8]", "[0.0,0,16,8]")));
    assertFalse(hasIdenticalQuery(submitVariant("\"max\"", "\"min\"")));
    assertFalse(hasIdenticalQuery(submitVariant("\"bbox\"", "\"snapshot_version\": 1, \"bbox\"")));
  }

  @Test
  void waitEndsWithTheEarlierQuery() {
    TestQuery second = TestQuery.submit(cluster, "bo");
    assertWaitsFor(second, first);
    CompletableFuture<AwaitIdenticalQueryResponse> wait = callAwait(second);
    cluster.await(first.finish(1, first.writeSlice(0), first.writeSlice(1)));
    cluster.loop.runUntil(wait::isDone, 10);
    assertFalse(wait.join().getIsWaiting());
    assertEquals(null, second.getStatus().queue());
  }

  @Test
  void nextQueryReplacesACancelledOneAndCancelsNoOther() {
    TestQuery second = TestQuery.submit(cluster, "bo");
    TestQuery third = TestQuery.submit(cluster, "cy");
    TestQuery fourth = TestQuery.submit(cluster, "cy");
    assertWaitsFor(third, first);
    cluster.await(cluster.getLeader().queries().cancelQuery(first.id));
    assertFalse(isWaiting(second));
    assertWaitsFor(third, second);
    cluster.await(cluster.getLeader().queries().cancelQuery(fourth.id));
    assertEquals(QueryStatus.State.QUEUED, second.getStatus().state());
    assertWaitsFor(third, second);
  }

  @Test
  void allQueriesStartAfterAFailure() {
    TestQuery second = TestQuery.submit(cluster, "ada");
    TestQuery third = TestQuery.submit(cluster, "ada");
    FinishQueryRequest.Builder failure =
        FinishQueryRequest.newBuilder().setQueryId(first.id).setEpoch(1).setErrorCode("internal");
    cluster.await(cluster.callLeader(LeaderMethods.FINISH_QUERY, failure.build()));
    assertFalse(isWaiting(second));
    assertFalse(isWaiting(third));
  }

  @Test
  void queryDoesNotInheritTheQueuePositionOfAnotherUser() {
    cluster.await(submitVariant("\"max\"", "\"min\"").reserveMemory());
    TestQuery own = TestQuery.submit(cluster, "ada");
    TestQuery foreign = TestQuery.submit(cluster, "bo");
    first.reserveMemory();
    cluster.loop.runFor(10);
    assertFalse(isWaiting(foreign));
    assertWaitsFor(own, first);
  }

  @Test
  void queryDoesNotInheritAnotherUsersWaitForPlanMemory() {
    TestQuery foreign = TestQuery.submit(cluster, "bo");
    assertWaitsFor(foreign, first);
    first.getDriverNode().areDriversStalled = true;
    ReportProgressRequest.Builder report =
        ReportProgressRequest.newBuilder().setQueryId(first.id).setEpoch(1).setPlanQueuePosition(3);
    cluster.await(cluster.callLeader(LeaderMethods.REPORT_PROGRESS, report.build()));
    assertFalse(isWaiting(foreign));
  }

  @Test
  void electionEndsTheWait() {
    TestQuery second = TestQuery.submit(cluster, "ada");
    assertWaitsFor(second, first);
    cluster.electLeader(1);
    assertFalse(isWaiting(second));
  }

  private TestQuery submitVariant(String target, String replacement) {
    return TestQuery.submit(
        cluster, "ada", QueryParser.parse(TestCluster.QUERY_JSON.replace(target, replacement)));
  }

  private static boolean hasIdenticalQuery(TestQuery query) {
    return query.getDriverNode().drivers.get(query.id).getHasIdenticalQuery();
  }

  private CompletableFuture<AwaitIdenticalQueryResponse> callAwait(TestQuery query) {
    return cluster.callLeader(
        LeaderMethods.AWAIT_IDENTICAL_QUERY,
        AwaitIdenticalQueryRequest.newBuilder().setQueryId(query.id).build());
  }

  private boolean isWaiting(TestQuery query) {
    return cluster.await(callAwait(query)).getIsWaiting();
  }

  private void assertWaitsFor(TestQuery query, TestQuery earlier) {
    assertTrue(isWaiting(query));
    assertEquals(
        "waiting for the identical query " + QueryIds.format(earlier.id),
        query.getStatus().queue().reason());
  }
}

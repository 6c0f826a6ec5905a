package io.kelvin.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.coordinator.query.QueryStatus;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.fakes.KnownBugs;
import io.kelvin.protocol.CoordinatorMemory.Share;
import io.kelvin.protocol.proto.SliceResult;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The heap for the slices of queries that have already been accepted. */
class SliceBudgetTest {
  private static final int MAX_SLICE_COUNT =
      (int) (TestCluster.MEMORY.getBytes(Share.SLICES) / 300);
  private static final int LARGE_SLICE_COUNT = MAX_SLICE_COUNT * 2 / 3;

  private final TestCluster cluster = new TestCluster(2, 1);
  private TestQuery first;
  private TestQuery second;

  @BeforeEach
  void submitQueries() {
    cluster.ingestTiles(1);
    first = submitQuery(LARGE_SLICE_COUNT);
    second = submitQuery(LARGE_SLICE_COUNT);
  }

  @Test
  void queryWaitsUntilAResultIsReleasedAndSmallerOnesRun() {
    assertTrue(tryReserveMemory(first));
    assertWaitsForSlices(second);
    finishQuery(first);
    assertWaitsForSlices(second);

    TestQuery small = submitQuery(2);
    assertTrue(tryReserveMemory(small));
    finishQuery(small);

    cluster.await(cluster.getLeader().queries().cancelQuery(first.id));
    assertTrue(tryReserveMemory(second));
    assertEquals(QueryStatus.State.RUNNING, second.getStatus().state());
  }

  @Test
  void checkpointedReservationSurvivesAnElectionAndCountsOnce() {
    assertTrue(tryReserveMemory(first));
    cluster.await(first.reportSlices(1, createSlices(first, MAX_SLICE_COUNT / 4)));
    cluster.loop.runUntil(() -> first.getRecord().getSlicesCount() > 0, 3_000);
    cluster.electLeader(1);
    assertWaitsForSlices(second);
    String reason = Objects.requireNonNull(second.getStatus().queue()).reason();
    assertTrue(reason.contains("have " + LARGE_SLICE_COUNT + " of"), reason);
    assertTrue(tryReserveMemory(first));
  }

  @Test
  void waitingQueryIsRefusedAfterTheTimeout() {
    assertTrue(tryReserveMemory(first));
    long startMillis = cluster.loop.getMillis();
    KelvinException error =
        assertThrows(
            KelvinException.class,
            () -> IntStream.range(0, 1_000).forEach(_ -> assertWaitsForSlices(second)));
    assertTrue(cluster.loop.getMillis() - startMillis >= 300_000);
    assertEquals(ErrorCode.REFUSED, error.getCode());
    assertTrue(error.getMessage().contains("submit again"), error.getMessage());
  }

  @Test
  void onlyAQueryThatExceedsTheWholeShareIsRefusedAtOnce() {
    first.plannedSliceCount = MAX_SLICE_COUNT + 1;
    KelvinException error = assertThrows(KelvinException.class, () -> tryReserveMemory(first));
    assertEquals(ErrorCode.REFUSED, error.getCode());
    second.plannedSliceCount = MAX_SLICE_COUNT;
    assertTrue(tryReserveMemory(second));
  }

  @Test
  void resultsOfOneUserLeaveATenthForUsersWhoHaveLess() {
    fillShareWithResult();
    second.plannedSliceCount = 2;
    assertWaitsForSlices(second);

    TestQuery small = submitQuery("bob", MAX_SLICE_COUNT / 20);
    assertTrue(tryReserveMemory(small));
    TestQuery beyondOwnTenth = submitQuery("bob", MAX_SLICE_COUNT / 20);
    assertWaitsForSlices(beyondOwnTenth);
    finishQuery(small);
    assertWaitsForSlices(beyondOwnTenth);
    assertWaitsForSlices(submitQuery("eve", MAX_SLICE_COUNT / 15));
  }

  @Test
  void resultsOfOneUserDoNotBlockALargeQueryOfAnother() {
    fillShareWithResult();
    KnownBugs.expectFailure(
        "K1243",
        !tryReserveMemory(submitQuery("bob", MAX_SLICE_COUNT / 5)),
        "a query of over a tenth of the slices waits for another user's retained result");
  }

  private void fillShareWithResult() {
    first.plannedSliceCount = MAX_SLICE_COUNT;
    assertTrue(tryReserveMemory(first));
    finishQuery(first);
  }

  private TestQuery submitQuery(int sliceCount) {
    return submitQuery("ada", sliceCount);
  }

  private TestQuery submitQuery(String user, int sliceCount) {
    TestQuery query = TestQuery.submit(cluster, user);
    query.plannedSliceCount = sliceCount;
    return query;
  }

  private boolean tryReserveMemory(TestQuery query) {
    return cluster.await(query.reserveMemory()).getNodesCount() > 0;
  }

  private void assertWaitsForSlices(TestQuery query) {
    assertEquals(0, cluster.await(query.reserveMemory()).getNodesCount());
    assertEquals(QueryStatus.State.QUEUED, query.getStatus().state());
    String reason = Objects.requireNonNull(query.getStatus().queue()).reason();
    assertTrue(reason.startsWith("waiting for results to be released"), reason);
  }

  private void finishQuery(TestQuery query) {
    cluster.await(query.finish(1, createSlices(query, query.plannedSliceCount)));
  }

  private static SliceResult[] createSlices(TestQuery query, int sliceCount) {
    return IntStream.range(0, sliceCount).mapToObj(query::writeSlice).toArray(SliceResult[]::new);
  }
}

package io.kelvin.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.query.QueryStatus;
import io.kelvin.coordinator.term.AbsenceTimeouts;
import io.kelvin.coordinator.term.CompactionOptions;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.core.Query;
import io.kelvin.core.QueryParser;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.BlobId;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.protocol.proto.QueryRecord;
import io.kelvin.protocol.proto.ReportProgressRequest;
import io.kelvin.protocol.proto.ReserveMemoryResponse;
import io.kelvin.protocol.proto.SliceResult;
import io.kelvin.protocol.proto.StartDriverRequest;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class QueryLifecycleTest {
  private final TestCluster cluster = new TestCluster(3, 3);
  private final FakeNode storage = cluster.storageNodes.getFirst();
  private final FakeNode compute = cluster.computeNodes.getLast();
  private TestQuery query;

  @BeforeEach
  void submitQuery() {
    cluster.ingestTiles(3);
    query = TestQuery.submit(cluster, "ada");
  }

  @Test
  void queryIsQueuedUntilItsGrantAndGetsMemoryBeforeItsPredecessorCommits() {
    assertEquals(3, query.getDriverNode().drivers.get(query.id).getSpec().getSnapshotVersion());
    assertEquals(QueryStatus.State.QUEUED, query.getStatus().state());
    cluster.await(query.reserveMemory());
    assertEquals(QueryStatus.State.RUNNING, query.getStatus().state());

    TestQuery next = TestQuery.submit(cluster, "ada");
    assertNotEquals(query.getDriverNode(), next.getDriverNode());
    CompletableFuture<ReserveMemoryResponse> grant = next.reserveMemory();
    cluster.loop.runFor(500);
    assertEquals(1, next.getStatus().queue().position());
    CompletableFuture<Empty> finish = query.finish(1);
    assertEquals(3, cluster.await(grant).getNodesCount());
    assertFalse(finish.isDone());
    cluster.await(finish);
    assertEquals(QueryStatus.State.SUCCEEDED, query.getStatus().state());
  }

  @Test
  void burstSpreadsItsDriversBeforeAnyQueryHasCommitted() {
    TestCluster large = new TestCluster(3, 12);
    large.ingestTiles(1);
    Query parsed = QueryParser.parse(TestCluster.QUERY_JSON);
    List<CompletableFuture<QueryRecord>> submissions =
        IntStream.range(0, 12)
            .mapToObj(
                index -> large.getLeader().queries().submitQuery(parsed, "ada", "key-" + index))
            .toList();
    assertTrue(submissions.stream().noneMatch(CompletableFuture::isDone));
    assertEquals(
        12,
        submissions.stream()
            .map(submission -> large.await(submission).getDriver().getNodeId())
            .distinct()
            .count());
  }

  @Test
  void silentDriverIsReplacedWithItsSlicesAndFenced() {
    SliceResult slice = query.writeSlice(0, compute, storage);
    cluster.await(query.reportSlices(1, slice));
    FakeNode first = query.getDriverNode();
    first.areDriversStalled = true;
    cluster.loop.runUntil(() -> query.getRecord().getEpoch() == 2, 2_200);
    cluster.loop.runFor(10);
    assertNotEquals(first, query.getDriverNode());
    assertEquals(Map.of(), first.drivers);
    assertEquals(
        List.of(slice), query.getDriverNode().drivers.get(query.id).getFinishedSlicesList());
    cluster.awaitFailure(ErrorCode.FENCED, query.reportSlices(1));
    cluster.awaitFailure(ErrorCode.FENCED, query.finish(1));
    cluster.await(query.finish(2, slice));
  }

  @Test
  void driverMovesToTheLargestNodeAfterTwoFailures() {
    TestCluster mixed = new TestCluster(3, 40);
    mixed.ingestTiles(1);
    mixed.computeNodes.forEach(node -> node.areDriversStalled = true);
    FakeNode largest = mixed.computeNodes.getLast();
    largest.areDriversStalled = false;
    largest.kill();
    largest.setMemoryBudgetBytes(4 * FakeNode.MEMORY_BYTES);
    largest.start();
    mixed.loop.runFor(5_000);
    TestQuery next = TestQuery.submit(mixed, "ada");
    mixed.loop.runUntil(() -> largest.drivers.containsKey(next.id), 8_000);
    assertEquals(3, next.getRecord().getEpoch());
  }

  @Test
  void driverOnARestartedNodeIsReplacedWithoutWaitingForSilence() {
    query.getDriverNode().start();
    cluster.loop.runUntil(() -> query.getRecord().getEpoch() == 2, 200);
  }

  @Test
  void driverThatCannotStartIsReplacedAtOnce() {
    cluster.computeNodes.stream().filter(node -> node.drivers.isEmpty()).forEach(FakeNode::kill);
    TestQuery next = TestQuery.submit(cluster, "ada");
    cluster.loop.runUntil(() -> next.getDriverNode().drivers.containsKey(next.id), 50);
  }

  @Test
  void queryOutlivesTheSimultaneousLossOfManyNodes() {
    TestCluster large = new TestCluster(3, 100);
    large.ingestTiles(1);
    FakeNode survivor = large.computeNodes.getLast();
    large.computeNodes.stream().filter(node -> !node.equals(survivor)).forEach(FakeNode::kill);
    TestQuery next = TestQuery.submit(large, "ada");
    large.loop.runUntil(() -> survivor.drivers.containsKey(next.id), 5_000);
  }

  @Test
  void queryOutlivesARollingRestartInTheOrderOfIds() {
    TestCluster large = new TestCluster(3, 24);
    large.ingestTiles(1);
    TestQuery next = TestQuery.submit(large, "ada");
    for (Node member : List.copyOf(large.getLeader().membership().getNodes())) {
      if (!member.isStorage()) {
        large.getNode(member.getId()).start();
        large.loop.runFor(5_000);
      }
    }
    assertEquals("", next.getRecord().getErrorMessage());
  }

  @Test
  void newLeaderKeepsTheDriverAndItsReservations() {
    cluster.await(query.reserveMemory());
    cluster.electLeader(1);
    TestQuery next = TestQuery.submit(cluster, "ada");
    assertEquals(0, cluster.await(next.reserveMemory()).getNodesCount());
    cluster.loop.runFor(10_000);
    assertEquals(1, query.getRecord().getEpoch());
    assertEquals(QueryStatus.State.RUNNING, query.getStatus().state());
    assertTrue(cluster.await(query.reportSlices(1)).getNeedsFullReport());
  }

  @Test
  void newLeaderGrantsMemoryBeforeAFewSilentNodesHaveTimedOut() {
    TestCluster large = new TestCluster(3, 20);
    large.ingestTiles(1);
    FakeNode lost = large.computeNodes.getLast();
    lost.kill();
    large.electLeader(1);
    CompletableFuture<ReserveMemoryResponse> grant = TestQuery.submit(large, "ada").reserveMemory();
    assertEquals(19, large.await(grant).getNodesCount());
    assertEquals(Node.State.PRESUMED_LIVE, large.getState(lost));
  }

  @Test
  void checkpointOutlivesTheLeaderAndTheDriver() {
    cluster.await(query.reserveMemory());
    SliceResult slice = query.writeSlice(0, compute, storage);
    cluster.await(query.reportSlices(1, slice));
    cluster.loop.runFor(2_100);
    query.getDriverNode().kill();
    cluster.electLeader(2);
    cluster.loop.runUntil(() -> query.getDriverNode().drivers.containsKey(query.id), 4_000);
    StartDriverRequest start = query.getDriverNode().drivers.get(query.id);
    assertEquals(query.shape, start.getShape());
    assertEquals(List.of(slice), start.getFinishedSlicesList());
  }

  @Test
  void queryFailsNamingTheNodesWhenNoComputeNodeRemains() {
    cluster.computeNodes.forEach(FakeNode::kill);
    cluster.loop.runUntil(() -> query.getStatus().state() == QueryStatus.State.FAILED, 35_000);
    assertEquals("insufficient_nodes", query.getRecord().getErrorCode());
    assertTrue(query.getRecord().getErrorMessage().contains("compute-0, compute-1, compute-2"));
  }

  @Test
  void queryWaitsForAComputeNodeThatWarmsUp() {
    cluster.computeNodes.forEach(FakeNode::kill);
    cluster.loop.runFor(5_000);
    compute.isWarmingUp = true;
    compute.start();
    cluster.loop.runFor(60_000);
    assertTrue(compute.drivers.isEmpty());
    compute.isWarmingUp = false;
    cluster.loop.runUntil(() -> compute.drivers.containsKey(query.id), 2_000);
  }

  @Test
  void queryWaitsForAComputeNodeThatIsRestartedDuringItsWarmUp() {
    cluster.computeNodes.forEach(FakeNode::kill);
    compute.isWarmingUp = true;
    for (int startCount = 0; startCount < 3; startCount++) {
      compute.start();
      cluster.loop.runFor(20_000);
    }
    assertEquals("", query.getRecord().getErrorCode());
    compute.isWarmingUp = false;
    cluster.loop.runUntil(() -> compute.drivers.containsKey(query.id), 2_000);
  }

  @Test
  void nodeThatReachesNoStorageNodeGetsNoDriverAndNoGrant() {
    compute.isStorageUnreachable = true;
    assertNodeGetsNoDriverAndNoGrant();
  }

  @Test
  void nodeWithASlowLinkGetsNoDriverAndNoGrant() {
    compute.isStorageLinkSlow = true;
    assertNodeGetsNoDriverAndNoGrant();
  }

  @Test
  void soleComputeNodeProbesNoStorageNode() {
    cluster.loop.runUntil(() -> compute.probeAddressCount > 0, 2_000);
    cluster.computeNodes.stream().filter(node -> node != compute).forEach(FakeNode::kill);
    cluster.loop.runUntil(() -> compute.probeAddressCount == 0, 10_000);
  }

  private void assertNodeGetsNoDriverAndNoGrant() {
    cluster.loop.runFor(1_000);
    assertEquals(2, cluster.await(query.reserveMemory()).getNodesCount());
    for (int queryCount = 0; queryCount < 6; queryCount++) {
      assertNotEquals(compute, TestQuery.submit(cluster, "ada").getDriverNode());
    }
  }

  @Test
  void nodesAreGrantedIfMostReachNoStorageNode() {
    cluster.computeNodes.stream().skip(1).forEach(node -> node.isStorageUnreachable = true);
    cluster.loop.runFor(1_000);
    assertEquals(3, cluster.await(query.reserveMemory()).getNodesCount());
  }

  @Test
  void queryFailsIfTheOnlyComputeNodeDiesInEachWarmUp() {
    cluster.computeNodes.forEach(FakeNode::kill);
    compute.isWarmingUp = true;
    for (int restartCount = 0; restartCount < 10; restartCount++) {
      compute.start();
      cluster.loop.runFor(5_000);
    }
    assertEquals("insufficient_nodes", query.getRecord().getErrorCode());
  }

  @Test
  void queryOutlivesAnyNumberOfCrashedDrivers() {
    // A query that was being planned at each crash would be a suspect; see CrashSuspectsTest.
    cluster.computeNodes.forEach(node -> node.arePlansQueued = true);
    for (int crashCount = 0; crashCount < 30; crashCount++) {
      FakeNode driver = query.getDriverNode();
      driver.kill();
      cluster.loop.runUntil(() -> !query.getDriverNode().equals(driver), 5_000);
      driver.start();
      cluster.loop.runFor(500);
    }
    assertEquals(31, query.getRecord().getEpoch());
    assertEquals("", query.getRecord().getErrorMessage());
  }

  @Test
  void queryThatExhaustsTwoNodesFailsAndTheirEarlierQueryDoesNot() {
    cluster.await(query.reserveMemory());
    cluster.loop.runFor(1_000);
    TestQuery cause = TestQuery.submit(cluster, "bo");
    FakeNode first = cause.getDriverNode();
    reportOutOfMemory(first);
    reportOutOfMemory(first);
    first.kill();
    cluster.loop.runUntil(() -> cause.getRecord().getEpoch() == 2, 5_000);
    assertEquals("", cause.getRecord().getErrorCode());

    FakeNode second = cause.getDriverNode();
    cluster.loop.runFor(500);
    second.kill();
    cluster.loop.runFor(5_000);
    assertEquals(2, cause.getRecord().getEpoch());
    reportOutOfMemory(second);
    cluster.loop.runFor(100);
    assertEquals("refused", cause.getRecord().getErrorCode());
    assertTrue(cause.getRecord().getErrorMessage().contains("ran out of memory"));
    assertEquals("", query.getRecord().getErrorCode());
  }

  private void reportOutOfMemory(FakeNode node) {
    cluster.await(cluster.callLeader(LeaderMethods.REPORT_OUT_OF_MEMORY, node.getInfo()));
  }

  @Test
  void queryFailsWhenEveryDriverStalls() {
    cluster.computeNodes.forEach(node -> node.areDriversStalled = true);
    cluster.loop.runUntil(() -> query.getStatus().state() == QueryStatus.State.FAILED, 120_000);
    assertTrue(query.getRecord().getErrorMessage().contains("sent no report"));
  }

  @Test
  void queryOutlives99StalledDriversThatAdvanceBelowItsGreatestProgress() {
    assertEquals(100, countStalledDriversUntilFailure(0.1, 0.2));
    assertTrue(query.getRecord().getErrorMessage().contains("below the query's greatest progress"));
  }

  @Test
  void progressThatADriverInheritsIsNoAdvance() {
    assertEquals(10, countStalledDriversUntilFailure(0.2, 0.2));
    assertTrue(query.getRecord().getErrorMessage().contains("without any progress"));
  }

  /** The query reaches 0.6; then each driver reports the two values and stalls. */
  private int countStalledDriversUntilFailure(double firstProgress, double lastProgress) {
    cluster.computeNodes.forEach(node -> node.areDriversStalled = true);
    cluster.await(query.reportProgress(1, 0.6));
    int driverCount = 0;
    while (driverCount < 200 && query.getRecord().getErrorCode().isEmpty()) {
      int epoch = ++driverCount;
      cluster.await(query.reportProgress(epoch, firstProgress));
      cluster.await(query.reportProgress(epoch, lastProgress));
      cluster.loop.runUntil(
          () -> query.getRecord().getEpoch() > epoch || !query.getRecord().getErrorCode().isEmpty(),
          60_000);
      cluster.loop.runFor(100);
    }
    return driverCount;
  }

  @Test
  void gapInTheReportsNeedsAFullReport() {
    query.getDriverNode().areDriversStalled = true;
    assertFalse(needsFullReport(1, true));
    assertFalse(needsFullReport(2, false));
    assertTrue(needsFullReport(4, false));
    assertTrue(needsFullReport(3, true));
    assertFalse(needsFullReport(5, true));
  }

  private boolean needsFullReport(long sequence, boolean isFullReport) {
    ReportProgressRequest.Builder report =
        ReportProgressRequest.newBuilder()
            .setQueryId(query.id)
            .setEpoch(1)
            .setSequence(sequence)
            .setIsFullReport(isFullReport);
    return cluster
        .await(cluster.callLeader(LeaderMethods.REPORT_PROGRESS, report.build()))
        .getNeedsFullReport();
  }

  @Test
  void cancellationReleasesTheDriverMemoryAndSlices() {
    cluster.await(query.reserveMemory());
    cluster.await(query.reportSlices(1, query.writeSlice(0, compute, storage)));
    cluster.await(cluster.getLeader().queries().cancelQuery(query.id));
    cluster.loop.runFor(500);
    assertEquals(QueryStatus.State.CANCELLED, query.getStatus().state());
    assertEquals(List.of(), storage.results);
    for (FakeNode node : cluster.computeNodes) {
      assertTrue(node.drivers.isEmpty() && node.reservations.isEmpty() && node.results.isEmpty());
      assertEquals(0, cluster.getLeader().admission().getReservedBytes(node.id));
    }
  }

  @Test
  void resultIsKeptUntilItExpiresAndUnreportedPacksAreSwept() {
    new TestQuery(cluster, 12_345).writeSlice(0, storage);
    cluster.await(query.finish(1, query.writeSlice(0, compute, storage)));
    cluster.loop.runFor(TestCluster.RETENTION_MILLIS - 1_000);
    assertEquals(
        List.of(query.shape.getPlanHash()), storage.results.stream().map(BlobId::getId).toList());
    cluster.loop.runFor(12_000);
    assertTrue(query.getRecord().getIsReleased());
    assertTrue(storage.results.isEmpty() && compute.results.isEmpty());
  }

  @Test
  void resultGetsItsSecondCopyOnlyIfItIsKept() {
    cluster.await(query.finish(1, query.writeSlice(0, compute), query.writeSlice(1)));
    IntSupplier copyCounter =
        () -> cluster.storageNodes.stream().mapToInt(node -> node.results.size()).sum();
    cluster.loop.runFor(4_000);
    assertEquals(0, copyCounter.getAsInt());
    cluster.loop.runFor(3_000);
    assertEquals(1, copyCounter.getAsInt());
  }

  @Test
  void resultThatEndedUnderAClockThatWasAheadGetsItsSecondCopy() {
    cluster.loop.setWallClockOffsetMillis(3_600_000);
    cluster.await(query.finish(1, query.writeSlice(0, compute), query.writeSlice(1)));
    cluster.loop.setWallClockOffsetMillis(0);
    cluster.loop.runFor(40_000);
    assertEquals(2, query.getRecord().getSlices(0).getCopiesCount());
  }

  @Test
  void resultSurvivesTheLossOfBothOriginalNodesInTurn() {
    cluster.await(query.finish(1, query.writeSlice(0, compute, storage)));
    compute.results.clear();
    compute.start();
    cluster.loop.runFor(3_000);
    assertEquals(1, compute.results.size());
    for (FakeNode lost : List.of(storage, compute)) {
      lost.kill();
      cluster.loop.runFor(10_000);
    }
    List<BlobCopy> copies = query.getRecord().getSlices(0).getCopiesList();
    assertEquals(2, copies.size());
    for (BlobCopy copy : copies) {
      FakeNode node = cluster.getNode(copy.getNodeId());
      assertTrue(node.isRunning() && node.results.size() == 1);
    }
  }

  @Test
  void fullQueueKeepsRoomForOtherUsers() {
    IntStream.range(1, 18).forEach(index -> TestQuery.submit(cluster, "ada"));
    KelvinException error =
        assertThrows(KelvinException.class, () -> TestQuery.submit(cluster, "ada"));
    assertEquals(ErrorCode.REFUSED, error.getCode());
    TestQuery.submit(cluster, "bo");
    TestQuery.submit(cluster, "cy");
    assertThrows(KelvinException.class, () -> TestQuery.submit(cluster, "di"));
  }

  @Test
  void forcedStrategyIsAcceptedWhileANodeThatItNeedsIsAwaited() {
    // The accumulator of 64 MiB fits on two nodes, but not on one.
    Query partitioned =
        QueryParser.parse(
            """
            {"dataset": "swath", "bbox": [0, 0, 16, 8], "grid": {"width": 4096, "height": 4096},
             "aggregates": {"n": {"op": "count"}}, "strategy": "partitioned"}
            """);
    TestCluster pair =
        new TestCluster(
            2, 2, 2, 1, new AbsenceTimeouts(5_000, 60_000), 2, CompactionOptions.DEFAULT);
    pair.ingestTiles(1);
    pair.computeNodes.getFirst().kill();
    pair.loop.runFor(20_000);
    assertEquals("", TestQuery.submit(pair, "ada", partitioned).getRecord().getErrorCode());

    pair.loop.runFor(60_000);
    KelvinException refusal =
        assertThrows(KelvinException.class, () -> TestQuery.submit(pair, "ada", partitioned));
    assertEquals(ErrorCode.REFUSED, refusal.getCode());
  }
}

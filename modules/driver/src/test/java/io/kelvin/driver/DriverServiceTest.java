package io.kelvin.driver;

import static io.kelvin.driver.StubCluster.createSpec;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.protocol.DriverMethods;
import io.kelvin.protocol.proto.AttemptReport;
import io.kelvin.protocol.proto.ExplainResponse;
import io.kelvin.protocol.proto.FinishQueryRequest;
import io.kelvin.protocol.proto.PlanShape;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.SliceResult;
import io.kelvin.protocol.proto.StartDriverRequest;
import io.kelvin.protocol.proto.StopDriverRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DriverServiceTest {
  @Test
  void usersPlanningDoesNotDelayAnother() {
    StubCluster cluster = new StubCluster(2, 10);
    cluster.holdsJobs = true;
    IntStream.range(1, 20).forEach(id -> cluster.startDriver(createSpec(id, "ada", 1, "")));
    assertEquals(2, cluster.heldJobs.size());

    cluster.holdsJobs = false;
    cluster.startDriver(createSpec(20, "grace", 1, ""));
    cluster.loop.runUntil(() -> cluster.endsByQuery.containsKey(20L), 5_000);
    assertEquals("", cluster.endsByQuery.get(20L).getErrorMessage());
  }

  @Test
  void slicesOfAnotherReleasesPlanAreAllComputedAgainInItsBlocks() {
    StubCluster cluster = new StubCluster(2, 10);
    PlanShape shape =
        PlanShape.newBuilder()
            .setBlockWidthLog2(6)
            .setBlockHeightLog2(5)
            .setStepsPerBlock(1)
            .setTaskReadingCount(100_000)
            .setSliceReadingCount(100_000)
            .setSliceBlockCount(4)
            .setWindowPageCount(1)
            .setPlanHash(42)
            .build();
    cluster.startDriver(
        StartDriverRequest.newBuilder()
            .setSpec(createSpec(1, "ada", 1, ""))
            .setShape(shape)
            .setIsRecomputation(true)
            .addFinishedSlices(SliceResult.newBuilder().setSlice(1).setLength(777)));
    cluster.loop.runUntil(() -> cluster.endsByQuery.containsKey(1L), 20_000);

    FinishQueryRequest end = cluster.endsByQuery.get(1L);
    assertEquals("", end.getErrorMessage());
    assertNotEquals(42, end.getShape().getPlanHash());
    assertEquals(shape, end.getShape().toBuilder().setPlanHash(42).build());
    assertEquals(0, end.getSlices(1).getLength());
  }

  @Test
  void plannerOfAStoppedDriverTakesNoFurtherMemory() {
    StubCluster cluster = new StubCluster(2, 10);
    cluster.holdsJobs = true;
    cluster.startDriver(createSpec(1, "ada", 0.002, ""));
    var _ =
        cluster.callDriverNode(
            DriverMethods.STOP_DRIVER,
            StopDriverRequest.newBuilder().setQueryId(1).setEpoch(1).build());
    cluster.loop.runFor(10);

    cluster.heldJobs.remove().run();
    assertEquals(192 << 20, cluster.accumulators.getFreeBytes());
  }

  @Test
  void nodeThatCannotHoldAnEarlierPlanFailsTheQueryOnlyIfNoNodeIsLarger() {
    StubCluster original = new StubCluster(2, 1);
    AttemptReport failure = AttemptReport.newBuilder().setErrorCode("invalid_query").build();
    original.failureByNode.put("node-0", failure);
    original.failureByNode.put("node-1", failure);
    QuerySpec spec = createSpec(1, "ada", 0.003, "");
    original.startDriver(spec);
    original.loop.runUntil(() -> original.endsByQuery.containsKey(1L), 5_000);
    assertTrue(original.endsByQuery.get(1L).hasShape());
    StartDriverRequest request =
        StartDriverRequest.newBuilder()
            .setSpec(spec)
            .setEpoch(2)
            .setShape(original.endsByQuery.get(1L).getShape())
            .build();

    StubCluster mixed = new StubCluster(2, 1, 8 << 20);
    StubCluster single = new StubCluster(1, 1, 8 << 20);
    StubCluster restarting = new StubCluster(2, 1, 8 << 20);
    restarting.deadNodeIds.add("node-1");
    for (StubCluster cluster : List.of(mixed, single, restarting)) {
      var _ = cluster.callDriverNode(DriverMethods.START_DRIVER, request);
      cluster.loop.runFor(5_000);
      assertEquals(192 << 20, cluster.accumulators.getFreeBytes());
    }
    assertFalse(mixed.endsByQuery.containsKey(1L));
    assertFalse(restarting.endsByQuery.containsKey(1L));
    assertTrue(restarting.progressReports.getLast().getNeedsLargerNode());
    assertEquals("refused", single.endsByQuery.get(1L).getErrorCode());
  }

  @Test
  void replacementExecutorIsReportedToTheLeader() {
    StubCluster cluster = new StubCluster(2, 2000);
    cluster.busyNodeIds.add("node-1");
    cluster.startDriver(createSpec(1, "ada", 1, ", \"strategy\": \"replicated\""));
    cluster.loop.runFor(50);
    cluster.busyNodeIds.clear();
    cluster.loop.runUntil(
        () -> cluster.progressReports.getLast().getJoinedNodeIdsList().contains("node-1"), 5_000);
  }

  @Test
  void explanationsWaitForMemoryAndReturnIt() {
    StubCluster cluster = new StubCluster(2, 1);
    assertTrue(cluster.accumulators.tryBorrowBytes(192 << 20));
    List<CompletableFuture<ExplainResponse>> large =
        IntStream.range(1, 4)
            .mapToObj(
                id ->
                    cluster.callDriverNode(DriverMethods.EXPLAIN, createSpec(id, "ada", 0.003, "")))
            .toList();
    CompletableFuture<ExplainResponse> small =
        cluster.callDriverNode(DriverMethods.EXPLAIN, createSpec(4, "ada", 1, ""));
    cluster.loop.runFor(1_000);
    assertTrue(small.isDone() && !small.isCompletedExceptionally());
    assertFalse(large.stream().anyMatch(CompletableFuture::isDone));

    cluster.accumulators.returnBytes(192 << 20);
    cluster.loop.runFor(1_000);
    assertTrue(large.stream().allMatch(explanation -> explanation.state() == Future.State.SUCCESS));
    assertEquals(192 << 20, cluster.accumulators.getFreeBytes());
  }

  @Test
  void denseReplicasCostNoMessagePerSliceAndNode() {
    int nodeCount = 200;
    StubCluster cluster = new StubCluster(nodeCount, 2000);
    cluster.startDriver(
        createSpec(
            1,
            "ada",
            0.075,
            """
            , "strategy": "replicated", "disabled_optimizations":
            ["sparse_replicas", "equal_work_slices", "task_locality", "work_stealing", "combining"]
            """));
    cluster.loop.runUntil(() -> cluster.endsByQuery.containsKey(1L), 120_000);

    assertEquals("", cluster.endsByQuery.get(1L).getErrorMessage());
    int sliceCount = cluster.endsByQuery.get(1L).getSlicesCount();
    assertTrue(
        cluster.syncCount < sliceCount * nodeCount / 5,
        cluster.syncCount + " calls for " + sliceCount + " slices");
  }

  @Test
  void lowerEpochStartsInAnotherGeneration() {
    StubCluster cluster = new StubCluster(2, 10);
    QuerySpec spec = createSpec(1, "ada", 1, "");
    var _ =
        cluster.callDriverNode(
            DriverMethods.START_DRIVER,
            StartDriverRequest.newBuilder().setSpec(spec).setEpoch(1_000).build());
    cluster.loop.runUntil(() -> cluster.drivers.getDriverCount() == 1, 1_000);

    cluster.drivers.joinGeneration(7);
    assertEquals(0, cluster.drivers.getDriverCount());
    cluster.startDriver(spec);
    cluster.loop.runUntil(() -> cluster.endsByQuery.containsKey(1L), 5_000);
    assertEquals(1, cluster.endsByQuery.get(1L).getEpoch());
    assertEquals("", cluster.endsByQuery.get(1L).getErrorMessage());
    assertEquals(7, cluster.openedGenerationId);
  }
}

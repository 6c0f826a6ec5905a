package io.kelvin.driver;

import static io.kelvin.driver.StubCluster.createSpec;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.Json;
import io.kelvin.protocol.DriverMethods;
import io.kelvin.protocol.proto.AttemptReport;
import io.kelvin.protocol.proto.ScanComparison;
import io.kelvin.protocol.proto.StartDriverRequest;
import io.kelvin.protocol.proto.WorkStats;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Queries on two compute nodes, of which one is reachable and cannot work. */
class FaultyNodeTest {
  private static final AttemptReport READ_FAILURE =
      AttemptReport.newBuilder().addUnreadableBlobIds(1).build();

  private final StubCluster cluster = new StubCluster(2, 10);

  @Test
  void queryWaitsForTheBusyNodeIfTheOtherCannotRead() {
    assertQueryWaitsForBusyNode(READ_FAILURE);
  }

  @Test
  void queryWaitsForTheBusyNodeIfTheOtherCannotSpill() {
    assertQueryWaitsForBusyNode(AttemptReport.newBuilder().setErrorCode("disk_full").build());
  }

  @Test
  void queryLeavesTheNodeWhosePackWritesTimeOut() {
    cluster.busyNodeIds.add("node-0");
    cluster.finishFailureByNode.put(
        "node-1", AttemptReport.newBuilder().addFailedAddresses("node-1").build());
    cluster.startDriver(createSpec(1, "ada", 1, ""));
    cluster.loop.runFor(45_000);
    cluster.busyNodeIds.clear();
    assertEquals("", waitForErrorCode(200_000));
  }

  @Test
  void queryFailsWithoutATimeoutPerSliceIfTheOnlyNodeCannotStorePacks() {
    cluster.deadNodeIds.add("node-0");
    startManySlicesOnHungDisk();
    assertEquals("insufficient_nodes", waitForErrorCode(180_000));
  }

  @Test
  void queryLeavesAHungDiskWithoutATimeoutPerSlice() {
    startManySlicesOnHungDisk();
    cluster.loop.runFor(180_000);
    cluster.busyNodeIds.clear();
    assertEquals("", waitForErrorCode(120_000));
  }

  @Test
  void queryOutlastsAHungDiskOfTheOnlyNodeThatRecovers() {
    cluster.deadNodeIds.add("node-0");
    startManySlicesOnHungDisk();
    cluster.loop.runFor(60_000);
    cluster.finishFailureByNode.clear();
    assertEquals("", waitForErrorCode(120_000));
  }

  @Test
  void slowScanIsComparedBeforeItsTaskEnds() {
    StubCluster slow = new StubCluster(3, 200);
    slow.taskStats =
        WorkStats.newBuilder().setReadingsScanned(1_000).setScanNanos(1_000_000).build();
    slow.taskDelayMillisByNode.put("node-2", 600_000L);
    slow.longScanNodeId = "node-2";
    slow.startDriver(createSpec(1, "ada", 1, ", \"strategy\": \"replicated\""));
    slow.loop.runUntil(() -> slow.comparisonsByNode.containsKey("node-2"), 5_000);
    ScanComparison comparison = slow.comparisonsByNode.get("node-2").getFirst();
    assertTrue(comparison.getActualNanos() > 100 * comparison.getMaxExpectedNanos());
  }

  @Test
  void readOfMovedTilesEvictsNoNode() {
    cluster.haveTilesMoved = true;
    cluster.startDriver(createSpec(1, "ada", 1, ", \"strategy\": \"replicated\""));
    assertEquals("", waitForErrorCode(40_000));
    assertEquals(
        0,
        Json.getLong(
            Json.parseObject(cluster.endsByQuery.get(1L).getStatsJson()), "lost_node_count"));
  }

  @Test
  void rarelyReadableTaskEvictsItsFailedReadersOnlyOnce() {
    int nodeCount = 4;
    for (int seed = 0; seed < 20; seed++) {
      StubCluster flaky = new StubCluster(nodeCount, 10);
      Random random = new Random(seed);
      flaky.isReadFailing = task -> task.getTask() == 0 && random.nextInt(20) != 0;
      flaky.startDriver(createSpec(1, "ada", 1, ", \"strategy\": \"partitioned\""));
      flaky.loop.runUntil(() -> flaky.endsByQuery.containsKey(1L), 300_000);
      long evictionCount =
          Json.getLong(
              Json.parseObject(flaky.endsByQuery.get(1L).getStatsJson()), "lost_node_count");
      assertTrue(evictionCount < nodeCount, evictionCount + " evictions with seed " + seed);
    }
  }

  @Test
  void queryFailsIfNoNodeCanRead() {
    cluster.failureByNode.put("node-0", READ_FAILURE);
    cluster.failureByNode.put("node-1", READ_FAILURE);
    cluster.startDriver(createSpec(1, "ada", 1, ""));
    assertEquals("data_unavailable", waitForErrorCode(40_000));
  }

  @Test
  void queryFailsIfTheOnlyNodeWithMemoryAndItsReplacementCannotRead() {
    cluster.failureByNode.put("node-0", READ_FAILURE);
    cluster.failureByNode.put("node-1", READ_FAILURE);
    cluster.busyNodeIds.add("node-0");
    cluster.startDriver(createSpec(1, "ada", 1, ""));
    cluster.loop.runFor(60_000);
    cluster.busyNodeIds.clear();
    cluster.busyNodeIds.add("node-1");
    assertEquals("data_unavailable", waitForErrorCode(40_000));
  }

  @Test
  void recomputedPacksAvoidTheNodeOnWhichTheyWereUnreadable() {
    cluster.busyNodeIds.add("node-0");
    var _ =
        cluster.callDriverNode(
            DriverMethods.START_DRIVER,
            StartDriverRequest.newBuilder()
                .setSpec(createSpec(1, "ada", 1, ""))
                .setEpoch(2)
                .addUnreadablePackNodeIds("node-1")
                .build());
    assertEquals("", waitForErrorCode(40_000));
    assertEquals(Set.of("node-0"), cluster.firstPackTargets);
  }

  private void startManySlicesOnHungDisk() {
    cluster.busyNodeIds.add("node-0");
    cluster.finishFailureMillis = 35_000;
    cluster.finishFailureByNode.put(
        "node-1", AttemptReport.newBuilder().addFailedAddresses("node-1").build());
    cluster.startDriver(createSpec(1, "ada", 0.1, ""));
  }

  private void assertQueryWaitsForBusyNode(AttemptReport failure) {
    cluster.busyNodeIds.add("node-0");
    cluster.failureByNode.put("node-1", failure);
    cluster.startDriver(createSpec(1, "ada", 1, ""));
    cluster.loop.runFor(600_000);
    assertNull(cluster.endsByQuery.get(1L));
    cluster.busyNodeIds.clear();
    assertEquals("", waitForErrorCode(40_000));
  }

  private String waitForErrorCode(long timeoutMillis) {
    cluster.loop.runUntil(() -> cluster.endsByQuery.containsKey(1L), timeoutMillis);
    return cluster.endsByQuery.get(1L).getErrorCode();
  }
}

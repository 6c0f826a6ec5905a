package io.kelvin.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.LeaderMethods;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries under which compute nodes crash or pause, whether or not they are the cause. */
class CrashSuspectsTest {
  private static final int MAX_KILL_COUNT = 40;
  private static final int STEP_MILLIS = 100;

  private TestCluster cluster;
  private TestQuery query;
  private int electionCount;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, Integer.MAX_VALUE})
  void queryThatKillsItsDriversWhileItIsPlannedFails(int killsPerElection) {
    submitQuery(FeatureLevels.LATEST);
    int killCount = 0;
    while (killCount < MAX_KILL_COUNT && waitForDriver()) {
      cluster.loop.runFor(1_000);
      FakeNode node = query.getDriverNode();
      if (node.isRunning() && node.drivers.containsKey(query.id)) {
        node.kill();
        cluster.loop.schedule(4_000, node::start);
        if (++killCount % killsPerElection == 0) {
          electNextLeader();
        }
      }
    }
    assertTrue(
        query.getRecord().getErrorMessage().contains("were killed whenever"),
        "after %d kills the record is %s".formatted(killCount, query.getRecord()));
    assertFalse(query.getRecord().hasIncidents());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, Integer.MAX_VALUE})
  void unplannedQueryOutlivesIndependentCrashes(int killsPerElection) {
    submitQuery(FeatureLevels.LATEST);
    for (int killCount = 1; killCount <= 200; killCount++) {
      FakeNode node = cluster.computeNodes.get(killCount % cluster.computeNodes.size());
      node.kill();
      if (killCount % killsPerElection == 0) {
        electNextLeader();
      }
      cluster.loop.runFor(3_000);
      node.start();
      cluster.loop.runFor(3_000);
    }
    assertTrue(waitForDriver(), query.getRecord().getErrorMessage());
  }

  @Test
  void electionKeepsASuspension() {
    submitQuery(FeatureLevels.LATEST);
    crashDrivers(4);
    String reason = query.getStatus().queue().reason();
    assertTrue(reason.startsWith("suspended"), reason);
    electNextLeader();
    cluster.loop.runFor(8_000);
    assertEquals(reason, query.getStatus().queue().reason());
    assertFalse(query.getDriverNode().drivers.containsKey(query.id));
    assertTrue(waitForDriver());
  }

  @Test
  void earlierFeatureLevelRecordsNoIncidents() {
    submitQuery(FeatureLevels.QUERY_INCIDENTS - 1);
    crashDrivers(4);
    assertFalse(query.getRecord().hasIncidents());
  }

  @Test
  void exhaustedHeapsAddUpAcrossAnElection() {
    submitQuery(FeatureLevels.LATEST);
    for (FakeNode node : cluster.computeNodes.subList(0, 2)) {
      electNextLeader();
      node.reservations.put(query.id, 1L);
      cluster.loop.runFor(2_000);
      cluster.await(cluster.callLeader(LeaderMethods.REPORT_OUT_OF_MEMORY, node.getInfo()));
      cluster.loop.runFor(500);
      node.start();
    }
    assertEquals("refused", query.getRecord().getErrorCode());
  }

  @Test
  void queryOutlivesAnyNumberOfPausedDriversThatAdvance() {
    submitQuery(FeatureLevels.LATEST);
    cluster.await(query.reportProgress(1, 0.6));
    for (int pauseCount = 0; pauseCount < 400; pauseCount++) {
      // The pauses go on while the query is suspended.
      pauseDriverNode();
      assertEquals("", query.getRecord().getErrorMessage(), "after pause " + pauseCount);
    }
    assertTrue(query.getRecord().getEpoch() > 300, "epoch " + query.getRecord().getEpoch());
  }

  @Test
  void queryFailsIfNodesPauseOnlyWhileTheyDriveIt() {
    submitQuery(FeatureLevels.LATEST);
    cluster.await(query.reportProgress(1, 0.6));
    for (int pauseCount = 0; pauseCount < 200 && waitForDriver(); pauseCount++) {
      pauseDriverNode();
      cluster.loop.runFor(1_000);
    }
    String message = query.getRecord().getErrorMessage();
    assertTrue(message.contains("stalled whenever they ran this query"), message);
  }

  @Test
  void queryOutlivesAnyNumberOfPausedDriversThatDoNotAdvance() {
    submitQuery(FeatureLevels.LATEST);
    for (int pauseCount = 0; pauseCount < 100; pauseCount++) {
      pauseDriverNode(0.1, 0.1);
      assertEquals("", query.getRecord().getErrorMessage(), "after pause " + pauseCount);
    }
    assertTrue(query.getRecord().getEpoch() > 50, "epoch " + query.getRecord().getEpoch());
  }

  @Test
  void queryThatDoesNotAdvanceFailsIfNodesPauseOnlyWhileTheyDriveIt() {
    submitQuery(FeatureLevels.LATEST);
    for (int pauseCount = 0; pauseCount < 20 && waitForDriver(); pauseCount++) {
      pauseDriverNode(0.1, 0.1);
      cluster.loop.runFor(1_000);
    }
    String message = query.getRecord().getErrorMessage();
    assertTrue(message.contains("stalled whenever they ran this query"), message);
  }

  private void submitQuery(int featureLevel) {
    cluster = new TestCluster(3, 3, 2, 1, TestCluster.REPAIR_GRACE_MILLIS, featureLevel);
    cluster.ingestTiles(1);
    query = TestQuery.submit(cluster, "ada");
  }

  private void electNextLeader() {
    cluster.electLeader(++electionCount % cluster.coordinators.size());
  }

  private void crashDrivers(int crashCount) {
    for (int index = 0; index < crashCount; index++) {
      assertTrue(waitForDriver());
      cluster.loop.runFor(3_000);
      query.getDriverNode().start();
      cluster.loop.runFor(1_000);
    }
  }

  /** The driver advances below the query's greatest progress, and its node is silent for 6 s. */
  private void pauseDriverNode() {
    pauseDriverNode(0.1, 0.2);
  }

  private void pauseDriverNode(double firstProgress, double lastProgress) {
    FakeNode node = query.getDriverNode();
    int epoch = query.getRecord().getEpoch();
    cluster.await(query.reportProgress(epoch, firstProgress));
    cluster.await(query.reportProgress(epoch, lastProgress));
    node.areDriversStalled = true;
    node.heartbeatDelayMillis = 6_000;
    cluster.loop.runFor(1_000);
    node.heartbeatDelayMillis = 0;
    cluster.loop.runFor(6_000);
    node.areDriversStalled = false;
  }

  /** Returns false if the query fails instead. */
  private boolean waitForDriver() {
    for (int millis = 0; millis < 900_000; millis += STEP_MILLIS) {
      if (!query.getRecord().getErrorCode().isEmpty()) {
        return false;
      }
      FakeNode node = query.getDriverNode();
      if (node.isRunning() && node.drivers.containsKey(query.id)) {
        return true;
      }
      cluster.loop.runFor(STEP_MILLIS);
    }
    throw new AssertionError("the query has had no driver for 900 s");
  }
}

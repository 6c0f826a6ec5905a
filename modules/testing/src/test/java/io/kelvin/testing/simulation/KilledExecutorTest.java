package io.kelvin.testing.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.fakes.FakeNetwork;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.ExecutorCommand;
import io.kelvin.protocol.proto.SyncRequest;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A query that gets each compute node killed, without a report, when it is to finish a slice. */
class KilledExecutorTest {
  private static final int MAX_KILL_COUNT = 30;
  private static final long RESTART_DELAY_MILLIS = 2_000;

  @TempDir Path directory;
  private int killCount;

  @Test
  void queryThatGetsItsExecutorsKilledEnds() {
    new Simulation(
            0, new DirectedScenario(context -> killSliceOwners(context, false)), directory, false)
        .run();
    assertTrue(
        killCount < MAX_KILL_COUNT,
        "the query was still running after " + killCount + " kills of compute nodes");
  }

  @Test
  void queryOutlivesCrashesThatContinueWhileItIsSuspended() {
    new Simulation(
            0,
            new DirectedScenario(this::killNodesInTurn, RecoveryPath.QUERY_SUSPENDED),
            directory,
            false)
        .run();
  }

  @Test
  void queryThatGetsItsExecutorsKilledEndsDespiteElections() {
    new Simulation(
            0, new DirectedScenario(context -> killSliceOwners(context, true)), directory, false)
        .withMaxFeatureLevel(FeatureLevels.QUERY_INCIDENTS)
        .run();
    assertTrue(
        killCount < MAX_KILL_COUNT,
        "with an election after every third kill, the query was still running after " + killCount);
  }

  /** No task can end while the nodes crash, and the query must succeed afterwards. */
  private void killNodesInTurn(ScenarioContext context) {
    context.setWorkersStalled(true);
    context.submitAndWaitForTask(DirectedQueries.PARTITIONED);
    for (int index = 0; index < MAX_KILL_COUNT; index++) {
      Runnable restart =
          context.faults.crashNode(
              context.cluster.computeNodes.get(index % context.cluster.computeNodes.size()));
      context.cluster.clock.runFor(RESTART_DELAY_MILLIS);
      restart.run();
      context.cluster.clock.runFor(RESTART_DELAY_MILLIS);
    }
    context.setWorkersStalled(false);
  }

  private void killSliceOwners(ScenarioContext context, boolean changesLeader) {
    List<SimulatedComputeNode> owners = new ArrayList<>();
    context.cluster.network.addObserver(
        new FakeNetwork.Observer() {
          @Override
          public void onRequest(FakeNetwork.Call call) {
            if (call.request() instanceof SyncRequest sync
                && sync.getCommandsList().stream().anyMatch(ExecutorCommand::hasFinishSlice)) {
              owners.add(context.getComputeNode(call.to()));
            }
          }
        });
    QueryClient query = context.submitFailingQuery(DirectedQueries.PARTITIONED);
    while (killCount < MAX_KILL_COUNT) {
      context.waitUntil(
          "a slice's owner or the query's end", () -> !owners.isEmpty() || query.hasEnded());
      if (query.hasEnded()) {
        return;
      }
      SimulatedComputeNode owner = owners.removeFirst();
      if (owner.isAlive()) {
        context.cluster.clock.schedule(RESTART_DELAY_MILLIS, context.faults.crashNode(owner));
        killCount++;
        if (changesLeader && killCount % 3 == 0) {
          context.cluster.deposeLeader();
        }
      }
    }
  }
}

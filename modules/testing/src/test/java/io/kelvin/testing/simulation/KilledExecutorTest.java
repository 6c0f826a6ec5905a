package io.kelvin.testing.simulation;

import io.kelvin.fakes.FakeNetwork;
import io.kelvin.fakes.KnownBugs;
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
    new Simulation(0, new DirectedScenario(this::killSliceOwners), directory, false).run();
    KnownBugs.expectFailure(
        "K310",
        killCount == MAX_KILL_COUNT,
        "the query was still running after " + killCount + " kills of compute nodes");
  }

  private void killSliceOwners(ScenarioContext context) {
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
      }
    }
  }
}

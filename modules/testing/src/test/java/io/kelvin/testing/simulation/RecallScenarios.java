package io.kelvin.testing.simulation;

import io.kelvin.fakes.FakeNetwork.Call;
import io.kelvin.protocol.proto.AttemptReport;
import io.kelvin.protocol.proto.SyncResponse;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Directed failures while a busy node gives tasks back. */
final class RecallScenarios {
  static final List<DirectedScenario> ALL =
      Stream.<Consumer<ScenarioContext>>of(
              RecallScenarios::waitForRecall,
              RecallScenarios::crashVictim,
              RecallScenarios::crashDriver)
          .map(script -> new DirectedScenario(script, true, List.of(RecoveryPath.TASK_RECALLED)))
          .toList();

  /** The slow node's workers resume after this long, before the drivers would evict it. */
  private static final long MAX_STALL_MILLIS = 2_000;

  private RecallScenarios() {}

  private static void crashVictim(ScenarioContext context) {
    context.crashNode(waitForRecall(context).to());
  }

  private static void crashDriver(ScenarioContext context) {
    context.crashNode(waitForRecall(context).from());
  }

  /** Slows the workers of one node, and returns the call in whose response it gives tasks back. */
  private static Call waitForRecall(ScenarioContext context) {
    context.setWorkersStalled(true);
    context.submitAndWaitForTask(DirectedQueries.REPLICATED);
    context.writes.ingestNewTile();
    context.waitUntil("a tile's acknowledgement", context.writes::isIdle);
    context.submitQuery(DirectedQueries.REPLICATED);
    Call backlog =
        context.waitForResponse(
            "waiting tasks",
            (_, response) ->
                response instanceof SyncResponse sync && sync.getRecallableTaskCount() > 0);
    context.setWorkersStalled(false);
    SimulatedComputeNode victim = context.getComputeNode(backlog.to());
    victim.areWorkersStalled = true;
    Call recall =
        context.waitForResponse(
            "a recalled task",
            (call, response) -> {
              if (!(response instanceof SyncResponse sync) || !call.to().equals(victim.id)) {
                return false;
              }
              victim.areWorkersStalled = sync.getStalledMillis() < MAX_STALL_MILLIS;
              return sync.getReportsList().stream().anyMatch(AttemptReport::getIsRecalled);
            });
    context.setWorkersStalled(false);
    return recall;
  }
}

package io.kelvin.testing.simulation;

import io.kelvin.fakes.FakeNetwork.Call;
import io.kelvin.protocol.proto.AttemptReport;
import io.kelvin.protocol.proto.ContributeRequest;
import io.kelvin.protocol.proto.ExecutorCommand;
import io.kelvin.protocol.proto.SyncRequest;
import io.kelvin.protocol.proto.SyncResponse;
import java.util.List;

/** Queries that grow onto nodes that join, and that leave a slow node. */
final class ElasticityScenarios {
  private static final long MAX_STATUS_EXPIRY_MILLIS = 480_000;

  static final List<DirectedScenario> ALL =
      List.of(
          new DirectedScenario(ElasticityScenarios::waitForAddedNode, RecoveryPath.NODE_ADDED),
          new DirectedScenario(
              context -> context.crashNode(waitForAddedNode(context).to()),
              RecoveryPath.NODE_ADDED),
          new DirectedScenario(
              context -> context.crashNode(waitForAddedNode(context).from()),
              RecoveryPath.NODE_ADDED,
              RecoveryPath.PARTIALS_ADOPTED),
          new DirectedScenario(
              context -> waitForSlicesOnFastNodes(context, false), RecoveryPath.SLOW_NODE_AVOIDED),
          new DirectedScenario(
              context -> waitForSlicesOnFastNodes(context, true), RecoveryPath.SLOW_NODE_AVOIDED),
          new DirectedScenario(
              context -> {
                slowOneNode(context);
                context.submitQuery(DirectedQueries.PARTITIONED);
              },
              RecoveryPath.SLOW_NODE_AVOIDED,
              RecoveryPath.EVICTED_FOR_SLOWNESS));

  private ElasticityScenarios() {}

  /** Starts a query on the only live node, and returns the call in which another reports a task. */
  private static Call waitForAddedNode(ScenarioContext context) {
    List<SimulatedComputeNode> lateNodes = context.cluster.computeNodes.subList(1, 3);
    List<Runnable> restarts = lateNodes.stream().map(context.faults::crashNode).toList();
    context.waitForLiveComputeNodes(1);
    context.slowComputeNodes();
    context.submitAndWaitForTask(DirectedQueries.REPLICATED);
    restarts.forEach(Runnable::run);
    return context.waitForResponse(
        "a task's report from an added node",
        (call, response) ->
            !call.to().equals(call.from())
                && response instanceof SyncResponse sync
                && sync.getReportsList().stream()
                    .mapToInt(AttemptReport::getAppliedSlicesCount)
                    .anyMatch(count -> count > 0));
  }

  /** Once a node is known to be slow, a further query has it finish no slice. */
  private static void waitForSlicesOnFastNodes(ScenarioContext context, boolean isStatusExpired) {
    SimulatedComputeNode slowNode = slowOneNode(context);
    QueryClient firstClient = context.submitQuery(DirectedQueries.PARTITIONED);
    context.waitForPath(RecoveryPath.SLOW_NODE_AVOIDED);
    if (isStatusExpired) {
      context.waitUntil("the end of the first query", firstClient::hasEnded);
      context.cluster.clock.runFor(MAX_STATUS_EXPIRY_MILLIS);
      context.forbidRequests(
          "a contribution to the slow node " + slowNode,
          call -> call.to().equals(slowNode.id) && call.request() instanceof ContributeRequest);
    }
    QueryClient client =
        context.submitQuery(
            isStatusExpired ? DirectedQueries.PARTITIONED : DirectedQueries.REPLICATED);
    context.forbidRequests(
        "a slice for the slow node " + slowNode,
        call ->
            !client.hasEnded()
                && client.isQueryOf(call)
                && call.to().equals(slowNode.id)
                && call.request() instanceof SyncRequest sync
                && sync.getCommandsList().stream().anyMatch(ExecutorCommand::hasFinishSlice));
    context.waitUntil("the end of the second query", client::hasEnded);
  }

  private static SimulatedComputeNode slowOneNode(ScenarioContext context) {
    SimulatedComputeNode node = context.cluster.computeNodes.getLast();
    context.slowComputeNode(node);
    return node;
  }
}

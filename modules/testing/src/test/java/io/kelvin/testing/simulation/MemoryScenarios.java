package io.kelvin.testing.simulation;

import io.kelvin.fakes.FakeNetwork.Call;
import io.kelvin.protocol.ExecutorMethods;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.ReserveMemoryResponse;
import java.util.List;
import java.util.function.Consumer;

/** Directed failures of queries that queue, run in passes or spill. */
final class MemoryScenarios {
  static final List<DirectedScenario> ALL =
      List.of(
          new DirectedScenario(MemoryScenarios::submitLargeQuery, RecoveryPath.SEVERAL_PASSES),
          new DirectedScenario(
              MemoryScenarios::crashExecutorOfLargeQuery, RecoveryPath.PASSES_AFTER_NODE_LOSS),
          new DirectedScenario(MemoryScenarios::submitSpillingQuery, RecoveryPath.STATE_SPILLED),
          new DirectedScenario(
              MemoryScenarios::fillOneDiskDuringLongQuery, RecoveryPath.EVICTED_FOR_FULL_DISK),
          new DirectedScenario(
              MemoryScenarios::loseSpillFiles, RecoveryPath.EVICTED_FOR_SPILL_READ),
          new DirectedScenario(
              MemoryScenarios::crashHolderOfSpilledBlocks, RecoveryPath.BLOCKS_SPILLED),
          new DirectedScenario(MemoryScenarios::loseSpilledBlocks, RecoveryPath.BLOCKS_SPILLED),
          new DirectedScenario(MemoryScenarios::fillSpillDisks, RecoveryPath.EVICTED_FOR_FULL_DISK),
          new DirectedScenario(
              MemoryScenarios::crashDriverOfQueuedQuery,
              RecoveryPath.QUERY_QUEUED,
              RecoveryPath.QUEUED_QUERY_LOST_DRIVER),
          new DirectedScenario(
              MemoryScenarios::crashLeaderOfQueuedQuery, RecoveryPath.QUEUED_QUERY_LOST_LEADER),
          new DirectedScenario(
              MemoryScenarios::grantUnreleasedMemory, RecoveryPath.SESSION_REFUSED));

  /** More large queries than the leader admits together. */
  private static final int LARGE_QUERY_COUNT = 3;

  private MemoryScenarios() {}

  private static void submitLargeQuery(ScenarioContext context) {
    context.submitQuery(DirectedQueries.LARGE);
  }

  private static void crashExecutorOfLargeQuery(ScenarioContext context) {
    submitLargeQuery(context);
    context.crashNode(context.waitForRemoteTask().to());
  }

  private static void submitSpillingQuery(ScenarioContext context) {
    context.setWorkersStalled(true);
    context.submitAndWaitForTask(DirectedQueries.HALF_OF_MEMORY);
    context.submitAndWaitForTask(DirectedQueries.GROWING);
    context.setWorkersStalled(false);
  }

  /** Every spill file loses its content until one is read. */
  private static void loseSpillFiles(ScenarioContext context) {
    submitSpillingQuery(context);
    context.waitUntil(
        "a spill file that cannot be read",
        () -> {
          context.cluster.computeNodes.forEach(SimulatedComputeNode::truncateSpillFiles);
          return context.cluster.paths.contains(RecoveryPath.EVICTED_FOR_SPILL_READ);
        });
  }

  /** A holder dies during a merge, so its tasks update partials that have been read. */
  private static void crashHolderOfSpilledBlocks(ScenarioContext context) {
    runBlockSpillingQuery(context, context::crashNode);
  }

  private static void loseSpilledBlocks(ScenarioContext context) {
    runBlockSpillingQuery(context, nodeId -> context.getComputeNode(nodeId).deleteSpillFiles());
  }

  /** Passes the id of the first holder whose partial is fetched to {@code injectFault}. */
  private static void runBlockSpillingQuery(ScenarioContext context, Consumer<String> injectFault) {
    context.cluster.computeNodes.forEach(node -> node.spillsAllBlocks = true);
    QueryClient query = context.submitQuery(DirectedQueries.REPLICATED);
    injectFault.accept(context.waitForRequest(ExecutorMethods.FETCH_PARTIAL).to());
    context.waitUntil("the end of the query", query::hasEnded);
    context.cluster.computeNodes.forEach(node -> node.spillsAllBlocks = false);
  }

  private static void fillSpillDisks(ScenarioContext context) {
    context.fillDisks(context.cluster.computeNodes);
    submitSpillingQuery(context);
  }

  /** The queries run for minutes, in which the node could rejoin many times. */
  private static void fillOneDiskDuringLongQuery(ScenarioContext context) {
    context.fillDisks(context.cluster.computeNodes.subList(0, 1));
    context.setWorkersStalled(true);
    context.submitAndWaitForTask(DirectedQueries.HALF_OF_MEMORY);
    QueryClient query = context.submitAndWaitForTask(DirectedQueries.GROWING);
    context.setWorkersStalled(false);
    context.slowComputeNodes();
    context.waitUntil("the end of the query", query::hasEnded);
  }

  private static void crashDriverOfQueuedQuery(ScenarioContext context) {
    context.crashNode(queueQuery(context).from());
  }

  private static void crashLeaderOfQueuedQuery(ScenarioContext context) {
    context.crashNode(queueQuery(context).to());
  }

  /** The leader grants a finished query's memory, and no executor has been told to release it. */
  private static void grantUnreleasedMemory(ScenarioContext context) {
    queueQuery(context);
    context.addFault(context.rejectCalls(ExecutorMethods.CLOSE_QUERY));
    context.waitForRequest(LeaderMethods.FINISH_QUERY);
    context.addFault(context.rejectCalls(LeaderMethods.HEARTBEAT));
  }

  /** Returns a request for memory that the leader has queued. */
  private static Call queueQuery(ScenarioContext context) {
    context.setWorkersStalled(true);
    for (int index = 0; index < LARGE_QUERY_COUNT; index++) {
      submitLargeQuery(context);
    }
    Call request =
        context.waitForResponse(
            "a queued request for memory",
            (_, response) ->
                response instanceof ReserveMemoryResponse grant && grant.getNodesCount() == 0);
    context.setWorkersStalled(false);
    return request;
  }
}

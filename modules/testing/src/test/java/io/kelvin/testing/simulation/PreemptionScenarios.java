package io.kelvin.testing.simulation;

import io.kelvin.fakes.FakeNetwork.Call;
import io.kelvin.protocol.proto.ReserveMemoryRequest;
import io.kelvin.protocol.proto.ReserveMemoryResponse;
import java.util.List;

/** A query that yields its memory to another user's, and failures at that moment. */
final class PreemptionScenarios {
  static final List<DirectedScenario> ALL =
      List.of(
          new DirectedScenario(PreemptionScenarios::waitForYield, RecoveryPath.QUERY_PREEMPTED),
          new DirectedScenario(
              context -> context.crashNode(waitForYield(context).from()),
              RecoveryPath.QUERY_PREEMPTED),
          new DirectedScenario(
              context -> context.crashNode(waitForYield(context).to()),
              RecoveryPath.QUERY_PREEMPTED));

  private PreemptionScenarios() {}

  /** Returns the request with which a preempted query queues again. */
  private static Call waitForYield(ScenarioContext context) {
    context.slowComputeNodes();
    for (TestQuery query : List.of(DirectedQueries.REPLICATED, DirectedQueries.HALF_OF_MEMORY)) {
      QueryClient client = context.submitQueryAs("ada", query);
      context.waitForResponse(
          "a grant",
          (call, response) ->
              call.request() instanceof ReserveMemoryRequest request
                  && client.hasQueryId(request.getQueryId())
                  && ((ReserveMemoryResponse) response).getNodesCount() > 0);
    }
    context.submitQueryAs("bob", DirectedQueries.HALF_OF_MEMORY);
    return context.waitForRequest(
        "the request of a query that has yielded",
        call -> call.request() instanceof ReserveMemoryRequest request && request.getHasYielded());
  }
}

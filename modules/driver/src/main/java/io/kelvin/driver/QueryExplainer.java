package io.kelvin.driver;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.ExplainResponse;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.transport.EventLoop;
import java.util.concurrent.CompletableFuture;

/** Plans one query for its explanation. Confined to the event loop. */
final class QueryExplainer {
  /** Just before the leader stops waiting. */
  static final long TIMEOUT_MILLIS = 29_000;

  private final DriverContext context;
  private final QueryPlanning planning;
  private final CompletableFuture<ExplainResponse> response = new CompletableFuture<>();

  QueryExplainer(DriverContext context, PlanningResources resources, QuerySpec spec) {
    this.context = context;
    // As a holder of its own, it does not wait for the end of its user's queries.
    planning =
        new QueryPlanning(context, resources, spec, "explain " + spec.getUser(), this::planQuery);
  }

  CompletableFuture<ExplainResponse> explainQuery() {
    EventLoop.Timer timer = context.loop().schedule(TIMEOUT_MILLIS, this::failWithTimeout);
    planQuery();
    return response.whenComplete(
        (_, _) -> {
          timer.cancel();
          planning.close();
        });
  }

  private void planQuery() {
    var _ =
        planning
            .explainQuery()
            .whenComplete(
                (json, failure) -> {
                  if (failure != null) {
                    response.completeExceptionally(KelvinException.from(failure));
                  } else if (json.isPresent()) {
                    response.complete(
                        ExplainResponse.newBuilder().setExplanationJson(json.get()).build());
                  }
                });
  }

  private void failWithTimeout() {
    String activity =
        planning.getQueuePosition() > 0 ? "waiting for memory for its plan" : "being planned";
    response.completeExceptionally(
        new KelvinException(
            ErrorCode.TIMEOUT,
            "after %d ms the query is still %s on node %s"
                .formatted(TIMEOUT_MILLIS, activity, context.node().getNodeId())));
  }
}

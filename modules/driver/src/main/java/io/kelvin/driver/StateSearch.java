package io.kelvin.driver;

import io.kelvin.planner.BaseState;
import io.kelvin.protocol.ExecutorMethods;
import io.kelvin.protocol.proto.ListStatesRequest;
import io.kelvin.protocol.proto.Member;
import io.kelvin.protocol.proto.NodeRole;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;

/** Asks the compute nodes which slices of a base's state they have. Confined to the event loop. */
final class StateSearch {
  private static final long TIMEOUT_MILLIS = 1_500;

  private StateSearch() {}

  /**
   * Adds the states to {@code base} until it is complete, every call has ended, or {@code
   * tryReserve} denies its bytes. The future never fails, and {@code base} does not change after
   * its completion.
   */
  static CompletableFuture<?> findStates(
      DriverContext context, Members members, BaseState base, LongPredicate tryReserve) {
    ListStatesRequest request =
        ListStatesRequest.newBuilder().setPlanHash(base.getPlanHash()).build();
    CompletableFuture<Boolean> search = new CompletableFuture<>();
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (Member member : members.getAvailable(NodeRole.NODE_ROLE_COMPUTE)) {
      if (member.getIsSlow()) {
        // The other nodes scan the tiles of its slices sooner than it sends their states.
        continue;
      }
      calls.add(
          context
              .transport()
              .call(
                  member.getInfo().getAddress(),
                  ExecutorMethods.LIST_STATES,
                  request,
                  TIMEOUT_MILLIS + members.getMaxLatenessMillis())
              .thenAcceptAsync(
                  response -> {
                    if (search.isDone()) {
                      return;
                    }
                    if (!tryReserve.test(base.estimateBytes(response.getStatesCount()))) {
                      search.complete(false);
                      return;
                    }
                    response.getStatesList().forEach(base::addState);
                    if (base.isComplete()) {
                      search.complete(true);
                    }
                  },
                  context.loop()));
    }
    CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new))
        .whenCompleteAsync((_, _) -> search.complete(false), context.loop());
    return search;
  }
}

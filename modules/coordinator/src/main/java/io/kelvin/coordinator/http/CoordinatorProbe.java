package io.kelvin.coordinator.http;

import io.kelvin.consensus.RaftMember;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.transport.Method;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Asks coordinators whether they are ready, for the status of the cluster. */
final class CoordinatorProbe {
  private static final long TIMEOUT_MILLIS = 500;

  /** Fails with REFUSED while the coordinator catches up. */
  private static final Method<Empty, Empty> CHECK_READY =
      new Method<>(221, "check_ready", Empty.parser(), Empty.parser());

  private final LeaderTerm.Environment environment;

  CoordinatorProbe(LeaderTerm.Environment environment) {
    this.environment = environment;
    environment
        .transport()
        .register(
            CHECK_READY,
            environment.loop(),
            request -> {
              if (!environment.log().isReady()) {
                throw new KelvinException(ErrorCode.REFUSED, "the coordinator is catching up");
              }
              return CompletableFuture.completedFuture(request);
            });
  }

  /** Returns {@code live}, {@code starting} or {@code dead} by node id, on the event loop. */
  CompletableFuture<Map<String, String>> getStates(List<RaftMember> members) {
    Map<String, String> states = new HashMap<>();
    return CompletableFuture.allOf(
            members.stream()
                .map(member -> getState(member).thenAccept(state -> states.put(member.id(), state)))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> states);
  }

  private CompletableFuture<String> getState(RaftMember member) {
    return environment
        .transport()
        .call(member.address(), CHECK_READY, Empty.getDefaultInstance(), TIMEOUT_MILLIS)
        .handleAsync(
            (response, failure) -> {
              if (failure == null) {
                return "live";
              }
              boolean isRunning = KelvinException.from(failure).getCode() == ErrorCode.REFUSED;
              return isRunning ? "starting" : "dead";
            },
            environment.loop());
  }
}

package io.kelvin.coordinator.http;

import com.google.protobuf.BoolValue;
import com.google.protobuf.StringValue;
import io.kelvin.consensus.RaftMember;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.transport.Method;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;

/** Asks coordinators whether they are ready, for the status of the cluster. */
final class CoordinatorProbe {
  static final String CERTIFICATE_FAULT_STATE = "certificate_fault";

  private static final long TIMEOUT_MILLIS = 500;

  /**
   * Takes the expected node id, and returns whether the receiver has a certificate fault. Fails
   * with NOT_FOUND if it has another id, and with REFUSED while it catches up. Both messages of
   * earlier releases are empty.
   */
  private static final Method<StringValue, BoolValue> CHECK_READY =
      new Method<>(221, "check_ready", StringValue.parser(), BoolValue.parser());

  private final LeaderTerm.Environment environment;
  private final String selfId;
  private final LongPredicate hasCertificateFault;

  CoordinatorProbe(
      LeaderTerm.Environment environment, String selfId, LongPredicate hasCertificateFault) {
    this.environment = environment;
    this.selfId = selfId;
    this.hasCertificateFault = hasCertificateFault;
    environment.transport().register(CHECK_READY, environment.loop(), this::checkReady);
  }

  private CompletableFuture<BoolValue> checkReady(StringValue request) {
    if (!request.getValue().isEmpty() && !request.getValue().equals(selfId)) {
      return CompletableFuture.failedFuture(
          new KelvinException(ErrorCode.NOT_FOUND, "this coordinator has the id " + selfId));
    }
    if (!environment.log().isReady()) {
      return CompletableFuture.failedFuture(
          new KelvinException(ErrorCode.REFUSED, "the coordinator is catching up"));
    }
    return CompletableFuture.completedFuture(
        BoolValue.of(hasCertificateFault.test(environment.loop().getEpochMillis())));
  }

  /** Returns the names of the states by node id, on the event loop. */
  CompletableFuture<Map<String, String>> getStates(List<RaftMember> members) {
    Map<String, String> states = new HashMap<>();
    return CompletableFuture.allOf(
            members.stream()
                .map(member -> getState(member).thenAccept(state -> states.put(member.id(), state)))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> states);
  }

  private CompletableFuture<String> getState(RaftMember member) {
    StringValue request = StringValue.of(member.id());
    // A call to itself can time out on a busy coordinator, which would then report itself as dead.
    CompletableFuture<BoolValue> reply =
        member.id().equals(selfId)
            ? checkReady(request)
            : environment.transport().call(member.address(), CHECK_READY, request, TIMEOUT_MILLIS);
    return reply.handleAsync(
        (response, failure) -> {
          if (failure == null) {
            return response.getValue() ? CERTIFICATE_FAULT_STATE : "live";
          }
          boolean isRunning = KelvinException.from(failure).getCode() == ErrorCode.REFUSED;
          return isRunning ? "starting" : "dead";
        },
        environment.loop());
  }
}

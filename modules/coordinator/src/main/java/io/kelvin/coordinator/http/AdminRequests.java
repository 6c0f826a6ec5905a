package io.kelvin.coordinator.http;

import com.google.protobuf.ByteString;
import io.kelvin.catalog.CatalogState;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.RequestReply;
import io.kelvin.transport.http.HttpRequest;
import io.kelvin.transport.http.HttpResponse;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Serves each administrative change once. The command with its effect also records the request, so
 * that no later attempt with the same idempotency key changes anything. The reply is committed
 * before it is sent, so that each of them gets it. Confined to the event loop.
 */
final class AdminRequests {
  /** A client does not repeat a request that has failed with one of these. */
  private static final Set<ErrorCode> FINAL_CODES =
      Set.of(ErrorCode.NOT_FOUND, ErrorCode.CONFLICT, ErrorCode.REFUSED);

  private final Map<ByteString, CompletableFuture<RequestReply>> runningRequests = new HashMap<>();

  /**
   * Returns the first reply to the request.
   *
   * @param canEndLeadership whether the change can keep this leader from committing its reply
   */
  CompletableFuture<HttpResponse> serveOnce(
      ApiCall call,
      boolean canEndLeadership,
      Function<ApiCall, CompletableFuture<HttpResponse>> handler) {
    LeaderTerm term = call.leader().term();
    return serve(
        call,
        handler,
        first ->
            canEndLeadership
                ? recordReply(term, first).exceptionally(_ -> first)
                : recordReply(term, first));
  }

  /**
   * Like {@link #serveOnce}, for a change that recognizes the repeat of its own success. Only a
   * rejection is recorded, so that a delayed attempt cannot succeed after it.
   */
  CompletableFuture<HttpResponse> serveUnlessRejected(
      ApiCall call, Function<ApiCall, CompletableFuture<HttpResponse>> handler) {
    return serve(
        call,
        handler,
        first ->
            first.getStatus() == 200
                ? CompletableFuture.completedFuture(first)
                : recordReply(call.leader().term(), first));
  }

  private CompletableFuture<HttpResponse> serve(
      ApiCall call,
      Function<ApiCall, CompletableFuture<HttpResponse>> handler,
      Function<RequestReply, CompletableFuture<RequestReply>> recorder) {
    LeaderTerm term = call.leader().term();
    ByteString hash = hashRequest(call);
    Optional<RequestReply> known =
        term.getCatalog().findReply(hash).filter(reply -> reply.getStatus() != 0);
    if (known.isPresent()) {
      return CompletableFuture.completedFuture(toResponse(known.get()));
    }
    CompletableFuture<RequestReply> reply =
        runningRequests.computeIfAbsent(
            hash,
            _ ->
                CompletableFuture.completedFuture(call)
                    .thenCompose(handler)
                    .exceptionally(AdminRequests::convertFinalError)
                    .thenApply(response -> toReply(hash, response))
                    .thenCompose(recorder));
    return reply
        .whenComplete((_, _) -> runningRequests.remove(hash, reply))
        .thenApply(AdminRequests::toResponse);
  }

  /**
   * Runs {@code change} unless an earlier attempt of the request has taken effect, and its leader
   * was deposed before the reply. The change must submit its effect in the command that it is
   * passed.
   */
  static CompletableFuture<?> applyOnce(
      ApiCall call, Function<Command.Builder, CompletableFuture<?>> change) {
    return findAppliedRequest(call).isPresent()
        ? CompletableFuture.completedFuture(null)
        : change.apply(createCommand(call, ByteString.EMPTY));
  }

  /** Like {@link #applyOnce}, and returns the {@code reply} of the attempt that took effect. */
  static CompletableFuture<HttpResponse> applyOnce(
      ApiCall call,
      Map<String, Object> reply,
      Function<Command.Builder, CompletableFuture<?>> change) {
    ByteString body = ByteString.copyFromUtf8(Json.write(reply));
    return findAppliedRequest(call)
        .map(applied -> CompletableFuture.completedFuture(applied.getBody()))
        .orElseGet(() -> change.apply(createCommand(call, body)).thenApply(_ -> body))
        .thenApply(first -> HttpResponse.bytes(200, "application/json", first.toByteArray()));
  }

  /** Like {@link #applyOnce}, for a change that fails with NOT_FOUND unless its target exists. */
  static CompletableFuture<?> removeOnce(
      ApiCall call,
      boolean isTargetPresent,
      Function<Command.Builder, CompletableFuture<?>> removal) {
    LeaderTerm term = call.leader().term();
    ByteString hash = hashRequest(call);
    if (!isTargetPresent && term.getCatalog().findReply(hash).isPresent()) {
      return CompletableFuture.completedFuture(null);
    }
    // Where the command cannot record the request, a record of its start tells a repeat from a
    // miss.
    return isTargetPresent && !hasAtomicRequests(call)
        ? recordReply(term, RequestReply.newBuilder().setRequestHash(hash).build())
            .thenCompose(_ -> applyOnce(call, removal))
        : applyOnce(call, removal);
  }

  /**
   * Records the start of a change that is no command, and that can therefore be repeated. Returns
   * false for a repeat after another request for the same path has started, which it would undo.
   */
  static CompletableFuture<Boolean> startUnlessSuperseded(ApiCall call) {
    LeaderTerm term = call.leader().term();
    ByteString hash = hashRequest(call);
    ByteString latestKey = CatalogState.hashToken(call.request().getPath());
    if (term.getCatalog().findReply(hash).isPresent()) {
      return CompletableFuture.completedFuture(
          term.getCatalog()
              .findReply(latestKey)
              .filter(latest -> latest.getBody().equals(hash))
              .isPresent());
    }
    return recordReply(
            term, RequestReply.newBuilder().setRequestHash(latestKey).setBody(hash).build())
        .thenCompose(_ -> recordReply(term, RequestReply.newBuilder().setRequestHash(hash).build()))
        .thenApply(_ -> true);
  }

  /** Returns the record of the request if its command has been applied, and it has no reply yet. */
  static Optional<RequestReply> findAppliedRequest(ApiCall call) {
    return call.leader()
        .term()
        .getCatalog()
        .findReply(hashRequest(call))
        .filter(RequestReply::hasAppliedVersion);
  }

  private static Command.Builder createCommand(ApiCall call, ByteString replyBody) {
    Command.Builder command = Command.newBuilder();
    return hasAtomicRequests(call)
        ? command.setRequest(
            RequestReply.newBuilder().setRequestHash(hashRequest(call)).setBody(replyBody))
        : command;
  }

  private static boolean hasAtomicRequests(ApiCall call) {
    return call.leader().term().getCatalog().getFeatureLevel() >= FeatureLevels.ATOMIC_REQUESTS;
  }

  private static ByteString hashRequest(ApiCall call) {
    HttpRequest request = call.request();
    return CatalogState.hashToken(
        String.join(
            "\n",
            request.getHeader(Authenticator.TOKEN_HASH_HEADER),
            request.getMethod(),
            request.getUri(),
            call.getIdempotencyKey()));
  }

  private static CompletableFuture<RequestReply> recordReply(LeaderTerm term, RequestReply reply) {
    return term.submit(Command.newBuilder().setRecordReply(reply)).thenApply(_ -> reply);
  }

  private static HttpResponse convertFinalError(Throwable failure) {
    KelvinException error = KelvinException.from(failure);
    if (!FINAL_CODES.contains(error.getCode())) {
      throw error;
    }
    return HttpResponse.error(error);
  }

  private static RequestReply toReply(ByteString hash, HttpResponse response) {
    return RequestReply.newBuilder()
        .setRequestHash(hash)
        .setStatus(response.status())
        .setBody(ByteString.copyFrom(response.getBodyBytes()))
        .build();
  }

  private static HttpResponse toResponse(RequestReply reply) {
    return HttpResponse.bytes(reply.getStatus(), "application/json", reply.getBody().toByteArray());
  }
}

package io.kelvin.coordinator.http;

import com.google.protobuf.ByteString;
import io.kelvin.catalog.CatalogState;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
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
import java.util.function.Supplier;

/**
 * Serves each administrative change once. The reply is committed before it is sent, so that every
 * later attempt with the same idempotency key gets it and changes nothing. Confined to the event
 * loop.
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
                    .thenCompose(
                        first ->
                            canEndLeadership
                                ? recordReply(term, first).exceptionally(_ -> first)
                                : recordReply(term, first)));
    return reply
        .whenComplete((_, _) -> runningRequests.remove(hash, reply))
        .thenApply(AdminRequests::toResponse);
  }

  /**
   * Runs {@code removal}, which fails with NOT_FOUND unless its target exists. If an earlier
   * attempt of the request found the target, and its leader was deposed before the reply, that is a
   * success.
   */
  static CompletableFuture<?> removeOnce(
      ApiCall call, boolean isTargetPresent, Supplier<CompletableFuture<?>> removal) {
    LeaderTerm term = call.leader().term();
    ByteString hash = hashRequest(call);
    if (isTargetPresent) {
      return recordReply(term, RequestReply.newBuilder().setRequestHash(hash).build())
          .thenCompose(_ -> removal.get());
    }
    return term.getCatalog().findReply(hash).isPresent()
        ? CompletableFuture.completedFuture(null)
        : removal.get();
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

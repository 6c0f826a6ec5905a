package io.kelvin.coordinator.http;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.CoordinatorMemory;
import io.kelvin.protocol.CoordinatorMemory.Share;
import io.kelvin.transport.ByteBudget;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.http.HttpRequest;
import io.kelvin.transport.http.HttpResponse;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Reads request bodies into the heap, within a budget. Confined to the event loop. */
final class RequestBodies {
  /** Bodies up to this length never wait; the limit on connections bounds their sum. */
  private static final int MAX_UNCHARGED_BYTES = 8 << 10;

  /** A body is copied while it is collected, forwarded and parsed. */
  private static final int COPY_COUNT = 3;

  /** A client that sends slowly must not keep its part of the budget. */
  private static final long READ_TIMEOUT_MILLIS = 30_000;

  private final ByteBudget budget =
      new ByteBudget(CoordinatorMemory.ofThisProcess().getBytes(Share.REQUEST_BODIES) / COPY_COUNT);
  private final EventLoop loop;

  RequestBodies(EventLoop loop) {
    this.loop = loop;
  }

  /** Runs {@code handler} on the event loop, and holds the body's bytes until it has responded. */
  CompletableFuture<HttpResponse> useBody(
      HttpRequest request, Function<byte[], CompletableFuture<HttpResponse>> handler) {
    long length =
        request.getHeader("Transfer-Encoding") == null
            ? request.getContentLength()
            : ApiCall.MAX_BODY_BYTES;
    // A body over the limit is refused before any of it is read.
    if (length <= MAX_UNCHARGED_BYTES || length > ApiCall.MAX_BODY_BYTES) {
      return request.readBody(ApiCall.MAX_BODY_BYTES).thenComposeAsync(handler, loop);
    }
    return budget
        .acquire(length)
        .thenComposeAsync(_ -> readWithTimeout(request), loop)
        .thenCompose(handler)
        .whenComplete((_, _) -> budget.release(length));
  }

  private CompletableFuture<byte[]> readWithTimeout(HttpRequest request) {
    CompletableFuture<byte[]> body = request.readBody(ApiCall.MAX_BODY_BYTES);
    EventLoop.Timer timer =
        loop.schedule(
            READ_TIMEOUT_MILLIS,
            () ->
                body.completeExceptionally(
                    new KelvinException(
                        ErrorCode.UNAVAILABLE,
                        "the request body did not arrive within %d ms"
                            .formatted(READ_TIMEOUT_MILLIS))));
    return body.whenCompleteAsync((_, _) -> timer.cancel(), loop);
  }
}

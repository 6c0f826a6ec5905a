package io.kelvin.transport;

import com.google.protobuf.MessageLite;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Remote calls between nodes. Handlers and completions run on any thread, and must not block. A
 * call to the node's own address does not use the network.
 */
public interface Transport {
  /** Serves one method. A thrown exception or a failed future reaches the caller with its code. */
  interface Handler<Q, R> {
    CompletableFuture<Envelope<R>> handle(Envelope<Q> request);
  }

  /**
   * Calls {@code method} at {@code address} (host:port). The future fails with a KelvinException:
   * the handler's, UNAVAILABLE if the connection fails, or TIMEOUT. If the caller cancels the
   * future, the transport closes the payload of a late response.
   */
  <Q extends MessageLite, R extends MessageLite> CompletableFuture<Envelope<R>> exchange(
      String address, Method<Q, R> method, Envelope<Q> request, long timeoutMillis);

  <Q extends MessageLite, R extends MessageLite> void register(
      Method<Q, R> method, Handler<Q, R> handler);

  /** Returns a payload to fill through its buffer and then send, which spares a copy. */
  default Payload allocate(int length) {
    return Payload.wrap(ByteBuffer.allocate(length));
  }

  /**
   * Returns whether a bulk response from any node has been arriving slowly within the last seconds.
   * This node's link may then be saturated, and delay the responses of all other nodes too.
   */
  default boolean isReceivingSlowly() {
    return false;
  }

  /**
   * Returns a number that grows whenever bytes of a response to {@code method} arrive on a bulk
   * connection, from any node, and even if the response is incomplete or its call has timed out.
   */
  default long getBulkReadCount(Method<?, ?> method) {
    return 0;
  }

  /** Calls a method that has no payloads. */
  default <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      String address, Method<Q, R> method, Q request, long timeoutMillis) {
    return exchange(address, method, Envelope.of(request), timeoutMillis)
        .thenApply(
            response -> {
              response.payload().close();
              return response.message();
            });
  }

  /** Serves a method that has no payloads, on {@code loop}. */
  default <Q extends MessageLite, R extends MessageLite> void register(
      Method<Q, R> method, EventLoop loop, Function<Q, CompletableFuture<R>> handler) {
    register(
        method,
        request -> {
          request.payload().close();
          return CompletableFuture.completedFuture(request.message())
              .thenComposeAsync(handler, loop)
              .thenApply(Envelope::of);
        });
  }
}

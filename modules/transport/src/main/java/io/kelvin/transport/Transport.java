package io.kelvin.transport;

import com.google.protobuf.MessageLite;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Map;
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

    /** Serves a request that arrived over a connection, with access to its send queue. */
    default CompletableFuture<Envelope<R>> handle(Envelope<Q> request, InboundCall call) {
      return handle(request);
    }
  }

  /**
   * Calls {@code method} at {@code address} (host:port). The future fails with a KelvinException:
   * the handler's, UNAVAILABLE if the connection fails, or TIMEOUT. If the caller cancels the
   * future, the transport closes the payload of a late response; a bulk call then also leaves the
   * receiver's queues, as it does after a timeout.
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
   * connection from {@code address}, and even if the response is incomplete or its call has timed
   * out.
   */
  default long getBulkReadCount(String address, Method<?, ?> method) {
    return 0;
  }

  /** Returns the number of calls that have arrived from other nodes, by the method's name. */
  default Map<String, Long> getReceivedCallCounts() {
    return Map.of();
  }

  /** Returns the load of the send queue that runs the calling handler; all 0 if there is none. */
  default SendQueue.Load getSendLoad() {
    return new SendQueue.Load(0, 0, 0);
  }

  /**
   * Resets the outbound bulk connections, and the outbound control connections to {@code
   * controlAddresses}. Their unsent bytes are dropped, and their calls fail with UNAVAILABLE.
   */
  default void resetConnections(Collection<String> controlAddresses) {}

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

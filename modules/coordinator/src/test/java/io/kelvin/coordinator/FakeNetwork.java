package io.kelvin.coordinator;

import com.google.protobuf.MessageLite;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.Method;
import io.kelvin.transport.Transport;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;

/** Delivers calls between transports on one {@link FakeLoop}. */
final class FakeNetwork {
  private final FakeLoop loop;
  private final Map<String, Map<Integer, Transport.Handler<?, ?>>> handlersByAddress =
      new HashMap<>();

  /** The delay of each request; a negative one loses it. */
  ToLongFunction<Method<?, ?>> delayMillis = _ -> 1;

  ToLongFunction<Method<?, ?>> responseDelayMillis = _ -> 0;

  FakeNetwork(FakeLoop loop) {
    this.loop = loop;
  }

  void disconnect(String address) {
    handlersByAddress.remove(address);
  }

  Transport connect(String ownAddress) {
    Map<Integer, Transport.Handler<?, ?>> handlers = new HashMap<>();
    handlersByAddress.put(ownAddress, handlers);
    return new Transport() {
      @Override
      public <Q extends MessageLite, R extends MessageLite> CompletableFuture<Envelope<R>> exchange(
          String address, Method<Q, R> method, Envelope<Q> request, long timeoutMillis) {
        return send(address, method, request, timeoutMillis);
      }

      @Override
      public <Q extends MessageLite, R extends MessageLite> void register(
          Method<Q, R> method, Handler<Q, R> handler) {
        handlers.put(method.id(), handler);
      }
    };
  }

  private <Q extends MessageLite, R extends MessageLite> CompletableFuture<Envelope<R>> send(
      String address, Method<Q, R> method, Envelope<Q> request, long timeoutMillis) {
    CompletableFuture<Envelope<R>> response = new CompletableFuture<>();
    loop.schedule(
        timeoutMillis,
        () -> {
          if (!response.isDone()) {
            response.completeExceptionally(new KelvinException(ErrorCode.TIMEOUT, "timed out"));
          }
        });
    long delay = delayMillis.applyAsLong(method);
    if (delay >= 0) {
      loop.schedule(delay, () -> deliver(address, method, request, response));
    }
    return response;
  }

  @SuppressWarnings("unchecked")
  private <Q extends MessageLite, R extends MessageLite> void deliver(
      String address,
      Method<Q, R> method,
      Envelope<Q> request,
      CompletableFuture<Envelope<R>> response) {
    Transport.Handler<Q, R> handler =
        (Transport.Handler<Q, R>)
            handlersByAddress.getOrDefault(address, Map.of()).get(method.id());
    if (handler == null) {
      response.completeExceptionally(new KelvinException(ErrorCode.UNAVAILABLE, "no connection"));
      return;
    }
    CompletableFuture.completedFuture(request)
        .thenCompose(handler::handle)
        .whenComplete(
            (result, failure) ->
                loop.schedule(
                    responseDelayMillis.applyAsLong(method),
                    () -> {
                      if (failure == null) {
                        response.complete(result);
                      } else {
                        response.completeExceptionally(KelvinException.from(failure));
                      }
                    }));
  }
}

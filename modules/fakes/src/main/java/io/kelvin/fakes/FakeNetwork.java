package io.kelvin.fakes;

import com.google.protobuf.MessageLite;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.Failures;
import io.kelvin.transport.Method;
import io.kelvin.transport.Payload;
import io.kelvin.transport.Transport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * Delivers calls between transports on one {@link FakeLoop}. A handler that fails with an internal
 * error fails the test.
 */
public final class FakeNetwork {
  /** A request from one address to another. */
  public record Call(String from, String to, Method<?, ?> method, MessageLite request) {}

  /** Sees each request when it is sent, and its outcome when the caller gets it. */
  public interface Observer {
    default void onRequest(Call call) {}

    default void onResponse(Call call, MessageLite response) {}

    default void onFailure(Call call, KelvinException failure) {}
  }

  /** The delay of each request; a negative one loses it. */
  public ToLongFunction<Call> requestDelayMillis = _ -> 1;

  /** The delay of each response; a negative one loses it. */
  public ToLongFunction<Call> responseDelayMillis = _ -> 0;

  /** Whether a request is delivered a second time, with a delay of its own. */
  public Predicate<Call> isDuplicated = _ -> false;

  /** Whether a request fails at once, as if a firewall had rejected the connection. */
  public Predicate<Call> isRejected = _ -> false;

  private final FakeLoop clock;
  private final Map<String, Endpoint> endpoints = new HashMap<>();
  private final List<Observer> observers = new ArrayList<>();

  public FakeNetwork(FakeLoop clock) {
    this.clock = clock;
  }

  public void addObserver(Observer observer) {
    observers.add(observer);
  }

  /** Returns a transport whose handlers and completions run on {@code loop}. */
  public Endpoint connect(String address, EventLoop loop) {
    disconnect(address);
    Endpoint endpoint = new Endpoint(address, loop);
    endpoints.put(address, endpoint);
    return endpoint;
  }

  /** Resets the connections to {@code address}, and refuses new ones. */
  public void disconnect(String address) {
    Endpoint endpoint = endpoints.remove(address);
    if (endpoint != null) {
      endpoint.inboundExchanges.forEach(Exchange::refuse);
    }
  }

  /** The transport of one process. */
  public final class Endpoint implements Transport {
    private final String address;
    private final EventLoop loop;
    private final PayloadTracker payloads = new PayloadTracker(clock);
    private final Map<Integer, Handler<?, ?>> handlers = new HashMap<>();
    private final Map<Map.Entry<String, Integer>, Long> responseCounts = new HashMap<>();
    private final Set<Exchange<?, ?>> inboundExchanges = new LinkedHashSet<>();

    private Endpoint(String address, EventLoop loop) {
      this.address = address;
      this.loop = loop;
    }

    public PayloadTracker getPayloads() {
      return payloads;
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<Envelope<R>> exchange(
        String target, Method<Q, R> method, Envelope<Q> request, long timeoutMillis) {
      return new Exchange<Q, R>(this, new Call(address, target, method, request.message()))
          .start(takeBytes(request.payload()), timeoutMillis);
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> void register(
        Method<Q, R> method, Handler<Q, R> handler) {
      handlers.put(method.id(), handler);
    }

    @Override
    public long getBulkReadCount(String peerAddress, Method<?, ?> method) {
      return responseCounts.getOrDefault(Map.entry(peerAddress, method.id()), 0L);
    }

    @Override
    public Payload allocate(int length) {
      return payloads.createPayload(new byte[length], "Transport.allocate");
    }
  }

  private static byte[] takeBytes(Payload payload) {
    try (payload) {
      byte[] bytes = new byte[payload.getLength()];
      payload.getBuffer().get(bytes);
      return bytes;
    }
  }

  /** One call, from its request to its first outcome. */
  private final class Exchange<Q extends MessageLite, R extends MessageLite> {
    private final Endpoint caller;
    private final Call call;
    private final CompletableFuture<Envelope<R>> result = new CompletableFuture<>();
    private EventLoop.Timer timer = () -> {};

    Exchange(Endpoint caller, Call call) {
      this.caller = caller;
      this.call = call;
    }

    CompletableFuture<Envelope<R>> start(byte[] bytes, long timeoutMillis) {
      observers.forEach(observer -> observer.onRequest(call));
      timer =
          caller.loop.schedule(
              timeoutMillis,
              () -> fail(new KelvinException(ErrorCode.TIMEOUT, call.to() + " timed out")));
      if (isDuplicated.test(call)) {
        sendRequest(bytes.clone());
      }
      sendRequest(bytes);
      return result;
    }

    void refuse() {
      KelvinException failure =
          new KelvinException(ErrorCode.UNAVAILABLE, "no connection to " + call.to());
      sendResponse(() -> fail(failure));
    }

    private void sendRequest(byte[] bytes) {
      long delayMillis = requestDelayMillis.applyAsLong(call);
      if (delayMillis >= 0) {
        clock.schedule(delayMillis, () -> deliverRequest(bytes));
      }
    }

    @SuppressWarnings("unchecked") // A method id determines the types of its messages.
    private void deliverRequest(byte[] bytes) {
      Endpoint receiver = endpoints.get(call.to());
      Transport.Handler<?, ?> handler =
          receiver == null ? null : receiver.handlers.get(call.method().id());
      if (receiver == null || handler == null || isRejected.test(call)) {
        refuse();
        return;
      }
      receiver.inboundExchanges.add(this);
      receiver.loop.execute(
          () -> handleRequest(receiver, (Transport.Handler<Q, R>) handler, bytes));
    }

    @SuppressWarnings("unchecked") // The call was created from a Q.
    private void handleRequest(Endpoint receiver, Transport.Handler<Q, R> handler, byte[] bytes) {
      Payload payload = receiver.payloads.createPayload(bytes, call.method().name());
      Failures.capture(() -> handler.handle(new Envelope<>((Q) call.request(), payload)))
          .whenComplete(
              (response, failure) -> {
                receiver.inboundExchanges.remove(this);
                if (failure == null) {
                  byte[] responseBytes = takeBytes(response.payload());
                  sendResponse(() -> succeed(response.message(), responseBytes));
                  return;
                }
                KelvinException error = KelvinException.from(failure);
                if (error.getCode() == ErrorCode.INTERNAL) {
                  clock.reportFailure(call.method().name() + " failed on " + call.to(), error);
                }
                sendResponse(() -> fail(error));
              });
    }

    private void sendResponse(Runnable delivery) {
      long delayMillis = responseDelayMillis.applyAsLong(call);
      if (delayMillis >= 0) {
        caller.loop.schedule(delayMillis, delivery);
      }
    }

    private void succeed(R message, byte[] bytes) {
      caller.responseCounts.merge(Map.entry(call.to(), call.method().id()), 1L, Long::sum);
      if (!result.isDone()) {
        timer.cancel();
        observers.forEach(observer -> observer.onResponse(call, message));
        result.complete(
            new Envelope<>(message, caller.payloads.createPayload(bytes, call.method().name())));
      }
    }

    private void fail(KelvinException failure) {
      if (!result.isDone()) {
        timer.cancel();
        observers.forEach(observer -> observer.onFailure(call, failure));
        result.completeExceptionally(failure);
      }
    }
  }
}

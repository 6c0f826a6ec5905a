package io.kelvin.transport;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;

/** The methods that a node serves. Dispatch never throws, and fails only with KelvinException. */
final class HandlerTable {
  private record Entry<Q extends MessageLite, R extends MessageLite>(
      Method<Q, R> method, Transport.Handler<Q, R> handler, LongAdder callCount) {

    CompletableFuture<Envelope<R>> dispatch(byte[] message, Payload payload, InboundCall call) {
      callCount.increment();
      Envelope<Q> request;
      try {
        request = new Envelope<>(method.requestParser().parseFrom(message), payload);
      } catch (InvalidProtocolBufferException _) {
        return reject(payload, ErrorCode.INVALID_INPUT, "malformed request to " + method.name());
      }
      return invoke(request, call);
    }

    CompletableFuture<Envelope<R>> invoke(Envelope<Q> request, InboundCall call) {
      return Failures.capture(() -> handler.handle(request, call))
          .thenApply(Objects::requireNonNull)
          .exceptionallyCompose(
              failure -> CompletableFuture.failedFuture(Failures.report(method.name(), failure)));
    }
  }

  private final Map<Integer, Entry<?, ?>> entries = new ConcurrentHashMap<>();

  <Q extends MessageLite, R extends MessageLite> void register(
      Method<Q, R> method, Transport.Handler<Q, R> handler) {
    Entry<?, ?> existing =
        entries.putIfAbsent(method.id(), new Entry<>(method, handler, new LongAdder()));
    if (existing != null) {
      throw new IllegalStateException(
          "methods %s and %s both have id %d"
              .formatted(existing.method().name(), method.name(), method.id()));
    }
  }

  CompletableFuture<? extends Envelope<? extends MessageLite>> dispatch(
      int methodId, byte[] message, Payload payload, InboundCall call) {
    Entry<?, ?> entry = entries.get(methodId);
    return entry == null
        ? HandlerTable.<MessageLite>rejectUnknown(methodId, payload)
        : entry.dispatch(message, payload, call);
  }

  Map<String, Long> getReceivedCallCounts() {
    return entries.values().stream()
        .collect(
            Collectors.toMap(
                entry -> entry.method().name(), entry -> entry.callCount().sum(), Long::sum));
  }

  /** Invokes the handler without serializing the request. */
  @SuppressWarnings("unchecked") // A method id determines the types of its messages.
  <Q extends MessageLite, R extends MessageLite> CompletableFuture<Envelope<R>> invoke(
      Method<Q, R> method, Envelope<Q> request) {
    Entry<Q, R> entry = (Entry<Q, R>) entries.get(method.id());
    return entry == null
        ? rejectUnknown(method.id(), request.payload())
        : entry.invoke(request, InboundCall.UNQUEUED);
  }

  /** A node listens before it has registered its handlers, so the caller may retry. */
  private static <R> CompletableFuture<Envelope<R>> rejectUnknown(int methodId, Payload payload) {
    return reject(payload, ErrorCode.UNAVAILABLE, "the node does not serve method " + methodId);
  }

  private static <T> CompletableFuture<T> reject(Payload payload, ErrorCode code, String message) {
    payload.close();
    return CompletableFuture.failedFuture(new KelvinException(code, message));
  }
}

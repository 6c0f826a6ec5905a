package io.kelvin.executor.finish;

import com.google.protobuf.MessageLite;
import io.kelvin.executor.schedule.BufferPool;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.Payload;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Charges a response to a pool from its encoding until it is sent, so that many callers cannot fill
 * a node's heap with responses that wait for its link. Confined to the event loop.
 */
record ResponseBuffers(BufferPool pool, EventLoop loop) {
  /** A caller that has stopped reading blocks the others for at most this long. */
  static final long SEND_TIMEOUT_MILLIS = 500;

  /** Calls {@code encode}, whose future completes on the event loop, once it has the bytes. */
  <R extends MessageLite> CompletableFuture<Envelope<R>> createResponse(
      long deadlineMillis, long byteCount, Supplier<CompletableFuture<Envelope<R>>> encode) {
    CompletableFuture<Envelope<R>> response = new CompletableFuture<>();
    pool.runWithBytes(
            deadlineMillis,
            byteCount,
            () -> encode.get().thenCompose(encoded -> send(encoded, response)))
        .exceptionally(response::completeExceptionally);
    return response;
  }

  /** Completes {@code response}, and returns a future of the end of its transmission. */
  private <R extends MessageLite> CompletableFuture<Boolean> send(
      Envelope<R> encoded, CompletableFuture<Envelope<R>> response) {
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    EventLoop.Timer timer = loop.schedule(SEND_TIMEOUT_MILLIS, () -> end.complete(false));
    Payload payload =
        new ObservedPayload(encoded.payload(), () -> loop.execute(() -> end.complete(true)));
    response.complete(new Envelope<>(encoded.message(), payload));
    return end.whenComplete((isSent, failure) -> timer.cancel());
  }

  private record ObservedPayload(Payload payload, Runnable onClose) implements Payload {
    @Override
    public int getLength() {
      return payload.getLength();
    }

    @Override
    public ByteBuffer getBuffer() {
      return payload.getBuffer();
    }

    @Override
    public void close() {
      payload.close();
      onClose.run();
    }
  }
}

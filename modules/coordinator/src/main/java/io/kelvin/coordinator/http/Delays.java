package io.kelvin.coordinator.http;

import io.kelvin.transport.EventLoop;
import java.util.concurrent.CompletableFuture;

/** Timers as futures. */
final class Delays {
  private Delays() {}

  /** Returns a future that completes on {@code loop} after {@code delayMillis}. */
  static CompletableFuture<Void> createDelay(EventLoop loop, long delayMillis) {
    CompletableFuture<Void> delay = new CompletableFuture<>();
    loop.schedule(delayMillis, () -> delay.complete(null));
    return delay;
  }
}

package io.kelvin.executor.read;

import com.google.protobuf.MessageLite;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.Method;
import io.kelvin.transport.Transport;
import java.util.concurrent.CompletableFuture;

/** Adds the states of bulk connections that a fake network lacks. */
final class FaultyTransport implements Transport {
  /** Whether new bulk calls neither complete nor time out. */
  boolean isBulkThreadBlocked;

  boolean isReceivingSlowly;

  private final Transport delegate;

  FaultyTransport(Transport delegate) {
    this.delegate = delegate;
  }

  @Override
  public boolean isReceivingSlowly() {
    return isReceivingSlowly;
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<Envelope<R>> exchange(
      String address, Method<Q, R> method, Envelope<Q> request, long timeoutMillis) {
    return isBulkThreadBlocked && method.isBulk()
        ? new CompletableFuture<>()
        : delegate.exchange(address, method, request, timeoutMillis);
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite> void register(
      Method<Q, R> method, Handler<Q, R> handler) {
    delegate.register(method, handler);
  }
}

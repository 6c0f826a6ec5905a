package io.kelvin.protocol;

import com.google.protobuf.MessageLite;
import io.kelvin.transport.Method;
import java.util.concurrent.CompletableFuture;

/** Calls to whichever coordinator leads. */
public interface Leader {
  /**
   * Calls {@code method}, and tries other coordinators after NOT_LEADER, UNAVAILABLE or silence,
   * until {@code timeoutMillis} has passed. The future completes on any thread.
   */
  <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      Method<Q, R> method, Q request, long timeoutMillis);
}

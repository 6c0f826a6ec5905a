package io.kelvin.transport;

import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * The transport's side of a request that a handler keeps waiting. Its methods, except {@link
 * #execute}, are confined to the thread that invoked the handler; actions run on that thread too.
 */
public interface InboundCall extends Executor {
  /** A call without a connection, which is never cancelled and does not wait for the link. */
  InboundCall UNQUEUED =
      new InboundCall() {
        private final Client client = () -> false;

        @Override
        public Client getClient() {
          return client;
        }

        @Override
        public void setCancelAction(Runnable action) {}

        @Override
        public void enqueueResponse(SendQueue.Demand demand, Consumer<Boolean> action) {
          action.accept(true);
        }

        @Override
        public void execute(Runnable action) {
          action.run();
        }
      };

  /** The receiving end of a connection, which is equal for all its calls. Thread-safe. */
  interface Client {
    /** Returns whether its queued responses have long been waiting for it to take earlier ones. */
    boolean isBlocked();
  }

  Client getClient();

  /**
   * Sets what runs if the caller cancels, times out or disconnects before the response. The call
   * has then left the send queue, and {@code action} must complete the handler's future.
   */
  void setCancelAction(Runnable action);

  /**
   * Waits in the {@link SendQueue}. {@code action} gets false after {@link
   * SendQueue#MAX_WAIT_MILLIS}. Otherwise it gets true, and either completes the handler's future
   * at once, or sends nothing and enqueues the call again later.
   */
  void enqueueResponse(SendQueue.Demand demand, Consumer<Boolean> action);
}

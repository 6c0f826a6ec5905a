package io.kelvin.driver;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Runs a limited number of operations per key, in their order. Confined to the event loop. */
final class ConcurrencyLimiter {
  private static final class Queue {
    final Deque<CompletableFuture<Boolean>> waitingPermits = new ArrayDeque<>();
    int runningCount;
  }

  private final Executor loop;
  private final int maxRunningCount;
  private final Map<String, Queue> queues = new HashMap<>();

  ConcurrencyLimiter(Executor loop, int maxRunningCount) {
    this.loop = loop;
    this.maxRunningCount = maxRunningCount;
  }

  /** Starts {@code operation}, and completes, on the event loop. */
  <T> CompletableFuture<T> runOperation(String key, Supplier<CompletableFuture<T>> operation) {
    Queue queue = queues.computeIfAbsent(key, _ -> new Queue());
    CompletableFuture<Boolean> permit = new CompletableFuture<>();
    if (queue.runningCount < maxRunningCount) {
      queue.runningCount++;
      permit.complete(true);
    } else {
      queue.waitingPermits.add(permit);
    }
    return permit
        .thenCompose(_ -> operation.get())
        .whenCompleteAsync((_, _) -> releasePermit(key, queue), loop);
  }

  private void releasePermit(String key, Queue queue) {
    CompletableFuture<Boolean> next = queue.waitingPermits.poll();
    if (next != null) {
      next.complete(true);
    } else if (--queue.runningCount == 0) {
      queues.remove(key);
    }
  }
}

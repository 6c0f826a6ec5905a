package io.kelvin.executor;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Limits the running tasks, and starts the others in the order of a {@link FairQueue}. Confined to
 * the event loop.
 */
final class TaskScheduler {
  private final FairQueue<Supplier<CompletableFuture<?>>> jobs = new FairQueue<>();
  private int freeSlotCount;
  private boolean isStarting;

  TaskScheduler(int slotCount) {
    freeSlotCount = slotCount;
  }

  /** Calls {@code start} when a slot is free, and frees the slot when its future completes. */
  void submit(QueryFlow flow, double costSeconds, Supplier<CompletableFuture<?>> start) {
    jobs.add(flow, costSeconds, start);
    startJobs();
  }

  /** Drops the query's waiting tasks. */
  void cancel(QueryFlow flow) {
    jobs.removeFlow(flow);
  }

  private void startJobs() {
    if (isStarting) {
      return;
    }
    isStarting = true;
    while (freeSlotCount > 0 && !jobs.isEmpty()) {
      freeSlotCount--;
      jobs.removeNext()
          .get()
          .whenComplete(
              (value, failure) -> {
                freeSlotCount++;
                startJobs();
              });
    }
    isStarting = false;
  }
}

package io.kelvin.compute;

import io.kelvin.transport.Failures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** Runs an asynchronous step for each element of a list, with a bounded number in flight. */
final class AsyncLoop<T> {
  interface Step<T> {
    /** Steps with the same {@code workerIndex} never overlap. */
    CompletableFuture<?> runStep(T element, int workerIndex);
  }

  private final List<T> elements;
  private final Step<T> step;
  private final AtomicInteger nextIndex = new AtomicInteger();

  private AsyncLoop(List<T> elements, Step<T> step) {
    this.elements = elements;
    this.step = step;
  }

  static <T> CompletableFuture<Void> runInOrder(
      List<T> elements, Function<T, CompletableFuture<?>> step) {
    return runSteps(elements, 1, (element, _) -> step.apply(element));
  }

  /** After a failure no step starts, and the result fails once the running steps have ended. */
  static <T> CompletableFuture<Void> runSteps(List<T> elements, int workerCount, Step<T> step) {
    AsyncLoop<T> loop = new AsyncLoop<>(elements, step);
    CompletableFuture<?>[] workers =
        new CompletableFuture<?>[Math.min(workerCount, elements.size())];
    for (int workerIndex = 0; workerIndex < workers.length; workerIndex++) {
      workers[workerIndex] = new CompletableFuture<>();
      loop.runWorker(workerIndex, workers[workerIndex]);
    }
    return CompletableFuture.allOf(workers);
  }

  private void runWorker(int workerIndex, CompletableFuture<?> completion) {
    for (int index = nextIndex.getAndIncrement();
        index < elements.size();
        index = nextIndex.getAndIncrement()) {
      T element = elements.get(index);
      CompletableFuture<Void> result =
          Failures.capture(() -> step.runStep(element, workerIndex).thenRun(() -> {}));
      if (result.state() != Future.State.SUCCESS) {
        result.whenComplete(
            (_, failure) -> {
              if (failure == null) {
                runWorker(workerIndex, completion);
              } else {
                nextIndex.set(elements.size());
                completion.completeExceptionally(failure);
              }
            });
        return;
      }
    }
    completion.complete(null);
  }
}

package io.kelvin.compute.compaction;

import io.kelvin.transport.EventLoop;
import io.kelvin.transport.Failures;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Runs asynchronous steps in order of their indices, a bounded number at a time. */
final class ParallelLoop {
  private final EventLoop loop;
  private final int stepCount;
  private final int parallelism;
  private final IntFunction<CompletableFuture<?>> step;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private int nextIndex;
  private int runningCount;
  private @Nullable Throwable firstFailure;

  private ParallelLoop(
      EventLoop loop, int stepCount, int parallelism, IntFunction<CompletableFuture<?>> step) {
    this.loop = loop;
    this.stepCount = stepCount;
    this.parallelism = parallelism;
    this.step = step;
  }

  /**
   * Starts each step on {@code loop}, and none after a failure. The future completes on the loop
   * once no step is running, so that the caller can then release what the steps use.
   */
  static CompletableFuture<Void> runSteps(
      EventLoop loop, int stepCount, int parallelism, IntFunction<CompletableFuture<?>> step) {
    ParallelLoop steps = new ParallelLoop(loop, stepCount, parallelism, step);
    loop.execute(steps::startSteps);
    return steps.completion;
  }

  private void startSteps() {
    while (firstFailure == null && nextIndex < stepCount && runningCount < parallelism) {
      int index = nextIndex++;
      runningCount++;
      Failures.capture(() -> step.apply(index).thenAccept(_ -> {}))
          .whenCompleteAsync(
              (_, failure) -> {
                runningCount--;
                firstFailure = firstFailure == null ? failure : firstFailure;
                startSteps();
              },
              loop);
    }
    if (runningCount == 0) {
      if (firstFailure == null) {
        completion.complete(null);
      } else {
        completion.completeExceptionally(firstFailure);
      }
    }
  }
}

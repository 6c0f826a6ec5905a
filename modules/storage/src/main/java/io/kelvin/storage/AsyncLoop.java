package io.kelvin.storage;

import io.kelvin.transport.Failures;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** A loop over asynchronous steps, whose stack does not grow with those that complete at once. */
record AsyncLoop(
    int stepCount,
    IntFunction<CompletableFuture<Boolean>> step,
    CompletableFuture<Boolean> result) {

  /** Runs {@code step} for 0 to {@code stepCount - 1} until one is true, and returns if one was. */
  static CompletableFuture<Boolean> runUntilTrue(
      int stepCount, IntFunction<CompletableFuture<Boolean>> step) {
    AsyncLoop loop = new AsyncLoop(stepCount, step, new CompletableFuture<>());
    loop.runSteps(0);
    return loop.result;
  }

  private void runSteps(int firstIndex) {
    for (int index = firstIndex; index < stepCount; index++) {
      int current = index;
      CompletableFuture<Boolean> outcome = Failures.capture(() -> step.apply(current));
      if (outcome.state() != CompletableFuture.State.SUCCESS || outcome.resultNow()) {
        outcome.whenComplete(
            (isTrue, failure) -> {
              if (failure != null) {
                result.completeExceptionally(failure);
              } else if (isTrue) {
                result.complete(true);
              } else {
                runSteps(current + 1);
              }
            });
        return;
      }
    }
    result.complete(false);
  }
}

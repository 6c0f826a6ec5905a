package io.kelvin.coordinator.replication;

import io.kelvin.coordinator.term.LeaderTerm;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Handles the elements of a queue one after another, and lets the event loop run in between. */
record QueueWorker<T>(
    LeaderTerm term, Supplier<@Nullable T> poll, Function<T, CompletableFuture<?>> handler) {

  /** Completes once {@code poll} has returned null to all {@code workerCount} workers. */
  CompletableFuture<Void> drainQueue(int workerCount) {
    return CompletableFuture.allOf(
        IntStream.range(0, workerCount)
            .mapToObj(_ -> new CompletableFuture<Void>())
            .map(this::handleNext)
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> handleNext(CompletableFuture<Void> completion) {
    term.yieldLoop()
        .thenCompose(
            _ -> {
              T element = poll.get();
              return element == null
                  ? CompletableFuture.completedFuture(false)
                  : handler.apply(element).thenApply(_ -> true);
            })
        .whenComplete(
            (hasMore, failure) -> {
              if (failure != null) {
                completion.completeExceptionally(failure);
              } else if (hasMore) {
                handleNext(completion);
              } else {
                completion.complete(null);
              }
            });
    return completion;
  }
}

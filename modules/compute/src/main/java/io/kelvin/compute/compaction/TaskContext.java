package io.kelvin.compute.compaction;

import io.kelvin.protocol.MemoryBudget;
import io.kelvin.storage.BlobContext;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/** What one task runs on. */
record TaskContext(
    BlobContext blobs,
    MemoryBudget budget,
    CompactionMemory memory,
    Executor workers,
    TaskState state,
    InputReader reader) {

  /** See {@link ParallelLoop#runSteps}. */
  CompletableFuture<Void> runSteps(
      int stepCount, int parallelism, IntFunction<CompletableFuture<?>> step) {
    return ParallelLoop.runSteps(blobs.loop(), stepCount, parallelism, step);
  }

  /** See {@link CompactionMemory#runWithMemory}. */
  <T> CompletableFuture<T> runWithMemory(long byteCount, Supplier<CompletableFuture<T>> work) {
    return memory.runWithMemory(byteCount, state, work);
  }

  /** Returns how many steps of {@code stepBytes} each run at once, in a share of the budget. */
  int getParallelism(long stepBytes, int maxParallelism) {
    return Math.clamp(budget.getBufferBytes() / 2 / stepBytes, 1, maxParallelism);
  }
}

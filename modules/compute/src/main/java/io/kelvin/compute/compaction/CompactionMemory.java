package io.kelvin.compute.compaction;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.MemoryBudget;
import io.kelvin.protocol.MemoryLender;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.Failures;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Borrows the memory of compaction from that of the node's accumulators. */
final class CompactionMemory {
  private static final long RETRY_INTERVAL_MILLIS = 100;

  /** A task that waits holds memory too, so its wait must end. */
  private static final long MAX_WAIT_MILLIS = 20_000;

  private final MemoryLender lender;
  private final EventLoop loop;
  private final long maxBytes;
  private long borrowedBytes;

  CompactionMemory(MemoryLender lender, MemoryBudget budget, EventLoop loop) {
    this.lender = lender;
    this.loop = loop;
    maxBytes = budget.getMaxPlanLoanBytes();
  }

  synchronized long getBorrowedBytes() {
    return borrowedBytes;
  }

  /**
   * Runs {@code work} while it holds {@code byteCount} bytes. Fails with TOO_LARGE if the node can
   * never lend them, and with REFUSED if they do not become free.
   */
  <T> CompletableFuture<T> runWithMemory(
      long byteCount, TaskState task, Supplier<CompletableFuture<T>> work) {
    if (byteCount > maxBytes) {
      return CompletableFuture.failedFuture(
          new KelvinException(
              ErrorCode.TOO_LARGE,
              "a compaction task needs %d bytes, and node.memory allows %d"
                  .formatted(byteCount, maxBytes)));
    }
    return borrowBytes(byteCount, task, loop.getMillis() + MAX_WAIT_MILLIS)
        .thenCompose(_ -> Failures.capture(work).whenComplete((_, _) -> returnBytes(byteCount)));
  }

  private CompletableFuture<Void> borrowBytes(long byteCount, TaskState task, long deadlineMillis) {
    if (tryBorrowBytes(byteCount)) {
      return CompletableFuture.completedFuture(null);
    }
    if (loop.getMillis() >= deadlineMillis) {
      return CompletableFuture.failedFuture(
          new KelvinException(
              ErrorCode.REFUSED,
              "the %d bytes of memory that a compaction task needs have been in use for %d ms"
                  .formatted(byteCount, MAX_WAIT_MILLIS)));
    }
    CompletableFuture<Void> delay = new CompletableFuture<>();
    loop.schedule(RETRY_INTERVAL_MILLIS, () -> delay.complete(null));
    return delay
        .thenRun(task::checkNotCancelled)
        .thenCompose(_ -> borrowBytes(byteCount, task, deadlineMillis));
  }

  private synchronized boolean tryBorrowBytes(long byteCount) {
    boolean isGranted = borrowedBytes + byteCount <= maxBytes && lender.tryBorrowBytes(byteCount);
    borrowedBytes += isGranted ? byteCount : 0;
    return isGranted;
  }

  private synchronized void returnBytes(long byteCount) {
    borrowedBytes -= byteCount;
    lender.returnBytes(byteCount);
  }
}

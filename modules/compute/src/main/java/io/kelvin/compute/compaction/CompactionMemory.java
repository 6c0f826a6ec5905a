package io.kelvin.compute.compaction;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.MemoryBudget;
import io.kelvin.protocol.MemoryLender;
import io.kelvin.protocol.proto.PlanUsage;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.Failures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Borrows the memory of compaction from that of the node's accumulators. The loan shrinks only when
 * a task ends, so that a task does not wait for queries again between its steps.
 */
final class CompactionMemory {
  private static final long RETRY_INTERVAL_MILLIS = 100;

  /** Long enough for a running query to end, and below the leader's limit on a stalled task. */
  private static final long MAX_WAIT_MILLIS = 240_000;

  private static final long LOAN_UNIT_BYTES = 4096;

  private final MemoryLender lender;
  private final EventLoop loop;
  private final long maxBytes;
  private final List<Long> awaitedByteCounts = new ArrayList<>();
  private long borrowedBytes;
  private long usedBytes;
  private int taskCount;

  CompactionMemory(MemoryLender lender, MemoryBudget budget, EventLoop loop) {
    this.lender = lender;
    this.loop = loop;
    maxBytes = budget.getMaxPlanLoanBytes();
  }

  /**
   * Adds the loan, and what the waiting steps lack, which admission then withholds from queries.
   * Bytes that plans block are not withheld, since those plans' queries may be waiting for them.
   */
  synchronized PlanUsage addUsage(PlanUsage plans) {
    long lackingBytes =
        awaitedByteCounts.stream()
            .mapToLong(byteCount -> usedBytes + byteCount)
            .filter(loanBytes -> loanBytes + plans.getBorrowedBytes() <= maxBytes)
            .map(loanBytes -> loanBytes - borrowedBytes)
            .reduce(0, Math::max);
    return plans.toBuilder()
        .setBorrowedBytes(plans.getBorrowedBytes() + borrowedBytes)
        .setAwaitedBytes(Math.max(plans.getAwaitedBytes(), lackingBytes))
        .build();
  }

  synchronized void beginTask() {
    taskCount++;
  }

  synchronized void endTask() {
    taskCount--;
    returnUnusedBytes();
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
    addAwaitedBytes(byteCount);
    return borrowBytes(byteCount, task, loop.getMillis() + MAX_WAIT_MILLIS)
        .whenComplete((_, _) -> removeAwaitedBytes(byteCount))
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

  private synchronized void addAwaitedBytes(Long byteCount) {
    awaitedByteCounts.add(byteCount);
  }

  private synchronized void removeAwaitedBytes(Long byteCount) {
    awaitedByteCounts.remove(byteCount);
  }

  private synchronized boolean tryBorrowBytes(long byteCount) {
    long lackingBytes = roundUpLoan(usedBytes + byteCount) - borrowedBytes;
    if (usedBytes + byteCount > maxBytes
        || (lackingBytes > 0 && !lender.tryBorrowBytes(lackingBytes))) {
      return false;
    }
    borrowedBytes += Math.max(0, lackingBytes);
    usedBytes += byteCount;
    return true;
  }

  private synchronized void returnBytes(long byteCount) {
    usedBytes -= byteCount;
    // A step of a failed task can outlast it.
    if (taskCount == 0) {
      returnUnusedBytes();
    }
  }

  private void returnUnusedBytes() {
    lender.returnBytes(borrowedBytes - roundUpLoan(usedBytes));
    borrowedBytes = roundUpLoan(usedBytes);
  }

  private static long roundUpLoan(long byteCount) {
    return Math.ceilDiv(byteCount, LOAN_UNIT_BYTES) * LOAN_UNIT_BYTES;
  }
}

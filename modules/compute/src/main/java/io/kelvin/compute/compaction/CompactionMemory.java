package io.kelvin.compute.compaction;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.CompactionMethods;
import io.kelvin.protocol.MemoryBudget;
import io.kelvin.protocol.MemoryLender;
import io.kelvin.protocol.proto.PlanUsage;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.Failures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Borrows the memory of compaction from that of the node's accumulators, for steps in order of
 * arrival.
 *
 * <p>Compaction claims the memory of one step against queries; further steps run beside it only in
 * free memory. Once the lender has refused bytes, that step's memory is retained from task to task,
 * so that compaction waits for a query's end once, and not in each task. See
 * journal/compaction-share.md.
 */
final class CompactionMemory {
  private static final long RETRY_INTERVAL_MILLIS = 100;

  /** Long enough for a running query to end, and below the leader's limit on a stalled task. */
  private static final long MAX_WAIT_MILLIS = 240_000;

  private static final long LOAN_UNIT_BYTES = 4096;

  private record Step(
      long byteCount, TaskState task, long deadlineMillis, CompletableFuture<Void> start) {}

  private final MemoryLender lender;
  private final EventLoop loop;
  private final long maxBytes;
  private final Deque<Step> waitingSteps = new ArrayDeque<>();
  private long borrowedBytes;
  private long usedBytes;
  private long maxStepBytes;
  private boolean isContended;
  private boolean isRetryScheduled;
  private int taskCount;
  private EventLoop.Timer retentionTimer = () -> {};

  CompactionMemory(MemoryLender lender, MemoryBudget budget, EventLoop loop) {
    this.lender = lender;
    this.loop = loop;
    maxBytes = budget.getMaxPlanLoanBytes();
  }

  /**
   * Adds the loan, and what it lacks for the largest waiting step, which admission then withholds
   * from queries. Bytes that plans block are not withheld, since those plans' queries may be
   * waiting for them.
   */
  synchronized PlanUsage addUsage(PlanUsage plans) {
    long lackingBytes =
        waitingSteps.stream()
            .mapToLong(step -> roundUpLoan(step.byteCount()))
            .filter(loanBytes -> loanBytes + plans.getBorrowedBytes() <= roundUpLoan(maxBytes))
            .map(loanBytes -> loanBytes - borrowedBytes)
            .reduce(0, Math::max);
    return plans.toBuilder()
        .setBorrowedBytes(plans.getBorrowedBytes() + borrowedBytes)
        .setAwaitedBytes(Math.max(plans.getAwaitedBytes(), lackingBytes))
        .build();
  }

  synchronized void beginTask() {
    taskCount++;
    retentionTimer.cancel();
  }

  synchronized void endTask() {
    taskCount--;
    returnUnusedBytes();
    if (taskCount == 0) {
      retentionTimer = loop.schedule(CompactionMethods.LOAN_RETENTION_MILLIS, this::endRetention);
    }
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
    Step step =
        new Step(byteCount, task, loop.getMillis() + MAX_WAIT_MILLIS, new CompletableFuture<>());
    synchronized (this) {
      waitingSteps.add(step);
    }
    startSteps();
    return step.start()
        .thenCompose(_ -> Failures.capture(work).whenComplete((_, _) -> returnBytes(byteCount)));
  }

  /** The continuations of the steps run without the lock. */
  private void startSteps() {
    dequeueSteps().forEach(Runnable::run);
  }

  private synchronized List<Runnable> dequeueSteps() {
    List<Runnable> completions = new ArrayList<>();
    for (Step step : List.copyOf(waitingSteps)) {
      try {
        checkWait(step);
        if (step.equals(waitingSteps.getFirst()) && tryBorrowBytes(step.byteCount())) {
          waitingSteps.removeFirst();
          completions.add(() -> step.start().complete(null));
        }
      } catch (KelvinException error) {
        waitingSteps.remove(step);
        completions.add(() -> step.start().completeExceptionally(error));
      }
    }
    if (!waitingSteps.isEmpty() && !isRetryScheduled) {
      isRetryScheduled = true;
      loop.schedule(RETRY_INTERVAL_MILLIS, this::retrySteps);
    }
    return completions;
  }

  /** A step that fits in the loan waits only for other steps, and has no deadline. */
  private void checkWait(Step step) {
    step.task().checkNotCancelled();
    if (step.byteCount() > borrowedBytes && loop.getMillis() >= step.deadlineMillis()) {
      throw new KelvinException(
          ErrorCode.REFUSED,
          "the %d bytes of memory that a compaction task needs have been in use for %d ms"
              .formatted(step.byteCount(), MAX_WAIT_MILLIS));
    }
  }

  private void retrySteps() {
    synchronized (this) {
      isRetryScheduled = false;
    }
    startSteps();
  }

  private boolean tryBorrowBytes(long byteCount) {
    long lackingBytes = roundUpLoan(usedBytes + byteCount) - borrowedBytes;
    if (usedBytes + byteCount > maxBytes) {
      return false;
    }
    if (lackingBytes > 0 && !lender.tryBorrowBytes(lackingBytes)) {
      isContended = true;
      return false;
    }
    borrowedBytes += Math.max(0, lackingBytes);
    usedBytes += byteCount;
    maxStepBytes = Math.max(maxStepBytes, byteCount);
    return true;
  }

  private synchronized void returnBytes(long byteCount) {
    usedBytes -= byteCount;
    // A step of a failed task can outlast it.
    if (taskCount == 0) {
      returnUnusedBytes();
    }
    if (!waitingSteps.isEmpty()) {
      loop.execute(this::startSteps);
    }
  }

  private synchronized void endRetention() {
    isContended = false;
    maxStepBytes = 0;
    returnUnusedBytes();
  }

  private void returnUnusedBytes() {
    long retainedBytes = roundUpLoan(Math.max(usedBytes, isContended ? maxStepBytes : 0));
    long unusedBytes = Math.max(0, borrowedBytes - retainedBytes);
    lender.returnBytes(unusedBytes);
    borrowedBytes -= unusedBytes;
  }

  private static long roundUpLoan(long byteCount) {
    return Math.ceilDiv(byteCount, LOAN_UNIT_BYTES) * LOAN_UNIT_BYTES;
  }
}

package io.kelvin.compute.compaction;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.executor.partial.AccumulatorPool;
import io.kelvin.fakes.FakeLoop;
import io.kelvin.protocol.CompactionMethods;
import io.kelvin.protocol.MemoryBudget;
import io.kelvin.protocol.proto.PlanUsage;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A task's memory on a node whose queries have reserved all of it. */
final class CompactionMemoryTest {
  private static final MemoryBudget BUDGET = new MemoryBudget(64 << 20);
  private static final long STEP_BYTES = 8 << 20;

  private final FakeLoop loop = new FakeLoop();
  private final AccumulatorPool pool =
      new AccumulatorPool(BUDGET.getAccumulatorBytes(), Path.of("unused"));
  private final CompactionMemory memory = new CompactionMemory(pool, BUDGET, loop);

  @Test
  void reportsAwaitedBytesAndKeepsItsLoanBetweenSteps() {
    assertTrue(pool.tryBorrowBytes(BUDGET.getAccumulatorBytes()));
    memory.beginTask();
    CompletableFuture<?> step = runStep();
    loop.runFor(60_000);
    assertFalse(step.isDone());
    assertEquals(STEP_BYTES, memory.addUsage(PlanUsage.getDefaultInstance()).getAwaitedBytes());

    pool.returnBytes(STEP_BYTES);
    loop.runFor(1_000);
    assertEquals(true, step.resultNow());
    assertEquals(
        PlanUsage.newBuilder().setBorrowedBytes(STEP_BYTES).build(),
        memory.addUsage(PlanUsage.getDefaultInstance()));
    assertFalse(pool.tryBorrowBytes(1));
    assertEquals(true, runStep().resultNow());

    memory.endTask();
    loop.runFor(CompactionMethods.LOAN_RETENTION_MILLIS + 1);
    assertTrue(pool.tryBorrowBytes(STEP_BYTES));
  }

  @Test
  void retainsOneStepsMemoryFromTaskToTaskBesideQueries() {
    assertTrue(pool.tryBorrowBytes(BUDGET.getAccumulatorBytes() - STEP_BYTES));
    for (int taskIndex = 0; taskIndex < 3; taskIndex++) {
      memory.beginTask();
      CompletableFuture<Boolean> work = new CompletableFuture<>();
      var _ = memory.runWithMemory(STEP_BYTES, new TaskState(), () -> work);
      CompletableFuture<?> secondStep = runStep();
      assertFalse(secondStep.isDone());
      assertEquals(0, memory.addUsage(PlanUsage.getDefaultInstance()).getAwaitedBytes());

      work.complete(true);
      loop.runFor(1);
      assertEquals(true, secondStep.resultNow());
      memory.endTask();
      loop.runFor(CompactionMethods.LOAN_RETENTION_MILLIS - 1);
      assertFalse(pool.tryBorrowBytes(1));
    }
  }

  @Test
  void retainsNothingWithoutContention() {
    memory.beginTask();
    assertEquals(true, runStep().resultNow());
    memory.endTask();
    assertEquals(0, pool.getReservedBytes());
  }

  @Test
  void failsAWaitingStepOfACancelledTaskAndStartsTheNext() {
    assertTrue(pool.tryBorrowBytes(BUDGET.getAccumulatorBytes() - STEP_BYTES));
    memory.beginTask();
    TaskState task = new TaskState();
    CompletableFuture<?> largeStep =
        memory.runWithMemory(2 * STEP_BYTES, task, () -> CompletableFuture.completedFuture(true));
    CompletableFuture<?> nextStep = runStep();
    task.cancel();
    loop.runFor(1_000);
    assertTrue(largeStep.isCompletedExceptionally());
    assertEquals(true, nextStep.resultNow());
  }

  @Test
  void withholdsNoBytesThatPlansBlock() {
    assertTrue(pool.tryBorrowBytes(BUDGET.getAccumulatorBytes()));
    memory.beginTask();
    assertFalse(runStep().isDone());
    PlanUsage plans = PlanUsage.newBuilder().setBorrowedBytes(BUDGET.getMaxPlanLoanBytes()).build();
    assertEquals(plans, memory.addUsage(plans));
  }

  private CompletableFuture<?> runStep() {
    return memory.runWithMemory(
        STEP_BYTES, new TaskState(), () -> CompletableFuture.completedFuture(true));
  }
}

package io.kelvin.compute.compaction;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.executor.partial.AccumulatorPool;
import io.kelvin.fakes.FakeLoop;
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
    assertTrue(pool.tryBorrowBytes(STEP_BYTES));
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

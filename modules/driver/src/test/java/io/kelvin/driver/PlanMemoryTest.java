package io.kelvin.driver;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.fakes.FakeLoop;
import io.kelvin.protocol.MemoryBudget;
import io.kelvin.protocol.proto.PlanUsage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlanMemoryTest {
  private final FakeLoop loop = new FakeLoop();
  private final FakeMemoryLender accumulators = new FakeMemoryLender(192 << 20);

  /** Has 32 MiB for large plans. */
  private final PlanMemory memory = new PlanMemory(loop, new MemoryBudget(304 << 20), accumulators);

  private final List<String> delayedGrants = new ArrayList<>();

  @Test
  void largePlansWaitInOrderOfArrivalAndSmallOnesDoNot() {
    PlanMemory.Claim running = claimMebibytes("running", 20);
    claimMebibytes("first", 20);
    PlanMemory.Claim second = claimMebibytes("second", 5);

    assertEquals(2, second.getQueuePosition());
    assertTrue(claimMebibytes("small", 1).isGranted());
    running.release();
    assertDelayedGrants("first", "second");
  }

  @Test
  void planThatExceedsThePoolRunsAlone() {
    PlanMemory.Claim huge = claimMebibytes("huge", 100);
    PlanMemory.Claim cancelled = claimMebibytes("cancelled", 20);
    claimMebibytes("next", 20);
    claimMebibytes("last", 20);

    assertTrue(huge.isGranted());
    cancelled.release();
    huge.release();
    huge.release();
    assertDelayedGrants("next");
  }

  @Test
  void forcedGrantCountsAgainstLaterClaims() {
    PlanMemory.Claim running = claimMebibytes("running", 20);
    claimMebibytes("replacement", 20).markUrgent();
    running.release();

    assertDelayedGrants("replacement");
    assertFalse(claimMebibytes("later", 20).isGranted());
  }

  @Test
  void userWhoHoldsLeastGoesFirst() {
    PlanMemory.Claim ending = claimMebibytes("ending", 15);
    claimMebibytes("running", 15);
    claimForOtherUser("other user's first", 2);
    claimMebibytes("earlier", 15);
    claimForOtherUser("other user's second", 15);
    ending.release();

    assertDelayedGrants("other user's second");
  }

  @Test
  void hugePlanDelaysNoOtherUser() {
    claimMebibytes("huge", 100);
    PlanMemory.Claim blocked = memory.claimBytes("alan", 100 << 20, () -> {});

    assertFalse(blocked.isGranted());
    assertTrue(claimForOtherUser("other user", 20).isGranted());
    loop.runFor(PlanMemory.MAX_DEFERRAL_MILLIS + 1);
    assertFalse(memory.claimBytes("edsger", 2 << 20, () -> {}).isGranted());
  }

  @Test
  void plansBeyondTheAllowanceWaitForTheAccumulators() {
    assertTrue(accumulators.tryBorrowBytes(190 << 20));
    PlanMemory.Claim large = claimMebibytes("large", 20);
    large.markUrgent();

    assertDelayedGrants();
    assertEquals(16 << 20, memory.getUsage().getAwaitedBytes());
    assertTrue(claimMebibytes("small", 1).isGranted());
    accumulators.returnBytes(190 << 20);
    assertDelayedGrants("large");
    assertEquals(PlanUsage.newBuilder().setBorrowedBytes(16 << 20).build(), memory.getUsage());
    large.release();
    assertEquals(192 << 20, accumulators.getFreeBytes());
  }

  @Test
  void planThatCannotGrowWaitsWithoutMemoryAtItsPosition() {
    PlanMemory.Claim growing = claimMebibytes("growing", 1);
    PlanMemory.Claim running = claimMebibytes("running", 20);
    assertTrue(growing.tryGrow(10 << 20));
    claimMebibytes("later", 20);

    assertFalse(growing.tryGrow(20 << 20));
    growing.requeue(20 << 20);
    assertEquals(16 << 20, memory.getUsage().getBorrowedBytes());
    running.release();
    assertDelayedGrants("growing");
  }

  @Test
  void planThatCanNeverFitIsRefused() {
    assertTrue(claimMebibytes("largest", 172).isGranted());
    assertEquals(
        ErrorCode.REFUSED,
        assertThrows(KelvinException.class, () -> claimMebibytes("larger", 173)).getCode());
  }

  private void assertDelayedGrants(String... names) {
    loop.runFor(100);
    assertEquals(List.of(names), delayedGrants);
  }

  private PlanMemory.Claim claimMebibytes(String name, long mebibytes) {
    return memory.claimBytes("ada", mebibytes << 20, () -> delayedGrants.add(name));
  }

  private PlanMemory.Claim claimForOtherUser(String name, long mebibytes) {
    return memory.claimBytes("grace", mebibytes << 20, () -> delayedGrants.add(name));
  }
}

package io.kelvin.executor.schedule;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.fakes.FakeLoop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OverloadOrderTest {
  private static final double SMALL_SIZE = 5e5;
  private static final double LARGE_SIZE = 4e6;

  private final OverloadOrder order = new OverloadOrder();

  @Test
  void batchRunsInOrderOfArrivalUntilTheNodeIsOverloaded() {
    assertFalse(order.updateQueryCount(24));
    assertTrue(getDeadlineMillis(LARGE_SIZE, 0, 0) < getDeadlineMillis(SMALL_SIZE, 1_000, 1_000));
    assertTrue(order.updateQueryCount(25));
    assertTrue(getDeadlineMillis(SMALL_SIZE, 60_000, 60_000) < getDeadlineMillis(LARGE_SIZE, 0, 0));
  }

  @Test
  void overloadEndsOnlyWellBelowItsStart() {
    assertTrue(order.updateQueryCount(25));
    assertFalse(order.updateQueryCount(16));
    assertTrue(order.getOffsetMillis(LARGE_SIZE) > 0);
    assertTrue(order.updateQueryCount(15));
    assertEquals(0, order.getOffsetMillis(LARGE_SIZE));
  }

  @Test
  void largestQueryYieldsToTheSmallestForAtMostFiveMinutes() {
    order.updateQueryCount(120);
    assertTrue(getDeadlineMillis(1e15, 0, 0) < getDeadlineMillis(0, 300_001, 300_001));
  }

  @Test
  void laterTasksOfALargeQueryDoNotYieldAgain() {
    long regularMillis = getDeadlineMillis(1e9, 0, 200_000);
    order.updateQueryCount(120);
    assertEquals(regularMillis, getDeadlineMillis(1e9, 0, 200_000));
  }

  @Test
  void mergeOfASmallQueryPassesASecondOfQueuedScans() {
    FakeLoop clock = new FakeLoop();
    List<Runnable> threadJobs = new ArrayList<>();
    List<String> names = new ArrayList<>();
    Workers workers =
        new Workers(threadJobs::add, threadJobs::add, clock, new UserShares(clock::getMillis));
    order.updateQueryCount(120);
    workers.submitScan(createPriority(LARGE_SIZE), () -> names.add("scan"));
    clock.runFor(1_000);
    workers.submitUrgent(createPriority(SMALL_SIZE), () -> names.add("merge"));
    threadJobs.forEach(Runnable::run);
    assertEquals(List.of("merge", "scan"), names);
  }

  @Test
  void onlyAFarLargerQueryStaysOutOfAJob() {
    assertFalse(createPriority(LARGE_SIZE).yieldsTo(createPriority(SMALL_SIZE)));
    order.updateQueryCount(120);
    assertTrue(createPriority(LARGE_SIZE).yieldsTo(createPriority(SMALL_SIZE)));
    assertFalse(createPriority(1.5 * SMALL_SIZE).yieldsTo(createPriority(SMALL_SIZE)));
    assertFalse(createPriority(SMALL_SIZE).yieldsTo(createPriority(LARGE_SIZE)));
  }

  private QueryPriority createPriority(double size) {
    return QueryPriority.chooseBeside("ada", size, size, size, size)
        .withOverloadOffset(() -> order.getOffsetMillis(size));
  }

  private long getDeadlineMillis(double size, long startMillis, long arrivalMillis) {
    QueryPriority priority = createPriority(size);
    return priority.addOverloadOffset(
        startMillis, priority.getDeadlineMillis(startMillis, arrivalMillis));
  }
}

package io.kelvin.executor.schedule;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.fakes.FakeLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class WorkersTest {
  private static final QueryPriority LONG_QUERY = new QueryPriority("ada", 1e9);
  private static final QueryPriority SHORT_QUERY = new QueryPriority("ada", 1e4);

  private final FakeLoop clock = new FakeLoop();
  private final Queue<Runnable> threadJobs = new ArrayDeque<>();
  private final Workers workers =
      new Workers(threadJobs::add, threadJobs::add, clock, new UserShares(clock::getMillis));
  private final List<String> order = new ArrayList<>();

  @Test
  void shortQueryOvertakesOnlyTheRecentJobsOfALongOne() {
    workers.submitScan(LONG_QUERY, () -> order.add("old"));
    clock.runFor(1_000);
    workers.submitScan(LONG_QUERY, () -> order.add("recent"));
    workers.submitScan(SHORT_QUERY, () -> order.add("short"));
    threadJobs.forEach(Runnable::run);
    assertEquals(List.of("old", "short", "recent"), order);
  }

  @Test
  void jobThatAdvancesIsNotStalled() {
    workers.submitScan(LONG_QUERY, () -> order.add("scan"));
    clock.runFor(1_000);
    assertEquals(1_000, workers.getStalledMillis());
    workers.recordStep();
    assertEquals(0, workers.getStalledMillis());
  }
}

package io.kelvin.executor;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TaskSchedulerTest {
  private static final int SLOT_COUNT = 2;

  private final TaskScheduler scheduler = new TaskScheduler(SLOT_COUNT);
  private final Queue<CompletableFuture<Boolean>> runningTasks = new ArrayDeque<>();
  private final List<QueryFlow> startedFlows = new ArrayList<>();

  @Test
  void userWithManyQueriesGetsNoMoreThanAnother() {
    QueryFlow single = new QueryFlow("ada", 10);
    IntStream.range(0, 5).forEach(_ -> submitTasks(new QueryFlow("grace", 10), 100));
    submitTasks(single, 100);
    finishTasks(100);
    assertEquals(50, Collections.frequency(startedFlows, single), 2);
  }

  @Test
  void shortQueryOvertakesALongOneThatStillAdvances() {
    QueryFlow longQuery = new QueryFlow("ada", 20);
    QueryFlow shortQuery = new QueryFlow("ada", 1);
    submitTasks(longQuery, 200);
    submitTasks(shortQuery, 200);
    finishTasks(100);
    int longCount = Collections.frequency(startedFlows, longQuery);
    assertTrue(longCount > SLOT_COUNT && longCount < 25, "tasks of the long query: " + longCount);
  }

  @Test
  void cancelDropsWaitingTasksAndFailureFreesASlot() {
    QueryFlow cancelled = new QueryFlow("ada", 1);
    QueryFlow other = new QueryFlow("ada", 1);
    submitTasks(cancelled, 10);
    submitTasks(other, 1);
    scheduler.cancel(cancelled);
    runningTasks.remove().completeExceptionally(new IllegalStateException());
    finishTasks(2);
    assertEquals(List.of(cancelled, cancelled, other), startedFlows);
  }

  private void submitTasks(QueryFlow flow, int count) {
    for (int task = 0; task < count; task++) {
      scheduler.submit(
          flow,
          0.1,
          () -> {
            CompletableFuture<Boolean> end = new CompletableFuture<>();
            startedFlows.add(flow);
            runningTasks.add(end);
            return end;
          });
    }
  }

  private void finishTasks(int count) {
    for (int task = 0; task < count; task++) {
      assertTrue(runningTasks.size() <= SLOT_COUNT);
      runningTasks.remove().complete(true);
    }
  }
}

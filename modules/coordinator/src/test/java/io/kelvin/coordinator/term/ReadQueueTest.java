package io.kelvin.coordinator.term;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.catalog.Catalog.StepwiseRead;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReadQueueTest {
  private final Queue<Runnable> events = new ArrayDeque<>();
  private final ReadQueue queue = new ReadQueue(events::add, this::checkTerm);
  private final List<String> endedNames = new ArrayList<>();
  private int totalStepCount;
  private boolean hasTermEnded;

  @Test
  void eachEventHasOneStepAndLongReadsEndInOrderAfterTheShortOnes() {
    startRead("first", 1_000);
    startRead("second", 500);
    assertTrue(startRead("immediate", 1).isDone());
    for (int eventCount = 0; !events.isEmpty(); eventCount++) {
      if (eventCount == 200) {
        startRead("short", ReadQueue.MAX_SHORT_STEP_COUNT);
      }
      assertEquals(1, events.size());
      int previousCount = totalStepCount;
      events.remove().run();
      assertEquals(previousCount + 1, totalStepCount);
    }
    assertEquals(List.of("immediate", "short", "first", "second"), endedNames);
  }

  @Test
  void readsOfOneEventDoNotAllRunInIt() {
    for (int index = 0; index < 1_000; index++) {
      queue.enqueueRead(createRead("read-" + index, 1 + index % 3));
    }
    assertEquals(0, totalStepCount);
    while (!events.isEmpty()) {
      int previousCount = totalStepCount;
      events.remove().run();
      assertTrue(totalStepCount - previousCount <= 4);
    }
    assertEquals(1_000, endedNames.size());
  }

  @Test
  void endOfTheTermFailsEveryRead() {
    List<CompletableFuture<String>> results = List.of(startRead("a", 5), startRead("b", 5));
    hasTermEnded = true;
    while (!events.isEmpty()) {
      events.remove().run();
    }
    assertEquals(2, totalStepCount);
    results.forEach(
        result ->
            assertEquals(
                ErrorCode.NOT_LEADER, KelvinException.from(result.exceptionNow()).getCode()));
  }

  private void checkTerm() {
    if (hasTermEnded) {
      throw LeaderTerm.createNotLeaderError();
    }
  }

  private CompletableFuture<String> startRead(String name, int stepCount) {
    return queue.runRead(createRead(name, stepCount));
  }

  private StepwiseRead<String> createRead(String name, int stepCount) {
    int[] remainingCount = {stepCount};
    return () -> {
      totalStepCount++;
      if (--remainingCount[0] > 0) {
        return Optional.empty();
      }
      endedNames.add(name);
      return Optional.of(name);
    };
  }
}

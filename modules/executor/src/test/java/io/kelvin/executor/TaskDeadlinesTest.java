package io.kelvin.executor;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class TaskDeadlinesTest {
  private final TaskDeadlines deadlines = new TaskDeadlines();

  @Test
  void twoWindowsAfterALossGetTheLastDeadline() {
    assertEquals(1_000, deadlines.assignDeadline(1_000, 1));
    deadlines.recordLoss();
    assertEquals(1_000, deadlines.assignDeadline(20_000, 1));
    assertEquals(1_000, deadlines.assignDeadline(30_000, 2));
    assertEquals(40_000, deadlines.assignDeadline(40_000, 1));
  }

  @Test
  void lossBeforeTheFirstTaskChangesNothing() {
    deadlines.recordLoss();
    assertEquals(1_000, deadlines.assignDeadline(1_000, 1));
  }
}

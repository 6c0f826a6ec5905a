package io.kelvin.core;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StepAlignmentTest {
  private static Grid createGrid(String start, String end, String step) {
    return QueryParser.parseGrid(
        Json.write(
            Json.createObject(
                "bbox", List.of(0, 0, 1, 1),
                "time", List.of("2026-" + start, "2026-" + end),
                "grid", Json.createObject("resolution", 1, "time_step", step))));
  }

  @ParameterizedTest
  @CsvSource({
    // A range without steps can only grow.
    "01-05, 01-10, 01-01, 01-11, , 1, 0, 5, '[0]'",
    "01-05, 01-10, 01-06, 01-11, , 1, 0, 0, '[]'",
    // A short last step grows, and further steps follow.
    "01-01, 01-06, 01-01, 01-12, P2D, 2, 0, 5, '[0, 1, 2]'",
    // The range loses a part of a step, and then a whole step of a group.
    "01-01, 01-07, 01-01, 01-06, P2D, 1, 0, 4, '[0, 1]'",
    "01-01, 01-05, 01-01, 01-04, P1D, 2, 0, 2, '[0]'",
    // The start moves by a group, by half a group, and by half a step.
    "01-01, 01-09, 01-03, 01-11, P1D, 2, 1, 6, '[0, 1, 2, 3]'",
    "01-03, 01-05, 01-01, 01-05, P1D, 2, -1, 2, '[0, 1]'",
    "01-01, 01-09, 01-02, 01-10, P1D, 2, 0, 0, '[]'",
    "01-01, 01-09, 01-02, 01-10, P2D, 1, 0, 0, '[]'",
    // The base's months start on the 31st, and the others on the 28th.
    "01-31, 05-31, 02-28, 05-28, P1M, 1, 1, 0, '[]'",
  })
  void groupIsAlignedIfItContainsTheStepsOfTheBase(
      String baseStart,
      String baseEnd,
      String start,
      String end,
      String step,
      int stepsPerBlock,
      int expectedShift,
      int expectedDayCount,
      String expectedGroups) {
    StepAlignment alignment =
        new StepAlignment(
            createGrid(baseStart, baseEnd, step), createGrid(start, end, step), stepsPerBlock);

    assertEquals(expectedGroups, alignment.getAlignedGroups().boxed().toList().toString());
    assertEquals(expectedShift, alignment.getGroupShift());
    assertEquals(expectedDayCount * 86_400_000.0, alignment.getKeptMillis());
  }
}

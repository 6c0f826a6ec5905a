package io.kelvin.executor.schedule;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class QueryPriorityTest {
  @Test
  void smallQueryOvertakesOneThatArrivedSecondsEarlier() {
    assertTrue(getDeadlineMillis(1e4, 8_000) < getDeadlineMillis(5e6, 0));
  }

  @Test
  void queriesOfSecondsRunInOrderOfArrival() {
    assertTrue(getDeadlineMillis(8e6, 0) < getDeadlineMillis(2e6, 1_500));
  }

  @Test
  void longQueryYieldsForAtMostOneMinute() {
    assertTrue(getDeadlineMillis(8e6, 40_000) < getDeadlineMillis(1e12, 0));
    assertTrue(getDeadlineMillis(1e12, 0) < getDeadlineMillis(0, 60_001));
  }

  @Test
  void lateTaskKeepsThePositionOfItsQueryOnlyForSeconds() {
    QueryPriority priority = new QueryPriority("ada", 5e6);
    assertTrue(priority.getDeadlineMillis(0, 10_000) < getDeadlineMillis(5e6, 1));
    assertTrue(priority.getDeadlineMillis(0, 100_000) > getDeadlineMillis(1e4, 100_000));
  }

  private static long getDeadlineMillis(double readingsPerCore, long arrivalMillis) {
    return new QueryPriority("ada", readingsPerCore)
        .getDeadlineMillis(arrivalMillis, arrivalMillis);
  }

  @Test
  void smallQueryOvertakesOneLargeQueryOfItsUserButNotABatch() {
    long largeMillis = new QueryPriority("ada", 4e6).getDeadlineMillis(0, 0);
    assertTrue(
        QueryPriority.chooseBeside("ada", 1e4, 4e6).getDeadlineMillis(1000, 1000) < largeMillis);
    QueryPriority inBatch = QueryPriority.chooseBeside("ada", 1e4, 4e6, 4e6, 4e6);
    assertTrue(inBatch.getDeadlineMillis(1000, 1000) > largeMillis);
    // It still overtakes the queries of hours.
    assertTrue(
        inBatch.getDeadlineMillis(60_000, 60_000)
            < new QueryPriority("ada", 1e10).getDeadlineMillis(0, 60_000));
  }

  @Test
  void earlierQueriesDoNotDeferALargeOne() {
    assertEquals(
        (double) new QueryPriority("ada", 4e6).getDeferralMillis(),
        (double) QueryPriority.chooseBeside("ada", 4e6, 4e6, 4e6).getDeferralMillis(),
        1);
  }
}

package io.kelvin.coordinator.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.Map;
import org.junit.jupiter.api.Test;

class RemainingTimeTest {
  @Test
  void followsThePredictionAndThenTheMeanRate() {
    assertEquals(50.0, RemainingTime.estimateSeconds(0.01, createStats(10, 1)));
    assertEquals(30.0, RemainingTime.estimateSeconds(0.25, createStats(10, 1)));
  }

  @Test
  void hasNoEstimateWithoutReportAfterThePredictionOrUnderALaterDriver() {
    assertNull(RemainingTime.estimateSeconds(0, Map.of()));
    assertNull(RemainingTime.estimateSeconds(0.01, createStats(61, 1)));
    assertNull(RemainingTime.estimateSeconds(0.25, createStats(10, 2)));
  }

  private static Map<String, Object> createStats(double runningSeconds, long epoch) {
    return Map.of(
        "predicted_seconds",
        60.0,
        "driver_epoch",
        epoch,
        "phase_seconds",
        Map.of("execute", runningSeconds));
  }
}

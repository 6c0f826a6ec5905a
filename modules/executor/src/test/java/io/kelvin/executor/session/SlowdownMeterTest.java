package io.kelvin.executor.session;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.protocol.proto.ScanComparison;
import org.junit.jupiter.api.Test;

class SlowdownMeterTest {
  private final SlowdownMeter meter = new SlowdownMeter(1);
  private long nowMillis;

  @Test
  void slowNodeIsDetectedAfterSecondsOfWorkAndClearedByHealthyWork() {
    recordScans(100, 100, 100, 100);
    recordScans(4, 500, 100, 100);
    assertEquals(0, meter.getSlowdown(nowMillis));
    recordScans(1, 500, 100, 100);
    assertEquals(5, meter.getSlowdown(nowMillis));
    recordScans(14, 100, 100, 100);
    assertEquals(5, meter.getSlowdown(nowMillis));
    recordScans(1, 100, 100, 100);
    assertEquals(0, meter.getSlowdown(nowMillis));
  }

  @Test
  void tasksOfUnusualSizeAreNoEvidence() {
    recordScans(100, 500, 10, 400);
    assertEquals(0, meter.getSlowdown(nowMillis));
  }

  @Test
  void statusExpiresLaterAfterEachRelapse() {
    recordScans(5, 500, 100, 100);
    nowMillis += 30_000;
    assertEquals(0, meter.getSlowdown(nowMillis));
    recordScans(1, 500, 100, 100);
    assertEquals(5, meter.getSlowdown(nowMillis + 59_999));
    assertEquals(0, meter.getSlowdown(nowMillis + 60_000));
  }

  @Test
  void expiredStatusIsReportedUntilTheNextComparison() {
    recordScans(5, 500, 100, 100);
    assertFalse(meter.hasSlowdownExpired(nowMillis));
    nowMillis += 30_000;
    assertTrue(meter.hasSlowdownExpired(nowMillis));
    recordScans(1, 100, 100, 100);
    assertFalse(meter.hasSlowdownExpired(nowMillis + 30_000));
  }

  private void recordScans(
      int count, long actualMillis, long minExpectedMillis, long maxExpectedMillis) {
    for (int index = 0; index < count; index++) {
      nowMillis += actualMillis;
      meter.recordComparison(
          ScanComparison.newBuilder()
              .setActualNanos(actualMillis * 1_000_000)
              .setMinExpectedNanos(minExpectedMillis * 1_000_000)
              .setMaxExpectedNanos(maxExpectedMillis * 1_000_000)
              .build(),
          nowMillis);
    }
  }
}

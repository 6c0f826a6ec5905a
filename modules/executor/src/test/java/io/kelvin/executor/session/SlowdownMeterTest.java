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

  @Test
  void slowScansOfANodeThatGetsItsCoreAreDismissed() {
    recordScans(3, 500, 100, 100);
    assertTrue(meter.needsMeasurement(nowMillis));
    recordScans(2, 500, 100, 100);
    meter.recordCoreShare(0.2, nowMillis);
    assertEquals(5, meter.getSlowdown(nowMillis));
    meter.recordCoreShare(0.9, nowMillis);
    assertFalse(meter.needsMeasurement(nowMillis));
    recordScans(10, 500, 100, 100);
    assertEquals(0, meter.getSlowdown(nowMillis));
    assertTrue(meter.needsMeasurement(nowMillis));
    assertEquals(5, meter.getSlowdown(nowMillis + 10_000));
  }

  @Test
  void oneCoreOfEightDismissesNothing() {
    SlowdownMeter largeMeter = new SlowdownMeter(8);
    largeMeter.recordComparison(
        ScanComparison.newBuilder()
            .setActualNanos(16_000_000_000L)
            .setMinExpectedNanos(2_000_000_000)
            .setMaxExpectedNanos(2_000_000_000)
            .build(),
        nowMillis);
    largeMeter.recordCoreShare(1, nowMillis);
    assertEquals(8, largeMeter.getSlowdown(nowMillis));
  }

  @Test
  void onePauseIsDismissed() {
    recordScans(1, 2_500, 50, 50);
    meter.recordCoreShare(1, nowMillis);
    assertEquals(0, meter.getSlowdown(nowMillis));
  }

  @Test
  void verySlowProcessorIsNotDismissed() {
    recordScans(5, 2_000, 100, 100);
    meter.recordCoreShare(1, nowMillis);
    assertEquals(20, meter.getSlowdown(nowMillis));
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

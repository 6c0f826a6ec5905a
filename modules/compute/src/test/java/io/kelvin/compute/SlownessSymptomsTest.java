package io.kelvin.compute;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.executor.session.SlowdownMeter;
import io.kelvin.protocol.proto.ScanComparison;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SlownessSymptomsTest {
  private static final long INTERVAL_MILLIS = 400;
  private static final long ROUND_TRIP_MILLIS = 100;

  private final SlowdownMeter meter = new SlowdownMeter(1);
  private final SlownessSymptoms symptoms = new SlownessSymptoms(meter);
  private long nowMillis;
  private long cpuNanos;
  private long receivedBytes;

  @BeforeEach
  void sendFirstHeartbeats() {
    sendHeartbeat(0, 0, 0);
    assertEquals(0, sendHeartbeat(0, 0, 0));
  }

  @Test
  void delaysBeyondTheUsualRoundTripAreCounted() {
    assertEquals(1, sendHeartbeat(100, 0.05, 0));
    assertEquals(2, sendHeartbeat(100, 0.9, 1_250));
    assertEquals(0, sendHeartbeat(10, 0, 0));
  }

  @Test
  void delayOfABusyNodeIsNoSymptom() {
    assertEquals(0, sendHeartbeat(500, 0.9, 10_000));
  }

  @Test
  void slowScansOfABusyNodeAreNotReportedToDrivers() {
    meter.recordComparison(
        ScanComparison.newBuilder()
            .setActualNanos(4_000_000_000L)
            .setMinExpectedNanos(1_000_000_000)
            .setMaxExpectedNanos(1_000_000_000)
            .build(),
        nowMillis);
    assertEquals(1, sendHeartbeat(0, 0.2, 10_000));
    assertEquals(4, meter.getSlowdown(nowMillis));
    assertEquals(0, sendHeartbeat(0, 0.7, 10_000));
    assertEquals(0, meter.getSlowdown(nowMillis));
  }

  private int sendHeartbeat(long delayMillis, double coreShare, long bytesPerMilli) {
    long elapsedMillis = INTERVAL_MILLIS + ROUND_TRIP_MILLIS + delayMillis;
    nowMillis += elapsedMillis;
    cpuNanos += (long) (coreShare * 1e6 * (double) elapsedMillis);
    receivedBytes += bytesPerMilli * elapsedMillis;
    int symptomCount =
        symptoms.recordHeartbeat(
            nowMillis, new CapacityProbe.Usage(cpuNanos, receivedBytes, 0), false);
    symptoms.recordResponse(INTERVAL_MILLIS);
    return symptomCount;
  }
}

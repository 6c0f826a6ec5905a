package io.kelvin.executor.session;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.protocol.proto.NodeSpeed;
import io.kelvin.protocol.proto.WorkStats;
import org.junit.jupiter.api.Test;

class SpeedMeterTest {
  private final SpeedMeter meter = new SpeedMeter();

  @Test
  void reportsNothingBeforeAnyWork() {
    meter.recordTask(1, 10, WorkStats.getDefaultInstance());
    assertEquals(NodeSpeed.getDefaultInstance(), meter.getSpeed());
  }

  @Test
  void ignoresColdAndOverloadedQueries() {
    for (int query = 0; query < 20; query++) {
      recordTask(query, query % 2 == 0 ? 30 : 1);
    }
    assertEquals(0.1, meter.getSpeed().getNanosPerCostUnit(), 1e-9);
    assertEquals(1e9, meter.getSpeed().getStorageBytesPerSecond(), 1);
  }

  @Test
  void ignoresTheColdStartOfTheFirstQuery() {
    for (int task = 0; task < 60; task++) {
      recordTask(1, task < 10 ? 50 : 1);
    }
    assertEquals(0.1, meter.getSpeed().getNanosPerCostUnit(), 0.01);
  }

  @Test
  void tinyScanCountsAsTheFixedCostOfATask() {
    meter.recordTask(
        1, 100, WorkStats.newBuilder().setReadingsScanned(1_024).setScanNanos(30_000_000));
    assertEquals(7.5, meter.getSpeed().getNanosPerCostUnit(), 1e-9);
    recordTask(2, 1);
    assertEquals(0.1, meter.getSpeed().getNanosPerCostUnit(), 1e-9);
  }

  @Test
  void followsALastingSlowdown() {
    for (int query = 0; query < 64; query++) {
      recordTask(query, query < 32 ? 1 : 4);
    }
    assertEquals(0.4, meter.getSpeed().getNanosPerCostUnit(), 1e-9);
  }

  private void recordTask(long queryId, long millis) {
    WorkStats.Builder stats =
        WorkStats.newBuilder()
            .setReadingsScanned(1_000_000)
            .setBytesRead(1_000_000)
            .setScanNanos(millis * 1_000_000)
            .setReadNanos(millis * 1_000_000);
    meter.recordTask(queryId, 10, stats);
  }
}

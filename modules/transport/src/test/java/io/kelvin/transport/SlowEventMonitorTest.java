package io.kelvin.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class SlowEventMonitorTest {
  private final List<String> reports = new ArrayList<>();
  private long nowMillis;
  private final SlowEventMonitor monitor = new SlowEventMonitor(() -> nowMillis, reports::add);

  @Test
  void reportsASlowEventWithItsStackAndCountsTheSimilarOnes() {
    runEvent(100);
    assertEquals(List.of(), reports);
    runEvent(150);
    runEvent(299);
    runEvent(101);
    assertEquals(1, reports.size());
    assertTrue(reports.getFirst().contains("took 150 ms, at "), reports.getFirst());
    assertTrue(reports.getFirst().contains("SlowEventMonitorTest.java:"), reports.getFirst());
    runEvent(300);
    assertTrue(reports.getLast().contains("; 2 other events"), reports.getLast());
    nowMillis += 10_000;
    runEvent(101);
    assertEquals(3, reports.size());
  }

  @Test
  void threadLoopTimesItsEvents() throws InterruptedException {
    BlockingQueue<String> loopReports = new LinkedBlockingQueue<>();
    try (ThreadEventLoop loop = new ThreadEventLoop("test")) {
      loop.reportSlowEvents(loopReports::add);
      loop.execute(
          () -> {
            long endMillis = loop.getMillis() + 2 * SlowEventMonitor.SLOW_EVENT_MILLIS;
            while (loop.getMillis() < endMillis) {
              LockSupport.parkNanos(1_000_000);
            }
          });
      String report = loopReports.poll(60, TimeUnit.SECONDS);
      assertTrue(report != null && report.startsWith("an event of the loop took"), report);
    }
  }

  private void runEvent(long durationMillis) {
    monitor.runEvent(
        () -> {
          nowMillis += durationMillis;
          monitor.sampleStack();
        });
  }
}

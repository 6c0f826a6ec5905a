package io.kelvin.transport;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Times the events of one loop, and reports the slow ones. Most events are anonymous stages of
 * futures, so another thread samples the stack of an event that is taking long.
 */
public final class SlowEventMonitor {
  public static final long SLOW_EVENT_MILLIS = 100;

  /** {@link #sampleStack} must be called this often. */
  static final long SAMPLE_INTERVAL_MILLIS = SLOW_EVENT_MILLIS / 2;

  /** Within this time after a report, only an event that is twice as slow is reported. */
  private static final long REPORT_INTERVAL_MILLIS = 10_000;

  private static final int MAX_FRAME_COUNT = 16;

  /** A sample refers to its event, since the event can end while it is taken. */
  private static final class Event {
    final Thread thread = Thread.currentThread();
    final long startMillis;
    volatile @Nullable String stack;

    Event(long startMillis) {
      this.startMillis = startMillis;
    }
  }

  private final LongSupplier millisClock;
  private final Consumer<String> reporter;
  private volatile @Nullable Event runningEvent;
  private long nextReportMillis = Long.MIN_VALUE;
  private long reportedDurationMillis;
  private long unreportedCount;

  /** {@code reporter} runs on the loop. */
  SlowEventMonitor(LongSupplier millisClock, Consumer<String> reporter) {
    this.millisClock = millisClock;
    this.reporter = reporter;
  }

  void runEvent(Runnable action) {
    Event event = new Event(millisClock.getAsLong());
    runningEvent = event;
    try {
      action.run();
    } finally {
      runningEvent = null;
    }
    long endMillis = millisClock.getAsLong();
    if (endMillis - event.startMillis > SLOW_EVENT_MILLIS) {
      reportEvent(event, endMillis);
    }
  }

  /** Called on another thread than the loop's. */
  void sampleStack() {
    Event event = runningEvent;
    if (event != null
        && event.stack == null
        && millisClock.getAsLong() - event.startMillis >= SAMPLE_INTERVAL_MILLIS) {
      StackTraceElement[] frames = event.thread.getStackTrace();
      event.stack =
          Arrays.stream(frames)
              .filter(frame -> frame.getClassName().startsWith("io.kelvin."))
              .limit(MAX_FRAME_COUNT)
              .map(frame -> frame.getFileName() + ":" + frame.getLineNumber())
              .collect(Collectors.joining(" < "));
    }
  }

  private void reportEvent(Event event, long endMillis) {
    long durationMillis = endMillis - event.startMillis;
    if (endMillis < nextReportMillis && durationMillis < 2 * reportedDurationMillis) {
      unreportedCount++;
      return;
    }
    String stack = event.stack;
    reporter.accept(
        "an event of the loop took %d ms, %s; %d other events took over %d ms since the last report"
            .formatted(
                durationMillis,
                stack == null ? "in which the process was probably paused" : "at " + stack,
                unreportedCount,
                SLOW_EVENT_MILLIS));
    nextReportMillis = endMillis + REPORT_INTERVAL_MILLIS;
    reportedDurationMillis = durationMillis;
    unreportedCount = 0;
  }
}

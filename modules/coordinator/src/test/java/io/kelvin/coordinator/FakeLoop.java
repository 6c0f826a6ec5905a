package io.kelvin.coordinator;

import io.kelvin.transport.EventLoop;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** An event loop with a simulated clock, shared by every node of a test. */
final class FakeLoop implements EventLoop {
  private static final long START_EPOCH_MILLIS = 1_800_000_000_000L;

  private record Event(long millis, long sequence, Runnable action) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::millis).thenComparingLong(Event::sequence));
  private long nowMillis;
  private long sequence;

  @Override
  public void execute(Runnable action) {
    schedule(0, action);
  }

  @Override
  public Timer schedule(long delayMillis, Runnable action) {
    Event event = new Event(nowMillis + delayMillis, sequence++, action);
    events.add(event);
    return () -> events.remove(event);
  }

  @Override
  public long getNanos() {
    return nowMillis * 1_000_000;
  }

  @Override
  public long getEpochMillis() {
    return START_EPOCH_MILLIS + nowMillis;
  }

  /** Moves the clock without running anything, as a pause of the whole machine does. */
  void skipTime(long millis) {
    nowMillis += millis;
  }

  void runFor(long millis) {
    long endMillis = nowMillis + millis;
    while (!events.isEmpty() && events.peek().millis() <= endMillis) {
      runNextEvent();
    }
    nowMillis = endMillis;
  }

  /** Runs until {@code condition} holds, and returns the simulated time that this took. */
  long runUntil(BooleanSupplier condition, long timeoutMillis) {
    long startMillis = nowMillis;
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.peek().millis() > startMillis + timeoutMillis) {
        throw new AssertionError("the condition did not hold within " + timeoutMillis + " ms");
      }
      runNextEvent();
    }
    return nowMillis - startMillis;
  }

  private void runNextEvent() {
    Event event = events.remove();
    nowMillis = Math.max(nowMillis, event.millis());
    event.action().run();
  }
}

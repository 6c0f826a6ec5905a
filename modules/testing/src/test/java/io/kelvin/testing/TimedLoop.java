package io.kelvin.testing;

import io.kelvin.transport.EventLoop;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/** Measures the real duration of the events that one node adds to a simulated loop. */
final class TimedLoop implements EventLoop {
  /** The CPU time excludes the garbage collector's pauses and the host's other load. */
  record Maxima(long cpuMillis, long elapsedMillis) {}

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final EventLoop loop;
  private long maxCpuNanos;
  private long maxElapsedNanos;

  TimedLoop(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns the longest durations of an event since the previous call. */
  Maxima takeMaxima() {
    Maxima maxima = new Maxima(maxCpuNanos / 1_000_000, maxElapsedNanos / 1_000_000);
    maxCpuNanos = 0;
    maxElapsedNanos = 0;
    return maxima;
  }

  @Override
  public void execute(Runnable action) {
    loop.execute(() -> runEvent(action));
  }

  @Override
  public Timer schedule(long delayMillis, Runnable action) {
    return loop.schedule(delayMillis, () -> runEvent(action));
  }

  @Override
  public long getNanos() {
    return loop.getNanos();
  }

  @Override
  public long getEpochMillis() {
    return loop.getEpochMillis();
  }

  private void runEvent(Runnable action) {
    long startNanos = System.nanoTime();
    long startCpuNanos = THREADS.getCurrentThreadCpuTime();
    action.run();
    maxCpuNanos = Math.max(maxCpuNanos, THREADS.getCurrentThreadCpuTime() - startCpuNanos);
    maxElapsedNanos = Math.max(maxElapsedNanos, System.nanoTime() - startNanos);
  }
}

package io.kelvin.transport;

import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An event loop on one daemon thread. An exception that escapes an action goes to the uncaught
 * exception handler, which stops a node's process. Actions submitted after close are discarded.
 */
public final class ThreadEventLoop implements EventLoop, AutoCloseable {
  private final ScheduledThreadPoolExecutor executor;
  private volatile @Nullable SlowEventMonitor monitor;

  public ThreadEventLoop(String threadName) {
    executor =
        new ScheduledThreadPoolExecutor(
            1,
            Thread.ofPlatform().name(threadName).daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    executor.setRemoveOnCancelPolicy(true);
    executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
  }

  /** Passes a description of the slow events from now on to {@code reporter}, on this loop. */
  public void reportSlowEvents(Consumer<String> reporter) {
    SlowEventMonitor started = new SlowEventMonitor(this::getMillis, reporter);
    monitor = started;
    Thread.ofPlatform()
        .name("slow-event-monitor")
        .daemon()
        .start(
            () -> {
              while (!executor.isShutdown()) {
                LockSupport.parkNanos(SlowEventMonitor.SAMPLE_INTERVAL_MILLIS * 1_000_000);
                started.sampleStack();
              }
            });
  }

  @Override
  public void execute(Runnable action) {
    executor.execute(() -> runAction(action));
  }

  @Override
  public Timer schedule(long delayMillis, Runnable action) {
    ScheduledFuture<?> future =
        executor.schedule(() -> runAction(action), delayMillis, TimeUnit.MILLISECONDS);
    return () -> future.cancel(false);
  }

  @Override
  public long getNanos() {
    return System.nanoTime();
  }

  @Override
  public long getEpochMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public void close() {
    executor.shutdown();
  }

  private void runAction(Runnable action) {
    try {
      SlowEventMonitor present = monitor;
      if (present == null) {
        action.run();
      } else {
        present.runEvent(action);
      }
    } catch (Throwable failure) {
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
    }
  }
}

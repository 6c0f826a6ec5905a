package io.kelvin.transport;

import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** A network thread as an event loop. */
record IoEventLoop(EventExecutor thread) implements EventLoop {
  @Override
  public void execute(Runnable action) {
    thread.execute(action);
  }

  @Override
  public Timer schedule(long delayMillis, Runnable action) {
    Future<?> future = thread.schedule(action, delayMillis, TimeUnit.MILLISECONDS);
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
}

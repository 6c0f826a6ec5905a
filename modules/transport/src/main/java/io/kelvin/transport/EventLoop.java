package io.kelvin.transport;

import java.util.concurrent.Executor;

/** A clock and a single thread. A state machine changes its state only on its event loop. */
public interface EventLoop extends Executor {
  /** A scheduled action. */
  interface Timer {
    void cancel();
  }

  /** Returns monotonic time, for durations and timeouts. */
  long getNanos();

  /** Returns Unix time, for records that outlive the process. */
  long getEpochMillis();

  Timer schedule(long delayMillis, Runnable action);

  /** Returns monotonic time in milliseconds. */
  default long getMillis() {
    return getNanos() / 1_000_000;
  }
}

package io.kelvin.testing.simulation;

import io.kelvin.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** A thread pool whose jobs take virtual time, and that can be slowed or stalled. */
final class SimulatedThreads implements Executor {
  private final EventLoop loop;
  private final LongSupplier jobMillis;
  private final BooleanSupplier isStalled;
  private final Queue<Runnable> jobs = new ArrayDeque<>();
  private int idleThreadCount;

  /** The duration of the running job, until that job has read the clock. */
  private long unreadJobMillis;

  SimulatedThreads(
      EventLoop loop, int threadCount, LongSupplier jobMillis, BooleanSupplier isStalled) {
    this.loop = loop;
    this.jobMillis = jobMillis;
    this.isStalled = isStalled;
    idleThreadCount = threadCount;
  }

  @Override
  public void execute(Runnable job) {
    jobs.add(job);
    startJob();
  }

  /**
   * Returns a view of {@code base} in which a job's first reading of the clock is the job's start.
   */
  EventLoop createTimedLoop(EventLoop base) {
    return new EventLoop() {
      @Override
      public long getNanos() {
        long nanos = base.getNanos() - 1_000_000 * unreadJobMillis;
        unreadJobMillis = 0;
        return nanos;
      }

      @Override
      public long getEpochMillis() {
        return base.getEpochMillis();
      }

      @Override
      public Timer schedule(long delayMillis, Runnable action) {
        return base.schedule(delayMillis, action);
      }

      @Override
      public void execute(Runnable action) {
        base.execute(action);
      }
    };
  }

  private void startJob() {
    if (idleThreadCount > 0 && !jobs.isEmpty()) {
      idleThreadCount--;
      Runnable job = jobs.remove();
      // A job has its effects at one instant between its start and its end.
      long durationMillis = jobMillis.getAsLong();
      loop.schedule(durationMillis / 2, () -> runJob(job, durationMillis - durationMillis / 2));
    }
  }

  private void runJob(Runnable job, long remainingMillis) {
    if (isStalled.getAsBoolean()) {
      loop.schedule(100, () -> runJob(job, remainingMillis));
      return;
    }
    unreadJobMillis = 2 * remainingMillis;
    job.run();
    unreadJobMillis = 0;
    loop.schedule(
        remainingMillis,
        () -> {
          idleThreadCount++;
          startJob();
        });
  }
}

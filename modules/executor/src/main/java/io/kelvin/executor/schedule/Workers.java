package io.kelvin.executor.schedule;

import io.kelvin.transport.EventLoop;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * Runs CPU-bound jobs by earliest deadline, and completes their futures on the event loop.
 *
 * <p>A job's deadline grows with the size of its query, so short queries overtake long ones. It
 * stays within a second, or a few in an overload, because a queued job holds a task slot or a
 * buffer that a short query may need. The queues of those resources decide the order of queries.
 *
 * <p>A shared scan can take a thread for seconds, so the jobs of a user who is behind in {@link
 * UserShares} have threads of their own.
 */
public final class Workers {
  private static final double DEFERRAL_SCALE = 1.0 / 64;

  /** A scan lets the urgent jobs of its own and of slightly larger queries pass. */
  private static final double SCAN_DEFERRAL_MILLIS = 40;

  private record Job(long deadlineMillis, long sequence, Runnable action) {}

  /** Jobs, and the threads that take them. */
  private static final class Lane {
    private final Executor threads;
    private final Queue<Job> jobs =
        new PriorityQueue<>(
            Comparator.comparingLong(Job::deadlineMillis).thenComparingLong(Job::sequence));

    Lane(Executor threads) {
      this.threads = threads;
    }

    void addJob(Job job) {
      synchronized (this) {
        jobs.add(job);
      }
      threads.execute(() -> takeJob().run());
    }

    private synchronized Runnable takeJob() {
      return jobs.remove().action();
    }
  }

  private final Lane regularLane;
  private final Lane promotedLane;
  private final UserShares shares;
  private final EventLoop loop;
  private final AtomicBoolean hasStepped = new AtomicBoolean();
  private long nextSequence;
  private long lastProgressMillis;

  private int pendingJobCount;

  public Workers(Executor threads, Executor promotedThreads, EventLoop loop, UserShares shares) {
    regularLane = new Lane(threads);
    promotedLane = new Lane(promotedThreads);
    this.shares = shares;
    this.loop = loop;
  }

  /** Runs a job that frees memory or that a peer waits for, ahead of its query's recent scans. */
  public <T> CompletableFuture<T> submitUrgent(QueryPriority priority, Supplier<T> job) {
    return submit(priority, 0, job);
  }

  public <T> CompletableFuture<T> submitScan(QueryPriority priority, Supplier<T> job) {
    return submit(priority, SCAN_DEFERRAL_MILLIS, job);
  }

  /** Shows that a long job is advancing. Any thread can call it. */
  public void recordStep() {
    // Reading first keeps the workers from contending for the cache line.
    if (!hasStepped.get()) {
      hasStepped.set(true);
    }
  }

  /** Returns for how long jobs have been pending without any completing or advancing. */
  public long getStalledMillis() {
    if (hasStepped.getAndSet(false)) {
      lastProgressMillis = loop.getMillis();
    }
    return isIdle() ? 0 : loop.getMillis() - lastProgressMillis;
  }

  private boolean isIdle() {
    return pendingJobCount == 0;
  }

  private <T> CompletableFuture<T> submit(
      QueryPriority priority, double deferralMillis, Supplier<T> job) {
    if (isIdle()) {
      lastProgressMillis = loop.getMillis();
    }
    CompletableFuture<T> future = new CompletableFuture<>();
    pendingJobCount++;
    long queryMillis = priority.getDeferralMillis() + priority.overloadOffsetMillis().getAsLong();
    long deadlineMillis =
        loop.getMillis() + (long) (deferralMillis + DEFERRAL_SCALE * (double) queryMillis);
    Lane lane = shares.isBehind(priority.user()) ? promotedLane : regularLane;
    shares.recordStart(priority.user());
    lane.addJob(
        new Job(deadlineMillis, nextSequence++, () -> runJob(priority.user(), job, future)));
    return future;
  }

  /** Runs {@code job}, and then on the event loop the future's dependents. */
  private <T> void runJob(String user, Supplier<T> job, CompletableFuture<T> future) {
    Runnable completion = computeCompletion(job, future);
    loop.execute(
        () -> {
          pendingJobCount--;
          shares.recordEnd(user);
          lastProgressMillis = loop.getMillis();
          completion.run();
        });
  }

  private static <T> Runnable computeCompletion(Supplier<T> job, CompletableFuture<T> future) {
    try {
      T value = job.get();
      return () -> future.complete(value);
    } catch (RuntimeException failure) {
      return () -> future.completeExceptionally(failure);
    }
  }
}

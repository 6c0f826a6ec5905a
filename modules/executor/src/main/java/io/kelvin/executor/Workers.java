package io.kelvin.executor;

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
 * stays within a fraction of a second, because a queued job holds a task slot or a buffer that a
 * short query may need. The queues of those resources decide the users' shares.
 */
final class Workers {
  private static final double DEFERRAL_MILLIS_PER_DOUBLING = 20;

  /** A scan lets the urgent jobs of its own and of slightly larger queries pass. */
  private static final double SCAN_DEFERRAL_MILLIS = 40;

  private record Job(long deadlineMillis, long sequence, Runnable action) {}

  private final Executor threads;
  private final EventLoop loop;
  private final AtomicBoolean hasStepped = new AtomicBoolean();
  private final Queue<Job> jobs =
      new PriorityQueue<>(
          Comparator.comparingLong(Job::deadlineMillis).thenComparingLong(Job::sequence));
  private long nextSequence;
  private int pendingJobCount;
  private long lastProgressMillis;

  Workers(Executor threads, EventLoop loop) {
    this.threads = threads;
    this.loop = loop;
  }

  /** Runs a job that frees memory or that a peer waits for, ahead of its query's recent scans. */
  <T> CompletableFuture<T> submitUrgent(QueryFlow flow, Supplier<T> job) {
    return submit(DEFERRAL_MILLIS_PER_DOUBLING * flow.sizeRank, job);
  }

  <T> CompletableFuture<T> submitScan(QueryFlow flow, Supplier<T> job) {
    return submit(DEFERRAL_MILLIS_PER_DOUBLING * flow.sizeRank + SCAN_DEFERRAL_MILLIS, job);
  }

  /** Shows that a long job is advancing. Any thread can call it. */
  void recordStep() {
    hasStepped.set(true);
  }

  /** Returns for how long jobs have been pending without any completing or advancing. */
  long getStalledMillis() {
    if (hasStepped.getAndSet(false)) {
      lastProgressMillis = loop.getMillis();
    }
    return pendingJobCount == 0 ? 0 : loop.getMillis() - lastProgressMillis;
  }

  private <T> CompletableFuture<T> submit(double deferralMillis, Supplier<T> job) {
    if (pendingJobCount++ == 0) {
      lastProgressMillis = loop.getMillis();
    }
    CompletableFuture<T> future = new CompletableFuture<>();
    synchronized (this) {
      jobs.add(
          new Job(
              loop.getMillis() + (long) deferralMillis, nextSequence++, () -> runJob(job, future)));
    }
    threads.execute(() -> takeJob().run());
    return future;
  }

  private synchronized Runnable takeJob() {
    return jobs.remove().action();
  }

  private <T> void runJob(Supplier<T> job, CompletableFuture<T> future) {
    Runnable completion;
    try {
      T value = job.get();
      completion = () -> future.complete(value);
    } catch (RuntimeException failure) {
      completion = () -> future.completeExceptionally(failure);
    }
    loop.execute(this::recordProgress);
    loop.execute(completion);
  }

  private void recordProgress() {
    pendingJobCount--;
    lastProgressMillis = loop.getMillis();
  }
}

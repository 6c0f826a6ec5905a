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
 *
 * <p>A job cannot be preempted, so one that would wait behind a far larger query runs on an express
 * thread, which the operating system prefers to a worker. See journal/scheduling.md.
 */
final class Workers {
  private static final double DEFERRAL_MILLIS_PER_DOUBLING = 20;

  /** A scan lets the urgent jobs of its own and of slightly larger queries pass. */
  private static final double SCAN_DEFERRAL_MILLIS = 40;

  private record Job(long deadlineMillis, long sequence, Runnable action) {}

  private final Executor threads;
  private final Executor expressThreads;
  private final int threadCount;
  private final EventLoop loop;
  private final AtomicBoolean hasStepped = new AtomicBoolean();
  private final Queue<Job> jobs =
      new PriorityQueue<>(
          Comparator.comparingLong(Job::deadlineMillis).thenComparingLong(Job::sequence));
  private long nextSequence;
  private long lastProgressMillis;

  /** The queries of the workers' queued and running jobs. */
  private final ActiveFlows pendingFlows = new ActiveFlows();

  private int expressJobCount;

  Workers(ExecutorContext context) {
    threads = context.threads();
    expressThreads = context.expressThreads();
    threadCount = context.node().getCoreCount();
    loop = context.loop();
  }

  /** Runs a job that frees memory or that a peer waits for, ahead of its query's recent scans. */
  <T> CompletableFuture<T> submitUrgent(QueryFlow flow, Supplier<T> job) {
    return submit(flow, 0, job);
  }

  <T> CompletableFuture<T> submitScan(QueryFlow flow, Supplier<T> job) {
    return submit(flow, SCAN_DEFERRAL_MILLIS, job);
  }

  /** Shows that a long job is advancing. Any thread can call it. */
  void recordStep() {
    // Reading first keeps the workers from contending for the cache line.
    if (!hasStepped.get()) {
      hasStepped.set(true);
    }
  }

  /** Returns for how long jobs have been pending without any completing or advancing. */
  long getStalledMillis() {
    if (hasStepped.getAndSet(false)) {
      lastProgressMillis = loop.getMillis();
    }
    return isIdle() ? 0 : loop.getMillis() - lastProgressMillis;
  }

  private boolean isIdle() {
    return pendingFlows.getCount() == 0 && expressJobCount == 0;
  }

  private <T> CompletableFuture<T> submit(QueryFlow flow, double deferralMillis, Supplier<T> job) {
    if (isIdle()) {
      lastProgressMillis = loop.getMillis();
    }
    CompletableFuture<T> future = new CompletableFuture<>();
    if (expressJobCount < threadCount && pendingFlows.hasFarLargerThan(flow)) {
      expressJobCount++;
      expressThreads.execute(() -> runJob(job, future, () -> expressJobCount--));
      return future;
    }
    pendingFlows.add(flow);
    long deadlineMillis =
        loop.getMillis() + (long) (deferralMillis + DEFERRAL_MILLIS_PER_DOUBLING * flow.sizeRank);
    Runnable action = () -> runJob(job, future, () -> pendingFlows.remove(flow));
    synchronized (this) {
      jobs.add(new Job(deadlineMillis, nextSequence++, action));
    }
    threads.execute(() -> takeJob().run());
    return future;
  }

  private synchronized Runnable takeJob() {
    return jobs.remove().action();
  }

  /** Runs {@code job}, and then on the event loop {@code onEnd} and the future's dependents. */
  private <T> void runJob(Supplier<T> job, CompletableFuture<T> future, Runnable onEnd) {
    Runnable completion = computeCompletion(job, future);
    loop.execute(
        () -> {
          onEnd.run();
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

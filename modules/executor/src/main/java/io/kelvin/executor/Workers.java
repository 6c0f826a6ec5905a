package io.kelvin.executor;

import io.kelvin.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** Runs CPU-bound jobs, and completes their futures on the event loop. */
final class Workers {
  private final Executor threads;
  private final EventLoop loop;
  private final Queue<Runnable> urgentJobs = new ArrayDeque<>();
  private final Queue<Runnable> scanJobs = new ArrayDeque<>();
  private final AtomicBoolean hasStepped = new AtomicBoolean();
  private int pendingJobCount;
  private long lastProgressMillis;

  Workers(Executor threads, EventLoop loop) {
    this.threads = threads;
    this.loop = loop;
  }

  /** Runs a job that frees memory or that a peer waits for, ahead of the queued scans. */
  <T> CompletableFuture<T> submitUrgent(Supplier<T> job) {
    return submit(urgentJobs, job);
  }

  <T> CompletableFuture<T> submitScan(Supplier<T> job) {
    return submit(scanJobs, job);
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

  private <T> CompletableFuture<T> submit(Queue<Runnable> queue, Supplier<T> job) {
    if (pendingJobCount++ == 0) {
      lastProgressMillis = loop.getMillis();
    }
    CompletableFuture<T> future = new CompletableFuture<>();
    synchronized (this) {
      queue.add(() -> runJob(job, future));
    }
    threads.execute(() -> takeJob().run());
    return future;
  }

  private synchronized Runnable takeJob() {
    return urgentJobs.isEmpty() ? scanJobs.remove() : urgentJobs.remove();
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

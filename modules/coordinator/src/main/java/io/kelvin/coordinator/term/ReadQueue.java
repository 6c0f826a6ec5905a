package io.kelvin.coordinator.term;

import io.kelvin.catalog.Catalog.StepwiseRead;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Runs the reads of the catalog that need several steps. Only one step is in the event loop's queue
 * at a time, so other events wait for one step, however many reads there are.
 */
final class ReadQueue {
  /** After this many steps, a read waits for those that have had fewer. */
  static final int MAX_SHORT_STEP_COUNT = 32;

  /** An event runs the first steps of at most this many reads of {@link #enqueueRead}. */
  static final int MAX_FIRST_STEP_COUNT = 4;

  private final class Job<T> {
    final StepwiseRead<T> read;
    final CompletableFuture<T> result = new CompletableFuture<>();
    int stepCount;

    Job(StepwiseRead<T> read) {
      this.read = read;
    }

    void runStep() {
      stepCount++;
      try {
        termCheck.run();
        read.runStep().ifPresent(result::complete);
      } catch (RuntimeException failure) {
        result.completeExceptionally(failure);
      }
    }
  }

  private final Executor loop;
  private final Runnable termCheck;
  private final Deque<Job<?>> shortJobs = new ArrayDeque<>();

  /** These run one after another, so that the first ones end before their callers' timeouts. */
  private final Deque<Job<?>> longJobs = new ArrayDeque<>();

  private final Deque<Job<?>> unstartedJobs = new ArrayDeque<>();
  private boolean isScheduled;
  private boolean isStartScheduled;

  /** {@code termCheck} precedes each step, and throws the failure of the remaining reads. */
  ReadQueue(Executor loop, Runnable termCheck) {
    this.loop = loop;
    this.termCheck = termCheck;
  }

  /** The first step runs at once, and completes most reads. */
  <T> CompletableFuture<T> runRead(StepwiseRead<T> read) {
    Job<T> job = new Job<>(read);
    startJob(job);
    return job.result;
  }

  /** The first step runs in a later event, so one event can add any number of reads. */
  <T> CompletableFuture<T> enqueueRead(StepwiseRead<T> read) {
    Job<T> job = new Job<>(read);
    unstartedJobs.addLast(job);
    scheduleStart();
    return job.result;
  }

  private void scheduleStart() {
    if (!isStartScheduled && !unstartedJobs.isEmpty()) {
      isStartScheduled = true;
      loop.execute(this::startJobs);
    }
  }

  private void startJobs() {
    for (int count = 0; count < MAX_FIRST_STEP_COUNT && !unstartedJobs.isEmpty(); count++) {
      startJob(unstartedJobs.removeFirst());
    }
    isStartScheduled = false;
    scheduleStart();
  }

  private void startJob(Job<?> job) {
    job.runStep();
    if (!job.result.isDone()) {
      shortJobs.addLast(job);
      scheduleStep();
    }
  }

  private void scheduleStep() {
    if (!isScheduled && !(shortJobs.isEmpty() && longJobs.isEmpty())) {
      isScheduled = true;
      loop.execute(this::runNextStep);
    }
  }

  private void runNextStep() {
    Deque<Job<?>> queue = shortJobs.isEmpty() ? longJobs : shortJobs;
    Job<?> job = queue.getFirst();
    job.runStep();
    if (job.result.isDone()) {
      queue.removeFirst();
    } else if (job.stepCount == MAX_SHORT_STEP_COUNT) {
      longJobs.addLast(queue.removeFirst());
    }
    isScheduled = false;
    scheduleStep();
  }
}

package io.kelvin.executor.schedule;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Starts waiting tasks by earliest deadline. A job is that task and all waiting ones that can share
 * its scan, whatever their own deadlines; see journal/shared-scans.md. A task that cannot join a
 * job, but needs some of its bytes, waits for them to reach the cache; see journal/late-sharing.md.
 * The tasks of users who are behind in {@link UserShares} start first, in slots and jobs of their
 * own. Confined to the event loop.
 */
public final class TaskScheduler<T extends TaskScheduler.Task<T>> {
  /** What the scheduler needs to know of a task. */
  public interface Task<T> {
    long getDeadlineMillis();

    /** Returns an estimate of the bytes that the task reads. */
    long getInputBytes();

    String getUser();

    /** Moves the deadline, which the task's buffers and reads have too, ahead of all others. */
    void promote();

    /**
     * Returns whether this task should be read and scanned together with those of {@code job}.
     * Unless {@code isBatching}, it must have chunks in common with them.
     */
    boolean canJoin(List<T> job, boolean isBatching);
  }

  /** What the scheduler needs to know of a job. */
  public interface Job<T> {
    /** Returns whether the job's reads can leave some of the task's input in the cache. */
    boolean canCacheInput(T task);

    /**
     * Starts the job, which has a slot until the future completes.
     *
     * @param followers gives the waiting tasks for which {@link #canCacheInput} holds
     * @param onCached is called once they would gain nothing from waiting longer
     */
    CompletableFuture<?> run(Supplier<List<T>> followers, Runnable onCached);

    /** If the job waits for reads, withdraws them, and submits its tasks again. */
    default void requeueIfReading() {}
  }

  private final class WaitingTask {
    final T task;
    boolean isWaiting = true;

    /** The number of jobs, none with a later deadline, whose reads the task waits for. */
    int awaitedJobCount;

    WaitingTask(T task) {
      this.task = task;
    }
  }

  private final class RunningJob {
    final Job<T> job;
    final long deadlineMillis;
    final long inputBytes;
    final List<WaitingTask> followers = new ArrayList<>();
    final boolean isPromoted;
    boolean isReading = true;

    RunningJob(List<T> tasks, boolean isPromoted) {
      this.isPromoted = isPromoted;
      job = createJob.apply(tasks);
      inputBytes = tasks.stream().mapToLong(Task::getInputBytes).sum();
      deadlineMillis = tasks.getFirst().getDeadlineMillis();
    }

    void offerFollower(WaitingTask waiting) {
      if (isReading && job.canCacheInput(waiting.task)) {
        followers.add(waiting);
        waiting.awaitedJobCount += precedes(waiting) ? 1 : 0;
      }
    }

    List<T> listFollowers() {
      followers.removeIf(follower -> !follower.isWaiting);
      return followers.stream().map(follower -> follower.task).toList();
    }

    void releaseFollowers() {
      isReading = false;
      followers.forEach(follower -> follower.awaitedJobCount -= precedes(follower) ? 1 : 0);
      followers.clear();
      startJobs();
    }

    boolean precedes(WaitingTask waiting) {
      return deadlineMillis <= waiting.task.getDeadlineMillis();
    }
  }

  /** Bounds the jobs of a read window whose tasks are tiny. */
  private static final int MAX_JOBS_PER_SLOT = 16;

  private final int slotCount;
  private final LongSupplier readWindowBytes;
  private final UserShares shares;
  private final Function<List<T>, Job<T>> createJob;

  /** By ascending deadline, and then in order of arrival. */
  private final List<WaitingTask> waitingTasks = new ArrayList<>();

  private final List<RunningJob> runningJobs = new ArrayList<>();
  private boolean isStarting;

  /**
   * A task waits only for the slots of jobs whose deadlines are no later than its own. It needs no
   * slot while its input and theirs are within {@code readWindowBytes}.
   */
  public TaskScheduler(
      int slotCount,
      LongSupplier readWindowBytes,
      UserShares shares,
      Function<List<T>, Job<T>> createJob) {
    this.readWindowBytes = readWindowBytes;
    this.shares = shares;
    this.slotCount = slotCount;
    this.createJob = createJob;
  }

  public void submitTask(T task) {
    int index = waitingTasks.size();
    while (index > 0
        && waitingTasks.get(index - 1).task.getDeadlineMillis() > task.getDeadlineMillis()) {
      index--;
    }
    WaitingTask waiting = new WaitingTask(task);
    waitingTasks.add(index, waiting);
    runningJobs.forEach(running -> running.offerFollower(waiting));
    startJobs();
  }

  /** Returns the tasks that wait for a job, the last to start first. */
  public Stream<T> streamWaitingTasks() {
    return waitingTasks.reversed().stream().map(waiting -> waiting.task);
  }

  public int getWaitingCount() {
    return waitingTasks.size();
  }

  public void removeWaitingTasks(Predicate<T> filter) {
    waitingTasks.forEach(waiting -> waiting.isWaiting = !filter.test(waiting.task));
    waitingTasks.removeIf(waiting -> !waiting.isWaiting);
  }

  /** Has the jobs that wait for reads start again, so that those get the tasks' new deadlines. */
  public void requeueReadingJobs() {
    List.copyOf(runningJobs).forEach(running -> running.job.requeueIfReading());
  }

  /** Runs {@code submissions}, and only then forms jobs, so that all of their tasks can join. */
  public void submitBatch(Runnable submissions) {
    boolean wasStarting = isStarting;
    isStarting = true;
    try {
      submissions.run();
    } finally {
      isStarting = wasStarting;
      startJobs();
    }
  }

  private void startJobs() {
    if (isStarting) {
      return;
    }
    isStarting = true;
    try {
      Set<String> behindUsers = findBehindUsers();
      for (int index; (index = findPromotedTask(behindUsers)) >= 0; ) {
        List<T> job = removeJob(index, task -> behindUsers.contains(task.getUser()));
        job.forEach(Task::promote);
        startJob(job, /* isPromoted= */ true);
      }
      Predicate<T> isRegular = task -> !behindUsers.contains(task.getUser());
      for (int index; (index = findNextTask(isRegular)) >= 0; ) {
        startJob(removeJob(index, isRegular), /* isPromoted= */ false);
      }
    } finally {
      isStarting = false;
    }
  }

  private Set<String> findBehindUsers() {
    Set<String> users = new HashSet<>();
    waitingTasks.forEach(waiting -> users.add(waiting.task.getUser()));
    users.removeIf(user -> !shares.isBehind(user));
    return users;
  }

  /** Returns the index of the first task of {@code users}, if it has a slot; otherwise -1. */
  private int findPromotedTask(Set<String> users) {
    if (users.isEmpty()
        || runningJobs.stream().filter(job -> job.isPromoted).count() >= slotCount) {
      return -1;
    }
    return IntStream.range(0, waitingTasks.size())
        .filter(index -> users.contains(waitingTasks.get(index).task.getUser()))
        .findFirst()
        .orElse(-1);
  }

  /**
   * Returns the index of the first task that waits for no reads, if it has a slot; otherwise -1.
   */
  private int findNextTask(Predicate<T> filter) {
    for (int index = 0; index < waitingTasks.size(); index++) {
      if (waitingTasks.get(index).awaitedJobCount == 0
          && filter.test(waitingTasks.get(index).task)) {
        return hasSlot(waitingTasks.get(index)) ? index : -1;
      }
    }
    return -1;
  }

  private boolean hasSlot(WaitingTask waiting) {
    int usedSlotCount = 0;
    long inputBytes = waiting.task.getInputBytes();
    for (RunningJob running : runningJobs) {
      if (running.precedes(waiting)) {
        usedSlotCount++;
        inputBytes += running.inputBytes;
      }
    }
    return usedSlotCount < slotCount
        || (usedSlotCount < MAX_JOBS_PER_SLOT * slotCount
            && inputBytes < readWindowBytes.getAsLong());
  }

  private void startJob(List<T> tasks, boolean isPromoted) {
    RunningJob running = new RunningJob(tasks, isPromoted);
    String user = tasks.getFirst().getUser();
    shares.recordStart(user);
    runningJobs.add(running);
    waitingTasks.forEach(running::offerFollower);
    running
        .job
        .run(running::listFollowers, running::releaseFollowers)
        .whenComplete(
            (_, _) -> {
              runningJobs.remove(running);
              shares.recordEnd(user);
              running.releaseFollowers();
            });
  }

  private List<T> removeJob(int firstIndex, Predicate<T> mayJoin) {
    List<T> job = new ArrayList<>(List.of(removeTask(firstIndex)));
    // All tasks that share the job's reads join before the job gets further reads.
    for (boolean hasGrown = true; hasGrown; ) {
      hasGrown = addNextTask(job, mayJoin, false) || addNextTask(job, mayJoin, true);
    }
    return job;
  }

  private boolean addNextTask(List<T> job, Predicate<T> mayJoin, boolean isBatching) {
    for (int index = 0; index < waitingTasks.size(); index++) {
      WaitingTask waiting = waitingTasks.get(index);
      if (waiting.awaitedJobCount == 0
          && mayJoin.test(waiting.task)
          && waiting.task.canJoin(job, isBatching)) {
        return job.add(removeTask(index));
      }
    }
    return false;
  }

  private T removeTask(int index) {
    WaitingTask removed = waitingTasks.remove(index);
    removed.isWaiting = false;
    return removed.task;
  }
}

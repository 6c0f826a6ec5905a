package io.kelvin.executor.schedule;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.fakes.FakeLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A scheduler of one slot, whose jobs take 100 ms. */
class UserSharesTest {
  private static final long JOB_MILLIS = 100;

  private final FakeLoop clock = new FakeLoop();
  private final UserShares shares = new UserShares(clock::getMillis);
  private final TaskScheduler<UserTask> scheduler =
      new TaskScheduler<>(1, () -> 0, shares, TimedJob::new);
  private final Map<String, Integer> finishedCounts = new HashMap<>();
  private final List<List<UserTask>> startedJobs = new ArrayList<>();

  @Test
  void shortQueryPassesAnotherUsersOverdueBacklog() {
    submitTasks("ada", 1_000, 0);
    clock.runFor(10_050);
    submitTasks("bob", 5, clock.getMillis());
    clock.runFor(5 * JOB_MILLIS);
    assertEquals(5, finishedCounts.get("bob"));
  }

  @Test
  void usersWithBacklogsBothAdvance() {
    submitTasks("ada", 1_000, 0);
    submitTasks("bob", 1_000, 1_000_000);
    clock.runFor(600 * JOB_MILLIS);
    assertTrue(finishedCounts.get("bob") >= 150, finishedCounts.toString());
    assertTrue(finishedCounts.get("ada") >= 300, finishedCounts.toString());
  }

  @Test
  void onlyUserIsNeverPromoted() {
    submitTasks("ada", 300, 0);
    clock.runFor(300 * JOB_MILLIS);
    assertFalse(startedJobs.stream().anyMatch(job -> job.getFirst().isPromoted));
  }

  @Test
  void promotedTaskSharesNoJobWithTheUserWhoIsAhead() {
    submitTasks("ada", 1_000, 0);
    clock.runFor(10_050);
    scheduler.submitBatch(
        () ->
            List.of("ada", "bob")
                .forEach(user -> scheduler.submitTask(new UserTask(user, 0, true))));
    assertEquals(List.of("bob"), startedJobs.getLast().stream().map(UserTask::getUser).toList());
  }

  @Test
  void jobOfAUserWhoIsBehindDoesNotWaitForARunningScan() {
    List<Runnable> promotedJobs = new ArrayList<>();
    Workers workers = new Workers(_ -> {}, promotedJobs::add, clock, shares);
    workers.submitScan(new QueryPriority("ada", 1e9), () -> true);
    clock.runFor(2_000);
    workers.submitScan(new QueryPriority("ada", 1), () -> true);
    assertEquals(0, promotedJobs.size());
    workers.submitScan(new QueryPriority("bob", 1), () -> true);
    assertEquals(1, promotedJobs.size());
  }

  private void submitTasks(String user, int count, long deadlineMillis) {
    for (int index = 0; index < count; index++) {
      scheduler.submitTask(new UserTask(user, deadlineMillis, false));
    }
  }

  private static final class UserTask implements TaskScheduler.Task<UserTask> {
    private final String user;
    private final long deadlineMillis;
    private final boolean overlaps;
    boolean isPromoted;

    UserTask(String user, long deadlineMillis, boolean overlaps) {
      this.user = user;
      this.deadlineMillis = deadlineMillis;
      this.overlaps = overlaps;
    }

    @Override
    public long getDeadlineMillis() {
      return deadlineMillis - (isPromoted ? UserShares.PROMOTION_MILLIS : 0);
    }

    @Override
    public long getInputBytes() {
      return 10;
    }

    @Override
    public String getUser() {
      return user;
    }

    @Override
    public void promote() {
      isPromoted = true;
    }

    @Override
    public boolean canJoin(List<UserTask> job, boolean isBatching) {
      return overlaps && job.getFirst().overlaps;
    }
  }

  private final class TimedJob implements TaskScheduler.Job<UserTask> {
    private final List<UserTask> tasks;

    TimedJob(List<UserTask> tasks) {
      this.tasks = tasks;
    }

    @Override
    public boolean canCacheInput(UserTask task) {
      return false;
    }

    @Override
    public CompletableFuture<?> run(Supplier<List<UserTask>> followers, Runnable onCached) {
      startedJobs.add(tasks);
      CompletableFuture<Boolean> end = new CompletableFuture<>();
      clock.schedule(
          JOB_MILLIS,
          () -> {
            tasks.forEach(task -> finishedCounts.merge(task.user, 1, Integer::sum));
            end.complete(true);
          });
      return end;
    }
  }
}

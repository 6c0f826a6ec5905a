package io.kelvin.executor.schedule;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class TaskSchedulerTest {
  /** Tasks whose names start with the same letter read the same chunks. A "*" permits batching. */
  private record NamedTask(String name, long getDeadlineMillis)
      implements TaskScheduler.Task<NamedTask> {
    @Override
    public long getInputBytes() {
      return 10;
    }

    @Override
    public String getUser() {
      return "ada";
    }

    @Override
    public void promote() {
      throw new AssertionError("a task of the only user was promoted");
    }

    @Override
    public boolean canJoin(List<NamedTask> job, boolean isBatching) {
      return job.getFirst().name().charAt(0) == name.charAt(0)
          || (isBatching && name.endsWith("*"));
    }
  }

  private final Map<String, CompletableFuture<Boolean>> jobs = new LinkedHashMap<>();
  private final Map<String, Supplier<List<NamedTask>>> followerLists = new HashMap<>();
  private final Map<String, Runnable> cacheCallbacks = new HashMap<>();
  private final UserShares shares = new UserShares(() -> 0);
  private TaskScheduler<NamedTask> scheduler =
      new TaskScheduler<>(1, () -> 0, shares, NamedJob::new);

  @Test
  void startsTasksByDeadlineAndThenByArrival() {
    submitTask("a", 0);
    submitTask("b", 9);
    submitTask("c", 5);
    submitTask("d", 5);
    List.of("a", "c", "d").forEach(name -> jobs.get(name).complete(true));
    assertEquals(List.of("a", "c", "d", "b"), List.copyOf(jobs.keySet()));
  }

  @Test
  void urgentTaskDoesNotWaitForTheSlotOfALaterOne() {
    submitTask("a", 9);
    submitTask("b", 9);
    submitTask("c", 1);
    submitTask("d", 1);
    assertEquals(List.of("a", "c"), List.copyOf(jobs.keySet()));
  }

  @Test
  void tasksStartWithoutASlotWhileTheirInputFitsTheReadWindow() {
    scheduler = new TaskScheduler<>(1, () -> 35, shares, NamedJob::new);
    List.of("a", "b", "c", "d").forEach(name -> submitTask(name, 0));
    assertEquals(List.of("a", "b", "c"), List.copyOf(jobs.keySet()));
    jobs.get("b").complete(true);
    assertEquals("d", List.copyOf(jobs.keySet()).getLast());
  }

  @Test
  void overlappingTasksJoinAJobAheadOfTheirDeadlines() {
    submitTask("a", 0);
    submitTask("b1", 1);
    submitTask("c", 2);
    submitTask("b2", 3);
    List.of("a", "b1+b2", "c").forEach(name -> jobs.get(name).complete(true));
    assertEquals(List.of("a", "b1+b2", "c"), List.copyOf(jobs.keySet()));
  }

  @Test
  void failedJobFreesItsSlotAndRemovedTaskNeverStarts() {
    submitTask("a", 0);
    submitTask("b", 1);
    submitTask("c", 2);
    scheduler.removeWaitingTasks(task -> task.name().equals("b"));
    jobs.get("a").completeExceptionally(new IllegalStateException());
    assertEquals(List.of("a", "c"), List.copyOf(jobs.keySet()));
  }

  @Test
  void startsLaterTasksAfterAJobFailsToStart() {
    scheduler =
        new TaskScheduler<>(
            1,
            () -> 0,
            shares,
            tasks -> {
              if (tasks.getFirst().name().equals("a")) {
                throw new IllegalStateException();
              }
              return new NamedJob(tasks);
            });
    assertThrows(IllegalStateException.class, () -> submitTask("a", 0));
    submitTask("b", 1);
    assertEquals(List.of("b"), List.copyOf(jobs.keySet()));
  }

  @Test
  void streamOfLaterTasksCannotStarveAnEarlierOne() {
    submitTask("a", 0);
    submitTask("b", 5);
    for (int deadlineMillis = 1; deadlineMillis < 10; deadlineMillis++) {
      submitTask(String.valueOf(deadlineMillis), deadlineMillis);
    }
    List.of("a", "1", "2", "3", "4").forEach(name -> jobs.get(name).complete(true));
    assertEquals("b", List.copyOf(jobs.keySet()).getLast());
  }

  @Test
  void overlappingTasksJoinBeforeBatchedOnes() {
    submitTask("a", 0);
    submitTask("b1", 1);
    submitTask("c*", 2);
    submitTask("b2", 3);
    jobs.get("a").complete(true);
    assertEquals(List.of("a", "b1+b2+c*"), List.copyOf(jobs.keySet()));
  }

  @Test
  void followerWaitsForTheReadsOfEachEarlierJobButNotForItsScan() {
    scheduler = new TaskScheduler<>(9, () -> 0, shares, NamedJob::new);
    submitTask("a", 0);
    submitTask("b", 0);
    submitTask("c<a<b", 1);
    submitTask("d", 2);
    cacheCallbacks.get("a").run();
    jobs.get("a").complete(true);
    assertEquals(List.of("a", "b", "d"), List.copyOf(jobs.keySet()));
    assertEquals(List.of(new NamedTask("c<a<b", 1)), followerLists.get("b").get());
    cacheCallbacks.get("b").run();
    assertEquals(List.of("a", "b", "d", "c<a<b"), List.copyOf(jobs.keySet()));
  }

  @Test
  void followerDoesNotWaitForALaterJobOrAFailedOne() {
    scheduler = new TaskScheduler<>(9, () -> 0, shares, NamedJob::new);
    submitTask("a", 5);
    submitTask("b<a", 6);
    submitTask("c<a", 4);
    assertEquals(List.of(new NamedTask("b<a", 6)), followerLists.get("a").get());
    jobs.get("a").completeExceptionally(new IllegalStateException());
    assertEquals(List.of("a", "c<a", "b<a"), List.copyOf(jobs.keySet()));
  }

  private void submitTask(String name, long deadlineMillis) {
    scheduler.submitTask(new NamedTask(name, deadlineMillis));
  }

  /** A job caches the input of the tasks whose names have its first letter after a "<". */
  private final class NamedJob implements TaskScheduler.Job<NamedTask> {
    private final String name;

    NamedJob(List<NamedTask> tasks) {
      name = tasks.stream().map(NamedTask::name).collect(Collectors.joining("+"));
    }

    @Override
    public boolean canCacheInput(NamedTask task) {
      return task.name().contains("<" + name.charAt(0));
    }

    @Override
    public CompletableFuture<?> run(Supplier<List<NamedTask>> followers, Runnable onCached) {
      followerLists.put(name, followers);
      cacheCallbacks.put(name, onCached);
      return jobs.computeIfAbsent(name, _ -> new CompletableFuture<>());
    }
  }
}

package io.kelvin.driver;

import io.kelvin.core.Optimization;
import io.kelvin.core.Query;
import io.kelvin.planner.Planner;
import io.kelvin.planner.Task;
import io.kelvin.planner.TaskPlacement;
import io.kelvin.protocol.proto.ExecutorCommand;
import io.kelvin.protocol.proto.Member;
import io.kelvin.protocol.proto.OpenQueryResponse;
import io.kelvin.protocol.proto.RunTask;
import io.kelvin.protocol.proto.SyncResponse;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Sends each node its work list. A task waits where the plan's {@link TaskPlacement} puts it, or
 * else at the home of the slice that it lies in. A node that runs out of work takes the far half of
 * the longest queue, and after that the tasks that {@link TaskRecall} gets back.
 */
final class TaskDispatcher {
  /** Enough to keep the node's task slots full for one round trip. */
  private static final int SENT_TASKS_PER_CORE = 3;

  /**
   * A node shares reads only among the tasks that it has, and other queries keep it busy without
   * stealing.
   */
  private static final int SENT_TASKS_PER_OTHER_QUERY = 4;

  /** Without this limit, a node's queue would grow with the square of its queries. */
  private static final int MAX_OTHER_QUERY_COUNT = 16;

  /** A sent task is slow to steal, so the limit is lower for the last tasks. */
  private static final int FINAL_SENT_TASKS_PER_CORE = 2;

  /**
   * While many tasks are queued, a node is also sent up to this many, which the node reports in one
   * message; see journal/task-batches.md.
   */
  private static final int MAX_BATCH_PER_CORE = 16;

  /** A node that is this many times slower than the mean still ends its batch before the query. */
  private static final int QUEUED_TASKS_PER_BATCHED = 4;

  /** A slow node gets tasks while the unfinished ones last this many times as long as one there. */
  private static final int SLOW_NODE_WORK_FACTOR = 2;

  private static final long MIN_STRAGGLER_MILLIS = 500;
  private static final double STRAGGLER_LATENCY_RATIO = 4;

  private final QueryScope scope;
  private final Members members;
  private final Query query;
  private final double bytesPerReading;
  private final @Nullable TaskPlacement placement;
  private final TaskTable tasks;
  private final CoverageTable coverageTable;
  private final TileLocations locations;
  private final List<Participant> participants;
  private final QueryStats stats;
  private final BitSet queuedTasks = new BitSet();
  private final Map<Integer, Integer> runningCounts = new HashMap<>();

  /** The tasks whose readings for the runner's own partials count as contributions too. */
  private final RoaringBitmap bufferedTasks = new RoaringBitmap();

  private final int maxBufferedBlockCount;
  private int queuedCount;
  private double meanLatencyMillis = Double.NaN;

  TaskDispatcher(
      QueryScope scope,
      Members members,
      Planner planner,
      TaskTable tasks,
      CoverageTable coverageTable,
      TileLocations locations,
      List<Participant> participants,
      QueryStats stats) {
    this.scope = scope;
    this.members = members;
    this.tasks = tasks;
    this.coverageTable = coverageTable;
    this.locations = locations;
    this.participants = participants;
    this.stats = stats;
    query = planner.getModel().query();
    bytesPerReading = planner.getModel().storedBytesPerReading();
    maxBufferedBlockCount = planner.getDecomposition().shape().getTaskBlockCount();
    placement = planner.getPlan().placement();
  }

  boolean hasQueuedTasks() {
    return queuedCount > 0;
  }

  int getQueuedCount() {
    return queuedCount;
  }

  /** Returns whether the task is queued, running or held. */
  boolean isActive(int task) {
    return queuedTasks.get(task) || runningCounts.containsKey(task);
  }

  /**
   * Queues those of the tasks that an open slice needs, and that are neither queued nor running.
   */
  void enqueueTasks(IntStream candidates) {
    int[] ids = candidates.filter(this::isDue).toArray();
    boolean isNewestFirst = query.keepsOnlyLatestReadings();
    if (isNewestFirst) {
      ids = sortNewestFirst(ids);
    }
    if (placement == null || ids.length == 0) {
      for (int task : ids) {
        markQueued(task);
        findHome(task).workList.queuedTasks.addLast(task);
      }
      return;
    }
    List<Task> definitions = Arrays.stream(ids).mapToObj(tasks::getTask).toList();
    int[] nodes =
        placement.placeTasks(definitions, participants.stream().map(this::describeMember).toList());
    for (boolean isWrapped : new boolean[] {false, true}) {
      for (int index = 0; index < ids.length; index++) {
        WorkList workList = participants.get(nodes[index]).workList;
        if (isWrapped == (!isNewestFirst && definitions.get(index).key() < workList.firstKey)) {
          markQueued(ids[index]);
          workList.queuedTasks.addLast(ids[index]);
        }
      }
    }
  }

  /** The readings of the newer tasks let the executors skip chunks of the older ones. */
  private int[] sortNewestFirst(int[] ids) {
    return Arrays.stream(ids)
        .boxed()
        .sorted(Comparator.comparingLong(task -> ~tasks.getTask(task).maxTimeMillis()))
        .mapToInt(Integer::intValue)
        .toArray();
  }

  /** Like {@link #enqueueTasks}, but first in line, and away from the node where it failed. */
  void retryTask(int task, @Nullable Participant failedRunner) {
    if (!isDue(task)) {
      return;
    }
    Participant runner = findHome(task);
    if (runner == failedRunner && participants.size() > 1) {
      int offset = scope.context.random().nextInt(1, participants.size());
      runner = participants.get((participants.indexOf(runner) + offset) % participants.size());
    }
    markQueued(task);
    runner.workList.queuedTasks.addFirst(task);
  }

  /** Gives the task's later attempts only as many slices as fit in a contribution. */
  void limitBindings(int task) {
    bufferedTasks.add(task);
  }

  /** Keeps the task out of the queues until the matching {@link #releaseTask}. */
  void holdTask(int task) {
    runningCounts.merge(task, 1, Integer::sum);
  }

  void releaseTask(int task) {
    runningCounts.computeIfPresent(task, (_, count) -> count == 1 ? null : count - 1);
  }

  void endAttempt(Participant runner, Attempt.OfTask attempt) {
    runner.workList.sentTaskCount--;
    releaseTask(attempt.task());
    double latencyMillis = (double) (scope.getMillis() - attempt.startMillis());
    meanLatencyMillis =
        Double.isNaN(meanLatencyMillis)
            ? latencyMillis
            : meanLatencyMillis + (latencyMillis - meanLatencyMillis) / 16;
  }

  void addParticipant(Participant runner, OpenQueryResponse response) {
    runner.workList.firstKey = response.getScanKey();
    runner.workList.otherQueryCount =
        Math.min(response.getOtherQueryCount(), MAX_OTHER_QUERY_COUNT);
  }

  void recordLoad(Participant runner, SyncResponse response) {
    if (response.getIsWaitingForDisks()) {
      runner.workList.diskWaitEndMillis = scope.getMillis() + runner.channel.getPollMillis();
    }
    runner.workList.waitingTaskCount = response.getWaitingTaskCount();
    runner.workList.recallableTaskCount = response.getRecallableTaskCount();
    runner.workList.otherQueryCount =
        Math.min(response.getOtherQueryCount(), MAX_OTHER_QUERY_COUNT);
  }

  /** Takes back the tasks of an evicted node, so that they can be queued again. */
  void reclaimTasks(Participant evicted) {
    evicted.workList.queuedTasks.forEach(this::unmarkQueued);
    for (Attempt attempt : evicted.attempts.values()) {
      if (attempt instanceof Attempt.OfTask ofTask) {
        releaseTask(ofTask.task());
      }
    }
  }

  /**
   * Sends each node tasks up to its limit: first from the node's own queue, and only then from the
   * others.
   */
  void dispatchTasks() {
    participants.forEach(runner -> dispatchTasksTo(runner, false));
    participants.forEach(runner -> dispatchTasksTo(runner, true));
  }

  void dispatchTasksTo(Participant runner, boolean maySteal) {
    WorkList workList = runner.workList;
    while (queuedCount > 0
        && workList.sentTaskCount < getSentTaskLimit(runner)
        && (!workList.queuedTasks.isEmpty() || (maySteal && stealTasks(runner)))) {
      int task = workList.queuedTasks.removeFirst();
      unmarkQueued(task);
      startAttempt(task, runner);
    }
    int coreCount = runner.node.getCoreCount();
    boolean mayGetTasks =
        queuedCount > 0 || !tasks.isFullyListed() || coverageTable.getPendingCount() > 0;
    runner.channel.setRefillTaskCount(
        workList.queuedTasks.isEmpty()
            ? (mayGetTasks ? coreCount : 0)
            : (SENT_TASKS_PER_CORE + workList.otherQueryCount) * coreCount - 1);
  }

  void recallTasks() {
    for (Participant runner : participants) {
      if (runner.isSlow()) {
        TaskRecall.requestExcessTasks(runner, getSentTaskLimit(runner));
      }
    }
    if (queuedCount == 0) {
      TaskRecall.requestTasks(participants, thief -> !thief.isSlow() && maySteal(thief));
    }
  }

  /** Queues a task that {@code victim} has given back at the node for which it was recalled. */
  void acceptRecall(Participant victim, Attempt.OfTask attempt) {
    victim.workList.sentTaskCount--;
    releaseTask(attempt.task());
    coverageTable.unbindTask(attempt);
    stats.taskAttemptCount--;
    Participant thief = victim.workList.thief;
    if (thief == null || !participants.contains(thief)) {
      retryTask(attempt.task(), null);
    } else if (isDue(attempt.task())) {
      markQueued(attempt.task());
      thief.workList.queuedTasks.addLast(attempt.task());
      stats.stolenTaskCount++;
    }
  }

  /**
   * Runs a second copy of each overdue task on an idle node. Both send to the same holders. Time in
   * a disk's queue does not count, since a copy would only lengthen that queue.
   */
  void duplicateStragglers() {
    if (queuedCount > 0
        || Double.isNaN(meanLatencyMillis)
        || !query.isEnabled(Optimization.WORK_STEALING)) {
      return;
    }
    double overdueMillis =
        Math.max(MIN_STRAGGLER_MILLIS, STRAGGLER_LATENCY_RATIO * meanLatencyMillis);
    List<Participant> idle =
        new ArrayList<>(
            participants.stream()
                .filter(node -> !node.isSlow() && node.attempts.isEmpty())
                .toList());
    for (Participant runner : participants) {
      for (Attempt attempt : runner.attempts.values()) {
        if (!idle.isEmpty()
            && attempt instanceof Attempt.OfTask ofTask
            && runningCounts.getOrDefault(ofTask.task(), 0) == 1
            && (double)
                    (scope.getMillis()
                        - Math.max(ofTask.startMillis(), runner.workList.diskWaitEndMillis))
                > overdueMillis
            && startAttempt(ofTask.task(), idle.getLast())) {
          idle.removeLast();
          stats.duplicateAttemptCount++;
        }
      }
    }
  }

  private int getSentTaskLimit(Participant runner) {
    int coreCount = runner.node.getCoreCount();
    if (runner.isSlow()) {
      double minTaskCount =
          SLOW_NODE_WORK_FACTOR * runner.slowdown * coreCount * participants.size();
      return queuedCount + runningCounts.size() >= minTaskCount ? coreCount + 1 : 0;
    }
    boolean isEnding = queuedCount < FINAL_SENT_TASKS_PER_CORE * coreCount * participants.size();
    int queuedShare =
        Math.min(runner.workList.queuedTasks.size(), queuedCount / participants.size());
    int sharingCount = SENT_TASKS_PER_OTHER_QUERY * runner.workList.otherQueryCount * coreCount;
    return (isEnding ? FINAL_SENT_TASKS_PER_CORE : SENT_TASKS_PER_CORE) * coreCount
        + sharingCount
        + Math.min(MAX_BATCH_PER_CORE * coreCount, queuedShare / QUEUED_TASKS_PER_BATCHED);
  }

  /** Returns whether the task is to be queued. One that is not loaded is requested. */
  private boolean isDue(int task) {
    if (!tasks.isLoaded(task)) {
      tasks.requestTask(task);
      return false;
    }
    return !isActive(task) && coverageTable.isNeeded(task);
  }

  private Participant findHome(int task) {
    if (!query.isEnabled(Optimization.TASK_LOCALITY)) {
      return participants.get(task % participants.size());
    }
    int centerSlice = tasks.getTask(task).centerSlice();
    return Collections.min(
            coverageTable.findSlicesNeeding(task),
            Comparator.comparingInt(slice -> Math.abs(slice.index - centerSlice)))
        .getHome();
  }

  /** A participant can have been removed from the members since it joined. */
  private Member describeMember(Participant participant) {
    Member member = members.findById(participant.node.getNodeId());
    return member != null
        ? member
        : Member.newBuilder().setInfo(participant.node).setNodeNumber(-1).build();
  }

  /** A node that cannot read is always idle, and would take back the tasks that it failed. */
  private boolean maySteal(Participant thief) {
    return query.isEnabled(Optimization.WORK_STEALING)
        && thief.unreadableTasks.isEmpty()
        && thief.workList.sentTaskCount < FINAL_SENT_TASKS_PER_CORE * thief.node.getCoreCount();
  }

  private boolean stealTasks(Participant thief) {
    if (!maySteal(thief)) {
      return false;
    }
    // Within its group, the thief can hold the slices of the tasks that it takes.
    Participant victim =
        Collections.max(
            participants,
            Comparator.comparingInt(
                node -> node.workList.queuedTasks.size() * (node.group == thief.group ? 2 : 1)));
    // A stolen task costs a replica or a shuffle, so a busy node leaves the last few alone.
    int coreCount = thief.node.getCoreCount();
    if (thief.workList.sentTaskCount > coreCount
        && victim.workList.queuedTasks.size() <= coreCount) {
      return false;
    }
    for (int count = Math.ceilDiv(victim.workList.queuedTasks.size(), 2); count > 0; count--) {
      thief.workList.queuedTasks.addFirst(victim.workList.queuedTasks.removeLast());
      stats.stolenTaskCount++;
    }
    return true;
  }

  /** Returns false if no open slice needs the task any more. */
  private boolean startAttempt(int task, Participant runner) {
    RunTask.Builder command = RunTask.newBuilder().setAttemptId(scope.createId()).setTask(task);
    List<Partial> bindings = new ArrayList<>();
    Task definition = tasks.getTask(task);
    boolean isBuffered = bufferedTasks.contains(task);
    int bufferedBlockCount = 0;
    for (int position = 0; position < definition.slices().length; position++) {
      SliceState slice = coverageTable.getSlices().get(definition.slices()[position]);
      Partial binding = slice.needsTask(task) ? coverageTable.bindTask(task, slice, runner) : null;
      if (binding != null
          && definition.exceedsBuffers()
          && (isBuffered || binding.holder != runner)) {
        // The slices that exceed the limit of a contribution are left to the next attempt.
        int blockCount = bufferedBlockCount + definition.sliceBlockCounts()[position];
        if (bufferedBlockCount > 0 && blockCount > maxBufferedBlockCount) {
          binding = null;
        } else {
          bufferedBlockCount = blockCount;
        }
      }
      if (binding == null) {
        command.addSkippedSlices(slice.index);
      } else {
        bindings.add(binding);
        command.addBindings(binding.createRef(runner));
      }
    }
    if (bindings.isEmpty()) {
      return false;
    }

    command
        .setKind(definition.kind())
        .setScanKey(definition.key())
        .setInputBytes((long) (bytesPerReading * (double) definition.readingCount()))
        .setExceedsBuffers(definition.exceedsBuffers() && !isBuffered);
    locations.describeInput(definition, command);
    runner.attempts.put(
        command.getAttemptId(), new Attempt.OfTask(task, bindings, scope.getMillis()));
    runner.workList.sentTaskCount++;
    runner.channel.send(ExecutorCommand.newBuilder().setRunTask(command).build());
    holdTask(task);
    stats.taskAttemptCount++;
    return true;
  }

  private void markQueued(int task) {
    queuedTasks.set(task);
    queuedCount++;
  }

  private void unmarkQueued(int task) {
    queuedTasks.clear(task);
    queuedCount--;
  }
}

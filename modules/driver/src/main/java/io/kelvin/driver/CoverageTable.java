package io.kelvin.driver;

import io.kelvin.core.Optimization;
import io.kelvin.core.Query;
import io.kelvin.planner.Decomposition;
import io.kelvin.planner.HomeAssigner;
import io.kelvin.planner.Plan;
import io.kelvin.planner.PlanSize;
import io.kelvin.planner.Planner;
import io.kelvin.planner.Task;
import io.kelvin.protocol.TaskSets;
import io.kelvin.protocol.proto.ExecutorCommand;
import io.kelvin.protocol.proto.OpenQueryResponse;
import io.kelvin.protocol.proto.PartialInfo;
import io.kelvin.protocol.proto.SliceResult;
import io.kelvin.protocol.proto.TaskKind;
import io.kelvin.protocol.proto.UntouchedTasks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import org.roaringbitmap.RoaringBitmap;

/**
 * Which (task, slice) pairs are bound to which partial, which are missing, and what memory the
 * partials take. A pair is bound to at most one existing partial, so partials stay disjoint.
 */
final class CoverageTable {
  /** A later pass binds tasks without listing any. */
  private static final int BINDINGS_PER_COMPRESSION = 1 << 19;

  /** A call for each partial of each slice would saturate the event loop on a large cluster. */
  private static final int MAX_IMMEDIATE_RELEASE_COUNT = 2;

  /**
   * A node that has spilled this multiple of its reservation has input that is too scattered to
   * combine.
   */
  private static final int MAX_SPILL_RATIO = 16;

  private final QueryScope scope;
  private final Query query;
  private final Plan plan;
  private final TaskTable tasks;
  private final List<SliceState> slices = new ArrayList<>();
  private final TreeSet<Integer> pendingSlices = new TreeSet<>();

  /** The tasks of which some pair has been given to several attempts. */
  private final RoaringBitmap reboundTasks = new RoaringBitmap();

  /** Whether a runner holds replicas without reserved memory. */
  private boolean overcommits;

  /** Whether partials without reserved memory have caused no failure and little spilling. */
  private boolean mayBorrow = true;

  private long pendingBytes;
  private int finishedCount;
  private long finishedPairCount;
  private long pairCount;
  private long bindingCount;

  CoverageTable(QueryScope scope, Planner planner, TaskTable tasks) {
    this.scope = scope;
    this.tasks = tasks;
    query = planner.getModel().query();
    plan = planner.getPlan();
    Decomposition decomposition = planner.getDecomposition();
    overcommits = plan.placement() != null;
    decomposition.slices().forEach(slice -> slices.add(new SliceState(slices.size(), slice)));
    for (SliceState slice : slices) {
      slice.base = planner.findBase(slice.index);
      slice.possibleTasks.add(TaskTable.UNLISTED_TASK);
      slice.missingTasks.add(TaskTable.UNLISTED_TASK);
      markPending(slice);
    }
    addTasks(0, decomposition.tasks());
  }

  /** Adds the pairs of the window that the task table has just listed. */
  void addTasks(int firstTask, List<Task> window) {
    for (int index = 0; index < window.size(); index++) {
      for (int slice : window.get(index).slices()) {
        addPair(firstTask + index, slices.get(slice));
      }
    }
    if (firstTask / PlanSize.TASKS_PER_CONTAINER
        != (firstTask + window.size()) / PlanSize.TASKS_PER_CONTAINER) {
      slices.forEach(SliceState::compressTaskSets);
    }
    if (tasks.isFullyListed()) {
      for (SliceState slice : slices) {
        slice.possibleTasks.remove(TaskTable.UNLISTED_TASK);
        slice.possibleTasks.runOptimize();
        slice.keptTasks.runOptimize();
        finishedPairCount -= slice.missingTasks.checkedRemove(TaskTable.UNLISTED_TASK) ? 0 : 1;
      }
    }
  }

  /** The work of an earlier driver can cover a pair before this one lists it. */
  private void addPair(int task, SliceState slice) {
    slice.possibleTasks.add(task);
    if (slice.base != null && tasks.getTask(task).kind() == TaskKind.TASK_KIND_KEPT) {
      // This includes a finished slice, which starts from the state again if its result is lost.
      slice.keptTasks.add(task);
      slice.keptReadingCount += getReadingCount(task, slice);
      return;
    }
    pairCount++;
    if (slice.result != null || slice.untouchedTasks.contains(task)) {
      finishedPairCount++;
      return;
    }

    slice.missingTasks.add(task);
    for (Partial partial : slice.partials) {
      if (partial.adoptedTasks.contains(task)) {
        recordApplied(task, partial);
      }
    }
  }

  List<SliceState> getSlices() {
    return slices;
  }

  boolean isFinished() {
    return finishedCount == slices.size();
  }

  void recordSpill(Participant holder, long spilledBytes) {
    if (spilledBytes > MAX_SPILL_RATIO * holder.denseBytes) {
      stopOvercommitting();
    }
  }

  /** From now on, tasks send their readings to holders that have reserved memory for them. */
  void stopOvercommitting() {
    overcommits = false;
    mayBorrow = false;
  }

  long getPendingBytes() {
    return pendingBytes;
  }

  int getPendingCount() {
    return pendingSlices.size();
  }

  int getOpenCount() {
    return slices.size() - finishedCount - pendingSlices.size();
  }

  double getProgress() {
    double totalPairCount =
        (double) pairCount * tasks.getWindowCount() / tasks.getListedWindowCount();
    return Math.min(
        1, (double) (finishedPairCount + finishedCount) / (totalPairCount + slices.size()));
  }

  List<SliceResult> getResults() {
    return slices.stream().map(slice -> slice.result).filter(Objects::nonNull).toList();
  }

  boolean isNeeded(int task) {
    for (int slice : tasks.getTask(task).slices()) {
      if (slices.get(slice).needsTask(task)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the open slices that miss the task. */
  List<SliceState> findSlicesNeeding(int task) {
    return Arrays.stream(tasks.getTask(task).slices())
        .mapToObj(slices::get)
        .filter(slice -> slice.needsTask(task))
        .toList();
  }

  /** Gives homes to as many pending slices as fit, and returns those. */
  List<SliceState> openSlices(List<Participant> participants) {
    List<SliceState> pending = pendingSlices.stream().map(slices::get).toList();
    int[] homes =
        new HomeAssigner(query, pending.stream().map(slice -> slice.definition).toList())
            .assignHomes(
                0, participants.stream().mapToLong(participant -> participant.freeBytes).toArray());
    for (int index = 0; index < homes.length; index++) {
      reserveMemory(
          addPartial(pending.get(index), scope.createId(), participants.get(homes[index])));
    }
    List<SliceState> opened = pending.subList(0, homes.length);
    if (!query.isEnabled(Optimization.SPARSE_REPLICAS)) {
      opened.forEach(slice -> addGroupReplicas(slice, participants));
    }
    return opened;
  }

  private void addGroupReplicas(SliceState slice, List<Participant> participants) {
    for (Participant holder : participants) {
      if (holder != slice.getHome()
          && holder.group == slice.getHome().group
          && holder.freeBytes >= slice.definition.denseBytes()) {
        reserveMemory(addPartial(slice, scope.createId(), holder));
      }
    }
  }

  /** Returns the partial that gets the task's readings for the slice if {@code runner} runs it. */
  Partial bindTask(int task, SliceState slice, Participant runner) {
    if (++bindingCount % BINDINGS_PER_COMPRESSION == 0) {
      slices.stream().filter(SliceState::isOpen).forEach(SliceState::compressTaskSets);
    }
    if (!slice.everBoundTasks.checkedAdd(task)) {
      reboundTasks.add(task);
      for (Partial partial : slice.partials) {
        if (partial.boundTasks.contains(task)) {
          return partial;
        }
      }
    }
    Partial chosen = choosePartial(task, slice, runner);
    chosen.bindTask(task);
    return chosen;
  }

  /**
   * Frees the pairs of an attempt that never started, unless another attempt may have applied them.
   */
  void unbindTask(Attempt.OfTask recalled) {
    if (!reboundTasks.contains(recalled.task())) {
      for (Partial binding : recalled.bindings()) {
        binding.boundTasks.remove(recalled.task());
        binding.slice.everBoundTasks.remove(recalled.task());
      }
    }
  }

  private Partial choosePartial(int task, SliceState slice, Participant runner) {
    Partial own = runner.partials.get(slice);
    if (own != null && (overcommits || own.reservedBytes > 0)) {
      return own;
    }
    if (overcommits) {
      return addPartial(slice, scope.createId(), runner);
    }
    boolean mayHold =
        runner.group == slice.getHome().group
            || slice.definition.readingCount() > plan.hotSliceReadingCount();
    if (mayHold && runner.freeBytes >= slice.definition.denseBytes()) {
      return reserveMemory(own != null ? own : addPartial(slice, scope.createId(), runner));
    }
    Partial remote = slice.partials.get(task % slice.partials.size());
    Partial chosen = remote.reservedBytes > 0 ? remote : slice.partials.getFirst();
    return chosen.holder.isSlow() && !runner.isSlow() && mayBorrow
        ? chooseSubstitute(slice, runner)
        : chosen;
  }

  /** Returns a partial that stands in for one on a slow node. A new one has no reserved memory. */
  private Partial chooseSubstitute(SliceState slice, Participant runner) {
    return slice.partials.stream()
        .filter(partial -> !partial.holder.isSlow())
        .findFirst()
        .orElseGet(() -> addPartial(slice, scope.createId(), runner));
  }

  /** Returns an estimate of the readings that the holder's eviction would lose. */
  double countHeldReadings(Participant holder) {
    return slices.stream()
        .map(holder.partials::get)
        .filter(Objects::nonNull)
        .mapToDouble(partial -> partial.readingCount)
        .sum();
  }

  /** Records that the partial contains the task, unless the partial has been dropped since. */
  void recordApplied(int task, Partial partial) {
    if (partial.slice.partials.contains(partial) && removeMissing(task, partial.slice)) {
      partial.readingCount += getReadingCount(task, partial.slice);
    }
  }

  private float getReadingCount(int task, SliceState slice) {
    Task definition = tasks.getTask(task);
    return definition.sliceReadingCounts()[Arrays.binarySearch(definition.slices(), slice.index)];
  }

  /** Makes the tasks of the slice's kept state missing, after that state has been lost. */
  void dropKeptState(SliceState slice) {
    pairCount += slice.keptTasks.getLongCardinality();
    finishedPairCount += slice.keptTasks.getLongCardinality();
    addMissing(slice.keptTasks, slice);
    slice.keptTasks.clear();
    slice.keptReadingCount = 0;
    slice.base = null;
    slice.finishAttempt = null;
  }

  void recordUntouched(int task, SliceState slice) {
    slice.untouchedTasks.add(task);
    removeMissing(task, slice);
  }

  /** Takes over what a participant holds from an earlier driver, as far as it is disjoint. */
  void adoptPartials(Participant participant, OpenQueryResponse response) {
    for (UntouchedTasks untouched : response.getUntouchedList()) {
      SliceState slice = slices.get(untouched.getSlice());
      TaskSets.decode(untouched.getTasks()).forEach((int task) -> recordUntouched(task, slice));
    }
    for (PartialInfo info : response.getPartialsList()) {
      SliceState slice = slices.get(info.getSlice());
      RoaringBitmap coverage = TaskSets.decode(info.getCoverage());
      RoaringBitmap boundTasks =
          RoaringBitmap.or(coverage, TaskSets.decode(info.getWritingTasks()));
      // If the earlier driver had no kept state for the slice, its partial overlaps that state.
      if (slice.result != null || slice.base != null || slice.hasBoundAny(boundTasks)) {
        sendRelease(new Partial(slice, info.getPartialId(), participant));
      } else {
        Partial partial = addPartial(slice, info.getPartialId(), participant);
        if (!overcommits) {
          reserveMemory(partial);
        }
        partial.boundTasks = boundTasks;
        partial.adoptedTasks = coverage;
        slice.everBoundTasks.or(boundTasks);
        coverage.forEach((int task) -> recordApplied(task, partial));
      }
    }
  }

  /** Abandons the participant's partials, whose pairs are missing again, and returns them. */
  List<Partial> dropPartials(Participant holder) {
    List<Partial> dropped =
        slices.stream()
            .flatMap(slice -> slice.partials.stream())
            .filter(partial -> partial.holder == holder)
            .toList();
    for (Partial partial : dropped) {
      SliceState slice = partial.slice;
      slice.partials.remove(partial);
      slice.finishAttempt = null;
      addMissing(partial.boundTasks, slice);
      if (!slice.isOpen()) {
        markPending(slice);
      }
    }
    return dropped;
  }

  /** Records the result of an unfinished slice, and frees its partials. */
  void finishSlice(SliceState slice, SliceResult result) {
    unmarkPending(slice);
    for (Partial partial : slice.partials) {
      partial.holder.freeBytes += partial.reservedBytes;
      partial.holder.partials.remove(slice);
      sendRelease(partial);
    }
    slice.partials.clear();
    finishedPairCount += slice.missingTasks.getLongCardinality();
    slice.missingTasks.clear();
    slice.everBoundTasks.clear();
    slice.untouchedTasks.runOptimize();
    slice.finishAttempt = null;
    slice.result = result;
    finishedCount++;
  }

  /** Makes a finished slice pending, after its result has been lost. */
  void resetSlice(SliceState slice) {
    slice.result = null;
    finishedCount--;
    addMissing(RoaringBitmap.andNot(slice.possibleTasks, slice.keptTasks), slice);
    markPending(slice);
  }

  private Partial addPartial(SliceState slice, long id, Participant holder) {
    unmarkPending(slice);
    // The partial may need the memory of released ones.
    holder.channel.sendDeferredCommands();
    Partial partial = new Partial(slice, id, holder);
    slice.partials.add(partial);
    holder.partials.put(slice, partial);
    return partial;
  }

  private static Partial reserveMemory(Partial partial) {
    partial.reservedBytes = partial.slice.definition.denseBytes();
    partial.holder.freeBytes -= partial.reservedBytes;
    return partial;
  }

  /** Unless a slice waits for the memory, the release travels with the next message. */
  private void sendRelease(Partial partial) {
    ExecutorCommand command =
        ExecutorCommand.newBuilder().setReleasePartial(partial.createRef(partial.holder)).build();
    if (pendingSlices.isEmpty() || partial.slice.partials.size() > MAX_IMMEDIATE_RELEASE_COUNT) {
      partial.holder.channel.deferCommand(command);
    } else {
      partial.holder.channel.send(command);
    }
  }

  private boolean removeMissing(int task, SliceState slice) {
    boolean wasMissing = slice.missingTasks.checkedRemove(task);
    finishedPairCount += wasMissing ? 1 : 0;
    return wasMissing;
  }

  private void addMissing(RoaringBitmap lostTasks, SliceState slice) {
    finishedPairCount += slice.missingTasks.getLongCardinality();
    RoaringBitmap listedTasks = RoaringBitmap.and(lostTasks, slice.possibleTasks);
    slice.missingTasks.or(RoaringBitmap.andNot(listedTasks, slice.untouchedTasks));
    finishedPairCount -= slice.missingTasks.getLongCardinality();
  }

  private void markPending(SliceState slice) {
    pendingSlices.add(slice.index);
    pendingBytes += slice.definition.denseBytes();
  }

  private void unmarkPending(SliceState slice) {
    pendingBytes -= pendingSlices.remove(slice.index) ? slice.definition.denseBytes() : 0;
  }
}

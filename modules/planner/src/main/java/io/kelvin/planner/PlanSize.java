package io.kelvin.planner;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.core.Optimization;
import io.kelvin.core.QueryLimits;
import io.kelvin.protocol.MemoryBudget;
import io.kelvin.protocol.proto.BaseListing;
import io.kelvin.protocol.proto.PlanShape;
import io.kelvin.protocol.proto.QuerySpec;
import java.util.Arrays;
import java.util.List;

/**
 * The heap that the planner and a driver take; docs/strategies.md lists the allocations. A
 * <em>pair</em> is a task and one slice that its bounds reach.
 */
public final class PlanSize {
  // While a window is cut and the plan is chosen.
  static final long BYTES_PER_SECTION = 160;
  static final long BYTES_PER_BLOCK = 36;
  static final long BYTES_PER_PLANNED_SLICE = 100;
  static final long BYTES_PER_TASK = 350;
  static final long BYTES_PER_PAIR = 12;

  // While the query runs.
  private static final long BYTES_PER_DRIVER = 32 << 10;
  private static final long BYTES_PER_SPEC_BYTE = 4;
  private static final long EXPRESSION_BYTES_PER_CHARACTER = 64;
  private static final long MAX_EXPRESSION_BYTES = 128L * QueryLimits.MAX_OPERATION_COUNT;
  private static final long BYTES_PER_PARTICIPANT = 2 << 10;
  private static final long BYTES_PER_SECTION_ROW = 64;
  private static final long BYTES_PER_RANGE = 28;
  private static final long BYTES_PER_TILE = 52;
  private static final long BYTES_PER_EXCLUDED_MEMBER = 40;
  private static final long BYTES_PER_SLICE = 900;
  private static final long BYTES_PER_PARTIAL = 80;
  private static final long BYTES_PER_BOUND_PARTIAL = 140;
  private static final long BYTES_PER_RUNNING_PAIR = 8;

  /** A region is encoded in 6 bits. It has a key, a weight, a node, and a boxed index in a sort. */
  private static final long BYTES_PER_ENCODED_REGION_BYTE = 64;

  /** A {@code StateRef} of a base, with its address and its entry in a sorted map. */
  static final long BYTES_PER_KEPT_STATE = 240;

  /** A task set has a container for each such range of task numbers: an array, runs or a bitmap. */
  public static final int TASKS_PER_CONTAINER = 1 << 16;

  // A driver lists the next window when at most this many tasks are queued, which last while it
  // loads.
  public static final int MIN_QUEUED_TASK_COUNT = 4096;
  public static final int MIN_QUEUED_TASKS_PER_CORE = 8;

  private static final double BYTES_PER_CONTAINER = 48;
  private static final double BYTES_PER_ARRAY_ENTRY = 2;
  private static final double BYTES_PER_RUN = 4;
  private static final double BYTES_PER_BITMAP = 8 << 10;

  private static final int MAX_RUNNING_TASKS_PER_CORE = 22;

  private PlanSize() {}

  /** Returns {@code bytes}, or throws REFUSED if no node of this budget can hold such a plan. */
  public static long checkBytes(long bytes, MemoryBudget budget) {
    if (bytes > budget.getMaxPlanBytes()) {
      throw new KelvinException(
          ErrorCode.REFUSED,
          "the plan needs at least %d bytes, and a compute node has %d for it; use a coarser grid, a smaller bbox, or a larger compute memory budget"
              .formatted(bytes, budget.getMaxPlanBytes()));
    }
    return bytes;
  }

  /** Returns the part that does not depend on the tiles or the grid. */
  static long estimateFixedBytes(QuerySpec spec) {
    // The bytes are claimed before the query is parsed, so its operation count is unknown.
    long expressionBytes =
        Math.min(
            MAX_EXPRESSION_BYTES, EXPRESSION_BYTES_PER_CHARACTER * spec.getQueryJson().length());
    return BYTES_PER_DRIVER + BYTES_PER_SPEC_BYTE * spec.getSerializedSize() + expressionBytes;
  }

  /** Returns the arrays per section and block with which a window is cut. */
  static long estimateWindowBytes(SectionTable window, PlanShape shape, long blockCount) {
    // With a base, the sections of one TaskKind at a time are copied and measured again.
    return (shape.hasBase() ? 2 : 1)
            * (window.getSectionCount() * BYTES_PER_SECTION + blockCount * BYTES_PER_BLOCK)
        + window.countExcludedMembers() * BYTES_PER_EXCLUDED_MEMBER;
  }

  static long estimateTaskBytes(long taskCount, long pairCount) {
    return taskCount * BYTES_PER_TASK + pairCount * BYTES_PER_PAIR;
  }

  static long estimateTaskBytes(List<Task> tasks) {
    return estimateTaskBytes(tasks.size(), countPairs(tasks));
  }

  /** Returns the removed tiles and the empty blocks of a base, as listed and as decoded. */
  static long estimateListingBytes(BaseListing listing) {
    return listing.getRemovedTiles().getBoxesCount() * BYTES_PER_SECTION
        + listing.getState().getSerializedSize() * BYTES_PER_SPEC_BYTE;
  }

  /** Returns an upper bound for the decoded regions and their assignment to nodes. */
  static long estimateRegionBytes(PlanShape shape) {
    return shape.getRegions().size() * BYTES_PER_ENCODED_REGION_BYTE;
  }

  /** Returns what remains of {@link Decomposition#create} when it has returned. */
  static long estimateRetainedBytes(Decomposition decomposition) {
    return decomposition.sections().getSectionCount() * (BYTES_PER_SECTION_ROW + BYTES_PER_RANGE)
        + decomposition.sections().countExcludedMembers() * BYTES_PER_EXCLUDED_MEMBER
        + decomposition.slices().size() * BYTES_PER_PLANNED_SLICE
        + estimateTaskBytes(decomposition.tasks());
  }

  /** Returns what a driver sets aside for cutting a later window. */
  static long estimateCuttingBytes(Decomposition decomposition) {
    Slice lastSlice = decomposition.slices().getLast();
    long firstWindowBytes =
        estimateWindowBytes(
                decomposition.sections(),
                decomposition.shape(),
                lastSlice.firstBlock() + lastSlice.blockCount())
            + decomposition.slices().size() * BYTES_PER_PLANNED_SLICE
            + estimateTaskBytes(decomposition.tasks());
    // Windows are even samples, so they differ little.
    return firstWindowBytes * 5 / 4;
  }

  /** Returns the peak while a driver runs the plan, without {@link #estimateFixedBytes}. */
  static long estimateDriverBytes(
      QueryModel model, Decomposition decomposition, Plan plan, ClusterProfile cluster) {
    SectionTable sections = decomposition.sections();
    double sliceCount = decomposition.slices().size();
    double windowTaskCount = Math.max(1, decomposition.tasks().size());
    double pairsPerTask = (double) countPairs(decomposition.tasks()) / windowTaskCount;
    double taskCount = windowTaskCount * sections.getScale();
    double pairCount = taskCount * pairsPerTask;
    double coreCount = plan.nodeCount() * cluster.coresPerNode;
    double runningTaskCount = Math.min(taskCount, MAX_RUNNING_TASKS_PER_CORE * coreCount);
    double queuedTaskCount =
        Math.max(
            Math.min(MIN_QUEUED_TASK_COUNT, 2 * windowTaskCount),
            MIN_QUEUED_TASKS_PER_CORE * coreCount);
    // The first window stays. The latest one is counted by estimateCuttingBytes.
    double loadedTaskCount =
        Math.min(taskCount, windowTaskCount + queuedTaskCount + runningTaskCount);
    double rangeBytes =
        (double)
            (sections.getSectionCount() * BYTES_PER_RANGE
                + sections.countExcludedMembers() * BYTES_PER_EXCLUDED_MEMBER
                + sections.getTileCount() * BYTES_PER_TILE);
    double partialCount = estimatePartialCount(model, decomposition, plan, pairCount);
    double runCount = (double) countRuns(decomposition) * sections.getScale();
    // A task that sends its readings takes the holders of a slice in turn, which leaves no runs.
    double boundRunCount = plan.prediction().bytesShuffled() > 0 ? pairCount : runCount;
    double bytes =
        (double)
                (sections.getSectionCount() * BYTES_PER_SECTION_ROW
                    + sections.getTileCount() * BYTES_PER_TILE)
            + rangeBytes * Math.max(1, loadedTaskCount / windowTaskCount)
            + loadedTaskCount * (BYTES_PER_TASK + pairsPerTask * BYTES_PER_PAIR)
            + runningTaskCount * pairsPerTask * BYTES_PER_RUNNING_PAIR
            + sliceCount * BYTES_PER_SLICE
            // A pair is possible, and either missing or bound; a bound one is in a partial's set
            // too.
            + 2 * estimateTaskSetBytes(sliceCount, taskCount, pairCount, runCount)
            + estimateTaskSetBytes(partialCount, taskCount, pairCount, boundRunCount)
            + partialCount * BYTES_PER_PARTIAL
            + Math.min(partialCount, pairCount) * BYTES_PER_BOUND_PARTIAL
            + (double) plan.nodeCount() * BYTES_PER_PARTICIPANT;
    return (long) bytes
        + (decomposition.getWindowCount() > 1 ? estimateCuttingBytes(decomposition) : 0);
  }

  /** Returns the bytes of task sets that have all pairs, without their first containers. */
  private static double estimateTaskSetBytes(
      double setCount, double taskCount, double pairCount, double runCount) {
    double rangeCount = Math.ceil(taskCount / TASKS_PER_CONTAINER);
    double containerCount = Math.min(runCount, setCount * rangeCount);
    double arrayBytes = pairCount * BYTES_PER_ARRAY_ENTRY;
    // The latest range is not yet run-length encoded, and its arrays have room to grow.
    return Math.max(0, containerCount - setCount) * BYTES_PER_CONTAINER
        + Math.min(
            Math.min(arrayBytes, runCount * BYTES_PER_RUN), containerCount * BYTES_PER_BITMAP)
        + Math.min(2 * arrayBytes / rangeCount, setCount * BYTES_PER_BITMAP);
  }

  private static double estimatePartialCount(
      QueryModel model, Decomposition decomposition, Plan plan, double pairCount) {
    double sliceCount = decomposition.slices().size();
    double meanSliceBytes = Math.max(1, (double) decomposition.getDenseBytes() / sliceCount);
    double partialCount =
        plan.nodeCount() * Math.min(sliceCount, (double) plan.denseBytes() / meanSliceBytes + 1);
    if (plan.placement() != null) {
      // No reservation limits the replicas along regions, and stolen tasks add some.
      int holderCount = Math.min(plan.nodeCount(), 2 * plan.prediction().maxHolderCount());
      partialCount = Math.max(partialCount, sliceCount * holderCount);
    }
    return model.query().isEnabled(Optimization.SPARSE_REPLICAS)
        ? Math.min(partialCount, sliceCount + pairCount)
        : partialCount;
  }

  /** Returns the number of runs of consecutive tasks that reach a slice, over all slices. */
  private static long countRuns(Decomposition decomposition) {
    int[] runEnds = new int[decomposition.slices().size()];
    Arrays.fill(runEnds, -1);
    long runCount = 0;
    for (int task = 0; task < decomposition.tasks().size(); task++) {
      for (int slice : decomposition.tasks().get(task).slices()) {
        runCount += runEnds[slice] == task ? 0 : 1;
        runEnds[slice] = task + 1;
      }
    }
    return runCount;
  }

  private static long countPairs(List<Task> tasks) {
    return tasks.stream().mapToLong(task -> task.slices().length).sum();
  }
}

package io.kelvin.planner;

import io.kelvin.core.Optimization;
import io.kelvin.protocol.proto.Member;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Estimates a plan's memory and traffic by placing its slices and tasks as the driver would, with
 * work stealing taken to end in an even load.
 */
final class TrafficEstimator {
  /** A node keeps this multiple of the mean load; the rest is stolen. */
  private static final double MAX_LOAD_RATIO = 1.05;

  /** The blocks on the edge of a footprint are partly empty, and are sent without empty cells. */
  private static final double REPLICA_FILL_RATIO = 0.5;

  private static final int CACHE_LINE_BYTES = 64;

  // Of more tasks than this, only an even sample is placed.
  static final int MIN_SAMPLE_COUNT = 8192;
  private static final int MIN_SAMPLES_PER_SLICE = 8;

  /** Of twice as many passes or more, only an even sample is placed. */
  private static final int MIN_PASS_SAMPLE_COUNT = 64;

  /**
   * The choices that an estimate is made for.
   *
   * @param hotSliceReadingCount any node may hold a slice with more readings than this
   * @param maxNodeBytes the memory that a node may fill with slices
   * @param placement if not null, it places the tasks on {@code nodes}
   */
  record Distribution(
      int nodeCount,
      int groupCount,
      double hotSliceReadingCount,
      long maxNodeBytes,
      @Nullable TaskPlacement placement,
      List<Member> nodes) {}

  private record PlacedTask(int taskIndex, int node, boolean isOnRegionNode) {}

  // Sums over all passes.
  int passCount;
  double taskCount;
  double rangeCount;
  double bindingCount;
  double messageCount;
  double scannedReadingCount;
  double regionalReadingCount;
  double touchedBytes;
  double replicaBytes;
  double shuffledBytes;
  double mergedBytes;

  // The greatest values of one node, or of one slice.
  long peakNodeBytes;
  double peakShuffledBytes;
  double peakMergedBytes;
  int peakHolderCount;

  private final QueryModel model;
  private final PlanningControl control;
  private final List<Slice> slices;
  private final List<Task> tasks;
  private final Distribution distribution;
  private final boolean combines;

  /** How many tasks each of {@link #tasks} stands for. */
  private final double taskWeight;

  private final double blockBytes;
  private final int[] groups;
  private final double[] taskReadingCounts;

  TrafficEstimator(
      QueryModel model,
      Decomposition decomposition,
      Distribution distribution,
      PlanningControl control) {
    this.control = control;
    this.model = model;
    this.distribution = distribution;
    slices = decomposition.slices();
    List<Task> allTasks = decomposition.tasks();
    int stride =
        Math.max(
            1, allTasks.size() / Math.max(MIN_SAMPLE_COUNT, MIN_SAMPLES_PER_SLICE * slices.size()));
    tasks =
        stride == 1
            ? allTasks
            : IntStream.range(0, allTasks.size() / stride)
                .mapToObj(index -> allTasks.get(index * stride))
                .toList();
    taskWeight = stride * decomposition.sections().getScale();
    taskReadingCounts =
        tasks.stream().mapToDouble(task -> sumReadings(task, 0, task.slices().length)).toArray();
    combines = model.isCombinable();
    blockBytes = (double) decomposition.blockBytes();
    int nodeCount = distribution.nodeCount();
    groups = new int[nodeCount];
    Arrays.setAll(
        groups, node -> HomeAssigner.getGroup(node, nodeCount, distribution.groupCount()));
    long[] freeBytes = new long[nodeCount];
    Arrays.fill(
        freeBytes, Math.max(distribution.maxNodeBytes(), decomposition.getLargestSliceBytes()));
    HomeAssigner assigner = new HomeAssigner(model.query(), slices);
    long minPassCount = decomposition.getDenseBytes() / Math.max(1, freeBytes[0]) / nodeCount;
    long passStride = Math.max(1, minPassCount / MIN_PASS_SAMPLE_COUNT);
    List<PlacedTask> regionalPlacement = placeTasksByRegion();
    int placedCount = 0;
    for (int first = 0; first < slices.size(); passCount++) {
      control.checkCancelled();
      int[] homes = assigner.assignHomes(first, freeBytes);
      if (passCount % passStride == 0) {
        Pass pass = new Pass(first, homes);
        if (regionalPlacement == null) {
          pass.placeTasksAtHomes();
        } else {
          pass.placeTasksByRegion(regionalPlacement);
        }
        pass.recordPeaks();
        placedCount++;
      }
      first += homes.length;
    }
    scaleSums((double) passCount / placedCount);
  }

  /** Returns the tasks in the order of their nodes, or null if they run at their slices' homes. */
  private @Nullable List<PlacedTask> placeTasksByRegion() {
    TaskPlacement placement = distribution.placement();
    if (placement == null) {
      return null;
    }
    int[] nodes = placement.placeTasks(tasks, distribution.nodes());
    return IntStream.range(0, nodes.length)
        .mapToObj(
            index ->
                new PlacedTask(
                    index,
                    nodes[index],
                    placement.isRegionNode(
                        tasks.get(index), distribution.nodes().get(nodes[index]))))
        .sorted(Comparator.comparingInt(PlacedTask::node))
        .toList();
  }

  private void scaleSums(double factor) {
    taskCount *= factor;
    rangeCount *= factor;
    bindingCount *= factor;
    messageCount *= factor;
    scannedReadingCount *= factor;
    regionalReadingCount *= factor;
    touchedBytes *= factor;
    replicaBytes *= factor;
    shuffledBytes *= factor;
    mergedBytes *= factor;
    peakShuffledBytes *= factor;
    peakMergedBytes *= factor;
  }

  /** Returns the position of the first of the task's slices that is at least {@code slice}. */
  private static int findPosition(Task task, int slice) {
    int position = Arrays.binarySearch(task.slices(), slice);
    return position >= 0 ? position : -position - 1;
  }

  private static double sumReadings(Task task, int start, int end) {
    double sum = 0;
    for (int index = start; index < end; index++) {
      sum += task.sliceReadingCounts()[index];
    }
    return sum;
  }

  /** The placement of the slices that are open at the same time. */
  private final class Pass {
    final int firstSlice;
    final int[] homes;
    final long[] nodeBytes = new long[groups.length];
    final double[] nodeShuffledBytes = new double[groups.length];
    final double[] nodeMergedBytes = new double[groups.length];
    final int[] replicaCounts;

    // Nodes run consecutive tasks, so a slice's latest replica is the only one a task can reuse.
    final int[] latestHolders;
    final double[] latestTouchedBytes;
    final double[] latestReadingCounts;

    Pass(int firstSlice, int[] homes) {
      this.firstSlice = firstSlice;
      this.homes = homes;
      replicaCounts = new int[homes.length];
      latestHolders = homes.clone();
      latestTouchedBytes = new double[homes.length];
      latestReadingCounts = new double[homes.length];
      for (int offset = 0; offset < homes.length; offset++) {
        nodeBytes[homes[offset]] += slices.get(firstSlice + offset).denseBytes();
      }
    }

    void placeTasksByRegion(List<PlacedTask> placement) {
      for (PlacedTask placed : placement) {
        double readingCount = taskWeight * estimateScannedReadings(placed.taskIndex());
        if (readingCount > 0) {
          scannedReadingCount += readingCount;
          regionalReadingCount += placed.isOnRegionNode() ? readingCount : 0;
          placeTask(tasks.get(placed.taskIndex()), placed.node());
        }
      }
    }

    void placeTasksAtHomes() {
      double[] readingCounts = new double[tasks.size()];
      double[] queuedCounts = new double[groups.length];
      for (int index = 0; index < readingCounts.length; index++) {
        readingCounts[index] = estimateScannedReadings(index);
        queuedCounts[findHome(index)] += readingCounts[index];
      }
      double meanLoad = Arrays.stream(queuedCounts).average().orElseThrow();
      boolean steals = model.query().isEnabled(Optimization.WORK_STEALING);
      double[] keptCounts = new double[groups.length];
      int thief = 0;
      for (int index = 0; index < readingCounts.length; index++) {
        double readingCount = readingCounts[index];
        if (readingCount == 0) {
          continue;
        }
        int node = findHome(index);
        keptCounts[node] += readingCount;
        if (steals && keptCounts[node] - readingCount > MAX_LOAD_RATIO * meanLoad) {
          while (thief + 1 < groups.length && queuedCounts[thief] + readingCount / 2 > meanLoad) {
            thief++;
          }
          node = thief;
          queuedCounts[thief] += readingCount;
        }
        scannedReadingCount += taskWeight * readingCount;
        placeTask(tasks.get(index), node);
      }
    }

    void recordPeaks() {
      for (int offset = 0; offset < homes.length; offset++) {
        closeReplica(offset);
        peakHolderCount = Math.max(peakHolderCount, replicaCounts[offset] + 1);
      }
      peakNodeBytes = Math.max(peakNodeBytes, Arrays.stream(nodeBytes).max().orElseThrow());
      peakShuffledBytes += Arrays.stream(nodeShuffledBytes).max().orElseThrow();
      peakMergedBytes += Arrays.stream(nodeMergedBytes).max().orElseThrow();
    }

    private int findHome(int task) {
      return model.query().isEnabled(Optimization.TASK_LOCALITY)
          ? homes[Math.clamp(tasks.get(task).centerSlice() - firstSlice, 0, homes.length - 1)]
          : task % groups.length;
    }

    /** A task on the border of a pass skips the chunks that lie outside it. */
    private double estimateScannedReadings(int taskIndex) {
      Task task = tasks.get(taskIndex);
      int[] taskSlices = task.slices();
      int first = taskSlices[0] - firstSlice;
      int last = taskSlices[taskSlices.length - 1] - firstSlice;
      if (last < 0 || first >= homes.length) {
        return 0;
      }
      double share = 1;
      if (first < 0 || last >= homes.length) {
        double inside =
            sumReadings(
                task,
                findPosition(task, firstSlice),
                findPosition(task, firstSlice + homes.length));
        share = inside == 0 ? 0 : Math.sqrt(inside / taskReadingCounts[taskIndex]);
      }
      return share * (double) Math.max(1, task.readingCount());
    }

    private void placeTask(Task task, int node) {
      control.checkCancelled();
      taskCount += taskWeight;
      rangeCount += taskWeight * task.ranges().size();
      double rowBytes = model.getRowBytesPerReading();
      int lastReceiver = node;
      int end = findPosition(task, firstSlice + homes.length);
      for (int index = findPosition(task, firstSlice); index < end; index++) {
        int offset = task.slices()[index] - firstSlice;
        double readingCount = task.sliceReadingCounts()[index];
        double bytes = task.sliceBlockCounts()[index] * blockBytes;
        bindingCount += taskWeight;
        touchedBytes += taskWeight * Math.min(bytes, readingCount * CACHE_LINE_BYTES);
        if (homes[offset] == node) {
          continue;
        }
        if (latestHolders[offset] == node || tryOpenReplica(offset, node)) {
          latestTouchedBytes[offset] = Math.max(latestTouchedBytes[offset], bytes);
          latestReadingCounts[offset] += taskWeight * readingCount;
        } else {
          double sentBytes =
              taskWeight
                  * (combines ? Math.min(readingCount * rowBytes, bytes) : readingCount * rowBytes);
          shuffledBytes += sentBytes;
          nodeShuffledBytes[homes[offset]] += sentBytes / (replicaCounts[offset] + 1);
          messageCount += homes[offset] == lastReceiver ? 0 : taskWeight;
          lastReceiver = homes[offset];
        }
      }
    }

    private boolean tryOpenReplica(int offset, int node) {
      Slice slice = slices.get(firstSlice + offset);
      boolean mayHold =
          groups[node] == groups[homes[offset]]
              || slice.readingCount() > distribution.hotSliceReadingCount();
      boolean fits =
          distribution.placement() != null
              || nodeBytes[node] + slice.denseBytes() <= distribution.maxNodeBytes();
      if (!mayHold || !fits) {
        return false;
      }
      closeReplica(offset);
      latestHolders[offset] = node;
      nodeBytes[node] += slice.denseBytes();
      replicaCounts[offset]++;
      messageCount++;
      return true;
    }

    private void closeReplica(int offset) {
      double readingCount = latestReadingCounts[offset];
      double bytes =
          Math.min(
                  REPLICA_FILL_RATIO * latestTouchedBytes[offset],
                  readingCount * model.cellsPerReading() * model.accumulator().getBytesPerCell())
              + readingCount * model.getVariableBytesPerReading();
      replicaBytes += latestTouchedBytes[offset];
      mergedBytes += bytes;
      nodeMergedBytes[homes[offset]] += bytes;
      latestTouchedBytes[offset] = 0;
      latestReadingCounts[offset] = 0;
    }
  }
}

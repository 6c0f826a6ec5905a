package io.kelvin.planner;

import io.kelvin.protocol.proto.TaskKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Takes out of a decomposition the (task, slice) pairs that a kept state contains. */
final class RemainingWork {
  private RemainingWork() {}

  /** Returns the slices with the readings that are left, and the tasks for the cost model alone. */
  static Decomposition subtractKeptPairs(
      Decomposition whole, BitSet reusedSlices, PlanningControl control) {
    if (reusedSlices.isEmpty()) {
      return whole;
    }
    control.reserveBytes(
        whole.slices().size() * PlanSize.BYTES_PER_PLANNED_SLICE
            + PlanSize.estimateTaskBytes(whole.tasks()));
    List<Task> tasks = new ArrayList<>();
    double[] readingCounts = new double[whole.slices().size()];
    for (Task wholeTask : whole.tasks()) {
      control.checkCancelled();
      Task task =
          wholeTask.kind() == TaskKind.TASK_KIND_KEPT
              ? removeSlices(wholeTask, reusedSlices)
              : wholeTask;
      if (task.slices().length > 0) {
        tasks.add(task);
      }
      for (int index = 0; index < task.slices().length; index++) {
        readingCounts[task.slices()[index]] +=
            whole.sections().getScale() * task.sliceReadingCounts()[index];
      }
    }
    List<Slice> slices = new ArrayList<>();
    for (Slice slice : whole.slices()) {
      slices.add(
          new Slice(
              slice.firstBlock(),
              slice.blockCount(),
              slice.denseBytes(),
              readingCounts[slices.size()]));
    }
    return new Decomposition(whole.sections(), whole.shape(), whole.blockBytes(), slices, tasks);
  }

  private static Task removeSlices(Task task, BitSet removedSlices) {
    int[] positions =
        IntStream.range(0, task.slices().length)
            .filter(position -> !removedSlices.get(task.slices()[position]))
            .toArray();
    float[] readingCounts = new float[positions.length];
    double readingCount = 0;
    for (int index = 0; index < positions.length; index++) {
      readingCounts[index] = task.sliceReadingCounts()[positions[index]];
      readingCount += readingCounts[index];
    }
    return new Task(
        task.ranges(),
        (long) readingCount,
        task.centerSlice(),
        Arrays.stream(positions).map(position -> task.slices()[position]).toArray(),
        readingCounts,
        Arrays.stream(positions).map(position -> task.sliceBlockCounts()[position]).toArray(),
        task.key(),
        task.kind(),
        task.exceedsBuffers(),
        task.maxTimeMillis());
  }
}

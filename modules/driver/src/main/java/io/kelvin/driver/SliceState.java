package io.kelvin.driver;

import io.kelvin.planner.BaseState;
import io.kelvin.planner.Slice;
import io.kelvin.protocol.proto.SliceProgress;
import io.kelvin.protocol.proto.SliceResult;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The progress of one slice. It is pending until it has a partial, open until it has a result, and
 * then finished. Losing every partial, or every copy of the result, makes it pending again.
 */
final class SliceState {
  final int index;
  final Slice definition;

  /** The tasks whose bounds reach the slice. */
  final RoaringBitmap possibleTasks = new RoaringBitmap();

  /** Those that are known to have no reading in it. */
  final RoaringBitmap untouchedTasks = new RoaringBitmap();

  /** Those that are neither untouched, nor kept, nor known to be in a partial. */
  final RoaringBitmap missingTasks = new RoaringBitmap();

  /** A superset of the partials' bound tasks, which spares a first attempt the search in them. */
  final RoaringBitmap everBoundTasks = new RoaringBitmap();

  /** The first is the home, to which any task can be bound. */
  final List<Partial> partials = new ArrayList<>();

  /** The listed tasks that the state of {@link #base} contains. */
  final RoaringBitmap keptTasks = new RoaringBitmap();

  /** An estimate of their readings in the slice. */
  double keptReadingCount;

  /** Null if the slice does not start from a kept state. */
  @Nullable BaseState base;

  /** The attempt to finish it whose sources are the present partials. */
  @Nullable Attempt finishAttempt;

  int finishFailureCount;
  @Nullable SliceResult result;

  SliceState(int index, Slice definition) {
    this.index = index;
    this.definition = definition;
  }

  boolean isOpen() {
    return !partials.isEmpty();
  }

  /** Returns whether the task should run for this slice now. */
  boolean needsTask(int task) {
    return isOpen() && missingTasks.contains(task);
  }

  /** Returns whether any of {@code tasks} is bound to one of the partials. */
  boolean hasBoundAny(RoaringBitmap tasks) {
    return RoaringBitmap.intersects(everBoundTasks, tasks)
        && partials.stream()
            .anyMatch(partial -> RoaringBitmap.intersects(partial.boundTasks, tasks));
  }

  /** Run-length encodes the task sets, as the estimate of a driver's heap assumes. */
  void compressTaskSets() {
    possibleTasks.runOptimize();
    untouchedTasks.runOptimize();
    missingTasks.runOptimize();
    everBoundTasks.runOptimize();
    partials.forEach(partial -> partial.boundTasks.runOptimize());
  }

  SliceProgress describeProgress() {
    SliceProgress.Builder progress =
        SliceProgress.newBuilder().setBlockCount(definition.blockCount());
    if (result != null) {
      result.getCopiesList().stream()
          .limit(1)
          .forEach(copy -> progress.setNodeId(copy.getNodeId()));
      progress.setIsFinished(true).setProgress(1);
    } else if (isOpen()) {
      progress
          .setNodeId(getHome().node.getNodeId())
          .setProgress(
              1
                  - (float) missingTasks.getCardinality()
                      / Math.max(1, possibleTasks.getCardinality()));
    }
    return progress.build();
  }

  Participant getHome() {
    return partials.getFirst().holder;
  }
}

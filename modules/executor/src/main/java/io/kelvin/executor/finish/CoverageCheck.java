package io.kelvin.executor.finish;

import org.roaringbitmap.RoaringBitmap;

/**
 * Proves that the partials merged into a slice contain each of its tasks exactly once. Safety rests
 * on this check alone, and not on the driver's view of which nodes are alive.
 */
public final class CoverageCheck {
  /** The partials contain a task twice, or not at all. */
  public static final class InvalidCoverageException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private InvalidCoverageException(String message) {
      super(message);
    }
  }

  private final int slice;
  private final RoaringBitmap possibleTasks;
  private final RoaringBitmap untouchedTasks;
  private final RoaringBitmap mergedTasks = new RoaringBitmap();

  CoverageCheck(int slice, RoaringBitmap possibleTasks, RoaringBitmap untouchedTasks) {
    this.slice = slice;
    this.possibleTasks = possibleTasks;
    this.untouchedTasks = untouchedTasks;
  }

  /** Throws unless {@code coverage} is disjoint from all that was added before. */
  void addPartial(RoaringBitmap coverage) {
    checkEmpty(RoaringBitmap.and(mergedTasks, coverage), "are in two partials");
    mergedTasks.or(coverage);
  }

  /** Throws unless every task that touched the slice was added, and no foreign one. */
  void checkComplete() {
    RoaringBitmap requiredTasks = RoaringBitmap.andNot(possibleTasks, untouchedTasks);
    checkEmpty(RoaringBitmap.andNot(requiredTasks, mergedTasks), "are in no partial");
    checkEmpty(RoaringBitmap.andNot(mergedTasks, possibleTasks), "cannot touch the slice");
  }

  private void checkEmpty(RoaringBitmap tasks, String problem) {
    if (!tasks.isEmpty()) {
      throw new InvalidCoverageException(
          "coverage of slice %d is invalid: tasks %s %s".formatted(slice, tasks.limit(8), problem));
    }
  }
}

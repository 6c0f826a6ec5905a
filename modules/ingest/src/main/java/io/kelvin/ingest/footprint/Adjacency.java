package io.kelvin.ingest.footprint;

import io.kelvin.core.Vector3;
import java.util.function.IntFunction;

/**
 * Decides which consecutive readings of a line touch. Footprints must not bridge a dropped scan,
 * the gap between two half swaths, or the step back between overlapping scans.
 */
final class Adjacency {
  private Adjacency() {}

  /**
   * Returns {@code readingCount + 1} flags, of which flag i says whether readings i - 1 and i
   * touch: whether the step between them resembles the previous or the next one, if there is any.
   *
   * @param getStep gives the step to reading i from its predecessor; NaN if either has no position
   */
  static boolean[] findLinks(int readingCount, IntFunction<Vector3> getStep) {
    Vector3 absent = new Vector3(Double.NaN, 0, 0);
    boolean[] links = new boolean[readingCount + 1];
    Vector3 previous = absent;
    Vector3 step = absent;
    for (int index = 0; index < readingCount; index++) {
      Vector3 next = index + 1 < readingCount ? getStep.apply(index + 1) : absent;
      boolean isOnlyStep =
          !Double.isNaN(step.x()) && Double.isNaN(previous.x()) && Double.isNaN(next.x());
      links[index] = isOnlyStep || areSimilar(step, previous) || areSimilar(step, next);
      previous = step;
      step = next;
    }
    return links;
  }

  /** Parallel steps are similar if one is at most 2.5 times as long as the other. */
  static boolean areSimilar(Vector3 first, Vector3 second) {
    return first.subtract(second).getLength()
        <= 0.6 * Math.max(first.getLength(), second.getLength());
  }
}

package io.kelvin.catalog;

import io.kelvin.core.Bounds;
import io.kelvin.protocol.proto.TileComparison.SharedReadings;
import java.time.Instant;

/**
 * Distinguishes readings that two tiles repeat from different readings at the same positions and
 * times, whose values can be equal by chance. The order of the tiles does not matter.
 */
final class RepeatedReadings {
  /** Fewer can be corrections, however uniform the other values are. */
  private static final int MIN_INDEPENDENT_DIFFERENT_COUNT = 16;

  /** Of the differences that chance predicts, independent tiles have all and a repetition few. */
  private static final double MIN_INDEPENDENT_DIFFERENT_RATIO = 0.75;

  private RepeatedReadings() {}

  static boolean areRepeated(TileProfile first, TileProfile second, SharedReadings shared) {
    if (shared.getHasEqualValues()) {
      return true;
    }
    // Two runs of a forecast agree wherever both are dry.
    if (shared.getEqualCount() == 0 || first.isOtherForecast(second)) {
      return false;
    }
    long differentCount = shared.getReadingCount() - shared.getEqualCount();
    if (shared.getInteriorEqualCount() > differentCount) {
      return differentCount < MIN_INDEPENDENT_DIFFERENT_COUNT
          || differentCount
              < MIN_INDEPENDENT_DIFFERENT_RATIO
                  * (shared.getReadingCount() - shared.getChanceEqualCount());
    }
    if (differentCount > 0) {
      return false;
    }
    // All have one value, which is a minimum or maximum. In the margin of two images it can be an
    // undeclared fill value, whereas consecutive files repeat a dry time step like any other.
    if (first.hasEqualTimeRange(second)) {
      return shared.getHasVaryingVariable() && shared.getEqualCount() == 1;
    }
    return shared.getHasVaryingVariable()
        || getStartMillis(first.bounds(), second.bounds())
            == getEndMillis(first.bounds(), second.bounds());
  }

  /** Returns the intersection of the time ranges, as "at TIME" or "between TIME and TIME". */
  static String describeCommonTimes(Bounds first, Bounds second) {
    Instant start = Instant.ofEpochMilli(getStartMillis(first, second));
    Instant end = Instant.ofEpochMilli(getEndMillis(first, second));
    return start.equals(end) ? "at " + start : "between %s and %s".formatted(start, end);
  }

  private static long getStartMillis(Bounds first, Bounds second) {
    return Math.max(first.minTimeMillis(), second.minTimeMillis());
  }

  private static long getEndMillis(Bounds first, Bounds second) {
    return Math.min(first.maxTimeMillis(), second.maxTimeMillis());
  }
}

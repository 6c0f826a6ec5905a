package io.kelvin.ingest.cf;

import static io.kelvin.ingest.cf.TimeSource.MILLIS_PER_DAY;
import static io.kelvin.ingest.cf.TimeSource.MILLIS_PER_HOUR;

import java.util.Arrays;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * Assigns times of day that pass midnight to two days, in a file with a single date.
 *
 * @param thresholdMillis times of day below it are on the second day
 * @param firstDayOffset the first day minus the file's date, in days
 * @param isAmbiguous whether readings may be on another date, without a confirmed rollover
 */
record MidnightRollover(double thresholdMillis, int firstDayOffset, boolean isAmbiguous) {
  static final MidnightRollover NONE = new MidnightRollover(Double.NEGATIVE_INFINITY, 0, false);
  static final MidnightRollover AMBIGUOUS = new MidnightRollover(Double.NEGATIVE_INFINITY, 0, true);

  /**
   * Finds the rollover of {@code clockMillis}, the times of day in storage order.
   *
   * @param startMillis the start attribute minus the file's date, or NaN if there is none
   */
  static MidnightRollover detectRollover(double[] clockMillis, double startMillis) {
    double[] decreases =
        IntStream.range(1, clockMillis.length)
            .mapToDouble(index -> clockMillis[index - 1] - clockMillis[index])
            .filter(decrease -> decrease > 0)
            .toArray();
    if (Arrays.stream(decreases)
        .noneMatch(decrease -> decrease >= MILLIS_PER_DAY - MILLIS_PER_HOUR)) {
      return compareWithStart(clockMillis, startMillis);
    }
    if (decreases.length == 1 && clockMillis[clockMillis.length - 1] < clockMillis[0]) {
      double threshold = (clockMillis[0] + clockMillis[clockMillis.length - 1]) / 2;
      int dayOffset = startMillis < 0 ? -1 : 0;
      double startClockMillis = startMillis - dayOffset * MILLIS_PER_DAY;
      return startClockMillis > threshold
              && Math.abs(clockMillis[0] - startClockMillis) <= MILLIS_PER_HOUR
          ? new MidnightRollover(threshold, dayOffset, false)
          : AMBIGUOUS;
    }
    // In any other order, the start must be the earliest time of the first day.
    double earliestMillis = startMillis - MILLIS_PER_DAY / 2;
    double firstMillis =
        Arrays.stream(clockMillis)
            .filter(millis -> millis >= earliestMillis)
            .min()
            .orElse(Double.NaN);
    return startMillis < MILLIS_PER_DAY
            && Math.abs(firstMillis - startMillis) <= MILLIS_PER_HOUR
            && Arrays.stream(clockMillis).anyMatch(millis -> millis >= 0 && millis < earliestMillis)
        ? new MidnightRollover(earliestMillis, 0, false)
        : compareWithStart(clockMillis, startMillis);
  }

  /**
   * Returns AMBIGUOUS if the file's date puts a reading before the start, or the first a day after
   * it.
   */
  private static MidnightRollover compareWithStart(double[] clockMillis, double startMillis) {
    double earliestMillis = startMillis - MILLIS_PER_HOUR;
    boolean precedesStart =
        startMillis < 2 * MILLIS_PER_DAY
            && Arrays.stream(clockMillis)
                .anyMatch(millis -> millis >= 0 && millis < earliestMillis);
    boolean startsOnPreviousDay =
        mayIncludePreviousEvening(Arrays.stream(clockMillis).limit(1), startMillis);
    return precedesStart || startsOnPreviousDay ? AMBIGUOUS : NONE;
  }

  /** Returns whether the start is on the previous evening, and a time of day may belong to that. */
  static boolean mayIncludePreviousEvening(DoubleStream clockMillis, double startMillis) {
    return startMillis < 0
        && startMillis > -MILLIS_PER_DAY / 2
        && clockMillis.anyMatch(millis -> millis >= startMillis - MILLIS_PER_HOUR + MILLIS_PER_DAY);
  }

  boolean isConfirmed() {
    return Double.isFinite(thresholdMillis);
  }

  /**
   * Returns whether the rollover follows the end, or a reading does by over an hour.
   *
   * @param endMillis the end attribute minus the file's date, or NaN if there is none
   */
  boolean contradictsEnd(double[] clockMillis, double endMillis) {
    return (isConfirmed() && endMillis < (firstDayOffset + 1) * MILLIS_PER_DAY)
        || (endMillis >= 0
            && Arrays.stream(clockMillis)
                .anyMatch(
                    millis ->
                        millis + computeDateOffsetMillis(millis) > endMillis + MILLIS_PER_HOUR));
  }

  /** Returns the milliseconds from the file's date to the day of {@code clockMillis}. */
  double computeDateOffsetMillis(double clockMillis) {
    return (firstDayOffset + (clockMillis < thresholdMillis ? 1 : 0)) * MILLIS_PER_DAY;
  }
}

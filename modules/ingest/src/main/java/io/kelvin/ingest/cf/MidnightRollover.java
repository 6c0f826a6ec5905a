package io.kelvin.ingest.cf;

import static io.kelvin.ingest.cf.TimeSource.MILLIS_PER_DAY;
import static io.kelvin.ingest.cf.TimeSource.MILLIS_PER_HOUR;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Assigns times of day that pass midnight to two days, in a file with a single date.
 *
 * @param thresholdMillis times of day below it are on the second day
 * @param firstDayOffset the first day minus the file's date, in days
 * @param isAmbiguous whether no start attribute confirms the rollover
 */
record MidnightRollover(double thresholdMillis, int firstDayOffset, boolean isAmbiguous) {
  static final MidnightRollover NONE = new MidnightRollover(Double.NEGATIVE_INFINITY, 0, false);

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
            .limit(2)
            .toArray();
    if (decreases.length == 1
        && decreases[0] > MILLIS_PER_DAY / 2
        && clockMillis[clockMillis.length - 1] < clockMillis[0]) {
      double threshold = (clockMillis[0] + clockMillis[clockMillis.length - 1]) / 2;
      int dayOffset = startMillis < 0 ? -1 : 0;
      double startClockMillis = startMillis - dayOffset * MILLIS_PER_DAY;
      if (startClockMillis > threshold
          && Math.abs(clockMillis[0] - startClockMillis) <= MILLIS_PER_HOUR) {
        return new MidnightRollover(threshold, dayOffset, false);
      } else if (decreases[0] >= MILLIS_PER_DAY - MILLIS_PER_HOUR) {
        return new MidnightRollover(threshold, 0, true);
      }
    }
    // In any other order, the start must be the earliest time of the first day.
    double earliestMillis = startMillis - MILLIS_PER_DAY / 2;
    double firstMillis =
        Arrays.stream(clockMillis)
            .filter(millis -> millis >= earliestMillis)
            .min()
            .orElse(Double.NaN);
    return decreases.length > 0
            && startMillis < MILLIS_PER_DAY
            && Math.abs(firstMillis - startMillis) <= MILLIS_PER_HOUR
            && Arrays.stream(clockMillis).anyMatch(millis -> millis >= 0 && millis < earliestMillis)
        ? new MidnightRollover(earliestMillis, 0, false)
        : NONE;
  }

  /** Returns the milliseconds from the file's date to the day of {@code clockMillis}. */
  double computeDateOffsetMillis(double clockMillis) {
    return (firstDayOffset + (clockMillis < thresholdMillis ? 1 : 0)) * MILLIS_PER_DAY;
  }
}

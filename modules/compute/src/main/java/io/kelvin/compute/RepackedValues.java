package io.kelvin.compute;

import io.kelvin.compute.ReadingSample.Reading;
import io.kelvin.core.VariableStats;
import java.util.BitSet;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.stream.Stream;

/**
 * Compares one variable of two tiles within the rounding of their packings. Files that were packed
 * by their own ranges, as separate downloads are, have no equal values where they repeat readings.
 * The first tile's readings are added, then it is sealed, and the second's are probed.
 */
final class RepackedValues {
  /** What the sample shows of the readings that both tiles have. */
  record Summary(
      VariablePair pair,
      boolean isRepacked,
      boolean hasPartner,
      boolean hasSeveralValues,
      boolean hasInteriorValue,
      boolean hasFirstOnlyValue,
      boolean hasSecondOnlyValue) {}

  /** Bounds the work of a probe where many readings have one latitude. */
  private static final int SAMPLE_LENGTH = 1024;

  /** With a greater tolerance, different measurements agree too often. */
  private static final double MAX_TOLERANCE_PER_RANGE = 0.01;

  /** Two ranges that are this close to a whole number of steps apart have the same offset. */
  private static final double MAX_STEP_FRACTION = 0.05;

  private static final Comparator<Reading> SEARCH_ORDER =
      Comparator.comparingDouble(Reading::timeMillis).thenComparingDouble(Reading::lat);

  private final VariablePair pair;
  private final double toleranceDegrees;
  private final double tolerance;
  private final double min;
  private final double max;
  private final ReadingSample sample = new ReadingSample(0, SAMPLE_LENGTH);
  private final ReadingSample missingSample = new ReadingSample(0, SAMPLE_LENGTH);
  private final CoordinateFilter filter =
      new CoordinateFilter(CoordinateFilter.ALL_COORDINATE_COUNT, SAMPLE_LENGTH);
  private final BitSet matchedIndices = new BitSet();
  private final BitSet closeIndices = new BitSet();

  /** The sampled readings with a partner whose value is present, and with one whose is missing. */
  private final BitSet validPartnerIndices = new BitSet();

  private final BitSet missingPartnerIndices = new BitSet();
  private List<Reading> readings = List.of();

  RepackedValues(
      VariablePair pair, TileOutline first, TileOutline second, double toleranceDegrees) {
    this.toleranceDegrees = toleranceDegrees;
    this.pair = pair;
    tolerance = computeTolerance(pair, first, second);
    min =
        Math.min(first.getStats(pair.firstName()).min(), second.getStats(pair.secondName()).min());
    max =
        Math.max(first.getStats(pair.firstName()).max(), second.getStats(pair.secondName()).max());
  }

  /** Returns 0 if the tiles pack the variable alike, or too coarsely to show a repetition. */
  static double computeTolerance(VariablePair pair, TileOutline first, TileOutline second) {
    if (first.getRange(pair.firstName()) < 0 || second.getRange(pair.secondName()) < 0) {
      return 0;
    }
    VariableStats firstStats = first.getStats(pair.firstName());
    VariableStats secondStats = second.getStats(pair.secondName());
    double firstStep = getPackingStep(pair.firstName(), first);
    double secondStep = getPackingStep(pair.secondName(), second);
    if ((float) firstStep == (float) secondStep
        && (firstStep == 0
            || Math.abs(Math.IEEEremainder((firstStats.min() - secondStats.min()) / firstStep, 1))
                < MAX_STEP_FRACTION)) {
      return 0;
    }
    double min = Math.min(firstStats.min(), secondStats.min());
    double max = Math.max(firstStats.max(), secondStats.max());
    // A tool may truncate instead of rounding, and unpack in float32.
    double tolerance = firstStep + secondStep + 4 * Math.ulp((float) Math.max(-min, max));
    return tolerance <= MAX_TOLERANCE_PER_RANGE * (max - min) ? tolerance : 0;
  }

  /** A copy may store the values as float32. */
  static boolean areClose(double first, double second, double tolerance) {
    return (float) first == (float) second || Math.abs(first - second) <= tolerance;
  }

  private static double getPackingStep(String name, TileOutline outline) {
    return outline.index().findView(0).getPackingStep(outline.index().getColumnIndex(name));
  }

  /** {@code valueBits} are those of a double. */
  void addReading(double lat, double lon, double timeMillis, boolean isValid, long valueBits) {
    if (isValid) {
      sample.addReading(lat, lon, timeMillis, valueBits);
    } else {
      missingSample.addReading(lat, lon, timeMillis, Double.doubleToRawLongBits(Double.NaN));
    }
  }

  void seal() {
    readings =
        Stream.concat(sample.getReadings().stream(), missingSample.getReadings().stream())
            .sorted(SEARCH_ORDER)
            .toList();
    readings.forEach(it -> filter.addReading(it.lat(), it.lon(), it.timeMillis()));
  }

  void probeReading(double lat, double lon, double timeMillis, boolean isValid, long valueBits) {
    if (!filter.mayContain(lat, lon, timeMillis)) {
      return;
    }
    double value = Double.longBitsToDouble(valueBits);
    for (int index = findFirstIndex(new Reading(lat - 2 * toleranceDegrees, 0, timeMillis, 0));
        index < readings.size()
            && readings.get(index).timeMillis() == timeMillis
            && readings.get(index).lat() <= lat + 2 * toleranceDegrees;
        index++) {
      if (readings.get(index).hasPosition(lat, lon, toleranceDegrees)) {
        (isValid ? validPartnerIndices : missingPartnerIndices).set(index);
        if (isValid && !Double.isNaN(getValue(index))) {
          matchedIndices.set(index);
          if (areClose(getValue(index), value, tolerance)) {
            closeIndices.set(index);
          }
        }
      }
    }
  }

  private int findFirstIndex(Reading minReading) {
    int low = 0;
    int high = readings.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (SEARCH_ORDER.compare(readings.get(middle), minReading) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private double getValue(int index) {
    return Double.longBitsToDouble(readings.get(index).valueHash());
  }

  Summary summarize() {
    return new Summary(
        pair,
        tolerance != 0,
        !matchedIndices.isEmpty(),
        hasSeveralValues(),
        hasInteriorValue(),
        missingPartnerIndices.stream()
            .anyMatch(index -> !Double.isNaN(getValue(index)) && !validPartnerIndices.get(index)),
        validPartnerIndices.stream()
            .anyMatch(index -> Double.isNaN(getValue(index)) && !missingPartnerIndices.get(index)));
  }

  /** Returns whether a sampled reading has partners, and none with nearly its value. */
  boolean hasDifferentValue() {
    return !matchedIndices.equals(closeIndices);
  }

  /** Returns whether the common values differ from each other by more than their rounding. */
  private boolean hasSeveralValues() {
    DoubleSummaryStatistics values =
        closeIndices.stream().mapToDouble(this::getValue).summaryStatistics();
    return values.getMax() - values.getMin() > 2 * tolerance;
  }

  /** Returns whether a common value is neither the minimum nor the maximum of both tiles. */
  private boolean hasInteriorValue() {
    return closeIndices.stream()
        .mapToDouble(this::getValue)
        .anyMatch(value -> value > min + tolerance && value < max - tolerance);
  }
}

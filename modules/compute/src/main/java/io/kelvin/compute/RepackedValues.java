package io.kelvin.compute;

import io.kelvin.compute.ReadingSample.Reading;
import io.kelvin.core.VariableStats;
import io.kelvin.format.TileIndex;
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
      boolean isCoarse,
      boolean hasPartner,
      boolean hasSeveralValues,
      boolean hasInteriorValue,
      boolean hasFirstOnlyValue,
      boolean hasSecondOnlyValue) {
    boolean hasDifferentMasks() {
      return hasFirstOnlyValue || hasSecondOnlyValue;
    }
  }

  /**
   * The greatest difference between two packings of one value.
   *
   * @param isCoarse whether values within it are no evidence of a repetition
   */
  record Tolerance(double value, boolean isCoarse) {
    static final Tolerance EXACT = new Tolerance(0, false);
  }

  /** {@code step} is 0 for a floating-point variable. */
  private record Packing(double step, double offset, boolean isConstant) {
    static Packing of(String name, TileOutline outline) {
      TileIndex view = outline.index().findView(0);
      int column = outline.index().getColumnIndex(name);
      return new Packing(
          view.getPackingStep(column), view.getPackingOffset(column), outline.getRange(name) == 0);
    }

    boolean isEqualTo(Packing other) {
      return step == other.step && (step == 0 || offset == other.offset);
    }

    /** Returns whether both round a value alike, apart from the precision of their attributes. */
    boolean isAlignedWith(Packing other) {
      return (float) step == (float) other.step
          && ((float) offset == (float) other.offset
              || Math.abs(Math.IEEEremainder((offset - other.offset) / step, 1))
                  < MAX_STEP_FRACTION);
    }

    /** Tools that pack by the range store a constant exactly, as the offset, with the scale 1. */
    double getRoundingStep() {
      return isConstant && step == 1 ? 0 : step;
    }
  }

  /** Bounds the work of a probe where many readings have one latitude. */
  private static final int SAMPLE_LENGTH = 1024;

  /** With a greater tolerance, different measurements agree too often. */
  private static final double MAX_TOLERANCE_PER_RANGE = 0.01;

  /** Offsets that are this close to a whole number of steps apart round values alike. */
  private static final double MAX_STEP_FRACTION = 1e-6;

  private static final Comparator<Reading> SEARCH_ORDER =
      Comparator.comparingDouble(Reading::timeMillis).thenComparingDouble(Reading::lat);

  private final VariablePair pair;
  private final double toleranceDegrees;
  private final double tolerance;
  private final boolean isCoarse;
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
    Tolerance pairTolerance = computeTolerance(pair, first, second);
    tolerance = pairTolerance.value();
    isCoarse = pairTolerance.isCoarse();
    min =
        Math.min(first.getStats(pair.firstName()).min(), second.getStats(pair.secondName()).min());
    max =
        Math.max(first.getStats(pair.firstName()).max(), second.getStats(pair.secondName()).max());
  }

  /** The {@code value} is 0 if the tiles pack the variable alike. */
  static Tolerance computeTolerance(VariablePair pair, TileOutline first, TileOutline second) {
    if (first.getRange(pair.firstName()) < 0 || second.getRange(pair.secondName()) < 0) {
      return Tolerance.EXACT;
    }
    Packing firstPacking = Packing.of(pair.firstName(), first);
    Packing secondPacking = Packing.of(pair.secondName(), second);
    if (firstPacking.isEqualTo(secondPacking)) {
      return Tolerance.EXACT;
    }
    VariableStats firstStats = first.getStats(pair.firstName());
    VariableStats secondStats = second.getStats(pair.secondName());
    double min = Math.min(firstStats.min(), secondStats.min());
    double max = Math.max(firstStats.max(), secondStats.max());
    double stepSum =
        firstPacking.isAlignedWith(secondPacking)
            ? 0
            : firstPacking.getRoundingStep() + secondPacking.getRoundingStep();
    // A tool may truncate instead of rounding, and unpack in float32.
    double float32Error = 4 * Math.ulp((float) Math.max(-min, max));
    return stepSum + float32Error <= MAX_TOLERANCE_PER_RANGE * (max - min)
        ? new Tolerance(stepSum + float32Error, false)
        : new Tolerance(stepSum / 2 + float32Error, true);
  }

  /** A copy may store the values as float32. */
  static boolean areClose(double first, double second, double tolerance) {
    return (float) first == (float) second || Math.abs(first - second) <= tolerance;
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
        isCoarse,
        !matchedIndices.isEmpty(),
        !isCoarse && hasSeveralValues(),
        hasInteriorValue(),
        missingPartnerIndices.stream()
            .anyMatch(index -> !Double.isNaN(getValue(index)) && !validPartnerIndices.get(index)),
        validPartnerIndices.stream()
            .anyMatch(index -> Double.isNaN(getValue(index)) && !missingPartnerIndices.get(index)));
  }

  /** Returns up to {@code maxCount} sampled readings whose partners all have other values. */
  List<Reading> listDifferentReadings(int maxCount) {
    return matchedIndices.stream()
        .filter(index -> !closeIndices.get(index))
        .limit(maxCount)
        .mapToObj(readings::get)
        .toList();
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

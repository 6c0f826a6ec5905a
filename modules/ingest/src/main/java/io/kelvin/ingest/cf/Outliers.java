package io.kelvin.ingest.cf;

import java.util.Arrays;
import java.util.BitSet;
import java.util.DoubleSummaryStatistics;
import java.util.function.IntPredicate;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * The values of a coordinate that are beyond a range. They are either undeclared fill codes, or
 * coordinates that the range does not describe.
 *
 * @param values all values in the order of storage, with NaN where missing
 * @param indices those of the outliers
 */
record Outliers(double[] values, BitSet indices, boolean isLongitude) {
  /** A step is a jump if it exceeds the median step by this factor. */
  private static final double MAX_STEP_FACTOR = 5;

  /** A full circle, with the rounding of a repeated meridian. */
  private static final double MAX_LONGITUDE_SPAN = 360.01;

  private static final double MAX_ORDERED_STEP_DEGREES = 10;

  /** Ordered positions take at least this many steps to cross their region. */
  private static final int MIN_STEP_COUNT_PER_SPAN = 10;

  /** The positions of a mooring are unordered within this distance. */
  private static final double MAX_JITTER_DEGREES = 0.05;

  static Outliers find(double[] values, IntPredicate isOutlier, boolean isLongitude) {
    BitSet indices = new BitSet();
    IntStream.range(0, values.length)
        .filter(index -> !Double.isNaN(values[index]) && isOutlier.test(index))
        .forEach(indices::set);
    return new Outliers(values, indices, isLongitude);
  }

  /** Returns whether they continue the other values, or differ as those of one convention do. */
  boolean areCoordinates() {
    DoubleSummaryStatistics all = streamValid().summaryStatistics();
    return (hasSeveralValues()
            && (!isLongitude || all.getMax() - all.getMin() <= MAX_LONGITUDE_SPAN))
        || (!indices.isEmpty() && areContinuous());
  }

  boolean hasSeveralValues() {
    return indices.stream().anyMatch(index -> values[index] != values[indices.nextSetBit(0)]);
  }

  /**
   * Returns whether they are nearly equal longitudes beyond -180 to 360, beside others. Consecutive
   * codes of a packed variable are, such as -327.68 and -327.67, so their number is no evidence.
   */
  boolean canBeAdjacentCodes() {
    DoubleSummaryStatistics outliers =
        indices.stream().mapToDouble(index -> values[index]).summaryStatistics();
    return isLongitude
        && hasSeveralValues()
        && outliers.getMax() - outliers.getMin() <= MAX_JITTER_DEGREES
        && (outliers.getMax() < -180 || outliers.getMin() > 360)
        && streamInner().findAny().isPresent();
  }

  /**
   * Returns whether most steps between positions are too large for a track or a grid, on the globe
   * or within the region of the other values.
   */
  boolean isScattered() {
    double[] valid = streamValid().toArray();
    double maxStep =
        valid.length <= 2 * MIN_STEP_COUNT_PER_SPAN
            ? MAX_ORDERED_STEP_DEGREES
            : Math.clamp(
                computeInnerSpan() / MIN_STEP_COUNT_PER_SPAN,
                MAX_JITTER_DEGREES,
                MAX_ORDERED_STEP_DEGREES);
    long largeStepCount =
        IntStream.range(1, valid.length)
            .filter(
                index ->
                    Math.abs(Math.IEEEremainder(valid[index] - valid[index - 1], 360)) > maxStep)
            .count();
    return 2 * largeStepCount > valid.length;
  }

  /** Returns the extent of the values that are no outliers, modulo 360. */
  private double computeInnerSpan() {
    double origin = streamInner().findFirst().orElse(Double.NaN);
    DoubleSummaryStatistics offsets =
        streamInner().map(value -> Math.IEEEremainder(value - origin, 360)).summaryStatistics();
    return offsets.getCount() == 0 ? 360 : offsets.getMax() - offsets.getMin();
  }

  private DoubleStream streamInner() {
    return IntStream.range(0, values.length)
        .filter(index -> !indices.get(index) && !Double.isNaN(values[index]))
        .mapToDouble(index -> values[index]);
  }

  /**
   * Returns whether the outliers are one longitude far from all of many scattered ones. Every value
   * is {@link #areContinuous continuous} with those, since their steps are large.
   */
  boolean isRemoteFromScatteredValues() {
    if (indices.isEmpty() || (hasSeveralValues() && !canBeAdjacentCodes()) || !isScattered()) {
      return false;
    }
    double outlier = values[indices.nextSetBit(0)];
    double maxGap =
        Math.max(MAX_ORDERED_STEP_DEGREES, MAX_STEP_FACTOR * 360 / streamValid().count());
    return streamInner().allMatch(value -> Math.abs(value - outlier) > maxGap);
  }

  DoubleStream streamValid() {
    return Arrays.stream(values).filter(value -> !Double.isNaN(value));
  }

  /** Returns false if over half of the steps between an outlier and another value are jumps. */
  boolean areContinuous() {
    DoubleStream.Builder innerSteps = DoubleStream.builder();
    DoubleStream.Builder boundarySteps = DoubleStream.builder();
    boolean hasInnerStep = false;
    for (int index = 0, previous = -1; index < values.length; index++) {
      if (!Double.isNaN(values[index])) {
        if (previous >= 0) {
          double difference = values[index] - values[previous];
          double step = Math.abs(isLongitude ? Math.IEEEremainder(difference, 360) : difference);
          if (indices.get(index) != indices.get(previous)) {
            boundarySteps.add(step);
          } else if (!indices.get(index) || step > 0) {
            hasInnerStep = true;
            innerSteps.add(step);
          }
        }
        previous = index;
      }
    }
    double[] steps = innerSteps.build().filter(step -> step > 0).sorted().toArray();
    double maxStep = steps.length == 0 ? 0 : MAX_STEP_FACTOR * steps[steps.length / 2];
    return !hasInnerStep || boundarySteps.build().map(step -> step > maxStep ? 1 : -1).sum() <= 0;
  }
}

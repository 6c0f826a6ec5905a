package io.kelvin.ingest.footprint;

import io.kelvin.core.Vector3;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * Finds the gaps that a selection of rows or columns leaves in a grid's axis. Element i of {@code
 * steps} is the step from centre i - 1 to centre i; the first and the last element are NaN, as are
 * those beside a missing centre.
 */
final class AxisGaps {
  /** The relative error of a multiple of the regular step; it covers Gaussian latitudes. */
  private static final double STEP_TOLERANCE = 1.0 / 32;

  /** This many equal or gradually changing steps are the coarser section of a stretched axis. */
  private static final int MIN_SECTION_STEP_COUNT = 3;

  /** This many double steps can come from rounding the centres to over half of their spacing. */
  private static final int MIN_ROUNDED_STEP_COUNT = 3;

  private AxisGaps() {}

  /**
   * Returns the shortest step if it recurs in one direction and all others are its whole multiples,
   * few of them double, and otherwise NaN.
   */
  static double findRegularStep(double[] steps) {
    double[] validSteps = Arrays.stream(steps).filter(Double::isFinite).toArray();
    double minLength = Arrays.stream(validSteps).map(Math::abs).min().orElse(0);
    double[] shortSteps =
        Arrays.stream(validSteps).filter(step -> Math.abs(step) < 1.5 * minLength).toArray();
    double regularStep = computeMedian(Arrays.stream(shortSteps));
    long doubleStepCount =
        Arrays.stream(validSteps).filter(step -> Math.rint(step / regularStep) == 2).count();
    return shortSteps.length >= 2
            && doubleStepCount < MIN_ROUNDED_STEP_COUNT
            && Arrays.stream(shortSteps).allMatch(step -> step * regularStep > 0)
            && Arrays.stream(validSteps)
                .allMatch(
                    step ->
                        Math.abs(Math.IEEEremainder(step, regularStep))
                            <= STEP_TOLERANCE * Math.abs(step))
        ? regularStep
        : Double.NaN;
  }

  /**
   * Returns whether the two centres of each step touch.
   *
   * @param regularStep the result of {@link #findRegularStep}
   */
  static boolean[] findLinks(double[] steps, double regularStep) {
    boolean[] links =
        Adjacency.findLinks(steps.length - 1, index -> new Vector3(steps[index], 0, 0));
    if (Double.isNaN(regularStep)) {
      linkIsolatedPairs(steps, links);
      return links;
    }
    double[] multiples = Arrays.stream(steps).map(step -> Math.rint(step / regularStep)).toArray();
    int start = 1;
    while (start < steps.length) {
      int end = start;
      while (Math.abs(multiples[end]) > 1) {
        end++;
      }
      if (!isCoarseSection(multiples, start, end)) {
        Arrays.fill(links, start, end, false);
      }
      links[end] = multiples[end] == 1;
      start = end + 1;
    }
    return links;
  }

  /** Links two centres that touch no other, if their step resembles the median linked step. */
  private static void linkIsolatedPairs(double[] steps, boolean[] links) {
    double medianStep =
        computeMedian(
            IntStream.range(0, steps.length)
                .filter(index -> links[index])
                .mapToDouble(index -> steps[index]));
    for (int index = 1; index < steps.length - 1; index++) {
      links[index] |=
          !links[index - 1] && !links[index + 1] && areSimilar(steps[index], medianStep);
    }
  }

  /** Returns whether the long steps from {@code start} to before {@code end} are no gaps. */
  private static boolean isCoarseSection(double[] multiples, int start, int end) {
    int equalCount = 0;
    for (int index = start; index < end; index++) {
      equalCount = multiples[index] == multiples[index - 1] ? equalCount + 1 : 1;
      if (equalCount == MIN_SECTION_STEP_COUNT) {
        return true;
      }
    }
    // The end of the axis may have cut a section short.
    boolean isAtEnd = Double.isNaN(multiples[start - 1]) || Double.isNaN(multiples[end]);
    return end - start >= MIN_SECTION_STEP_COUNT - (isAtEnd ? 1 : 0)
        && IntStream.rangeClosed(start, end)
            .allMatch(
                index ->
                    Double.isNaN(multiples[index - 1] + multiples[index])
                        || areSimilar(multiples[index - 1], multiples[index]));
  }

  private static boolean areSimilar(double firstStep, double secondStep) {
    return Adjacency.areSimilar(new Vector3(firstStep, 0, 0), new Vector3(secondStep, 0, 0));
  }

  /** Returns the step of the median length, or NaN if there is none. */
  private static double computeMedian(DoubleStream steps) {
    List<Double> sorted = steps.boxed().sorted(Comparator.comparingDouble(Math::abs)).toList();
    return sorted.isEmpty() ? Double.NaN : sorted.get(sorted.size() / 2);
  }
}

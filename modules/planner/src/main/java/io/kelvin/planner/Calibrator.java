package io.kelvin.planner;

import io.kelvin.protocol.proto.QueryObservation;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;

/**
 * Fits the rates of the time model to the latest finished queries. Not thread-safe.
 *
 * <p>It minimizes the error of the logarithm of the predicted times, plus a penalty on the distance
 * of each rate from the one that the nodes' speeds suggest. See journal/cost-model.md.
 */
public final class Calibrator {
  private static final int MAX_SAMPLE_COUNT = 96;
  private static final double WEIGHT_DECAY_PER_SAMPLE = 0.95;

  /** The usual relative error of a time. Larger errors count linearly, not quadratically. */
  private static final double NOISE = 0.12;

  /** A pause or an overload only ever adds time, so a slow outlier says less than a fast one. */
  private static final double SLOW_OUTLIER_WEIGHT = 0.4;

  private static final int ITERATION_COUNT = 6;
  private static final double MAX_STEP = 1;
  private static final double MIN_STEP = 1e-3;
  private static final double DERIVATIVE_STEP = 1e-3;
  private static final CostTerm[] TERMS = CostTerm.values();

  private record Sample(Workload workload, double seconds, double scanRate) {}

  /** The newest is first. */
  private final Deque<Sample> samples = new ArrayDeque<>();

  private double[] initialRates = new double[0];
  private double[] rates = new double[0];
  private List<Double> fittedRates = List.of();
  private boolean hasNewSamples;

  /**
   * Adds a finished query, unless its observation is incomplete or invalid.
   *
   * @param load the mean number of other queries per node at the query's end
   */
  public void addObservation(QueryObservation observation, double load) {
    double[] amounts = toArray(observation.getAmountsList());
    double[] observedRates = toArray(observation.getInitialRatesList());
    if (amounts.length != CostTerm.COUNT || observedRates.length != CostTerm.COUNT) {
      return;
    }
    amounts[CostTerm.LOAD.getIndex()] = Math.max(amounts[CostTerm.LOAD.getIndex()], load);
    Workload workload =
        new Workload(amounts, observation.getScanCoreCount(), observation.getFinishCoreCount());
    // One error that is not finite would make every later fit NaN.
    double error = Math.log(observation.getSeconds() / workload.predictSeconds(observedRates));
    if (!Double.isFinite(error)
        || Arrays.stream(amounts).anyMatch(amount -> amount < 0)
        || Arrays.stream(observedRates).anyMatch(rate -> rate <= 0)) {
      return;
    }
    initialRates = observedRates;
    samples.addFirst(new Sample(workload, observation.getSeconds(), getScanRate()));
    if (samples.size() > MAX_SAMPLE_COUNT) {
      samples.removeLast();
    }
    hasNewSamples = true;
  }

  /** Returns the rates of the last {@link #fitRates}; none before the first observation. */
  public List<Double> getRates() {
    return fittedRates;
  }

  /** Takes some Gauss-Newton steps from the previous fit, if there are new observations. */
  public void fitRates() {
    if (!hasNewSamples) {
      return;
    }
    hasNewSamples = false;
    rates = rates.length == 0 ? initialRates.clone() : rates;
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      applyStep(computeStep());
    }
    fittedRates = Arrays.stream(rates).boxed().toList();
  }

  /**
   * Halves the step until it lowers the loss. A full one overshoots where the bottleneck changes.
   */
  private void applyStep(double[] step) {
    double loss = computeLoss(rates);
    double largestStep = Arrays.stream(step).map(Math::abs).max().orElseThrow();
    double[] nextRates = new double[CostTerm.COUNT];
    for (double length = Math.min(MAX_STEP, largestStep); length > MIN_STEP; length /= 2) {
      double damping = length / largestStep;
      Arrays.setAll(nextRates, term -> rates[term] * Math.exp(damping * step[term]));
      if (computeLoss(nextRates) < loss) {
        rates = nextRates;
        return;
      }
    }
  }

  private double computeLoss(double[] candidateRates) {
    double loss = 0;
    for (int term = 0; term < CostTerm.COUNT; term++) {
      double distance = Math.log(candidateRates[term] / initialRates[term]);
      loss += Math.pow(distance / TERMS[term].getUncertainty(), 2);
    }
    int age = 0;
    for (Sample sample : samples) {
      double error = Math.log(sample.seconds() / sample.workload().predictSeconds(candidateRates));
      double outlierWeight = getOutlierWeight(error);
      loss += getSampleWeight(sample, age++) * outlierWeight * (2 - outlierWeight) * error * error;
    }
    return loss;
  }

  /** Returns the change of the logarithm of each rate. */
  private double[] computeStep() {
    double[][] matrix = new double[CostTerm.COUNT][CostTerm.COUNT];
    double[] target = new double[CostTerm.COUNT];
    for (int term = 0; term < CostTerm.COUNT; term++) {
      matrix[term][term] = Math.pow(TERMS[term].getUncertainty(), -2);
      target[term] = matrix[term][term] * Math.log(initialRates[term] / rates[term]);
    }
    int age = 0;
    for (Sample sample : samples) {
      double predictedSeconds = sample.workload().predictSeconds(rates);
      double error = Math.log(sample.seconds() / predictedSeconds);
      double weight = getSampleWeight(sample, age++) * getOutlierWeight(error);
      double[] gradient = computeGradient(sample.workload(), predictedSeconds);
      for (int row = 0; row < CostTerm.COUNT; row++) {
        target[row] += weight * gradient[row] * error;
        for (int column = 0; column < CostTerm.COUNT; column++) {
          matrix[row][column] += weight * gradient[row] * gradient[column];
        }
      }
    }
    return solveSystem(matrix, target);
  }

  private static double getOutlierWeight(double error) {
    return Math.min(1, NOISE / Math.abs(error) * (error > 0 ? SLOW_OUTLIER_WEIGHT : 1));
  }

  private double getSampleWeight(Sample sample, int age) {
    // Nodes that scanned more slowly then than now were still compiling their code.
    double warmth = Math.min(1, getScanRate() / sample.scanRate());
    double loadFactor = 1 + sample.workload().amounts()[CostTerm.LOAD.getIndex()];
    return Math.pow(WEIGHT_DECAY_PER_SAMPLE, age) * Math.pow(warmth / (loadFactor * NOISE), 2);
  }

  private double[] computeGradient(Workload workload, double predictedSeconds) {
    double[] gradient = new double[CostTerm.COUNT];
    for (int term = 0; term < CostTerm.COUNT; term++) {
      double rate = rates[term];
      rates[term] = rate * (1 + DERIVATIVE_STEP);
      gradient[term] = (workload.predictSeconds(rates) / predictedSeconds - 1) / DERIVATIVE_STEP;
      rates[term] = rate;
    }
    return gradient;
  }

  private double getScanRate() {
    return initialRates[CostTerm.DECODING_UNIT.getIndex()];
  }

  /** Gaussian elimination, which needs no pivoting, since the matrix is positive definite. */
  private static double[] solveSystem(double[][] matrix, double[] target) {
    for (int pivot = 0; pivot < target.length; pivot++) {
      for (int row = 0; row < target.length; row++) {
        double factor = row == pivot ? 0 : matrix[row][pivot] / matrix[pivot][pivot];
        for (int column = pivot; column < target.length; column++) {
          matrix[row][column] -= factor * matrix[pivot][column];
        }
        target[row] -= factor * target[pivot];
      }
    }
    Arrays.setAll(target, row -> target[row] / matrix[row][row]);
    return target;
  }

  static double[] toArray(List<Double> values) {
    return values.stream().mapToDouble(Double::doubleValue).toArray();
  }
}

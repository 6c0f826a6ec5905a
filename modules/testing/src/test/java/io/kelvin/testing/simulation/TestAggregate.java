package io.kelvin.testing.simulation;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/**
 * An aggregate's JSON, and its value for one cell by the textbook definition.
 *
 * @param reducer returns one value per bin, with NaN for none
 */
record TestAggregate(
    String name, String arrayName, String json, Function<List<Reading>, double[]> reducer) {

  /** The variables of one selected reading. */
  record Reading(double sst, double flux, double wide, long timeMillis) {}

  private static final int BIN_COUNT = 8;
  private static final MathContext PRECISION = new MathContext(60);

  static final List<TestAggregate> ALL =
      List.of(
          new TestAggregate(
              "total", "total", "\"op\": \"count\"", cell -> new double[] {cell.size()}),
          create("count", "sst", "", Reading::sst, values -> values.length),
          create("sum", "flux", "", Reading::flux, TestAggregate::sumExactly),
          create("sum", "wide", "", Reading::wide, TestAggregate::sumExactly),
          create("mean", "sst", "", Reading::sst, values -> sumExactly(values) / values.length),
          create("min", "flux", "", Reading::flux, values -> values[0]),
          create("max", "sst", "", Reading::sst, values -> values[values.length - 1]),
          create("variance", "flux", "", Reading::flux, TestAggregate::computeVariance),
          create(
              "median",
              "sst",
              "",
              Reading::sst,
              values -> (values[(values.length - 1) / 2] + values[values.length / 2]) / 2),
          create(
              "percentile",
              "flux",
              ", \"q\": 75, \"method\": \"inverted_cdf\"",
              Reading::flux,
              values -> values[Math.ceilDiv(3 * values.length, 4) - 1]),
          new TestAggregate(
              "bins",
              "bins",
              "\"op\": \"histogram\", \"value\": \"sst\", \"range\": [0, 32], \"bins\": "
                  + BIN_COUNT,
              TestAggregate::countBins),
          new TestAggregate(
              "best",
              "best_wide",
              "\"op\": \"best\", \"score\": \"sst - flux\", \"values\": [\"wide\"]",
              cell -> findBest(cell, reading -> reading.sst() - reading.flux())));

  /** For directed scenarios; no seed draws it. */
  static final TestAggregate LATEST =
      new TestAggregate(
          "latest",
          "latest_wide",
          "\"op\": \"best\", \"score\": \"time\", \"values\": [\"wide\"]",
          cell -> findBest(cell, reading -> (double) reading.timeMillis()));

  /** {@code reducer} gets the cell's values in ascending order, and at least one. */
  private static TestAggregate create(
      String operation,
      String variable,
      String options,
      ToDoubleFunction<Reading> getter,
      ToDoubleFunction<double[]> reducer) {
    String name = variable + "_" + operation;
    return new TestAggregate(
        name,
        name,
        "\"op\": \"%s\", \"value\": \"%s\"%s".formatted(operation, variable, options),
        cell -> {
          double[] values =
              cell.stream().mapToDouble(getter).filter(Double::isFinite).sorted().toArray();
          return new double[] {values.length == 0 ? Double.NaN : reducer.applyAsDouble(values)};
        });
  }

  private static double sumExactly(double[] values) {
    return Arrays.stream(values)
        .mapToObj(BigDecimal::new)
        .reduce(BigDecimal.ZERO, BigDecimal::add)
        .doubleValue();
  }

  private static double computeVariance(double[] values) {
    long sum = 0;
    long squareSum = 0;
    for (double value : values) {
      long units = (long) (value * 64);
      sum += units;
      squareSum += units * units;
    }
    long count = values.length;
    return BigDecimal.valueOf(count * squareSum - sum * sum)
        .divide(BigDecimal.valueOf(count * count * 64 * 64), PRECISION)
        .doubleValue();
  }

  private static double[] countBins(List<Reading> cell) {
    double[] counts = new double[BIN_COUNT];
    for (Reading reading : cell) {
      if (reading.sst() <= 32) {
        counts[Math.min((int) (reading.sst() / 4), BIN_COUNT - 1)]++;
      }
    }
    return counts;
  }

  private static double[] findBest(List<Reading> cell, ToDoubleFunction<Reading> score) {
    return new double[] {
      cell.stream()
          .filter(reading -> Double.isFinite(score.applyAsDouble(reading)))
          .max(Comparator.comparingDouble(score).thenComparingDouble(Reading::wide))
          .map(Reading::wide)
          .orElse(Double.NaN)
    };
  }
}

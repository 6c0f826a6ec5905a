package io.kelvin.aggregate;

import io.kelvin.core.Aggregate;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;
import java.util.List;

/** The definition of every aggregate over one cell, in plain decimal arithmetic. */
final class ReferenceAggregator {
  /** More digits than any double, or any midpoint of two doubles, has. */
  private static final MathContext QUOTIENT_CONTEXT = new MathContext(1200);

  private ReferenceAggregator() {}

  /**
   * Returns the cell's elements in one result array.
   *
   * @param readings the values of the aggregate's inputs, per reading
   */
  static double[] aggregateCell(Aggregate aggregate, int arrayIndex, List<double[]> readings) {
    if (aggregate.getInputs().isEmpty()) {
      return new double[] {readings.size()};
    }
    List<double[]> present = readings.stream().filter(row -> !Double.isNaN(row[0])).toList();
    double[] values = present.stream().mapToDouble(row -> row[0]).sorted().toArray();
    int count = values.length;
    if (aggregate instanceof Aggregate.Histogram histogram) {
      return countBins(histogram, values);
    }
    double result =
        switch (aggregate) {
          case Aggregate.Count _ -> count;
          case Aggregate.Weighted weighted when weighted.weight() != null ->
              computeWeighted(weighted, present);
          case Aggregate.Sum _ -> Fixtures.sumExactly(values, 1).doubleValue();
          case Aggregate.Mean _ -> {
            double mean = Fixtures.sumExactly(values, 1).doubleValue() / count;
            yield Double.isFinite(mean) ? mean : Double.NaN;
          }
          case Aggregate.Min _ -> count == 0 ? Double.NaN : values[0];
          case Aggregate.Max _ -> count == 0 ? Double.NaN : values[count - 1];
          case Aggregate.Best _ ->
              present.stream()
                  .max((left, right) -> Arrays.compare(toRanks(left), toRanks(right)))
                  .map(row -> row[1 + arrayIndex])
                  .orElse(Double.NaN);
          case Aggregate.Variance variance -> computeVariance(values, variance.ddof());
          case Aggregate.Std std -> Math.sqrt(computeVariance(values, std.ddof()));
          case Aggregate.Percentile percentile ->
              computePercentile(values, percentile.percent(), percentile.method());
          case Aggregate.Histogram _, Aggregate.Coverage _ -> throw new AssertionError(aggregate);
        };
    return new double[] {result + 0.0};
  }

  private static double computeWeighted(Aggregate.Weighted aggregate, List<double[]> readings) {
    BigDecimal products = BigDecimal.ZERO;
    BigDecimal weights = BigDecimal.ZERO;
    for (double[] row : readings) {
      if (!Double.isNaN(row[1])) {
        products = products.add(new BigDecimal(row[0]).multiply(new BigDecimal(row[1])));
        weights = weights.add(new BigDecimal(row[1]));
      }
    }
    if (!(aggregate instanceof Aggregate.Mean)) {
      return products.doubleValue();
    }
    double mean = products.doubleValue() / weights.doubleValue();
    return Double.isFinite(mean) && Double.isFinite(weights.doubleValue()) ? mean : Double.NaN;
  }

  private static double[] toRanks(double[] row) {
    return Arrays.stream(row)
        .map(value -> Double.isNaN(value) ? Double.NEGATIVE_INFINITY : value + 0.0)
        .toArray();
  }

  private static double[] countBins(Aggregate.Histogram histogram, double[] values) {
    double[] counts = new double[histogram.binCount()];
    double scale = counts.length / (histogram.high() - histogram.low());
    for (double value : values) {
      if (histogram.low() <= value && value <= histogram.high()) {
        counts[
            (int)
                Math.min(
                    Math.floor((value - histogram.low()) * scale + 0x1p-30), counts.length - 1)]++;
      }
    }
    return counts;
  }

  private static double computeVariance(double[] values, int ddof) {
    long count = values.length;
    if (count <= ddof) {
      return Double.NaN;
    }
    return Fixtures.sumExactly(values, 2)
        .multiply(BigDecimal.valueOf(count))
        .subtract(Fixtures.sumExactly(values, 1).pow(2))
        .divide(BigDecimal.valueOf(count * (count - ddof)), QUOTIENT_CONTEXT)
        .doubleValue();
  }

  static double computePercentile(
      double[] sortedValues, double percent, Aggregate.PercentileMethod method) {
    if (method == Aggregate.PercentileMethod.INVERTED_CDF || sortedValues.length == 0) {
      return selectPercentile(sortedValues, percent);
    }
    double rank = (sortedValues.length - 1) * (percent / 100);
    return PercentileSelector.interpolateValues(
        sortedValues[(int) rank], sortedValues[(int) Math.ceil(rank)], rank % 1);
  }

  /** Returns the first value at which the empirical distribution function reaches the percent. */
  private static double selectPercentile(double[] sortedValues, double percent) {
    for (int index = 0; index < sortedValues.length; index++) {
      if (index + 1 >= sortedValues.length * (percent / 100)) {
        return sortedValues[index];
      }
    }
    return Double.NaN;
  }
}

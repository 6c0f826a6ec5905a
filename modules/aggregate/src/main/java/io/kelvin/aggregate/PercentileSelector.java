package io.kelvin.aggregate;

import io.kelvin.core.Aggregate.Percentile;
import io.kelvin.core.Aggregate.PercentileMethod;
import io.kelvin.core.DataType;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** Says which ranks the percentiles of one input need, and computes them from those ranks' keys. */
final class PercentileSelector {
  private final Percentile[] percentiles;
  private final KeyField field;
  private final ByteBuffer[] results;

  PercentileSelector(List<Percentile> percentiles, KeyField field, int cellCount) {
    this.percentiles = percentiles.toArray(Percentile[]::new);
    this.field = field;
    results =
        percentiles.stream()
            .map(
                percentile ->
                    Buffers.allocateFilledResult(
                        cellCount, getResultType(percentile, field), Double.NaN))
            .toArray(ByteBuffer[]::new);
  }

  /** Returns the 0-based rank that NumPy's {@code inverted_cdf} method selects. */
  static long getRank(long count, double percent) {
    return Math.clamp((long) Math.ceil((double) count * (percent / 100) - 1), 0, count - 1);
  }

  static DataType getResultType(Percentile percentile, KeyField field) {
    return percentile.method() == PercentileMethod.LINEAR ? DataType.FLOAT64 : field.getDataType();
  }

  /** Rounds as {@code numpy.percentile} does, except that the result is always finite. */
  static double interpolateValues(double lower, double upper, double fraction) {
    double difference = upper - lower;
    if (Double.isInfinite(difference)) {
      return lower * (1 - fraction) + upper * fraction;
    }
    return fraction < 0.5 ? lower + difference * fraction : upper - difference * (1 - fraction);
  }

  private static double getLinearRank(long count, double percent) {
    return (double) (count - 1) * (percent / 100);
  }

  int getMaxRankCount() {
    return 2 * percentiles.length;
  }

  /**
   * Writes the distinct ranks for a cell of {@code count} values, ascending; returns their number.
   */
  int listRanks(long count, long[] ranks) {
    int length = 0;
    for (Percentile percentile : percentiles) {
      if (percentile.method() == PercentileMethod.LINEAR) {
        double rank = getLinearRank(count, percentile.percent());
        ranks[length++] = (long) rank;
        ranks[length++] = (long) Math.ceil(rank);
      } else {
        ranks[length++] = getRank(count, percentile.percent());
      }
    }
    if (percentiles.length > 1) {
      Arrays.sort(ranks, 0, length);
    }
    int distinctCount = 1;
    for (int index = 1; index < length; index++) {
      ranks[distinctCount] = ranks[index];
      distinctCount += Long.signum(ranks[index] - ranks[distinctCount - 1]);
    }
    return distinctCount;
  }

  /** Computes the percentiles of a cell of {@code count} values, which is not 0. */
  void finishCell(int cell, long count, LongUnaryOperator keyOfRank) {
    for (int index = 0; index < percentiles.length; index++) {
      double percent = percentiles[index].percent();
      if (percentiles[index].method() != PercentileMethod.LINEAR) {
        field.putValue(results[index], cell, keyOfRank.applyAsLong(getRank(count, percent)));
        continue;
      }
      double rank = getLinearRank(count, percent);
      double fraction = rank - Math.floor(rank);
      double value = field.decodeKey(keyOfRank.applyAsLong((long) rank));
      if (fraction > 0) {
        double upper = field.decodeKey(keyOfRank.applyAsLong((long) rank + 1));
        value = interpolateValues(value, upper, fraction);
      }
      results[index].putDouble(cell * Double.BYTES, value);
    }
  }

  /** Returns one dense array per percentile. */
  ByteBuffer[] getResults() {
    return results;
  }
}

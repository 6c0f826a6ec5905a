package io.kelvin.core;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One named reduction of the readings in each cell. */
public sealed interface Aggregate {
  String name();

  /**
   * Returns the expressions that the aggregate reads. It ignores a reading whose first input is
   * missing, so its own {@code where} is a {@link Expression#filterBy filter} of that input.
   */
  List<Expression> getInputs();

  /** Returns the names of the aggregate's result arrays. */
  default List<String> getArrayNames() {
    return List.of(name());
  }

  /** An aggregate of one expression. */
  sealed interface OfValue extends Aggregate {
    Expression value();

    @Override
    default List<Expression> getInputs() {
      return List.of(value());
    }
  }

  /** Without {@code value}, counts every selected reading. */
  record Count(String name, @Nullable Expression value) implements Aggregate {
    @Override
    public List<Expression> getInputs() {
      return value == null ? List.of() : List.of(value);
    }
  }

  /** An aggregate of the exact products of a value and a weight, where neither is missing. */
  sealed interface Weighted extends OfValue {
    /** Returns null if every reading has the weight 1. */
    @Nullable Expression weight();

    @Override
    default List<Expression> getInputs() {
      Expression weight = weight();
      return weight == null ? List.of(value()) : List.of(value(), weight);
    }
  }

  record Sum(String name, Expression value, @Nullable Expression weight) implements Weighted {}

  record Mean(String name, Expression value, @Nullable Expression weight) implements Weighted {}

  /** The fraction of the cell that footprints cover; {@code value} is 1 for those that count. */
  record Coverage(String name, Expression value) implements Weighted {
    @Override
    public Expression weight() {
      return new Expression.Overlap(Expression.Overlap.Fraction.OF_CELL, Expression.Constant.ONE);
    }
  }

  record Min(String name, Expression value) implements OfValue {}

  record Max(String name, Expression value) implements OfValue {}

  /**
   * Equal bins over the closed range from {@code low} to {@code high}.
   *
   * @param edgeToleranceBins is added to a value's fractional bin
   */
  record Histogram(
      String name,
      Expression value,
      double low,
      double high,
      int binCount,
      double edgeToleranceBins)
      implements OfValue {
    /** Keeps a value on a bin edge from rounding into the bin below. */
    public static final double EDGE_TOLERANCE_BINS = 0x1p-30;
  }

  /** The {@code values} of the reading with the greatest {@code (score, values...)}. */
  record Best(String name, Expression score, List<Expression> values, List<String> arrayNames)
      implements Aggregate {
    @Override
    public List<Expression> getInputs() {
      List<Expression> inputs = new ArrayList<>(values);
      inputs.addFirst(score);
      return inputs;
    }

    @Override
    public List<String> getArrayNames() {
      return arrayNames;
    }
  }

  /** The sum of squared deviations divided by {@code count - ddof}. */
  record Variance(String name, Expression value, int ddof) implements OfValue {}

  record Std(String name, Expression value, int ddof) implements OfValue {}

  /** The methods of {@code numpy.percentile} of the same names. */
  enum PercentileMethod {
    LINEAR,
    INVERTED_CDF
  }

  /** {@code percent} is in [0, 100]. */
  record Percentile(String name, Expression value, double percent, PercentileMethod method)
      implements OfValue {}
}

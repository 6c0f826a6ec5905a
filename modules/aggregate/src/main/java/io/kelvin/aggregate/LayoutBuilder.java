package io.kelvin.aggregate;

import io.kelvin.core.Aggregate;
import io.kelvin.core.DataType;
import io.kelvin.core.DatasetStats;
import io.kelvin.core.Expression;
import io.kelvin.core.Grid;
import io.kelvin.core.Query;
import io.kelvin.core.ResultArray;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Chooses the narrowest exact accumulators for a query's aggregates, and how to finish them. */
final class LayoutBuilder {
  /**
   * A grid with more counters than this gets 16-bit ones. On a smaller grid they would save little,
   * and would overflow often.
   */
  private static final long MAX_WIDE_COUNTER_COUNT = 1 << 22;

  final List<ValueRange> inputRanges = new ArrayList<>();
  final List<AccumulatorSpec> specs = new ArrayList<>();
  final List<ResultArray> resultArrays = new ArrayList<>();
  final List<Finisher> finishers = new ArrayList<>();

  private record PercentileOutput(int arrayIndex, Aggregate.Percentile percentile) {}

  private final Map<Integer, List<PercentileOutput>> percentilesBySpec = new LinkedHashMap<>();
  private final List<Expression> inputs;
  private final DatasetStats stats;
  private final Grid grid;
  private final DataType countType;

  LayoutBuilder(Query query, DatasetStats stats) {
    this.stats = stats;
    inputs = query.getInputs();
    grid = query.grid();
    countType = stats.readingCount() >>> Integer.SIZE == 0 ? DataType.UINT32 : DataType.UINT64;
    for (Expression input : inputs) {
      inputRanges.add(ValueRange.analyzeExpression(input, stats));
    }
    query.aggregates().forEach(this::addAggregate);
    percentilesBySpec.forEach(this::addPercentileFinisher);
  }

  private void addAggregate(Aggregate aggregate) {
    int input =
        aggregate.getInputs().isEmpty()
            ? CountIndexer.EVERY_READING
            : inputs.indexOf(aggregate.getInputs().getFirst());
    switch (aggregate) {
      case Aggregate.Count _ -> addCounts(aggregate, 0, addCountSpec(input));
      case Aggregate.Histogram(
              var _,
              var _,
              double low,
              double high,
              int binCount,
              double toleranceBins) -> {
        HistogramIndexer indexer = new HistogramIndexer(input, low, high, binCount, toleranceBins);
        boolean isNarrow = grid.getCellCount() * binCount > MAX_WIDE_COUNTER_COUNT;
        addCounts(aggregate, binCount, addSpec(new AccumulatorSpec.Counts(indexer, isNarrow)));
      }
      case Aggregate.Sum sum when sum.weight() == null -> {
        int sums = addSumSpec(input);
        addFinisher(states -> ((SumAccumulator) states[sums]).finishSums());
        addArray(aggregate, 0, DataType.FLOAT64, 0, 0);
      }
      case Aggregate.Mean mean when mean.weight() == null -> {
        int sums = addSumSpec(input);
        int counts = addCountSpec(input);
        addFinisher(
            states -> ((SumAccumulator) states[sums]).finishMeans((Counters) states[counts]));
        addArray(aggregate, 0, DataType.FLOAT64, 0, Double.NaN);
      }
      case Aggregate.Weighted weighted ->
          addWeighted(weighted, input, inputs.indexOf(weighted.weight()));
      case Aggregate.Min _ -> addExtreme(aggregate, createField(input, /* isNegated= */ true));
      case Aggregate.Max _ -> addExtreme(aggregate, createField(input, /* isNegated= */ false));
      case Aggregate.Best best -> addBest(best);
      case Aggregate.Variance variance -> addVariance(aggregate, input, variance.ddof());
      case Aggregate.Std std -> addVariance(aggregate, input, std.ddof());
      case Aggregate.Percentile percentile -> {
        KeyField field = createField(input, /* isNegated= */ false);
        percentilesBySpec
            .computeIfAbsent(addSpec(new AccumulatorSpec.Values(field)), _ -> new ArrayList<>())
            .add(new PercentileOutput(resultArrays.size(), percentile));
        addArray(aggregate, 0, PercentileSelector.getResultType(percentile, field), 0, Double.NaN);
      }
    }
  }

  private void addCounts(Aggregate aggregate, int binCount, int counts) {
    DataType dataType = countType;
    addFinisher(states -> ((Counters) states[counts]).finishCounts(dataType));
    addArray(aggregate, 0, dataType, binCount, 0);
  }

  private void addExtreme(Aggregate aggregate, KeyField field) {
    if (field.isFloat32()) {
      int extremes = addSpec(new AccumulatorSpec.Extreme(field));
      addFinisher(states -> ((FloatExtreme) states[extremes]).finishValues());
    } else {
      int tuples = addSpec(new AccumulatorSpec.Tuple(List.of(field)));
      addFinisher(states -> ((TupleMaximum) states[tuples]).finishField(0));
    }
    addArray(aggregate, 0, field.getDataType(), 0, Double.NaN);
  }

  private void addBest(Aggregate.Best best) {
    // A repeated expression cannot change the order, so it is stored once.
    List<Expression> distinctInputs = best.getInputs().stream().distinct().toList();
    List<KeyField> fields =
        distinctInputs.stream()
            .map(input -> createField(inputs.indexOf(input), /* isNegated= */ false))
            .toList();
    int tuples = addSpec(new AccumulatorSpec.Tuple(fields));
    for (int index = 0; index < best.values().size(); index++) {
      int field = distinctInputs.indexOf(best.values().get(index));
      addFinisher(states -> ((TupleMaximum) states[tuples]).finishField(field));
      addArray(best, index, fields.get(field).getDataType(), 0, Double.NaN);
    }
  }

  private void addWeighted(Aggregate.Weighted aggregate, int valueInput, int weightInput) {
    List<Integer> products = addProductSpecs(valueInput, weightInput);
    if (aggregate instanceof Aggregate.Mean) {
      int weights =
          addSpec(new AccumulatorSpec.DoubleDouble(weightInput, valueInput, SumTerm.VALUE));
      addFinisher(
          states ->
              new ProductSums(getSums(states, products))
                  .finishMeans((SumAccumulator) states[weights]));
      addArray(aggregate, 0, DataType.FLOAT64, 0, Double.NaN);
    } else {
      addFinisher(states -> new ProductSums(getSums(states, products)).finishSums());
      addArray(aggregate, 0, DataType.FLOAT64, 0, 0);
    }
  }

  /** Returns the accumulators whose sums add up to the exact sum of two inputs' products. */
  private List<Integer> addProductSpecs(int input, int secondInput) {
    int products = addSpec(new AccumulatorSpec.DoubleDouble(input, secondInput, SumTerm.PRODUCT));
    int precision =
        inputRanges.get(input).getPrecision() + inputRanges.get(secondInput).getPrecision();
    return precision <= Double.PRECISION
        ? List.of(products)
        : List.of(
            products,
            addSpec(new AccumulatorSpec.DoubleDouble(input, secondInput, SumTerm.PRODUCT_ERROR)));
  }

  private static List<SumAccumulator> getSums(Accumulator[] states, List<Integer> indices) {
    return indices.stream().map(index -> (SumAccumulator) states[index]).toList();
  }

  private void addVariance(Aggregate aggregate, int input, int ddof) {
    int counts = addCountSpec(input);
    int sums = addSumSpec(input);
    List<Integer> squares = addProductSpecs(input, input);
    addFinisher(
        states ->
            new VarianceCalculator(
                    (Counters) states[counts],
                    (SumAccumulator) states[sums],
                    getSums(states, squares),
                    ddof)
                .finishCells(aggregate instanceof Aggregate.Std));
    addArray(aggregate, 0, DataType.FLOAT64, 0, Double.NaN);
  }

  private void addPercentileFinisher(int values, List<PercentileOutput> outputs) {
    List<Aggregate.Percentile> percentiles =
        outputs.stream().map(PercentileOutput::percentile).toList();
    finishers.add(
        (states, results) -> {
          ByteBuffer[] arrays = ((ValueCollector) states[values]).finishPercentiles(percentiles);
          for (int index = 0; index < arrays.length; index++) {
            results[outputs.get(index).arrayIndex()] = arrays[index];
          }
        });
  }

  private KeyField createField(int input, boolean isNegated) {
    ValueRange range = inputRanges.get(input);
    return new KeyField(input, range.isFloat32(), range.min() >= 0, isNegated);
  }

  private int addCountSpec(int input) {
    return addSpec(new AccumulatorSpec.Counts(new CountIndexer(input), /* isNarrow= */ false));
  }

  private int addSumSpec(int input) {
    ValueRange range = inputRanges.get(input);
    int unitExponent = Math.min(range.unitExponent(), FixedPointSum.MAX_UNIT_EXPONENT);
    boolean isFixedPoint =
        unitExponent >= -FixedPointSum.MAX_UNIT_EXPONENT
            && (unitExponent == range.unitExponent() || range.getMagnitudeBits() == 0)
            && range.getMagnitudeBits() <= FixedPointSum.MAX_VALUE_BITS;
    return addSpec(
        isFixedPoint
            ? new AccumulatorSpec.FixedPoint(input, unitExponent, range.getMagnitudeBits())
            : new AccumulatorSpec.DoubleDouble(input, input, SumTerm.VALUE));
  }

  /** Returns the index of the accumulator that {@code spec} describes. */
  private int addSpec(AccumulatorSpec spec) {
    if (!specs.contains(spec)) {
      specs.add(spec);
    }
    return specs.indexOf(spec);
  }

  /** Adds the finisher of the array that is added next. */
  private void addFinisher(Function<Accumulator[], ByteBuffer> finisher) {
    int arrayIndex = resultArrays.size();
    finishers.add((states, results) -> results[arrayIndex] = finisher.apply(states));
  }

  private void addArray(
      Aggregate aggregate, int arrayIndex, DataType dataType, int binCount, double fillValue) {
    resultArrays.add(
        new ResultArray(
            aggregate.getArrayNames().get(arrayIndex),
            dataType,
            binCount,
            new ArrayAttributes(aggregate, grid).describeArray(arrayIndex, stats),
            fillValue));
  }
}

package io.kelvin.ingest.cf;

import io.kelvin.ingest.source.ArrayStorage;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.NumericArray;
import io.kelvin.ingest.source.SourceVariable;
import io.kelvin.ingest.source.TilePlan;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Evaluates rules for the readings, along only the axes on which they vary. Caches the inputs. */
final class ReadingValues {
  /** Bounds the heap of a comparison to 512 MiB. Larger arrays count as different. */
  private static final long MAX_COMPARED_COUNT = 1 << 25;

  /** A test of two values of one reading. */
  interface PairPredicate {
    boolean test(double first, double second);
  }

  /** The values of two rules in row-major order, in an array with the shape {@code lengths}. */
  @SuppressWarnings("ArrayRecordComponent")
  record Pairs(double[] first, double[] second, long[] lengths) {
    boolean allMatch(PairPredicate condition) {
      return IntStream.range(0, first.length)
          .allMatch(index -> condition.test(first[index], second[index]));
    }

    /** Returns whether adjacent readings with equal first values have equal second values. */
    boolean isSecondConstantWhereFirstIs() {
      int stride = 1;
      for (int axis = lengths.length - 1; axis >= 0; stride *= (int) lengths[axis--]) {
        for (int index = stride; index < first.length; index++) {
          if (index / stride % lengths[axis] > 0
              && first[index] == first[index - stride]
              && Math.abs(second[index] - second[index - stride]) > 0) {
            return false;
          }
        }
      }
      return true;
    }
  }

  private final Function<SourceVariable, double[]> decoder;
  private final IdentityHashMap<ArrayStorage, double[]> decodedInputs = new IdentityHashMap<>();

  ReadingValues(Function<SourceVariable, double[]> decoder) {
    this.decoder = decoder;
  }

  /** Returns the values of {@code rule} that are not missing. */
  DoubleStream streamValid(ReadingSpace space, TimeRule rule) {
    ReadingSpace extended = rule.extendSpace(space);
    return Arrays.stream(evaluate(extended, rule, findLengths(extended, rule.inputs())))
        .filter(value -> !Double.isNaN(value));
  }

  Pairs pair(ReadingSpace space, TimeRule first, TimeRule second) {
    ReadingSpace joint = second.extendSpace(first.extendSpace(space));
    long[] lengths =
        findLengths(
            joint, Stream.concat(first.inputs().stream(), second.inputs().stream()).toList());
    if (NumericArray.countElements(lengths) > MAX_COMPARED_COUNT) {
      throw Failures.createTooLarge(
          "%s and %s have too many values to compare"
              .formatted(first.description(), second.description()));
    }
    return new Pairs(evaluate(joint, first, lengths), evaluate(joint, second, lengths), lengths);
  }

  /** Returns the lengths of the axes, with 1 for each that no input has. */
  private static long[] findLengths(ReadingSpace space, List<SourceVariable> inputs) {
    List<int[]> inputAxes = inputs.stream().map(input -> space.bind(input).axes()).toList();
    long[] lengths = space.getLengths();
    Arrays.setAll(
        lengths,
        axis ->
            inputAxes.stream().anyMatch(axes -> Binding.contains(axes, axis)) ? lengths[axis] : 1);
    return lengths;
  }

  private double[] evaluate(ReadingSpace space, TimeRule rule, long[] lengths) {
    double[] values = new double[TilePlan.checkReadingCount(lengths)];
    int[][] inputAxes =
        rule.inputs().stream().map(input -> space.bind(input).axes()).toArray(int[][]::new);
    double[][] inputs =
        rule.inputs().stream()
            .map(input -> decodedInputs.computeIfAbsent(input.storage(), _ -> decoder.apply(input)))
            .toArray(double[][]::new);
    ToDoubleFunction<double[]> formula = rule.createFormula();
    int[] indices = new int[lengths.length];
    double[] arguments = new double[inputs.length];
    for (int reading = 0; reading < values.length; reading++) {
      for (int input = 0; input < inputs.length; input++) {
        long offset = 0;
        for (int axis : inputAxes[input]) {
          offset = axis == Binding.UNBOUND ? offset : offset * lengths[axis] + indices[axis];
        }
        arguments[input] = inputs[input][(int) offset];
      }
      values[reading] = formula.applyAsDouble(arguments);
      for (int axis = lengths.length - 1; axis >= 0 && ++indices[axis] == lengths[axis]; axis--) {
        indices[axis] = 0;
      }
    }
    return values;
  }
}

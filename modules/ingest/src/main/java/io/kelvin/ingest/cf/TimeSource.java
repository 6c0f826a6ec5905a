package io.kelvin.ingest.cf;

import io.kelvin.core.KelvinException;
import io.kelvin.ingest.source.SourceVariable;
import io.kelvin.ingest.source.TilePlan;
import java.time.Instant;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One statement of time in a file, in a form that is comparable with others. Decodes lazily. */
final class TimeSource {
  static final double MILLIS_PER_DAY = 86_400_000;
  static final double MILLIS_PER_HOUR = 3_600_000;

  enum Kind {
    NUMBER,
    TEXT,
    FIELDS,
    ATTRIBUTE,
    /** Milliseconds since midnight, without a date. */
    CLOCK,
    /** Unknown units or format. The values are a guess, which can only confirm another source. */
    UNPARSED
  }

  /** How strongly the file marks a source as the readings' time, in ascending order. */
  enum Rank {
    /** An attribute, or an unlisted scalar such as start_time. */
    FILE_START,
    /** A listed scalar such as start_time, or a forecast's reference time. */
    REFERENCE,
    /** Only the units or values are those of a time. */
    UNKNOWN_NAME,
    /** A name such as scan_time, or calendar fields. */
    OBSERVATION_NAME,
    /** Such a name that is listed as a coordinate, or has the dimension of a single step. */
    LISTED,
    DECLARED,
    /** Named time, or named after the latitude. */
    NAMED_TIME
  }

  private final TimeRule rule;
  private final Kind kind;
  private final Rank rank;
  private final double statedResolutionMillis;
  private final ReadingSpace space;
  private final Function<SourceVariable, double[]> decoder;
  private double @Nullable [][] decodedInputs;
  private @Nullable Boolean isDecodable;

  TimeSource(
      TimeRule rule,
      Kind kind,
      Rank rank,
      double statedResolutionMillis,
      ReadingSpace space,
      Function<SourceVariable, double[]> decoder) {
    this.rule = rule;
    this.kind = kind;
    this.rank = rank;
    this.statedResolutionMillis = statedResolutionMillis;
    this.space = rule.extendSpace(space);
    this.decoder = decoder;
  }

  TimeRule getRule() {
    return rule;
  }

  Kind getKind() {
    return kind;
  }

  Rank getRank() {
    return rank;
  }

  /** Returns the space of the readings if this source applies. */
  ReadingSpace getSpace() {
    return space;
  }

  boolean hasMinRank(Rank minRank) {
    return rank.compareTo(minRank) >= 0;
  }

  boolean isUsable() {
    return kind != Kind.CLOCK && kind != Kind.UNPARSED;
  }

  boolean isScalar() {
    return rule.getUsedInputs().stream().allMatch(input -> input.getElementCount() == 1);
  }

  boolean isDecodable() {
    if (isDecodable == null) {
      try {
        streamValues().forEach(_ -> {});
        isDecodable = true;
      } catch (KelvinException _) {
        isDecodable = false;
      }
    }
    return isDecodable;
  }

  /** Frees the decoded arrays; a later call decodes them again. */
  void releaseInputs() {
    decodedInputs = null;
  }

  boolean hasValues() {
    return streamValues().findAny().isPresent();
  }

  /** Returns the last time minus the first, which is negative if there are none. */
  double getSpanMillis() {
    DoubleSummaryStatistics range = streamValues().summaryStatistics();
    return range.getMax() - range.getMin();
  }

  boolean isConstant() {
    double first = streamValues().findFirst().orElse(0);
    return streamValues().allMatch(value -> value == first);
  }

  /**
   * Returns the unit of the last field, or the precision of a number that is no whole hour; at
   * least a second.
   */
  double getResolutionMillis() {
    return statedResolutionMillis > 1000
            && (kind == Kind.NUMBER
                ? !isMultipleOf(MILLIS_PER_HOUR)
                : isMultipleOf(statedResolutionMillis))
        ? statedResolutionMillis
        : 1000;
  }

  boolean isDateOnly() {
    return getResolutionMillis() == MILLIS_PER_DAY;
  }

  /** A reference time with an offset states the time of day, and needs no decoding. */
  boolean isAtMidnight() {
    return !rule.hasOffset() && isMultipleOf(MILLIS_PER_DAY);
  }

  boolean isMultipleOf(double millis) {
    return streamValues().allMatch(value -> value % millis == 0);
  }

  /** Returns the axes of {@code target} that an input has. */
  Set<Integer> findAxes(ReadingSpace target) {
    Set<Integer> axes = new TreeSet<>();
    rule.getUsedInputs()
        .forEach(input -> Arrays.stream(target.bind(input).axes()).forEach(axes::add));
    axes.remove(Binding.UNBOUND);
    return axes;
  }

  /** Returns the times along {@code axes} of {@code target}, which include this source's axes. */
  DoubleStream evaluate(ReadingSpace target, Set<Integer> axes) {
    if (decodedInputs == null) {
      decodedInputs = rule.getUsedInputs().stream().map(decoder).toArray(double[][]::new);
    }
    int[][] inputAxes =
        rule.getUsedInputs().stream().map(input -> target.bind(input).axes()).toArray(int[][]::new);
    long[] lengths = target.getLengths();
    Arrays.setAll(lengths, axis -> axes.contains(axis) ? lengths[axis] : 1);
    int[] indices = new int[lengths.length];
    double[] arguments = new double[inputAxes.length];
    double[][] inputs = decodedInputs;
    // The stream must stay sequential: each element advances indices.
    return IntStream.range(0, TilePlan.checkReadingCount(lengths))
        .mapToDouble(
            _ -> {
              for (int input = 0; input < arguments.length; input++) {
                long offset = 0;
                for (int axis : inputAxes[input]) {
                  offset =
                      axis == Binding.UNBOUND ? offset : offset * lengths[axis] + indices[axis];
                }
                arguments[input] = inputs[input][(int) offset];
              }
              for (int axis = lengths.length - 1;
                  axis >= 0 && ++indices[axis] == lengths[axis];
                  axis--) {
                indices[axis] = 0;
              }
              double millis = rule.formula().applyAsDouble(arguments);
              return !isUsable() || TimeRule.isInRange(millis) ? millis : Double.NaN;
            });
  }

  /** Returns the value of {@code --time} that selects this source. */
  String formatFlag() {
    List<SourceVariable> inputs = rule.getUsedInputs();
    if (inputs.isEmpty()) {
      return Instant.ofEpochMilli((long) streamValues().findFirst().orElseThrow()).toString();
    }
    return (rule.hasOffset() ? inputs.getLast() : inputs.getFirst()).path();
  }

  @Override
  public String toString() {
    return rule.getUsedInputs().size() == 1 ? formatFlag() : rule.description();
  }

  private DoubleStream streamValues() {
    return evaluate(space, findAxes(space)).filter(value -> !Double.isNaN(value));
  }
}

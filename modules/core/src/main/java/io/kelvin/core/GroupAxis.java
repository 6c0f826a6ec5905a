package io.kelvin.core;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One entry of {@code group_by}: a dimension of the result, along which the key {@link #getKey}
 * gives a reading's index. Immutable and thread-safe.
 *
 * <p>The parameter {@code isFloat32} says that the key is {@link #findBareVariable}, and decodes to
 * float32 in the reading's tile. The constants are then rounded to float32.
 */
public final class GroupAxis {
  /** The index of a key that is missing or in no group. */
  public static final int UNMATCHED = -1;

  private final String name;
  private final Expression key;
  private final boolean hasEdges;

  /** The {@code values} or {@code edges}, in the order of the query. */
  private final double[] constants;

  private final double[] sortedConstants;
  private final double[] sortedFloat32Constants;

  /** The index in {@link #constants} of each of {@link #sortedConstants}. */
  private final int[] indices;

  /** {@code constants} are finite and distinct, and ascend if they are edges. */
  GroupAxis(String name, Expression key, double[] constants, boolean hasEdges) {
    this.name = name;
    this.key = key;
    this.hasEdges = hasEdges;
    this.constants = constants;
    sortedConstants = constants.clone();
    Arrays.sort(sortedConstants);
    indices = new int[constants.length];
    sortedFloat32Constants = new double[constants.length];
    for (int index = 0; index < constants.length; index++) {
      int position = Arrays.binarySearch(sortedConstants, constants[index]);
      double rounded = (float) constants[index];
      indices[position] = index;
      sortedFloat32Constants[position] = Double.isFinite(rounded) ? rounded : constants[index];
    }
  }

  public String getName() {
    return name;
  }

  public Expression getKey() {
    return key;
  }

  public int getLength() {
    return constants.length - (hasEdges ? 1 : 0);
  }

  public boolean hasEdges() {
    return hasEdges;
  }

  /** Returns the query's {@code values} or {@code edges}. */
  public List<Double> getConstants() {
    return Arrays.stream(constants).boxed().toList();
  }

  /** Returns whether the groups are integers that float64 holds exactly. */
  public boolean hasIntegerLabels() {
    return !hasEdges
        && Arrays.stream(constants)
            .allMatch(value -> value == Math.rint(value) && Math.abs(value) <= 0x1p53);
  }

  /** Returns a group's value, or the centre of its interval. */
  public double getLabel(int index) {
    return hasEdges ? constants[index] / 2 + constants[index + 1] / 2 : constants[index];
  }

  /** Returns {@link #getLabel} as text. */
  public String formatLabel(int index) {
    return BigDecimal.valueOf(getLabel(index)).stripTrailingZeros().toPlainString();
  }

  /** Returns the name of the key if it is a variable of the dataset, and otherwise null. */
  public @Nullable String findBareVariable() {
    return key instanceof Expression.Variable(String variable)
            && !Expression.COORDINATE_NAMES.contains(variable)
        ? variable
        : null;
  }

  /** Returns the group of a key, or {@link #UNMATCHED}. */
  public int findIndex(double value, boolean isFloat32) {
    double[] sorted = isFloat32 ? sortedFloat32Constants : sortedConstants;
    if (!(value >= sorted[0] && value <= sorted[sorted.length - 1])) {
      return UNMATCHED;
    }
    int position = findFloorPosition(sorted, value);
    if (hasEdges) {
      return Math.min(position, sorted.length - 2);
    }
    return sorted[position] == value ? indices[position] : UNMATCHED;
  }

  /**
   * Returns the least and the greatest key of each group in turn, as {@link #findIndex} has them.
   */
  public double[] listKeyRanges(boolean isFloat32) {
    double[] sorted = isFloat32 ? sortedFloat32Constants : sortedConstants;
    double[] ranges = new double[2 * getLength()];
    for (int position = 0; position < getLength(); position++) {
      double end = sorted[hasEdges ? position + 1 : position];
      boolean isLast = position == getLength() - 1;
      ranges[2 * indices[position]] = sorted[position];
      ranges[2 * indices[position] + 1] =
          isLast ? end : Math.min(end, Math.nextDown(sorted[position + 1]));
    }
    return ranges;
  }

  /** Returns whether some key from {@code min} to {@code max} is in a group. */
  public boolean matchesRange(double min, double max, boolean isFloat32) {
    double[] sorted = isFloat32 ? sortedFloat32Constants : sortedConstants;
    return max >= sorted[0]
        && min <= sorted[hasEdges ? sorted.length - 1 : findFloorPosition(sorted, max)];
  }

  /** Returns the last position whose constant is at most {@code value}; there must be one. */
  private static int findFloorPosition(double[] sorted, double value) {
    int position = 0;
    for (int length = sorted.length; length > 1; length -= length >>> 1) {
      int middle = position + (length >>> 1);
      position = sorted[middle] <= value ? middle : position;
    }
    return position;
  }

  /** Returns what determines the groups, for {@link ValueHasher}. */
  List<Object> describeGroups() {
    return List.of(key, hasEdges, constants);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof GroupAxis axis
        && name.equals(axis.name)
        && key.equals(axis.key)
        && hasEdges == axis.hasEdges
        && Arrays.equals(constants, axis.constants);
  }

  @Override
  public int hashCode() {
    return name.hashCode();
  }
}

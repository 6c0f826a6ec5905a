package io.kelvin.core;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The group axes of a query. A <em>group</em> is one index of each, and groups are numbered in
 * row-major order. Immutable and thread-safe.
 *
 * <p>A <em>calendar axis</em> has a short key that reads nothing but calendar functions of {@code
 * time}, so the bounds of a tile determine its indices (journal/group-axes.md).
 */
public final class Grouping {
  public static final Grouping NONE = new Grouping(List.of());

  // The leader evaluates the keys of calendar axes for each tile, so both factors are bounded.
  private static final int MAX_CALENDAR_NODE_COUNT = 32;
  private static final int MAX_PERIOD_COUNT = 32;

  /** A closed range of groups or layers; it is empty if {@code first > last}. */
  public record Range(int first, int last) {
    public boolean isEmpty() {
      return first > last;
    }
  }

  private final List<GroupAxis> axes;
  private final int groupCount;
  private final boolean[] isCalendarAxis;

  /** The keys of calendar axes change only at multiples of this; 0 if there is no such axis. */
  private final long periodMillis;

  /** The product of the lengths of {@code axes} must be an int. */
  Grouping(List<GroupAxis> axes) {
    this.axes = List.copyOf(axes);
    isCalendarAxis = new boolean[axes.size()];
    int count = 1;
    Set<Operator> functions = EnumSet.noneOf(Operator.class);
    for (int axis = 0; axis < axes.size(); axis++) {
      count *= axes.get(axis).getLength();
      Set<Operator> axisFunctions = EnumSet.noneOf(Operator.class);
      if (countCalendarNodes(axes.get(axis).getKey(), axisFunctions) <= MAX_CALENDAR_NODE_COUNT) {
        isCalendarAxis[axis] = true;
        functions.addAll(axisFunctions);
      }
    }
    groupCount = count;
    long periodSeconds =
        functions.contains(Operator.HOUR)
            ? CalendarFunctions.SECONDS_PER_HOUR
            : CalendarFunctions.SECONDS_PER_DAY;
    periodMillis = functions.isEmpty() ? 0 : 1000 * periodSeconds;
  }

  /** Returns the size of the tree, or a number above the limit if it reads anything else. */
  private static int countCalendarNodes(Expression expression, Set<Operator> functions) {
    if (!(expression instanceof Expression.Operation(var operator, var operands, var _))) {
      return expression instanceof Expression.Constant ? 1 : MAX_CALENDAR_NODE_COUNT + 1;
    }
    if (CalendarFunctions.isCalendarFunction(operator)
        && operands.getFirst().equals(new Expression.Variable(Expression.TIME))) {
      functions.add(operator);
      return 1;
    }
    int count = 1;
    for (Expression operand : operands) {
      count += countCalendarNodes(operand, functions);
    }
    return count;
  }

  public List<GroupAxis> getAxes() {
    return axes;
  }

  public boolean isEmpty() {
    return axes.isEmpty();
  }

  /** Returns 1 without axes. */
  public int getGroupCount() {
    return groupCount;
  }

  /** Returns the number of consecutive groups that the readings of one instant can be in. */
  public int getSimultaneousGroupCount() {
    int count = groupCount;
    for (int axis = 0; axis < axes.size() && isCalendarAxis[axis]; axis++) {
      count /= axes.get(axis).getLength();
    }
    return count;
  }

  /** Returns a group's index on each axis. */
  public int[] getIndices(int group) {
    int[] indices = new int[axes.size()];
    int rest = group;
    for (int axis = indices.length - 1; axis >= 0; axis--) {
      indices[axis] = rest % axes.get(axis).getLength();
      rest /= axes.get(axis).getLength();
    }
    return indices;
  }

  /** Returns a text such as {@code month=12} for each axis. */
  public List<String> describeGroup(int group) {
    int[] indices = getIndices(group);
    return IntStream.range(0, indices.length)
        .mapToObj(
            axis -> axes.get(axis).getName() + "=" + axes.get(axis).formatLabel(indices[axis]))
        .toList();
  }

  /**
   * Returns the most consecutive groups, up to {@code maxCount}, that divide the groups into equal
   * boxes: whole trailing axes, times a divisor of the length of the axis before them.
   */
  int fitGroupCount(long maxCount) {
    int count = 1;
    for (GroupAxis axis : axes.reversed()) {
      int length = Math.clamp(maxCount / count, 1, axis.getLength());
      while (axis.getLength() % length != 0) {
        length--;
      }
      count *= length;
      if (length < axis.getLength()) {
        break;
      }
    }
    return count;
  }

  /** Returns a range that contains the group of each reading in a closed range of times. */
  Range findGroups(long minTimeMillis, long maxTimeMillis) {
    if (periodMillis == 0) {
      return new Range(0, groupCount - 1);
    }
    long firstPeriod = Math.floorDiv(minTimeMillis, periodMillis);
    long lastPeriod = Math.floorDiv(maxTimeMillis, periodMillis);
    if (lastPeriod - firstPeriod >= MAX_PERIOD_COUNT) {
      return new Range(0, groupCount - 1);
    }
    int first = groupCount;
    int last = -1;
    for (long period = firstPeriod; period <= lastPeriod; period++) {
      Range range = findGroupsAt((double) (period * (periodMillis / 1000)));
      first = Math.min(first, range.first());
      last = Math.max(last, range.last());
    }
    return new Range(first, last);
  }

  private Range findGroupsAt(double seconds) {
    int first = 0;
    int last = 0;
    for (int position = 0; position < axes.size(); position++) {
      GroupAxis axis = axes.get(position);
      boolean isKnown = isCalendarAxis[position];
      int index = isKnown ? axis.findIndex(axis.getKey().evaluate(_ -> seconds), false) : 0;
      if (index == GroupAxis.UNMATCHED) {
        return new Range(groupCount, -1);
      }
      first = first * axis.getLength() + index;
      last = last * axis.getLength() + (isKnown ? index : axis.getLength() - 1);
    }
    return new Range(first, last);
  }

  /** Returns a bound on the heap of the axes' constants. */
  public long estimateBytes() {
    long byteCount = 0;
    for (GroupAxis axis : axes) {
      byteCount += (axis.getLength() + 1L) * (3 * Double.BYTES + Integer.BYTES);
    }
    return byteCount;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Grouping grouping && axes.equals(grouping.axes);
  }

  @Override
  public int hashCode() {
    return axes.hashCode();
  }
}

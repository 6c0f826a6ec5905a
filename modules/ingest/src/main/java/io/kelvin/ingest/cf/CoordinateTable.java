package io.kelvin.ingest.cf;

import io.kelvin.ingest.source.Dimension;
import io.kelvin.ingest.source.NumericArray;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/** The distinct values that a coordinate of any rank has for each component of a variable. */
final class CoordinateTable<T extends Comparable<T>> {
  /** Only the smallest values of a component are kept, which bounds the heap. */
  private static final int MAX_VALUE_COUNT = 8;

  private final List<Dimension> componentDimensions;
  private final List<Dimension> sharedDimensions;
  private final Map<Long, SortedSet<T>> valuesByIndex = new HashMap<>();
  private final Set<Long> repeatedIndices = new HashSet<>();

  /**
   * Groups the elements of a coordinate by their indices along {@code componentDimensions}.
   *
   * @param dimensions those of the coordinate
   * @param elements the coordinate's values by row-major index
   */
  CoordinateTable(
      List<Dimension> componentDimensions,
      List<Dimension> dimensions,
      IntFunction<T> elements,
      Predicate<T> isMissing) {
    this.componentDimensions = componentDimensions;
    sharedDimensions = componentDimensions.stream().filter(dimensions::contains).toList();
    long elementCount = countElements(dimensions);
    for (int index = 0; index < elementCount; index++) {
      T value = elements.apply(index);
      if (!isMissing.test(value)) {
        long sharedIndex = projectIndex(index, dimensions);
        SortedSet<T> values = valuesByIndex.computeIfAbsent(sharedIndex, _ -> new TreeSet<>());
        if (!values.add(value)) {
          repeatedIndices.add(sharedIndex);
        } else if (values.size() > MAX_VALUE_COUNT) {
          values.removeLast();
        }
      }
    }
  }

  static long countElements(List<Dimension> dimensions) {
    return NumericArray.countElements(dimensions.stream().mapToLong(Dimension::length).toArray());
  }

  /** Returns the sorted values of {@code component}, or none if all its elements are missing. */
  List<T> getValues(int component) {
    SortedSet<T> values = valuesByIndex.get(projectIndex(component, componentDimensions));
    return values == null ? List.of() : List.copyOf(values);
  }

  /** Returns whether no component has several values. */
  boolean isConstant() {
    return valuesByIndex.values().stream().allMatch(values -> values.size() == 1);
  }

  /** Returns whether each component that has values has one of them more than once. */
  boolean isRepeated() {
    return repeatedIndices.size() == valuesByIndex.size();
  }

  /** Converts a row-major {@code index} of {@code dimensions} to one of the shared dimensions. */
  private long projectIndex(long index, List<Dimension> dimensions) {
    long projected = 0;
    for (Dimension shared : sharedDimensions) {
      long remaining = index;
      for (int axis = dimensions.size() - 1; !dimensions.get(axis).equals(shared); axis--) {
        remaining /= dimensions.get(axis).length();
      }
      projected = projected * shared.length() + remaining % shared.length();
    }
    return projected;
  }
}

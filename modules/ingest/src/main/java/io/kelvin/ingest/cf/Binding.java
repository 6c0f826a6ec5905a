package io.kelvin.ingest.cf;

import io.kelvin.format.PackedColumn;
import io.kelvin.format.Shape;
import io.kelvin.format.Strides;
import io.kelvin.ingest.source.Dimension;
import io.kelvin.ingest.source.NumericArray;
import io.kelvin.ingest.source.SourceVariable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How a variable's dimensions lie in a reading space. The variable repeats along the axes that it
 * lacks, and has one <em>component</em> for each index of its extra dimensions.
 *
 * @param axes for each dimension of the variable, its axis in the space or {@link #UNBOUND}
 */
record Binding(ReadingSpace space, SourceVariable variable, int[] axes) {
  static final int UNBOUND = -1;

  static boolean contains(int[] axes, int axis) {
    for (int candidate : axes) {
      if (candidate == axis) {
        return true;
      }
    }
    return false;
  }

  List<Dimension> getExtraDimensions() {
    List<Dimension> extra = new ArrayList<>();
    for (int index = 0; index < axes.length; index++) {
      if (isExtra(index)) {
        extra.add(variable.dimensions().get(index));
      }
    }
    return extra;
  }

  long getComponentCount() {
    return NumericArray.countElements(
        getExtraDimensions().stream().mapToLong(Dimension::length).toArray());
  }

  /** Returns the suffix of a component's name: an underscore and an index per extra dimension. */
  String getComponentSuffix(int component) {
    StringBuilder suffix = new StringBuilder();
    long remaining = component;
    for (Dimension dimension : getExtraDimensions().reversed()) {
      suffix.insert(0, "_" + remaining % dimension.length());
      remaining /= dimension.length();
    }
    return suffix.toString();
  }

  boolean hasAnyAxis() {
    return countAxes(0) > 0;
  }

  boolean hasAllAxes() {
    return countAxes(0) == space.dimensions().size();
  }

  boolean hasAllHorizontalAxes() {
    return countAxes(space.timeRank()) == space.dimensions().size() - space.timeRank();
  }

  /** Returns the dimensions of latitude and longitude that the variable lacks. */
  List<Dimension> getMissingHorizontalAxes() {
    return IntStream.range(space.timeRank(), space.dimensions().size())
        .filter(axis -> !contains(axes, axis))
        .mapToObj(space.dimensions()::get)
        .toList();
  }

  /** Returns whether a dimension was matched by a length that another axis or dimension has too. */
  boolean isMatchedByOrder() {
    for (int index = 0; index < axes.length; index++) {
      Dimension own = variable.dimensions().get(index);
      if (axes[index] == UNBOUND
          || !(own.isAnonymous() || space.dimensions().get(axes[index]).isAnonymous())) {
        continue;
      }
      // A named dimension, such as band, is no alternative if the unnamed ones match one to one.
      boolean isOneToOne =
          own.isAnonymous()
              && Collections.frequency(variable.dimensions(), own)
                  == countLength(space.dimensions(), own);
      if (own.length() > 0
          && !isOneToOne
          && countLength(variable.dimensions(), own) != countLength(space.dimensions(), own)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether {@link #createView} has to copy: the layer dimensions have no single stride.
   */
  boolean needsCopy() {
    long[] strides = computeStrides();
    for (int axis = 0; axis < strides.length - 3; axis++) {
      if (strides[axis] != strides[axis + 1] * space.dimensions().get(axis + 1).length()) {
        return true;
      }
    }
    return false;
  }

  /** Returns one component of {@code whole}, the variable's values, as a column of the tile. */
  PackedColumn createView(PackedColumn whole, int component, String name) {
    long[] strides = computeStrides();
    int offset = computeOffset(component);
    Object values = whole.values();
    Strides view;
    if (needsCopy()) {
      Shape shape = space.createShape();
      values = copyDense(whole, strides, offset, shape.getReadingCount());
      view = shape.getDenseStrides();
    } else {
      view = computeViewStrides(offset);
    }
    return new PackedColumn(name, whole.units(), whole.type(), values, view, whole.packing());
  }

  /** Requires that the view does not {@link #needsCopy need a copy}. */
  Strides computeViewStrides(int offset) {
    long[] strides = computeStrides();
    return new Strides(
        offset, getFromEnd(strides, 3), getFromEnd(strides, 2), getFromEnd(strides, 1));
  }

  private Object copyDense(PackedColumn whole, long[] strides, int offset, int readingCount) {
    Object copy = NumericArray.allocate(whole.type(), readingCount).values();
    long[] lengths = space.getLengths();
    for (int reading = 0; reading < readingCount; reading++) {
      long index = offset;
      long remaining = reading;
      for (int axis = lengths.length - 1; axis >= 0; axis--) {
        index += remaining % lengths[axis] * strides[axis];
        remaining /= lengths[axis];
      }
      System.arraycopy(whole.values(), (int) index, copy, reading, 1);
    }
    return copy;
  }

  /** Returns the variable's stride along each axis of the space. */
  long[] computeStrides() {
    long[] strides = new long[space.dimensions().size()];
    long stride = 1;
    for (int index = axes.length - 1; index >= 0; index--) {
      if (axes[index] != UNBOUND) {
        strides[axes[index]] = stride;
      }
      stride *= variable.dimensions().get(index).length();
    }
    return strides;
  }

  private int computeOffset(int component) {
    long offset = 0;
    long stride = 1;
    long remaining = component;
    for (int index = axes.length - 1; index >= 0; index--) {
      long length = variable.dimensions().get(index).length();
      if (isExtra(index)) {
        offset += remaining % length * stride;
        remaining /= length;
      }
      stride *= length;
    }
    return (int) offset;
  }

  private boolean isExtra(int index) {
    return axes[index] == UNBOUND && variable.dimensions().get(index).length() != 1;
  }

  private int countAxes(int firstAxis) {
    int count = 0;
    for (int axis : axes) {
      count += axis >= firstAxis ? 1 : 0;
    }
    return count;
  }

  private static long countLength(List<Dimension> dimensions, Dimension dimension) {
    return dimensions.stream().filter(other -> other.length() == dimension.length()).count();
  }

  private static int getFromEnd(long[] strides, int distance) {
    return distance > strides.length ? 0 : (int) strides[strides.length - distance];
  }
}

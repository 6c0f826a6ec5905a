package io.kelvin.core;

import java.util.Map;

/**
 * One array of a query's result.
 *
 * @param binCount the length of the trailing bin dimension, or 0 if the array has none
 * @param attributes CF attributes, as JSON values
 * @param fillValue the value of an empty cell: 0 or NaN
 */
public record ResultArray(
    String name,
    DataType dataType,
    int binCount,
    Map<String, Object> attributes,
    double fillValue) {

  /** Creates an array whose empty cells are NaN if {@code dataType} has NaN, and otherwise 0. */
  public ResultArray(String name, DataType dataType, int binCount, Map<String, Object> attributes) {
    this(name, dataType, binCount, attributes, dataType.isFloatingPoint() ? Double.NaN : 0);
  }

  public int getBytesPerCell() {
    return dataType.getByteCount() * Math.max(1, binCount);
  }
}

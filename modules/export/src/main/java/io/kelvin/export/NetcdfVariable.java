package io.kelvin.export;

import io.kelvin.core.Grid;
import io.kelvin.result.Dimension;
import io.kelvin.result.GridMapping;
import io.kelvin.result.ZarrArray;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The definition of a variable in a classic NetCDF file. */
record NetcdfVariable(
    String name, List<Dimension> dimensions, ElementType type, Map<String, Object> attributes) {
  /** The unlimited dimension, along which NCO concatenates and averages files. */
  static final String RECORD_DIMENSION = "time";

  private static final String FILL_VALUE_ATTRIBUTE = "_FillValue";

  /** NetCDF's default for both float and double, about 9.96921e36. */
  private static final double DEFAULT_FILL_VALUE = 0x1.ep122;

  /** NCO finds no empty cell by a fill value of NaN, so the default replaces that. */
  static NetcdfVariable describeGridArray(GridArray array, Grid grid) {
    NetcdfVariable variable = describeArray(array.getZarrArray());
    variable.attributes.keySet().removeAll(GridMapping.describeTransform(grid).keySet());
    return Double.isNaN(array.getZarrArray().getFillValue())
        ? variable.withFillValue(DEFAULT_FILL_VALUE)
        : variable;
  }

  static NetcdfVariable describeArray(ZarrArray array) {
    ElementType type = ElementType.forDataType(array.getDataType());
    Map<String, Object> attributes = new LinkedHashMap<>(array.getAttributes());
    if (type == ElementType.UINT32) {
      attributes.put("_Unsigned", "true");
    }
    return new NetcdfVariable(array.getName(), array.getDimensions(), type, attributes);
  }

  boolean isRecordVariable() {
    return !dimensions.isEmpty() && dimensions.getFirst().name().equals(RECORD_DIMENSION);
  }

  long getByteCount() {
    return dimensions.stream()
        .mapToLong(Dimension::length)
        .reduce(type.getByteCount(), Math::multiplyExact);
  }

  /** Returns the size of one record, or of the whole of any other variable. */
  long getSlabBytes() {
    return getByteCount() / (isRecordVariable() ? dimensions.getFirst().length() : 1);
  }

  NetcdfVariable withFillValue(double fillValue) {
    Map<String, Object> newAttributes = new LinkedHashMap<>(attributes);
    newAttributes.put(
        FILL_VALUE_ATTRIBUTE,
        type == ElementType.FLOAT32 ? (Object) (float) fillValue : (Object) fillValue);
    return new NetcdfVariable(name, dimensions, type, newAttributes);
  }

  /** Returns whether a reader would take one of {@code elements} for an empty cell. */
  boolean containsFillValue(double[] elements) {
    double fillValue = getFillValue();
    if (!Double.isNaN(fillValue)) {
      for (double element : elements) {
        if (element == fillValue) {
          return true;
        }
      }
    }
    return false;
  }

  ByteBuffer encodeElements(double... elements) {
    return type.encodeElements(elements, getFillValue());
  }

  private double getFillValue() {
    return attributes.get(FILL_VALUE_ATTRIBUTE) instanceof Number number
        ? number.doubleValue()
        : Double.NaN;
  }
}

package io.kelvin.ingest.source;

import io.kelvin.format.PackedType;
import java.util.List;

/**
 * A numeric array in a NetCDF or HDF5 file.
 *
 * @param path its absolute path, such as {@code /PRODUCT/latitude}
 */
public record SourceVariable(
    String path,
    PackedType type,
    List<Dimension> dimensions,
    Attributes attributes,
    ArrayStorage storage) {

  public String getName() {
    return path.substring(path.lastIndexOf('/') + 1);
  }

  /** Returns the path of the variable's group, with a trailing slash. */
  public String getGroupPath() {
    return path.substring(0, path.lastIndexOf('/') + 1);
  }

  public String getUnits() {
    return attributes.getText("units", "Units", "UNITS", "unit", "Unit");
  }

  public long[] getShape() {
    long[] shape = new long[dimensions.size()];
    for (int axis = 0; axis < shape.length; axis++) {
      shape[axis] = dimensions.get(axis).length();
    }
    return shape;
  }

  public long getElementCount() {
    return NumericArray.countElements(getShape());
  }

  /** Returns the number of groups below the root that contain both this and {@code other}. */
  public int countSharedGroups(SourceVariable other) {
    int slashCount = 0;
    int length = Math.min(path.length(), other.path.length());
    for (int index = 1; index < length && path.charAt(index) == other.path.charAt(index); index++) {
      slashCount += path.charAt(index) == '/' ? 1 : 0;
    }
    return slashCount;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof SourceVariable variable && path.equals(variable.path);
  }

  @Override
  public int hashCode() {
    return path.hashCode();
  }

  @Override
  public String toString() {
    return path;
  }
}

package io.kelvin.ingest.cf;

import io.kelvin.ingest.source.Failures;
import java.util.Arrays;
import java.util.Optional;

/**
 * The rotation or shear in a grid mapping's attribute GeoTransform. GDAL writes the axes x and y of
 * such a raster as if the terms {@code xPerRow} and {@code yPerColumn} were 0. So each axis value
 * gives a column or row of the original raster, also after a subset or a reversal.
 */
record GridRotation(
    String mappingPath,
    double xOrigin,
    double xPerColumn,
    double xPerRow,
    double yOrigin,
    double yPerColumn,
    double yPerRow) {
  private static final double MAX_CENTER_ERROR_PIXELS = 0.01;

  /** Returns nothing if {@code mapping} has no GeoTransform, or one along the axes. */
  static Optional<GridRotation> find(GridMapping mapping) {
    NumericAttribute attribute = NumericAttribute.find(mapping.attributes(), "GeoTransform");
    if (attribute == null || attribute.numbers().size() != 6) {
      return Optional.empty();
    }
    double[] terms = attribute.numbers().stream().mapToDouble(Number::doubleValue).toArray();
    // Some producers list the terms of an unrotated grid in another order, as a world file does.
    boolean isReordered = (terms[1] == 0) != (terms[5] == 0);
    return isReordered || (terms[2] == 0 && terms[4] == 0)
        ? Optional.empty()
        : Optional.of(
            new GridRotation(
                mapping.path(), terms[0], terms[1], terms[2], terms[3], terms[4], terms[5]));
  }

  double rotateX(double x, double y) {
    return x + getRow(y) * xPerRow;
  }

  double rotateY(double x, double y) {
    return y + getColumn(x) * yPerColumn;
  }

  /** Returns whether no position moves by more than {@code tolerance}, in the axes' units. */
  boolean isNegligible(double[] xs, double[] ys, double tolerance) {
    return Arrays.stream(xs).allMatch(x -> Math.abs(rotateY(x, 0)) <= tolerance)
        && Arrays.stream(ys).allMatch(y -> Math.abs(rotateX(0, y)) <= tolerance);
  }

  /** Throws unless the axes are pixel centres of the raster that the transform describes. */
  void checkAxes(double[] xs, double[] ys) {
    if (!Arrays.stream(xs).map(this::getColumn).allMatch(GridRotation::isPixelCenter)
        || !Arrays.stream(ys).map(this::getRow).allMatch(GridRotation::isPixelCenter)) {
      throw Failures.createInvalid(
          "attribute GeoTransform of %s states a rotation, but the axes are not its pixel centres; remove the attribute if the axes alone locate the pixels, or give --lat and --lon"
              .formatted(mappingPath));
    }
  }

  private double getColumn(double x) {
    return (x - xOrigin) / xPerColumn;
  }

  private double getRow(double y) {
    return (y - yOrigin) / yPerRow;
  }

  private static boolean isPixelCenter(double index) {
    return Math.abs(index - Math.floor(index) - 0.5) <= MAX_CENTER_ERROR_PIXELS;
  }
}

package io.kelvin.ingest.cf;

import io.kelvin.format.Packing;

/**
 * The map {@code packed * factor + offset}.
 *
 * @param isFloat32 whether the file states both numbers in float32
 */
record Scaling(double factor, double offset, boolean isFloat32) {
  /** The relative error of a number that was printed with 6 significant digits. */
  private static final double MAX_PRINTING_ERROR = 5e-6;

  /** Printed attributes account for at most this fraction of a packed step. */
  private static final double MAX_PRINTING_ERROR_STEPS = 0.01;

  static Scaling fromPacking(Packing packing) {
    return new Scaling(packing.scale(), packing.offset(), packing.isFloat32Arithmetic());
  }

  /**
   * Returns how far from {@code unpacked} the packed value that represents it can decode, by the
   * rounding of the attributes and of the arithmetic. It applies to the limits of valid ranges and
   * of positions, and to unpacked missing values.
   */
  double getTolerance(double unpacked) {
    double magnitude = Math.abs(unpacked - offset) + Math.abs(offset);
    double printingError =
        Math.min(MAX_PRINTING_ERROR * magnitude, MAX_PRINTING_ERROR_STEPS * Math.abs(factor));
    double float32Error =
        getFloat32Error(factor) * Math.abs(packValue(unpacked))
            + getFloat32Error(offset)
            + getFloat32Error(unpacked)
            + (isFloat32 ? Math.ulp((float) magnitude) : 0);
    return Math.max(printingError, float32Error);
  }

  /** A float64 attribute can hold a widened float32. Whole numbers are exact. */
  private static double getFloat32Error(double value) {
    return (float) value == value && value != Math.rint(value) ? Math.ulp((float) value) / 2 : 0;
  }

  double packValue(double unpacked) {
    return (unpacked - offset) / factor;
  }
}

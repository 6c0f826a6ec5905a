package io.kelvin.format;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How the CF conventions turn a packed value into a decoded one: {@code packed * scale + offset},
 * unless the value is missing. NaN and infinities are always missing.
 *
 * <p>Numbers are compared by value, so those of an unsigned type are not negative; the exception is
 * that a negative {@link Long} is read as a bit pattern for {@link PackedType#UINT64}. For {@link
 * PackedType#FLOAT32}, missing values and the packed range are rounded to float32.
 *
 * @param isFloat32Arithmetic whether the multiplication and the addition each round to float32
 * @param missingValues packed values that mean missing: {@code _FillValue}, {@code missing_value}
 * @param packedRange the valid range of packed values
 * @param unpackedRange the valid range of decoded values
 * @param declaresFloat64 whether CF's packing attributes make float64 the decoded type, which
 *     matters only for float32 values that they leave unchanged
 */
public record Packing(
    double scale,
    double offset,
    boolean isFloat32Arithmetic,
    List<Number> missingValues,
    ValidRange packedRange,
    ValidRange unpackedRange,
    boolean declaresFloat64) {

  /** Every finite value decodes to itself. */
  public static final Packing IDENTITY =
      new Packing(1, 0, false, List.of(), ValidRange.UNBOUNDED, ValidRange.UNBOUNDED, false);

  /** A closed interval; a null end is unbounded. */
  public record ValidRange(@Nullable Number min, @Nullable Number max) {
    public static final ValidRange UNBOUNDED = new ValidRange(null, null);
  }

  public Packing {
    if (!Double.isFinite(isFloat32Arithmetic ? (float) scale : scale)
        || !Double.isFinite(isFloat32Arithmetic ? (float) offset : offset)) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          "scale_factor " + scale + " and add_offset " + offset + " must be finite");
    }
    missingValues = List.copyOf(missingValues);
  }

  public Packing withScaling(double scale, double offset, boolean isFloat32Arithmetic) {
    return new Packing(
        scale,
        offset,
        isFloat32Arithmetic,
        missingValues,
        packedRange,
        unpackedRange,
        declaresFloat64);
  }

  public Packing withDeclaredFloat64() {
    return new Packing(
        scale, offset, isFloat32Arithmetic, missingValues, packedRange, unpackedRange, true);
  }

  public Packing withMissingValues(Number... values) {
    return new Packing(
        scale,
        offset,
        isFloat32Arithmetic,
        List.of(values),
        packedRange,
        unpackedRange,
        declaresFloat64);
  }

  public Packing withPackedRange(@Nullable Number min, @Nullable Number max) {
    return new Packing(
        scale,
        offset,
        isFloat32Arithmetic,
        missingValues,
        new ValidRange(min, max),
        unpackedRange,
        declaresFloat64);
  }

  public Packing withUnpackedRange(@Nullable Number min, @Nullable Number max) {
    return new Packing(
        scale,
        offset,
        isFloat32Arithmetic,
        missingValues,
        packedRange,
        new ValidRange(min, max),
        declaresFloat64);
  }
}

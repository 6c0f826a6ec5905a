package io.kelvin.ingest.cf;

import io.kelvin.format.PackedType;
import io.kelvin.ingest.source.Attributes;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the attributes that declare missing values, and the packed values that they mean. */
final class MissingValues {
  /** The normalized names that have this meaning also as attributes of a whole file. */
  private static final List<String> FILE_NAMES =
      List.of("fillvalue", "missingvalue", "nodata", "nodatavalue");

  private static final List<String> VARIABLE_NAMES =
      Stream.concat(
              FILE_NAMES.stream(),
              Stream.of(
                  "fill",
                  "missingvalues",
                  "missingdata",
                  "missingdatavalue",
                  "missvalue",
                  "fmissingvalue",
                  "codemissingvalue",
                  "nodatavals",
                  "badvalue",
                  "badvaluescaled",
                  "invalidvalue",
                  "errorvalue",
                  "errordn",
                  "undef"))
          .toList();

  private MissingValues() {}

  /** Returns NetCDF's value for unwritten elements of a variable without a fill value. */
  static Number getDefaultFillValue(PackedType type) {
    return switch (type) {
      case INT8 -> -127L;
      case UINT8 -> 255L;
      case INT16 -> -32_767L;
      case UINT16 -> 65_535L;
      case INT32 -> -2_147_483_647L;
      case UINT32 -> 4_294_967_295L;
      case INT64 -> Long.MIN_VALUE + 2;
      case UINT64 -> -2L;
      case FLOAT32, FLOAT64 -> 0x1.ep122;
    };
  }

  static List<NumericAttribute> findInVariable(Attributes attributes) {
    return NumericAttribute.findAllAnnotated(attributes, VARIABLE_NAMES);
  }

  static List<NumericAttribute> findInFile(Attributes attributes) {
    return NumericAttribute.findAllAnnotated(attributes, FILE_NAMES);
  }

  /**
   * Returns the {@code flag_values} that are codes among the values of a quantity, as 251 for land
   * is in a sea-ice fraction: those outside 0 to 100, if the variable is scaled or a percentage and
   * has no flag in between.
   */
  static List<Number> findFlagCodes(
      Attributes attributes, PackedType storedType, PackedType type, @Nullable Scaling scaling) {
    NumericAttribute flags = NumericAttribute.find(attributes, "flag_values");
    if (flags == null || attributes.contains("flag_masks")) {
      return List.of();
    }
    boolean isScaled = scaling != null && scaling.factor() != 1;
    boolean isPercentage = attributes.getText("units").matches("(?i)%|percent(age)?");
    List<Number> values = toPackedValues(flags, storedType, type, null);
    boolean hasClasses =
        values.stream().anyMatch(flag -> flag.doubleValue() > 0 && flag.doubleValue() < 100);
    return (isScaled || isPercentage) && !hasClasses
        ? values.stream()
            .filter(flag -> flag.doubleValue() < 0 || flag.doubleValue() > 100)
            .toList()
        : List.of();
  }

  /** Returns the values of {@code type} that a writer can store for {@code missingValue}. */
  static Stream<Number> streamRoundings(Number missingValue, PackedType type) {
    double value = missingValue.doubleValue();
    if (type == PackedType.FLOAT64 && (float) value != value && (float) value != 0) {
      // The data may have been widened from float32.
      return Stream.of(missingValue, (double) (float) value);
    }
    // The extreme float32 values are common nodata values, and are often printed with 6 digits.
    return type == PackedType.FLOAT32 && Math.abs(Math.abs(value) / Float.MAX_VALUE - 1) < 2e-6
        ? Stream.of(missingValue, Math.copySign(Float.MAX_VALUE, value))
        : Stream.of(missingValue);
  }

  /** Converts an attribute of a variable that is stored as {@code storedType} to {@code type}. */
  static List<Number> toPackedValues(
      NumericAttribute attribute,
      PackedType storedType,
      PackedType type,
      @Nullable Scaling scaling) {
    List<Number> values = new ArrayList<>();
    for (Number number : attribute.numbers()) {
      double value = IntegerTypes.toDouble(number, attribute.type());
      values.add(
          isBitPattern(value, attribute.type(), storedType)
              ? IntegerTypes.reinterpretBits(number, type)
              : IntegerTypes.convertValue(number, attribute.type(), type));
      if (type == PackedType.FLOAT64 && attribute.type() == PackedType.FLOAT32) {
        // The data may hold the decimal number, such as -9999.9, that the attribute rounds.
        values.add(Double.valueOf(Float.toString(number.floatValue())));
      } else if (scaling != null
          && !type.isFloatingPoint()
          && attribute.type().isFloatingPoint()
          && !IntegerTypes.canRepresent(storedType, value)
          && !IntegerTypes.canRepresent(type, value)) {
        // No packed value equals this one, so it is in unpacked units.
        double packed = scaling.packValue(value);
        if (Math.abs((packed - Math.rint(packed)) * scaling.factor())
            <= scaling.getTolerance(value)) {
          values.add(Math.rint(packed));
        }
      }
    }
    return values;
  }

  /** Returns whether {@code value} gives the bits of an element, in either signedness. */
  private static boolean isBitPattern(
      double value, PackedType attributeType, PackedType storedType) {
    return !storedType.isFloatingPoint()
        && !attributeType.isFloatingPoint()
        && (attributeType.getByteCount() == storedType.getByteCount()
            || IntegerTypes.canRepresent(storedType, value)
            || (storedType == PackedType.INT8
                && IntegerTypes.canRepresent(PackedType.UINT8, value)));
  }
}

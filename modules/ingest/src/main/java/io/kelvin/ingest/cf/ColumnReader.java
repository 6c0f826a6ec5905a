package io.kelvin.ingest.cf;

import io.kelvin.core.KelvinException;
import io.kelvin.format.PackedColumn;
import io.kelvin.format.PackedType;
import io.kelvin.format.Packing;
import io.kelvin.format.Strides;
import io.kelvin.format.TileData;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.NumericArray;
import io.kelvin.ingest.source.Overrides;
import io.kelvin.ingest.source.SourceVariable;
import io.kelvin.ingest.source.UnwrittenElements;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads all values of one variable, with their packing.
 *
 * @param packings one for the whole variable, or one for each of its components
 * @param isUnsignedImplied whether only the file's valid range makes the values unsigned
 * @param rangeOrigin decides how the valid range is checked against the values
 * @param validDefaultFill NetCDF's default fill value, if it is declared to be a valid value. It is
 *     among the missing values of {@code packings}, from which {@link #read} removes it
 */
record ColumnReader(
    SourceVariable variable,
    PackedType type,
    List<Packing> packings,
    boolean isUnsignedImplied,
    RangeOrigin rangeOrigin,
    @Nullable Number validDefaultFill) {
  enum RangeOrigin {
    USER,
    COORDINATE_ATTRIBUTES,
    MEASUREMENT_ATTRIBUTES
  }

  private static final Set<Long> COMMON_INT16_FILL_VALUES =
      Set.of(-999L, -9999L, -32_767L, -32_768L);

  static ColumnReader create(SourceVariable variable, Overrides overrides, boolean isCoordinate) {
    return create(variable, 1, FileConventions.NONE, overrides, isCoordinate);
  }

  /** Checks everything that metadata can tell about whether {@code variable} is readable. */
  static ColumnReader create(
      SourceVariable variable,
      long componentCount,
      FileConventions conventions,
      Overrides overrides,
      boolean isCoordinate) {
    if (variable.storage().isDecoded()) {
      return new ColumnReader(
          variable, variable.type(), List.of(Packing.IDENTITY), false, RangeOrigin.USER, null);
    }
    try {
      variable.storage().checkSupported();
      PackingAttributes attributes =
          new PackingAttributes(
              variable.path(), variable.type(), variable.attributes(), conventions);
      List<Packing> packings =
          attributes.createPackings(
              getContainerFillValues(variable, attributes.getType()), overrides, isCoordinate);
      if (packings.size() > 1 && packings.size() != componentCount) {
        throw Failures.createInvalid(
            "it has %d scales or offsets for %d components; give --scale %s=FACTOR:OFFSET"
                .formatted(packings.size(), componentCount, variable));
      }
      boolean isRangeStated = overrides.findValidRange(variable.path(), isCoordinate) != null;
      return new ColumnReader(
          variable,
          attributes.getType(),
          packings,
          attributes.isUnsignedImplied() && packings.size() == 1 && !isRangeStated,
          isRangeStated
              ? RangeOrigin.USER
              : isCoordinate
                  ? RangeOrigin.COORDINATE_ATTRIBUTES
                  : RangeOrigin.MEASUREMENT_ATTRIBUTES,
          findValidDefaultFill(variable, attributes, overrides, isCoordinate));
    } catch (KelvinException e) {
      throw Failures.addContext(
          "variable " + variable + (isCoordinate ? "" : " (--variables can leave it out)"), e);
    }
  }

  private static List<Number> getContainerFillValues(SourceVariable variable, PackedType type) {
    List<Number> values = new ArrayList<>();
    // NumPy's "not a time" is the least int64, which xarray stores without a fill value.
    if (variable.type() == PackedType.INT64
        && TimeUnits.parseDuration(variable.getUnits().replaceFirst("(?i)\\s+since\\s.*", ""))
            .isPresent()) {
      values.add(Long.MIN_VALUE);
    }
    if (!variable.attributes().contains("_FillValue")) {
      Number defaultValue = MissingValues.getDefaultFillValue(variable.type());
      if (type.getByteCount() > 1
          && type == variable.type()
          && !variable.attributes().contains("_Unsigned")
          && !hasFlagInSignBit(variable)) {
        values.add(defaultValue);
      }
      // A plain HDF5 writer declares its fill value on the dataset. Zero is HDF5's default.
      Number declared = variable.storage().getContainerFillValue();
      if (declared != null && declared.doubleValue() != 0 && !declared.equals(defaultValue)) {
        values.add(declared);
      }
    }
    return values;
  }

  /**
   * Returns NetCDF's default fill value if {@code variable} is a plain HDF5 dataset that does not
   * declare it as missing, and whose valid range includes it; otherwise null. A limit that is open
   * or beyond the type only disables a range, and so declares nothing.
   */
  private static @Nullable Number findValidDefaultFill(
      SourceVariable variable,
      PackingAttributes attributes,
      Overrides overrides,
      boolean isCoordinate) {
    PackedType type = variable.type();
    Number fill = MissingValues.getDefaultFillValue(type);
    if (!variable.storage().isPlainHdf5()
        || type.isFloatingPoint()
        || type.getByteCount() == Long.BYTES
        || !getContainerFillValues(variable, attributes.getType()).contains(fill)
        || fill.equals(variable.storage().getContainerFillValue())) {
      return null;
    }
    boolean isUnsigned = IntegerTypes.isUnsigned(type);
    for (Packing packing : attributes.createPackings(List.of(), overrides, isCoordinate)) {
      Number limit = isUnsigned ? packing.packedRange().max() : packing.packedRange().min();
      if (limit == null
          || !IntegerTypes.canRepresent(type, limit.doubleValue())
          || (isUnsigned
              ? limit.longValue() < fill.longValue()
              : limit.longValue() > fill.longValue())
          || hasMissingValue(packing, fill)) {
        return null;
      }
    }
    return fill;
  }

  private static boolean hasMissingValue(Packing packing, Number value) {
    return packing.missingValues().stream()
        .anyMatch(missingValue -> missingValue.doubleValue() == value.doubleValue());
  }

  private static Packing removeMissingValue(Packing packing, Number value) {
    return packing.withMissingValues(
        packing.missingValues().stream()
            .filter(missingValue -> missingValue.doubleValue() != value.doubleValue())
            .toArray(Number[]::new));
  }

  private static boolean hasWrittenValue(NumericArray array, BitSet unwritten, Number value) {
    return IntStream.range(0, array.getLength())
        .anyMatch(index -> !unwritten.get(index) && array.getNumber(index).equals(value));
  }

  /** In such a variable the default fill value, the first and last bit, is an ordinary value. */
  private static boolean hasFlagInSignBit(SourceVariable variable) {
    int byteCount = variable.type().getByteCount();
    return variable.attributes().contains("flag_masks")
        && variable.type() == NumericArray.getIntegerType(byteCount, true)
        && variable.attributes().getText("flag_meanings").split("\\s+").length == 8 * byteCount;
  }

  /** Returns {@code whole}, the result of {@link #read}, with the packing of {@code component}. */
  PackedColumn selectPacking(PackedColumn whole, int component) {
    if (packings.size() == 1) {
      return whole;
    }
    Packing packing = RangeUnits.addTolerance(packings.get(component));
    return whole.withPacking(
        validDefaultFill == null || hasMissingValue(whole.packing(), validDefaultFill)
            ? packing
            : removeMissingValue(packing, validDefaultFill));
  }

  /** Returns the reader whose decoded values are {@code factor} times those of this one. */
  ColumnReader multiplyValues(double factor) {
    if (factor == 1) {
      return this;
    }
    Packing packing = packings.getFirst();
    Number min = packing.unpackedRange().min();
    Number max = packing.unpackedRange().max();
    Packing multiplied =
        packing
            .withScaling(packing.scale() * factor, packing.offset() * factor, false)
            .withUnpackedRange(
                min == null ? null : min.doubleValue() * factor,
                max == null ? null : max.doubleValue() * factor);
    return new ColumnReader(
        variable, type, List.of(multiplied), isUnsignedImplied, rangeOrigin, validDefaultFill);
  }

  String getUnits() {
    String units = variable.getUnits();
    return units.substring(0, Math.min(units.length(), TileData.MAX_TEXT_LENGTH));
  }

  double getByteCount() {
    return (double) variable.getElementCount() * type.getByteCount();
  }

  PackedColumn read() {
    try {
      NumericArray array = NumericArray.allocate(type, variable.getElementCount());
      BitSet unwritten = variable.storage().read(array, variable.getShape());
      Packing packing =
          RangeUnits.addTolerance(RangeUnits.resolveUnits(packings.getFirst(), array, unwritten));
      // A variable without that value keeps its packing, and so its tile keeps its content hash.
      if (validDefaultFill != null && hasWrittenValue(array, unwritten, validDefaultFill)) {
        packing = removeMissingValue(packing, validDefaultFill);
      }
      PackedColumn column =
          new PackedColumn(
              variable.getName(), getUnits(), type, array.values(), Strides.PER_TILE, packing);
      Number defaultFill = MissingValues.getDefaultFillValue(variable.type());
      if (!unwritten.isEmpty() && defaultFill.equals(variable.storage().getContainerFillValue())) {
        checkDefaultFillValue(array, unwritten, packing, defaultFill);
      }
      PackedColumn marked =
          UnwrittenElements.markMissing(
              isUnsignedImplied ? resolveSignedness(column) : column, unwritten);
      if (rangeOrigin == RangeOrigin.MEASUREMENT_ATTRIBUTES && packings.size() == 1) {
        StaleRanges.checkMeasurement(variable, marked);
      }
      return rangeOrigin == RangeOrigin.COORDINATE_ATTRIBUTES
          ? StaleRanges.resolveCoordinate(variable, marked)
          : marked;
    } catch (KelvinException e) {
      throw Failures.addContext("variable " + variable, e);
    }
  }

  /**
   * NetCDF pads the partly written chunks of a partly written variable with {@code defaultFill},
   * which is an ordinary value in a byte or _Unsigned variable. Throws unless {@code packing} tells
   * which it is.
   */
  private void checkDefaultFillValue(
      NumericArray array, BitSet unwritten, Packing packing, Number defaultFill) {
    Number fill =
        type == variable.type() ? defaultFill : IntegerTypes.reinterpretBits(defaultFill, type);
    if (type.isFloatingPoint()
        || !packing.packedRange().equals(Packing.ValidRange.UNBOUNDED)
        || !packing.unpackedRange().equals(Packing.ValidRange.UNBOUNDED)
        || hasMissingValue(packing, fill)) {
      return;
    }
    if (hasWrittenValue(array, unwritten, fill)) {
      throw Failures.createInvalid(
          "it is partly written, so its value %s may be NetCDF's padding; give --fill %s=%s if it is, or else --valid-range %s=MIN:MAX"
              .formatted(fill, variable, fill, variable));
    }
  }

  /**
   * Returns {@code column} in its stored, signed type unless a negative value is valid as an
   * unsigned one. Throws if such a value is a common fill value.
   */
  private PackedColumn resolveSignedness(PackedColumn column) {
    double[] unsignedValues = column.decodeValues();
    NumericArray stored = new NumericArray(variable.type(), column.values());
    boolean needsUnsigned = false;
    for (int index = 0; index < unsignedValues.length; index++) {
      long value = stored.getNumber(index).longValue();
      if (value < 0 && !Double.isNaN(unsignedValues[index])) {
        if (COMMON_INT16_FILL_VALUES.contains(value)) {
          throw Failures.createInvalid(
              "its valid range implies unsigned values, but %d may be a fill value; give --fill %s=%d if it is, or else --valid-range %s=MIN:MAX"
                  .formatted(value, variable, value, variable));
        }
        needsUnsigned = true;
      }
    }
    if (needsUnsigned) {
      return column;
    }
    Packing packing = column.packing();
    Number[] missingValues =
        packing.missingValues().stream()
            .map(
                value ->
                    IntegerTypes.canRepresent(type, value.doubleValue())
                        ? IntegerTypes.reinterpretBits(value, variable.type())
                        : value)
            .toArray(Number[]::new);
    return new PackedColumn(
        column.name(),
        column.units(),
        variable.type(),
        column.values(),
        column.strides(),
        packing.withMissingValues(missingValues));
  }
}

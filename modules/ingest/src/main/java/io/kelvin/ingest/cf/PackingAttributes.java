package io.kelvin.ingest.cf;

import io.kelvin.format.PackedType;
import io.kelvin.format.Packing;
import io.kelvin.ingest.IngestOptions;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.NumericArray;
import io.kelvin.ingest.source.Overrides;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Combines a variable's signedness, scaling, missing values and valid range with the overrides. */
public final class PackingAttributes {
  private static final List<String> SIGNEDNESS_NAMES =
      List.of("unsigned", "signedness", "signtype");

  /** A file's missing value applies to coordinates below this only, since 0 or -99 may be one. */
  private static final double MIN_COORDINATE = -360;

  private final String path;
  private final PackedType storedType;
  private final Attributes attributes;
  private final FileConventions conventions;
  private final RangeAttributes ranges;
  private final PackedType type;

  public PackingAttributes(
      String path, PackedType storedType, Attributes attributes, FileConventions conventions) {
    this.path = path;
    this.storedType = storedType;
    this.attributes = attributes;
    this.conventions = conventions;
    ranges = new RangeAttributes(attributes);
    type = storedType.isFloatingPoint() ? storedType : findIntegerType();
  }

  /** Returns the type of the packed values, with the signedness that the attributes give. */
  public PackedType getType() {
    return type;
  }

  /** Returns whether only the valid range makes the values unsigned. */
  boolean isUnsignedImplied() {
    return type != storedType && NumericAttribute.findNames(attributes, SIGNEDNESS_NAMES).isEmpty();
  }

  /**
   * Returns one packing for the whole variable, or one for each of its components.
   *
   * @param containerFillValues stored values that the file format itself defines as missing
   */
  public List<Packing> createPackings(
      List<Number> containerFillValues, Overrides overrides, boolean isCoordinate) {
    IngestOptions.Scale scale = overrides.findScale(path, isCoordinate);
    List<Scaling> scalings =
        scale == null
            ? new ScalingAttributes(path, type, attributes, conventions).createScalings()
            : List.of(new Scaling(scale.factor(), scale.offset(), false));
    if (scalings.isEmpty()) {
      return List.of(createPacking(null, containerFillValues, overrides, isCoordinate));
    }
    return scalings.stream()
        .map(scaling -> createPacking(scaling, containerFillValues, overrides, isCoordinate))
        .toList();
  }

  private Packing createPacking(
      @Nullable Scaling scaling,
      List<Number> containerFillValues,
      Overrides overrides,
      boolean isCoordinate) {
    List<Number> missingValues = findMissingValues(scaling, isCoordinate);
    for (Number value : containerFillValues) {
      missingValues.add(type == storedType ? value : IntegerTypes.reinterpretBits(value, type));
    }
    for (double value : overrides.getFillValues(path, isCoordinate)) {
      // Tools such as ncdump show the values of an _Unsigned variable in its signed storage type.
      boolean isStoredValue =
          type != storedType
              && IntegerTypes.canRepresent(storedType, value)
              && !IntegerTypes.canRepresent(type, value);
      missingValues.add(
          isStoredValue ? IntegerTypes.reinterpretBits((long) value, type) : Double.valueOf(value));
    }
    if (!isCoordinate && ranges.isEmpty() && overrides.findValidRange(path, false) == null) {
      missingValues.addAll(MissingValues.findFlagCodes(attributes, storedType, type, scaling));
    }
    Packing packing =
        Packing.IDENTITY.withMissingValues(
            missingValues.stream()
                .flatMap(value -> MissingValues.streamRoundings(value, type))
                .filter(value -> Double.isFinite(value.doubleValue()))
                .distinct()
                .toArray(Number[]::new));
    if (scaling != null) {
      packing =
          packing.withScaling(
              scaling.factor(),
              scaling.offset(),
              scaling.isFloat32() && type.allowsFloat32Arithmetic());
      // Other conventions state a factor of 1 for values that are not packed.
      if (!scaling.isFloat32()
          && overrides.findScale(path, isCoordinate) == null
          && (attributes.contains("scale_factor") || attributes.contains("add_offset"))) {
        packing = packing.withDeclaredFloat64();
      }
    }
    IngestOptions.ValidRange range = overrides.findValidRange(path, isCoordinate);
    return range == null
        ? ranges.addRanges(packing, path, type, scaling)
        : packing.withPackedRange(
            Double.isFinite(range.min()) ? range.min() : null,
            Double.isFinite(range.max()) ? range.max() : null);
  }

  private List<Number> findMissingValues(@Nullable Scaling scaling, boolean isCoordinate) {
    List<Number> values = new ArrayList<>();
    for (NumericAttribute attribute : MissingValues.findInVariable(attributes)) {
      values.addAll(MissingValues.toPackedValues(attribute, storedType, type, scaling));
    }
    if (values.isEmpty()) {
      for (NumericAttribute attribute : conventions.missingValues) {
        if (!isCoordinate || attribute.getValue(0) < MIN_COORDINATE) {
          values.addAll(MissingValues.toPackedValues(attribute, storedType, type, null));
        }
      }
    }
    return values;
  }

  private PackedType findIntegerType() {
    for (String name : NumericAttribute.findNames(attributes, SIGNEDNESS_NAMES)) {
      NumericArray numbers = attributes.getNumbers(name);
      String text = numbers == null ? attributes.getText(name) : numbers.getNumber(0).toString();
      switch (text.toLowerCase(Locale.ROOT)) {
        case "true", "yes", "1", "unsigned" -> {
          return IntegerTypes.toUnsigned(storedType);
        }
        case "false", "no", "0", "signed" -> {
          return IntegerTypes.toSigned(storedType);
        }
        default -> {}
      }
    }
    return ranges.impliesUnsigned(storedType) ? IntegerTypes.toUnsigned(storedType) : storedType;
  }
}

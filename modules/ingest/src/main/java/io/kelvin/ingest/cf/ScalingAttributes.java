package io.kelvin.ingest.cf;

import io.kelvin.core.KelvinException;
import io.kelvin.format.PackedType;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Failures;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds a variable's scale and offset, and the equation in which its producer uses them. */
final class ScalingAttributes {
  private static final List<String> SCALE_NAMES =
      List.of("scalefactor", "slope", "scalingfactor", "scale", "scales", "gain");
  private static final List<String> OFFSET_NAMES =
      List.of("addoffset", "intercept", "scalingoffset", "offset", "offsets");

  /** The names that mean an offset of the values even without a scale beside them. */
  private static final List<String> STANDALONE_OFFSET_NAMES = List.of("addoffset", "scalingoffset");

  private static final Pattern CF_EQUATION =
      Pattern.compile("\\*\\s*scale_factor\\s*\\+\\s*add_offset");

  /** A smaller share of the packed type's span would be pointless as HDF4's offset. */
  private static final double MIN_PACKED_OFFSET_SHARE = 0.01;

  private final String path;
  private final PackedType type;
  private final Attributes attributes;
  private final boolean isFromHdf4;
  private final boolean declaresCf;
  private final @Nullable NumericAttribute scale;
  private final @Nullable NumericAttribute offset;

  ScalingAttributes(
      String path, PackedType type, Attributes attributes, FileConventions conventions) {
    declaresCf = conventions.declaresCf;
    this.path = path;
    this.type = type;
    this.attributes = attributes;
    isFromHdf4 =
        conventions.isFromHdf4
            || attributes.contains("calibrated_nt")
            || attributes.contains("scale_factor_err");
    boolean hasCfScale = attributes.contains("scale_factor");
    boolean holdsCodes = attributes.contains("flag_values") || attributes.contains("flag_masks");
    scale = hasCfScale ? getRequired("scale_factor") : holdsCodes ? null : findFirst(SCALE_NAMES);
    offset =
        attributes.contains("add_offset")
            ? getRequired("add_offset")
            : findFirst(hasCfScale || scale == null ? STANDALONE_OFFSET_NAMES : OFFSET_NAMES);
  }

  /** Returns no scaling, one for the whole variable, or one for each of its components. */
  List<Scaling> createScalings() {
    if (scale == null && offset == null) {
      return List.of();
    }
    int scaleCount = scale == null ? 1 : scale.getComponentCount();
    int offsetCount = offset == null ? 1 : offset.getComponentCount();
    if (scaleCount != offsetCount && Math.min(scaleCount, offsetCount) > 1) {
      throw Failures.createInvalid(
          "it has %d scales but %d offsets; give --scale %s=FACTOR:OFFSET"
              .formatted(scaleCount, offsetCount, path));
    }
    return IntStream.range(0, Math.max(scaleCount, offsetCount))
        .mapToObj(this::createScaling)
        .toList();
  }

  private Scaling createScaling(int component) {
    double factor = scale == null ? 1 : scale.getValue(component);
    double addend = offset == null ? 0 : offset.getValue(component);
    boolean isFloat32 =
        Stream.of(scale, offset)
            .allMatch(attribute -> attribute == null || attribute.type() == PackedType.FLOAT32);
    String scaleName = scale == null ? "scale_factor" : scale.name();
    Scaling stated = new Scaling(factor, addend, isFloat32);
    if (scaleName.equals("scale_factor")) {
      return isFromHdf4 ? resolveHdf4Equation(stated) : stated;
    }
    if (attributes.getText("Scaling", "scaling").toLowerCase(Locale.ROOT).startsWith("log")) {
      throw Failures.createInvalid(
          "its scaling is logarithmic; give %s to ingest the logarithm"
              .formatted(formatFlag(stated)));
    }
    // Producers write a factor of 0 for a variable that is not scaled.
    return resolveOtherEquation(
        scaleName, factor == 0 ? new Scaling(1, addend, isFloat32) : stated);
  }

  private Scaling resolveOtherEquation(String scaleName, Scaling stated) {
    String normalizedName = NumericAttribute.normalizeName(scaleName);
    if (normalizedName.equals("scalefactor")) {
      return stated;
    }
    // The Land Surface Analysis SAF divides by this attribute.
    Scaling scaling = scaleName.equals("SCALING_FACTOR") ? invertFactor(stated) : stated;
    if (type.isFloatingPoint() && (stated.factor() != 1 || stated.offset() != 0)) {
      throw createAmbiguity(
          "its values are floating-point, so attribute " + scaleName + " may be applied already",
          scaling,
          new Scaling(1, 0, false));
    }
    if (!normalizedName.equals("slope")) {
      checkFactorIsMultiplier(scaleName, scaling);
    }
    if (normalizedName.matches("scales?|gain")
        && scaling.factor() != 1
        && (declaresCf || (offset == null && scaling.factor() > 1))) {
      throw createAmbiguity(
          "attribute " + scaleName + " may describe a map or an instrument instead of the packing",
          scaling,
          new Scaling(1, 0, false));
    }
    return scaling;
  }

  /**
   * HDF4 defines {@code scale_factor * (packed - add_offset)}, but some of its products and some
   * converters use CF's equation under the same attributes.
   */
  private Scaling resolveHdf4Equation(Scaling stated) {
    checkFactorIsMultiplier("scale_factor", stated);
    boolean statesCfEquation =
        attributes.values().values().stream()
            .anyMatch(value -> value instanceof String text && CF_EQUATION.matcher(text).find());
    // HDF4's offset is in packed units: less than one step, or 0 K above packed 0, is implausible.
    if (statesCfEquation
        || Math.abs(stated.offset()) < 1
        || (stated.offset() > 0 && attributes.getText("units").matches("K|(?i:kelvins?)"))) {
      return stated;
    }
    Scaling subtracting = new Scaling(stated.factor(), -stated.factor() * stated.offset(), false);
    double packedSpan = IntegerTypes.getMaxValue(IntegerTypes.toUnsigned(type));
    // A converter's offset, factor * packed offset, cannot exceed the span of the scaled values.
    if (-stated.offset() > Math.abs(stated.factor()) * packedSpan) {
      // That of negative values that a tool has packed again can. It is their midpoint, which
      // is usually far smaller than a packed offset, and the factor is fitted to their extremes.
      boolean isPackedOffset =
          -stated.offset() >= MIN_PACKED_OFFSET_SHARE * Math.min(packedSpan, 65535);
      boolean isFittedFactor = !RangeAttributes.isRound(stated.factor());
      if (isPackedOffset != isFittedFactor) {
        return isPackedOffset ? subtracting : stated;
      }
    }
    throw createAmbiguity(
        "it comes from HDF4, where add_offset may be subtracted before scaling or added after it",
        subtracting,
        stated);
  }

  /** MODIS has 10000 as a divisor in its vegetation indices, and as a multiplier in its fluxes. */
  private void checkFactorIsMultiplier(String scaleName, Scaling scaling) {
    double exponent = Math.log10(scaling.factor());
    if (exponent >= 1 && exponent == Math.rint(exponent)) {
      throw createAmbiguity(
          "attribute " + scaleName + " may be a divisor or a multiplier outside CF",
          invertFactor(scaling),
          scaling);
    }
  }

  private static Scaling invertFactor(Scaling scaling) {
    return new Scaling(1 / scaling.factor(), scaling.offset(), false);
  }

  private KelvinException createAmbiguity(String cause, Scaling first, Scaling second) {
    return Failures.createInvalid(
        "%s; give %s or %s".formatted(cause, formatFlag(first), formatFlag(second)));
  }

  private String formatFlag(Scaling scaling) {
    return "--scale " + path + "=" + scaling.factor() + ":" + scaling.offset();
  }

  private NumericAttribute getRequired(String name) {
    NumericAttribute attribute = NumericAttribute.find(attributes, name);
    if (attribute == null) {
      throw Failures.createInvalid(
          "attribute %s is not a number; give --scale %s=FACTOR:OFFSET".formatted(name, path));
    }
    return attribute;
  }

  private @Nullable NumericAttribute findFirst(List<String> normalizedNames) {
    return NumericAttribute.findAll(attributes, normalizedNames).stream().findFirst().orElse(null);
  }
}

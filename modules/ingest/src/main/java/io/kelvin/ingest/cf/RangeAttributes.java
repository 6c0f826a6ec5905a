package io.kelvin.ingest.cf;

import io.kelvin.format.PackedType;
import io.kelvin.format.Packing;
import io.kelvin.format.Packing.ValidRange;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Failures;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The bounds that a variable's attributes give, and the units and signedness that they are in. */
final class RangeAttributes {
  private record Bound(Number number, PackedType type) {
    double getValue() {
      return IntegerTypes.toDouble(number, type);
    }
  }

  private final List<Bound> minimums = new ArrayList<>();
  private final List<Bound> maximums = new ArrayList<>();
  private final boolean hasRangeAttribute;

  RangeAttributes(Attributes attributes) {
    hasRangeAttribute = !NumericAttribute.findNames(attributes, List.of("validrange")).isEmpty();
    // Any combination of bits is valid, and producers add bits without widening the range.
    if (!attributes.contains("flag_masks")) {
      addBounds(attributes, List.of("validrange", "validmin", "minimumvaliddn"), true);
      addBounds(attributes, List.of("validrange", "validmax", "maximumvaliddn"), false);
    }
  }

  private void addBounds(Attributes attributes, List<String> normalizedNames, boolean isMinimum) {
    for (NumericAttribute attribute :
        NumericAttribute.findAllAnnotated(attributes, normalizedNames)) {
      Number number = isMinimum ? attribute.numbers().getFirst() : attribute.numbers().getLast();
      if (Double.isFinite(number.doubleValue())) {
        // Only CF and its relatives state packed values by an integer type.
        boolean hasOpenUnits =
            NumericAttribute.find(attributes, attribute.name()) == null
                || !attribute.name().matches("valid_.*|.*_DN");
        (isMinimum ? minimums : maximums)
            .add(
                hasOpenUnits && !attribute.type().isFloatingPoint()
                    ? new Bound(number.doubleValue(), PackedType.FLOAT64)
                    : new Bound(number, attribute.type()));
      }
    }
  }

  /** Returns the type of the bounds, if there are some and all are integers. */
  Optional<PackedType> findIntegerType() {
    List<PackedType> types =
        Stream.concat(minimums.stream(), maximums.stream()).map(Bound::type).toList();
    return types.stream().anyMatch(PackedType::isFloatingPoint)
        ? Optional.empty()
        : types.stream().findFirst();
  }

  boolean isEmpty() {
    return minimums.isEmpty() && maximums.isEmpty();
  }

  /** Returns whether the range needs the unsigned form of {@code type}, as 0 to 255 or 0 to -1. */
  boolean impliesUnsigned(PackedType type) {
    if (!type.isShortInteger() || minimums.isEmpty() || maximums.isEmpty()) {
      return false;
    }
    double min = minimums.getFirst().getValue();
    double max = maximums.getFirst().getValue();
    if (min < 0 || maximums.getFirst().type.isFloatingPoint()) {
      return false;
    }
    return IntegerTypes.canRepresent(type, max)
        ? max < 0 && max != -min // 90 to -90 is a range in descending order.
        : IntegerTypes.canRepresent(IntegerTypes.toUnsigned(type), max);
  }

  /** Returns {@code packing} with the ranges of the variable at {@code path}. */
  Packing addRanges(Packing packing, String path, PackedType type, @Nullable Scaling scaling) {
    boolean hasUnpackedBounds =
        scaling != null && !type.isFloatingPoint() && !areFloatBoundsPacked(type, scaling);
    Predicate<Bound> isUnpacked = bound -> hasUnpackedBounds && bound.type.isFloatingPoint();
    boolean mayDescend = hasRangeAttribute || packing.scale() < 0;
    ValidRange packed =
        orderBounds(intersectBounds(isUnpacked.negate(), type), path, type, mayDescend);
    ValidRange unpacked = orderBounds(intersectBounds(isUnpacked, type), path, type, mayDescend);
    if (type == PackedType.FLOAT64) {
      packed =
          new ValidRange(
              widenFloat32Bound(packed.min(), minimums, -1),
              widenFloat32Bound(packed.max(), maximums, 1));
    }
    return packing
        .withPackedRange(packed.min(), packed.max())
        .withUnpackedRange(unpacked.min(), unpacked.max());
  }

  /** Admits the float64 values that round to a float32 {@code limit}, as 0.7 does. */
  private static @Nullable Number widenFloat32Bound(
      @Nullable Number limit, List<Bound> bounds, int sign) {
    return limit == null || bounds.stream().noneMatch(bound -> bound.type == PackedType.FLOAT32)
        ? limit
        : Double.valueOf(limit.doubleValue() + sign * (Math.ulp(limit.floatValue()) / 2.0));
  }

  /**
   * Returns whether the floating-point bounds are values of {@code type} that either reach its
   * limit or, as unpacked values, exceed it by a greater factor than they fall short of it as
   * packed ones.
   */
  private boolean areFloatBoundsPacked(PackedType type, Scaling scaling) {
    double magnitudeIfPacked = 0;
    double magnitudeIfUnpacked = 0;
    for (Bound bound : Stream.concat(minimums.stream(), maximums.stream()).toList()) {
      if (bound.type.isFloatingPoint()) {
        double value = bound.getValue();
        if (!IntegerTypes.canRepresent(type, value)) {
          return false;
        }
        magnitudeIfPacked = Math.max(magnitudeIfPacked, Math.abs(value));
        magnitudeIfUnpacked = Math.max(magnitudeIfUnpacked, Math.abs(scaling.packValue(value)));
      }
    }
    double capacity = IntegerTypes.getMaxValue(type) + 1;
    return magnitudeIfPacked > 0.99 * capacity
        || (magnitudeIfUnpacked / capacity > capacity / magnitudeIfPacked
            && isRound(scaling.factor()));
  }

  /**
   * Returns whether {@code factor} has at most 3 significant digits. Any other was probably fitted
   * to the data's extremes by a packing tool, which keeps the range of the unpacked variable.
   */
  static boolean isRound(double factor) {
    double digits = factor / Math.pow(10, Math.floor(Math.log10(Math.abs(factor))) - 2);
    return Math.abs(digits - Math.rint(digits)) < 1e-4;
  }

  private ValidRange intersectBounds(Predicate<Bound> filter, PackedType type) {
    List<Bound> lower = minimums.stream().filter(filter).toList();
    List<Bound> upper = maximums.stream().filter(filter).toList();
    if (lower.stream().anyMatch(bound -> isBitPattern(bound, type))
        && upper.stream()
            .anyMatch(
                bound ->
                    bound.getValue() == IntegerTypes.getMaxValue(IntegerTypes.toSigned(type)))) {
      return ValidRange.UNBOUNDED; // These are the limits of the signed storage type.
    }
    // Below a maximum that is not negative, a negative minimum means what it says.
    boolean hasBitPatterns = upper.stream().anyMatch(bound -> isBitPattern(bound, type));
    Function<Bound, Number> converter =
        bound ->
            hasBitPatterns && isBitPattern(bound, type)
                ? IntegerTypes.reinterpretBits(bound.number, type)
                : IntegerTypes.convertValue(bound.number, bound.type, type);
    Comparator<Number> order =
        Comparator.comparingDouble(number -> IntegerTypes.toDouble(number, type));
    return new ValidRange(
        lower.stream().map(converter).max(order).orElse(null),
        upper.stream().map(converter).min(order).orElse(null));
  }

  private static boolean isBitPattern(Bound bound, PackedType type) {
    return IntegerTypes.isUnsigned(type)
        && !bound.type.isFloatingPoint()
        && bound.getValue() < 0
        && IntegerTypes.canRepresent(IntegerTypes.toSigned(type), bound.getValue());
  }

  private static ValidRange orderBounds(
      ValidRange range, String path, PackedType type, boolean mayDescend) {
    if (range.min() == null || range.max() == null) {
      return range;
    }
    double min = IntegerTypes.toDouble(range.min(), type);
    double max = IntegerTypes.toDouble(range.max(), type);
    if (min == 0 && max == 0) {
      return ValidRange.UNBOUNDED; // A placeholder in products whose variables must have a range.
    } else if (min <= max) {
      return range;
    } else if (mayDescend) {
      return new ValidRange(range.max(), range.min());
    }
    throw Failures.createInvalid(
        "valid_min %s is above valid_max %s; give --valid-range %s=MIN:MAX or --valid-range %s=none"
            .formatted(range.min(), range.max(), path, path));
  }
}

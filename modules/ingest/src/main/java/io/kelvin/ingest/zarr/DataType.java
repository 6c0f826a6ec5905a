package io.kelvin.ingest.zarr;

import io.kelvin.core.Json;
import io.kelvin.format.PackedType;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.NumericArray;
import java.math.BigInteger;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A numeric type of an array.
 *
 * @param units those of NumPy's times and durations, and otherwise empty
 */
record DataType(PackedType packedType, boolean isBigEndian, String units) {
  private static final Pattern NUMPY_TYPE =
      Pattern.compile("([<>|])(?:([biu])([1248])|f([48])|([Mm])8\\[1?(\\w+)])");
  private static final Pattern NAMED_TYPE = Pattern.compile("(u|i|f)(?:int|nt|loat)(\\d\\d?)");
  private static final Map<String, String> TIME_UNITS =
      Map.of(
          "D", "days",
          "h", "hours",
          "m", "minutes",
          "s", "seconds",
          "ms", "milliseconds",
          "us", "microseconds",
          "ns", "nanoseconds");

  /** Parses a dtype of version 2, such as {@code <f4}. Returns nothing unless it is numeric. */
  static Optional<DataType> parseNumpyType(@Nullable Object dtype) {
    Matcher match = NUMPY_TYPE.matcher(String.valueOf(dtype));
    if (!match.matches()) {
      return Optional.empty();
    }
    boolean isBigEndian = match.group(1).equals(">");
    if (match.group(5) != null) {
      String epoch = match.group(5).equals("M") ? " since 1970-01-01" : "";
      return Optional.ofNullable(TIME_UNITS.get(match.group(6)))
          .map(unit -> new DataType(PackedType.INT64, isBigEndian, unit + epoch));
    }
    PackedType type =
        match.group(4) == null
            ? NumericArray.getIntegerType(
                Integer.parseInt(match.group(3)), match.group(2).equals("i"))
            : match.group(4).equals("4") ? PackedType.FLOAT32 : PackedType.FLOAT64;
    return Optional.of(new DataType(type, isBigEndian, ""));
  }

  /** Parses a data type of version 3, whose byte order is in a codec. */
  static Optional<DataType> parseExtension(ZarrExtension type) {
    Matcher match = NAMED_TYPE.matcher(type.name());
    if (match.matches()) {
      return parseNumpyType("<" + match.group(1) + Integer.parseInt(match.group(2)) / 8);
    } else if (type.name().matches("numpy\\.(datetime|timedelta)64")) {
      return parseNumpyType(
          "<%s8[%d%s]"
              .formatted(
                  type.name().contains("date") ? "M" : "m",
                  Json.getLong(type.configuration(), "scale_factor", 1),
                  Json.getString(type.configuration(), "unit")));
    }
    return type.name().equals("bool") ? parseNumpyType("|b1") : Optional.empty();
  }

  /** Zarr's libraries read an absent chunk as zeros if the fill value is null. */
  Number parseFillValue(@Nullable Object json) {
    return switch (json) {
      case null -> 0L;
      case Boolean isTrue -> isTrue ? 1L : 0L;
      case BigInteger number when !packedType.isFloatingPoint() -> number.longValue();
      case Number number -> number;
      case String text when text.matches("NaN|-?Infinity") -> Double.parseDouble(text);
      case String text when text.equals("NaT") -> Long.MIN_VALUE;
      case String text when text.matches("0x\\p{XDigit}{8}") ->
          Float.intBitsToFloat(Integer.parseUnsignedInt(text.substring(2), 16));
      case String text when text.matches("0x\\p{XDigit}{16}") ->
          Double.longBitsToDouble(Long.parseUnsignedLong(text.substring(2), 16));
      default -> throw Failures.createCorrupt("fill_value is " + Json.describe(json));
    };
  }
}

package io.kelvin.ingest.geotiff;

import io.kelvin.core.KelvinException;
import io.kelvin.format.PackedColumn;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.GdalSeries;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * The items scale_factor and add_offset of a band that GDAL does not scale. They remain both after
 * {@code gdal_translate -unscale}, which applies them, and in a mosaic or a copy of packed values.
 *
 * @param scale NaN if it differs between the sources of a mosaic; likewise {@code offset}
 * @param hasShortFillValue whether the item _FillValue indicates a packed type of at most 16 bits
 */
record ScalingItems(String bandName, double scale, double offset, boolean hasShortFillValue) {
  private static final double MAX_PACKED_MAGNITUDE = 65536;

  private static final Set<Double> SHORT_FILL_MAGNITUDES =
      Set.of(127.0, 128.0, 255.0, 32767.0, 32768.0, 65535.0);

  /** Fewer distinct unpacked values, such as only 0 and 100, can all be integers by chance. */
  private static final int MIN_DISTINCT_INTEGER_COUNT = 8;

  /** Returns nothing if the items are absent, or do not change a value. */
  static Optional<ScalingItems> find(GdalMetadata metadata, int band, String bandName) {
    Attributes file = metadata.getFileAttributes();
    String prefix = findVariableName(metadata, band) + "#";
    UnaryOperator<String> getText =
        name ->
            metadata.getItem(band, name).isEmpty()
                ? file.getText(name, prefix + name)
                : metadata.getItem(band, name);
    double scale = parseItem(getText.apply("scale_factor"), 1);
    double offset = parseItem(getText.apply("add_offset"), 0);
    boolean hasShortFillValue =
        SHORT_FILL_MAGNITUDES.contains(Math.abs(parseItem(getText.apply("_FillValue"), 0)));
    return scale == 1 && offset == 0
        ? Optional.empty()
        : Optional.of(new ScalingItems(bandName, scale, offset, hasShortFillValue));
  }

  /**
   * In a copy without band items, the items VARIABLE#NAME are those of the variable that has the
   * nodata value, or else of a packed one that is no coordinate.
   */
  private static String findVariableName(GdalMetadata metadata, int band) {
    Attributes file = metadata.getFileAttributes();
    Optional<Double> nodata = GdalMetadata.findNumber(metadata.getNodata(band));
    if (!metadata.getItem(band, "NETCDF_VARNAME").isEmpty()) {
      return "";
    }
    List<String> names =
        file.values().keySet().stream()
            .filter(name -> name.endsWith("#_FillValue"))
            .filter(name -> GdalMetadata.findNumber(file.getText(name)).equals(nodata))
            .toList();
    if (nodata.isPresent() && names.size() == 1) {
      return names.getFirst().replace("#_FillValue", "");
    }
    return file.values().keySet().stream()
        .filter(name -> name.endsWith("#scale_factor") || name.endsWith("#add_offset"))
        .map(name -> name.substring(0, name.lastIndexOf('#')))
        .filter(name -> !isCoordinate(file, name))
        .sorted()
        .findFirst()
        .orElse("");
  }

  private static boolean isCoordinate(Attributes file, String name) {
    return name.matches("(?i)(.*/)?(x|y|lat(itude)?|lon(gitude)?|time)")
        || !file.getText(name + "#axis", "NETCDF_DIM_" + name + "_DEF").isEmpty();
  }

  private static double parseItem(String text, double defaultValue) {
    return text.equals(GdalSeries.CONFLICT_VALUE)
        ? Double.NaN
        : GdalMetadata.findNumber(text).orElse(defaultValue);
  }

  /** Throws if the values of {@code column} are unlikely to be the result of unpacking. */
  void checkUnpacked(PackedColumn column) {
    double[] values = column.decodeValues();
    long fractionCount = Arrays.stream(values).filter(ScalingItems::hasFraction).count();
    boolean mayBePacked;
    if (fractionCount == 0) {
      mayBePacked = mayBePackedIntegers(values);
    } else {
      // A minority can result from interpolation with an undeclared fill value.
      long outlierCount =
          Arrays.stream(values)
              .filter(value -> hasFraction(value) && exceedsUnpackedRange(value))
              .count();
      mayBePacked = hasShortFillValue && outlierCount > fractionCount / 2;
    }
    if (mayBePacked) {
      throw createAmbiguity();
    }
  }

  private boolean mayBePackedIntegers(double[] values) {
    if (Math.abs(scale) < 1 && Arrays.stream(values).anyMatch(this::exceedsUnpackedRange)) {
      return true;
    }
    boolean isUnpackingUnlikely =
        Double.isNaN(scale + offset) || hasFraction(scale) || hasFraction(offset);
    return isUnpackingUnlikely
        && Arrays.stream(values)
                // A large float32 is an integer regardless of its origin.
                .filter(value -> Math.abs(value) <= MAX_PACKED_MAGNITUDE)
                .distinct()
                .limit(MIN_DISTINCT_INTEGER_COUNT)
                .count()
            == MIN_DISTINCT_INTEGER_COUNT;
  }

  private boolean exceedsUnpackedRange(double value) {
    return Double.isFinite(value) && Math.abs((value - offset) / scale) > MAX_PACKED_MAGNITUDE;
  }

  private static boolean hasFraction(double value) {
    return Double.isFinite(value) && value != Math.rint(value);
  }

  KelvinException createAmbiguity() {
    return Failures.createInvalid(
        Double.isNaN(scale + offset)
            ? "%s is a mosaic of sources that differ in scale_factor or add_offset; build it from the outputs of `gdal_translate -unscale -ot Float32`, or give --scale %<s=1 if its values are not packed"
                .formatted(bandName)
            : "%s has the metadata item scale_factor or add_offset, which GDAL keeps whether or not it has applied them; give --scale %<s=%s:%s if the values are still packed, or else --scale %1$s=1"
                .formatted(bandName, scale, offset));
  }
}

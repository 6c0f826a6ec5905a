package io.kelvin.ingest.geotiff;

import io.kelvin.ingest.cf.JulianTimes;
import io.kelvin.ingest.cf.TimeValue;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.FileTime;
import io.kelvin.ingest.source.GdalSeries;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The times of bands in the NetCDF or GRIB series that GDAL took them from.
 *
 * @param calendar replaces the calendar julian in the items
 */
record BandTimes(GdalMetadata metadata, int bandCount, @Nullable String calendar) {
  /** NetCDF's default fill values of short, int, ushort and uint, by their type codes. */
  private static final Map<String, Double> DEFAULT_FILL_VALUES =
      Map.of("3", -32767.0, "4", -2147483647.0, "8", 65535.0, "9", 4294967295.0);

  /** NumPy's NaT, which in nanoseconds since 1970 would be a time in the year 1677. */
  private static final double NOT_A_TIME = -0x1p63;

  Optional<FileTime> findTime(int band) {
    String gribSeconds = metadata.getItem(band, "GRIB_VALID_TIME").split(" ", -1)[0];
    if (!gribSeconds.isEmpty()) {
      long seconds = (long) GdalMetadata.parseNumber("GRIB_VALID_TIME", gribSeconds);
      return Optional.of(new FileTime(Instant.ofEpochSecond(seconds), "item GRIB_VALID_TIME"));
    }
    List<FileTime> times = new ArrayList<>();
    for (String key : new TreeSet<>(metadata.getFileAttributes().values().keySet())) {
      if (key.endsWith("#units")) {
        String dimension = key.substring(0, key.lastIndexOf('#'));
        findInstant(dimension, getCoordinateText(band, "NETCDF_DIM_" + dimension))
            .ifPresent(instant -> times.add(new FileTime(instant, "item NETCDF_DIM_" + dimension)));
      }
    }
    if (times.size() > 1) {
      throw Failures.createInvalid(
          "band_%d has the times %s; give --time".formatted(band + 1, times));
    }
    return times.stream().findFirst();
  }

  /** Throws if {@code band} has a missing value in the item that gives other bands {@code time}. */
  void checkNotMissing(int band, FileTime time) {
    String text = metadata.getItem(band, time.origin().substring("item ".length()));
    if (!text.isEmpty() && findTime(band).isEmpty()) {
      throw Failures.createInvalid(
          "%s of band_%d is '%.80s', which is no time; select the other bands with --variables, or give --time"
              .formatted(time.origin(), band + 1, text));
    }
  }

  /** Returns whether {@code band} has an item that states a time, valid or not. */
  boolean hasTimeItem(int band) {
    Attributes attributes = metadata.getFileAttributes();
    return !metadata.getItem(band, "GRIB_VALID_TIME").isEmpty()
        || metadata.listDimensionNames().stream()
            .filter(dimension -> attributes.getText(dimension + "#units").contains(" since "))
            .anyMatch(
                dimension ->
                    GdalMetadata.findNumber(metadata.getItem(band, "NETCDF_DIM_" + dimension))
                        .isPresent());
  }

  /** Returns the item that shows that {@code start} may precede the step of {@code band}. */
  Optional<String> findSeriesEvidence(FileTime start, int band) {
    return metadata.listDimensionNames().stream()
        .flatMap(dimension -> findSeriesEvidence(start, dimension, band).stream())
        .findFirst();
  }

  private Optional<String> findSeriesEvidence(FileTime start, String dimension, int band) {
    String units = metadata.getFileAttributes().getText(dimension + "#units");
    String item = "NETCDF_DIM_" + dimension;
    String text = metadata.getItem(band, item);
    if (text.equals(GdalSeries.CONFLICT_VALUE)
        && GdalSeries.isTimeDimension(dimension, metadata.getFileAttributes())) {
      return Optional.of(item + " differs between the sources of the mosaic");
    }
    double value = GdalMetadata.findNumber(text).orElse(0.0);
    // CDO's absolute time axis has units such as "day as %Y%m%d.%f".
    boolean isCompactDate = units.contains(" as %Y");
    boolean isUnusableTime =
        isCompactDate || (dimension.equalsIgnoreCase("time") && !units.contains(" since "));
    return isUnusableTime
            && value != 0
            && !isFillValue(dimension, value)
            && !(isCompactDate && isCompactDateOf(value, start.instant()))
        ? Optional.of(
            "%s of band_%d is '%.80s' in the unusable units '%.80s'"
                .formatted(item, band + 1, text, units))
        : Optional.empty();
  }

  /** Compares {@code value}, YYYY, YYYYMM or YYYYMMDD.FRACTION, with {@code instant}. */
  private static boolean isCompactDateOf(double value, Instant instant) {
    return instant.toString().replace("-", "").startsWith(Long.toString((long) value))
        && (value % 1 == 0
            || Math.abs(value % 1 * 86_400 - Math.floorMod(instant.getEpochSecond(), 86_400)) < 60);
  }

  /** A copy without band items may have that of its only band, or of the only step, in the file. */
  private String getCoordinateText(int band, String item) {
    if (!metadata.listDimensionNames().isEmpty()) {
      return metadata.getItem(band, item);
    }
    Attributes attributes = metadata.getFileAttributes();
    return bandCount == 1
        ? attributes.getText(item, item + "_VALUES")
        : attributes.getText(item + "_VALUES");
  }

  /** Returns nothing if {@code dimension} is no time, or the packed {@code text} is missing. */
  private Optional<Instant> findInstant(String dimension, String text) {
    Optional<Double> packed = GdalMetadata.findNumber(text);
    if (packed.isEmpty() || isFillValue(dimension, packed.get())) {
      return Optional.empty();
    }
    Map<String, Object> attributes = new HashMap<>();
    metadata
        .getFileAttributes()
        .values()
        .forEach(
            (name, value) -> {
              if (name.startsWith(dimension + "#")) {
                attributes.put(name.substring(dimension.length() + 1), value);
              }
            });
    double value =
        packed.get() * findAttribute(dimension, "scale_factor").orElse(1.0)
            + findAttribute(dimension, "add_offset").orElse(0.0);
    return new TimeValue(value)
        .findInstant(
            dimension,
            JulianTimes.applyCalendar(
                TimeValue.inheritAttributes(
                    new Attributes(attributes), metadata.getSourceAttributes()),
                calendar))
        .filter(BandTimes::hasFourDigitYear);
  }

  private boolean isFillValue(String dimension, Double packed) {
    // The definition is "{LENGTH,TYPE}".
    String definition = metadata.getFileAttributes().getText("NETCDF_DIM_" + dimension + "_DEF");
    return packed.equals(DEFAULT_FILL_VALUES.get(definition.replaceAll("^.*,|}", "")))
        || packed == NOT_A_TIME
        || GdalMetadata.FILL_ITEMS.stream()
            .anyMatch(name -> findAttribute(dimension, name).equals(Optional.of(packed)));
  }

  private Optional<Double> findAttribute(String dimension, String name) {
    return GdalMetadata.findNumber(metadata.getFileAttributes().getText(dimension + "#" + name));
  }

  private static boolean hasFourDigitYear(Instant instant) {
    int year = instant.atOffset(ZoneOffset.UTC).getYear();
    return year >= 0 && year <= 9999;
  }
}

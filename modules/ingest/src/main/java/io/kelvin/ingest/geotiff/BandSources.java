package io.kelvin.ingest.geotiff;

import io.kelvin.core.Sources;
import io.kelvin.core.Units;
import io.kelvin.ingest.source.GdalSeries;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The {@link Sources} of bands, which keep one name from denoting two levels or quantities. */
final class BandSources {
  private static final List<String> TEXT_ITEMS =
      List.of("NETCDF_VARNAME", "GRIB_ELEMENT", "GRIB_SHORT_NAME");

  /** As in a NetCDF file, a fractional coordinate may vary between files beyond these digits. */
  private static final MathContext COORDINATE_PRECISION = new MathContext(4);

  private static final Units PASCAL = Units.parse("Pa");

  private final GdalMetadata metadata;
  private final int bandCount;

  /** By band; a label is empty if no item distinguishes its band. */
  private final List<String> labels = new ArrayList<>();

  BandSources(GdalMetadata metadata, int bandCount) {
    this.metadata = metadata;
    this.bandCount = bandCount;
    List<List<String>> coordinates = new ArrayList<>();
    TEXT_ITEMS.forEach(item -> coordinates.add(listValues(item)));
    for (String dimension : metadata.listDimensionNames()) {
      if (!GdalSeries.isTimeDimension(dimension, metadata.getFileAttributes())) {
        Units units = Units.parse(metadata.getFileAttributes().getText(dimension + "#units"));
        coordinates.add(
            listValues("NETCDF_DIM_" + dimension).stream()
                .map(text -> formatCoordinate(text, units))
                .toList());
      }
    }
    coordinates.removeIf(
        values ->
            values.contains(GdalSeries.CONFLICT_VALUE)
                || values.stream().filter(value -> !value.isEmpty()).distinct().count() <= 1);
    // A level repeats for each time step, and an alpha band has no items.
    Map<String, Integer> counts = new HashMap<>();
    for (int band = 0; band < bandCount; band++) {
      int index = band;
      String label =
          coordinates.stream()
              .map(values -> values.get(index))
              .filter(value -> !value.isEmpty())
              .collect(Collectors.joining(";"));
      int count = counts.merge(label, 1, Integer::sum);
      labels.add(count == 1 || label.isEmpty() ? label : label + "#" + count);
    }
  }

  /**
   * The file's item {@code units} is in the source instead of the tile, since the tile's bytes must
   * stay those that earlier releases acknowledged.
   */
  Optional<String> findSource(int band, String name) {
    if (!labels.get(band).isEmpty()) {
      return Optional.of(Sources.addLabel("band", labels.get(band)));
    }
    String units = metadata.getFileAttributes().getText("units");
    return units.isEmpty() || !metadata.getUnits(band).isEmpty()
        ? Optional.empty()
        : Optional.of(
            Sources.addLabel(name, "units " + formatQuantity(BigDecimal.ONE, Units.parse(units))));
  }

  private List<String> listValues(String item) {
    return IntStream.range(0, bandCount).mapToObj(band -> metadata.getItem(band, item)).toList();
  }

  private static String formatCoordinate(String text, Units units) {
    double value = GdalMetadata.findNumber(text).orElse(Double.NaN);
    if (!Float.isFinite((float) value)) {
      return text;
    }
    return formatQuantity(
        value == Math.rint(value)
            ? BigDecimal.valueOf(value)
            : BigDecimal.valueOf((float) value).round(COORDINATE_PRECISION),
        units);
  }

  /** Returns a text that is independent of the prefixes and spelling of {@code units}. */
  private static String formatQuantity(BigDecimal value, Units units) {
    boolean isPressure = units.exponents().equals(PASCAL.exponents());
    double factor = isPressure ? units.factor() / PASCAL.factor() : units.factor();
    BigDecimal converted =
        Double.isFinite(factor)
            ? value.multiply(BigDecimal.valueOf(factor).round(MathContext.DECIMAL32))
            : value;
    StringBuilder text = new StringBuilder(converted.stripTrailingZeros().toPlainString());
    new TreeMap<>(isPressure ? Map.of("Pa", 1) : units.exponents())
        .forEach(
            (symbol, exponent) -> {
              if (exponent != 0) {
                text.append(' ').append(symbol).append(exponent == 1 ? "" : exponent.toString());
              }
            });
    return text.toString();
  }
}

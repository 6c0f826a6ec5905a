package io.kelvin.ingest.geotiff;

import io.kelvin.core.Sources;
import io.kelvin.core.Units;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.DetailKeys;
import io.kelvin.ingest.source.GdalSeries;
import io.kelvin.ingest.source.LabelNumbers;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The {@link Sources} of bands, which keep one name from denoting two levels or quantities. */
final class BandSources {
  private static final List<String> GRIB_ITEMS = List.of("GRIB_ELEMENT", "GRIB_SHORT_NAME");

  private static final Pattern VERTICAL_NAME =
      Pattern.compile("(?i)z|[pz]?lev(el)?|height|depth|alt(itude)?");

  private static final String CENTRAL_ITEM = "CENTRAL_WAVELENGTH_UM";

  /** Neither GDAL's default name nor the item of a mosaic of several variables is a name. */
  private static final Pattern UNNAMED_VARIABLE = Pattern.compile("|\\*|Band\\d+");

  private static final Units PASCAL = Units.parse("Pa");

  private final GdalMetadata metadata;
  private final int bandCount;

  /** By band; a label is empty if no item distinguishes its band. */
  private final List<String> labels = new ArrayList<>();

  BandSources(GdalMetadata metadata, int bandCount) {
    this.metadata = metadata;
    this.bandCount = bandCount;
    List<List<String>> coordinates = new ArrayList<>();
    addCoordinate(coordinates, listValues("NETCDF_VARNAME"), 2);
    GRIB_ITEMS.forEach(item -> addCoordinate(coordinates, listValues(item), 1));
    for (String dimension : metadata.listDimensionNames()) {
      if (!GdalSeries.isTimeDimension(dimension, metadata.getFileAttributes())) {
        Units units = Units.parse(metadata.getFileAttributes().getText(dimension + "#units"));
        // Another constant, such as an orbit number, can differ between the files of one quantity.
        addCoordinate(
            coordinates,
            listValues("NETCDF_DIM_" + dimension).stream()
                .map(text -> formatCoordinate(text, units))
                .toList(),
            isVertical(dimension, units) ? 1 : 2);
      }
    }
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

  private static void addCoordinate(
      List<List<String>> coordinates, List<String> values, int minDistinctCount) {
    if (!values.contains(GdalSeries.CONFLICT_VALUE)
        && values.stream().filter(value -> !value.isEmpty()).distinct().count()
            >= minDistinctCount) {
      coordinates.add(values);
    }
  }

  private boolean isVertical(String dimension, Units units) {
    Attributes file = metadata.getFileAttributes();
    return VERTICAL_NAME.matcher(dimension).matches()
        || units.exponents().equals(PASCAL.exponents())
        || file.getText(dimension + "#axis").equalsIgnoreCase("Z")
        || !file.getText(dimension + "#positive").isEmpty();
  }

  /**
   * The file's item {@code units} is in the source instead of the tile, since the tile's bytes must
   * stay those that earlier releases acknowledged.
   */
  Optional<String> findSource(int band, String name) {
    String label = labels.get(band);
    String source = label.isEmpty() ? name : Sources.addLabel("band", label);
    Map<String, String> details = new TreeMap<>();
    findWavelength(band).ifPresent(wavelength -> details.put(DetailKeys.WAVELENGTH, wavelength));
    String variable = metadata.getItem(band, "NETCDF_VARNAME");
    if (!UNNAMED_VARIABLE.matcher(variable).matches() && !label.startsWith(variable)) {
      details.put(DetailKeys.VARIABLE, variable);
    }
    String units = metadata.getFileAttributes().getText("units");
    if (!units.isEmpty() && metadata.getUnits(band).isEmpty()) {
      String quantity = formatQuantity(BigDecimal.ONE, Units.parse(units));
      if (label.isEmpty()) {
        source = Sources.addLabel(name, DetailKeys.UNITS + " " + quantity);
      } else {
        details.put(DetailKeys.UNITS, quantity);
      }
    }
    return Optional.of(source + Sources.formatDetail(details)).filter(text -> !text.equals(name));
  }

  /** ENVI's item has more digits than the one that GDAL derives from it. */
  private Optional<String> findWavelength(int band) {
    return findWavelength(band, "wavelength", metadata.getItem(band, "wavelength_units"))
        .or(() -> findWavelength(band, "WAVELENGTH", metadata.getItem(band, "WAVELENGTH_UNIT")))
        .filter(text -> text.endsWith(" m") || metadata.getItem(band, CENTRAL_ITEM).isEmpty())
        .or(() -> findWavelength(band, CENTRAL_ITEM, "um"));
  }

  private Optional<String> findWavelength(int band, String item, String units) {
    String symbol =
        units
            .replaceFirst("(?i)^(um|micro(n|meter|metre)s?)$", "um")
            .replaceFirst("(?i)^(nm|nano(meter|metre)s?)$", "nm");
    return GdalMetadata.findNumber(metadata.getItem(band, item))
        .filter(value -> value > 0 && Float.isFinite(value.floatValue()))
        .map(value -> LabelNumbers.roundValue(value, LabelNumbers.EXACT_DIGIT_COUNT))
        .map(value -> formatQuantity(value, Units.parse(symbol)));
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
        LabelNumbers.roundFractionalValue(value, LabelNumbers.MIN_DIGIT_COUNT), units);
  }

  /** Returns a text that is independent of the prefixes and spelling of {@code units}. */
  private static String formatQuantity(BigDecimal value, Units units) {
    boolean isPressure = units.exponents().equals(PASCAL.exponents());
    double factor = isPressure ? units.factor() / PASCAL.factor() : units.factor();
    BigDecimal converted =
        Double.isFinite(factor) ? LabelNumbers.convertUnits(value, factor) : value;
    StringBuilder text = new StringBuilder(LabelNumbers.formatNumber(converted));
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

package io.kelvin.ingest.geotiff;

import io.kelvin.core.CoordinateHashes;
import io.kelvin.format.PackedType;
import io.kelvin.format.TileData;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Failures;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The nodata values, scaling, units and attributes in GDAL's private TIFF tags and its sidecar. */
final class GdalMetadata {
  private static final int METADATA_TAG = 42112;
  private static final int NODATA_TAG = 42113;
  private static final Pattern ITEM = Pattern.compile("<Item\\s([^<>]*)>([^<]*)</Item>");
  private static final Pattern NUMBER =
      Pattern.compile("[+-]?(\\d+\\.?\\d*|\\.\\d+)([eE][+-]?\\d+)?");
  private static final Pattern PROPERTY = Pattern.compile("\\b(name|sample|role)=\"([^\"]*)\"");

  private static final String DIMENSION_ROLE_PREFIX = "item NETCDF_DIM_";
  private static final Pattern COORDINATE_ROLE =
      Pattern.compile(
          "(?i)item (NETCDF_DIM_(?!.*time).+|GRIB_SHORT_NAME|wavelength|CENTRAL_WAVELENGTH_UM)");

  /** The items that a conversion from NetCDF or HDF leaves, with or without GDAL's own. */
  private static final List<String> SCALING_ITEMS = List.of("scale_factor", "add_offset");

  /** Beside these, the scaling items may follow HDF4's equation. */
  private static final List<String> HDF4_ITEMS = List.of("calibrated_nt", "scale_factor_err");

  static final List<String> FILL_ITEMS = List.of("_FillValue", "missing_value");

  /** The key of a band's property, or of its metadata item NAME if the role is "item NAME". */
  record BandItem(String band, String role) {}

  private final Map<String, Object> fileItems = new HashMap<>();
  private final Map<BandItem, String> bandItems = new HashMap<>();
  private final String fileNodata;
  private final List<String> dimensionNames;

  GdalMetadata(TiffDirectory directory, AuxiliaryXml sidecar) {
    fileNodata = directory.getText(NODATA_TAG);
    for (Matcher item = ITEM.matcher(directory.getText(METADATA_TAG)); item.find(); ) {
      Map<String, String> properties = new HashMap<>();
      PROPERTY
          .matcher(item.group(1))
          .results()
          .forEach(match -> properties.put(match.group(1), match.group(2)));
      String name = properties.getOrDefault("name", "");
      // GDAL escapes values twice.
      String value =
          item.group(2)
              .replace("&amp;", "&")
              .replace("&lt;", "<")
              .replace("&gt;", ">")
              .replace("&quot;", "\"")
              .replace("&amp;", "&")
              .strip();
      String band = properties.get("sample");
      if (band == null) {
        fileItems.put(name, value);
      } else {
        bandItems.put(new BandItem(band, properties.getOrDefault("role", "item " + name)), value);
      }
    }
    fileItems.putAll(sidecar.fileItems());
    bandItems.putAll(sidecar.bandItems());
    dimensionNames =
        bandItems.keySet().stream()
            .map(BandItem::role)
            .filter(role -> role.startsWith(DIMENSION_ROLE_PREFIX))
            .map(role -> role.substring(DIMENSION_ROLE_PREFIX.length()))
            .distinct()
            .sorted()
            .toList();
  }

  Attributes getFileAttributes() {
    return new Attributes(fileItems);
  }

  boolean hasFileItem(String suffix) {
    return fileItems.keySet().stream().anyMatch(name -> name.endsWith(suffix));
  }

  /** Returns the metadata item {@code name} of {@code band}, or an empty string. */
  String getItem(int band, String name) {
    return getBandItem(band, "item " + name, "");
  }

  /** Returns the sorted names of the NetCDF dimensions for which any band has an item. */
  List<String> listDimensionNames() {
    return dimensionNames;
  }

  /** Returns the global attributes of the NetCDF file that GDAL converted. */
  Attributes getSourceAttributes() {
    Map<String, Object> attributes = new HashMap<>(fileItems);
    fileItems.forEach((name, text) -> attributes.put(name.replaceFirst(".*NC_GLOBAL#", ""), text));
    return new Attributes(attributes);
  }

  /** Hashes the items that give the level, member or wavelength of {@code bands}, by item name. */
  Map<String, Long> hashBandCoordinates(List<Integer> bands) {
    Map<String, Long> hashes = new HashMap<>();
    for (BandItem item : bandItems.keySet()) {
      if (COORDINATE_ROLE.matcher(item.role()).matches()) {
        hashes.computeIfAbsent(
            item.role().substring("item ".length()),
            _ ->
                CoordinateHashes.hashText(
                    bands.stream()
                        .map(band -> getBandItem(band, item.role(), ""))
                        .collect(Collectors.joining("\n"))));
      }
    }
    return hashes;
  }

  boolean hasNodata(int band) {
    return !getNodata(band).isEmpty();
  }

  String getDescription(int band) {
    return getBandItem(band, "description", getItem(band, "DESCRIPTION"));
  }

  String getColorInterpretation(int band) {
    return getBandItem(band, "colorinterp", "");
  }

  /**
   * Returns the value of each band in a pixel that is missing in all; none if there is no such
   * item.
   */
  double[] getNodataColor(int bandCount) {
    String text = getFileAttributes().getText("NODATA_VALUES");
    return text.isEmpty()
        ? new double[0]
        : parseNumbers("NODATA_VALUES", text.split("\\s+"), bandCount);
  }

  String getUnits(int band) {
    String units = getBandItem(band, "unittype", getBandItem(band, "item units", ""));
    return units.substring(0, Math.min(units.length(), TileData.MAX_TEXT_LENGTH));
  }

  /** Returns whether GDAL itself scales {@code band}, as it does not for metadata items. */
  boolean hasOwnScaling(int band) {
    return getScale(band) != 1 || getOffset(band) != 0;
  }

  String formatOwnScaling(int band) {
    return "scale=%s and offset=%s".formatted(getScale(band), getOffset(band));
  }

  double getScale(int band) {
    return parseNumber("scale", getBandItem(band, "scale", "1"));
  }

  double getOffset(int band) {
    return parseNumber("offset", getBandItem(band, "offset", "0"));
  }

  /**
   * Returns the packing of {@code band} as CF attributes.
   *
   * @param copiedScaling the attributes that replace the band's scaling items, if it has any
   */
  Attributes getPackingAttributes(
      int band, PackedType type, @Nullable Map<String, Object> copiedScaling) {
    Map<String, Object> attributes = new HashMap<>();
    if (hasOwnScaling(band)) {
      attributes.put("scale_factor", Double.toString(getScale(band)));
      attributes.put("add_offset", Double.toString(getOffset(band)));
      // GDAL converts HDF4's offset to its own equation only if it reads the HDF4 file itself.
      String offsetItem =
          getBandItem(band, "item add_offset", getFileAttributes().getText("add_offset"));
      if (findNumber(offsetItem).orElse(0.0) == getOffset(band)) {
        copyItems(band, HDF4_ITEMS, attributes);
      }
    } else if (copiedScaling != null) {
      copyItems(band, HDF4_ITEMS, attributes);
      attributes.putAll(copiedScaling);
    } else if (!type.isFloatingPoint() && getBandItem(band, "item NETCDF_VARNAME", "").isEmpty()) {
      // These change no value, but they declare the type that the band decodes to.
      copyItems(band, SCALING_ITEMS, attributes);
    }
    if (!hasNodata(band)) {
      copyItems(band, FILL_ITEMS, attributes);
    }
    return new Attributes(attributes);
  }

  List<Number> getNodataValues(int band, PackedType type) {
    String nodata = getNodata(band);
    if (nodata.isEmpty() || nodata.toLowerCase(Locale.ROOT).matches(".*(nan|inf|ind).*")) {
      return List.of();
    }
    if (nodata.matches(type == PackedType.UINT64 ? "\\d{1,20}" : "-?\\d{1,19}")
        && !type.isFloatingPoint()) {
      return List.of(new BigInteger(nodata).longValue());
    }
    return List.of(parseNumber("nodata", nodata));
  }

  String getNodata(int band) {
    return getBandItem(band, "nodatavalue", fileNodata);
  }

  private void copyItems(int band, List<String> names, Map<String, Object> target) {
    for (String name : names) {
      String text = getBandItem(band, "item " + name, getFileAttributes().getText(name));
      if (NUMBER.matcher(text).matches()) {
        target.put(name, text);
      }
    }
  }

  static double[] parseNumbers(String name, String[] words, int expectedCount) {
    if (words.length != expectedCount) {
      throw Failures.createInvalid(
          "%s has %d values; expected %d".formatted(name, words.length, expectedCount));
    }
    return Arrays.stream(words).mapToDouble(word -> parseNumber(name, word)).toArray();
  }

  private String getBandItem(int band, String role, String defaultValue) {
    return bandItems.getOrDefault(new BandItem(Integer.toString(band), role), defaultValue);
  }

  static Optional<Double> findNumber(String text) {
    return NUMBER.matcher(text).matches() ? Optional.of(Double.valueOf(text)) : Optional.empty();
  }

  static double parseNumber(String name, String text) {
    try {
      return Double.parseDouble(text.replace(',', '.'));
    } catch (NumberFormatException _) {
      throw Failures.createInvalid("the " + name + " value '" + text + "' is not a number");
    }
  }
}

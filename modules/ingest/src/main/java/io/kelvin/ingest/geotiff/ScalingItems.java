package io.kelvin.ingest.geotiff;

import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.CopiedScaling;
import io.kelvin.ingest.source.GdalSeries;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Finds the items scale_factor and add_offset of a band. */
final class ScalingItems {
  private ScalingItems() {}

  /** Returns nothing if the items are absent, or do not change a value. */
  static Optional<CopiedScaling> find(GdalMetadata metadata, int band) {
    Attributes file = metadata.getFileAttributes();
    String prefix = findVariableName(metadata, band) + "#";
    UnaryOperator<String> getText =
        name ->
            metadata.getItem(band, name).isEmpty()
                ? file.getText(name, prefix + name)
                : metadata.getItem(band, name);
    return CopiedScaling.create(
        parseItem(getText.apply("scale_factor"), 1), parseItem(getText.apply("add_offset"), 0));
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
}

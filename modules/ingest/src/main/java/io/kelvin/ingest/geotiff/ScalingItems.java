package io.kelvin.ingest.geotiff;

import io.kelvin.core.KelvinException;
import io.kelvin.format.PackedColumn;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.GdalSeries;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * The items scale_factor and add_offset of a band that GDAL does not scale. They remain both after
 * {@code gdal_translate -unscale}, which applies them, and in a mosaic or a copy of packed values.
 *
 * @param scale NaN if it differs between the sources of a mosaic; likewise {@code offset}
 */
record ScalingItems(String bandName, double scale, double offset) {
  private static final double MAX_PACKED_MAGNITUDE = 65536;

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
    return scale == 1 && offset == 0
        ? Optional.empty()
        : Optional.of(new ScalingItems(bandName, scale, offset));
  }

  /** In a copy without band items, the nodata value identifies the items VARIABLE#NAME. */
  private static String findVariableName(GdalMetadata metadata, int band) {
    Attributes file = metadata.getFileAttributes();
    Optional<Double> nodata = GdalMetadata.findNumber(metadata.getNodata(band));
    if (nodata.isEmpty() || !metadata.getItem(band, "NETCDF_VARNAME").isEmpty()) {
      return "";
    }
    List<String> names =
        file.values().keySet().stream()
            .filter(name -> name.endsWith("#_FillValue"))
            .filter(name -> GdalMetadata.findNumber(file.getText(name)).equals(nodata))
            .toList();
    return names.size() == 1 ? names.getFirst().replace("#_FillValue", "") : "";
  }

  private static double parseItem(String text, double defaultValue) {
    return text.equals(GdalSeries.CONFLICT_VALUE)
        ? Double.NaN
        : GdalMetadata.findNumber(text).orElse(defaultValue);
  }

  /** Throws if all values are whole numbers, and one exceeds what 16 bits can unpack to. */
  void checkUnpacked(PackedColumn column) {
    if (!(Math.abs(scale) < 1)) {
      return;
    }
    boolean exceedsUnpackedRange = false;
    for (double value : column.decodeValues()) {
      if (Double.isFinite(value)) {
        if (value != Math.rint(value)) {
          return;
        }
        exceedsUnpackedRange |= Math.abs((value - offset) / scale) > MAX_PACKED_MAGNITUDE;
      }
    }
    if (exceedsUnpackedRange) {
      throw createAmbiguity();
    }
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

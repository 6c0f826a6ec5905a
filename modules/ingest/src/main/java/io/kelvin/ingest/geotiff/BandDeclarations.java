package io.kelvin.ingest.geotiff;

import io.kelvin.core.DeclarationKeys;
import io.kelvin.ingest.source.QuantityAttributes;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the {@link TileMetadata#declarations} of a band. */
final class BandDeclarations {
  /** A word with a date or a year that is no wavelength. */
  private static final Pattern DATE =
      Pattern.compile("(?<!\\d)(19|20)\\d\\d(?![\\d.]*\\s*(nm|nano|[mgk]?hz|h?pa|m\\b|\\[))");

  /** The words of a date or a scene's id: those that start with a digit or have several. */
  private static final Pattern NUMBERED_WORD =
      Pattern.compile(
          "(?<![\\p{L}\\d])(\\d|(?!b(and)?\\d\\d?a?(?![\\p{L}\\d]))\\p{L}+\\d\\d)[\\p{L}\\d]*");

  private static final Pattern DEFAULT_DESCRIPTION =
      Pattern.compile("|\\*|(band|layer|lyr)[ _.]?\\d+");

  private BandDeclarations() {}

  /**
   * Units that are not the band's own are only declared, since the tile's bytes must stay those
   * that earlier releases acknowledged.
   *
   * @param statedUnits those of the file's source, or an empty string; likewise {@code statedName}
   */
  static Map<String, String> findDeclarations(
      GdalMetadata metadata, int band, String statedUnits, String statedName) {
    Map<String, String> values =
        QuantityAttributes.findDeclarations(name -> metadata.getItem(band, name));
    if (metadata.getUnits(band).isEmpty() || !statedUnits.isEmpty()) {
      String units =
          Stream.of(
                  statedUnits,
                  QuantityAttributes.removeBrackets(metadata.getItem(band, "GRIB_UNIT")),
                  metadata.getItem(band, "UNITS"),
                  metadata.getItem(band, "unit"),
                  metadata.getFileAttributes().getText("units", "Units", "UNITS", "unit"))
              .filter(text -> !text.isEmpty())
              .findFirst()
              .orElse("");
      values.put(DeclarationKeys.UNITS, "%.160s".formatted(units));
    }
    String name = normalizeDescription(statedName);
    if (!DEFAULT_DESCRIPTION.matcher(name).matches()) {
      values.put(DeclarationKeys.BAND_NAME, name);
    }
    String description = normalizeDescription(metadata.getDescription(band));
    // A wavelength identifies its band in the source, where an alias can match two calibrations.
    if (!DEFAULT_DESCRIPTION.matcher(description).matches()
        && Stream.of("wavelength", "WAVELENGTH", "CENTRAL_WAVELENGTH_UM")
            .allMatch(item -> metadata.getItem(band, item).isEmpty())) {
      values.put(DeclarationKeys.DESCRIPTION, description);
    }
    return values;
  }

  /** Omits the words that name a scene, which differ between the files of one quantity. */
  private static String normalizeDescription(String text) {
    String description = QuantityAttributes.normalizeText(text);
    return DATE.matcher(description).find()
        ? NUMBERED_WORD.matcher(description).replaceAll("").replaceAll("[^\\p{L}\\d]+", " ").strip()
        : description;
  }
}

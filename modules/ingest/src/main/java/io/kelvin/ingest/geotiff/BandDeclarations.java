package io.kelvin.ingest.geotiff;

import io.kelvin.core.DeclarationKeys;
import io.kelvin.ingest.source.QuantityAttributes;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the {@link TileMetadata#declarations} of a band. */
final class BandDeclarations {
  /** A word with a date or a year that is no wavelength. */
  private static final Pattern DATE =
      Pattern.compile("(?<!\\d)(19|20)\\d\\d(?![\\d.]*\\s*(nm|nano|[mgk]?hz|h?pa|m\\b|\\[))");

  private static final String MONTH =
      "(?<!\\p{L})(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|oct(ober)?|nov(ember)?|dec(ember)?)(?!\\p{L})";

  /** The parts of a description with a date that name a scene. They are removed in this order. */
  private static final List<Pattern> SCENE_PARTS =
      Stream.of(
              "(?<![\\p{L}\\d])\\p{L}?\\d{6,}[\\p{L}\\d]*",
              "t?\\d\\d?:\\d\\d(:[\\d.]+)?z?",
              "((?<!\\d)\\d\\d?[-/. _]?)?" + MONTH + "([ _]\\d\\d?(?!\\d))?",
              "(?<![\\p{L}\\d])(\\d\\d?[-/.]){1,2}(19|20)\\d\\d|(?<!\\d)(19|20)\\d\\d([-/._]\\d{1,3}(?!\\d)){0,2}",
              "(?<![\\p{L}\\d])(s[1-3][a-d]|l[cet]0\\d|t?\\d\\d[a-z]{3}(?<!hpa)|[nr]\\d{3,4}|rt|t[12])(?![\\p{L}\\d])")
          .map(Pattern::compile)
          .toList();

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
    if (!DATE.matcher(description).find()) {
      return description;
    }
    for (Pattern part : SCENE_PARTS) {
      description = part.matcher(description).replaceAll(" ");
    }
    return description.replaceAll("[^\\p{L}\\d]+", " ").strip();
  }
}

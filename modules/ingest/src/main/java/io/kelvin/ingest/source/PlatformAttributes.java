package io.kelvin.ingest.source;

import io.kelvin.core.CoordinateHashes;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The file attributes that tell the measurements of different producers or model runs apart. */
public final class PlatformAttributes {
  private static final Map<String, List<String>> SPELLINGS =
      Map.of(
          "platform",
          List.of(
              "platform",
              "platform_ID",
              "platform_name",
              "Platform_Short_Name",
              "PlatformShortName",
              "satellite",
              "satellite_name",
              "SPACECRAFT_ID"),
          "instrument",
          List.of("instrument", "sensor"),
          "variant_label",
          List.of("variant_label"));

  private PlatformAttributes() {}

  /** Leaves out a list, such as the inputs of an analysis, which a reprocessing often extends. */
  public static Map<String, Long> hashAttributes(Attributes attributes) {
    Map<String, Long> hashes = new HashMap<>();
    SPELLINGS.forEach(
        (name, spellings) -> {
          String text = attributes.getText(spellings.toArray(String[]::new));
          String word = text.toLowerCase(Locale.ROOT).replaceAll("[^\\p{L}\\p{Nd}]", "");
          if (!word.isEmpty() && !text.contains(",") && !text.contains(";")) {
            hashes.put(CoordinateHashes.ATTRIBUTE_PREFIX + name, CoordinateHashes.hashText(word));
          }
        });
    return hashes;
  }
}

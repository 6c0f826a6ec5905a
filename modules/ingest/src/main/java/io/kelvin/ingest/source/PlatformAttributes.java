package io.kelvin.ingest.source;

import io.kelvin.core.CoordinateHashes;
import io.kelvin.core.GranuleKey;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The file attributes that identify a granule, and that tell the measurements of different
 * producers or model runs apart. The catalog stores their hashes, so a name's value must not
 * change.
 */
public final class PlatformAttributes {
  private static final Map<String, List<String>> TEXT_SPELLINGS =
      Map.of(
          GranuleKey.PLATFORM,
          List.of(
              "platform",
              "platform_ID",
              "platform_name",
              "Platform_Short_Name",
              "PlatformShortName",
              "satellite",
              "satellite_name",
              "SPACECRAFT_ID"),
          GranuleKey.INSTRUMENT,
          List.of("instrument", "sensor"),
          CoordinateHashes.ATTRIBUTE_PREFIX + "variant_label",
          List.of("variant_label"));

  /** No product id or file name is among these, since those contain the processing version. */
  private static final Map<String, List<String>> KEY_SPELLINGS =
      Map.of(
          GranuleKey.ORBIT,
          List.of(
              "orbit",
              "orbit_number",
              "OrbitNumber",
              "absolute_orbit_number",
              "start_orbit_number",
              "absolute_pass_number"),
          GranuleKey.SCENE,
          List.of("scene", "scene_id", "scene_number", "granule_number", "MGRS_TILE"));

  private PlatformAttributes() {}

  /**
   * Leaves out a list, such as the inputs of an analysis, which a reprocessing often extends.
   *
   * @param granuleKey the key that the file's layout defines, if any
   * @param groupPath the group of the coordinates
   */
  public static Map<String, Long> hashAttributes(
      Attributes attributes, @Nullable String granuleKey, String groupPath) {
    Map<String, Long> hashes = new HashMap<>();
    TEXT_SPELLINGS.forEach(
        (name, spellings) ->
            addHash(hashes, name, attributes.getText(spellings.toArray(String[]::new))));
    KEY_SPELLINGS.forEach(
        (name, spellings) ->
            spellings.stream()
                .filter(attributes::contains)
                .findFirst()
                .ifPresent(
                    spelling -> addHash(hashes, name, readKeyPart(attributes, spelling, name))));
    if (granuleKey != null) {
      hashes.put(GranuleKey.GRANULE, CoordinateHashes.hashText(granuleKey));
    }
    if (!List.of("", "/").contains(groupPath)) {
      hashes.put(GranuleKey.GROUP, CoordinateHashes.hashText(groupPath));
    }
    return hashes;
  }

  private static void addHash(Map<String, Long> hashes, String name, String text) {
    String word = text.toLowerCase(Locale.ROOT).replaceAll("[^\\p{L}\\p{Nd}]", "");
    if (!word.isEmpty() && !text.contains(",") && !text.contains(";")) {
      hashes.put(name, CoordinateHashes.hashText(word));
    }
  }

  /**
   * Returns "7293" for 7293.0 and "07293", and no text for a placeholder such as 0 or -1, or for an
   * orbit such as "ascending".
   */
  private static String readKeyPart(Attributes attributes, String name, String keyName) {
    NumericArray numbers = attributes.getNumbers(name);
    if (numbers != null && numbers.getLength() > 1) {
      return "";
    }
    String text =
        numbers == null
            ? attributes.getText(name)
            : Long.toString(numbers.getNumber(0).longValue());
    boolean isKey = keyName.equals(GranuleKey.ORBIT) ? text.matches("\\d+") : !text.startsWith("-");
    return isKey ? text.replaceFirst("^0+", "") : "";
  }
}

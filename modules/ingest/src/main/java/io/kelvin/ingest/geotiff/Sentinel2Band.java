package io.kelvin.ingest.geotiff;

import io.kelvin.ingest.geotiff.GdalMetadata.BandItem;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The packing of a Sentinel-2 band, which its JPEG 2000 file does not state.
 *
 * @param scalingProblem why the scaling is unknown, or empty
 */
record Sentinel2Band(Map<BandItem, String> items, String scalingProblem) {
  private static final Pattern FILE_NAME =
      Pattern.compile(
          "(?s)(?:.*/)?(?<tile>T\\d\\d[A-Z]{3})_(?<start>\\d{8}T\\d{6})_(?<band>B[01]\\d|B8A|AOT|WVP|SCL)(?:_\\d0m)?\\.jp2(?:\\.gz|\\.bz2)?");

  /** From this processing baseline on, 1000 is added to the stored reflectances. */
  private static final String FIRST_OFFSET_BASELINE = "0400";

  /** Returns no items if {@code location} does not end in the name of a band's file. */
  static Sentinel2Band findByLocation(String location) {
    Matcher file = FILE_NAME.matcher(location);
    if (!file.matches()) {
      return new Sentinel2Band(Map.of(), "");
    }
    Map<String, String> items =
        new HashMap<>(Map.of("item _FillValue", "0", "item missing_value", "65535"));
    String problem = "";
    switch (file.group("band")) {
      case "SCL" -> items.remove("item missing_value");
      case "AOT" -> items.put("scale", "0.001");
      case "WVP" -> items.putAll(Map.of("scale", "0.001", "unittype", "cm"));
      default -> {
        // A product that a user has processed has the baseline 9999, with or without the offset.
        Matcher product =
            Pattern.compile(
                    "S2[A-D]_MSIL(?:1C|2A)_%s_N(0[2-5]\\d\\d)_R\\d{3}_%s_"
                        .formatted(file.group("start"), file.group("tile")))
                .matcher(location);
        if (product.find()) {
          boolean hasOffset = product.group(1).compareTo(FIRST_OFFSET_BASELINE) >= 0;
          items.putAll(Map.of("scale", "0.0001", "offset", hasOffset ? "-0.1" : "0"));
        } else {
          problem =
              "the offset of a Sentinel-2 reflectance depends on its processing baseline, and the path has no product name with one;"
                  + " give --scale 0.0001:-0.1 from baseline 04.00 on, --scale 0.0001 before it, or --scale 1 for the stored numbers";
        }
      }
    }
    Map<BandItem, String> bandItems = new HashMap<>();
    items.forEach((role, text) -> bandItems.put(new BandItem("0", role), text));
    return new Sentinel2Band(bandItems, problem);
  }
}

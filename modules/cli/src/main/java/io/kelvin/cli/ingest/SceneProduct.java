package io.kelvin.cli.ingest;

import io.kelvin.ingest.IngestOptions.Scale;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A product that has one GeoTIFF per band, all on one grid, with a fixed scaling. Bands are named
 * by what they measure, since sensors number them differently.
 *
 * @param fileName has the scene's id and the band's suffix as its groups
 */
record SceneProduct(Pattern fileName, Map<String, Band> bandsByName) {
  /** The {@code scale} of flags is null. {@code dataType} is that of the original files. */
  record Band(
      String suffix, String dataType, @Nullable Scale scale, double fillValue, String units) {}

  record Match(SceneProduct product, String sceneId, String suffix) {}

  private static final List<String> REFLECTANCE_NAMES =
      List.of("coastal", "blue", "green", "red", "nir", "swir1", "swir2");

  private static final List<SceneProduct> PRODUCTS =
      List.of(
          createLandsat("L[CO]0[89]", "SR_B1 SR_B2 SR_B3 SR_B4 SR_B5 SR_B6 SR_B7", "ST_B10"),
          createLandsat("(?:LT0[45]|LE07)", "- SR_B1 SR_B2 SR_B3 SR_B4 SR_B5 SR_B7", "ST_B6"),
          createHls("L30", "B01 B02 B03 B04 B05 B06 B07"),
          createHls("S30", "B01 B02 B03 B04 B8A B11 B12"));

  static Optional<Match> matchName(String name) {
    for (SceneProduct product : PRODUCTS) {
      Matcher matcher = product.fileName.matcher(name);
      if (matcher.matches()) {
        return Optional.of(new Match(product, matcher.group(1), matcher.group(2)));
      }
    }
    return Optional.empty();
  }

  static Set<String> listBandNames() {
    Set<String> names = new TreeSet<>();
    PRODUCTS.forEach(product -> names.addAll(product.bandsByName.keySet()));
    return names;
  }

  /** Collection 2, Level 2. The scaling of Level 1 is in each scene's metadata file. */
  private static SceneProduct createLandsat(
      String satellites, String suffixes, String thermalSuffix) {
    Map<String, Band> bands = createReflectances(suffixes, "uint16", new Scale(2.75e-5, -0.2), 0);
    bands.put(
        "surface_temperature",
        new Band(thermalSuffix, "uint16", new Scale(0.00341802, 149), 0, "K"));
    bands.put("qa_pixel", new Band("QA_PIXEL", "uint16", null, 1, ""));
    String sceneId = satellites + "_L2S[PR]_\\d{6}_\\d{8}_\\d{8}_02_\\w\\w";
    return new SceneProduct(Pattern.compile("(" + sceneId + ")_(\\w+)\\.(?i:tiff?)"), bands);
  }

  private static SceneProduct createHls(String sensor, String suffixes) {
    Map<String, Band> bands = createReflectances(suffixes, "int16", new Scale(1e-4, 0), -9999);
    bands.put("fmask", new Band("Fmask", "uint8", null, 255, ""));
    String sceneId = "HLS\\." + sensor + "\\.T\\w{5}\\.\\d{7}T\\d{6}\\.v2\\.0";
    return new SceneProduct(Pattern.compile("(" + sceneId + ")\\.(\\w+)\\.(?i:tiff?)"), bands);
  }

  /** {@code suffixes} follows {@link #REFLECTANCE_NAMES}, with "-" for a band that is absent. */
  private static Map<String, Band> createReflectances(
      String suffixes, String dataType, Scale scale, double fillValue) {
    Map<String, Band> bands = new HashMap<>();
    List<String> words = Arrays.asList(suffixes.split(" ", -1));
    for (int index = 0; index < words.size(); index++) {
      if (!words.get(index).equals("-")) {
        bands.put(
            REFLECTANCE_NAMES.get(index),
            new Band(words.get(index), dataType, scale, fillValue, "1"));
      }
    }
    return bands;
  }
}

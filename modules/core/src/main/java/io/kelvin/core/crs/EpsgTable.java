package io.kelvin.core.crs;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;

/** An index of the proj4j-epsg table, by code and by the names of its geographic systems. */
public final class EpsgTable {
  private static final Map<Integer, String> DEFINITIONS_BY_CODE = new HashMap<>();

  /**
   * The systems that the table lacks, or gives another datum shift than PROJ chooses for their
   * area.
   */
  private static final Map<Integer, String> SUPPLEMENT_BY_CODE = new HashMap<>();

  private static final Map<Integer, String> NAMES_BY_CODE = new HashMap<>();
  private static final Map<String, Integer> GEOGRAPHIC_CODES_BY_NAME = new HashMap<>();

  /** The datums that have a shift in EPSG 12 but none in the table. Their entries are omitted. */
  private static final Pattern INCOMPLETE_ENTRY =
      Pattern.compile(
          "# (Anguilla 1957|Chos Malal 1914|DB_REF|FD54|Garoua|Korean 1985|Kousseri|Madrid 1870"
              + "|Mhast \\(offshore|[PR]D/83|Tokyo 1892|Vientiane 1982|Lao 1993|Greek$)");

  private static final String ISRAEL_SHIFT = "23.772,17.49,17.859,-0.3132,-1.85274,1.67299,-5.4262";

  /**
   * The table's shifts that differ from every shift of EPSG 12 for their area: a pattern of the
   * start of each, and the current parameters.
   */
  private static final Map<String, String> SHIFT_CORRECTIONS =
      Map.of(
          "347.103,1078.125",
          "347.175,1077.618,2623.677,33.9058,-70.6776,9.4013,186.0647", // Fatu Iva 72
          "410.721,55.049",
          "410.793,54.542,80.501,-2.5596,-2.3517,-0.6594,17.3218", // IGN63 Hiva Oa
          "215.525,149.593",
          "218.769,150.75,176.75,3.5231,2.0037,1.288,10.9817", // Moorea 87
          "2.329,-147.042",
          "2.329,-147.042,-92.08,-0.309,0.325,0.497,5.69", // Pulkovo 1942(58)
          "-48,55,52,",
          ISRAEL_SHIFT, // Israel 1993
          "27.5,14,186.4",
          "-233.43,6.65,173.64", // Pampa del Castillo
          "682,-203,480.*pm=ferro",
          "577.326,90.129,463.919,5.137,1.474,5.297,2.4232"); // MGI (Ferro)

  static {
    // Each entry is a line "# NAME" and a line "<CODE> DEFINITION <>".
    String comment = "";
    for (String line : readLines("/proj4/nad/epsg")) {
      if (line.startsWith("<") && !INCOMPLETE_ENTRY.matcher(comment).lookingAt()) {
        int codeEnd = line.indexOf('>');
        int code = Integer.parseInt(line, 1, codeEnd, 10);
        DEFINITIONS_BY_CODE.put(code, line.substring(codeEnd + 1, line.lastIndexOf('<')).strip());
        NAMES_BY_CODE.put(code, comment.replace("#", "").strip());
        if (line.contains("+proj=longlat")) {
          GEOGRAPHIC_CODES_BY_NAME.putIfAbsent(normalizeName(comment), code);
        }
      }
      comment = line;
    }
    for (String line : readLines("epsg-supplement")) {
      if (!line.startsWith("#")) {
        int codeEnd = line.indexOf(' ');
        SUPPLEMENT_BY_CODE.put(Integer.parseInt(line, 0, codeEnd, 10), line.substring(codeEnd + 1));
      }
    }
    // IG05/12 is not geocentric, although it has the ellipsoid GRS 80 and no shift in the table.
    for (int code : List.of(6990, 6991)) {
      DEFINITIONS_BY_CODE.merge(code, " +towgs84=" + ISRAEL_SHIFT, String::concat);
    }
    // Names that the table lacks, or gives to a deprecated system first.
    Map.of(
            "World Geodetic System 1984",
            4326,
            "North American Datum 1983",
            4269,
            "North American Datum 1927",
            4267,
            "European Datum 1950",
            4230,
            "Ordnance Survey of Great Britain 1936",
            4277,
            "Deutsches Hauptdreiecksnetz",
            4314,
            "IG05(2012) Intermediate CRS",
            6990,
            "Israel",
            4141,
            "ST87 Ouvea",
            4750)
        .forEach((name, code) -> GEOGRAPHIC_CODES_BY_NAME.put(normalizeName(name), code));
  }

  private EpsgTable() {}

  static List<String> readLines(String resource) {
    try (InputStream input =
        Objects.requireNonNull(EpsgTable.class.getResourceAsStream(resource))) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8).lines().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static boolean containsCode(int code) {
    return DEFINITIONS_BY_CODE.containsKey(code) || SUPPLEMENT_BY_CODE.containsKey(code);
  }

  public static CoordinateSystem getSystem(int code) {
    return findDefinition(code)
        .map(definition -> ProjString.parseSystem(definition, Datum.WGS84))
        .map(system -> system.withRegions(RegionalShifts.getRegions(code)))
        .orElseThrow(
            () ->
                CrsFailures.createUnsupported(
                    "coordinate system EPSG:"
                        + code
                        + ", whose definition or datum shift is not in the built-in table,"));
  }

  /** Returns the registered name of a code; the supplement has no names. */
  static Optional<String> findName(int code) {
    return Optional.ofNullable(NAMES_BY_CODE.get(code));
  }

  static Optional<String> findDefinition(int code) {
    return Optional.ofNullable(SUPPLEMENT_BY_CODE.get(code))
        .or(() -> Optional.ofNullable(DEFINITIONS_BY_CODE.get(code)).map(EpsgTable::correctShift));
  }

  private static String correctShift(String definition) {
    String corrected = definition;
    for (Map.Entry<String, String> correction : SHIFT_CORRECTIONS.entrySet()) {
      corrected =
          corrected.replaceFirst(
              "(?<=towgs84=)(?=" + correction.getKey() + ")\\S+", correction.getValue());
    }
    return corrected;
  }

  /** Finds the datum of the geographic or projected system {@code code}. */
  public static Optional<Datum> findDatum(int code) {
    return findDefinition(code)
        .map(ProjString::parseDatum)
        .map(datum -> datum.withRegions(RegionalShifts.getRegions(code)));
  }

  /** Finds a datum by the first of {@code names} that is its own or its geographic system's. */
  public static Optional<Datum> findDatum(List<String> names) {
    return names.stream()
        .flatMap(
            name ->
                findDatum(GEOGRAPHIC_CODES_BY_NAME.getOrDefault(normalizeName(name), 0)).stream())
        .findFirst();
  }

  /** Maps spellings such as "GCS_OSGB_1936" and "OSGB36" to one key. */
  private static String normalizeName(String name) {
    return name.toLowerCase(Locale.ROOT)
        .replaceAll("^(gcs|d)_|datum|ensemble|19(?=\\d\\d)|[^a-z0-9+]", "");
  }
}

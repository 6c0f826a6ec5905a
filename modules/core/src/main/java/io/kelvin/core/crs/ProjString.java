package io.kelvin.core.crs;

import io.kelvin.core.KelvinException;
import io.kelvin.core.crs.RegionalShifts.Region;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.locationtech.proj4j.ProjCoordinate;
import org.locationtech.proj4j.Registry;
import org.locationtech.proj4j.datum.Ellipsoid;
import org.locationtech.proj4j.datum.PrimeMeridian;
import org.locationtech.proj4j.units.Units;

/**
 * Parses PROJ strings, in which an omitted parameter has the value that PROJ documents. Proj4J's
 * parser is not used: it swaps {@code +f} and {@code +rf}, and keeps the flattening with {@code
 * +R}.
 */
public final class ProjString {
  private static final Registry REGISTRY = new Registry();
  private static final Set<String> SUPPORTED_KEYS =
      Set.of(
          ("proj lat_0 lon_0 lat_1 lat_2 lat_ts k x_0 y_0 h sweep zone south axis units to_meter"
                  + " datum ellps a b rf f R pm towgs84 nadgrids no_defs wktext type vunits over")
              .split(" "));

  /** The mean shift of NAD27 in the conterminous United States; Proj4J has no grid for it. */
  private static final List<Double> NAD27_SHIFT = List.of(-8.0, 160.0, 176.0);

  /** The values of {@code +datum} that PROJ identifies with an EPSG datum of several shifts. */
  private static final Map<String, Integer> GEOGRAPHIC_CODES_BY_DATUM =
      Map.of(
          "NAD27",
          4267,
          "NAD83",
          4269,
          "carthage",
          4223,
          "hermannskogel",
          4312,
          "ire65",
          4299,
          "nzgd49",
          4272,
          "OSGB36",
          4277,
          "potsdam",
          4314);

  private static final List<String> DATUM_KEYS =
      List.of("datum", "ellps", "a", "b", "rf", "f", "R", "towgs84", "nadgrids");
  private static final Pattern RELIABLE_DATUM =
      Pattern.compile(
          "\\+datum=(?!NAD27)\\S+|(\\+ellps=(?!sphere)\\S+|\\+a=\\S+ \\+b=\\S+)( \\+towgs84=\\S+| \\+nadgrids=@null)?");

  private final String text;
  private final Map<String, String> valuesByKey = new HashMap<>();

  ProjString(String text) {
    this.text = text;
    for (String word : text.strip().split("\\s+", -1)) {
      String[] parts = word.substring(word.startsWith("+") ? 1 : 0).split("=", 2);
      valuesByKey.putIfAbsent(
          parts[0].equals("k_0") ? "k" : parts[0], parts.length == 2 ? parts[1] : "");
    }
  }

  /** Parses {@code text}; {@code fileDatum} applies if it states no ellipsoid. */
  public static CoordinateSystem parseSystem(String text, Datum fileDatum) {
    return new ProjString(text).createSystem(fileDatum);
  }

  static Datum parseDatum(String text) {
    return new ProjString(text).createDatum(Datum.WGS84);
  }

  public static String getName(Parameter parameter) {
    return switch (parameter) {
      case ORIGIN_LATITUDE -> "+lat_0";
      case ORIGIN_LONGITUDE -> "+lon_0";
      case FIRST_PARALLEL -> "+lat_1";
      case SECOND_PARALLEL -> "+lat_2";
      case SCALE_FACTOR -> "+k";
      case FALSE_EASTING -> "+x_0";
      case FALSE_NORTHING -> "+y_0";
      case SATELLITE_HEIGHT -> "+h";
    };
  }

  private CoordinateSystem createSystem(Datum fileDatum) {
    ProjectionMethod method = getMethod();
    for (String key : valuesByKey.keySet()) {
      boolean isSupported =
          switch (key) {
            case "axis" ->
                getText(key).equals("enu")
                    || (method == ProjectionMethod.SOUTH_ORIENTED_TRANSVERSE_MERCATOR
                        && getNumber("x_0", 0) == 0
                        && getNumber("y_0", 0) == 0);
            case "nadgrids" -> getText(key).equals("@null");
            default -> SUPPORTED_KEYS.contains(key);
          };
      if (!isSupported) {
        throw createUnsupported(key);
      }
    }
    addImpliedValues(method);
    StatedParameters stated = new StatedParameters(ProjString::getName);
    for (Parameter parameter : Parameter.values()) {
      String key =
          parameter == Parameter.FIRST_PARALLEL && method.hasTrueScaleLatitude()
              ? "lat_ts"
              : getName(parameter).substring(1);
      if (valuesByKey.containsKey(key)) {
        stated.addValue(parameter, "+" + key, getNumber(key));
      }
    }
    String units = valuesByKey.getOrDefault("units", "m");
    // Proj4J's table has PROJ's rounded value of the US survey foot.
    double metersPerUnit =
        units.equals("us-ft")
            ? Units.US_FEET.value
            : LinearUnits.findMeters(units).orElseThrow(() -> createUnsupported("units"));
    return CoordinateSystem.create(
        method, stated, createDatum(fileDatum), getNumber("to_meter", metersPerUnit));
  }

  private ProjectionMethod getMethod() {
    return switch (getText("proj")) {
      case "longlat", "latlong", "lonlat", "latlon" -> ProjectionMethod.GEOGRAPHIC;
      case "utm" -> ProjectionMethod.UNIVERSAL_TRANSVERSE_MERCATOR;
      case "tmerc" ->
          getText("axis").equals("wsu")
              ? ProjectionMethod.SOUTH_ORIENTED_TRANSVERSE_MERCATOR
              : ProjectionMethod.TRANSVERSE_MERCATOR;
      case "lcc" -> ProjectionMethod.LAMBERT_TWO_PARALLELS;
      case "stere" ->
          Math.abs(getNumber("lat_0", 0)) == 90
              ? ProjectionMethod.POLAR_STEREOGRAPHIC
              : ProjectionMethod.STEREOGRAPHIC;
      case "geos" ->
          getText("sweep").equals("x")
              ? ProjectionMethod.GEOSTATIONARY_SWEEP_X
              : ProjectionMethod.GEOSTATIONARY_SWEEP_Y;
      default ->
          Arrays.stream(ProjectionMethod.values())
              .filter(method -> method.getProjName().equals(getText("proj")))
              .findFirst()
              .orElseThrow(() -> createUnsupported("proj"));
    };
  }

  private void addImpliedValues(ProjectionMethod method) {
    if (getText("proj").equals("utm")) {
      double zone = getNumber("zone");
      if (zone < 1 || zone > 60 || zone != Math.rint(zone)) {
        throw createUnsupported("zone");
      }
      valuesByKey.putAll(Map.of("lat_0", "0", "k", "0.9996", "x_0", "500000"));
      valuesByKey.put("lon_0", Double.toString(6 * zone - 183));
      valuesByKey.put("y_0", valuesByKey.containsKey("south") ? "10000000" : "0");
    } else if (getText("proj").equals("lcc")
        && valuesByKey.containsKey("lat_1")
        && !valuesByKey.containsKey("lat_2")) {
      valuesByKey.put("lat_2", getText("lat_1"));
      valuesByKey.putIfAbsent("lat_0", getText("lat_1"));
    }
    List.of("lat_0", "lon_0", "x_0", "y_0").forEach(key -> valuesByKey.putIfAbsent(key, "0"));
    valuesByKey.putIfAbsent("k", "1");
    if (method.isCylindrical()) {
      valuesByKey.remove("lat_0"); // PROJ ignores it.
    }
  }

  private Datum createDatum(Datum fileDatum) {
    Datum datum = valuesByKey.containsKey("datum") ? getNamedDatum() : createEllipsoid(fileDatum);
    if (valuesByKey.containsKey("datum") && !createEllipsoid(datum).hasSameEllipsoid(datum)) {
      throw CrsFailures.createInvalid("the ellipsoid conflicts with +datum in " + text);
    }
    if (valuesByKey.containsKey("nadgrids")) {
      datum = datum.withShift(List.of());
    } else if (valuesByKey.containsKey("towgs84")) {
      datum =
          datum.withShift(
              Arrays.stream(getText("towgs84").split(","))
                  .map(value -> parseNumber("towgs84", value))
                  .toList());
    }
    return new Datum(
        datum.major(),
        datum.minor(),
        valuesByKey.containsKey("pm") ? getPrimeMeridian() : datum.primeMeridian(),
        datum.shift(),
        DATUM_KEYS.stream().anyMatch(valuesByKey::containsKey)
            ? formatDatumParameters()
            : fileDatum.projParameters(),
        findRegions(fileDatum));
  }

  private List<Region> findRegions(Datum fileDatum) {
    if (valuesByKey.containsKey("towgs84") || valuesByKey.containsKey("nadgrids")) {
      return List.of();
    }
    if (DATUM_KEYS.stream().noneMatch(valuesByKey::containsKey)) {
      return fileDatum.regions();
    }
    Integer code = GEOGRAPHIC_CODES_BY_DATUM.get(getText("datum"));
    return code == null ? List.of() : RegionalShifts.getRegions(code);
  }

  /** Returns the words that state the datum, or none if Proj4J would misread them. */
  private String formatDatumParameters() {
    String words =
        DATUM_KEYS.stream()
            .filter(valuesByKey::containsKey)
            .map(key -> "+" + key + "=" + getText(key))
            .collect(Collectors.joining(" "));
    return RELIABLE_DATUM.matcher(words).matches() ? words : "";
  }

  private Datum getNamedDatum() {
    var named = REGISTRY.getDatum(getText("datum"));
    if (named == null) {
      throw createUnsupported("datum");
    }
    // PROJ defines Carthage on IGN's variant of Clarke 1880, and Proj4J on another.
    Datum datum =
        getText("datum").equals("carthage")
            ? Datum.createFromAxes(6_378_249.2, 6_356_515)
            : convertEllipsoid(named.getEllipsoid());
    if (getText("datum").equals("NAD27")) {
      return datum.withShift(NAD27_SHIFT);
    }
    // Proj4J holds the rotations in radians instead of arcseconds, and the scale as a factor.
    double[] shift = named.getTransformToWGS84();
    return datum.withShift(
        IntStream.range(0, shift.length)
            .mapToObj(
                index ->
                    index < 3
                        ? shift[index]
                        : index < 6
                            ? Math.toDegrees(shift[index]) * 3600
                            : (shift[index] - 1) * 1e6)
            .toList());
  }

  private Datum createEllipsoid(Datum fileDatum) {
    if (valuesByKey.containsKey("R")) {
      return Datum.createFromFlattening(getNumber("R"), 0);
    }
    Datum base = fileDatum;
    if (valuesByKey.containsKey("ellps")) {
      Ellipsoid named = REGISTRY.getEllipsoid(getText("ellps"));
      if (named == null) {
        throw createUnsupported("ellps");
      }
      // Proj4J's sphere has another radius than PROJ's.
      base =
          getText("ellps").equals("sphere")
              ? Datum.createFromFlattening(6_370_997, 0)
              : convertEllipsoid(named);
    } else if (valuesByKey.containsKey("a")) {
      base = Datum.createFromFlattening(getNumber("a"), 0);
    }
    double major = getNumber("a", base.major());
    double flattening =
        valuesByKey.containsKey("rf")
            ? 1 / getNumber("rf")
            : getNumber("f", 1 - base.minor() / base.major());
    return new Datum(
        major, getNumber("b", major - major * flattening), base.primeMeridian(), base.shift());
  }

  private static Datum convertEllipsoid(Ellipsoid ellipsoid) {
    return Datum.createFromAxes(ellipsoid.getA(), ellipsoid.getB());
  }

  private double getPrimeMeridian() {
    if (!getText("pm").matches("[a-z]+")) {
      return getNumber("pm");
    }
    PrimeMeridian meridian = PrimeMeridian.forName(getText("pm"));
    if (!meridian.getName().equals(getText("pm"))) {
      throw createUnsupported("pm");
    }
    ProjCoordinate origin = new ProjCoordinate(0, 0);
    meridian.toGreenwich(origin);
    return Math.toDegrees(origin.x);
  }

  private String getText(String key) {
    return valuesByKey.getOrDefault(key, "");
  }

  boolean containsKey(String key) {
    return valuesByKey.containsKey(key);
  }

  double getNumber(String key, double impliedValue) {
    return valuesByKey.containsKey(key) ? getNumber(key) : impliedValue;
  }

  private double getNumber(String key) {
    return parseNumber(key, getText(key));
  }

  private double parseNumber(String key, String value) {
    try {
      return Double.parseDouble(value);
    } catch (NumberFormatException _) {
      throw CrsFailures.createInvalid(
          "+%s is '%s' in %s; expected a decimal number".formatted(key, value, text));
    }
  }

  private KelvinException createUnsupported(String key) {
    return CrsFailures.createUnsupported(
        "+%s=%s in the coordinate system '%s'".formatted(key, getText(key), text));
  }
}

package io.kelvin.core.crs;

import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.locationtech.proj4j.units.Units;

/**
 * The coordinate system of a projected grid, with what a result's metadata states about it.
 *
 * @param identifier {@code EPSG:CODE}, or a PROJ string
 * @param name the registered name, or {@link #UNKNOWN_NAME}
 * @param definition the PROJ string
 * @param trueScaleLatitude present if it, and not a scale factor, defines the system's scale
 */
public record GridCrs(
    String identifier,
    OptionalInt epsgCode,
    String name,
    String definition,
    CoordinateSystem system,
    OptionalDouble trueScaleLatitude) {
  public static final String UNKNOWN_NAME = "unknown";

  private static final int MAX_TEXT_LENGTH = 1000;
  private static final Pattern EPSG_CODE =
      Pattern.compile("(?i)(?:(?:\\+init=)?EPSG: ?)?(\\d{1,9})");

  /** PROJ projects these on a sphere, and GDAL, like {@link EpsgTable}, on the ellipsoid. */
  private static final Set<Integer> AMBIGUOUS_CODES = Set.of(3973, 3974, 3975);

  /** Parses an EPSG code or a PROJ string, and refuses a system that needs a datum shift. */
  public static GridCrs parse(String text) {
    if (text.length() > MAX_TEXT_LENGTH) {
      throw CrsFailures.createInvalid(
          "it has %d characters; the limit is %d".formatted(text.length(), MAX_TEXT_LENGTH));
    }
    Matcher matcher = EPSG_CODE.matcher(text.strip());
    if (matcher.matches()) {
      int code = Integer.parseInt(matcher.group(1));
      if (AMBIGUOUS_CODES.contains(code)) {
        throw CrsFailures.createInvalid(
            "the code is deprecated, and its definitions differ by kilometres; give EPSG:6931 to"
                + " 6933 for EASE-Grid 2.0, or EPSG:3408 to 3410 for the original EASE-Grid");
      }
      String definition =
          EpsgTable.findDefinition(code)
              .orElseThrow(
                  () ->
                      CrsFailures.createInvalid(
                          "the code is not in the built-in EPSG table; give a PROJ string"));
      return create(
          "EPSG:" + code,
          OptionalInt.of(code),
          EpsgTable.findName(code).orElse(UNKNOWN_NAME),
          definition);
    }
    if (!new ProjString(text).containsKey("proj")) {
      throw CrsFailures.createInvalid(
          "expected an EPSG code, such as \"EPSG:6931\", or a PROJ string, such as"
              + " \"+proj=sinu +R=6371007.181\"");
    }
    return create(text.strip(), OptionalInt.empty(), UNKNOWN_NAME, text);
  }

  private static GridCrs create(
      String identifier, OptionalInt epsgCode, String name, String definition) {
    CoordinateSystem system = useExactSurveyFoot(ProjString.parseSystem(definition, Datum.WGS84));
    ProjString parameters = new ProjString(definition);
    if (system.method() == ProjectionMethod.GEOGRAPHIC) {
      throw CrsFailures.createInvalid(
          "the system is not projected; for a grid in degrees, give bbox instead of grid.crs and"
              + " grid.extent");
    }
    if (parameters.containsKey("over")) {
      throw CrsFailures.createInvalid("+over is not supported; move the map's edge with +lon_0");
    }
    checkFactor(
        "the scale factor", system.parameters().getOrDefault(Parameter.SCALE_FACTOR, 1.0), 100);
    checkFactor("+to_meter", system.metersPerUnit(), 10_000);
    if (system.method() == ProjectionMethod.LAMBERT_TWO_PARALLELS
        && system.getValue(Parameter.SCALE_FACTOR) != 1
        && Stream.of(Parameter.FIRST_PARALLEL, Parameter.SECOND_PARALLEL)
            .anyMatch(
                parallel ->
                    system.getValue(parallel) != system.getValue(Parameter.ORIGIN_LATITUDE))) {
      // Neither WKT nor GeoTIFF could state it.
      throw CrsFailures.createInvalid("+proj=lcc with +k requires equal +lat_0, +lat_1 and +lat_2");
    }
    checkUnambiguous(system, parameters);
    Datum datum = system.datum();
    if (datum.primeMeridian() != 0
        || datum.shift().stream().anyMatch(value -> value != 0)
        || (epsgCode.isPresent() && datum.lacksShift())) {
      throw CrsFailures.createInvalid(
          "a datum that is shifted from WGS 84, or a prime meridian other than Greenwich, is not"
              + " supported; use a system on WGS 84, such as a UTM zone");
    }
    return new GridCrs(
        identifier, epsgCode, name, definition, system, findTrueScaleLatitude(system, parameters));
  }

  /** {@link ProjString} rounds the US survey foot, and the bytes of stored tiles depend on that. */
  private static CoordinateSystem useExactSurveyFoot(CoordinateSystem system) {
    return system.metersPerUnit() != Units.US_FEET.value
        ? system
        : new CoordinateSystem(
            system.method(),
            system.parameters(),
            system.datum(),
            LinearUnits.findMeters("us-ft").orElseThrow());
  }

  /** Refuses missing or conflicting parameters that PROJ resolves in an unexpected way. */
  private static void checkUnambiguous(CoordinateSystem system, ProjString parameters) {
    double originLatitude = parameters.getNumber("lat_0", 0);
    if (system.method() == ProjectionMethod.LAMBERT_TWO_PARALLELS
        && !parameters.containsKey("lat_2")
        && originLatitude != system.getValue(Parameter.FIRST_PARALLEL)) {
      throw CrsFailures.createInvalid("+proj=lcc requires +lat_2, or a +lat_0 equal to +lat_1");
    }
    if (system.method() == ProjectionMethod.POLAR_STEREOGRAPHIC
        && parameters.getNumber("lat_ts", originLatitude) * originLatitude <= 0) {
      throw CrsFailures.createInvalid("+lat_ts must be in the hemisphere of +lat_0");
    }
    if (system.method() == ProjectionMethod.MERCATOR
        && parameters.containsKey("lat_ts")
        && parameters.getNumber("k", 1) != 1) {
      throw CrsFailures.createInvalid("+proj=merc takes +lat_ts or +k, not both");
    }
  }

  private static void checkFactor(String name, double value, double limit) {
    if (!(value >= 1 / limit && value <= limit)) {
      throw CrsFailures.createInvalid(
          "%s is %s; expected %s to %s".formatted(name, value, 1 / limit, limit));
    }
  }

  private static OptionalDouble findTrueScaleLatitude(
      CoordinateSystem system, ProjString parameters) {
    ProjectionMethod method = system.method();
    if (!method.hasTrueScaleLatitude()) {
      return OptionalDouble.empty();
    }
    double origin = method.isCylindrical() ? 0 : system.getValue(Parameter.ORIGIN_LATITUDE);
    double stated = parameters.getNumber("lat_ts", origin);
    double latitude = method.isCylindrical() ? stated : Math.copySign(stated, origin);
    if (latitude != origin) {
      return OptionalDouble.of(latitude);
    }
    if (method != ProjectionMethod.CYLINDRICAL_EQUAL_AREA) {
      return OptionalDouble.empty();
    }
    // Neither WKT nor GeoTIFF has a scale factor for this method.
    if (system.getValue(Parameter.SCALE_FACTOR) != 1) {
      throw CrsFailures.createInvalid("+proj=cea with +k is not supported; give +lat_ts");
    }
    return OptionalDouble.of(0);
  }

  /** Returns the unit of x and y in the syntax of UDUNITS. */
  public String formatUnits() {
    return system.metersPerUnit() == 1
        ? "m"
        : system.metersPerUnit() == 1000 ? "km" : system.metersPerUnit() + " m";
  }
}

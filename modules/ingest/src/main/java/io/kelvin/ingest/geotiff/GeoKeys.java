package io.kelvin.ingest.geotiff;

import io.kelvin.core.crs.CoordinateSystem;
import io.kelvin.core.crs.CrsFailures;
import io.kelvin.core.crs.Datum;
import io.kelvin.core.crs.EpsgTable;
import io.kelvin.core.crs.LinearUnits;
import io.kelvin.core.crs.Parameter;
import io.kelvin.core.crs.ProjString;
import io.kelvin.core.crs.ProjectionMethod;
import io.kelvin.core.crs.StatedParameters;
import io.kelvin.ingest.projection.MapProjection;
import io.kelvin.ingest.projection.Wkt;
import io.kelvin.ingest.source.Failures;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The GeoTIFF keys that define a raster's coordinate system. */
final class GeoKeys {
  private static final int KEY_DIRECTORY_TAG = 34735;
  private static final int DOUBLE_PARAMETERS_TAG = 34736;
  private static final int ASCII_PARAMETERS_TAG = 34737;

  private static final int MODEL_TYPE = 1024;
  private static final int RASTER_TYPE = 1025;
  private static final int GEOGRAPHIC_SYSTEM = 2048;
  private static final int DATUM = 2050;
  private static final int PRIME_MERIDIAN = 2051;
  private static final int ANGULAR_UNITS = 2054;
  private static final int ELLIPSOID = 2056;
  private static final int SEMI_MAJOR_AXIS = 2057;
  private static final int SEMI_MINOR_AXIS = 2058;
  private static final int INVERSE_FLATTENING = 2059;
  private static final int PRIME_MERIDIAN_LONGITUDE = 2061;
  private static final int TO_WGS84 = 2062;
  private static final int PROJECTED_SYSTEM = 3072;
  private static final int PROJECTION = 3074;
  private static final int METHOD = 3075;
  private static final int LINEAR_UNITS = 3076;
  private static final int LINEAR_UNIT_SIZE = 3077;

  private record ParameterKey(int code, String name, Parameter parameter) {}

  /** Writers differ in which key of a parameter they use for a method. */
  private static final List<ParameterKey> PARAMETER_KEYS =
      List.of(
          new ParameterKey(3078, "ProjStdParallel1GeoKey", Parameter.FIRST_PARALLEL),
          new ParameterKey(3079, "ProjStdParallel2GeoKey", Parameter.SECOND_PARALLEL),
          new ParameterKey(3080, "ProjNatOriginLongGeoKey", Parameter.ORIGIN_LONGITUDE),
          new ParameterKey(3081, "ProjNatOriginLatGeoKey", Parameter.ORIGIN_LATITUDE),
          new ParameterKey(3082, "ProjFalseEastingGeoKey", Parameter.FALSE_EASTING),
          new ParameterKey(3083, "ProjFalseNorthingGeoKey", Parameter.FALSE_NORTHING),
          new ParameterKey(3084, "ProjFalseOriginLongGeoKey", Parameter.ORIGIN_LONGITUDE),
          new ParameterKey(3085, "ProjFalseOriginLatGeoKey", Parameter.ORIGIN_LATITUDE),
          new ParameterKey(3086, "ProjFalseOriginEastingGeoKey", Parameter.FALSE_EASTING),
          new ParameterKey(3087, "ProjFalseOriginNorthingGeoKey", Parameter.FALSE_NORTHING),
          new ParameterKey(3088, "ProjCenterLongGeoKey", Parameter.ORIGIN_LONGITUDE),
          new ParameterKey(3089, "ProjCenterLatGeoKey", Parameter.ORIGIN_LATITUDE),
          new ParameterKey(3090, "ProjCenterEastingGeoKey", Parameter.FALSE_EASTING),
          new ParameterKey(3091, "ProjCenterNorthingGeoKey", Parameter.FALSE_NORTHING),
          new ParameterKey(3092, "ProjScaleAtNatOriginGeoKey", Parameter.SCALE_FACTOR),
          new ParameterKey(3093, "ProjScaleAtCenterGeoKey", Parameter.SCALE_FACTOR),
          new ParameterKey(3095, "ProjStraightVertPoleLongGeoKey", Parameter.ORIGIN_LONGITUDE));

  /** By method code, the keys that override the other keys of their parameter. */
  private static final Map<Integer, List<Integer>> PREFERRED_KEYS_BY_METHOD =
      Map.of(8, List.of(3084, 3085), 15, List.of(3095));

  /** The later datums that have a shift, although their ellipsoid is a geocentric one. */
  private static final Map<Integer, Integer> SYSTEMS_BY_DATUM = Map.of(1112, 6311, 1144, 6990);

  private static final int USER_DEFINED = 32767;
  private static final int GREENWICH_CODE = 8901;
  private static final int DEGREE_CODE = 9102;
  private static final int SUPPLIER_DEGREE_CODE = 9122;

  private final Map<Integer, double[]> valuesByKey;

  /** The text of all citation keys, each terminated by a vertical bar. */
  private final String citations;

  GeoKeys(TiffDirectory directory) {
    this(readNumericKeys(directory), directory.getText(ASCII_PARAMETERS_TAG));
  }

  GeoKeys(Map<Integer, double[]> valuesByKey, String citations) {
    this.valuesByKey = valuesByKey;
    this.citations = citations;
  }

  private static Map<Integer, double[]> readNumericKeys(TiffDirectory directory) {
    Map<Integer, double[]> valuesByKey = new HashMap<>();
    double[] entries = directory.getDoubles(KEY_DIRECTORY_TAG);
    double[] doubles = directory.getDoubles(DOUBLE_PARAMETERS_TAG);
    for (int index = 4; index + 3 < entries.length; index += 4) {
      int value = (int) entries[index + 3];
      int length = (int) entries[index + 2];
      if (entries[index + 1] == 0) {
        valuesByKey.put((int) entries[index], new double[] {value});
      } else if (entries[index + 1] == DOUBLE_PARAMETERS_TAG
          && length > 0
          && length <= doubles.length - value) {
        valuesByKey.put((int) entries[index], Arrays.copyOfRange(doubles, value, value + length));
      }
    }
    return valuesByKey;
  }

  /** Returns whether raster coordinates refer to pixel centres instead of corners. */
  boolean isPixelPoint() {
    return getCode(RASTER_TYPE) == 2;
  }

  /** Returns the projection, or nothing if the model coordinates are degrees from Greenwich. */
  Optional<MapProjection> createProjection() {
    int modelType = getCode(MODEL_TYPE);
    int code = getCode(PROJECTED_SYSTEM);
    boolean isProjected = modelType == 1 || (modelType != 2 && code != 0);
    Optional<String> wkt = findCitation("ESRI PE String");
    boolean hasOwnDefinition = wkt.isPresent() || getCode(METHOD) != 0;
    if (isProjected && isEpsgCode(code) && (EpsgTable.containsCode(code) || !hasOwnDefinition)) {
      CoordinateSystem registered = EpsgTable.getSystem(code);
      // A user-defined unit size may be a rounded copy of the code's.
      CoordinateSystem system =
          findMetersPerUnit()
              .filter(
                  meters ->
                      isEpsgCode(getCode(LINEAR_UNITS))
                          || Math.abs(meters / registered.metersPerUnit() - 1) > 1e-9)
              .map(registered::withUnit)
              .orElse(registered);
      if (getCode(METHOD) != 0) {
        readParameters(system.metersPerUnit()).checkAgreement(system, "EPSG:" + code);
      }
      return Optional.of(MapProjection.create(system, "EPSG:" + code));
    }
    if (wkt.isPresent() && modelType != 2) {
      // The registered shift of a geocentric datum is 0, and must not apply to a sphere in the WKT.
      Optional<List<Double>> registeredShift =
          findRegisteredDatum().filter(Datum::hasNonzeroShift).map(Datum::shift);
      CoordinateSystem system =
          Wkt.parseSystem(wkt.get(), findShift().or(() -> registeredShift).orElse(List.of()));
      if (findShift().isEmpty() && registeredShift.equals(Optional.of(system.datum().shift()))) {
        system = system.withRegions(findRegisteredDatum().orElseThrow().regions());
      }
      return MapProjection.createIfProjected(
          system.preferEquivalent(this::createUserDefinedSystem));
    }
    if (modelType == USER_DEFINED
        || (!isProjected
            && modelType != 2
            && (modelType != 0 || getCode(GEOGRAPHIC_SYSTEM) == 0))) {
      throw Failures.createInvalid(
          "the GeoTIFF keys define no geographic or projected coordinate system; assign one with `gdal_edit -a_srs`");
    }
    checkDegreesFromGreenwich();
    return isProjected
        ? MapProjection.createIfProjected(createUserDefinedSystem())
        : Optional.empty();
  }

  /** Returns the datum of model coordinates for which {@link #createProjection} gives nothing. */
  Datum readGeographicDatum() {
    return findCitation("ESRI PE String")
        .filter(_ -> findRegisteredDatum().isEmpty() && findShift().isEmpty())
        .flatMap(wkt -> Datum.findStated(() -> Wkt.parseSystem(wkt).datum()))
        .or(() -> Datum.findStated(this::readDatum))
        .orElse(Datum.WGS84);
  }

  private void checkDegreesFromGreenwich() {
    int units = getCode(ANGULAR_UNITS);
    if ((units != 0 && units != DEGREE_CODE && units != SUPPLIER_DEGREE_CODE)
        || (isEpsgCode(getCode(PRIME_MERIDIAN)) && getCode(PRIME_MERIDIAN) != GREENWICH_CODE)
        || findRegisteredDatum().filter(datum -> datum.primeMeridian() != 0).isPresent()
        || findNumber(PRIME_MERIDIAN_LONGITUDE).orElse(0.0) != 0) {
      throw CrsFailures.createUnsupported("a longitude that is not in degrees from Greenwich");
    }
  }

  private CoordinateSystem createUserDefinedSystem() {
    double metersPerUnit =
        findMetersPerUnit()
            .orElseThrow(
                () ->
                    Failures.createInvalid(
                        "ProjLinearUnitsGeoKey is missing; assign a coordinate system with `gdal_edit -a_srs`"));
    int projection = getCode(PROJECTION);
    if (projection / 200 == 80 && projection % 100 >= 1 && projection % 100 <= 60) {
      String utm = "+proj=utm +zone=" + projection % 100 + (projection > 16100 ? " +south" : "");
      return ProjString.parseSystem(utm, readDatum()).withUnit(metersPerUnit);
    }
    return CoordinateSystem.create(
            getMethod(), readParameters(metersPerUnit), readDatum(), metersPerUnit)
        .resolveSphericalVariant(citations);
  }

  private ProjectionMethod getMethod() {
    return switch (getCode(METHOD)) {
      case 1 -> ProjectionMethod.TRANSVERSE_MERCATOR;
      case 7 -> ProjectionMethod.MERCATOR;
      case 8 -> ProjectionMethod.LAMBERT_TWO_PARALLELS;
      case 9 -> ProjectionMethod.LAMBERT_ONE_PARALLEL;
      case 10 -> ProjectionMethod.AZIMUTHAL_EQUAL_AREA;
      case 11 -> ProjectionMethod.ALBERS;
      case 12 -> ProjectionMethod.AZIMUTHAL_EQUIDISTANT;
      case 14 -> ProjectionMethod.STEREOGRAPHIC;
      case 15 -> ProjectionMethod.POLAR_STEREOGRAPHIC;
      case 16 -> ProjectionMethod.DOUBLE_STEREOGRAPHIC;
      case 24 -> ProjectionMethod.SINUSOIDAL;
      case 27 -> ProjectionMethod.SOUTH_ORIENTED_TRANSVERSE_MERCATOR;
      case 28 -> ProjectionMethod.CYLINDRICAL_EQUAL_AREA;
      case 0 -> throw CrsFailures.createUnsupported("a projection without ProjCoordTransGeoKey");
      default ->
          throw CrsFailures.createUnsupported("GeoTIFF projection method " + getCode(METHOD));
    };
  }

  private StatedParameters readParameters(double metersPerUnit) {
    StatedParameters stated = new StatedParameters(parameter -> getKeys(parameter).getFirst().name);
    List<Integer> preferredCodes =
        PREFERRED_KEYS_BY_METHOD.getOrDefault(getCode(METHOD), List.of());
    for (Parameter parameter : Parameter.values()) {
      List<ParameterKey> keys =
          getKeys(parameter).stream().filter(key -> valuesByKey.containsKey(key.code)).toList();
      List<ParameterKey> preferred =
          keys.stream().filter(key -> preferredCodes.contains(key.code)).toList();
      for (ParameterKey key : preferred.isEmpty() ? keys : preferred) {
        stated.addValue(
            parameter,
            key.name,
            findNumber(key.code).orElseThrow() * (parameter.isOffset() ? metersPerUnit : 1));
      }
    }
    return stated;
  }

  private static List<ParameterKey> getKeys(Parameter parameter) {
    return PARAMETER_KEYS.stream().filter(key -> key.parameter == parameter).toList();
  }

  /** The classic geographic systems are numbered 2000 below their datums. */
  private Optional<Datum> findRegisteredDatum() {
    return EpsgTable.findDatum(getCode(GEOGRAPHIC_SYSTEM))
        .or(
            () ->
                EpsgTable.findDatum(
                    getCode(DATUM) / 1000 == 6
                        ? getCode(DATUM) - 2000
                        : SYSTEMS_BY_DATUM.getOrDefault(getCode(DATUM), 0)));
  }

  private Datum readDatum() {
    Optional<Datum> registered = findRegisteredDatum();
    // The geographic systems 4001 to 4036 stand for the ellipsoids 7001 to 7036.
    int ellipsoid = getCode(ELLIPSOID);
    Datum datum =
        findNumber(SEMI_MAJOR_AXIS)
            .flatMap(this::findEllipsoid)
            .filter(stated -> registered.filter(stated::hasSameEllipsoid).isEmpty())
            .or(() -> registered)
            .or(
                () ->
                    ellipsoid > 7000 && ellipsoid <= 7036
                        ? EpsgTable.findDatum(ellipsoid - 3000)
                        : Optional.empty())
            .or(
                () ->
                    findNumber(SEMI_MAJOR_AXIS).map(radius -> Datum.createFromAxes(radius, radius)))
            .orElseThrow(
                () ->
                    Failures.createInvalid(
                        "GeogSemiMajorAxisGeoKey is missing, and the geographic system %d is unknown; assign a coordinate system with `gdal_edit -a_srs`"
                            .formatted(getCode(GEOGRAPHIC_SYSTEM))));
    Optional<List<Double>> shift = findShift();
    if (shift.isPresent()) {
      return datum.withShift(shift.get());
    }
    List<String> names =
        isEpsgCode(getCode(GEOGRAPHIC_SYSTEM))
            ? List.of("EPSG:" + getCode(GEOGRAPHIC_SYSTEM))
            : Stream.of("Datum", "GCS Name")
                .flatMap(label -> findCitation(label).stream())
                .toList();
    // The geographic systems 4001 to 4045 name an ellipsoid, and no datum.
    boolean isUnspecified = getCode(GEOGRAPHIC_SYSTEM) > 4000 && getCode(GEOGRAPHIC_SYSTEM) <= 4045;
    return datum.resolveShift(registered, isUnspecified ? List.of() : names);
  }

  private Optional<List<Double>> findShift() {
    return Optional.ofNullable(valuesByKey.get(TO_WGS84))
        .map(values -> Arrays.stream(values).boxed().toList());
  }

  private Optional<Datum> findEllipsoid(double major) {
    return findNumber(SEMI_MINOR_AXIS)
        .map(minor -> Datum.createFromAxes(major, minor))
        .or(
            () ->
                findNumber(INVERSE_FLATTENING)
                    .map(inverse -> Datum.createFromFlattening(major, inverse)));
  }

  /** Finds the linear unit in its keys or, as ERDAS IMAGINE and GDAL write it, in a citation. */
  private Optional<Double> findMetersPerUnit() {
    int code = getCode(LINEAR_UNITS);
    if (isEpsgCode(code)) {
      return Optional.of(
          LinearUnits.findMeters(code)
              .or(() -> findNumber(LINEAR_UNIT_SIZE))
              .orElseThrow(() -> CrsFailures.createUnsupported("linear unit EPSG:" + code)));
    }
    Optional<String> name =
        Stream.of("GeoTIFF Units", "LUnits", "Units")
            .flatMap(label -> findCitation(label).stream())
            .findFirst();
    return findNumber(LINEAR_UNIT_SIZE)
        .or(
            () ->
                name.map(
                    text ->
                        LinearUnits.findMeters(text)
                            .orElseThrow(
                                () ->
                                    CrsFailures.createUnsupported("linear unit '" + text + "'"))));
  }

  /** Finds the value of a field {@code label = value} of the citations. */
  private Optional<String> findCitation(String label) {
    return Pattern.compile("(?i)(?:^|[|\\n])" + label + " = ([^|\\n]+)")
        .matcher(citations)
        .results()
        .map(match -> match.group(1).strip())
        .findFirst();
  }

  private static boolean isEpsgCode(int code) {
    return code != 0 && code != USER_DEFINED;
  }

  /** Returns the value of {@code key}, or 0, which GeoTIFF defines as undefined. */
  private int getCode(int key) {
    return findNumber(key).orElse(0.0).intValue();
  }

  private Optional<Double> findNumber(int key) {
    return Optional.ofNullable(valuesByKey.get(key)).map(values -> values[0]);
  }
}

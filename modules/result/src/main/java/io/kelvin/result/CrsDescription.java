package io.kelvin.result;

import io.kelvin.core.Json;
import io.kelvin.core.crs.CoordinateSystem;
import io.kelvin.core.crs.Datum;
import io.kelvin.core.crs.GridCrs;
import io.kelvin.core.crs.Parameter;
import io.kelvin.core.crs.ProjectionMethod;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A projected grid's coordinate system in the terms of CF, WKT 1 and GeoTIFF. */
public final class CrsDescription {
  private static final String WGS84_NAME = "WGS 84";

  /** A parameter, with its name in each format. */
  public enum Key {
    ORIGIN_LATITUDE(
        Parameter.ORIGIN_LATITUDE, "latitude_of_projection_origin", "latitude_of_origin", 3081),
    FALSE_ORIGIN_LATITUDE(
        Parameter.ORIGIN_LATITUDE, "latitude_of_projection_origin", "latitude_of_origin", 3085),
    CENTER_LATITUDE(
        Parameter.ORIGIN_LATITUDE, "latitude_of_projection_origin", "latitude_of_center", 3089),
    CENTRAL_MERIDIAN(
        Parameter.ORIGIN_LONGITUDE, "longitude_of_central_meridian", "central_meridian", 3080),
    FALSE_ORIGIN_LONGITUDE(
        Parameter.ORIGIN_LONGITUDE, "longitude_of_central_meridian", "central_meridian", 3084),
    ORIGIN_LONGITUDE(
        Parameter.ORIGIN_LONGITUDE, "longitude_of_projection_origin", "central_meridian", 3080),
    CENTER_LONGITUDE(
        Parameter.ORIGIN_LONGITUDE, "longitude_of_projection_origin", "longitude_of_center", 3088),
    VERTICAL_LONGITUDE(
        Parameter.ORIGIN_LONGITUDE,
        "straight_vertical_longitude_from_pole",
        "central_meridian",
        3095),
    ALBERS_LATITUDE(
        Parameter.ORIGIN_LATITUDE, "latitude_of_projection_origin", "latitude_of_center", 3081),
    ALBERS_LONGITUDE(
        Parameter.ORIGIN_LONGITUDE, "longitude_of_central_meridian", "longitude_of_center", 3080),
    FIRST_PARALLEL(Parameter.FIRST_PARALLEL, "standard_parallel", "standard_parallel_1", 3078),
    SECOND_PARALLEL(Parameter.SECOND_PARALLEL, "standard_parallel", "standard_parallel_2", 3079),
    POLAR_PARALLEL(Parameter.FIRST_PARALLEL, "standard_parallel", "latitude_of_origin", 3081),
    ORIGIN_SCALE(Parameter.SCALE_FACTOR, "scale_factor_at_projection_origin", "scale_factor", 3092),
    MERIDIAN_SCALE(
        Parameter.SCALE_FACTOR, "scale_factor_at_central_meridian", "scale_factor", 3092),
    FALSE_EASTING(Parameter.FALSE_EASTING, "false_easting", "false_easting", 3082),
    FALSE_NORTHING(Parameter.FALSE_NORTHING, "false_northing", "false_northing", 3083);

    private final Parameter parameter;
    private final String cfName;
    private final String wktName;
    private final int geoTiffCode;

    Key(Parameter parameter, String cfName, String wktName, int geoTiffCode) {
      this.parameter = parameter;
      this.cfName = cfName;
      this.wktName = wktName;
      this.geoTiffCode = geoTiffCode;
    }

    public int getGeoTiffCode() {
      return geoTiffCode;
    }
  }

  private record Method(String cfName, String wktName, int geoTiffCode, List<Key> keys) {}

  private final GridCrs crs;
  private final CoordinateSystem system;
  private final Method method;

  public CrsDescription(GridCrs crs) {
    this.crs = crs;
    system = crs.system();
    method = describeMethod(crs);
  }

  private static Method describeMethod(GridCrs crs) {
    boolean hasParallel = crs.trueScaleLatitude().isPresent();
    return switch (crs.system().method()) {
      case TRANSVERSE_MERCATOR, UNIVERSAL_TRANSVERSE_MERCATOR ->
          new Method(
              "transverse_mercator",
              "Transverse_Mercator",
              1,
              List.of(Key.ORIGIN_LATITUDE, Key.CENTRAL_MERIDIAN, Key.MERIDIAN_SCALE));
      case MERCATOR ->
          new Method(
              "mercator",
              hasParallel ? "Mercator_2SP" : "Mercator_1SP",
              7,
              List.of(Key.ORIGIN_LONGITUDE, hasParallel ? Key.FIRST_PARALLEL : Key.ORIGIN_SCALE));
      case LAMBERT_TWO_PARALLELS ->
          crs.system().getValue(Parameter.SCALE_FACTOR) == 1
              ? new Method(
                  "lambert_conformal_conic",
                  "Lambert_Conformal_Conic_2SP",
                  8,
                  List.of(
                      Key.FALSE_ORIGIN_LATITUDE,
                      Key.FALSE_ORIGIN_LONGITUDE,
                      Key.FIRST_PARALLEL,
                      Key.SECOND_PARALLEL))
              : new Method(
                  "lambert_conformal_conic",
                  "Lambert_Conformal_Conic_1SP",
                  9,
                  List.of(Key.ORIGIN_LATITUDE, Key.CENTRAL_MERIDIAN, Key.ORIGIN_SCALE));
      case AZIMUTHAL_EQUAL_AREA ->
          new Method(
              "lambert_azimuthal_equal_area",
              "Lambert_Azimuthal_Equal_Area",
              10,
              List.of(Key.CENTER_LATITUDE, Key.CENTER_LONGITUDE));
      case ALBERS ->
          new Method(
              "albers_conical_equal_area",
              "Albers_Conic_Equal_Area",
              11,
              List.of(
                  Key.ALBERS_LATITUDE,
                  Key.ALBERS_LONGITUDE,
                  Key.FIRST_PARALLEL,
                  Key.SECOND_PARALLEL));
      case POLAR_STEREOGRAPHIC ->
          new Method(
              "polar_stereographic",
              "Polar_Stereographic",
              15,
              hasParallel
                  ? List.of(Key.POLAR_PARALLEL, Key.VERTICAL_LONGITUDE)
                  : List.of(Key.ORIGIN_LATITUDE, Key.VERTICAL_LONGITUDE, Key.ORIGIN_SCALE));
      case SINUSOIDAL -> new Method("sinusoidal", "Sinusoidal", 24, List.of(Key.CENTER_LONGITUDE));
      case CYLINDRICAL_EQUAL_AREA ->
          new Method(
              "lambert_cylindrical_equal_area",
              "Cylindrical_Equal_Area",
              28,
              List.of(Key.FIRST_PARALLEL, Key.CENTRAL_MERIDIAN));
      default -> throw new IllegalArgumentException("no grid has the system " + crs.system());
    };
  }

  /** Returns the value of ProjCoordTransGeoKey. */
  public int getGeoTiffMethodCode() {
    return method.geoTiffCode;
  }

  public List<Key> getKeys() {
    return Stream.concat(method.keys.stream(), Stream.of(Key.FALSE_EASTING, Key.FALSE_NORTHING))
        .toList();
  }

  /** Returns the value of one of {@link #getKeys}, in degrees or in the system's unit. */
  public double getValue(Key key) {
    if (key.parameter == Parameter.FIRST_PARALLEL && crs.trueScaleLatitude().isPresent()) {
      return crs.trueScaleLatitude().getAsDouble();
    }
    return system.getValue(key.parameter) / (key.parameter.isOffset() ? system.metersPerUnit() : 1);
  }

  /** Returns whether the datum is WGS 84, which a PROJ string with its ellipsoid implies. */
  public boolean isWgs84() {
    return crs.epsgCode().isPresent()
        ? crs.name().startsWith(WGS84_NAME + " /")
        : system.datum().major() == Datum.WGS84.major()
            && Math.abs(system.datum().minor() - Datum.WGS84.minor()) < 1e-6;
  }

  Map<String, Object> createCfAttributes() {
    Map<String, Object> attributes = Json.createObject("grid_mapping_name", method.cfName);
    for (Key key : getKeys()) {
      attributes.merge(key.cfName, getValue(key), List::of);
    }
    // CF requires these two, which the other formats imply.
    if (system.method() == ProjectionMethod.POLAR_STEREOGRAPHIC) {
      attributes.putIfAbsent(Key.ORIGIN_LATITUDE.cfName, getValue(Key.ORIGIN_LATITUDE));
    } else if (system.method() == ProjectionMethod.LAMBERT_TWO_PARALLELS) {
      attributes.putIfAbsent(Key.FIRST_PARALLEL.cfName, getValue(Key.FIRST_PARALLEL));
    }
    Datum datum = system.datum();
    if (datum.isSphere()) {
      attributes.put("earth_radius", datum.major());
    } else {
      attributes.put("semi_major_axis", datum.major());
      attributes.put("inverse_flattening", computeInverseFlattening(datum));
    }
    attributes.put("longitude_of_prime_meridian", 0.0);
    attributes.put("crs_wkt", formatWkt());
    return attributes;
  }

  private String formatWkt() {
    StringBuilder wkt =
        new StringBuilder(
            "PROJCS[\"%s\",%s,PROJECTION[\"%s\"]"
                .formatted(crs.name(), formatGeographicWkt(), method.wktName));
    for (Key key : getKeys()) {
      wkt.append(",PARAMETER[\"%s\",%s]".formatted(key.wktName, formatNumber(getValue(key))));
    }
    String unitName = system.metersPerUnit() == 1 ? "metre" : crs.formatUnits();
    wkt.append(",UNIT[\"%s\",%s]".formatted(unitName, formatNumber(system.metersPerUnit())));
    if (isWgs84() && system.datum().isSphere()) {
      // WKT 1 has no method for Web Mercator's spherical formulas on an ellipsoid.
      wkt.append(",EXTENSION[\"PROJ4\",\"%s\"]".formatted(crs.definition()));
    }
    crs.epsgCode().ifPresent(code -> wkt.append(",AUTHORITY[\"EPSG\",\"" + code + "\"]"));
    return wkt.append("]").toString();
  }

  private String formatGeographicWkt() {
    if (isWgs84()) {
      return GridMapping.WKT;
    }
    // A registered name has the form "GEOGRAPHIC SYSTEM / PROJECTION".
    int separator = crs.name().indexOf(" / ");
    String name = separator < 0 ? GridCrs.UNKNOWN_NAME : crs.name().substring(0, separator);
    return "GEOGCS[\"%s\",DATUM[\"%s\",SPHEROID[\"unknown\",%s,%s]],%s]"
        .formatted(
            name,
            name,
            formatNumber(system.datum().major()),
            formatNumber(computeInverseFlattening(system.datum())),
            GridMapping.ANGLES_WKT);
  }

  /** Returns 0 for a sphere. Rounding recovers the value that defines the ellipsoid. */
  private static double computeInverseFlattening(Datum datum) {
    return datum.isSphere()
        ? 0
        : BigDecimal.valueOf(datum.major() / (datum.major() - datum.minor()))
            .round(new MathContext(12))
            .doubleValue();
  }

  private static String formatNumber(double value) {
    return BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
  }
}

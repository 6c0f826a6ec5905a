package io.kelvin.core.crs;

import static io.kelvin.core.crs.Parameter.FALSE_EASTING;
import static io.kelvin.core.crs.Parameter.FALSE_NORTHING;
import static io.kelvin.core.crs.Parameter.FIRST_PARALLEL;
import static io.kelvin.core.crs.Parameter.ORIGIN_LATITUDE;
import static io.kelvin.core.crs.Parameter.ORIGIN_LONGITUDE;
import static io.kelvin.core.crs.Parameter.SATELLITE_HEIGHT;
import static io.kelvin.core.crs.Parameter.SCALE_FACTOR;
import static io.kelvin.core.crs.Parameter.SECOND_PARALLEL;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The supported projections, and the parameters that each requires in every file format. */
public enum ProjectionMethod {
  GEOGRAPHIC("longlat"),
  TRANSVERSE_MERCATOR("tmerc"),
  /** A transverse Mercator that a file states by its zone. */
  UNIVERSAL_TRANSVERSE_MERCATOR("tmerc"),
  /** The axes point west and south. */
  SOUTH_ORIENTED_TRANSVERSE_MERCATOR("tmerc"),
  MERCATOR("merc"),
  SWISS_OBLIQUE_MERCATOR("somerc"),
  LAMBERT_ONE_PARALLEL("lcc"),
  LAMBERT_TWO_PARALLELS("lcc"),
  ALBERS("aea"),
  AZIMUTHAL_EQUAL_AREA("laea"),
  AZIMUTHAL_EQUIDISTANT("aeqd"),
  CYLINDRICAL_EQUAL_AREA("cea"),
  POLAR_STEREOGRAPHIC("stere"),
  STEREOGRAPHIC("stere"),
  DOUBLE_STEREOGRAPHIC("sterea"),
  SINUSOIDAL("sinu"),
  GEOSTATIONARY_SWEEP_X("geos"),
  GEOSTATIONARY_SWEEP_Y("geos");

  /** Above every false origin of EPSG, whose largest is 64,500 km. */
  private static final double MAX_OFFSET_METERS = 1e8;

  private final String projName;

  ProjectionMethod(String projName) {
    this.projName = projName;
  }

  public String getProjName() {
    return projName;
  }

  public boolean isGeostationary() {
    return projName.equals("geos");
  }

  public boolean isCylindrical() {
    return this == MERCATOR || this == CYLINDRICAL_EQUAL_AREA;
  }

  /** Returns whether a latitude of true scale can take the role of the scale factor. */
  public boolean hasTrueScaleLatitude() {
    return isCylindrical() || this == POLAR_STEREOGRAPHIC;
  }

  /** Returns the scale factor at the origin for which the scale is true at {@code latitude}. */
  double computeScaleFactor(double latitude, Datum datum) {
    double eccentricity = Math.sqrt(1 - StrictMath.pow(datum.minor() / datum.major(), 2));
    double sine = StrictMath.sin(Math.toRadians(Math.abs(latitude)));
    if (isCylindrical()) {
      return StrictMath.cos(Math.toRadians(latitude))
          / Math.sqrt(1 - StrictMath.pow(eccentricity * sine, 2));
    }
    return (1 + sine)
        / 2
        * StrictMath.pow((1 + eccentricity) / (1 + eccentricity * sine), (1 + eccentricity) / 2)
        * StrictMath.pow((1 - eccentricity) / (1 - eccentricity * sine), (1 - eccentricity) / 2);
  }

  /** Returns the validated values that define this projection. */
  Map<Parameter, Double> resolveParameters(StatedParameters stated, Datum datum) {
    Map<Parameter, Double> values = new EnumMap<>(Parameter.class);
    if (this == GEOGRAPHIC) {
      return values;
    }
    Stream.concat(
            getSpecificParameters().stream(),
            Stream.of(ORIGIN_LONGITUDE, FALSE_EASTING, FALSE_NORTHING))
        .forEach(parameter -> values.put(parameter, getValidValue(stated, parameter)));
    if (hasTrueScaleLatitude()) {
      values.putAll(resolveScale(stated, datum));
    } else if (stated.contains(SCALE_FACTOR) && !values.containsKey(SCALE_FACTOR)) {
      if (this != LAMBERT_TWO_PARALLELS && stated.getValue(SCALE_FACTOR) != 1) {
        throw stated.createInvalid(SCALE_FACTOR, "1 for +proj=" + projName);
      }
      values.put(SCALE_FACTOR, getValidValue(stated, SCALE_FACTOR));
    }
    if (this == POLAR_STEREOGRAPHIC) {
      Parameter latitude =
          stated.contains(ORIGIN_LATITUDE) || !stated.contains(FIRST_PARALLEL)
              ? ORIGIN_LATITUDE
              : FIRST_PARALLEL;
      if (stated.getValue(latitude) == 0) {
        throw stated.createInvalid(latitude, "a latitude in the hemisphere of the pole");
      }
      values.put(ORIGIN_LATITUDE, Math.copySign(90, stated.getValue(latitude)));
    } else if (this == LAMBERT_ONE_PARALLEL) {
      values.put(FIRST_PARALLEL, stated.getValue(ORIGIN_LATITUDE));
      values.put(SECOND_PARALLEL, stated.getValue(ORIGIN_LATITUDE));
    }
    return values;
  }

  private List<Parameter> getSpecificParameters() {
    return switch (this) {
      case TRANSVERSE_MERCATOR,
          UNIVERSAL_TRANSVERSE_MERCATOR,
          SOUTH_ORIENTED_TRANSVERSE_MERCATOR,
          SWISS_OBLIQUE_MERCATOR,
          LAMBERT_ONE_PARALLEL,
          STEREOGRAPHIC,
          DOUBLE_STEREOGRAPHIC ->
          List.of(ORIGIN_LATITUDE, SCALE_FACTOR);
      case LAMBERT_TWO_PARALLELS, ALBERS ->
          List.of(ORIGIN_LATITUDE, FIRST_PARALLEL, SECOND_PARALLEL);
      case AZIMUTHAL_EQUAL_AREA, AZIMUTHAL_EQUIDISTANT -> List.of(ORIGIN_LATITUDE);
      case GEOSTATIONARY_SWEEP_X, GEOSTATIONARY_SWEEP_Y -> List.of(SATELLITE_HEIGHT);
      case GEOGRAPHIC, MERCATOR, CYLINDRICAL_EQUAL_AREA, POLAR_STEREOGRAPHIC, SINUSOIDAL ->
          List.of();
    };
  }

  /**
   * Combines the scale factor and the latitude of true scale. Writers give the unused one its
   * neutral value, and WKT 1 and GeoTIFF store that latitude as the latitude of origin.
   */
  private Map<Parameter, Double> resolveScale(StatedParameters stated, Datum datum) {
    Map<Parameter, Double> values = new EnumMap<>(Parameter.class);
    double scale = 1;
    for (Parameter parameter : List.of(FIRST_PARALLEL, ORIGIN_LATITUDE, SCALE_FACTOR)) {
      if (stated.contains(parameter)) {
        double value = getValidValue(stated, parameter);
        double candidate = parameter == SCALE_FACTOR ? value : computeScaleFactor(value, datum);
        if (scale == 1) {
          scale = candidate;
          if (parameter != SCALE_FACTOR && scale != 1) {
            values.put(FIRST_PARALLEL, value);
          }
        } else if (candidate != 1 && Math.abs(candidate - scale) > 1e-4) {
          throw stated.createInvalid(
              parameter,
              "agreement with the latitude of true scale, whose scale factor is " + scale);
        }
      }
    }
    if (scale == 1 && !stated.contains(FIRST_PARALLEL) && !stated.contains(SCALE_FACTOR)) {
      throw stated.createMissing(List.of(FIRST_PARALLEL, SCALE_FACTOR));
    }
    values.put(SCALE_FACTOR, scale);
    return values;
  }

  private static double getValidValue(StatedParameters stated, Parameter parameter) {
    double value = stated.getValue(parameter);
    if (parameter.isAngle()) {
      int limit = parameter == ORIGIN_LONGITUDE ? 360 : 90;
      if (Math.abs(value) > limit) {
        throw stated.createInvalid(parameter, "-%d to %d degrees".formatted(limit, limit));
      }
    } else if (parameter.isOffset()) {
      if (Math.abs(value) > MAX_OFFSET_METERS) {
        throw stated.createInvalid(parameter, "at most 1e8 m after conversion from the axis units");
      }
    } else if (value <= 0) {
      throw stated.createInvalid(parameter, "a positive number");
    }
    return value;
  }
}

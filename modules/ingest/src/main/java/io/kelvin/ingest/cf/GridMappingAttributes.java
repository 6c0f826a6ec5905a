package io.kelvin.ingest.cf;

import io.kelvin.core.crs.Datum;
import io.kelvin.core.crs.EpsgTable;
import io.kelvin.core.crs.Parameter;
import io.kelvin.core.crs.ProjectionMethod;
import io.kelvin.core.crs.StatedParameters;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.NumericArray;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads the single-property attributes of a CF grid mapping: method, parameters and datum. */
record GridMappingAttributes(Attributes attributes) {
  String getMethodName() {
    return attributes.getText("grid_mapping_name").toLowerCase(Locale.ROOT);
  }

  Optional<ProjectionMethod> findMethod() {
    return Optional.ofNullable(
        switch (getMethodName()) {
          case "latitude_longitude" -> ProjectionMethod.GEOGRAPHIC;
          case "transverse_mercator" -> ProjectionMethod.TRANSVERSE_MERCATOR;
          case "mercator" -> ProjectionMethod.MERCATOR;
          case "polar_stereographic" -> ProjectionMethod.POLAR_STEREOGRAPHIC;
          case "stereographic" -> ProjectionMethod.STEREOGRAPHIC;
          case "oblique_stereographic" -> ProjectionMethod.DOUBLE_STEREOGRAPHIC;
          case "lambert_azimuthal_equal_area" -> ProjectionMethod.AZIMUTHAL_EQUAL_AREA;
          case "lambert_cylindrical_equal_area" -> ProjectionMethod.CYLINDRICAL_EQUAL_AREA;
          case "lambert_conformal_conic" -> ProjectionMethod.LAMBERT_TWO_PARALLELS;
          case "albers_conical_equal_area" -> ProjectionMethod.ALBERS;
          case "azimuthal_equidistant" -> ProjectionMethod.AZIMUTHAL_EQUIDISTANT;
          case "sinusoidal" -> ProjectionMethod.SINUSOIDAL;
          case "geostationary" -> findSweepMethod().orElse(null);
          default -> null;
        });
  }

  private Optional<ProjectionMethod> findSweepMethod() {
    String axes =
        attributes.getText("sweep_angle_axis") + "/" + attributes.getText("fixed_angle_axis");
    return switch (axes.toLowerCase(Locale.ROOT)) {
      case "x/", "/y", "x/y" -> Optional.of(ProjectionMethod.GEOSTATIONARY_SWEEP_X);
      case "y/", "/x", "y/x" -> Optional.of(ProjectionMethod.GEOSTATIONARY_SWEEP_Y);
      default -> Optional.empty();
    };
  }

  private static List<String> getNames(Parameter parameter) {
    return switch (parameter) {
      case ORIGIN_LATITUDE -> List.of("latitude_of_projection_origin");
      case ORIGIN_LONGITUDE ->
          List.of(
              "longitude_of_projection_origin",
              "longitude_of_central_meridian",
              "straight_vertical_longitude_from_pole");
      case FIRST_PARALLEL -> List.of("standard_parallel", "standard_parallel_1");
      case SECOND_PARALLEL -> List.of("standard_parallel", "standard_parallel_2");
      case SCALE_FACTOR ->
          List.of("scale_factor_at_projection_origin", "scale_factor_at_central_meridian");
      case FALSE_EASTING -> List.of("false_easting");
      case FALSE_NORTHING -> List.of("false_northing");
      case SATELLITE_HEIGHT -> List.of("perspective_point_height");
    };
  }

  /** Reads each parameter once for each of the unit factors that {@code unitFactors} gives it. */
  StatedParameters readParameters(Function<Parameter, List<Double>> unitFactors) {
    StatedParameters stated =
        new StatedParameters(parameter -> String.join(" or ", getNames(parameter)));
    for (Parameter parameter : Parameter.values()) {
      for (String name : getNames(parameter)) {
        List<Double> values = getNumbers(name);
        if (values.size() > (name.equals("standard_parallel") ? 2 : 1)) {
          throw Failures.createInvalid(
              "attribute " + name + " has too many values: " + Failures.formatList(values));
        } else if (!values.isEmpty()) {
          double value =
              parameter == Parameter.SECOND_PARALLEL ? values.getLast() : values.getFirst();
          unitFactors
              .apply(parameter)
              .forEach(factor -> stated.addValue(parameter, name, value * factor));
        }
      }
    }
    return stated;
  }

  /** Finds the semi-major axis under CF's names, or those of NSIDC, AWIPS, GDAL and AppEEARS. */
  Optional<Double> findMajorAxis() {
    return findLength("semi_major_axis", "semimajor_radius", "semi_major")
        .or(this::findSphereRadius);
  }

  private Optional<Double> findSphereRadius() {
    return findLength("earth_radius", "spherical_earth_radius_meters", "radius_of_sphere");
  }

  /** Returns the datum. A mapping that states no figure of the Earth is on WGS 84, as in GDAL. */
  Datum readDatum() {
    List<String> names =
        Stream.of(
                "horizontal_datum_name",
                "geographic_crs_name",
                "geographic_coordinate_system_name",
                "datum")
            .map(attributes::getText)
            .filter(name -> !name.isEmpty())
            .toList();
    Datum datum = findMajorAxis().map(this::createEllipsoid).orElseGet(() -> getNamedDatum(names));
    datum = datum.withPrimeMeridian(findPrimeMeridian().orElse(datum.primeMeridian()));
    if (Datum.isParisMeridianInGrads(datum.primeMeridian())) {
      throw Failures.createInvalid(
          "longitude_of_prime_meridian is in grads; give all angles in degrees, or add crs_wkt");
    }
    List<Double> shift = new ArrayList<>(getNumbers("towgs84"));
    if (shift.size() == 6) {
      shift.add(0.0); // CF allows the scale difference to be omitted.
    }
    return shift.isEmpty() ? datum.resolveShift(Optional.empty(), names) : datum.withShift(shift);
  }

  Optional<Double> findPrimeMeridian() {
    return findNumber("longitude_of_prime_meridian");
  }

  private Datum createEllipsoid(double major) {
    return findLength("semi_minor_axis", "semiminor_radius", "semi_minor")
        .map(minor -> Datum.createFromAxes(major, minor))
        .orElseGet(
            () -> Datum.createFromFlattening(major, findNumber("inverse_flattening").orElse(0.0)));
  }

  private Datum getNamedDatum(List<String> datumNames) {
    List<String> names =
        Stream.concat(
                datumNames.stream(),
                Stream.of(
                    attributes.getText("reference_ellipsoid_name", "ellipsoid", "earth_shape")))
            .filter(name -> !name.isEmpty() && !name.equalsIgnoreCase("unknown"))
            .toList();
    if (names.stream().allMatch(name -> name.matches("(?i)GRS.?(19)?80"))) {
      return Datum.WGS84;
    }
    return EpsgTable.findDatum(names)
        .orElseThrow(
            () ->
                Failures.createInvalid(
                    "the ellipsoid of "
                        + names
                        + " is unknown; add semi_major_axis and semi_minor_axis"));
  }

  /** Converts to metres a radius that is in kilometres, as older GRIB converters write it. */
  private Optional<Double> findLength(String... names) {
    return findNumber(names).map(length -> length > 6300 && length < 6400 ? length * 1000 : length);
  }

  private Optional<Double> findNumber(String... names) {
    return Arrays.stream(names).flatMap(name -> getNumbers(name).stream()).findFirst();
  }

  /** Returns the values of the attribute {@code name}, which may be text; none if it is absent. */
  private List<Double> getNumbers(String name) {
    NumericArray numbers = attributes.getNumbers(name);
    if (numbers != null) {
      return IntStream.range(0, numbers.getLength())
          .mapToObj(index -> numbers.getNumber(index).doubleValue())
          .toList();
    }
    try {
      return attributes.contains(name)
          ? Arrays.stream(attributes.getText(name).split("[\\s,]+")).map(Double::valueOf).toList()
          : List.of();
    } catch (NumberFormatException _) {
      throw Failures.createInvalid(
          "attribute %s is '%s'; expected a number".formatted(name, attributes.getText(name)));
    }
  }
}

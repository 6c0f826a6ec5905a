package io.kelvin.ingest.cf;

import io.kelvin.core.KelvinException;
import io.kelvin.core.crs.CoordinateSystem;
import io.kelvin.core.crs.CrsFailures;
import io.kelvin.core.crs.Datum;
import io.kelvin.core.crs.EpsgTable;
import io.kelvin.core.crs.LinearUnits;
import io.kelvin.core.crs.Parameter;
import io.kelvin.core.crs.ProjString;
import io.kelvin.core.crs.ProjectionMethod;
import io.kelvin.core.crs.StatedParameters;
import io.kelvin.ingest.projection.Wkt;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.NumericArray;
import io.kelvin.ingest.source.SourceVariable;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The CF grid mapping variable at {@code path}. A complete definition (WKT, PROJ string or EPSG
 * code) is preferred, since the single-property attributes cannot express every parameter; those
 * that are present must agree with it.
 */
record GridMapping(String path, Attributes attributes) {
  /** A coordinate system, and the factors from the units of the x and y axes to its unit. */
  record Georeference(CoordinateSystem system, double xFactor, double yFactor) {}

  /** The attributes that hold a complete definition, in groups of descending precedence. */
  private static final List<List<String>> DEFINITION_NAMES =
      List.of(
          List.of("crs_wkt", "spatial_ref"),
          List.of("esri_pe_string", "wkt"),
          List.of(
              "proj4", "proj4text", "proj4_string", "proj4string", "proj4_params", "proj_params"),
          List.of("epsg_code", "EPSG_code", "epsg", "srid"));

  private static final Pattern EPSG_CODE =
      Pattern.compile(
          "(?i)(?:(?:\\+init=|urn:ogc:def:crs:)?epsg:(?:[\\d.]*:)?)?(\\d{4,6})(?: \\+no_defs)?");

  private static final Pattern POLE_ROTATION =
      Pattern.compile("(?i)proj=ob_tran|pole[ _]rotation|rotated_(pole|lat)");

  private static final Pattern GEOGRAPHIC_DEFINITION =
      Pattern.compile("(?i)^GEO[DG]\\w*\\s*\\[|proj=(longlat|latlong|lonlat|latlon)\\b");

  private static final Pattern OTHER_PRIME_MERIDIAN =
      Pattern.compile(
          "(?i)PRIMEM\\s*\\[\\s*\"[^\"]*\"\\s*,\\s*-?[0.]*[1-9]|\\+pm=(?!greenwich|-?[0.]+(\\s|$))");

  /** Returns whether the attributes describe a coordinate system. */
  boolean hasDefinition() {
    return attributes.contains("grid_mapping_name") || !findDefinitionNames().isEmpty();
  }

  /** Refuses a geographic mapping whose longitude variable does not count from Greenwich. */
  void checkPrimeMeridian() {
    if (getProperties().getMethodName().equals("latitude_longitude")
        && getProperties().findPrimeMeridian().orElse(0.0) != 0) {
      throw CrsFailures.createUnsupported("the non-zero longitude_of_prime_meridian of " + path);
    }
    for (String name : findDefinitionNames()) {
      String text = getDefinitionText(name);
      if (GEOGRAPHIC_DEFINITION.matcher(text).find() && OTHER_PRIME_MERIDIAN.matcher(text).find()) {
        throw CrsFailures.createUnsupported(
            "the non-zero prime meridian in attribute " + name + " of " + path);
      }
    }
  }

  /** Returns whether the method name, a parameter or any definition states a rotated pole. */
  boolean isRotatedPole() {
    return getProperties().getMethodName().startsWith("rotated_")
        || (getProperties().getMethodName().isEmpty()
            && (attributes.contains("grid_north_pole_latitude")
                || attributes.contains("grid_south_pole_latitude")))
        || DEFINITION_NAMES.stream()
            .flatMap(List::stream)
            .anyMatch(name -> POLE_ROTATION.matcher(getDefinitionText(name)).find());
  }

  /** Returns whether the axes are other than true latitude and longitude, supported or not. */
  boolean isProjected() {
    List<String> names = findDefinitionNames();
    if (isRotatedPole() || !getProperties().getMethodName().isEmpty() || names.isEmpty()) {
      return isRotatedPole() || !getProperties().getMethodName().matches("(latitude_longitude)?");
    }
    try {
      return parseDefinition(names.getFirst()).method() != ProjectionMethod.GEOGRAPHIC;
    } catch (KelvinException _) {
      return !GEOGRAPHIC_DEFINITION.matcher(getDefinitionText(names.getFirst())).find();
    }
  }

  /** Returns the datum of the first usable definition, else of the properties, else WGS 84. */
  Datum readDatum() {
    try {
      return DEFINITION_NAMES.stream()
          .flatMap(List::stream)
          .filter(name -> !getDefinitionText(name).isEmpty())
          .flatMap(name -> Datum.findStated(() -> parseDefinition(name).datum()).stream())
          .findFirst()
          .map(this::addStatedShift)
          .or(() -> Datum.findStated(getProperties()::readDatum))
          .orElse(Datum.WGS84);
    } catch (KelvinException e) {
      throw Failures.addContext("grid mapping " + path, e);
    }
  }

  /** The attribute towgs84 applies if the definition has no shift for {@code datum}. */
  private Datum addStatedShift(Datum datum) {
    return datum.shift().isEmpty() && attributes.contains("towgs84")
        ? Datum.findStated(getProperties()::readDatum).orElse(datum)
        : datum;
  }

  Georeference createGeoreference(SourceVariable x, SourceVariable y) {
    try {
      List<String> names = findDefinitionNames();
      CoordinateSystem system =
          names.isEmpty()
              ? createFromProperties(x, y)
              : createFromDefinitions(names, x).preferEquivalent(() -> createFromProperties(x, y));
      if (system.method() == ProjectionMethod.GEOGRAPHIC) {
        return new Georeference(system, 1, 1);
      }
      // The unit of a geostationary view is the radian, which is the satellite's height in metres.
      double metersPerUnit =
          system.method().isGeostationary()
              ? system.getValue(Parameter.SATELLITE_HEIGHT)
              : system.metersPerUnit();

      return new Georeference(
          system.withUnit(metersPerUnit),
          getAxisMeters(x, system) / metersPerUnit,
          getAxisMeters(y, system) / metersPerUnit);
    } catch (KelvinException e) {
      throw Failures.addContext("grid mapping " + path, e);
    }
  }

  private GridMappingAttributes getProperties() {
    return new GridMappingAttributes(attributes);
  }

  private List<String> findDefinitionNames() {
    return DEFINITION_NAMES.stream()
        .map(names -> names.stream().filter(name -> !getDefinitionText(name).isEmpty()).toList())
        .filter(names -> !names.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  private String getDefinitionText(String name) {
    NumericArray code = attributes.getNumbers(name);
    return code == null || code.getNumber(0).intValue() == 0
        ? attributes.getText(name)
        : Integer.toString(code.getNumber(0).intValue());
  }

  private CoordinateSystem parseDefinition(String name) {
    String text = getDefinitionText(name);
    Matcher code = EPSG_CODE.matcher(text);
    try {
      if (code.matches()) {
        return EpsgTable.getSystem(Integer.parseInt(code.group(1)));
      }
      return text.startsWith("+") || text.startsWith("proj=")
          ? ProjString.parseSystem(text, getProperties().readDatum())
          : Wkt.parseSystem(text);
    } catch (KelvinException e) {
      throw Failures.addContext("attribute " + name, e);
    }
  }

  private CoordinateSystem createFromDefinitions(List<String> names, SourceVariable x) {
    String source = names.getFirst();
    CoordinateSystem system = parseDefinition(source);
    for (String name : names.subList(1, names.size())) {
      if (!system.agreesWith(parseDefinition(name))) {
        throw createConflict(name, source, system);
      }
    }
    GridMappingAttributes properties = getProperties();
    if (properties.findMethod().filter(method -> !isLabelOf(method, system.method())).isPresent()) {
      throw createConflict(
          system.method().isGeostationary()
              ? "grid_mapping_name or sweep_angle_axis"
              : "grid_mapping_name",
          source,
          system);
    }
    if (properties
        .findMajorAxis()
        .filter(major -> Math.abs(major - system.datum().major()) > 1)
        .isPresent()) {
      throw createConflict("semi_major_axis or earth_radius", source, system);
    }
    if (system.method() != ProjectionMethod.GEOGRAPHIC) {
      // pyproj and GDAL copy the parameters in the definition's units instead of CF's.
      List<Double> lengthFactors = List.of(getAxisMeters(x, system), system.metersPerUnit(), 1.0);
      List<Double> angleFactors =
          getDefinitionText(source).toLowerCase(Locale.ROOT).contains("\"grad\"")
              ? List.of(1.0, Datum.DEGREES_PER_GRAD)
              : List.of(1.0);
      properties
          .readParameters(
              parameter ->
                  parameter.isOffset()
                      ? lengthFactors
                      : parameter.isAngle() ? angleFactors : List.of(1.0))
          .checkAgreement(system, source);
    }
    return system;
  }

  /** CF has one name for the variants of a method, and GDAL labels sterea as stereographic. */
  private static boolean isLabelOf(ProjectionMethod label, ProjectionMethod method) {
    return method.isGeostationary()
        ? label == method
        : method.getProjName().startsWith(label.getProjName());
  }

  private static KelvinException createConflict(
      String name, String source, CoordinateSystem system) {
    return Failures.createInvalid(
        "attribute %s conflicts with %s, which defines %s; remove the wrong one"
            .formatted(name, source, system));
  }

  private CoordinateSystem createFromProperties(SourceVariable x, SourceVariable y) {
    // The false origin is in the units of the axes, which for scan angles depend on the system.
    CoordinateSystem centered = createWithOffsetUnits(0, 0);
    if (centered.method() == ProjectionMethod.GEOGRAPHIC && PositionVariables.isLongitude(x)) {
      return centered;
    }
    return createWithOffsetUnits(getAxisMeters(x, centered), getAxisMeters(y, centered));
  }

  private CoordinateSystem createWithOffsetUnits(double xMeters, double yMeters) {
    GridMappingAttributes properties = getProperties();
    ProjectionMethod method = properties.findMethod().orElseThrow(this::createUnknownMethod);
    StatedParameters stated =
        properties.readParameters(
            parameter ->
                List.of(
                    parameter == Parameter.FALSE_EASTING
                        ? xMeters
                        : parameter == Parameter.FALSE_NORTHING ? yMeters : 1));
    for (Parameter offset : List.of(Parameter.FALSE_EASTING, Parameter.FALSE_NORTHING)) {
      if (!stated.contains(offset)) {
        stated.addValue(offset, offset.name(), 0); // CF defines an absent offset as 0.
      }
    }
    return CoordinateSystem.create(method, stated, properties.readDatum(), 1)
        .resolveSphericalVariant(attributes.getText("projected_crs_name"));
  }

  private KelvinException createUnknownMethod() {
    String name = getProperties().getMethodName();
    return switch (name) {
      case "" -> Failures.createInvalid("attribute grid_mapping_name or crs_wkt is missing");
      case "geostationary" ->
          Failures.createInvalid(
              "attribute sweep_angle_axis must be x or y, and differ from fixed_angle_axis");
      default -> CrsFailures.createUnsupported("projection '" + name + "'");
    };
  }

  /** Returns the metres per unit of {@code axis}. */
  private double getAxisMeters(SourceVariable axis, CoordinateSystem system) {
    String units = axis.getUnits().toLowerCase(Locale.ROOT);
    if (system.method().isGeostationary()) {
      Optional<Double> radians = findRadians(units);
      if (radians.isPresent()) {
        return radians.get() * system.getValue(Parameter.SATELLITE_HEIGHT);
      }
    } else if (units.isEmpty() && !findDefinitionNames().isEmpty()) {
      return system.metersPerUnit();
    }
    double meters =
        LinearUnits.findMeters(units)
            .orElseThrow(
                () ->
                    Failures.createInvalid(
                        "projection coordinate %s has units '%s'; expected %s"
                            .formatted(
                                axis,
                                units,
                                system.method().isGeostationary()
                                    ? "rad, microradian or m"
                                    : "a length such as m, km or US_survey_foot")));
    // The name "foot" is used for every kind of foot.
    if (Math.abs(meters / system.metersPerUnit() - 1) < 1e-4) {
      return system.metersPerUnit();
    }
    if (system.metersPerUnit() != 1) {
      throw createConflict("units = '" + units + "' of " + axis, "the grid mapping", system);
    }
    return meters;
  }

  private static Optional<Double> findRadians(String units) {
    return switch (units.replaceFirst("s$", "")) {
      case "rad", "radian" -> Optional.of(1.0);
      case "mrad", "milliradian" -> Optional.of(1e-3);
      case "urad", "µrad", "microrad", "microradian" -> Optional.of(1e-6);
      case "degree" -> Optional.of(Math.toRadians(1));
      default -> Optional.empty();
    };
  }
}

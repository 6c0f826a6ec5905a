package io.kelvin.ingest.projection;

import io.kelvin.core.crs.CoordinateSystem;
import io.kelvin.core.crs.CrsFailures;
import io.kelvin.core.crs.Datum;
import io.kelvin.core.crs.EpsgTable;
import io.kelvin.core.crs.Parameter;
import io.kelvin.core.crs.ProjString;
import io.kelvin.core.crs.ProjectionMethod;
import io.kelvin.core.crs.StatedParameters;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Interprets a coordinate system in WKT 1, as GDAL or ESRI writes it, or in WKT 2. */
public final class Wkt {
  private static final String[] UNIT_KEYWORDS = {"UNIT", "LENGTHUNIT", "ANGLEUNIT", "SCALEUNIT"};

  private final WktNode root;
  private final WktNode geographic;
  private final WktNode conversion;
  private final WktNode methodNode;

  private Wkt(WktNode root) {
    this.root = root;
    geographic = root.getChild("GEOGCS", "BASEGEOGCRS", "BASEGEODCRS");
    conversion = root.findChild("CONVERSION").orElse(root);
    methodNode = conversion.getChild("PROJECTION", "METHOD");
  }

  public static CoordinateSystem parseSystem(String text) {
    return parseSystem(text, List.of());
  }

  /**
   * Parses {@code text}; {@code shift} holds the Helmert parameters that the file states beside it.
   */
  public static CoordinateSystem parseSystem(String text, List<Double> shift) {
    return createSystem(WktNode.parse(text), shift);
  }

  private static CoordinateSystem createSystem(WktNode node, List<Double> shift) {
    return switch (node.keyword()) {
      case "PROJCS", "PROJCRS", "PROJECTEDCRS" -> new Wkt(node).createProjected(shift);
      case "GEOGCS", "GEOGCRS", "GEODCRS", "GEOGRAPHICCRS", "GEODETICCRS" ->
          createGeographic(node, shift);
      case "COMPD_CS", "COMPOUNDCRS", "SOURCECRS" ->
          createSystem(
              node.getChild("PROJCS", "PROJCRS", "GEOGCS", "GEOGCRS", "GEODCRS", "BOUNDCRS"),
              shift);
      case "BOUNDCRS" -> createSystem(node.getChild("SOURCECRS"), readBoundShift(node));
      default -> throw CrsFailures.createUnsupported("WKT of type " + node.keyword());
    };
  }

  private static CoordinateSystem createGeographic(WktNode node, List<Double> shift) {
    if (node.findChild("DERIVINGCONVERSION").isPresent()
        || findProjString(node).contains("ob_tran")) {
      throw CrsFailures.createUnsupported("a derived geographic system in WKT");
    }
    if (convertToDegrees(getAxisUnit(node)) != 1) {
      throw CrsFailures.createUnsupported("a geographic system that is not in degrees");
    }
    return new CoordinateSystem(
        ProjectionMethod.GEOGRAPHIC, Map.of(), readDatum(node, node, shift), 1);
  }

  private CoordinateSystem createProjected(List<Double> shift) {
    // GDAL's extension overrides the rest, since it states what WKT 1 cannot.
    if (!findProjString(root).isEmpty()) {
      String statedShift =
          getDatumNode(geographic)
              .findChild("TOWGS84")
              .map(node -> " +towgs84=" + String.join(",", node.values()))
              .orElse("");
      return ProjString.parseSystem(findProjString(root) + statedShift, readEllipsoid(geographic));
    }
    ProjectionMethod method = getMethod();
    checkAxisDirections(method);
    return CoordinateSystem.create(
            method, readParameters(method), readDatum(root, geographic, shift), getAxisUnit(root))
        .resolveSphericalVariant(root.getText(0) + " " + methodNode.getText(0));
  }

  private static String findProjString(WktNode node) {
    return node.findChildren("EXTENSION").stream()
        .filter(extension -> extension.getText(0).equals("PROJ4"))
        .map(extension -> extension.getText(1))
        .findFirst()
        .orElse("");
  }

  private ProjectionMethod getMethod() {
    return switch (methodNode.getNormalizedName()) {
      case "transversemercator", "gausskruger" -> ProjectionMethod.TRANSVERSE_MERCATOR;
      case "transversemercatorsouthorientated" ->
          ProjectionMethod.SOUTH_ORIENTED_TRANSVERSE_MERCATOR;
      case "mercator",
          "mercator1sp",
          "mercator2sp",
          "mercatorvarianta",
          "mercatorvariantb",
          "popularvisualisationpseudomercator",
          "mercatorauxiliarysphere" ->
          ProjectionMethod.MERCATOR;
      case "hotineobliquemercatorazimuthcenter", "hotineobliquemercatorvariantb" -> {
        if (!hasParameter("azimuth.*")) {
          throw CrsFailures.createUnsupported("an oblique Mercator projection without an azimuth");
        }
        yield ProjectionMethod.SWISS_OBLIQUE_MERCATOR;
      }
      case "lambertconformalconic1sp", "lambertconicconformal1sp" ->
          ProjectionMethod.LAMBERT_ONE_PARALLEL;
      case "lambertconformalconic2sp", "lambertconicconformal2sp", "lambertconformalconic" ->
          ProjectionMethod.LAMBERT_TWO_PARALLELS;
      case "albers", "albersconicequalarea", "albersequalarea" -> ProjectionMethod.ALBERS;
      case "lambertazimuthalequalarea" -> ProjectionMethod.AZIMUTHAL_EQUAL_AREA;
      case "lambertazimuthalequalareaspherical" ->
          requireSphere(ProjectionMethod.AZIMUTHAL_EQUAL_AREA);
      case "azimuthalequidistant", "modifiedazimuthalequidistant" ->
          ProjectionMethod.AZIMUTHAL_EQUIDISTANT;
      case "behrmann", "cylindricalequalarea", "lambertcylindricalequalarea" ->
          ProjectionMethod.CYLINDRICAL_EQUAL_AREA;
      case "lambertcylindricalequalareaspherical" ->
          requireSphere(ProjectionMethod.CYLINDRICAL_EQUAL_AREA);
      case "polarstereographic",
          "polarstereographicvarianta",
          "polarstereographicvariantb",
          "stereographicnorthpole",
          "stereographicsouthpole" ->
          ProjectionMethod.POLAR_STEREOGRAPHIC;
      case "stereographic" -> ProjectionMethod.STEREOGRAPHIC;
      case "obliquestereographic", "doublestereographic" -> ProjectionMethod.DOUBLE_STEREOGRAPHIC;
      case "sinusoidal" -> ProjectionMethod.SINUSOIDAL;
      case "geostationarysatellitesweepx" -> ProjectionMethod.GEOSTATIONARY_SWEEP_X;
      case "geostationarysatellitesweepy", "geostationarysatellite" ->
          isSweepX()
              ? ProjectionMethod.GEOSTATIONARY_SWEEP_X
              : ProjectionMethod.GEOSTATIONARY_SWEEP_Y;
      default -> throw CrsFailures.createUnsupported("projection '" + methodNode.getText(0) + "'");
    };
  }

  private boolean hasParameter(String namePattern) {
    return conversion.findChildren("PARAMETER").stream()
        .anyMatch(node -> node.getNormalizedName().matches(namePattern));
  }

  /**
   * Returns whether a geostationary view without "Sweep X" in its name sweeps along x. GDAL's WKT 1
   * and ESRI's option 0 denote y; PROJ keeps x in a remark, or loses it in an export to ESRI's WKT.
   */
  private boolean isSweepX() {
    if (!methodNode.getNormalizedName().endsWith("sweepy")
        && !hasParameter("centralmeridian|option")) {
      throw CrsFailures.createUnsupported("a geostationary view without a sweep axis");
    }
    return root.findChildren("REMARK").stream()
        .anyMatch(node -> node.getText(0).contains("+sweep=x"));
  }

  private ProjectionMethod requireSphere(ProjectionMethod method) {
    if (!readEllipsoid(geographic).isSphere()) {
      throw CrsFailures.createUnsupported("'" + methodNode.getText(0) + "' on an ellipsoid");
    }
    return method;
  }

  /** The order is irrelevant: files store the easting as x. Both polar axes have one direction. */
  private void checkAxisDirections(ProjectionMethod method) {
    List<String> directions =
        root.findChildren("AXIS").stream()
            .map(axis -> axis.getText(1).toLowerCase(Locale.ROOT))
            .toList();
    boolean isSupported =
        method == ProjectionMethod.SOUTH_ORIENTED_TRANSVERSE_MERCATOR
            ? !directions.contains("east") && !directions.contains("north")
            : !directions.contains("west")
                && !(directions.contains("east") && directions.contains("south"));
    if (!isSupported) {
      throw CrsFailures.createUnsupported(
          "'" + methodNode.getText(0) + "' with the axis directions " + directions);
    }
  }

  private static List<String> getNames(Parameter parameter) {
    return switch (parameter) {
      case ORIGIN_LATITUDE ->
          List.of(
              "latitude_of_origin",
              "latitude_of_center",
              "latitude_of_natural_origin",
              "latitude_of_false_origin",
              "latitude_of_projection_centre");
      case ORIGIN_LONGITUDE ->
          List.of(
              "central_meridian",
              "longitude_of_center",
              "longitude_of_origin",
              "longitude_of_natural_origin",
              "longitude_of_false_origin",
              "longitude_of_projection_centre");
      case FIRST_PARALLEL ->
          List.of(
              "standard_parallel_1",
              "latitude_of_1st_standard_parallel",
              "latitude_of_standard_parallel");
      case SECOND_PARALLEL -> List.of("standard_parallel_2", "latitude_of_2nd_standard_parallel");
      case SCALE_FACTOR ->
          List.of(
              "scale_factor",
              "scale_factor_at_natural_origin",
              "scale_factor_on_initial_line",
              "scale_factor_at_projection_centre");
      case FALSE_EASTING ->
          List.of("false_easting", "easting_at_false_origin", "easting_at_projection_centre");
      case FALSE_NORTHING ->
          List.of("false_northing", "northing_at_false_origin", "northing_at_projection_centre");
      case SATELLITE_HEIGHT -> List.of("satellite_height", "height");
    };
  }

  private StatedParameters readParameters(ProjectionMethod method) {
    StatedParameters stated = new StatedParameters(parameter -> getNames(parameter).getFirst());
    for (WktNode node : conversion.findChildren("PARAMETER")) {
      String name = node.getNormalizedName();
      Optional<Parameter> parameter =
          Arrays.stream(Parameter.values())
              .filter(
                  candidate ->
                      getNames(candidate).stream()
                          .anyMatch(alias -> alias.replace("_", "").equals(name)))
              .findFirst();
      if (parameter.isPresent()) {
        stated.addValue(
            parameter.get(),
            node.getText(0),
            node.getNumber(1) * getUnitFactor(node, parameter.get()));
      } else if (!isImpliedByMethod(node, method)) {
        throw CrsFailures.createUnsupported(
            "'%s' with %s = %s".formatted(methodNode.getText(0), node.getText(0), node.getText(1)));
      }
    }
    addImpliedValues(stated);
    return stated;
  }

  /** Adds the parameters that the name of the method determines. */
  private void addImpliedValues(StatedParameters stated) {
    String name = methodNode.getNormalizedName();
    // ESRI has one name for both Lambert variants, and omits the second parallel of a tangent cone.
    if (name.equals("lambertconformalconic")
        && stated.contains(Parameter.SCALE_FACTOR)
        && !stated.contains(Parameter.SECOND_PARALLEL)) {
      stated.addValue(
          Parameter.SECOND_PARALLEL,
          "standard_parallel_1",
          stated.getValue(Parameter.FIRST_PARALLEL));
    }
    // In GDAL's polar stereographic, latitude_of_origin is the latitude of true scale.
    if (name.equals("polarstereographic") && !stated.contains(Parameter.FIRST_PARALLEL)) {
      stated.addValue(
          Parameter.FIRST_PARALLEL,
          "latitude_of_origin",
          stated.getValue(Parameter.ORIGIN_LATITUDE));
    } else if (name.equals("behrmann")) {
      stated.addValue(Parameter.FIRST_PARALLEL, "the standard parallel of Behrmann", 30);
    } else if (name.equals("popularvisualisationpseudomercator")) {
      stated.addValue(Parameter.SCALE_FACTOR, "the scale factor of Web Mercator", 1);
    }
  }

  private static boolean isImpliedByMethod(WktNode parameter, ProjectionMethod method) {
    double value = parameter.getNumber(1);
    return switch (parameter.getNormalizedName()) {
      case "azimuth",
          "azimuthofinitialline",
          "azimuthatprojectioncentre",
          "rectifiedgridangle",
          "anglefromrectifiedtoskewgrid" ->
          method == ProjectionMethod.SWISS_OBLIQUE_MERCATOR && value == 90;
      case "auxiliaryspheretype" -> value == 0;
      case "option" -> method.isGeostationary() && value == 0;
      default -> false;
    };
  }

  /** A parameter without its own unit has that of the geographic or the projected axes. */
  private double getUnitFactor(WktNode node, Parameter parameter) {
    if (parameter.isAngle()) {
      return convertToDegrees(findUnit(node).orElseGet(() -> getAxisUnit(geographic)));
    }
    return findUnit(node)
        .orElseGet(() -> parameter == Parameter.SCALE_FACTOR ? 1 : getAxisUnit(root));
  }

  private static Optional<Double> findUnit(WktNode node) {
    return node.findChild(UNIT_KEYWORDS).map(unit -> unit.getNumber(1));
  }

  private static double getAxisUnit(WktNode system) {
    return system
        .findChild("AXIS")
        .flatMap(Wkt::findUnit)
        .orElseGet(() -> system.getChild(UNIT_KEYWORDS).getNumber(1));
  }

  /** Converts an angular unit; the degree, which WKT states rounded, becomes exactly 1. */
  private static double convertToDegrees(double radians) {
    double degrees = Math.toDegrees(radians);
    return Math.abs(degrees - 1) < 1e-5 ? 1 : degrees;
  }

  private static WktNode getDatumNode(WktNode geographic) {
    return geographic.getChild("DATUM", "ENSEMBLE", "GEODETICDATUM", "TRF");
  }

  private static Datum readEllipsoid(WktNode geographic) {
    WktNode ellipsoid = getDatumNode(geographic).getChild("SPHEROID", "ELLIPSOID");
    double primeMeridian =
        geographic.findChild("PRIMEM", "PRIMEMERIDIAN").map(Wkt::readPrimeMeridian).orElse(0.0);
    return Datum.createFromFlattening(
            ellipsoid.getNumber(1) * findUnit(ellipsoid).orElse(1.0), ellipsoid.getNumber(2))
        .withPrimeMeridian(primeMeridian);
  }

  /** Without a unit, writers give the Paris meridian as 2.337 degrees or as 2.597 grads. */
  private static double readPrimeMeridian(WktNode node) {
    boolean isInGrads = Datum.isParisMeridianInGrads(node.getNumber(1));
    return node.getNumber(1)
        * findUnit(node).map(Wkt::convertToDegrees).orElse(isInGrads ? Datum.DEGREES_PER_GRAD : 1);
  }

  private static Datum readDatum(WktNode root, WktNode geographic, List<Double> boundShift) {
    Datum datum = readEllipsoid(geographic);
    WktNode datumNode = getDatumNode(geographic);
    List<Double> shift =
        datumNode
            .findChild("TOWGS84")
            .map(
                node -> IntStream.range(0, node.values().size()).mapToObj(node::getNumber).toList())
            .orElse(boundShift);
    if (!shift.isEmpty()) {
      return datum.withShift(shift);
    }
    Optional<Datum> registered =
        Stream.of(root, geographic)
            .flatMap(node -> node.findChildren("AUTHORITY", "ID").stream())
            .filter(identifier -> identifier.getNormalizedName().equals("epsg"))
            .flatMap(identifier -> EpsgTable.findDatum((int) identifier.getNumber(1)).stream())
            .findFirst();
    return datum.resolveShift(registered, List.of(datumNode.getText(0), geographic.getText(0)));
  }

  /** Returns the Helmert parameters of a BOUNDCRS in the convention of {@code +towgs84}. */
  private static List<Double> readBoundShift(WktNode bound) {
    WktNode transformation = bound.getChild("ABRIDGEDTRANSFORMATION");
    WktNode method = transformation.getChild("METHOD");
    if (!method
            .getNormalizedName()
            .matches("(geocentrictranslations|positionvector|coordinateframe).*")
        || !createSystem(bound.getChild("TARGETCRS").getChild("GEOGCRS", "GEODCRS"), List.of())
            .datum()
            .hasSameEllipsoid(Datum.WGS84)) {
      throw CrsFailures.createUnsupported(
          "datum transformation '%s' by '%s'"
              .formatted(transformation.getText(0), method.getText(0)));
    }
    double rotationSign = method.getNormalizedName().startsWith("coordinateframe") ? -1 : 1;
    List<WktNode> parameters = transformation.findChildren("PARAMETER");
    return IntStream.range(0, parameters.size())
        .mapToObj(
            index -> {
              double value = parameters.get(index).getNumber(1);
              return index < 3 ? value : index < 6 ? rotationSign * value : (value - 1) * 1e6;
            })
        .toList();
  }
}

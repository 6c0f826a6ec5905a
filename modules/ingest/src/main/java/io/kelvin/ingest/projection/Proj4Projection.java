package io.kelvin.ingest.projection;

import io.kelvin.core.crs.CoordinateSystem;
import io.kelvin.core.crs.CrsFailures;
import io.kelvin.core.crs.Datum;
import io.kelvin.core.crs.Parameter;
import io.kelvin.core.crs.ProjString;
import io.kelvin.core.crs.ProjectionMethod;
import java.math.BigDecimal;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.locationtech.proj4j.CRSFactory;
import org.locationtech.proj4j.CoordinateReferenceSystem;
import org.locationtech.proj4j.Proj4jException;
import org.locationtech.proj4j.ProjCoordinate;
import org.locationtech.proj4j.datum.Ellipsoid;
import org.locationtech.proj4j.proj.Projection;
import org.locationtech.proj4j.util.ProjectionMath;

/**
 * Converts projected coordinates to WGS 84 with Proj4J. That library ignores or miscomputes some
 * parameters without an error, so only the cases that agree with PROJ are accepted; see
 * journal/map-projections.md.
 *
 * <p>A tile's content hash covers every bit of its positions, so a change of rounding here turns a
 * repeated ingest into a conflict. Proj4J therefore gets each parameter in the form that the file
 * states.
 */
final class Proj4Projection implements MapProjection {
  /** Beyond any map of the Earth in metres or feet; larger positions are fill values. */
  private static final double MAX_POSITION = 1e10;

  private static final double MAX_ROUND_TRIP_METERS = 10;

  private static final CRSFactory FACTORY = new CRSFactory();

  private final String name;
  private final CoordinateSystem system;

  /**
   * The projection with its central meridian at 0. Proj4J normalizes a shifted longitude in a loop,
   * which does not end for the huge values that positions off the map give.
   */
  private final Projection centered;

  private final double centralLongitude;

  /** The x of the central meridian, and the width after which a cylindrical map repeats, or 0. */
  private final double centralX;

  private final double periodX;

  /** The scale factor of a cylindrical equal-area map, which Proj4J ignores, or 1. */
  private final double equalAreaScale;

  /** Whether positions can lie beyond 180 degrees, which Proj4J clamps to that longitude. */
  private final boolean hasOuterEdge;

  private final boolean isSphericalTransverse;
  private final DatumShift datumShift;

  Proj4Projection(String name, CoordinateSystem system) {
    this.name = name;
    this.system = system;
    ProjectionMethod method = system.method();
    boolean isSphere = system.datum().isSphere();
    if (method == ProjectionMethod.SINUSOIDAL && !isSphere) {
      throw CrsFailures.createUnsupported("the sinusoidal projection on an ellipsoid");
    } else if (method == ProjectionMethod.STEREOGRAPHIC
        && !isSphere
        && Parameter.ORIGIN_LATITUDE.areEqual(system.getValue(Parameter.ORIGIN_LATITUDE), 0)) {
      throw CrsFailures.createUnsupported(
          "the equatorial stereographic projection on an ellipsoid");
    }
    CoordinateReferenceSystem converted = convertSystem(system);
    datumShift = new DatumShift(system.datum(), converted.createGeographic());
    centered = converted.getProjection();
    centralLongitude =
        Math.toDegrees(
            centered.getProjectionLongitude() + Math.toRadians(system.datum().primeMeridian()));
    centered.setProjectionLongitude(0);
    equalAreaScale =
        method == ProjectionMethod.CYLINDRICAL_EQUAL_AREA
                && !system.parameters().containsKey(Parameter.FIRST_PARALLEL)
            ? system.getValue(Parameter.SCALE_FACTOR)
            : 1;
    centralX = method.isCylindrical() ? projectEquator(0) : 0;
    periodX = method.isCylindrical() ? 4 * (projectEquator(90) - centralX) : 0;
    hasOuterEdge = List.of("sinu", "lcc", "aea").contains(method.getProjName());
    isSphericalTransverse = isSphere && method.getProjName().equals("tmerc");
  }

  private double projectEquator(double longitude) {
    return centered.project(new ProjCoordinate(longitude, 0), new ProjCoordinate()).x;
  }

  private static CoordinateReferenceSystem convertSystem(CoordinateSystem system) {
    Datum datum = system.datum();
    if (datum.isSphere() && system.method() == ProjectionMethod.ALBERS) {
      // Proj4J's spherical formula is wrong. This flattening moves positions by about 1 cm.
      datum = Datum.createFromFlattening(datum.major(), 1e9).withShift(datum.shift());
    } else if (datum.projParameters().isEmpty()
        && !datum.hasNonzeroShift()
        && datum.hasSameEllipsoid(Datum.WGS84)) {
      // A shift of 0 would only add the rounding errors of geocentric coordinates.
      datum = datum.withShift(List.of());
    }
    String datumText = datum.formatParameters();
    try {
      Ellipsoid ellipsoid =
          FACTORY
              .createFromParameters(null, "+proj=longlat " + datumText)
              .getDatum()
              .getEllipsoid();
      return FACTORY.createFromParameters(
          null,
          "%s %s +to_meter=%s"
              .formatted(formatMethod(system, ellipsoid), datumText, system.metersPerUnit()));
    } catch (Proj4jException | IllegalStateException _) {
      throw CrsFailures.createUnsupported("the degenerate coordinate system " + system);
    }
  }

  private static String formatMethod(CoordinateSystem system, Ellipsoid ellipsoid) {
    ProjectionMethod method = system.method();
    boolean isSphere = system.datum().isSphere();
    if (method == ProjectionMethod.UNIVERSAL_TRANSVERSE_MERCATOR && !isSphere) {
      return "+proj=utm +zone="
          + Math.round((system.getValue(Parameter.ORIGIN_LONGITUDE) + 183) / 6)
          + (system.getValue(Parameter.FALSE_NORTHING) == 0 ? "" : " +south");
    }
    Map<Parameter, Double> parameters = new EnumMap<>(system.parameters());
    // The plain series of tmerc loses accuracy away from the central meridian.
    String name =
        method.getProjName().equals("tmerc") && !isSphere ? "etmerc" : method.getProjName();
    StringBuilder text = new StringBuilder("+proj=").append(name);
    Double parallel = parameters.get(Parameter.FIRST_PARALLEL);
    if (method == ProjectionMethod.MERCATOR && parallel != null) {
      // Proj4J ignores Mercator's latitude of true scale.
      double latitude = parallel * ProjectionMath.DTR;
      parameters.put(
          Parameter.SCALE_FACTOR,
          Math.cos(latitude)
              / Math.sqrt(
                  1 - ellipsoid.getEccentricitySquared() * Math.pow(Math.sin(latitude), 2)));
    } else if (method.hasTrueScaleLatitude() && parallel != null) {
      parameters.remove(Parameter.SCALE_FACTOR);
      text.append(" +lat_ts=").append(formatNumber(parallel));
    } else if (method == ProjectionMethod.POLAR_STEREOGRAPHIC) {
      // Proj4J applies the scale factor only with this value; its default is 0.
      text.append(" +lat_ts=90");
    } else if (parameters.getOrDefault(Parameter.SECOND_PARALLEL, 1.0) == 0) {
      // Proj4J treats a second parallel of 0 as absent.
      parameters.put(Parameter.SECOND_PARALLEL, parallel);
      parameters.put(Parameter.FIRST_PARALLEL, 0.0);
    } else if (method == ProjectionMethod.SOUTH_ORIENTED_TRANSVERSE_MERCATOR) {
      parameters.replaceAll((parameter, value) -> parameter.isOffset() ? -value : value);
    }
    parameters.forEach(
        (parameter, value) ->
            text.append(" ")
                .append(ProjString.getName(parameter))
                .append("=")
                .append(formatNumber(value)));
    return text.toString();
  }

  /** Proj4J reads the E of an exponent in an angle as east. */
  private static String formatNumber(double value) {
    return BigDecimal.valueOf(value).toPlainString();
  }

  @Override
  public void invert(double[] xs, double[] ys, int start, int end) {
    Consumer<ProjCoordinate> datumTransform = datumShift.createTransform();
    ProjCoordinate position = new ProjCoordinate();
    for (int index = start; index < end; index++) {
      position.setValue(xs[index], ys[index]);
      boolean isOnEarth = invertPosition(position, datumTransform);
      xs[index] = isOnEarth ? position.x : Double.NaN;
      ys[index] = isOnEarth ? position.y : Double.NaN;
    }
  }

  private boolean invertPosition(ProjCoordinate position, Consumer<ProjCoordinate> datumTransform) {
    if (!(Math.abs(position.x) + Math.abs(position.y) < MAX_POSITION)) {
      return false;
    }
    try {
      if (system.method() == ProjectionMethod.SOUTH_ORIENTED_TRANSVERSE_MERCATOR) {
        position.setValue(-position.x, -position.y);
      } else if (equalAreaScale != 1) {
        double originY = centered.getFalseNorthing() * centered.getFromMetres();
        position.setValue(
            centralX + (position.x - centralX) / equalAreaScale,
            originY + (position.y - originY) * equalAreaScale);
      }
      if (periodX != 0) {
        position.x -= periodX * Math.rint((position.x - centralX) / periodX);
      }
      double x = position.x;
      double y = position.y;
      double eastingMeters = x * system.metersPerUnit() - centered.getFalseEasting();
      double northingMeters = y * system.metersPerUnit() - centered.getFalseNorthing();
      centered.inverseProject(position, position);
      if (isSphericalTransverse) {
        // Proj4J takes the hemisphere from the northing, although that counts from the origin.
        double footpointLatitude =
            centered.getProjectionLatitude()
                + northingMeters / (centered.getScaleFactor() * system.datum().major());
        position.y = Math.copySign(position.y, Math.sin(footpointLatitude));
      }
      if (!(Math.abs(position.y) <= 90) || (hasOuterEdge && Math.abs(position.x) >= 180)) {
        return false;
      }
      if (mayLieOffMap(eastingMeters, northingMeters, position.y) && !projectsTo(position, x, y)) {
        return false;
      }
      double longitude = position.x + centralLongitude;
      position.x = longitude - 360 * Math.rint(longitude / 360);
      datumTransform.accept(position);
      return true;
    } catch (Proj4jException _) {
      return false;
    }
  }

  /**
   * Returns whether the inverse may have continued past the antipode, a pole or its series' range.
   */
  private boolean mayLieOffMap(double eastingMeters, double northingMeters, double latitude) {
    double radius = system.datum().minor();
    return switch (system.method().getProjName()) {
      case "aeqd" -> Math.hypot(eastingMeters, northingMeters) > 3 * radius;
      case "tmerc" -> Math.abs(eastingMeters) > radius || Math.abs(northingMeters) > 2 * radius;
      default -> Math.abs(latitude) == 90 && hasOuterEdge;
    };
  }

  private boolean projectsTo(ProjCoordinate geographic, double x, double y) {
    ProjCoordinate projected = centered.project(geographic, new ProjCoordinate());
    return Math.hypot(projected.x - x, projected.y - y) * system.metersPerUnit()
        < MAX_ROUND_TRIP_METERS;
  }

  @Override
  public String toString() {
    return name;
  }
}

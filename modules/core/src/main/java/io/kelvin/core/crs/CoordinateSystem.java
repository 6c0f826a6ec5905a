package io.kelvin.core.crs;

import static io.kelvin.core.crs.Parameter.FIRST_PARALLEL;
import static io.kelvin.core.crs.Parameter.ORIGIN_LATITUDE;
import static io.kelvin.core.crs.Parameter.ORIGIN_LONGITUDE;
import static io.kelvin.core.crs.Parameter.SCALE_FACTOR;
import static io.kelvin.core.crs.Parameter.SECOND_PARALLEL;

import io.kelvin.core.KelvinException;
import io.kelvin.core.crs.RegionalShifts.Region;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * A complete coordinate system, independent of the format that stated it.
 *
 * @param metersPerUnit the unit of projected coordinates
 */
public record CoordinateSystem(
    ProjectionMethod method, Map<Parameter, Double> parameters, Datum datum, double metersPerUnit) {

  private static final Pattern WEB_MERCATOR_NAME =
      Pattern.compile(
          "(?i)(pseudo|web|google.maps.global|google).?mercator|auxiliary.sphere|popular.visuali");

  public CoordinateSystem {
    if (!(metersPerUnit > 0 && Double.isFinite(metersPerUnit))) {
      throw CrsFailures.createInvalid(
          "the linear unit is " + metersPerUnit + " m; expected a positive length");
    }
  }

  /** Creates a system, and refuses a missing, conflicting or invalid parameter. */
  public static CoordinateSystem create(
      ProjectionMethod method, StatedParameters stated, Datum datum, double metersPerUnit) {
    if (method.isGeostationary()
        && stated.contains(ORIGIN_LATITUDE)
        && stated.getValue(ORIGIN_LATITUDE) != 0) {
      throw stated.createInvalid(ORIGIN_LATITUDE, "0 for a geostationary satellite");
    }
    if (method.isGeostationary() && datum.hasNonzeroShift()) {
      throw CrsFailures.createUnsupported("a geostationary view with a datum shift");
    }
    boolean isPolar =
        method == ProjectionMethod.STEREOGRAPHIC
            && ORIGIN_LATITUDE.areEqual(Math.abs(stated.getValue(ORIGIN_LATITUDE)), 90);
    ProjectionMethod resolved = isPolar ? ProjectionMethod.POLAR_STEREOGRAPHIC : method;
    return new CoordinateSystem(
        resolved, resolved.resolveParameters(stated, datum), datum, metersPerUnit);
  }

  public CoordinateSystem withUnit(double meters) {
    return new CoordinateSystem(method, parameters, datum, meters);
  }

  /** Returns this system with the regional shifts {@code regions} in its datum. */
  public CoordinateSystem withRegions(List<Region> regions) {
    return new CoordinateSystem(method, parameters, datum.withRegions(regions), metersPerUnit);
  }

  /**
   * Replaces the ellipsoid with a sphere if {@code names} denotes Web Mercator, which differs from
   * the ellipsoidal Mercator in no stated parameter. The US National Atlas has the same ambiguity,
   * and is refused.
   */
  public CoordinateSystem resolveSphericalVariant(String names) {
    if (method == ProjectionMethod.AZIMUTHAL_EQUAL_AREA
        && !datum.isSphere()
        && names.matches("(?is).*US.National.Atlas.*")) {
      throw CrsFailures.createUnsupported(
          "the spherical US National Atlas projection on an ellipsoid");
    }
    if (method != ProjectionMethod.MERCATOR || !WEB_MERCATOR_NAME.matcher(names).find()) {
      return this;
    }
    Datum sphere = new Datum(datum.major(), datum.major(), datum.primeMeridian(), List.of());
    return new CoordinateSystem(method, parameters, sphere, metersPerUnit);
  }

  /** Returns the value of a parameter that the method requires. */
  public double getValue(Parameter parameter) {
    return Objects.requireNonNull(parameters.get(parameter));
  }

  /** Returns the longitude of origin in degrees east of Greenwich. */
  public double getCentralLongitude() {
    return getValue(ORIGIN_LONGITUDE) + datum.primeMeridian();
  }

  /** Returns whether {@code other} has the same projection and ellipsoid. */
  public boolean agreesWith(CoordinateSystem other) {
    return method.getProjName().equals(other.method.getProjName())
        && datum.hasSameEllipsoid(other.datum)
        && other.parameters.entrySet().stream()
            .allMatch(entry -> agreesWith(entry.getKey(), entry.getValue()));
  }

  /**
   * Returns the system of {@code alternative} if it is valid and differs from this one by rounding
   * at most. A file's numbers are then used in place of their decimal copies in its WKT.
   */
  public CoordinateSystem preferEquivalent(Supplier<CoordinateSystem> alternative) {
    CoordinateSystem other;
    try {
      other = alternative.get();
    } catch (KelvinException _) {
      return this;
    }
    boolean hasSameShift =
        datum.hasNonzeroShift()
            ? datum.shift().equals(other.datum.shift())
            : !other.datum.hasNonzeroShift();
    boolean isEquivalent =
        agreesWith(other)
            && hasSameShift
            && (method == other.method
                || !(method.isGeostationary()
                    || method == ProjectionMethod.SOUTH_ORIENTED_TRANSVERSE_MERCATOR
                    || other.method == ProjectionMethod.SOUTH_ORIENTED_TRANSVERSE_MERCATOR))
            && other.agreesWith(this)
            && ORIGIN_LONGITUDE.areEqual(datum.primeMeridian(), other.datum.primeMeridian())
            && Math.abs(getScaleFactor() - other.getScaleFactor()) < 1e-7
            && Math.abs(metersPerUnit / other.metersPerUnit - 1) < 1e-9;
    return isEquivalent ? other.withRegions(datum.regions()) : this;
  }

  private double getScaleFactor() {
    return parameters.getOrDefault(SCALE_FACTOR, 1.0);
  }

  boolean agreesWith(Parameter parameter, double value) {
    if (method.hasTrueScaleLatitude()
        && (parameter == FIRST_PARALLEL || parameter == ORIGIN_LATITUDE)) {
      boolean isOtherPole =
          parameter == ORIGIN_LATITUDE
              && !method.isCylindrical()
              && value * getValue(ORIGIN_LATITUDE) < 0;
      return !isOtherPole && agreesWith(SCALE_FACTOR, method.computeScaleFactor(value, datum));
    }
    return switch (parameter) {
      case FIRST_PARALLEL, SECOND_PARALLEL ->
          matchesValue(FIRST_PARALLEL, value) || matchesValue(SECOND_PARALLEL, value);
      case SCALE_FACTOR ->
          (value == 1 && method.hasTrueScaleLatitude()) || matchesValue(parameter, value);
      default -> matchesValue(parameter, value);
    };
  }

  private boolean matchesValue(Parameter parameter, double value) {
    return parameter.areEqual(parameters.getOrDefault(parameter, value), value);
  }

  /** Returns the system as a PROJ string. */
  @Override
  public String toString() {
    StringBuilder text = new StringBuilder("+proj=" + method.getProjName());
    parameters.forEach(
        (parameter, value) ->
            text.append(" ").append(ProjString.getName(parameter)).append("=").append(value));
    return text
        + (method == ProjectionMethod.GEOSTATIONARY_SWEEP_X ? " +sweep=x" : "")
        + (method == ProjectionMethod.SOUTH_ORIENTED_TRANSVERSE_MERCATOR ? " +axis=wsu " : " ")
        + datum.formatParameters()
        + (datum.primeMeridian() == 0 ? "" : " +pm=" + datum.primeMeridian())
        + (metersPerUnit == 1 ? "" : " +to_meter=" + metersPerUnit);
  }
}

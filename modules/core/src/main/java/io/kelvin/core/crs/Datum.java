package io.kelvin.core.crs;

import io.kelvin.core.KelvinException;
import io.kelvin.core.crs.RegionalShifts.Region;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * An ellipsoid with axes in metres, and its relation to WGS 84.
 *
 * @param primeMeridian in degrees east of Greenwich
 * @param shift the 3 or 7 Helmert parameters of PROJ's {@code +towgs84}; empty for no shift
 * @param projParameters the words of a PROJ string that stated the ellipsoid and the shift, or
 *     empty. A named ellipsoid and its axes give positions that differ in their last bits
 * @param regions the shifts that replace {@code shift} within their areas, by priority; empty if
 *     the file states the shift
 */
public record Datum(
    double major,
    double minor,
    double primeMeridian,
    List<Double> shift,
    String projParameters,
    List<Region> regions) {
  public static final Datum WGS84 = createFromFlattening(6_378_137, 298.257223563);

  public static final double DEGREES_PER_GRAD = 0.9;

  /** The ellipsoid of NSIDC's sea-ice grids, whose positions are used without a shift. */
  private static final Datum HUGHES = createFromAxes(6_378_273, 6_356_889.449);

  private static final Pattern UNSPECIFIED_NAME =
      Pattern.compile("(?i)^$|unknown|unnamed|undefined|specified|user.?defined|custom");

  public Datum {
    if (!(minor > 6.3e6 && major >= minor && major < 6.45e6)) {
      throw CrsFailures.createInvalid(
          "the ellipsoid with the semi-axes %s m and %s m is not the Earth's"
              .formatted(major, minor));
    }
    if (!List.of(0, 3, 7).contains(shift.size()) || !shift.stream().allMatch(Double::isFinite)) {
      throw CrsFailures.createInvalid("towgs84 is " + shift + "; expected 3 or 7 finite numbers");
    }
  }

  public Datum(double major, double minor, double primeMeridian, List<Double> shift) {
    this(major, minor, primeMeridian, shift, "", List.of());
  }

  /** Creates an unshifted datum; an {@code inverseFlattening} of 0 denotes a sphere. */
  public static Datum createFromFlattening(double major, double inverseFlattening) {
    return createFromAxes(
        major, inverseFlattening == 0 ? major : major - major / inverseFlattening);
  }

  public static Datum createFromAxes(double major, double minor) {
    return new Datum(major, minor, 0, List.of());
  }

  /**
   * Returns the datum that {@code parser} reads for stored latitudes and longitudes. These need no
   * valid coordinate system, so an unusable definition states none. A regional datum without a
   * known shift is refused, since its positions are known not to be in WGS 84.
   */
  public static Optional<Datum> findStated(Supplier<Datum> parser) {
    try {
      return Optional.of(parser.get());
    } catch (KelvinException e) {
      if (CrsFailures.isUnknownDatum(e)) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** Returns this datum with one shift for all positions. */
  public Datum withShift(List<Double> parameters) {
    return parameters.equals(shift)
        ? withRegions(List.of())
        : new Datum(major, minor, primeMeridian, parameters);
  }

  public Datum withRegions(List<Region> replacements) {
    return new Datum(major, minor, primeMeridian, shift, projParameters, replacements);
  }

  public Datum withPrimeMeridian(double longitude) {
    return new Datum(major, minor, longitude, shift, projParameters, regions);
  }

  /**
   * Returns this datum with the shift of {@code registered}, or else of the EPSG datum that has one
   * of {@code names}. A named regional datum that the EPSG table lacks is refused.
   */
  public Datum resolveShift(Optional<Datum> registered, List<String> names) {
    Optional<Datum> known = registered.or(() -> EpsgTable.findDatum(names));
    if (known.isPresent()) {
      return hasSameEllipsoid(known.get())
          ? withShift(known.get().shift).withRegions(known.get().regions)
          : this;
    }
    // Xrail84 is 40 m from WGS 84, although it has the same ellipsoid.
    if (!names.isEmpty()
        && (lacksShift() || names.getFirst().matches(".*Xrail84|EPSG:10993"))
        && !UNSPECIFIED_NAME.matcher(names.getFirst()).find()) {
      throw CrsFailures.createUnknownDatum(names.getFirst());
    }
    return this;
  }

  /** Returns whether the ellipsoid is a regional one, whose offset from WGS 84 is unknown. */
  boolean lacksShift() {
    return shift.isEmpty()
        && !isSphere()
        && Math.abs(major - WGS84.major) > 3
        && !hasSameEllipsoid(HUGHES);
  }

  public static boolean isParisMeridianInGrads(double longitude) {
    return Math.abs(longitude - 2.5969) < 1e-3;
  }

  public boolean isSphere() {
    return major == minor;
  }

  /** Compares the axes within 1 m, which allows for float32 attributes. */
  public boolean hasSameEllipsoid(Datum other) {
    return Math.abs(major - other.major) < 1 && Math.abs(minor - other.minor) < 1;
  }

  /** Returns whether the shift to WGS 84 moves positions. */
  public boolean hasNonzeroShift() {
    return shift.stream().anyMatch(value -> value != 0);
  }

  /** Returns the ellipsoid and the shift as PROJ parameters. */
  public String formatParameters() {
    if (!projParameters.isEmpty()) {
      return projParameters;
    }

    String axes = "+a=" + major + " +b=" + minor;
    return shift.isEmpty()
        ? axes
        : shift.stream()
            .map(String::valueOf)
            .collect(Collectors.joining(",", axes + " +towgs84=", ""));
  }
}

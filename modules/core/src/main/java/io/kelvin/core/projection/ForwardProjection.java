package io.kelvin.core.projection;

import io.kelvin.core.crs.CoordinateSystem;
import io.kelvin.core.crs.CrsFailures;
import io.kelvin.core.crs.Parameter;

/**
 * Converts latitudes, and longitudes east of the central meridian, in degrees, to metres from the
 * projection's origin. The sign of x is that of the longitude. Immutable and thread-safe.
 *
 * <p>Only basic operations, square roots and {@link StrictMath} are used, so the bits are the same
 * on every machine and in every tier of the JIT compiler; see journal/projected-grids.md.
 */
public interface ForwardProjection {
  /** The number of temporary arrays that {@link #project} takes. */
  int BUFFER_COUNT = 8;

  /** Creates the projection of a system, or throws INVALID_INPUT if there is none. */
  static ForwardProjection create(CoordinateSystem system) {
    return switch (system.method()) {
      case TRANSVERSE_MERCATOR, UNIVERSAL_TRANSVERSE_MERCATOR -> new TransverseMercator(system);
      case MERCATOR -> CylindricalProjection.createMercator(system);
      case CYLINDRICAL_EQUAL_AREA -> CylindricalProjection.createEqualArea(system);
      case SINUSOIDAL -> new SinusoidalProjection(system);
      case POLAR_STEREOGRAPHIC -> ConicProjection.createPolarStereographic(system);
      case LAMBERT_TWO_PARALLELS -> ConicProjection.createConformal(system);
      case ALBERS -> ConicProjection.createAlbers(system);
      case AZIMUTHAL_EQUAL_AREA ->
          Math.abs(system.getValue(Parameter.ORIGIN_LATITUDE)) == 90
              ? ConicProjection.createPolarEqualArea(system)
              : new ObliqueEqualArea(system);
      default ->
          throw CrsFailures.createUnsupported(
              "a projection other than aea, cea, laea, lcc, merc, sinu, polar stere, north-oriented"
                  + " tmerc and utm");
    };
  }

  /**
   * Projects {@code count} positions, with longitudes in [-180, 180]. Where the map has no
   * position, x or y is not finite. All arrays must be distinct.
   */
  void project(
      double[] latitudes,
      double[] longitudes,
      int count,
      double[] xs,
      double[] ys,
      double[][] buffers);

  /**
   * Returns a rectangle that contains, to within a metre, what {@link #project} gives for a box on
   * one side of the equator. A southern box ends at -0.0.
   */
  Rectangle computeEnvelope(Interval latitudes, Interval longitudes);

  /**
   * Returns a lower bound of a box's distance from the origin, if its envelope gives a poor one.
   */
  default double computeMinDistance(Interval latitudes, Interval longitudes) {
    return 0;
  }

  /** Returns whether the map is discontinuous opposite the central meridian. */
  boolean hasCut();

  /** Returns the magnitude of x that no grid may exceed. */
  default double getMaxX() {
    return Double.POSITIVE_INFINITY;
  }

  /** Returns the time per position, in the units of {@link io.kelvin.core.ExpressionCost}. */
  double getCost();
}

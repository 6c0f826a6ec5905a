package io.kelvin.ingest.projection;

/**
 * The view from a geostationary satellite, with positions as scan angles in radians.
 *
 * @param height the satellite's distance from the surface, in the unit of the radii
 * @param isSweepX whether x is the angle out of the meridian's plane, as on GOES, instead of y the
 *     angle out of the equator's, as on Meteosat and Himawari
 */
public record GeostationaryProjection(
    double equatorialRadius, double polarRadius, double height, double longitude, boolean isSweepX)
    implements MapProjection {

  @Override
  public void invert(double[] xs, double[] ys, int start, int end) {
    double distance = equatorialRadius + height;
    double squaredAxisRatio = Math.pow(equatorialRadius / polarRadius, 2);
    for (int index = start; index < end; index++) {
      // The line of sight is a unit vector; its nearer intersection with the ellipsoid is seen.
      double inward = Math.cos(xs[index]) * Math.cos(ys[index]);
      double east = Math.sin(xs[index]) * (isSweepX ? 1 : Math.cos(ys[index]));
      double north = Math.sin(ys[index]) * (isSweepX ? Math.cos(xs[index]) : 1);
      double quadratic = inward * inward + east * east + squaredAxisRatio * north * north;
      double linear = distance * inward;
      double constant = distance * distance - equatorialRadius * equatorialRadius;
      double range = (linear - Math.sqrt(linear * linear - quadratic * constant)) / quadratic;
      double outward = distance - range * inward;
      double horizontal = Math.sqrt(outward * outward + range * east * range * east);
      xs[index] =
          Math.IEEEremainder(longitude + Math.toDegrees(Math.atan2(range * east, outward)), 360);
      ys[index] = Math.toDegrees(Math.atan(squaredAxisRatio * range * north / horizontal));
    }
  }
}

package io.kelvin.ingest.projection;

import static java.lang.Double.NaN;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import io.kelvin.core.crs.Datum;
import io.kelvin.core.crs.ProjString;
import org.junit.jupiter.api.Test;

class MapProjectionTest {
  private static final double RADIUS = 6_371_000;

  private static double[] invert(MapProjection projection, double x, double y) {
    double[] xs = {x};
    double[] ys = {y};
    projection.invert(xs, ys, 0, 1);
    return new double[] {xs[0], ys[0]};
  }

  private static MapProjection createSpherical(String method) {
    return MapProjection.create(
        ProjString.parseSystem("+proj=" + method + " +lon_0=20 +R=" + RADIUS, Datum.WGS84), method);
  }

  @Test
  void positionsOffTheMapAreMissing() {
    double[] missing = {NaN, NaN};
    MapProjection sinusoidal = createSpherical("sinu");
    assertArrayEquals(
        new double[] {-170, 60},
        invert(sinusoidal, RADIUS * Math.toRadians(85), RADIUS * Math.PI / 3),
        1e-9);
    assertArrayEquals(
        missing, invert(sinusoidal, RADIUS * Math.toRadians(95), RADIUS * Math.PI / 3));
    assertArrayEquals(missing, invert(sinusoidal, RADIUS, RADIUS * Math.PI / 2));
    assertArrayEquals(missing, invert(createSpherical("merc"), 9.97e36, 0));
    assertArrayEquals(
        missing,
        invert(new GeostationaryProjection(RADIUS, RADIUS, 35_786_000, 0, true), 0.15, 0.15));
  }

  @Test
  void mercatorContinuesPastAntimeridian() {
    assertArrayEquals(
        new double[] {-140, 0},
        invert(createSpherical("merc"), RADIUS * Math.toRadians(200), 0),
        1e-9);
  }
}

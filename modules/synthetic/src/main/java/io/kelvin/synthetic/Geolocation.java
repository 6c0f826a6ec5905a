package io.kelvin.synthetic;

import io.kelvin.format.Shape;
import io.kelvin.format.Strides;
import java.util.Arrays;
import java.util.SplittableRandom;

/** The coordinates and times of one tile's readings. */
record Geolocation(
    Shape shape,
    float[] lat,
    Strides latStrides,
    float[] lon,
    Strides lonStrides,
    long[] timeMillis,
    Strides timeStrides) {

  private static final double ORBIT_MILLIS = 5_933_000;
  private static final double DAY_MILLIS = 86_400_000;
  private static final double INCLINATION = Math.toRadians(98.2);
  private static final double ORBIT_RADIUS_IN_EARTH_RADII = 7076.0 / 6371;
  private static final double MAX_SCAN_ANGLE = Math.toRadians(55);

  /** The standard deviation of terrain correction, which limits how well coordinates compress. */
  private static final double JITTER_DEGREES = 2e-4;

  /** Returns a sun-synchronous scanner's swath. The orbit is a function of Unix time. */
  static Geolocation createSwath(int size, long startMillis, SplittableRandom random) {
    Geolocation swath = allocateScanLines(size, startMillis);
    double[] alongPlane = new double[size];
    double[] acrossPlane = new double[size];
    for (int column = 0; column < size; column++) {
      double scanAngle = MAX_SCAN_ANGLE * ((2.0 * column + 1) / size - 1);
      double earthAngle =
          StrictMath.asin(ORBIT_RADIUS_IN_EARTH_RADII * StrictMath.sin(scanAngle)) - scanAngle;
      alongPlane[column] = StrictMath.cos(earthAngle);
      acrossPlane[column] = StrictMath.sin(earthAngle);
    }
    for (int row = 0; row < size; row++) {
      swath.fillSwathRow(row, alongPlane, acrossPlane, random);
    }
    return swath;
  }

  /** Returns scan lines that cover the patch, bent by a random bulge that vanishes at its edges. */
  static Geolocation createPatch(Patch patch, int size, long startMillis, SplittableRandom random) {
    Geolocation scanLines = allocateScanLines(size, startMillis);
    double rowOffset = random.nextDouble(0.05, 0.95);
    double columnOffset = random.nextDouble(0.05, 0.95);
    double amplitude = random.nextDouble(-0.4, 0.4);
    for (int row = 0; row < size; row++) {
      double v = (row + rowOffset) / size;
      for (int column = 0; column < size; column++) {
        double u = (column + columnOffset) / size;
        // The curl of u^2 (1 - u)^2 v^2 (1 - v)^2 has no divergence, so the density stays uniform.
        double bulge = amplitude * u * (1 - u) * v * (1 - v);
        scanLines.setJittered(
            row * size + column,
            patch.getLat(v + bulge * v * (1 - v) * (1 - 2 * u)),
            patch.getLon(u - bulge * u * (1 - u) * (1 - 2 * v)),
            random.nextLong());
      }
    }
    return scanLines;
  }

  static Geolocation createGrid(Patch patch, int size, long startMillis) {
    float[] lat = new float[size];
    float[] lon = new float[size];
    for (int i = 0; i < size; i++) {
      lat[i] = (float) patch.getLat((i + 0.5) / size);
      lon[i] = wrapLongitude(patch.getLon((i + 0.5) / size));
    }
    return new Geolocation(
        Shape.ofRows(size, size),
        lat,
        Strides.PER_ROW,
        lon,
        Strides.PER_COLUMN,
        new long[] {startMillis},
        Strides.PER_TILE);
  }

  static Geolocation createPoints(
      Patch patch, int size, long startMillis, SplittableRandom random) {
    int count = size * size;
    float[] lat = new float[count];
    float[] lon = new float[count];
    long[] times = new long[count];
    for (int i = 0; i < count; i++) {
      lat[i] = (float) patch.getLat(random.nextDouble());
      lon[i] = wrapLongitude(patch.getLon(random.nextDouble()));
      times[i] = startMillis + SyntheticDataset.TILE_MILLIS * i / count;
    }
    Strides strides = Strides.PER_COLUMN;
    return new Geolocation(Shape.ofPoints(count), lat, strides, lon, strides, times, strides);
  }

  private static Geolocation allocateScanLines(int size, long startMillis) {
    Shape shape = Shape.ofRows(size, size);
    long[] times = new long[size];
    Arrays.setAll(times, row -> startMillis + SyntheticDataset.TILE_MILLIS * row / size);
    Strides strides = shape.getDenseStrides();
    int count = shape.getReadingCount();
    return new Geolocation(
        shape, new float[count], strides, new float[count], strides, times, Strides.PER_ROW);
  }

  private void fillSwathRow(
      int row, double[] alongPlane, double[] acrossPlane, SplittableRandom random) {
    double anomaly = 2 * Math.PI * (timeMillis[row] % ORBIT_MILLIS) / ORBIT_MILLIS;
    double earthRotation = 360 * (timeMillis[row] % DAY_MILLIS) / DAY_MILLIS;
    double cosInclination = StrictMath.cos(INCLINATION);
    double sinInclination = StrictMath.sin(INCLINATION);
    double nadirX = StrictMath.cos(anomaly);
    double nadirY = StrictMath.sin(anomaly) * cosInclination;
    double nadirZ = StrictMath.sin(anomaly) * sinInclination;
    for (int column = 0; column < alongPlane.length; column++) {
      double x = nadirX * alongPlane[column];
      double y = nadirY * alongPlane[column] - sinInclination * acrossPlane[column];
      double z = nadirZ * alongPlane[column] + cosInclination * acrossPlane[column];
      setJittered(
          row * alongPlane.length + column,
          FastMath.atan2(z, Math.sqrt(x * x + y * y)),
          FastMath.atan2(y, x) - earthRotation,
          random.nextLong());
    }
  }

  private void setJittered(int index, double exactLat, double exactLon, long draw) {
    double jitteredLat = exactLat + JITTER_DEGREES * Noise.getNormal(draw, 0);
    lat[index] = (float) (Math.abs(jitteredLat) > 90 ? exactLat : jitteredLat);
    lon[index] = wrapLongitude(exactLon + JITTER_DEGREES * Noise.getNormal(draw, 1));
  }

  private static float wrapLongitude(double degrees) {
    return (float) (degrees - 360 * Math.rint(degrees * (1.0 / 360)));
  }
}

package io.kelvin.protocol;

import io.kelvin.core.Bounds;

/**
 * A geographic box in 64 bits, rounded outward: west, south, east and north, from the lowest 16
 * bits up, in units of 1/64 degree from (-180, -90). East can run past 180.
 */
public final class PackedBox {
  public static final double UNITS_PER_DEGREE = 64;

  private PackedBox() {}

  public static long pack(Bounds bounds) {
    long west = (long) Math.floor(bounds.west() * UNITS_PER_DEGREE) + 180 * 64;
    long south = (long) Math.floor(bounds.south() * UNITS_PER_DEGREE) + 90 * 64;
    long east = (long) Math.ceil(bounds.east() * UNITS_PER_DEGREE) + 180 * 64;
    long north = (long) Math.ceil(bounds.north() * UNITS_PER_DEGREE) + 90 * 64;
    return west | south << 16 | Math.min(east, west + 360 * 64) << 32 | north << 48;
  }

  public static Bounds unpack(long box, long minTimeMillis, long maxTimeMillis) {
    return new Bounds(
        getDegrees(box, 0) - 180,
        getDegrees(box, 16) - 90,
        getDegrees(box, 32) - 180,
        getDegrees(box, 48) - 90,
        minTimeMillis,
        maxTimeMillis);
  }

  private static double getDegrees(long box, int shift) {
    return (box >>> shift & 0xffff) / UNITS_PER_DEGREE;
  }
}

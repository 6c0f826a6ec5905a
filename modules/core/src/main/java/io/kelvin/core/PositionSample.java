package io.kelvin.core;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The positions of two readings at fixed indices of a tile, by which a revised copy is recognized.
 *
 * @param degrees the latitude and longitude of the first reading, and those of the second
 * @param layoutHash of the tile's shape and the group of its coordinates
 * @param toleranceDegrees by how much a revision may move a reading; the catalog does not store it
 */
public record PositionSample(List<Float> degrees, int layoutHash, float toleranceDegrees) {
  public static final int VALUE_COUNT = 4;
  public static final float MAX_TOLERANCE_DEGREES = 0.05f;

  /** Returns whether {@code other} has this layout, and is within this sample's tolerance. */
  public boolean isNear(PositionSample other) {
    return layoutHash == other.layoutHash
        && IntStream.range(0, VALUE_COUNT)
            .allMatch(
                index ->
                    computeDistance(degrees.get(index), other.degrees.get(index))
                        <= toleranceDegrees);
  }

  /**
   * Returns the greatest distance between corresponding edges, in degrees. Longitudes do not count
   * if both boxes {@link #spansHemisphere span a hemisphere}.
   */
  public static double computeEdgeDistance(Bounds first, Bounds second) {
    double latDistance =
        Math.max(
            Math.abs(first.south() - second.south()), Math.abs(first.north() - second.north()));
    double lonDistance =
        Math.max(
            computeDistance(first.west(), second.west()),
            computeDistance(first.east(), second.east()));
    return spansHemisphere(first) && spansHemisphere(second)
        ? latDistance
        : Math.max(latDistance, lonDistance);
  }

  /** The arc that covers longitudes more than 180 degrees apart depends on a tile's chunks. */
  public static boolean spansHemisphere(Bounds bounds) {
    return bounds.east() - bounds.west() >= 180;
  }

  /** Returns the difference between two angles, from 0 to 180 degrees. */
  public static double computeDistance(double firstDegrees, double secondDegrees) {
    return Math.abs(Math.IEEEremainder(firstDegrees - secondDegrees, 360));
  }
}

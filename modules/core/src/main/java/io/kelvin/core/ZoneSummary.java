package io.kelvin.core;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * What planning needs to know of a {@link ZoneGeometry}.
 *
 * @param hash {@link ZoneGeometry#computeHash}
 * @param length of {@link ZoneGeometry#getData}
 * @param boxes contain every vertex
 * @param overlapCount an estimate of the most zones that contain one position
 */
public record ZoneSummary(
    String hash, int length, int shapeCount, List<ZoneGeometry.Box> boxes, int overlapCount) {
  /** The shapes whose centres are in one cell of a grid of this side share a box. */
  private static final int BOX_GRID_SIDE = 8;

  static final int MAX_BOX_COUNT = BOX_GRID_SIDE * BOX_GRID_SIDE;

  private static final int OVERLAP_SAMPLE_COUNT = 64;

  /** {@code geometry} must have a shape. */
  public static ZoneSummary create(ZoneGeometry geometry, double radiusMeters) {
    // The boxes are computed on each use, because a million shapes would take 50 MB.
    List<ZoneGeometry.Box> boxes =
        new AbstractList<>() {
          @Override
          public ZoneGeometry.Box get(int shape) {
            return geometry.getVertexBox(shape);
          }

          @Override
          public int size() {
            return geometry.getShapeCount();
          }
        };
    ZoneGeometry.Box whole = boxes.stream().reduce(ZoneGeometry.Box::union).orElseThrow();
    Map<Integer, ZoneGeometry.Box> boxesByCell = new TreeMap<>();
    for (ZoneGeometry.Box box : boxes) {
      ZoneGeometry.Box center = box.getCenter();
      int cell =
          findIndex(center.south(), whole.south(), whole.north()) * BOX_GRID_SIDE
              + findIndex(center.west(), whole.west(), whole.east());
      boxesByCell.merge(cell, box, ZoneGeometry.Box::union);
    }
    return new ZoneSummary(
        geometry.computeHash(),
        geometry.getData().length,
        geometry.getShapeCount(),
        List.copyOf(boxesByCell.values()),
        estimateOverlap(geometry, boxes, radiusMeters));
  }

  private static int findIndex(double value, double min, double max) {
    return Math.min((int) ((value - min) / (max - min) * BOX_GRID_SIDE), BOX_GRID_SIDE - 1);
  }

  /** Counts the boxes over the centres of a sample of them. */
  private static int estimateOverlap(
      ZoneGeometry geometry, List<ZoneGeometry.Box> boxes, double radiusMeters) {
    int[] counts = new int[Math.min(boxes.size(), OVERLAP_SAMPLE_COUNT)];
    List<ZoneGeometry.Box> centers =
        IntStream.range(0, counts.length)
            .mapToObj(sample -> boxes.get((int) ((long) sample * boxes.size() / counts.length)))
            .map(ZoneGeometry.Box::getCenter)
            .toList();
    for (int shape = 0; shape < boxes.size(); shape++) {
      ZoneGeometry.Box box = geometry.getBox(shape, radiusMeters);
      for (int sample = 0; sample < counts.length; sample++) {
        counts[sample] += box.containsBox(centers.get(sample)) ? 1 : 0;
      }
    }
    return Math.max(1, Arrays.stream(counts).max().orElseThrow());
  }
}

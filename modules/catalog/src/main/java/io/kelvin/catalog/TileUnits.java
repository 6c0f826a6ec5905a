package io.kelvin.catalog;

import io.kelvin.core.Bounds;
import io.kelvin.protocol.PackedBox;
import io.kelvin.protocol.RegionTree;
import java.util.Arrays;

/**
 * Groups a tile's consecutive sections into <em>units</em>. A unit belongs to one region, so that
 * one task reads it with one disk request per column; see journal/tile-units.md. The units depend
 * on the tile alone.
 */
final class TileUnits {
  /** A column of this many readings takes a hard disk longer to transfer than to seek. */
  static final long TARGET_READING_COUNT = 1 << 22;

  /** Receives the {@link RegionTree} key of a unit, whose sections follow. */
  interface UnitVisitor {
    void startUnit(long key, long readingCount);
  }

  private static final int INITIAL_CAPACITY = 16;

  // The current tile's sections. They are no objects, since a query can list millions.
  private int sectionCount;
  private int[] firstChunks = new int[INITIAL_CAPACITY];
  private int[] chunkCounts = new int[INITIAL_CAPACITY];
  private long[] readingCounts = new long[INITIAL_CAPACITY];
  private long[] boxes = new long[INITIAL_CAPACITY];
  private long[] minTimes = new long[INITIAL_CAPACITY];
  private long[] maxTimes = new long[INITIAL_CAPACITY];

  /** Visits the units of {@code file} in order, and returns the length of its index. */
  int visitUnits(
      SectionedFile file, UnitVisitor unitVisitor, SectionedFile.SectionVisitor sectionVisitor) {
    sectionCount = 0;
    int indexLength = file.visitSections(this::addSection);
    int unitCount =
        (int)
            Math.min(
                sectionCount,
                Math.ceilDiv(Math.max(1, countReadings(0, sectionCount)), TARGET_READING_COUNT));
    for (int unit = 0; unit < unitCount; unit++) {
      int start = unit * sectionCount / unitCount;
      int end = (unit + 1) * sectionCount / unitCount;
      Bounds middle = PackedBox.unpack(boxes[(start + end) / 2], 0, 0);
      unitVisitor.startUnit(
          RegionTree.computeKey(middle, file.getBlobId()), countReadings(start, end));
      for (int index = start; index < end; index++) {
        sectionVisitor.visitSection(
            firstChunks[index],
            chunkCounts[index],
            readingCounts[index],
            boxes[index],
            minTimes[index],
            maxTimes[index]);
      }
    }
    return indexLength;
  }

  private void addSection(
      int firstChunk,
      int chunkCount,
      long readingCount,
      long box,
      long minTimeMillis,
      long maxTimeMillis) {
    if (sectionCount == boxes.length) {
      firstChunks = Arrays.copyOf(firstChunks, 2 * sectionCount);
      chunkCounts = Arrays.copyOf(chunkCounts, 2 * sectionCount);
      readingCounts = Arrays.copyOf(readingCounts, 2 * sectionCount);
      boxes = Arrays.copyOf(boxes, 2 * sectionCount);
      minTimes = Arrays.copyOf(minTimes, 2 * sectionCount);
      maxTimes = Arrays.copyOf(maxTimes, 2 * sectionCount);
    }
    firstChunks[sectionCount] = firstChunk;
    chunkCounts[sectionCount] = chunkCount;
    readingCounts[sectionCount] = readingCount;
    boxes[sectionCount] = box;
    minTimes[sectionCount] = minTimeMillis;
    maxTimes[sectionCount++] = maxTimeMillis;
  }

  private long countReadings(int start, int end) {
    long readingCount = 0;
    for (int index = start; index < end; index++) {
      readingCount += readingCounts[index];
    }
    return readingCount;
  }
}

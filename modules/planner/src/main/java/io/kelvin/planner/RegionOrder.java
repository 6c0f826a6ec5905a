package io.kelvin.planner;

import io.kelvin.protocol.RegionTree;
import io.kelvin.protocol.proto.PlanShape;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntToLongFunction;

/**
 * An order of sections, and cuts in it, that depend on the dataset and not on the query's box or
 * time range. A task lies in one region, and the tasks of two queries coincide or nest, so that a
 * node can read them once (journal/shared-scans.md).
 *
 * <p>It bisects the sections by the bits of their {@link RegionTree} keys, and then by the bits of
 * their times. With {@code PlanShape.unit_reading_count}, the sections of a tile unit have one key
 * and one time, and so stay together.
 */
final class RegionOrder {
  /**
   * Less work than this is not cut along regions, because a task costs more than reading it again.
   */
  static final long MIN_SPLIT_WORK = 1 << 18;

  /** A task of a larger area would touch too many blocks. */
  private static final int MAX_BLOCKS_PER_TASK = 8;

  /** A task's area stays within this factor of a section's. A smaller one gains no locality. */
  private static final int MAX_AREA_RATIO = 4;

  private static final int INDEX_BIT_COUNT = RegionTree.INDEX_BIT_COUNT;

  /** Makes Unix seconds non-negative and as long as a key. */
  private static final long SECONDS_OFFSET = 1L << (Long.SIZE - 2 - INDEX_BIT_COUNT);

  private final SectionTable sections;
  private final RegionTree regions;
  private final IntToLongFunction work;
  private final boolean keepsUnits;
  private final long maxWork;
  private final double maxArea;
  private final long[] sectionKeys;

  /** By position, the value that is being bisected, followed by the section's index. */
  private final long[] entries;

  /** By position, the work of the sections before it; then the total. */
  private final long[] precedingWork;

  private final BitSet cuts = new BitSet();

  RegionOrder(
      SectionTable sections,
      SectionFootprints footprints,
      PlanShape shape,
      IntToLongFunction work) {
    this.sections = sections;
    this.work = work;
    regions = new RegionTree(shape.getRegions());
    keepsUnits = shape.getUnitReadingCount() > 0;
    maxWork = shape.getTaskReadingCount();
    sectionKeys = new long[sections.getSectionCount()];
    entries = new long[footprints.getOrder().length];
    precedingWork = new long[entries.length + 1];
    double meanArea = 0;
    for (int position = 0; position < entries.length; position++) {
      int section = footprints.getOrder()[position];
      meanArea += sections.getArea(section) / entries.length;
      sectionKeys[section] =
          keepsUnits
              ? sections.getUnitKey(section)
              : RegionTree.computeKey(sections.getBounds(section), sections.getBlobId(section));
      entries[position] = sectionKeys[section] << INDEX_BIT_COUNT | section;
    }
    maxArea =
        Math.clamp(
            MAX_BLOCKS_PER_TASK * footprints.getBlockArea(),
            meanArea / MAX_AREA_RATIO,
            meanArea * MAX_AREA_RATIO);
    if (entries.length > 0) {
      sortEntries(0, entries.length);
      bisectKeys(0, entries.length);
    }
  }

  /** Returns the sections that can touch the grid. */
  int[] getOrder() {
    return Arrays.stream(entries).mapToInt(RegionOrder::getSection).toArray();
  }

  boolean startsTask(int position) {
    return cuts.get(position);
  }

  long getKey(int section) {
    return sectionKeys[section];
  }

  private void bisectKeys(int start, int end) {
    long firstKey = entries[start] >>> INDEX_BIT_COUNT;
    long lastKey = entries[end - 1] >>> INDEX_BIT_COUNT;
    boolean isOneRegion = regions.findRegion(firstKey) == regions.findRegion(lastKey);
    if (precedingWork[end] - precedingWork[start]
        <= (isOneRegion ? maxWork : Math.min(maxWork, MIN_SPLIT_WORK))) {
      addTask(start, end);
    } else if (!isOneRegion || RegionTree.getCommonArea(firstKey, lastKey) > maxArea) {
      int middle = findMiddle(start, end);
      bisectKeys(start, middle);
      bisectKeys(middle, end);
    } else {
      for (int position = start; position < end; position++) {
        int section = getSection(entries[position]);
        int firstSection = keepsUnits ? sections.findUnitStart(section) : section;
        long seconds = sections.getBounds(firstSection).minTimeMillis() / 1000;
        entries[position] =
            Math.clamp(seconds + SECONDS_OFFSET, 0, 2 * SECONDS_OFFSET - 1) << INDEX_BIT_COUNT
                | section;
      }
      sortEntries(start, end);
      bisectTimes(start, end);
    }
  }

  private void bisectTimes(int start, int end) {
    if (precedingWork[end] - precedingWork[start] <= maxWork
        || (entries[start] ^ entries[end - 1]) >>> INDEX_BIT_COUNT == 0) {
      addTask(start, end);
    } else {
      int middle = findMiddle(start, end);
      bisectTimes(start, middle);
      bisectTimes(middle, end);
    }
  }

  /** Returns the first position that has the highest bit in which the entries differ. */
  private int findMiddle(int start, int end) {
    long bit = Long.highestOneBit(entries[start] ^ entries[end - 1]);
    int position = Arrays.binarySearch(entries, start, end, entries[end - 1] & -bit);
    return position >= 0 ? position : -position - 1;
  }

  /** Orders the task's sections by index, so that those of one tile form few ranges. */
  private void addTask(int start, int end) {
    cuts.set(start);
    for (int position = start; position < end; position++) {
      entries[position] = getSection(entries[position]);
    }
    Arrays.sort(entries, start, end);
  }

  private void sortEntries(int start, int end) {
    Arrays.sort(entries, start, end);
    for (int position = start; position < end; position++) {
      precedingWork[position + 1] =
          precedingWork[position] + work.applyAsLong(getSection(entries[position]));
    }
  }

  private static int getSection(long entry) {
    return (int) (entry & ((1 << INDEX_BIT_COUNT) - 1));
  }
}

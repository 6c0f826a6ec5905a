package io.kelvin.planner;

import com.google.protobuf.ByteString;
import io.kelvin.core.Bounds;
import io.kelvin.core.Grid;
import io.kelvin.protocol.PackedBox;
import io.kelvin.protocol.proto.BaseRef;
import io.kelvin.protocol.proto.TaskKind;
import io.kelvin.protocol.proto.TilePage;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The tiles and sections of one window: some or all of the pages that a query selects. */
public final class SectionTable {
  private final TilePage rows;
  private final int[] tileOfSection;
  private final int[] firstReplicaOfTile;

  /** Empty if no file has excluded members. */
  private final Map<Long, List<Long>> excludedVersionsByBlob;

  private final long readingCount;
  private final int pageCount;

  public SectionTable(List<TilePage> pages) {
    this(pages, mapExcludedVersions(pages));
  }

  private SectionTable(List<TilePage> pages, Map<Long, List<Long>> excludedVersionsByBlob) {
    this.excludedVersionsByBlob = excludedVersionsByBlob;
    TilePage.Builder merged = TilePage.newBuilder();
    for (TilePage page : pages) {
      merged.mergeFrom(page);
      if (page.getIsBeyondBaseCount() == 0) {
        page.getIsInBaseList().forEach(isInBase -> merged.addIsBeyondBase(!isInBase));
      }
    }
    rows = merged.clearExcludedCounts().clearExcludedVersions().build();
    pageCount = pages.size();
    tileOfSection = new int[rows.getBoxesCount()];
    firstReplicaOfTile = new int[getTileCount() + 1];
    for (int tile = 0, section = 0; tile < getTileCount(); tile++) {
      int endSection = section + rows.getSectionCounts(tile);
      Arrays.fill(tileOfSection, section, endSection, tile);
      section = endSection;
      firstReplicaOfTile[tile + 1] = firstReplicaOfTile[tile] + rows.getReplicaCounts(tile);
    }
    long sum = 0;
    for (int section = 0; section < tileOfSection.length; section++) {
      sum += getReadingCount(section);
    }
    readingCount = sum;
  }

  private static Map<Long, List<Long>> mapExcludedVersions(List<TilePage> pages) {
    Map<Long, List<Long>> versionsByBlob = new HashMap<>();
    for (TilePage page : pages) {
      for (int tile = 0, start = 0; tile < page.getExcludedCountsCount(); tile++) {
        int end = start + page.getExcludedCounts(tile);
        if (end > start) {
          versionsByBlob.put(
              page.getBlobIds(tile),
              List.copyOf(page.getExcludedVersionsList().subList(start, end)));
        }
        start = end;
      }
    }
    return versionsByBlob;
  }

  /** Returns the number of members that the segments exclude. */
  long countExcludedMembers() {
    return excludedVersionsByBlob.values().stream().mapToLong(List::size).sum();
  }

  /** Returns the encoded regions of the dataset, if this is the first window. */
  ByteString getRegions() {
    return rows.getRegions();
  }

  /** Returns {@code TilePage.selection_hash}, if this is the first window. */
  public long getSelectionHash() {
    return rows.getSelectionHash();
  }

  /** Returns {@code TilePage.is_repeated}, if this is the first window. */
  boolean isRepeated() {
    return rows.getIsRepeated();
  }

  /**
   * Returns the sections that can have readings of {@code kind}. The tiles stay as they are. A
   * segment can have members of several kinds, which its tasks tell apart by version.
   */
  SectionTable selectSections(TaskKind kind, Grid grid, BaseRef base) {
    TilePage.Builder page =
        TilePage.newBuilder()
            .addAllBlobIds(rows.getBlobIdsList())
            .addAllIndexLengths(rows.getIndexLengthsList())
            .addAllReplicaCounts(rows.getReplicaCountsList())
            .addAllReplicaNodeNumbers(rows.getReplicaNodeNumbersList())
            .addAllSectionCounts(Collections.nCopies(getTileCount(), 0));
    for (int section = 0; section < getSectionCount(); section++) {
      if (mayHaveReadings(section, kind, grid, base)) {
        page.setSectionCounts(getTile(section), page.getSectionCounts(getTile(section)) + 1)
            .addBoxes(rows.getBoxes(section))
            .addMinTimeMillis(rows.getMinTimeMillis(section))
            .addMaxTimeMillis(rows.getMaxTimeMillis(section))
            .addFirstChunks(getFirstChunk(section))
            .addChunkCounts(getChunkCount(section))
            .addReadingCounts(getReadingCount(section))
            .addUnitKeys(getUnitKey(section));
      }
    }
    return new SectionTable(List.of(page.build()), excludedVersionsByBlob);
  }

  private boolean mayHaveReadings(int section, TaskKind kind, Grid grid, BaseRef base) {
    boolean isInBase = rows.getIsInBase(getTile(section));
    long minMillis = Math.max(rows.getMinTimeMillis(section), grid.startMillis());
    long maxMillis = Math.min(rows.getMaxTimeMillis(section), grid.endMillis() - 1);
    return switch (kind) {
      case TASK_KIND_KEPT ->
          isInBase && maxMillis >= base.getStartMillis() && minMillis < base.getEndMillis();
      case TASK_KIND_NEW_TIMES ->
          isInBase && (minMillis < base.getStartMillis() || maxMillis >= base.getEndMillis());
      default -> rows.getIsBeyondBase(getTile(section));
    };
  }

  public int getPageCount() {
    return pageCount;
  }

  /** Returns the number of pages of the whole query. */
  public int getTotalPageCount() {
    return Math.max(pageCount, rows.getPageCount());
  }

  /** Returns the ratio of the whole query to this window, which is an even sample of it. */
  public double getScale() {
    return (double) getTotalPageCount() / pageCount;
  }

  /** Returns the estimate for the whole query of what is {@code count} in this window. */
  public long extrapolateCount(long count) {
    return Math.round(getScale() * (double) count);
  }

  public int getTileCount() {
    return rows.getBlobIdsCount();
  }

  public int getSectionCount() {
    return tileOfSection.length;
  }

  public long getReadingCount() {
    return readingCount;
  }

  public long getReadingCount(int section) {
    return rows.getReadingCounts(section);
  }

  public int getTile(int section) {
    return tileOfSection[section];
  }

  long getBlobId(int section) {
    return rows.getBlobIds(getTile(section));
  }

  public Bounds getBounds(int section) {
    return PackedBox.unpack(
        rows.getBoxes(section), rows.getMinTimeMillis(section), rows.getMaxTimeMillis(section));
  }

  /** Returns the square degrees of the section's bounds. */
  double getArea(int section) {
    Bounds bounds = getBounds(section);
    return (bounds.east() - bounds.west()) * (bounds.north() - bounds.south());
  }

  /** Returns the {@link io.kelvin.protocol.RegionTree} key of the section's tile unit. */
  long getUnitKey(int section) {
    return rows.getUnitKeys(section);
  }

  boolean isSameUnit(int section, int otherSection) {
    return getTile(section) == getTile(otherSection)
        && getUnitKey(section) == getUnitKey(otherSection);
  }

  /** Returns the first of the sections that this window has of the section's unit. */
  int findUnitStart(int section) {
    int start = section;
    while (start > 0 && isSameUnit(start - 1, section)) {
      start--;
    }
    return start;
  }

  public int getFirstChunk(int section) {
    return rows.getFirstChunks(section);
  }

  public int getChunkCount(int section) {
    return rows.getChunkCounts(section);
  }

  /**
   * Returns the share of the readings that the busiest storage node serves, if each section is read
   * from the replica that has served least.
   */
  double computeBusiestNodeShare() {
    long[] loads = new long[0];
    for (int section = 0; section < tileOfSection.length; section++) {
      int tile = tileOfSection[section];
      int chosen = -1;
      for (int index = firstReplicaOfTile[tile]; index < firstReplicaOfTile[tile + 1]; index++) {
        int node = rows.getReplicaNodeNumbers(index);
        loads = node < loads.length ? loads : Arrays.copyOf(loads, 2 * node + 1);
        chosen = chosen < 0 || loads[node] < loads[chosen] ? node : chosen;
      }
      if (chosen >= 0) {
        loads[chosen] += getReadingCount(section);
      }
    }
    return (double) Arrays.stream(loads).max().orElse(0) / (double) Math.max(1, readingCount);
  }

  Task.Tile createTile(int tile) {
    int[] replicas = new int[rows.getReplicaCounts(tile)];
    Arrays.setAll(replicas, index -> rows.getReplicaNodeNumbers(firstReplicaOfTile[tile] + index));
    long blobId = rows.getBlobIds(tile);
    return new Task.Tile(
        blobId,
        rows.getIndexLengths(tile),
        replicas,
        excludedVersionsByBlob.getOrDefault(blobId, List.of()));
  }
}

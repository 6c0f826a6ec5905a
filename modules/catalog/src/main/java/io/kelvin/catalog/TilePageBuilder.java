package io.kelvin.catalog;

import io.kelvin.core.Bounds;
import io.kelvin.core.Grid;
import io.kelvin.protocol.PackedBox;
import io.kelvin.protocol.proto.BaseRef;
import io.kelvin.protocol.proto.TilePage;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Builds one page from the sections of files that intersect a grid. */
final class TilePageBuilder {
  static final long MAX_MERGED_READING_COUNT = 1 << 19;

  private final TilePage.Builder page = TilePage.newBuilder();
  private final TileUnits units = new TileUnits();
  private final Grid grid;
  private final boolean isMerged;
  private final @Nullable BaseRef base;

  // The selected sections of the current unit that are not yet in the page.
  private long unitKey;
  private @Nullable Bounds mergedBounds;
  private int mergedFirstChunk;
  private int mergedEndChunk;
  private long mergedReadingCount;

  TilePageBuilder(Grid grid, boolean isMerged, @Nullable BaseRef base) {
    this.base = base;
    this.grid = grid;
    this.isMerged = isMerged;
  }

  /** Adds {@code tile}, unless none of its sections intersects the grid. */
  void addTile(Tile tile, int[] replicaNodeNumbers) {
    if (tryAddFile(tile, replicaNodeNumbers) && base != null) {
      boolean isInBase = tile.getVersion() <= base.getSnapshotVersion();
      page.addIsInBase(isInBase).addIsBeyondBase(!isInBase);
    }
  }

  /** Adds {@code segment}, unless none of its sections intersects the grid. */
  void addSegment(Segment segment, int[] replicaNodeNumbers, long snapshotVersion) {
    if (!tryAddFile(segment, replicaNodeNumbers)) {
      return;
    }
    if (base != null) {
      long baseVersion = base.getSnapshotVersion();
      page.addIsInBase(segment.hasMemberBetween(0, baseVersion, snapshotVersion))
          .addIsBeyondBase(segment.hasMemberBetween(baseVersion, snapshotVersion, snapshotVersion));
    }
    long[] excludedVersions = segment.listExcludedVersions(snapshotVersion);
    if (excludedVersions.length > 0) {
      padExcludedCounts(page.getBlobIdsCount() - 1);
      page.addExcludedCounts(excludedVersions.length);
      Arrays.stream(excludedVersions).forEach(page::addExcludedVersions);
    }
  }

  private void padExcludedCounts(int fileCount) {
    while (page.getExcludedCountsCount() < fileCount) {
      page.addExcludedCounts(0);
    }
  }

  private boolean tryAddFile(SectionedFile file, int[] replicaNodeNumbers) {
    int previousSectionCount = page.getBoxesCount();
    int indexLength = units.visitUnits(file, (key, _) -> startUnit(key), this::addSection);
    flushSections();
    if (page.getBoxesCount() == previousSectionCount) {
      return false;
    }
    page.addBlobIds(file.getBlobId())
        .addIndexLengths(indexLength)
        .addSectionCounts(page.getBoxesCount() - previousSectionCount)
        .addReplicaCounts(replicaNodeNumbers.length);
    for (int nodeNumber : replicaNodeNumbers) {
      page.addReplicaNodeNumbers(nodeNumber);
    }
    return true;
  }

  private void startUnit(long key) {
    flushSections();
    unitKey = key;
  }

  private void addSection(
      int firstChunk,
      int chunkCount,
      long readingCount,
      long box,
      long minTimeMillis,
      long maxTimeMillis) {
    Bounds bounds = PackedBox.unpack(box, minTimeMillis, maxTimeMillis);
    if (!grid.intersects(bounds)) {
      return;
    }
    if (!isMerged || mergedReadingCount + readingCount > MAX_MERGED_READING_COUNT) {
      flushSections();
    }
    if (mergedBounds == null) {
      mergedFirstChunk = firstChunk;
    }
    mergedBounds = mergedBounds == null ? bounds : mergedBounds.union(bounds);
    mergedEndChunk = firstChunk + chunkCount;
    mergedReadingCount += readingCount;
  }

  private void flushSections() {
    if (mergedBounds != null) {
      page.addBoxes(PackedBox.pack(mergedBounds))
          .addMinTimeMillis(mergedBounds.minTimeMillis())
          .addMaxTimeMillis(mergedBounds.maxTimeMillis())
          .addFirstChunks(mergedFirstChunk)
          .addChunkCounts(mergedEndChunk - mergedFirstChunk)
          .addReadingCounts(mergedReadingCount)
          .addUnitKeys(unitKey);
      mergedBounds = null;
      mergedReadingCount = 0;
    }
  }

  TilePage.Builder finishPage(int pageCount) {
    if (page.getExcludedCountsCount() > 0) {
      padExcludedCounts(page.getBlobIdsCount());
    }
    return page.setPageCount(pageCount);
  }
}

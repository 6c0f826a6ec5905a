package io.kelvin.catalog;

import io.kelvin.core.Bounds;
import io.kelvin.core.Grid;
import io.kelvin.protocol.PackedBox;
import io.kelvin.protocol.proto.BaseRef;
import io.kelvin.protocol.proto.TilePage;
import org.jspecify.annotations.Nullable;

/** Builds one page from the sections of tiles that intersect a grid. */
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
    int previousSectionCount = page.getBoxesCount();
    int indexLength =
        units.visitUnits(tile.getBlock(), tile.row(), (key, _) -> startUnit(key), this::addSection);
    flushSections();
    if (page.getBoxesCount() > previousSectionCount) {
      page.addBlobIds(tile.getBlobId())
          .addIndexLengths(indexLength)
          .addSectionCounts(page.getBoxesCount() - previousSectionCount)
          .addReplicaCounts(replicaNodeNumbers.length);
      if (base != null) {
        page.addIsInBase(tile.getVersion() <= base.getSnapshotVersion());
      }
      for (int nodeNumber : replicaNodeNumbers) {
        page.addReplicaNodeNumbers(nodeNumber);
      }
    }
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
    return page.setPageCount(pageCount);
  }
}

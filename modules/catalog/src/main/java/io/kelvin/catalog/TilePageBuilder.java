package io.kelvin.catalog;

import io.kelvin.core.Bounds;
import io.kelvin.core.Grid;
import io.kelvin.protocol.PackedBox;
import io.kelvin.protocol.proto.TilePage;
import org.jspecify.annotations.Nullable;

/** Builds one page from the sections of tiles that intersect a grid. */
final class TilePageBuilder implements TileDetails.SectionVisitor {
  private final TilePage.Builder page = TilePage.newBuilder();
  private final Grid grid;
  private final boolean isMerged;

  // The selected sections of the current tile, when they are merged.
  private @Nullable Bounds mergedBounds;
  private boolean isWholeTile;
  private int mergedFirstChunk;
  private int mergedEndChunk;
  private long mergedReadingCount;

  TilePageBuilder(Grid grid, boolean isMerged) {
    this.grid = grid;
    this.isMerged = isMerged;
  }

  /** Adds {@code tile}, unless none of its sections intersects the grid. */
  void addTile(Tile tile, int[] replicaNodeNumbers) {
    int previousSectionCount = page.getBoxesCount();
    mergedFirstChunk = -1;
    mergedReadingCount = 0;
    Bounds tileBounds = tile.getSegment().getBounds(tile.row());
    isWholeTile = isMerged && tileBounds != null && isInsideGrid(tileBounds);
    mergedBounds = isWholeTile ? tileBounds : null;
    int indexLength = tile.getSegment().visitSections(tile.row(), this);
    if (mergedBounds != null) {
      addSection(
          mergedFirstChunk, mergedEndChunk - mergedFirstChunk, mergedReadingCount, mergedBounds);
    }
    if (page.getBoxesCount() > previousSectionCount) {
      page.addBlobIds(tile.getBlobId())
          .addIndexLengths(indexLength)
          .addSectionCounts(page.getBoxesCount() - previousSectionCount)
          .addReplicaCounts(replicaNodeNumbers.length);
      for (int nodeNumber : replicaNodeNumbers) {
        page.addReplicaNodeNumbers(nodeNumber);
      }
    }
  }

  @Override
  public void visitSection(
      int firstChunk,
      int chunkCount,
      long readingCount,
      long box,
      long minTimeMillis,
      long maxTimeMillis) {
    if (!isWholeTile) {
      Bounds bounds = PackedBox.unpack(box, minTimeMillis, maxTimeMillis);
      if (!grid.intersects(bounds)) {
        return;
      }
      if (!isMerged) {
        addSection(firstChunk, chunkCount, readingCount, bounds);
        return;
      }
      mergedBounds = mergedBounds == null ? bounds : mergedBounds.union(bounds);
    }
    if (mergedFirstChunk < 0) {
      mergedFirstChunk = firstChunk;
    }
    mergedEndChunk = firstChunk + chunkCount;
    mergedReadingCount += readingCount;
  }

  /** Returns whether the sections within {@code bounds} need no test. An error is harmless. */
  private boolean isInsideGrid(Bounds bounds) {
    double offset = bounds.west() - grid.west();
    double eastOffset = offset - 360 * Math.floor(offset / 360) + bounds.east() - bounds.west();
    return (grid.span() == 360 || eastOffset < grid.span())
        && bounds.south() >= grid.south()
        && bounds.north() < grid.getLatitudeLimit()
        && bounds.minTimeMillis() >= grid.startMillis()
        && bounds.maxTimeMillis() < grid.endMillis();
  }

  private void addSection(int firstChunk, int chunkCount, long readingCount, Bounds bounds) {
    page.addBoxes(PackedBox.pack(bounds))
        .addMinTimeMillis(bounds.minTimeMillis())
        .addMaxTimeMillis(bounds.maxTimeMillis())
        .addFirstChunks(firstChunk)
        .addChunkCounts(chunkCount)
        .addReadingCounts(readingCount);
  }

  TilePage build(int pageCount) {
    return page.setPageCount(pageCount).build();
  }
}

package io.kelvin.catalog;

import io.kelvin.core.FootprintColumns;
import io.kelvin.core.Grid;
import io.kelvin.core.Json;
import java.util.BitSet;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The files of a query: its tiles that are in their own files, by version, and then its segments,
 * by swap and blob id. Every release must give them this order, since a driver can list the pages
 * of one query at several leaders. The selection is computed in steps, and does not change while
 * the query's snapshot and layout are retained.
 */
final class FileSelection {
  /** In the size of a page, this many sections or members of a segment count as one tile. */
  private static final int SECTIONS_PER_TILE = 16;

  private static final int MEMBERS_PER_TILE = 256;

  /** A projected grid without its time steps, and the entry in the cache. */
  private static final int OVERHEAD_BYTES = 12 << 10;

  private final String datasetName;
  private final Grid grid;
  private final long snapshotVersion;
  private final long layoutVersion;
  private final TileScan tileScan;
  private final IdSequence tileVersions = new IdSequence();
  private final IdSequence segmentIds = new IdSequence();
  private final BitSet footprintSchemaIds = new BitSet();
  private long nextSwapVersion;
  private long weight;
  private boolean isComplete;

  FileSelection(String datasetName, Grid grid, long snapshotVersion, long layoutVersion) {
    this.datasetName = datasetName;
    this.grid = grid;
    this.snapshotVersion = snapshotVersion;
    this.layoutVersion = layoutVersion;
    tileScan = new TileScan(grid, snapshotVersion);
  }

  String getDatasetName() {
    return datasetName;
  }

  Grid getGrid() {
    return grid;
  }

  IdSequence getTileVersions() {
    return tileVersions;
  }

  IdSequence getSegmentIds() {
    return segmentIds;
  }

  /** Returns the hash of all selected tiles, whatever their files. */
  long getTileHash() {
    return tileScan.getHash();
  }

  long getFileCount() {
    return (long) tileVersions.getSize() + segmentIds.getSize();
  }

  int getPageCount(int pageTileCount) {
    return (int) Math.clamp(Math.ceilDiv(weight, pageTileCount), 1, Math.max(1, getFileCount()));
  }

  long estimateHeapBytes() {
    return OVERHEAD_BYTES
        + tileVersions.getHeapBytes()
        + segmentIds.getHeapBytes()
        + (long) grid.getStepCount() * Long.BYTES;
  }

  /** Returns whether the selection is complete. It must be discarded if a step fails. */
  boolean runStep(@Nullable Dataset dataset, WorkBudget budget) {
    if (isComplete || dataset == null) {
      isComplete = true;
    } else if (tileScan.runStep(dataset, budget, this::addTile)) {
      OptionalLong next =
          dataset
              .files()
              .selectSegments(
                  grid, snapshotVersion, layoutVersion, nextSwapVersion, budget, this::addSegment);
      nextSwapVersion = next.orElse(0);
      isComplete = next.isEmpty();
    }
    return isComplete;
  }

  private void addTile(Tile tile) {
    if (grid.hasFootprints()) {
      checkFootprints(tile);
    }
    if (layoutVersion == 0 || tile.isFileInLayout(layoutVersion)) {
      tileVersions.addId(tile.getVersion());
      weight++;
    }
  }

  /** The scan would take the readings of such a tile for points, which have no weight. */
  private void checkFootprints(Tile tile) {
    int schemaId = tile.getBlock().getSchemaId(tile.row());
    if (!footprintSchemaIds.get(schemaId)) {
      TileDetails details = tile.getDetails();
      if (!tile.getSummary().getVariableNames(details).contains(FootprintColumns.MAX_RADIUS_NAME)) {
        throw DatasetSummary.createFootprintsError("tile " + Json.describe(details.tileId()));
      }
      footprintSchemaIds.set(schemaId);
    }
  }

  private void addSegment(Segment segment) {
    segmentIds.addId(segment.getBlobId());
    weight +=
        Math.ceilDiv(segment.getSectionCount(), SECTIONS_PER_TILE)
            + segment.getMemberCount() / MEMBERS_PER_TILE;
  }
}

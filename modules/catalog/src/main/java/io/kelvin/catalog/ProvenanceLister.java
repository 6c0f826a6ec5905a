package io.kelvin.catalog;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.Query;
import io.kelvin.protocol.proto.TileRecord;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/** Lists a query's tiles by their own bounds, which no compaction changes. No command calls it. */
record ProvenanceLister(TileTable tiles, VersionHistory history) {
  /** Bounds a page's tests of a mask. */
  private static final int MAX_TESTED_TILE_COUNT = 1 << 15;

  /** See {@link Catalog#listProvenance}. */
  ProvenancePage listTiles(Query query, long version, long afterVersion, int limit) {
    Dataset dataset = getCompleteDataset(query.dataset(), version);
    Query widened =
        query.grid().hasFootprints()
            ? query.withGrid(
                query.grid().withFootprints(dataset.summary().getMaxRadiusDegrees(version)))
            : query;
    List<TileRecord> found = new ArrayList<>();
    int testedCount = 0;
    for (Dataset.NumberedBlock owner : dataset.getBlocksFrom(afterVersion)) {
      BitSet rows = new BitSet();
      owner.block().selectRows(widened.grid(), version, rows);
      int firstRow = owner.block().findRow(Math.min(afterVersion, version) + 1);
      for (int row = rows.nextSetBit(firstRow); row >= 0; row = rows.nextSetBit(row + 1)) {
        Tile tile = new Tile(owner, row);
        if (found.size() == limit || testedCount++ == MAX_TESTED_TILE_COUNT) {
          return new ProvenancePage(version, found, tile.getVersion() - 1);
        }
        if (widened.intersects(Objects.requireNonNull(tile.getBounds()))) {
          found.add(tiles.toRecord(tile));
        }
      }
    }
    return new ProvenancePage(version, found, null);
  }

  private Dataset getCompleteDataset(String name, long version) {
    Dataset dataset = tiles.getDatasets().get(name);
    if (dataset == null || dataset.summary().isDeletedAt(version)) {
      throw Rejections.createDatasetNotFound(name);
    }
    history.checkVersion(version, /* ignoresRetention= */ true, ErrorCode.INVALID_INPUT);
    if (!dataset.summary().getPins().isComplete(version)) {
      throw Rejections.create(
          ErrorCode.INVALID_INPUT,
          "snapshot_version %d is past the retention and not pinned, and dataset %s has lost"
              + " replaced or deleted tiles since; `kelvin snapshot pin` keeps a version in time",
          version,
          Json.describe(name));
    }
    return dataset;
  }
}

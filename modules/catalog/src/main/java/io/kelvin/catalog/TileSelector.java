package io.kelvin.catalog;

import io.kelvin.catalog.Dataset.NumberedSegment;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Grid;
import io.kelvin.core.Query;
import io.kelvin.core.QueryParser;
import io.kelvin.protocol.proto.ListTilesRequest;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.TilePage;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.stream.IntStream;

/** Selects the tiles of a query, and cuts them into pages in order of version. */
final class TileSelector {
  /** A query that selects more tiles than this gets one merged section per tile. */
  static final int MAX_DETAILED_TILE_COUNT = 65_536;

  private static final int DETAILED_PAGE_SIZE = 2048;
  private static final int MERGED_PAGE_SIZE = 16_384;
  private static final int MAX_CACHED_SELECTION_COUNT = 16;

  private record SelectionKey(String queryJson, long snapshotVersion, long compactionCount) {}

  private record Selection(Grid grid, int[] handles) {
    boolean isMerged() {
      return handles.length > MAX_DETAILED_TILE_COUNT;
    }

    int getPageSize() {
      return isMerged() ? MERGED_PAGE_SIZE : DETAILED_PAGE_SIZE;
    }

    int getPageCount() {
      return Math.max(1, Math.ceilDiv(handles.length, getPageSize()));
    }
  }

  private final TileTable tiles;
  private final VersionHistory history;

  /** Selections of several pages, in order of access. */
  private final SequencedMap<SelectionKey, Selection> cache = new LinkedHashMap<>(32, 0.75f, true);

  TileSelector(TileTable tiles, VersionHistory history) {
    this.tiles = tiles;
    this.history = history;
  }

  TilePage listTiles(ListTilesRequest request) {
    Selection selection = getSelection(request.getSpec());
    int page = request.getPage();
    if (page < 0 || page >= selection.getPageCount()) {
      throw Rejections.create(
          ErrorCode.INVALID_INPUT, "page must be below %d, got %d", selection.getPageCount(), page);
    }
    TilePageBuilder builder = new TilePageBuilder(selection.grid(), selection.isMerged());
    int end = Math.min(selection.handles().length, (page + 1) * selection.getPageSize());
    for (int index = page * selection.getPageSize(); index < end; index++) {
      Tile tile = tiles.getTile(selection.handles()[index]);
      builder.addTile(tile, tiles.getReplicas(tile));
    }
    return builder.build(selection.getPageCount());
  }

  private Selection getSelection(QuerySpec spec) {
    long version = spec.getSnapshotVersion();
    if (version > history.getVersion()) {
      throw Rejections.create(
          ErrorCode.UNAVAILABLE,
          "this coordinator is at version %d, below snapshot_version %d",
          history.getVersion(),
          version);
    }
    if (version < history.getOldestCompleteVersion()) {
      throw Rejections.create(
          ErrorCode.INVALID_QUERY, "snapshot_version %d is no longer retained", version);
    }
    SelectionKey key = new SelectionKey(spec.getQueryJson(), version, tiles.getCompactionCount());
    Selection selection = cache.get(key);
    if (selection == null) {
      selection = selectTiles(QueryParser.parse(spec.getQueryJson()), version);
      if (selection.getPageCount() > 1) {
        cache.put(key, selection);
        if (cache.size() > MAX_CACHED_SELECTION_COUNT) {
          cache.pollFirstEntry();
        }
      }
    }
    return selection;
  }

  private Selection selectTiles(Query query, long version) {
    IntStream.Builder handles = IntStream.builder();
    Dataset dataset = tiles.getDatasets().get(query.dataset());
    if (dataset != null) {
      BitSet rows = new BitSet(Segment.CAPACITY);
      for (NumberedSegment owner : dataset.segments().headMap(version, true).values()) {
        rows.clear();
        owner.segment().selectRows(query.grid(), version, rows);
        for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
          handles.add(owner.getHandle(row));
        }
      }
    }
    return new Selection(query.grid(), handles.build().toArray());
  }
}

package io.kelvin.catalog;

import com.google.protobuf.ByteString;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Grid;
import io.kelvin.core.Json;
import io.kelvin.core.QueryParser;
import io.kelvin.protocol.QuerySpecs;
import io.kelvin.protocol.proto.BaseListing;
import io.kelvin.protocol.proto.BaseRef;
import io.kelvin.protocol.proto.ListTilesRequest;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.TilePage;
import java.security.MessageDigest;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Selects the tiles of a query, and deals them into pages. Each run of as many tiles as there are
 * pages, in order of version, gives one tile to every page. Any page is therefore an even sample,
 * from which a query can be planned before the others are listed.
 */
final class TileSelector {
  static final int DEFAULT_PAGE_TILE_COUNT = 2048;

  /** A selection of more pages than this has its small sections merged. */
  static final int MAX_DETAILED_PAGE_COUNT = 8;

  private static final int MAX_CACHED_SELECTION_COUNT = 64;
  private static final long MAX_CACHED_BYTES =
      Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 16);

  private record SelectionKey(ByteString queryDigest, long snapshotVersion, long repackCount) {}

  private record Selection(String dataset, Grid grid, int[] handles, int pageCount) {
    long estimateBytes() {
      return (long) handles.length * Integer.BYTES + (long) grid.getStepCount() * Long.BYTES;
    }
  }

  private final TileTable tiles;
  private final VersionHistory history;
  private final BaseFinder baseFinder;
  private final DatasetRegions regions = new DatasetRegions();

  /** Selections of several pages, in order of access. */
  private final SequencedMap<SelectionKey, Selection> cache = new LinkedHashMap<>(32, 0.75f, true);

  private long cachedBytes;

  TileSelector(TileTable tiles, VersionHistory history, QueryTable queries) {
    baseFinder = new BaseFinder(tiles, queries);
    this.tiles = tiles;
    this.history = history;
  }

  TilePage listTiles(ListTilesRequest request, int pageTileCount) {
    Selection selection = getSelection(request.getSpec(), pageTileCount);
    int page = request.getPage();
    int pageCount = selection.pageCount();
    if (page < 0 || page >= pageCount) {
      throw Rejections.create(
          ErrorCode.INVALID_INPUT, "page must be below %d, got %d", pageCount, page);
    }
    BaseFinder.Outcome outcome =
        baseFinder.findBase(request, selection.dataset(), selection.grid());
    BaseListing listing = outcome.base();
    BaseRef requestedBase = request.hasBase() ? request.getBase() : null;
    TilePageBuilder builder =
        new TilePageBuilder(
            selection.grid(),
            pageCount > MAX_DETAILED_PAGE_COUNT,
            listing == null ? requestedBase : listing.getRef());
    int[] handles = selection.handles();
    for (long start = 0; start < handles.length; start += pageCount) {
      // A pseudorandom rotation keeps a page from resonating with the period of an orbit.
      long index = start + (page + ((start * 0x9e3779b97f4a7c15L) >>> 33)) % pageCount;
      if (index < handles.length) {
        Tile tile = tiles.getTile(handles[(int) index]);
        builder.addTile(tile, tiles.getReplicas(tile));
      }
    }
    TilePage.Builder response = builder.finishPage(pageCount).setIsRepeated(outcome.isRepeated());
    if (listing != null) {
      response.setBase(listing);
    }
    if (!request.getStateKey().isEmpty()) {
      response.setSelectionHash(tiles.hashBlobIds(handles));
    }
    Dataset dataset = tiles.getDatasets().get(selection.dataset());
    if (page == 0 && dataset != null) {
      response.setRegions(regions.getEncodedTree(dataset, request.getComputeNodeCount()));
    }
    return response.build();
  }

  private Selection getSelection(QuerySpec spec, int pageTileCount) {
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
    MessageDigest digest = Hashes.createSha256();
    spec.getQueryJsonBytes().asReadOnlyByteBufferList().forEach(digest::update);
    SelectionKey key =
        new SelectionKey(ByteString.copyFrom(digest.digest()), version, tiles.getRepackCount());
    Selection selection = cache.get(key);
    if (selection == null) {
      // This runs on the event loop, so it parses neither the expressions nor the mask.
      String json = QuerySpecs.decodeQueryJson(spec);
      selection =
          selectTiles(
              Json.getString(Json.parseMembers(json, Set.of("dataset")), "dataset"),
              QueryParser.parseGrid(json),
              version,
              pageTileCount);
      if (selection.pageCount() > 1) {
        cacheSelection(key, selection);
      }
    }
    return selection;
  }

  private void cacheSelection(SelectionKey key, Selection selection) {
    cachedBytes += selection.estimateBytes();
    while (!cache.isEmpty()
        && (cache.size() >= MAX_CACHED_SELECTION_COUNT || cachedBytes > MAX_CACHED_BYTES)) {
      cachedBytes -= cache.pollFirstEntry().getValue().estimateBytes();
    }
    cache.put(key, selection);
  }

  private Selection selectTiles(String datasetName, Grid grid, long version, int pageTileCount) {
    int[] handles = tiles.selectHandles(datasetName, grid, version);
    return new Selection(
        datasetName, grid, handles, Math.max(1, Math.ceilDiv(handles.length, pageTileCount)));
  }
}

package io.kelvin.catalog;

import com.google.protobuf.ByteString;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.FootprintColumns;
import io.kelvin.core.Grid;
import io.kelvin.core.Json;
import io.kelvin.protocol.CoordinatorMemory;
import io.kelvin.protocol.CoordinatorMemory.Share;
import io.kelvin.protocol.QuerySpecs;
import io.kelvin.protocol.proto.BaseListing;
import io.kelvin.protocol.proto.BaseRef;
import io.kelvin.protocol.proto.ListTilesRequest;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.TilePage;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;

/**
 * Selects the tiles of a query, and deals them into pages. Each run of as many tiles as there are
 * pages, in order of version, gives one tile to every page. Any page is therefore an even sample,
 * from which a query can be planned before the others are listed.
 */
final class TileSelector {
  static final int DEFAULT_PAGE_TILE_COUNT = 2048;

  /** A selection of more pages than this has its small sections merged. */
  static final int MAX_DETAILED_PAGE_COUNT = 8;

  /** In the size of a page, this many sections or members of a segment count as one tile. */
  private static final int SECTIONS_PER_TILE = 16;

  private static final int MEMBERS_PER_TILE = 256;

  private static final int MAX_CACHED_SELECTION_COUNT = 64;
  private static final long MAX_CACHED_BYTES =
      CoordinatorMemory.ofThisProcess().getBytes(Share.TILE_SELECTIONS);

  private record SelectionKey(
      ByteString queryDigest, long snapshotVersion, long layoutVersion, long repackCount) {}

  /**
   * @param handles of the tiles that are in their own files
   * @param tileHash of all selected tiles, whatever their files
   */
  private record Selection(
      String dataset, Grid grid, int[] handles, long[] segmentIds, long tileHash, int pageCount) {
    long estimateBytes() {
      return (long) handles.length * Integer.BYTES
          + ((long) segmentIds.length + grid.getStepCount()) * Long.BYTES;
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
    long fileCount = (long) handles.length + selection.segmentIds().length;
    for (long start = 0; start < fileCount; start += pageCount) {
      // A pseudorandom rotation keeps a page from resonating with the period of an orbit.
      long index = start + (page + ((start * 0x9e3779b97f4a7c15L) >>> 33)) % pageCount;
      if (index < handles.length) {
        Tile tile = tiles.getTile(handles[(int) index]);
        builder.addTile(tile, tiles.getReplicas(tile));
      } else if (index < fileCount) {
        long blobId = selection.segmentIds()[(int) (index - handles.length)];
        Segment segment = Objects.requireNonNull(tiles.getSegments().findSegment(blobId));
        builder.addSegment(
            segment,
            tiles.getSegments().getReplicas(segment),
            request.getSpec().getSnapshotVersion());
      }
    }
    TilePage.Builder response = builder.finishPage(pageCount).setIsRepeated(outcome.isRepeated());
    if (listing != null) {
      response.setBase(listing);
    }
    if (!request.getStateKey().isEmpty()) {
      response.setSelectionHash(selection.tileHash());
    }
    Dataset dataset = tiles.getDatasets().get(selection.dataset());
    if (page == 0 && dataset != null) {
      response.setRegions(regions.getEncodedTree(dataset, request.getComputeNodeCount()));
    }
    return response.build();
  }

  private Selection getSelection(QuerySpec spec, int pageTileCount) {
    long version = spec.getSnapshotVersion();
    if (Math.max(version, spec.getLayoutVersion()) > history.getVersion()) {
      throw Rejections.create(
          ErrorCode.UNAVAILABLE,
          "this coordinator is at version %d, below snapshot_version %d or layout_version %d",
          history.getVersion(),
          version,
          spec.getLayoutVersion());
    }
    if (version < history.getOldestCompleteVersion()) {
      throw Rejections.create(
          ErrorCode.INVALID_QUERY, "snapshot_version %d is no longer retained", version);
    }
    MessageDigest digest = Hashes.createSha256();
    spec.getQueryJsonBytes().asReadOnlyByteBufferList().forEach(digest::update);
    SelectionKey key =
        new SelectionKey(
            ByteString.copyFrom(digest.digest()),
            version,
            spec.getLayoutVersion(),
            tiles.getRepackCount());
    Selection selection = cache.get(key);
    if (selection == null) {
      // This runs on the event loop, so it parses neither the expressions nor the mask.
      selection =
          selectTiles(QuerySpecs.getDataset(spec), QuerySpecs.parseGrid(spec), spec, pageTileCount);
      if (selection.pageCount() > 1) {
        cacheSelection(key, selection);
      }
    } else {
      checkLayout(selection.dataset(), spec.getLayoutVersion());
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

  private void checkLayout(String datasetName, long layoutVersion) {
    Dataset dataset = tiles.getDatasets().get(datasetName);
    if (dataset != null && layoutVersion < dataset.files().getOldestVersion()) {
      throw Rejections.create(
          ErrorCode.CONFLICT,
          "a compaction has released the files of layout_version %d",
          layoutVersion);
    }
  }

  private Selection selectTiles(String datasetName, Grid grid, QuerySpec spec, int pageTileCount) {
    long layoutVersion = spec.getLayoutVersion();
    checkLayout(datasetName, layoutVersion);
    int[] handles = tiles.selectHandles(datasetName, grid, spec.getSnapshotVersion());
    if (grid.hasFootprints()) {
      Arrays.stream(handles).mapToObj(tiles::getTile).forEach(TileSelector::checkFootprints);
    }
    long tileHash = tiles.hashBlobIds(handles);
    List<Segment> segments = List.of();
    Dataset dataset = tiles.getDatasets().get(datasetName);
    if (dataset != null && layoutVersion != 0) {
      handles =
          Arrays.stream(handles)
              .filter(handle -> tiles.getTile(handle).isFileInLayout(layoutVersion))
              .toArray();
      segments = dataset.files().selectSegments(grid, spec.getSnapshotVersion(), layoutVersion);
    }
    long weight = handles.length + segments.stream().mapToLong(TileSelector::getWeight).sum();
    int pageCount =
        Math.clamp(
            Math.ceilDiv(weight, pageTileCount), 1, Math.max(1, handles.length + segments.size()));
    long[] segmentIds = segments.stream().mapToLong(Segment::getBlobId).toArray();
    return new Selection(datasetName, grid, handles, segmentIds, tileHash, pageCount);
  }

  /** The scan would take the readings of such a tile for points, which have no weight. */
  private static void checkFootprints(Tile tile) {
    TileDetails details = tile.getDetails();
    if (!tile.getSummary().getVariableNames(details).contains(FootprintColumns.MAX_RADIUS_NAME)) {
      throw DatasetSummary.createFootprintsError("tile " + Json.describe(details.tileId()));
    }
  }

  private static long getWeight(Segment segment) {
    return (long) Math.ceilDiv(segment.getSectionCount(), SECTIONS_PER_TILE)
        + segment.getMemberCount() / MEMBERS_PER_TILE;
  }
}

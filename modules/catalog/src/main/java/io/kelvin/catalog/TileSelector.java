package io.kelvin.catalog;

import com.google.protobuf.ByteString;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.FootprintColumns;
import io.kelvin.protocol.CoordinatorMemory;
import io.kelvin.protocol.CoordinatorMemory.Share;
import io.kelvin.protocol.QuerySpecs;
import io.kelvin.protocol.proto.BaseListing;
import io.kelvin.protocol.proto.BaseRef;
import io.kelvin.protocol.proto.ListTilesRequest;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.TilePage;
import java.security.MessageDigest;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Selects the tiles of a query, and deals them into pages. Each run of as many tiles as there are
 * pages, in order of version, gives one tile to every page. Any page is therefore an even sample,
 * from which a query can be planned before the others are listed.
 */
final class TileSelector {
  static final int DEFAULT_PAGE_TILE_COUNT = 2048;

  /** A selection of more pages than this has its small sections merged. */
  static final int MAX_DETAILED_PAGE_COUNT = 8;

  private static final long MAX_CACHED_BYTES =
      CoordinatorMemory.ofThisProcess().getBytes(Share.TILE_SELECTIONS);

  private record SelectionKey(
      ByteString queryDigest, long snapshotVersion, long layoutVersion, double radiusDegrees) {}

  private record CacheEntry(FileSelection selection, long chargedBytes) {}

  private final TileTable tiles;
  private final VersionHistory history;
  private final BaseFinder baseFinder;
  private final DatasetRegions regions = new DatasetRegions();

  /** Selections that are incomplete or have several pages, in order of use. */
  private final SequencedMap<SelectionKey, CacheEntry> cache = new LinkedHashMap<>();

  private long cachedBytes;

  TileSelector(TileTable tiles, VersionHistory history, QueryTable queries) {
    baseFinder = new BaseFinder(queries);
    this.tiles = tiles;
    this.history = history;
  }

  /** Each step of the listing has a {@link WorkBudget} of {@code stepRowCount}. */
  Catalog.StepwiseRead<TilePage> startListing(
      ListTilesRequest request, int pageTileCount, int stepRowCount) {
    return new Listing(request, pageTileCount, stepRowCount);
  }

  /** The listings of one query share its selection. Each keeps it even if the cache evicts it. */
  private final class Listing implements Catalog.StepwiseRead<TilePage> {
    private final ListTilesRequest request;
    private final int pageTileCount;
    private final int stepRowCount;
    private final SelectionKey key;
    private final FileSelection selection;
    private BaseFinder.@Nullable Search baseSearch;

    Listing(ListTilesRequest request, int pageTileCount, int stepRowCount) {
      this.request = request;
      this.pageTileCount = pageTileCount;
      this.stepRowCount = stepRowCount;
      QuerySpec spec = request.getSpec();
      checkSnapshot(spec);
      MessageDigest digest = Hashes.createSha256();
      spec.getQueryJsonBytes().asReadOnlyByteBufferList().forEach(digest::update);
      key =
          new SelectionKey(
              ByteString.copyFrom(digest.digest()),
              spec.getSnapshotVersion(),
              spec.getLayoutVersion(),
              QuerySpecs.getRadiusDegrees(spec, FootprintColumns.MAX_RADIUS_NAME));
      CacheEntry entry = cache.get(key);
      // This runs on the event loop, so it parses neither the expressions nor the mask.
      selection =
          entry != null
              ? entry.selection()
              : new FileSelection(
                  QuerySpecs.getDataset(spec),
                  QuerySpecs.parseGrid(spec),
                  spec.getSnapshotVersion(),
                  spec.getLayoutVersion());
    }

    @Override
    public Optional<TilePage> runStep() {
      Dataset dataset = tiles.getDatasets().get(selection.getDatasetName());
      WorkBudget budget = new WorkBudget(stepRowCount);
      uncacheSelection(key);
      checkSnapshot(request.getSpec());
      checkLayout(dataset, key.layoutVersion());
      boolean isComplete = selection.runStep(dataset, budget);
      int pageCount = selection.getPageCount(pageTileCount);
      if (!isComplete || pageCount > 1) {
        cacheSelection(key, selection);
      }
      if (!isComplete) {
        return Optional.empty();
      }
      if (request.getPage() < 0 || request.getPage() >= pageCount) {
        throw Rejections.create(
            ErrorCode.INVALID_INPUT, "page must be below %d, got %d", pageCount, request.getPage());
      }
      if (baseSearch == null) {
        baseSearch = baseFinder.startSearch(request, selection.getGrid());
      }
      BaseFinder.Outcome outcome = baseSearch.runStep(dataset, budget);
      if (outcome == null) {
        return Optional.empty();
      }
      ByteString tree =
          request.getPage() == 0 && dataset != null
              ? regions.tryGetEncodedTree(dataset, request.getComputeNodeCount(), budget)
              : ByteString.EMPTY;
      return tree == null
          ? Optional.empty()
          : Optional.of(buildPage(dataset, pageCount, outcome).setRegions(tree).build());
    }

    private TilePage.Builder buildPage(
        @Nullable Dataset dataset, int pageCount, BaseFinder.Outcome outcome) {
      BaseListing listing = outcome.base();
      BaseRef requestedBase = request.hasBase() ? request.getBase() : null;
      TilePageBuilder builder =
          new TilePageBuilder(
              selection.getGrid(),
              pageCount > MAX_DETAILED_PAGE_COUNT,
              listing == null ? requestedBase : listing.getRef());
      for (long start = 0; start < selection.getFileCount(); start += pageCount) {
        // A pseudorandom rotation keeps a page from resonating with the period of an orbit.
        long index =
            start + (request.getPage() + ((start * 0x9e3779b97f4a7c15L) >>> 33)) % pageCount;
        if (index < selection.getFileCount()) {
          addFile(builder, Objects.requireNonNull(dataset), index);
        }
      }
      TilePage.Builder page = builder.finishPage(pageCount).setIsRepeated(outcome.isRepeated());
      if (listing != null) {
        page.setBase(listing);
      }
      if (!request.getStateKey().isEmpty()) {
        page.setSelectionHash(selection.getTileHash());
      }
      return page;
    }

    private void addFile(TilePageBuilder builder, Dataset dataset, long index) {
      IdSequence versions = selection.getTileVersions();
      if (index < versions.getSize()) {
        Tile tile = Objects.requireNonNull(dataset.findTile(versions.getId((int) index)));
        builder.addTile(tile, tiles.getReplicas(tile));
      } else {
        long blobId = selection.getSegmentIds().getId((int) (index - versions.getSize()));
        Segment segment = Objects.requireNonNull(dataset.files().findSegment(blobId));
        builder.addSegment(
            segment, tiles.getSegments().getReplicas(segment), key.snapshotVersion());
      }
    }
  }

  private void checkSnapshot(QuerySpec spec) {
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
  }

  private static void checkLayout(@Nullable Dataset dataset, long layoutVersion) {
    if (dataset != null && layoutVersion < dataset.files().getOldestVersion()) {
      throw Rejections.create(
          ErrorCode.CONFLICT,
          "a compaction has released the files of layout_version %d",
          layoutVersion);
    }
  }

  private void cacheSelection(SelectionKey key, FileSelection selection) {
    CacheEntry entry = new CacheEntry(selection, selection.estimateHeapBytes());
    cachedBytes += entry.chargedBytes();
    while (!cache.isEmpty() && cachedBytes > MAX_CACHED_BYTES) {
      cachedBytes -= cache.pollFirstEntry().getValue().chargedBytes();
    }
    cache.put(key, entry);
  }

  private void uncacheSelection(SelectionKey key) {
    CacheEntry entry = cache.remove(key);
    cachedBytes -= entry == null ? 0 : entry.chargedBytes();
  }
}

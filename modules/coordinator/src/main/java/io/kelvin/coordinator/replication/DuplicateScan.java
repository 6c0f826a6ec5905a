package io.kelvin.coordinator.replication;

import io.kelvin.catalog.CommitPolicy;
import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Permission;
import io.kelvin.coordinator.term.LayoutPins;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.DriverMethods;
import io.kelvin.protocol.proto.CompareTilesRequest;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.TileComparison;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.transport.Failures;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** Lists the live tiles of a dataset that are duplicates of earlier ones, and changes nothing. */
public final class DuplicateScan {
  /** {@code tile} is a duplicate of {@code original}. */
  public record Finding(TileRecord tile, CommitPolicy.EarlierDuplicate original) {}

  /** The tiles up to {@code lastVersion} have been checked. */
  public record Page(List<Finding> findings, long lastVersion, boolean isLast) {}

  /** A page ends after this time, even without progress, so that its request does not time out. */
  private static final long PAGE_MILLIS = 1_000;

  private static final int MAX_FINDING_COUNT = 1_000;
  private static final int BATCH_GROWTH_FACTOR = 8;
  private static final long COMPARISON_TIMEOUT_MILLIS = 1_800_000;
  private static final long CHECK_RETENTION_MILLIS = 10_000;

  private final LeaderTerm term;
  private final Membership membership;
  private final ReplicaSets replicaSets;

  /** By blob id, the checks that have outlasted a page; the next page resumes them. */
  private final Map<Long, CompletableFuture<List<Finding>>> slowChecks = new HashMap<>();

  DuplicateScan(LeaderTerm term, Membership membership, ReplicaSets replicaSets) {
    this.term = term;
    this.membership = membership;
    this.replicaSets = replicaSets;
  }

  /**
   * Adds the files, and the addresses of their live replicas, of each committed tile in {@code
   * request}, and the node of a screening.
   */
  static CompareTilesRequest.Builder locateTiles(
      LeaderTerm term,
      Membership membership,
      ReplicaSets replicaSets,
      CompareTilesRequest request) {
    CompareTilesRequest.Builder located = request.toBuilder();
    locateTile(term, replicaSets, located.getFirstBuilder());
    listOtherTiles(located).forEach(tile -> locateTile(term, replicaSets, tile));
    if (request.hasScreening()) {
      long key = request.getScreening().getAffinityKey();
      membership.getLiveComputeNodes().stream()
          .max(Comparator.comparingLong(node -> computeAffinity(key, node)))
          .ifPresent(
              node ->
                  located
                      .getScreeningBuilder()
                      .setNodeId(node.getNodeId())
                      .setNodeAddress(node.getAddress()));
    }
    return located;
  }

  /** Returns the tiles besides the first that {@code request} reads. */
  static List<CompareTilesRequest.Tile.Builder> listOtherTiles(
      CompareTilesRequest.Builder request) {
    return request.hasScreening()
        ? request.getScreeningBuilder().getLocatedTilesBuilderList()
        : List.of(request.getSecondBuilder());
  }

  /** Rendezvous hashing: a key moves only if its node leaves, or to a node that joins. */
  private static long computeAffinity(long key, NodeInfo node) {
    return new SplittableRandom(new SplittableRandom(key).nextLong() + node.getNodeId().hashCode())
        .nextLong();
  }

  static void locateTile(
      LeaderTerm term, ReplicaSets replicaSets, CompareTilesRequest.Tile.Builder tile) {
    TileRecord record =
        term.getCatalog()
            .findTileByBlobId(tile.getBlobId())
            .orElse(TileRecord.getDefaultInstance());
    for (TileRecord file : term.getCatalog().listFilesOf(record)) {
      CompareTilesRequest.Tile.Builder location =
          file.getIsSegment()
              ? tile.setMemberVersion(record.getVersion())
                  .addSegmentsBuilder()
                  .setTileId(tile.getTileId())
                  .setBlobId(file.getBlobId())
                  .setIndexLength(file.getIndexLength())
              : tile;
      replicaSets
          .getReplicas(file, Permission.READ)
          .forEach(node -> location.addReplicaAddresses(node.getAddress()));
    }
  }

  public CompletableFuture<Page> scanPage(String dataset, long afterVersion) {
    PageScan scan = new PageScan(dataset, afterVersion);
    term.getLoop().schedule(PAGE_MILLIS, () -> scan.finishPage(false));
    scan.checkNextTile();
    return scan.page;
  }

  private final class PageScan {
    final CompletableFuture<Page> page = new CompletableFuture<>();
    private final String dataset;
    private final List<Finding> findings = new ArrayList<>();
    private long lastVersion;

    PageScan(String dataset, long afterVersion) {
      this.dataset = dataset;
      lastVersion = afterVersion;
    }

    void checkNextTile() {
      List<TileRecord> tiles = term.getCatalog().listLiveTiles(dataset, lastVersion, 1);
      if (tiles.isEmpty() || findings.size() == MAX_FINDING_COUNT) {
        finishPage(tiles.isEmpty());
        return;
      }
      TileRecord tile = tiles.getFirst();
      CompletableFuture<List<Finding>> earlierCheck = slowChecks.remove(tile.getBlobId());
      CompletableFuture<List<Finding>> check =
          earlierCheck == null ? Failures.capture(() -> checkTile(tile, List.of())) : earlierCheck;
      if (!check.isDone()) {
        slowChecks.put(tile.getBlobId(), check);
      }
      check.whenCompleteAsync(
          (found, failure) -> {
            if (page.isDone()) {
              term.getLoop()
                  .schedule(
                      CHECK_RETENTION_MILLIS, () -> slowChecks.remove(tile.getBlobId(), check));
              return;
            }
            slowChecks.remove(tile.getBlobId(), check);
            if (failure != null) {
              page.completeExceptionally(failure);
              return;
            }
            findings.addAll(found);
            lastVersion = tile.getVersion();
            checkNextTile();
          },
          term.getLoop());
    }

    void finishPage(boolean isLast) {
      page.complete(new Page(List.copyOf(findings), lastVersion, isLast));
    }
  }

  private CompletableFuture<List<Finding>> checkTile(
      TileRecord tile, List<TileComparison> comparisons) {
    CommitPolicy policy = term.getCatalog().getCommitPolicy();
    return switch (policy.findEarlierDuplicate(tile.getBlobId(), comparisons)) {
      case CommitPolicy.NoDuplicate _ -> CompletableFuture.completedFuture(List.of());
      case CommitPolicy.EarlierDuplicate original ->
          CompletableFuture.completedFuture(List.of(new Finding(tile, original)));
      case CommitPolicy.MissingComparisons missing ->
          compareTiles(tile.getDataset(), selectBatch(missing.requests(), comparisons.size()))
              .thenCompose(
                  result -> {
                    List<TileComparison> results = new ArrayList<>(comparisons);
                    results.add(result.toBuilder().clearFurtherResults().build());
                    results.addAll(result.getFurtherResultsList());
                    return checkTile(tile, results);
                  });
    };
  }

  /**
   * Batches grow from one request, since an early result can end the check or, with the sketch of
   * the checked tile, exclude most other candidates.
   */
  private static List<CompareTilesRequest> selectBatch(
      List<CompareTilesRequest> requests, int resultCount) {
    return requests.stream().limit(Math.max(1, BATCH_GROWTH_FACTOR * resultCount)).toList();
  }

  private CompletableFuture<TileComparison> compareTiles(
      String dataset, List<CompareTilesRequest> requests) {
    List<NodeInfo> nodes = membership.getLiveComputeNodes();
    if (nodes.isEmpty()) {
      throw new KelvinException(ErrorCode.UNAVAILABLE, "no compute node is live to compare tiles");
    }
    String address = nodes.get(term.getRandom().nextInt(nodes.size())).getAddress();
    CompareTilesRequest.Builder batch =
        locateTiles(term, membership, replicaSets, requests.getFirst());
    for (CompareTilesRequest request : requests.subList(1, requests.size())) {
      batch.addFurtherRequests(locateTiles(term, membership, replicaSets, request));
    }
    LayoutPins.Pin pin = term.getLayoutPins().pinLayout(dataset);
    return term.watchCall(
            address,
            term.call(
                address, DriverMethods.COMPARE_TILES, batch.build(), COMPARISON_TIMEOUT_MILLIS))
        .whenComplete((_, _) -> pin.close());
  }
}

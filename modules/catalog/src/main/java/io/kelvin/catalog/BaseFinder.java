package io.kelvin.catalog;

import io.kelvin.core.Grid;
import io.kelvin.core.StepAlignment;
import io.kelvin.protocol.proto.BaseListing;
import io.kelvin.protocol.proto.BaseRef;
import io.kelvin.protocol.proto.KeptState;
import io.kelvin.protocol.proto.ListTilesRequest;
import io.kelvin.protocol.proto.QueryRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the base of a query among the records of earlier ones. It runs on the event loop, and so
 * parses only their time ranges.
 */
final class BaseFinder {
  private static final int MAX_CANDIDATE_COUNT = 16;

  /** No further candidate is examined once this many time steps have been compared. */
  private static final int MAX_COMPARED_STEP_COUNT = 100_000;

  /** Bounds the response. A base that has lost more tiles than this is not used. */
  static final int MAX_REMOVED_TILE_COUNT = 4096;

  /**
   * @param isRepeated whether some query could be the base if it had kept its state
   */
  record Outcome(@Nullable BaseListing base, boolean isRepeated) {}

  private record Candidate(QueryRecord query, Grid grid, double keptMillis) {}

  private final TileTable tiles;
  private final QueryTable queries;

  BaseFinder(TileTable tiles, QueryTable queries) {
    this.tiles = tiles;
    this.queries = queries;
  }

  /** Finds the base that has most of the time range, and then the latest snapshot. */
  Outcome findBase(ListTilesRequest request, String dataset, Grid grid) {
    List<Candidate> candidates = listCandidates(request, grid);
    BaseListing base =
        candidates.stream()
            .filter(candidate -> candidate.query().getKeptState().getPlanHash() != 0)
            .sorted(Comparator.comparingDouble(Candidate::keptMillis).reversed())
            .findFirst()
            .map(best -> createListing(best, dataset, grid, request.getSpec().getSnapshotVersion()))
            .orElse(null);
    return new Outcome(base, !candidates.isEmpty());
  }

  /** Returns the queries that have some of the time steps of {@code grid}, the latest first. */
  private List<Candidate> listCandidates(ListTilesRequest request, Grid grid) {
    List<Candidate> candidates = new ArrayList<>();
    long stepCount = 0;
    for (QueryRecord query : listRecords(request)) {
      KeptState state = query.getKeptState();
      Grid baseGrid = grid.withTime(state.getTimeJson());
      double keptMillis =
          new StepAlignment(baseGrid, grid, state.getStepsPerBlock()).getKeptMillis();
      if (keptMillis > 0) {
        candidates.add(new Candidate(query, baseGrid, keptMillis));
      }
      stepCount += baseGrid.getStepCount() + grid.getStepCount();
      if (stepCount >= MAX_COMPARED_STEP_COUNT) {
        break;
      }
    }
    return candidates;
  }

  private List<QueryRecord> listRecords(ListTilesRequest request) {
    if (request.getStateKey().isEmpty()) {
      return List.of();
    }
    long version = request.getSpec().getSnapshotVersion();
    Stream<QueryRecord> records =
        request.hasBase()
            ? queries.findQuery(request.getBase().getQueryId()).stream()
                .filter(query -> query.getKeptState().getKey().equals(request.getStateKey()))
                .filter(query -> query.getSpec().getSnapshotVersion() <= version)
            : queries.getKeptStates().listRecords(request.getStateKey(), version);
    return records.limit(MAX_CANDIDATE_COUNT).toList();
  }

  private @Nullable BaseListing createListing(
      Candidate base, String dataset, Grid grid, long version) {
    long baseVersion = base.query().getSpec().getSnapshotVersion();
    int[] handles = tiles.selectHandles(dataset, base.grid(), baseVersion);
    // The catalog forgets the bounds of a purged tile, which can then be in any part of the state.
    if (tiles.hashBlobIds(handles) != base.query().getKeptState().getSelectionHash()) {
      return null;
    }
    List<Tile> removedTiles =
        Arrays.stream(handles)
            .mapToObj(tiles::getTile)
            .filter(tile -> !tile.isLive() && tile.getEndVersion() <= version)
            .limit(MAX_REMOVED_TILE_COUNT + 1)
            .toList();
    if (removedTiles.size() > MAX_REMOVED_TILE_COUNT) {
      return null;
    }
    TilePageBuilder page = new TilePageBuilder(grid, /* isMerged= */ false, /* base= */ null);
    removedTiles.forEach(tile -> page.addTile(tile, new int[0]));
    return BaseListing.newBuilder()
        .setRef(
            BaseRef.newBuilder()
                .setQueryId(base.query().getSpec().getQueryId())
                .setSnapshotVersion(baseVersion)
                .setStartMillis(base.grid().startMillis())
                .setEndMillis(base.grid().endMillis()))
        .setState(base.query().getKeptState())
        .setRemovedTiles(page.finishPage(1))
        .build();
  }
}

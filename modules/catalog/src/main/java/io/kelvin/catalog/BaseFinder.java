package io.kelvin.catalog;

import io.kelvin.core.Grid;
import io.kelvin.core.StepAlignment;
import io.kelvin.protocol.proto.BaseListing;
import io.kelvin.protocol.proto.BaseRef;
import io.kelvin.protocol.proto.KeptState;
import io.kelvin.protocol.proto.ListTilesRequest;
import io.kelvin.protocol.proto.QueryRecord;
import java.util.ArrayList;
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

  interface Search {
    /** Returns null if {@code budget} runs out first. Any later step returns the same outcome. */
    @Nullable Outcome runStep(@Nullable Dataset dataset, WorkBudget budget);
  }

  private record Candidate(QueryRecord query, Grid grid, double keptMillis) {}

  private final QueryTable queries;

  BaseFinder(QueryTable queries) {
    this.queries = queries;
  }

  /** Chooses the base that has most of the time range, and then the latest snapshot. */
  Search startSearch(ListTilesRequest request, Grid grid) {
    List<Candidate> candidates = listCandidates(request, grid);
    return candidates.stream()
        .filter(candidate -> candidate.query().getKeptState().getPlanHash() != 0)
        .sorted(Comparator.comparingDouble(Candidate::keptMillis).reversed())
        .findFirst()
        .<Search>map(best -> new BaseCheck(best, grid, request.getSpec().getSnapshotVersion()))
        .orElse((_, _) -> new Outcome(null, !candidates.isEmpty()));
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

  /** Selects the base's tiles again, and lists those that have ended up to the query's snapshot. */
  private static final class BaseCheck implements Search {
    private final Candidate base;
    private final long version;
    private final TileScan scan;
    private final TilePageBuilder removedTiles;
    private int removedCount;
    private @Nullable Outcome outcome;

    BaseCheck(Candidate base, Grid grid, long version) {
      this.base = base;
      this.version = version;
      scan = new TileScan(base.grid(), base.query().getSpec().getSnapshotVersion());
      removedTiles = new TilePageBuilder(grid, /* isMerged= */ false, /* base= */ null);
    }

    @Override
    public @Nullable Outcome runStep(@Nullable Dataset dataset, WorkBudget budget) {
      if (outcome == null
          && (dataset == null
              || scan.runStep(dataset, budget, this::addIfRemoved)
              || removedCount > MAX_REMOVED_TILE_COUNT)) {
        // The catalog forgets the bounds of a purged tile, which can then be in any part of the
        // state.
        boolean isUsable =
            removedCount <= MAX_REMOVED_TILE_COUNT
                && scan.getHash() == base.query().getKeptState().getSelectionHash();
        outcome = new Outcome(isUsable ? createListing() : null, /* isRepeated= */ true);
      }
      return outcome;
    }

    /** The tile is added at once, since it can be purged before the scan ends. */
    private void addIfRemoved(Tile tile) {
      if (!tile.isLive()
          && tile.getEndVersion() <= version
          && ++removedCount <= MAX_REMOVED_TILE_COUNT) {
        removedTiles.addTile(tile, new int[0]);
      }
    }

    private BaseListing createListing() {
      return BaseListing.newBuilder()
          .setRef(
              BaseRef.newBuilder()
                  .setQueryId(base.query().getSpec().getQueryId())
                  .setSnapshotVersion(base.query().getSpec().getSnapshotVersion())
                  .setStartMillis(base.grid().startMillis())
                  .setEndMillis(base.grid().endMillis()))
          .setState(base.query().getKeptState())
          .setRemovedTiles(removedTiles.finishPage(1))
          .build();
    }
  }
}

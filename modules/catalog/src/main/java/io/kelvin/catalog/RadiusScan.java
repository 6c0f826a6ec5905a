package io.kelvin.catalog;

import static io.kelvin.core.FootprintColumns.MAX_RADIUS_NAME;
import static io.kelvin.core.FootprintColumns.MEAN_RADIUS_NAME;

import io.kelvin.core.Bounds;
import io.kelvin.core.Grid;
import io.kelvin.protocol.QuerySpecs;
import io.kelvin.protocol.proto.FootprintRadii;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.VariableInfo;
import java.util.Objects;
import java.util.Optional;

/**
 * Finds the greatest footprint radii among the tiles that can affect a query. A tile's radii are
 * those of its value classes. A tile that has ended has none, and keeps the dataset's radii.
 */
final class RadiusScan implements Catalog.StepwiseRead<FootprintRadii> {
  /** The work of decoding a tile's details. */
  private static final int ROWS_PER_TILE = 8;

  private final TileTable tiles;
  private final QuerySpec spec;
  private final Grid grid;
  private final TileScan scan;
  private final double datasetMaxDegrees;
  private final double datasetMeanDegrees;
  private final FootprintRadii.Builder radii;

  /** {@code spec} has the radii of the dataset. */
  RadiusScan(TileTable tiles, QuerySpec spec) {
    this.tiles = tiles;
    this.spec = spec;
    grid = QuerySpecs.parseGrid(spec);
    scan = new TileScan(grid, spec.getSnapshotVersion());
    datasetMaxDegrees = QuerySpecs.getRadiusDegrees(spec, MAX_RADIUS_NAME);
    datasetMeanDegrees = QuerySpecs.getRadiusDegrees(spec, MEAN_RADIUS_NAME);
    radii = FootprintRadii.newBuilder().setVersion(spec.getSnapshotVersion());
  }

  @Override
  public Optional<FootprintRadii> runStep() {
    Dataset dataset = tiles.getDatasets().get(spec.getDataset());
    WorkBudget budget = new WorkBudget(WorkBudget.STEP_ROW_COUNT);
    return dataset == null
            || scan.runStep(dataset, budget, tile -> visitTile(tile, budget))
            || hasDatasetRadii()
        ? Optional.of(radii.build())
        : Optional.empty();
  }

  /**
   * Lowers the radii in {@code spec} to those of a scan. The tiles that were committed since the
   * scan count wherever they are. A replay calls this, so its outcome is frozen.
   */
  static void narrowRadii(Dataset dataset, FootprintRadii scanned, QuerySpec.Builder spec) {
    FootprintRadii.Builder radii = scanned.toBuilder();
    dataset
        .streamTiles(scanned.getVersion())
        .takeWhile(tile -> tile.getVersion() <= spec.getSnapshotVersion())
        .forEach(tile -> addRadii(tile, radii));
    for (VariableInfo.Builder variable : spec.getVariablesBuilderList()) {
      if (variable.getName().equals(MAX_RADIUS_NAME)) {
        variable.setMax(Math.min(variable.getMax(), radii.getMaxRadiusDegrees()));
      } else if (variable.getName().equals(MEAN_RADIUS_NAME)) {
        variable.setMax(Math.min(variable.getMax(), radii.getMeanRadiusDegrees()));
      }
    }
  }

  private boolean hasDatasetRadii() {
    return radii.getMaxRadiusDegrees() >= datasetMaxDegrees
        && radii.getMeanRadiusDegrees() >= datasetMeanDegrees;
  }

  private void visitTile(Tile tile, WorkBudget budget) {
    if (hasDatasetRadii()) {
      return;
    }
    budget.chargeRows(ROWS_PER_TILE);
    double radiusDegrees =
        Math.clamp(tile.getSummary().getClassMax(tile, MAX_RADIUS_NAME), 0, datasetMaxDegrees);
    Bounds bounds = Objects.requireNonNull(tile.getBounds());
    if (grid.withFootprints(radiusDegrees).intersects(bounds)) {
      addRadii(tile, radii);
    }
  }

  private static void addRadii(Tile tile, FootprintRadii.Builder radii) {
    DatasetSummary summary = tile.getSummary();
    radii
        .setMaxRadiusDegrees(
            Math.max(radii.getMaxRadiusDegrees(), summary.getClassMax(tile, MAX_RADIUS_NAME)))
        .setMeanRadiusDegrees(
            Math.max(radii.getMeanRadiusDegrees(), summary.getClassMax(tile, MEAN_RADIUS_NAME)));
  }
}

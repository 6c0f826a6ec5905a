package io.kelvin.core;

import static io.kelvin.core.QueryFields.createError;

import java.util.Map;

/** Parses the key {@code footprints}, and refuses what its modes cannot compute consistently. */
final class FootprintRules {
  static final String KEY = "footprints";

  private FootprintRules() {}

  /** The radius depends on the dataset, so it is set once the query is accepted. */
  static Grid applyMode(Map<String, Object> query, Grid grid, LanguageVersion version) {
    Object mode = query.get(KEY);
    if (mode == null || mode.equals(false)) {
      return grid;
    } else if (mode.equals(true)) {
      Grid spread = grid.withFootprints(0);
      return version.isAtLeast(LanguageVersion.V3) ? spread.withCoordinatePrecision() : spread;
    } else if (mode.equals("centre")) {
      return grid.withFootprints(0).withCentreSampling();
    }
    throw createError("footprints must be true, false or \"centre\", got %s", Json.describe(mode));
  }

  static void checkMask(Query query) {
    Grid grid = query.grid();
    if (query.mask() != null
        && grid.hasFootprints()
        && !(grid.samplesCentres() && grid.mapping() instanceof GeographicMapping)) {
      throw createError(
          "a mask does not clip footprints; it needs \"footprints\": \"centre\" and a"
              + " latitude-longitude grid, where it selects the cells whose centre it contains");
    }
  }

  /** Beside a mean that is weighted by overlap, an unweighted distribution would mislead. */
  static void checkAggregates(Query query) {
    if (!query.grid().hasFootprints() || query.grid().samplesCentres()) {
      return;
    }
    for (Aggregate aggregate : query.aggregates()) {
      if (aggregate instanceof Aggregate.Variance
          || aggregate instanceof Aggregate.Std
          || aggregate instanceof Aggregate.Percentile
          || aggregate instanceof Aggregate.Histogram) {
        throw createError(
            "aggregates.%s cannot be weighted by overlap; use \"footprints\": \"centre\", where each"
                + " reading that covers a cell's centre counts once, or omit footprints",
            aggregate.name());
      }
    }
  }
}

package io.kelvin.compute;

import io.kelvin.core.Bounds;
import io.kelvin.core.VariableStats;
import io.kelvin.format.TileIndex;
import io.kelvin.format.TileSummary;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** What the index of a tile shows. */
record TileOutline(TileIndex index, Bounds bounds, Map<String, VariableStats> variables) {
  /** Exceeds the spacing of float32 values at 360. */
  static final double TOLERANCE_DEGREES = 5e-5;

  /** In an image of a few metres, the next pixel must not count as a valid partner. */
  private static final double MAX_TOLERANCE_PER_SPACING = 0.25;

  static TileOutline of(TileIndex index) {
    TileSummary summary = index.getSummary();
    Map<String, VariableStats> variables = new HashMap<>();
    summary.variables().forEach(stats -> variables.put(stats.name(), stats));
    Bounds bounds =
        summary.sections().stream()
            .map(TileSummary.Section::bounds)
            .reduce(Bounds::union)
            .orElseThrow();
    return new TileOutline(index, bounds, variables);
  }

  boolean isComplete(String name) {
    int column = index.getColumnIndex(name);
    return IntStream.range(0, index.getChunkCount())
        .allMatch(
            chunk ->
                index.getMissingCount(chunk, column)
                    <= index.getMissingCount(chunk, TileIndex.TIME_COLUMN));
  }

  /** Is positive if the variable has several values, and negative if it has none. */
  double getRange(String name) {
    return getStats(name).max() - getStats(name).min();
  }

  VariableStats getStats(String name) {
    return Objects.requireNonNull(variables.get(name));
  }

  double getExtentDegrees() {
    return Footprint.getExtentDegrees(bounds);
  }

  /** Returns the spacing of a square raster with this extent and reading count. */
  double estimateSpacingDegrees() {
    return getExtentDegrees() / Math.sqrt(countReadings());
  }

  int countReadings() {
    return IntStream.range(0, index.getChunkCount()).map(index::getReadingCount).sum();
  }

  /** Returns the greatest number of values that one of the variables {@code names} has. */
  int countMostValues(List<String> names) {
    return countReadings() - names.stream().mapToInt(this::countMissingValues).min().orElse(0);
  }

  private int countMissingValues(String name) {
    int column = index.getColumnIndex(name);
    return IntStream.range(0, index.getChunkCount())
        .map(chunk -> index.getMissingCount(chunk, column))
        .sum();
  }

  /** Returns the distance within which a valid reading is the partner of one in {@code other}. */
  double computeValidToleranceDegrees(TileOutline other) {
    double spacingDegrees = Math.max(estimateSpacingDegrees(), other.estimateSpacingDegrees());
    return spacingDegrees == 0
        ? TOLERANCE_DEGREES
        : Math.min(TOLERANCE_DEGREES, MAX_TOLERANCE_PER_SPACING * spacingDegrees);
  }

  double getDurationMillis() {
    return (double) (bounds.maxTimeMillis() - bounds.minTimeMillis());
  }
}

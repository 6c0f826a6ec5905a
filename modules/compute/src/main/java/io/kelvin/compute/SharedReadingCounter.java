package io.kelvin.compute;

import io.kelvin.compute.ReadingSample.Reading;
import io.kelvin.core.Bounds;
import io.kelvin.core.VariableStats;
import io.kelvin.protocol.proto.CompareTilesRequest;
import io.kelvin.protocol.proto.TileComparison;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Counts the valid readings that two tiles share, and compares their values. It reads only the
 * chunks of each tile that intersect the bounds of the other, once.
 */
final class SharedReadingCounter {
  /** Bounds the columns that are read. */
  private static final int MAX_VARIABLE_COUNT = 8;

  private static final double MARGIN_DEGREES = TileOutline.TOLERANCE_DEGREES;

  private final CompareTilesRequest request;
  private final TileOutline first;
  private final TileOutline second;
  private final List<String> variableNames;
  private final double toleranceDegrees;
  private final ReadingSample sample;

  /** The first reading of the first tile within the bounds of the second. */
  private @Nullable Reading anchor;

  private boolean hasRepeatedAnchorInFirst;
  private boolean hasRepeatedAnchorInSecond;

  SharedReadingCounter(CompareTilesRequest request, TileOutline first, TileOutline second) {
    this.request = request;
    this.first = first;
    this.second = second;
    // A scalar of the file is repeated at every reading, and says nothing about their validity.
    List<String> varyingNames =
        request.getVariableNamesList().stream()
            .filter(name -> first.getRange(name) > 0 || second.getRange(name) > 0)
            .toList();
    variableNames =
        (varyingNames.isEmpty() ? request.getVariableNamesList() : varyingNames)
            .stream()
                // A static field has equal values in any two tiles, so it must not displace the
                // others.
                .sorted(Comparator.comparing(this::hasEqualRange))
                .limit(MAX_VARIABLE_COUNT)
                .toList();
    toleranceDegrees = first.computeValidToleranceDegrees(second);
    sample = new ReadingSample(toleranceDegrees);
  }

  CompletableFuture<TileComparison> countReadings(
      StoredTileReader firstReader, StoredTileReader secondReader) {
    if (request.getScope() == CompareTilesRequest.Scope.COPIED_READINGS
        && first.countReadings() == second.countReadings()
        && !variableNames.stream().allMatch(this::hasEqualRange)) {
      return CompletableFuture.completedFuture(createResult());
    }
    return scanIntersection(firstReader, first, second.bounds(), this::addReading)
        .thenRun(sample::seal)
        .thenCompose(
            _ ->
                sample.isEmpty()
                    ? CompletableFuture.completedFuture(null)
                    : scanIntersection(secondReader, second, first.bounds(), this::probeReading))
        .thenApply(_ -> createResult());
  }

  private boolean hasEqualRange(String name) {
    VariableStats firstStats = first.getStats(name);
    VariableStats secondStats = second.getStats(name);
    return (float) firstStats.min() == (float) secondStats.min()
        && (float) firstStats.max() == (float) secondStats.max();
  }

  private CompletableFuture<Void> scanIntersection(
      StoredTileReader reader, TileOutline tile, Bounds bounds, ReadingScanner.Visitor visitor) {
    List<Integer> columns = variableNames.stream().map(tile.index()::getColumnIndex).toList();
    return new ReadingScanner(
            reader,
            tile.index(),
            columns,
            null,
            (lat, lon, timeMillis, isValid, valueHash) -> {
              if (timeMillis >= bounds.minTimeMillis()
                  && timeMillis <= bounds.maxTimeMillis()
                  && intersectsBox(bounds, lon, lat, lon, lat)) {
                visitor.visitReading(lat, lon, timeMillis, isValid, valueHash);
              }
            })
        .scanValues(chunk -> intersects(bounds, tile.index().getBounds(chunk)));
  }

  private static boolean intersects(Bounds bounds, Bounds other) {
    return other.maxTimeMillis() >= bounds.minTimeMillis()
        && other.minTimeMillis() <= bounds.maxTimeMillis()
        && intersectsBox(bounds, other.west(), other.south(), other.east(), other.north());
  }

  private static boolean intersectsBox(
      Bounds bounds, double west, double south, double east, double north) {
    // The smallest multiple of 360 that moves east to or beyond the west edge of the bounds.
    double shift = 360 * Math.ceil((bounds.west() - MARGIN_DEGREES - east) / 360);
    return north >= bounds.south() - MARGIN_DEGREES
        && south <= bounds.north() + MARGIN_DEGREES
        && west + shift <= bounds.east() + MARGIN_DEGREES;
  }

  private void addReading(
      double lat, double lon, double timeMillis, boolean isValid, long valueHash) {
    if (anchor == null) {
      anchor = new Reading(lat, lon, timeMillis, valueHash);
    }
    hasRepeatedAnchorInFirst |= repeatsAnchor(lat, lon, timeMillis);
    if (isValid) {
      sample.addReading(lat, lon, timeMillis, valueHash);
    }
  }

  private void probeReading(
      double lat, double lon, double timeMillis, boolean isValid, long valueHash) {
    hasRepeatedAnchorInSecond |= repeatsAnchor(lat, lon, timeMillis);
    if (isValid) {
      sample.probeReading(lat, lon, timeMillis, valueHash);
    }
  }

  private boolean repeatsAnchor(double lat, double lon, double timeMillis) {
    return anchor != null
        && timeMillis != anchor.timeMillis()
        && anchor.hasPosition(lat, lon, toleranceDegrees);
  }

  private TileComparison createResult() {
    TileComparison.Builder result = TileComparison.newBuilder();
    result.getFirstBuilder().setBlobId(request.getFirst().getBlobId());
    result.getSecondBuilder().setBlobId(request.getSecond().getBlobId());
    int validCount =
        Math.min(first.countMostValues(variableNames), second.countMostValues(variableNames));
    result
        .getSharedReadingsBuilder()
        .setIsMajority(2 * sample.estimatePartnerCount() > validCount)
        .setReadingCount(sample.estimatePartnerCount())
        .setEqualCount(sample.estimateEqualCount())
        .setHasVaryingVariable(
            variableNames.stream()
                .anyMatch(name -> first.getRange(name) > 0 || second.getRange(name) > 0))
        .setHasEqualValues(sample.hasEqualValues())
        .setHasSeveralSteps(hasRepeatedAnchorInFirst && hasRepeatedAnchorInSecond);
    return result.build();
  }
}

package io.kelvin.compute;

import io.kelvin.core.CoordinateHashes;
import io.kelvin.core.VariableStats;
import io.kelvin.format.ReadingHasher;
import io.kelvin.format.SampleMatcher;
import io.kelvin.format.TileIndex;
import io.kelvin.protocol.SampleMessages;
import io.kelvin.protocol.proto.CompareTilesRequest;
import io.kelvin.protocol.proto.TileComparison;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One comparison of two tiles. It samples the first, samples the second while it probes the sample
 * of the first, and reads the first again to probe the sample of the second.
 */
final class TilePair {
  /** Separates the day and night grids of one date, but no corrected clock. */
  private static final double TIME_TOLERANCE_PER_DURATION = 0.25;

  /** What the passes learn of one tile. */
  private final class Side {
    final StoredTileReader reader;
    final TileOutline outline;
    final @Nullable ReadingHasher hasher;
    final ReadingSample allReadings = new ReadingSample(TileOutline.TOLERANCE_DEGREES);
    final ReadingSample validReadings;
    final Footprint footprint;
    @Nullable Simultaneity simultaneity;

    Side(StoredTileReader reader, TileOutline outline, ReadingHasher.PositionVisitor visitor) {
      this.reader = reader;
      this.outline = outline;
      hasher =
          reader.getTile().getNeedsPositionHash()
              ? new ReadingHasher(outline.index(), visitor)
              : null;
      double spacingDegrees =
          Math.max(firstOutline.estimateSpacingDegrees(), secondOutline.estimateSpacingDegrees());
      validReadings = new ReadingSample(firstOutline.computeValidToleranceDegrees(secondOutline));
      footprint = createFootprint(spacingDegrees);
    }

    CompletableFuture<Void> scanTile(
        @Nullable ReadingHasher passHasher, ReadingScanner.Visitor visitor) {
      List<Integer> columns = partialNames.stream().map(outline.index()::getColumnIndex).toList();
      return new ReadingScanner(reader, outline.index(), columns, passHasher, visitor).scanTile();
    }

    void addReading(double lat, double lon, double timeMillis, boolean isValid, long valueHash) {
      allReadings.addReading(lat, lon, timeMillis, valueHash);
      if (isValid) {
        validReadings.addReading(lat, lon, timeMillis, valueHash);
      }
      if (isValid || hasCompleteVariable) {
        footprint.addReading(lat, lon, timeMillis);
      }
    }

    void seal() {
      allReadings.seal();
      validReadings.seal();
      if (request.getNeedsSimultaneousShare()) {
        simultaneity =
            new Simultaneity(
                getFootprintSample().getReadings(),
                outline,
                this == first ? secondOutline : firstOutline,
                footprint.getCellDegrees());
      }
    }

    ReadingSample getFootprintSample() {
      return hasCompleteVariable ? allReadings : validReadings;
    }

    void probeReading(double lat, double lon, double timeMillis, boolean isValid, long valueHash) {
      allReadings.probeReading(lat, lon, timeMillis, valueHash);
      if (isValid) {
        validReadings.probeReading(lat, lon, timeMillis, valueHash);
      }
      if (simultaneity != null && (isValid || hasCompleteVariable)) {
        simultaneity.probeReading(lat, lon, timeMillis);
      }
    }

    TileComparison.Side toMessage(Side other) {
      TileComparison.Side.Builder side =
          TileComparison.Side.newBuilder()
              .setBlobId(reader.getTile().getBlobId())
              .setPartnerShare(allReadings.getPartnerShare())
              .setFootprintShare(getFootprintSample().computeShare(other.footprint::covers));
      if (simultaneity != null) {
        side.setSimultaneousShare(getFootprintSample().computeShare(simultaneity::hasNeighbor));
      }
      if (!validReadings.isEmpty()) {
        side.setValidPartnerShare(validReadings.getPartnerShare());
      }
      if (hasher != null) {
        side.setPositionHash(hasher.getHash());
      }
      for (String name : request.getCoordinateNamesList()) {
        VariableStats stats = outline.variables().get(name);
        if (stats != null) {
          side.addCoordinatesBuilder()
              .setName(name)
              .setHash(CoordinateHashes.hashRange(stats.min(), stats.max(), stats.units()));
        }
      }
      return side.build();
    }
  }

  private final CompareTilesRequest request;
  private final TileOutline firstOutline;
  private final TileOutline secondOutline;

  /** The variables that have a value in one of the tiles, and a missing value in one. */
  private final List<String> partialNames;

  private final boolean hasCompleteVariable;
  private final SampleMatcher matcher;
  private final Side first;
  private final Side second;

  TilePair(
      CompareTilesRequest request,
      StoredTileReader firstReader,
      TileIndex firstIndex,
      StoredTileReader secondReader,
      TileIndex secondIndex) {
    this.request = request;
    firstOutline = TileOutline.of(firstIndex);
    secondOutline = TileOutline.of(secondIndex);
    List<String> names = request.getVariableNamesList();
    partialNames = names.stream().filter(name -> !isComplete(name) && getRange(name) >= 0).toList();
    // A scalar of the file is repeated at every reading, and says nothing about their validity.
    hasCompleteVariable = names.stream().anyMatch(name -> isComplete(name) && getRange(name) > 0);
    matcher =
        new SampleMatcher(
            SampleMessages.getSample(request.getFirstSample()), firstIndex, secondIndex);
    first = new Side(firstReader, firstOutline, (_, _, _) -> {});
    second = new Side(secondReader, secondOutline, matcher);
  }

  CompletableFuture<TileComparison> compareReadings() {
    return first
        .scanTile(first.hasher, first::addReading)
        .thenRun(first::seal)
        .thenCompose(
            _ ->
                second.scanTile(
                    second.hasher,
                    (lat, lon, timeMillis, isValid, valueHash) -> {
                      second.addReading(lat, lon, timeMillis, isValid, valueHash);
                      first.probeReading(lat, lon, timeMillis, isValid, valueHash);
                    }))
        .thenRun(second::seal)
        .thenCompose(_ -> first.scanTile(null, second::probeReading))
        .thenApply(
            _ ->
                TileComparison.newBuilder()
                    .setFirst(first.toMessage(second))
                    .setSecond(second.toMessage(first))
                    .setHasCompleteVariable(hasCompleteVariable)
                    .setIsNear(matcher.isNear())
                    .build());
  }

  private boolean isComplete(String name) {
    return firstOutline.isComplete(name) && secondOutline.isComplete(name);
  }

  private double getRange(String name) {
    return Math.max(firstOutline.getRange(name), secondOutline.getRange(name));
  }

  /** A tile of one instant has no time per reading, so it is near any time of the other. */
  private Footprint createFootprint(double spacingDegrees) {
    TileOutline smaller =
        firstOutline.getExtentDegrees() < secondOutline.getExtentDegrees()
            ? firstOutline
            : secondOutline;
    double firstMillis = firstOutline.getDurationMillis();
    double secondMillis = secondOutline.getDurationMillis();
    double toleranceDegrees =
        Math.max(TileOutline.TOLERANCE_DEGREES, request.getFirstSample().getToleranceDegrees());
    return new Footprint(
        smaller.bounds(),
        Math.max(spacingDegrees, toleranceDegrees),
        Math.min(firstMillis, secondMillis) == 0
            ? Double.MAX_VALUE
            : TIME_TOLERANCE_PER_DURATION * Math.max(firstMillis, secondMillis));
  }
}

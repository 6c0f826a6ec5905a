package io.kelvin.compute;

import io.kelvin.compute.ReadingScanner.Projection;
import io.kelvin.core.Bounds;
import io.kelvin.core.CoordinateHashes;
import io.kelvin.core.VariableStats;
import io.kelvin.format.ReadingHasher;
import io.kelvin.format.SampleMatcher;
import io.kelvin.protocol.SampleMessages;
import io.kelvin.protocol.proto.CompareTilesRequest;
import io.kelvin.protocol.proto.TileComparison;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One comparison of two tiles. It samples the first, samples the second while it probes the sample
 * of the first, and reads the first again to probe the sample of the second.
 *
 * <p>If the chunks that are near the other tile have under half of a tile's valid readings, none of
 * its shares can be a majority, and only those chunks are read.
 */
final class TilePair {
  /** Separates the day and night grids of one date, but no corrected clock. */
  private static final double TIME_TOLERANCE_PER_DURATION = 0.25;

  /** A reading affects the footprint and the bins of readings up to this many cells away. */
  private static final int MAX_DISTANCE_CELLS = 4;

  /** What the passes learn of one tile. */
  private final class Side {
    final StoredTileReader reader;
    final TileOutline outline;
    final TileOutline otherOutline;
    final @Nullable ReadingHasher hasher;
    final ReadingSample allReadings = new ReadingSample(TileOutline.TOLERANCE_DEGREES);
    final ReadingSample validReadings;
    final @Nullable Footprint footprint;
    final BitSet chunks;
    @Nullable Simultaneity simultaneity;

    Side(
        CompareTilesRequest.Tile tile,
        StoredTileReader reader,
        TileOutline otherOutline,
        ReadingHasher.PositionVisitor visitor) {
      this.reader = reader;
      this.otherOutline = otherOutline;
      outline = reader.getOutline();
      hasher = tile.getNeedsPositionHash() ? new ReadingHasher(outline.index(), visitor) : null;
      validReadings = new ReadingSample(firstOutline.computeValidToleranceDegrees(secondOutline));
      footprint = needsFootprints(request) ? createFootprint() : null;
      chunks = selectChunks();
    }

    private BitSet selectChunks() {
      if (hasher == null) {
        if (footprint == null && !mayHavePartner) {
          return new BitSet();
        }
        BitSet nearChunks = outline.findChunks(this::isNearOtherTile);
        if (2L * outline.countReadings(nearChunks) < outline.countMostValues(partialNames)) {
          return nearChunks;
        }
      }
      return outline.findChunks(_ -> true);
    }

    private boolean isNearOtherTile(Bounds box) {
      if (footprint == null) {
        return TileOutline.intersects(otherOutline.bounds(), box);
      }
      return TileOutline.intersectsBox(
              otherOutline.bounds(),
              box.west(),
              box.south(),
              box.east(),
              box.north(),
              MAX_DISTANCE_CELLS * footprint.getCellDegrees())
          || (request.getNeedsSimultaneousShare()
              && Simultaneity.isNearInTime(box, outline, otherOutline));
    }

    CompletableFuture<Void> scanTile(
        @Nullable ReadingHasher passHasher, DecodedChunk.Visitor visitor) {
      return ReadingScanner.scanChunks(
          reader,
          new Projection(
              CoordinateFilter.ALL_COORDINATE_COUNT,
              outline.listVariables(partialNames, otherOutline),
              /* hashesValues= */ false,
              prefetchBytes),
          chunks,
          buffer,
          chunk -> {
            if (passHasher != null) {
              chunk.hashPositions(passHasher);
            }
            chunk.visitReadings(visitor);
          });
    }

    void addReading(double lat, double lon, double timeMillis, boolean isValid, long valueHash) {
      allReadings.addReading(lat, lon, timeMillis, valueHash);
      if (isValid) {
        validReadings.addReading(lat, lon, timeMillis, valueHash);
      }
      if (footprint != null && (isValid || hasCompleteVariable)) {
        footprint.addReading(lat, lon, timeMillis);
      }
    }

    void seal() {
      if (mayHavePartner) {
        allReadings.seal();
        validReadings.seal();
      }
      if (footprint != null && request.getNeedsSimultaneousShare()) {
        simultaneity =
            new Simultaneity(
                getFootprintSample().getReadings(),
                outline,
                otherOutline,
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

    /** Converts a share of {@code sample} to one of the readings of all chunks. */
    private float scaleShare(float share, ReadingSample sample) {
      if (chunks.cardinality() == outline.index().getChunkCount()) {
        return share;
      }
      int totalCount = outline.countMostValues(sample == validReadings ? partialNames : List.of());
      return share * sample.getAddedCount() / Math.max(1, totalCount);
    }

    TileComparison.Side toMessage(Side other) {
      TileComparison.Side.Builder side =
          TileComparison.Side.newBuilder()
              .setBlobId(reader.getTile().getBlobId())
              .setPartnerShare(scaleShare(allReadings.getPartnerShare(), allReadings));
      ReadingSample sample = getFootprintSample();
      if (other.footprint != null) {
        side.setFootprintShare(scaleShare(sample.computeShare(other.footprint::covers), sample));
      }
      if (simultaneity != null) {
        side.setSimultaneousShare(
            scaleShare(sample.computeShare(simultaneity::hasNeighbor), sample));
      }
      if (outline.countMostValues(partialNames) > 0) {
        side.setValidPartnerShare(scaleShare(validReadings.getPartnerShare(), validReadings));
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
  private final boolean mayHavePartner;
  private final long prefetchBytes;
  private final DecodedChunk buffer;
  private final SampleMatcher matcher;
  private final Side first;
  private final Side second;

  /** {@code mayHavePartner} is false if {@link PartnerScreen} has excluded the pair. */
  TilePair(
      CompareTilesRequest request,
      StoredTileReader firstReader,
      StoredTileReader secondReader,
      boolean mayHavePartner,
      DecodedChunk buffer,
      long prefetchBytes) {
    this.request = request;
    this.mayHavePartner = mayHavePartner;
    this.buffer = buffer;
    this.prefetchBytes = prefetchBytes;
    firstOutline = firstReader.getOutline();
    secondOutline = secondReader.getOutline();
    List<String> names = request.getVariableNamesList();
    partialNames = names.stream().filter(name -> !isComplete(name) && getRange(name) >= 0).toList();
    // A scalar of the file is repeated at every reading, and says nothing about their validity.
    hasCompleteVariable = names.stream().anyMatch(name -> isComplete(name) && getRange(name) > 0);
    matcher =
        new SampleMatcher(
            request.getSecond().getNeedsPositionHash()
                ? SampleMessages.getSample(request.getFirstSample())
                : null,
            firstOutline.index(),
            secondOutline.index());
    first = new Side(request.getFirst(), firstReader, secondOutline, (_, _, _) -> {});
    second = new Side(request.getSecond(), secondReader, firstOutline, matcher);
  }

  static boolean needsFootprints(CompareTilesRequest request) {
    return request.getScope() == CompareTilesRequest.Scope.POSITIONS
        && !request.getOmitsFootprints();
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
        .thenCompose(
            _ ->
                mayHavePartner || second.simultaneity != null
                    ? first.scanTile(null, second::probeReading)
                    : CompletableFuture.completedFuture(null))
        .thenApply(
            _ ->
                TileComparison.newBuilder()
                    .setFirst(first.toMessage(second))
                    .setSecond(second.toMessage(first))
                    .setHasCompleteVariable(hasCompleteVariable)
                    .setIsNear(matcher.isNear())
                    .setMayShareReadings(mayHavePartner)
                    .build());
  }

  private boolean isComplete(String name) {
    return firstOutline.isComplete(name) && secondOutline.isComplete(name);
  }

  private double getRange(String name) {
    return Math.max(firstOutline.getRange(name), secondOutline.getRange(name));
  }

  /** A tile of one instant has no time per reading, so it is near any time of the other. */
  private Footprint createFootprint() {
    double spacingDegrees =
        Math.max(firstOutline.estimateSpacingDegrees(), secondOutline.estimateSpacingDegrees());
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

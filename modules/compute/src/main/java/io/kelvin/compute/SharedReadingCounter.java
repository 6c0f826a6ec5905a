package io.kelvin.compute;

import io.kelvin.compute.ReadingSample.Reading;
import io.kelvin.compute.RepackedValues.Summary;
import io.kelvin.core.VariableStats;
import io.kelvin.protocol.proto.CompareTilesRequest;
import io.kelvin.protocol.proto.TileComparison;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Counts the valid readings that two tiles share, and compares their values. The chunks of the
 * first tile within the bounds of the second are read in blocks, and each block is joined with the
 * chunks of the second that intersect it. For an estimate, one sample of all blocks is joined
 * instead.
 */
final class SharedReadingCounter {
  /** Each takes about 95 bytes. */
  private static final int MAX_BLOCK_READING_COUNT = 1 << 15;

  /** Bounds the columns that an estimate reads. */
  private static final int MAX_ESTIMATE_VARIABLE_COUNT = 8;

  private final CompareTilesRequest request;
  private final StoredTileReader firstReader;
  private final StoredTileReader secondReader;
  private final TileOutline first;
  private final TileOutline second;
  private final IntersectionScanner scanner;
  private final List<String> variableNames;
  private final double toleranceDegrees;

  /** Up to two different ones, of the readings that equal a partner. */
  private final Set<Long> equalValueHashes = new HashSet<>();

  private long partnerCount;
  private long equalCount;
  private long interiorEqualCount;
  private double chanceEqualCount;
  private boolean hasSeveralRepackedValues;

  /** Readings that differ from their partners, from the block with the most such readings. */
  private List<Reading> probes = List.of();

  private long maxBlockDifferentCount;

  /** The first reading of the first tile within the bounds of the second. */
  private @Nullable Reading anchor;

  private boolean hasRepeatedAnchorInFirst;
  private boolean hasRepeatedAnchorInSecond;

  SharedReadingCounter(
      CompareTilesRequest request,
      StoredTileReader firstReader,
      StoredTileReader secondReader,
      DecodedChunk buffer,
      long prefetchBytes) {
    this.request = request;
    this.firstReader = firstReader;
    this.secondReader = secondReader;
    scanner = new IntersectionScanner(buffer, prefetchBytes);
    first = firstReader.getOutline();
    second = secondReader.getOutline();
    variableNames = listVariableNames(request, first, second);
    toleranceDegrees = first.computeValidToleranceDegrees(second);
  }

  /** Returns false if a variable has equal reading and missing counts, but different ranges. */
  static boolean mayBeCopies(CompareTilesRequest request, TileOutline first, TileOutline second) {
    return first.countReadings() != second.countReadings()
        || listVariableNames(request, first, second).stream()
            .allMatch(
                name ->
                    hasEqualRange(name, first, second)
                        || first.countMissingValues(name) != second.countMissingValues(name));
  }

  private static List<String> listVariableNames(
      CompareTilesRequest request, TileOutline first, TileOutline second) {
    // A scalar of the file is repeated at every reading, and says nothing about their validity.
    List<String> varyingNames =
        request.getVariableNamesList().stream()
            .filter(name -> first.getRange(name) > 0 || second.getRange(name) > 0)
            .toList();
    return (varyingNames.isEmpty() ? request.getVariableNamesList() : varyingNames)
        .stream()
            // A static field has equal values in any two tiles, so it must not displace the others.
            .sorted(Comparator.comparing(name -> hasEqualRange(name, first, second)))
            .limit(request.getAllowsEstimate() ? MAX_ESTIMATE_VARIABLE_COUNT : Integer.MAX_VALUE)
            .toList();
  }

  private static boolean hasEqualRange(String name, TileOutline first, TileOutline second) {
    VariableStats firstStats = first.getStats(name);
    VariableStats secondStats = second.getStats(name);
    return (float) firstStats.min() == (float) secondStats.min()
        && (float) firstStats.max() == (float) secondStats.max();
  }

  /** Reads nothing unless {@code mayHavePartner} is true. */
  CompletableFuture<TileComparison> countReadings(boolean mayHavePartner) {
    if (!mayHavePartner) {
      return CompletableFuture.completedFuture(createResult());
    }
    BitSet chunks = first.findChunks(box -> TileOutline.intersects(second.bounds(), box));
    int maxReadingCount = request.getAllowsEstimate() ? Integer.MAX_VALUE : MAX_BLOCK_READING_COUNT;
    return AsyncLoop.runInOrder(first.splitChunks(chunks, maxReadingCount), this::joinBlock)
        .thenCompose(_ -> findAnchorInSecond())
        .thenCompose(_ -> compareVariables(chunks))
        .thenApply(_ -> createResult());
  }

  private CompletableFuture<Void> joinBlock(BitSet block) {
    ReadingSample sample =
        new ReadingSample(
            toleranceDegrees,
            request.getAllowsEstimate() ? ReadingSample.CAPACITY : MAX_BLOCK_READING_COUNT);
    return scanIntersection(
            firstReader,
            block,
            second,
            (lat, lon, timeMillis, isValid, valueHash) -> {
              if (anchor == null) {
                anchor = new Reading(lat, lon, timeMillis, valueHash);
              }
              hasRepeatedAnchorInFirst |= repeatsAnchor(lat, lon, timeMillis);
              if (isValid) {
                sample.addReading(lat, lon, timeMillis, valueHash);
              }
            })
        .thenRun(sample::seal)
        .thenCompose(
            _ ->
                scanIntersection(
                    secondReader,
                    sample.isEmpty() ? new BitSet() : second.findIntersectingChunks(first, block),
                    first,
                    (lat, lon, timeMillis, isValid, valueHash) -> {
                      hasRepeatedAnchorInSecond |= repeatsAnchor(lat, lon, timeMillis);
                      if (isValid) {
                        sample.probeReading(lat, lon, timeMillis, valueHash);
                      }
                    }))
        .thenRun(() -> addCounts(sample));
  }

  private void addCounts(ReadingSample sample) {
    List<Reading> equalReadings = sample.streamEqualReadings().toList();
    int interiorCount = 0;
    for (Reading reading : equalReadings) {
      interiorCount += DecodedChunk.hasInteriorValue(reading.valueHash()) ? 1 : 0;
      if (equalValueHashes.size() < 2) {
        equalValueHashes.add(reading.valueHash());
      }
    }
    long differentCount =
        sample.estimatePartnerCount() - sample.extrapolateCount(equalReadings.size());
    if (differentCount > maxBlockDifferentCount) {
      maxBlockDifferentCount = differentCount;
      probes = sample.selectDifferentReadings(VariableMatcher.MAX_PROBE_COUNT);
    }
    partnerCount += sample.estimatePartnerCount();
    equalCount += sample.extrapolateCount(equalReadings.size());
    interiorEqualCount += sample.extrapolateCount(interiorCount);
    if (!request.getAllowsEstimate()) {
      chanceEqualCount += sample.computeChanceEqualCount(equalReadings.size());
    }
  }

  /** Counts all partners as equal if their hashes differ only by the tiles' representations. */
  private CompletableFuture<Void> compareVariables(BitSet chunks) {
    if (probes.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return new VariableComparer(firstReader, secondReader, scanner, probes, toleranceDegrees)
        .findRepeatedVariables(variableNames, chunks, request.getAllowsEstimate())
        .thenAccept(
            summaries -> {
              if (!summaries.isEmpty()) {
                equalCount = partnerCount;
                interiorEqualCount =
                    summaries.stream().anyMatch(Summary::hasInteriorValue) ? partnerCount : 0;
                hasSeveralRepackedValues = summaries.stream().anyMatch(Summary::hasSeveralValues);
              }
            });
  }

  /** The second tile can repeat the anchor in a chunk that intersects no chunk of the first. */
  private CompletableFuture<Void> findAnchorInSecond() {
    Reading position = anchor;
    if (position == null
        || partnerCount == 0
        || !hasRepeatedAnchorInFirst
        || hasRepeatedAnchorInSecond) {
      return CompletableFuture.completedFuture(null);
    }
    return scanIntersection(
        secondReader,
        second.findChunks(
            box ->
                TileOutline.intersectsPeriod(box, first.bounds(), 0)
                    && IntersectionScanner.containsPosition(box, position.lat(), position.lon())),
        first,
        (lat, lon, timeMillis, _, _) ->
            hasRepeatedAnchorInSecond |= repeatsAnchor(lat, lon, timeMillis));
  }

  /** Visits the readings of {@code chunks} that are within the bounds of {@code other}. */
  private CompletableFuture<Void> scanIntersection(
      StoredTileReader reader, BitSet chunks, TileOutline other, DecodedChunk.Visitor visitor) {
    return scanner.scanReadings(
        reader,
        chunks,
        other.bounds(),
        reader.getOutline().listVariables(variableNames, other),
        visitor);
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
    // A copy stays one with so few changed values that a sample would probably have none of them.
    boolean areEqual = (partnerCount - equalCount) * ReadingSample.CAPACITY < partnerCount;
    result
        .getSharedReadingsBuilder()
        .setIsMajority(2 * partnerCount > validCount)
        .setReadingCount(partnerCount)
        .setEqualCount(equalCount)
        .setInteriorEqualCount(interiorEqualCount)
        .setChanceEqualCount(chanceEqualCount)
        .setHasVaryingVariable(
            variableNames.stream()
                .anyMatch(name -> first.getRange(name) > 0 || second.getRange(name) > 0))
        .setHasEqualValues(areEqual && (equalValueHashes.size() > 1 || hasSeveralRepackedValues))
        .setHasSeveralSteps(hasRepeatedAnchorInFirst && hasRepeatedAnchorInSecond);
    return result.build();
  }
}

package io.kelvin.compute;

import io.kelvin.compute.ReadingSample.Reading;
import io.kelvin.compute.RepackedValues.Summary;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Decides whether the partners in two tiles differ only in their representation: the packings, the
 * masks and the order of unlabelled bands. {@link VariableMatcher} pairs the variables, and {@link
 * RepackedValues} compares each pair throughout the intersection.
 */
final class VariableComparer {
  /** Bound the search for a variable that varies with time. */
  private static final int MAX_SERIES_VARIABLE_COUNT = 8;

  private static final int MAX_SERIES_CHUNK_COUNT = 8;

  /** Each revision of the pairing costs at most four passes over each variable. */
  private static final int MAX_REVISION_COUNT = 12;

  /** Bound the probes of a revision. */
  private static final int MAX_DIFFERENT_PAIR_COUNT = 128;

  private static final int MAX_PROBES_PER_PAIR = 8;

  private final StoredTileReader firstReader;
  private final StoredTileReader secondReader;
  private final TileOutline first;
  private final TileOutline second;
  private final IntersectionScanner scanner;
  private final List<Reading> probes;
  private final double toleranceDegrees;

  /** The compared pairs without a different value. */
  private final Map<VariablePair, Summary> summariesByPair = new HashMap<>();

  /** The other compared pairs since the last revision, with readings at which they differ. */
  private final Map<VariablePair, List<Reading>> differences = new LinkedHashMap<>();

  private boolean hasTimeVariation;

  /** {@code probes} are readings of the first tile whose partners have other value hashes. */
  VariableComparer(
      StoredTileReader firstReader,
      StoredTileReader secondReader,
      IntersectionScanner scanner,
      List<Reading> probes,
      double toleranceDegrees) {
    this.firstReader = firstReader;
    this.secondReader = secondReader;
    first = firstReader.getOutline();
    second = secondReader.getOutline();
    this.scanner = scanner;
    this.probes = probes;
    this.toleranceDegrees = toleranceDegrees;
  }

  /**
   * Returns a summary of each pair of variables if the tiles repeat their common readings, or else
   * an empty list. An estimate allows for other packings only.
   *
   * @param chunks those of the first tile within the bounds of the second
   */
  CompletableFuture<List<Summary>> findRepeatedVariables(
      List<String> names, BitSet chunks, boolean isEstimate) {
    List<List<String>> groups =
        isEstimate ? names.stream().map(List::of).toList() : VariableMatcher.groupComponents(names);
    if (groups.size() == names.size()
        && names.stream().noneMatch(this::isRepacked)
        && (isEstimate || names.size() == 1 || names.stream().noneMatch(this::hasMissingValue))) {
      return CompletableFuture.completedFuture(List.of());
    }
    VariableMatcher matcher =
        new VariableMatcher(firstReader, secondReader, scanner, groups, toleranceDegrees);
    List<VariablePair> pairsByName =
        groups.stream().flatMap(List::stream).map(name -> new VariablePair(name, name)).toList();
    return matcher
        .matchVariables(probes)
        .thenCompose(
            pairs -> {
              if (pairs.equals(pairsByName) || !matcher.allowsPairsByName()) {
                return searchPairing(matcher, pairs, chunks, 0);
              }
              // The masks can give sparse bands of other names a higher score.
              return verifyPairing(pairsByName, chunks, 1)
                  .thenCompose(
                      summaries ->
                          summaries.isEmpty()
                              ? searchPairing(matcher, pairs, chunks, 0)
                              : CompletableFuture.completedFuture(summaries));
            });
  }

  /**
   * Verifies {@code pairs}, and revises them while some differ. The first revision follows the
   * first difference, which normally ends the comparison of distinct measurements.
   */
  private CompletableFuture<List<Summary>> searchPairing(
      VariableMatcher matcher, List<VariablePair> pairs, BitSet chunks, int revisionCount) {
    return verifyPairing(
            pairs, chunks, Math.min(1 << (2 * revisionCount), MAX_DIFFERENT_PAIR_COUNT))
        .thenCompose(
            summaries -> {
              if (differences.isEmpty() || revisionCount == MAX_REVISION_COUNT) {
                return CompletableFuture.completedFuture(summaries);
              }
              return matcher
                  .revisePairs(differences)
                  .thenCompose(
                      revisedPairs -> {
                        differences.clear();
                        return searchPairing(matcher, revisedPairs, chunks, revisionCount + 1);
                      });
            });
  }

  /** Returns the summaries of {@code pairs} if they show a repetition, or else an empty list. */
  private CompletableFuture<List<Summary>> verifyPairing(
      List<VariablePair> pairs, BitSet chunks, int maxDifferentPairCount) {
    return comparePairs(pairs, chunks, maxDifferentPairCount)
        .thenCompose(
            _ -> {
              if (pairs.isEmpty() || !differences.isEmpty()) {
                return CompletableFuture.completedFuture(List.of());
              }
              List<Summary> summaries = pairs.stream().map(summariesByPair::get).toList();
              return confirmRepetition(summaries)
                  .thenApply(isRepeated -> isRepeated ? summaries : List.of());
            });
  }

  private boolean isRepacked(String name) {
    return RepackedValues.computeTolerance(new VariablePair(name, name), first, second).value()
        != 0;
  }

  private boolean hasMissingValue(String name) {
    return first.countMissingValues(name) > 0 || second.countMissingValues(name) > 0;
  }

  private CompletableFuture<Void> comparePairs(
      List<VariablePair> pairs, BitSet chunks, int maxDifferentPairCount) {
    if (pairs.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    BitSet secondChunks = second.findIntersectingChunks(first, chunks);
    return AsyncLoop.runInOrder(
        pairs,
        pair ->
            differences.size() >= maxDifferentPairCount || summariesByPair.containsKey(pair)
                ? CompletableFuture.completedFuture(null)
                : comparePair(pair, chunks, secondChunks));
  }

  private CompletableFuture<Void> comparePair(
      VariablePair pair, BitSet chunks, BitSet secondChunks) {
    RepackedValues values = new RepackedValues(pair, first, second, toleranceDegrees);
    return scanner
        .scanValues(firstReader, chunks, second.bounds(), pair.firstName(), values::addReading)
        .thenRun(values::seal)
        .thenCompose(
            _ ->
                scanner.scanValues(
                    secondReader,
                    secondChunks,
                    first.bounds(),
                    pair.secondName(),
                    values::probeReading))
        .thenRun(
            () -> {
              List<Reading> differentReadings = values.listDifferentReadings(MAX_PROBES_PER_PAIR);
              if (differentReadings.isEmpty()) {
                summariesByPair.put(pair, values.summarize());
              } else {
                differences.put(pair, differentReadings);
              }
            });
  }

  /** Distinct measurements with other masks can agree in a static field and a constant. */
  private CompletableFuture<Boolean> confirmRepetition(List<Summary> summaries) {
    List<Summary> exchanged =
        summaries.stream()
            .filter(it -> !it.pair().firstName().equals(it.pair().secondName()))
            .toList();
    // Constants, such as the fractions of two classes, can be exchanged by chance.
    if (!exchanged.isEmpty() && exchanged.stream().noneMatch(Summary::hasSeveralValues)) {
      return CompletableFuture.completedFuture(false);
    }
    List<Summary> confirmed = summaries.stream().filter(Summary::hasSeveralValues).toList();
    List<Summary> unconfirmed = summaries.stream().filter(it -> !it.hasSeveralValues()).toList();
    if (confirmed.isEmpty()) {
      return CompletableFuture.completedFuture(hasOneRepackedValue(summaries));
    }
    if (unconfirmed.stream().anyMatch(it -> it.hasFirstOnlyValue() && it.hasSecondOnlyValue())) {
      return CompletableFuture.completedFuture(false);
    }
    if (unconfirmed.stream().noneMatch(it -> it.hasDifferentMasks() || it.isCoarse())) {
      return CompletableFuture.completedFuture(true);
    }
    // One tile only lacks values or precision that the other has, so the equal variables decide,
    // unless all are static.
    return AsyncLoop.runInOrder(
            confirmed.stream().limit(MAX_SERIES_VARIABLE_COUNT).map(Summary::pair).toList(),
            pair ->
                findTimeVariation(firstReader, pair.firstName())
                    .thenCompose(_ -> findTimeVariation(secondReader, pair.secondName())))
        .thenApply(_ -> hasTimeVariation);
  }

  /** Returns whether all partners have one value within the packings, as at a dry midnight. */
  private static boolean hasOneRepackedValue(List<Summary> summaries) {
    return summaries.stream().anyMatch(it -> it.isRepacked() && it.hasPartner())
        && summaries.stream()
            .noneMatch(it -> it.hasPartner() ? it.isCoarse() : it.hasDifferentMasks());
  }

  private CompletableFuture<Void> findTimeVariation(StoredTileReader reader, String name) {
    if (hasTimeVariation) {
      return CompletableFuture.completedFuture(null);
    }
    TileOutline outline = reader.getOutline();
    Reading probe = probes.getFirst();
    BitSet chunks = new BitSet();
    outline
        .findChunks(box -> IntersectionScanner.containsPosition(box, probe.lat(), probe.lon()))
        .stream()
        .limit(MAX_SERIES_CHUNK_COUNT)
        .forEach(chunks::set);
    TimeVariation variation = new TimeVariation(probes, toleranceDegrees);
    return scanner
        .scanValues(reader, chunks, outline.bounds(), name, variation)
        .thenRun(() -> hasTimeVariation = variation.variesWithTime());
  }
}

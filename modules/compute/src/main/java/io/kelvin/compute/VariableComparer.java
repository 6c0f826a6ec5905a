package io.kelvin.compute;

import io.kelvin.compute.ReadingSample.Reading;
import io.kelvin.compute.RepackedValues.Summary;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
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

  private final StoredTileReader firstReader;
  private final StoredTileReader secondReader;
  private final TileOutline first;
  private final TileOutline second;
  private final IntersectionScanner scanner;
  private final List<Reading> probes;
  private final double toleranceDegrees;
  private final List<Summary> summaries = new ArrayList<>();
  private boolean hasDifferentValue;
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
    return new VariableMatcher(firstReader, secondReader, scanner, probes, toleranceDegrees)
        .matchVariables(groups)
        .thenCompose(pairs -> comparePairs(pairs, chunks))
        .thenCompose(_ -> confirmRepetition())
        .thenApply(isRepeated -> isRepeated ? summaries : List.of());
  }

  private boolean isRepacked(String name) {
    return RepackedValues.computeTolerance(new VariablePair(name, name), first, second).value()
        != 0;
  }

  private boolean hasMissingValue(String name) {
    return first.countMissingValues(name) > 0 || second.countMissingValues(name) > 0;
  }

  private CompletableFuture<Void> comparePairs(List<VariablePair> pairs, BitSet chunks) {
    if (pairs.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    BitSet secondChunks = second.findIntersectingChunks(first, chunks);
    return AsyncLoop.runInOrder(
        pairs,
        pair ->
            hasDifferentValue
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
              hasDifferentValue = values.hasDifferentValue();
              summaries.add(values.summarize());
            });
  }

  /** Distinct measurements with other masks can agree in a static field and a constant. */
  private CompletableFuture<Boolean> confirmRepetition() {
    List<Summary> exchanged =
        summaries.stream()
            .filter(it -> !it.pair().firstName().equals(it.pair().secondName()))
            .toList();
    // Constants, such as the fractions of two classes, can be exchanged by chance.
    if (hasDifferentValue
        || (!exchanged.isEmpty() && exchanged.stream().noneMatch(Summary::hasSeveralValues))) {
      return CompletableFuture.completedFuture(false);
    }
    List<Summary> confirmed = summaries.stream().filter(Summary::hasSeveralValues).toList();
    List<Summary> unconfirmed = summaries.stream().filter(it -> !it.hasSeveralValues()).toList();
    if (confirmed.isEmpty()) {
      return CompletableFuture.completedFuture(hasOneRepackedValue());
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
  private boolean hasOneRepackedValue() {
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

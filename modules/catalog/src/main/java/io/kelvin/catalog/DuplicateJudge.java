package io.kelvin.catalog;

import io.kelvin.catalog.CoordinateComparator.Relation;
import io.kelvin.core.GranuleKey;
import io.kelvin.core.PositionSample;
import io.kelvin.core.ReadingSketch;
import io.kelvin.protocol.proto.CompareTilesRequest;
import io.kelvin.protocol.proto.CompareTilesRequest.Scope;
import io.kelvin.protocol.proto.CompareTilesRequest.Screening.Criterion;
import io.kelvin.protocol.proto.TileComparison;
import io.kelvin.protocol.proto.TileComparison.SharedReadings;
import io.kelvin.protocol.proto.VariableInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether two tiles of a dataset are duplicates. The catalog can only exclude that; the
 * rest needs a comparison of their readings by a compute node. A pair whose comparison is missing
 * counts as distinct, and is added to {@link #getMissingComparisons}.
 */
final class DuplicateJudge {
  /**
   * Two duplicates.
   *
   * @param isCovered whether the first tile has a valid partner for over half of the valid readings
   *     of {@code tile}, the second
   */
  record Duplicate(TileProfile tile, DuplicateMatch match, boolean isCovered) {}

  private record ComparisonKey(long firstBlobId, long secondBlobId, boolean isOfSharedReadings) {}

  /** Bounds the messages of one round, which a relay holds for each undecided upload. */
  private static final int MAX_REQUEST_COUNT = 256;

  private static final double MAJORITY_SHARE = 0.5;

  private final DatasetSummary dataset;
  private final SketchCache sketches;
  private final Set<String> auxiliaryNames;
  private final LevelComparator levels;
  private final CandidateScreen screen;
  private final Map<ComparisonKey, TileComparison> comparisons = new HashMap<>();
  private final Map<ComparisonKey, CompareTilesRequest> missingComparisons = new LinkedHashMap<>();

  DuplicateJudge(
      DatasetSummary dataset,
      SketchCache sketches,
      CandidateScreen screen,
      @Nullable TileProfile upload,
      Set<String> auxiliaryNames,
      List<TileComparison> results) {
    this.dataset = dataset;
    this.sketches = sketches;
    this.screen = screen;
    sketches.addSketches(results);
    this.auxiliaryNames = auxiliaryNames;
    levels = new LevelComparator(upload, results);
    for (TileComparison result : results) {
      comparisons.put(
          new ComparisonKey(
              result.getFirst().getBlobId(),
              result.getSecond().getBlobId(),
              result.hasSharedReadings()),
          result);
    }
  }

  LevelComparator getLevels() {
    return levels;
  }

  List<CompareTilesRequest> getMissingComparisons() {
    return Stream.concat(screen.listRequests().stream(), missingComparisons.values().stream())
        .toList();
  }

  CandidateScreen getScreen() {
    return screen;
  }

  /** Returns the test that {@code second} passes if it repeats readings of {@code first}. */
  CandidateScreen.Test chooseTest(TileProfile first, TileProfile second) {
    boolean areRuns = areParallelRuns(first, second);
    if (areRuns || first.isOtherForecast(second)) {
      return new CandidateScreen.Test(
          areRuns ? Criterion.COPIED_RUN : Criterion.COPIED_FORECAST,
          listCommonMeasurements(first, second));
    }
    return mayBeSameInstrument(first, second)
        ? CandidateScreen.Test.ofSameInstrument(listCommonMeasurements(first, second))
        : CandidateScreen.Test.ANY_PARTNER;
  }

  /**
   * Returns whether a comparison reads both tiles entirely, where a screening would read neither.
   */
  boolean isCheaperToScreen(TileProfile first, TileProfile second) {
    return areParallelRuns(first, second)
        || (screen.isEnabled()
            && mayBeSameInstrument(first, second)
            && isScreenable(first, second));
  }

  private boolean mayBeSameInstrument(TileProfile first, TileProfile second) {
    return compareIdentities(first, second).equals(Optional.of(DuplicateMatch.SAME_INSTRUMENT))
        && first.overlaps(second)
        && levels.compareLevels(first, second).relation() != Relation.DIFFERENT
        && !areSelectable(first, second);
  }

  /**
   * Returns whether a comparison shows nothing, not even an overlap to report, unless {@code
   * second} passes {@link #chooseTest}.
   */
  boolean isScreenable(TileProfile first, TileProfile second) {
    if (areSelectable(first, second)) {
      return !first.isOtherForecast(second);
    }
    return !first.mayCoincide(second)
        || !(first.mayHaveEqualPositions(second)
            || first.hasNearSample(second)
            || first.mayBeNearUnsampled(second)
            || compareIdentities(first, second).equals(Optional.of(DuplicateMatch.SAME_GRANULE)));
  }

  boolean mayBeSameGranule(TileProfile first, TileProfile second) {
    return compareIdentities(first, second).equals(Optional.of(DuplicateMatch.SAME_GRANULE))
        && first.overlaps(second)
        && !areSelectable(first, second);
  }

  /** Returns false if the tiles are distinct whatever their readings are. */
  boolean mayBeDuplicates(TileProfile first, TileProfile second) {
    return first.mayShareReadings(second)
        && !listCommonVariables(first, second).isEmpty()
        && !levels.haveDifferentLevels(first, second);
  }

  /** Returns whether a coordinate or a forecast's reference time tells the tiles apart. */
  boolean areSelectable(TileProfile first, TileProfile second) {
    return first.isOtherForecast(second)
        || levels.compareLevels(first, second).relation() == Relation.SELECTABLE;
  }

  /** Returns whether the tiles are runs on one grid and period, which a coordinate tells apart. */
  boolean areParallelRuns(TileProfile first, TileProfile second) {
    return first.mayHaveEqualPositions(second) && areSelectable(first, second);
  }

  /** Returns the number of readings that {@link #findDuplicate} found in both tiles. */
  long countSharedReadings(TileProfile first, TileProfile second) {
    TileComparison result =
        comparisons.get(new ComparisonKey(first.getBlobId(), second.getBlobId(), true));
    return result == null || areParallelRuns(first, second)
        ? 0
        : result.getSharedReadings().getReadingCount();
  }

  /** Only {@code first} can be an upload. */
  Optional<Duplicate> findDuplicate(TileProfile first, TileProfile second) {
    if (!mayBeDuplicates(first, second)) {
      return Optional.empty();
    }
    if (areSelectable(first, second) || !first.mayCoincide(second)) {
      return findRepetition(first, second);
    }
    if (first.isLost() || second.isLost()) {
      boolean isEqual = first.hasEqualPositionHash(second);
      return Optional.of(
          new Duplicate(
              second, isEqual ? DuplicateMatch.SAME_POSITIONS : DuplicateMatch.UNREADABLE, true));
    }
    return findComparison(first, second, Scope.POSITIONS)
        .flatMap(
            result ->
                findMatch(first, second, result)
                    .map(match -> new Duplicate(second, match, isCovered(result.getSecond())))
                    .or(
                        () ->
                            hasValidPartner(result) || result.getMayShareReadings()
                                ? findRepetition(first, second)
                                : Optional.empty()));
  }

  private static boolean hasValidPartner(TileComparison result) {
    return result.getFirst().getValidPartnerShare() + result.getSecond().getValidPartnerShare() > 0;
  }

  /** Compares the values of tiles whose positions and coordinates alone make them no duplicates. */
  private Optional<Duplicate> findRepetition(TileProfile first, TileProfile second) {
    if (first.isLost() || second.isLost()) {
      return Optional.of(new Duplicate(second, DuplicateMatch.UNREADABLE, false))
          .filter(_ -> !areParallelRuns(first, second) && !first.isOtherForecast(second));
    }
    Scope scope = areParallelRuns(first, second) ? Scope.COPIED_READINGS : Scope.SHARED_READINGS;
    return findComparison(first, second, scope)
        .map(TileComparison::getSharedReadings)
        .flatMap(shared -> classifyRepetition(first, second, shared))
        .map(match -> new Duplicate(second, match, false));
  }

  private Optional<DuplicateMatch> classifyRepetition(
      TileProfile first, TileProfile second, SharedReadings shared) {
    if (shared.getHasEqualValues()) {
      if (shared.getIsMajority() && first.mayCoincide(second) && areSelectable(first, second)) {
        return Optional.of(DuplicateMatch.SAME_VALUES);
      }
      if (shared.getHasSeveralSteps() && !first.hasEqualTimeRange(second)) {
        return Optional.of(DuplicateMatch.REPEATED_STEPS);
      }
    }
    return !areParallelRuns(first, second) && RepeatedReadings.areRepeated(first, second, shared)
        ? Optional.of(DuplicateMatch.REPEATED_READINGS)
        : Optional.empty();
  }

  /** Returns whether {@code upload} has the positions and times of {@code tile}, or nearly. */
  boolean isNear(TileProfile upload, TileProfile tile) {
    return upload.hasEqualPositionHash(tile)
        || upload.hasNearSample(tile)
        || (upload.mayBeNearUnsampled(tile)
            && !tile.isLost()
            && findComparison(upload, tile, Scope.POSITIONS)
                .filter(TileComparison::getIsNear)
                .isPresent());
  }

  private Optional<DuplicateMatch> findMatch(
      TileProfile first, TileProfile second, TileComparison result) {
    TileComparison.Side firstSide = result.getFirst();
    TileComparison.Side secondSide = result.getSecond();
    boolean haveValidReadings =
        firstSide.hasValidPartnerShare() && secondSide.hasValidPartnerShare();
    boolean areComplements =
        haveValidReadings && !result.getHasCompleteVariable() && !hasValidPartner(result);
    if (first.positionHash().orElse(firstSide.getPositionHash())
        == second.positionHash().orElse(secondSide.getPositionHash())) {
      return Optional.of(DuplicateMatch.SAME_POSITIONS).filter(_ -> !areComplements);
    }
    if (Math.max(firstSide.getPartnerShare(), secondSide.getPartnerShare()) > MAJORITY_SHARE) {
      return Optional.of(DuplicateMatch.SHARED_READINGS).filter(_ -> !areComplements);
    }
    if (levels.compareLevels(first, second).relation() == Relation.DIFFERENT) {
      return Optional.empty();
    }
    boolean shareFootprint =
        Math.max(firstSide.getFootprintShare(), secondSide.getFootprintShare()) > MAJORITY_SHARE;
    if (first.hasNearSample(second) || (first.mayBeNearUnsampled(second) && result.getIsNear())) {
      return Optional.of(DuplicateMatch.NEAR_POSITIONS)
          .filter(_ -> shareFootprint || !haveValidReadings);
    }
    boolean areSimultaneous =
        Math.max(firstSide.getSimultaneousShare(), secondSide.getSimultaneousShare())
            > MAJORITY_SHARE;
    return compareIdentities(first, second)
        .filter(_ -> shareFootprint && first.overlaps(second))
        .filter(match -> match != DuplicateMatch.SAME_INSTRUMENT || areSimultaneous);
  }

  /** Returns whether the tiles can be duplicates without having a position and time in common. */
  private static boolean needsFootprints(TileProfile first, TileProfile second) {
    return first.hasNearSample(second)
        || first.mayBeNearUnsampled(second)
        || compareIdentities(first, second).isPresent();
  }

  private static boolean isCovered(TileComparison.Side side) {
    return !side.hasValidPartnerShare() || side.getValidPartnerShare() > MAJORITY_SHARE;
  }

  /** Each part of the granule key counts only if both tiles state it. */
  private static Optional<DuplicateMatch> compareIdentities(TileProfile first, TileProfile second) {
    List<String> statedNames = new ArrayList<>(first.coordinateHashes().keySet());
    statedNames.retainAll(second.coordinateHashes().keySet());
    for (String name : GranuleKey.CORRECTABLE_NAMES) {
      Long hash = first.coordinateHashes().get(name);
      if (hash != null && !hash.equals(second.coordinateHashes().getOrDefault(name, hash))) {
        return Optional.empty();
      }
    }
    if (GranuleKey.IDENTIFYING_NAMES.stream().anyMatch(statedNames::contains)) {
      return Optional.of(DuplicateMatch.SAME_GRANULE);
    }
    return statedNames.containsAll(List.of(GranuleKey.PLATFORM, GranuleKey.INSTRUMENT))
        ? Optional.of(DuplicateMatch.SAME_INSTRUMENT)
        : Optional.empty();
  }

  /**
   * Files of different quantities can share a height or a land mask. So if each tile has a variable
   * of its own, an auxiliary one does not count, nor one with a single value throughout the
   * dataset.
   */
  List<String> listCommonVariables(TileProfile first, TileProfile second) {
    List<String> ownNames = new ArrayList<>(first.variableNames());
    ownNames.removeAll(second.variableNames());
    boolean hasOtherQuantities =
        !ownNames.isEmpty() && !first.variableNames().containsAll(second.variableNames());
    boolean hasOtherMeasurement = hasOtherQuantities && !auxiliaryNames.containsAll(ownNames);
    return first.variableNames().stream()
        .filter(second.variableNames()::contains)
        .filter(name -> !(hasOtherMeasurement && auxiliaryNames.contains(name)))
        .filter(name -> !(hasOtherQuantities && isConstant(first, second, name)))
        .toList();
  }

  /** Returns the common variables that are neither auxiliary nor coordinates, or else all. */
  List<String> listCommonMeasurements(TileProfile first, TileProfile second) {
    Set<String> coordinateNames = levels.listCoordinateNames(first, second);
    List<String> commonNames = listCommonVariables(first, second);
    List<String> measurementNames =
        commonNames.stream()
            .filter(name -> !auxiliaryNames.contains(name) && !coordinateNames.contains(name))
            .toList();
    return measurementNames.isEmpty() ? commonNames : measurementNames;
  }

  private boolean isConstant(TileProfile first, TileProfile second, String name) {
    VariableInfo info = first.variableInfos().get(name);
    if (info == null) {
      return dataset.isConstant(name);
    }
    // The dataset's range lacks that of a pending upload too.
    VariableInfo other = second.variableInfos().getOrDefault(name, info);
    return dataset.isConstantWith(
        info.toBuilder()
            .setMin(Math.min(info.getMin(), other.getMin()))
            .setMax(Math.max(info.getMax(), other.getMax()))
            .build());
  }

  private Optional<TileComparison> findComparison(
      TileProfile first, TileProfile second, Scope scope) {
    ComparisonKey key =
        new ComparisonKey(first.getBlobId(), second.getBlobId(), scope != Scope.POSITIONS);
    if (!comparisons.containsKey(key) && missingComparisons.size() < MAX_REQUEST_COUNT) {
      missingComparisons.computeIfAbsent(key, _ -> createRequest(first, second, scope));
    }
    return Optional.ofNullable(comparisons.get(key));
  }

  private CompareTilesRequest createRequest(TileProfile first, TileProfile second, Scope scope) {
    CompareTilesRequest.Builder request =
        CompareTilesRequest.newBuilder()
            .setScope(scope)
            .setOmitsFootprints(!needsFootprints(first, second))
            .setAllowsEstimate(first.isOtherForecast(second) || scope == Scope.COPIED_READINGS)
            .setNeedsSimultaneousShare(
                compareIdentities(first, second)
                    .equals(Optional.of(DuplicateMatch.SAME_INSTRUMENT)))
            .setFirst(first.toComparedTile(false))
            .setSecond(second.toComparedTile(first.mayBeNearUnsampled(second)))
            .addAllVariableNames(listCommonMeasurements(first, second))
            .addAllCoordinateNames(levels.listCoordinateNames(first, second));
    if (Overlap.isMajor(first.bounds(), second.bounds())
        && !areParallelRuns(first, second)
        && ReadingSketch.areComparable(
            first.record().getReadingCount(), second.record().getReadingCount())) {
      request.getFirstBuilder().setNeedsSketch(!sketches.hasSketch(first.getBlobId()));
      request.getSecondBuilder().setNeedsSketch(!sketches.hasSketch(second.getBlobId()));
    }
    PositionSample sample = first.sample();
    if (first.isUpload() && sample != null) {
      request
          .getFirstSampleBuilder()
          .addAllSampleDegrees(sample.degrees())
          .setToleranceDegrees(sample.toleranceDegrees());
    }
    return request.build();
  }
}

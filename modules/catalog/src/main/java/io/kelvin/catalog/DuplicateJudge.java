package io.kelvin.catalog;

import io.kelvin.catalog.CoordinateComparator.Relation;
import io.kelvin.core.GranuleKey;
import io.kelvin.core.PositionSample;
import io.kelvin.protocol.proto.CompareTilesRequest;
import io.kelvin.protocol.proto.TileComparison;
import io.kelvin.protocol.proto.VariableInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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

  private record BlobPair(long firstBlobId, long secondBlobId) {}

  private static final double MAJORITY_SHARE = 0.5;

  private final DatasetSummary dataset;
  private final Set<String> auxiliaryNames;
  private final LevelComparator levels;
  private final Map<BlobPair, TileComparison> comparisons = new HashMap<>();
  private final Map<BlobPair, CompareTilesRequest> missingComparisons = new LinkedHashMap<>();

  DuplicateJudge(
      DatasetSummary dataset,
      @Nullable TileProfile upload,
      Set<String> auxiliaryNames,
      List<TileComparison> results) {
    this.dataset = dataset;
    this.auxiliaryNames = auxiliaryNames;
    levels = new LevelComparator(upload, results);
    for (TileComparison result : results) {
      comparisons.put(
          new BlobPair(result.getFirst().getBlobId(), result.getSecond().getBlobId()), result);
    }
  }

  LevelComparator getLevels() {
    return levels;
  }

  List<CompareTilesRequest> getMissingComparisons() {
    return List.copyOf(missingComparisons.values());
  }

  /** Returns false if the tiles are distinct whatever their readings are. */
  boolean mayBeDuplicates(TileProfile first, TileProfile second) {
    return first.mayCoincide(second)
        && !listCommonVariables(first, second).isEmpty()
        && levels.compareLevels(first, second).relation() != Relation.SELECTABLE;
  }

  /** Only {@code first} can be an upload. */
  Optional<Duplicate> findDuplicate(TileProfile first, TileProfile second) {
    if (!mayBeDuplicates(first, second)) {
      return Optional.empty();
    }
    if (first.isLost() || second.isLost()) {
      boolean isEqual = first.hasEqualPositionHash(second);
      return Optional.of(
          new Duplicate(
              second, isEqual ? DuplicateMatch.SAME_POSITIONS : DuplicateMatch.UNREADABLE, true));
    }
    return findComparison(first, second)
        .flatMap(
            result ->
                findMatch(first, second, result)
                    .map(match -> new Duplicate(second, match, isCovered(result.getSecond()))));
  }

  /** Returns whether {@code upload} has the positions and times of {@code tile}, or nearly. */
  boolean isNear(TileProfile upload, TileProfile tile) {
    return upload.hasEqualPositionHash(tile)
        || upload.hasNearSample(tile)
        || (upload.mayBeNearUnsampled(tile)
            && !tile.isLost()
            && findComparison(upload, tile).filter(TileComparison::getIsNear).isPresent());
  }

  private Optional<DuplicateMatch> findMatch(
      TileProfile first, TileProfile second, TileComparison result) {
    TileComparison.Side firstSide = result.getFirst();
    TileComparison.Side secondSide = result.getSecond();
    boolean haveValidReadings =
        firstSide.hasValidPartnerShare() && secondSide.hasValidPartnerShare();
    boolean areComplements =
        haveValidReadings
            && !result.getHasCompleteVariable()
            && firstSide.getValidPartnerShare() + secondSide.getValidPartnerShare() == 0;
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
    return compareIdentities(first, second).filter(_ -> shareFootprint && first.overlaps(second));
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
        .filter(name -> !(hasOtherQuantities && isConstant(first, name)))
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

  private boolean isConstant(TileProfile tile, String name) {
    VariableInfo info = tile.variableInfos().get(name);
    return info == null ? dataset.isConstant(name) : dataset.isConstantWith(info);
  }

  private Optional<TileComparison> findComparison(TileProfile first, TileProfile second) {
    BlobPair pair = new BlobPair(first.getBlobId(), second.getBlobId());
    if (!comparisons.containsKey(pair)) {
      missingComparisons.computeIfAbsent(pair, _ -> createRequest(first, second));
    }
    return Optional.ofNullable(comparisons.get(pair));
  }

  private CompareTilesRequest createRequest(TileProfile first, TileProfile second) {
    CompareTilesRequest.Builder request =
        CompareTilesRequest.newBuilder()
            .setFirst(first.toComparedTile())
            .setSecond(second.toComparedTile())
            .addAllVariableNames(listCommonMeasurements(first, second))
            .addAllCoordinateNames(levels.listCoordinateNames(first, second));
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

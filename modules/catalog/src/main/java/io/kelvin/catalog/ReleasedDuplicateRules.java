package io.kelvin.catalog;

import io.kelvin.catalog.CoordinateComparator.Comparison;
import io.kelvin.catalog.CoordinateComparator.Relation;
import io.kelvin.core.Bounds;
import io.kelvin.core.CoarseCoordinates;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Expression;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.ComputedPositionHash;
import io.kelvin.protocol.proto.VariableInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The frozen rules by which {@link ReleasedCommands} finds the duplicates of a commit: live tiles
 * with another tile id that have its positions and times, and a variable in common with it, and
 * that are not at another level. A tile with nearly its positions and times is a conflict too.
 */
final class ReleasedDuplicateRules {
  private final CommitTile commit;
  private final Set<String> variableNames;
  private final boolean replacesLiveTile;
  private final CoordinateComparator coordinates;
  private final Set<String> auxiliaryNames;

  /** The live tiles that have the commit's position hash or, without one, its extent. */
  private final List<Tile> candidates = new ArrayList<>();

  /** The live tiles that have nearly the commit's positions and times, but not its hash. */
  private final List<Tile> nearTiles = new ArrayList<>();

  /** The variables that the replaced tile has at these positions; their duplicates were kept. */
  private final Set<String> keptNames = new TreeSet<>();

  /**
   * The tiles that {@link #keptNames} does not cover: the commit moves to their exact positions,
   * and states no other level or platform.
   */
  private final List<Tile> newlyCoincidentTiles = new ArrayList<>();

  /** {@code bounds} is null if the tile has no valid reading. */
  ReleasedDuplicateRules(TileTable tiles, CommitTile commit, @Nullable Bounds bounds) {
    this.commit = commit;
    coordinates = new CoordinateComparator(commit);
    auxiliaryNames = Set.copyOf(commit.getMetadata().getAuxiliaryNamesList());
    variableNames =
        removeCoordinates(commit.getVariablesList().stream().map(VariableInfo::getName).toList());
    Tile latest = tiles.findLatest(commit.getDataset(), commit.getTileId());
    replacesLiveTile = latest != null && latest.isLive();
    if (bounds != null && commit.hasPositionHash() && !commit.getKeepBoth()) {
      PositionIndex index = tiles.getPositionIndex();
      candidates.addAll(
          index.findUnhashedTiles(
              commit.getDataset(), commit.getReadingCount(), bounds, _ -> true));
      candidates.addAll(
          index.findByPositionHash(commit.getDataset(), commit.getPositionHash(), _ -> true));
      nearTiles.addAll(tiles.getSampleIndex().findNearTiles(commit, bounds, _ -> true));
      nearTiles.removeIf(tile -> getPositionHash(tile) == commit.getPositionHash());
      for (List<Tile> found : List.of(candidates, nearTiles)) {
        if (latest != null && found.removeIf(tile -> tile.getHandle() == latest.getHandle())) {
          keepDuplicatesOf(latest);
        }
      }
      candidates.removeIf(tile -> findCommonVariable(tile).isEmpty());
      nearTiles.removeIf(tile -> findCommonVariable(tile).isEmpty());
      candidates.sort(Comparator.comparingLong(Tile::getVersion));
    }
  }

  /**
   * The tiles beside another level were no duplicates of it, so nobody chose to keep them. Any
   * variable or attribute that the commit omits can have distinguished them too.
   */
  private void keepDuplicatesOf(Tile replacedTile) {
    if (commit.getComparesReplacedLevel()) {
      if (coordinates.changesMetadataOf(replacedTile)
          || !variableNames.containsAll(getVariableNames(replacedTile))) {
        return;
      }
      long positionHash = commit.getPositionHash();
      if (replacedTile.getDetails().positionHash().orElse(positionHash) != positionHash) {
        candidates.stream()
            .filter(tile -> !isOtherLevel(coordinates.compareWith(tile, List.of()).relation()))
            .forEach(newlyCoincidentTiles::add);
      }
      if (coordinates.needsComputedHashes(replacedTile)
          && findComputedHash(replacedTile).isEmpty()) {
        return;
      }
      Relation relation = compareCoordinates(replacedTile).relation();
      boolean addsCoordinates =
          relation == Relation.UNKNOWN && replacedTile.getDetails().coordinateHashes().isEmpty();
      if (relation != Relation.EQUAL && !addsCoordinates) {
        return;
      }
    }
    keptNames.addAll(getVariableNames(replacedTile));
  }

  private static boolean isOtherLevel(Relation relation) {
    return relation == Relation.DIFFERENT || relation == Relation.SELECTABLE;
  }

  /** Returns the duplicates that the commit ends, or rejects it if it may not end them. */
  List<Tile> findSupersededTiles() {
    List<Tile> duplicates =
        candidates.stream()
            .filter(tile -> getPositionHash(tile) == commit.getPositionHash())
            .filter(tile -> compareCoordinates(tile).relation() != Relation.SELECTABLE)
            .toList();
    // The other levels beside a tile of the commit's own level were kept deliberately.
    List<Tile> equalTiles =
        duplicates.stream()
            .filter(tile -> compareCoordinates(tile).relation() == Relation.EQUAL)
            .toList();
    duplicates = equalTiles.isEmpty() ? duplicates : equalTiles;
    if (duplicates.isEmpty() ? hasNearTile() : !canSupersede(duplicates)) {
      throw createConflict();
    }
    return duplicates;
  }

  private boolean hasNearTile() {
    return nearTiles.stream()
        .anyMatch(tile -> !isOtherLevel(coordinates.compareWith(tile, List.of()).relation()));
  }

  private Comparison compareCoordinates(Tile tile) {
    return coordinates.compareWith(
        tile,
        coordinates.needsComputedHashes(tile)
            ? getComputedHash(tile).getCoordinatesList()
            : List.of());
  }

  private boolean canSupersede(List<Tile> duplicates) {
    Tile duplicate = duplicates.getFirst();
    return variableNames.containsAll(getVariableNames(duplicate))
        && compareCoordinates(duplicate).relation() == Relation.EQUAL
        && duplicates.size() == 1
        && !replacesLiveTile
        && commit.getReplace()
        && duplicate.getVersion() <= commit.getMaxSupersededVersion();
  }

  private long getPositionHash(Tile tile) {
    return tile.getDetails()
        .positionHash()
        .orElseGet(() -> getComputedHash(tile).getPositionHash());
  }

  private Optional<ComputedPositionHash> findComputedHash(Tile tile) {
    return commit.getComputedHashesList().stream()
        .filter(computed -> computed.getBlobId() == tile.getBlobId())
        .findFirst();
  }

  private ComputedPositionHash getComputedHash(Tile tile) {
    return findComputedHash(tile).orElseThrow(this::createConflict);
  }

  private KelvinException createConflict() {
    return Rejections.create(
        ErrorCode.CONFLICT, "tile %s may be a duplicate", Json.describe(commit.getTileId()));
  }

  /**
   * Files of different quantities can share a height or a land mask. So if each tile has a variable
   * of its own, an auxiliary one does not count, nor one with a single value throughout the
   * dataset.
   */
  private Optional<String> findCommonVariable(Tile tile) {
    Set<String> names = getVariableNames(tile);
    boolean hasOtherQuantities =
        !names.containsAll(variableNames) && !variableNames.containsAll(names);
    boolean hasOtherMeasurement =
        hasOtherQuantities
            && variableNames.stream()
                .anyMatch(name -> !names.contains(name) && !auxiliaryNames.contains(name));
    Set<String> exemptNames = newlyCoincidentTiles.contains(tile) ? Set.of() : keptNames;
    return commit.getVariablesList().stream()
        .filter(info -> names.contains(info.getName()) && !exemptNames.contains(info.getName()))
        .filter(info -> !(hasOtherMeasurement && auxiliaryNames.contains(info.getName())))
        .filter(info -> !(hasOtherQuantities && tile.getSummary().isConstantWith(info)))
        .map(VariableInfo::getName)
        .findFirst();
  }

  private static NavigableSet<String> getVariableNames(Tile tile) {
    return removeCoordinates(tile.getSummary().getVariableNames(tile.getDetails()));
  }

  private static NavigableSet<String> removeCoordinates(List<String> names) {
    NavigableSet<String> remaining = new TreeSet<>(names);
    remaining.remove(Expression.LATITUDE);
    remaining.remove(Expression.LONGITUDE);
    remaining.remove(CoarseCoordinates.LAT_NAME);
    remaining.remove(CoarseCoordinates.LON_NAME);
    return remaining;
  }
}

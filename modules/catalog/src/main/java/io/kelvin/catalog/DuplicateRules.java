package io.kelvin.catalog;

import io.kelvin.catalog.CoordinateComparator.Comparison;
import io.kelvin.catalog.CoordinateComparator.Relation;
import io.kelvin.core.Bounds;
import io.kelvin.core.CoarseCoordinates;
import io.kelvin.core.DuplicateTile;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Expression;
import io.kelvin.core.Json;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.ComputedPositionHash;
import io.kelvin.protocol.proto.VariableInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rules for the duplicates of one commit: live tiles with another tile id that have its
 * positions and times, and a variable in common with it, and that are not at another level or the
 * like. A tile with nearly its positions and times is a conflict too, but is never superseded.
 */
final class DuplicateRules {
  private static final String EXPLICIT_REPLACEMENT =
      "delete it first or pass its id with --tile-id and --replace";

  private final TileTable tiles;
  private final CommitTile commit;
  private final @Nullable Bounds bounds;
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

  /** The replaced tile, if its level must be read before its duplicates count as kept. */
  private @Nullable Tile unhashedReplacedTile;

  /** The tiles without a position hash that count as kept beside a replaced tile without one. */
  private final List<Tile> keptUnhashedTiles = new ArrayList<>();

  /** {@code bounds} is null if the tile has no valid reading. */
  DuplicateRules(TileTable tiles, CommitTile commit, @Nullable Bounds bounds) {
    this(tiles, commit, bounds, List.of());
  }

  private DuplicateRules(
      TileTable tiles, CommitTile commit, @Nullable Bounds bounds, List<Tile> unsampledNearTiles) {
    this.tiles = tiles;
    this.bounds = bounds;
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
          index.findUnhashedTiles(commit.getDataset(), commit.getReadingCount(), bounds));
      candidates.addAll(index.findByPositionHash(commit.getDataset(), commit.getPositionHash()));
      nearTiles.addAll(tiles.getSampleIndex().findNearTiles(commit, bounds));
      nearTiles.addAll(unsampledNearTiles);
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
        unhashedReplacedTile = replacedTile;
        return;
      }
      Relation relation = compareCoordinates(replacedTile).relation();
      boolean addsCoordinates =
          relation == Relation.UNKNOWN && replacedTile.getDetails().coordinateHashes().isEmpty();
      if (relation != Relation.EQUAL && !addsCoordinates) {
        return;
      }
    }
    TileDetails replaced = replacedTile.getDetails();
    if (replaced.positionHash().isEmpty()
        && !replaced.contentHash().equals(commit.getContentHash())) {
      candidates.stream()
          .filter(tile -> tile.getDetails().positionHash().isEmpty())
          .filter(tile -> findCommonVariable(tile).isPresent())
          .forEach(keptUnhashedTiles::add);
    }
    keptNames.addAll(getVariableNames(replacedTile));
  }

  private static boolean isOtherLevel(Relation relation) {
    return relation == Relation.DIFFERENT || relation == Relation.SELECTABLE;
  }

  /** See {@link Catalog#findUnhashedTiles}. */
  List<Tile> findUnhashedTiles() {
    List<Tile> found = new ArrayList<>(findUnhashedCandidates());
    if (!keptUnhashedTiles.isEmpty()) {
      found.add(getReplacedTile());
      if (findComputedHash(getReplacedTile()).isPresent()
          && getPositionHash(getReplacedTile()) != commit.getPositionHash()) {
        found.addAll(keptUnhashedTiles);
      }
    }
    Set<Long> blobIds = new TreeSet<>();
    return found.stream().filter(tile -> blobIds.add(tile.getBlobId())).toList();
  }

  private Tile getReplacedTile() {
    return Objects.requireNonNull(tiles.findLatest(commit.getDataset(), commit.getTileId()));
  }

  /** Rejects a replacement that moves to the positions of one of {@link #keptUnhashedTiles}. */
  void checkKeptUnhashedTiles() {
    for (Tile tile : keptUnhashedTiles) {
      if (getPositionHash(getReplacedTile()) != commit.getPositionHash()
          && getPositionHash(tile) == commit.getPositionHash()
          && !isOtherLevel(compareCoordinates(tile).relation())) {
        throw Rejections.create(
            ErrorCode.CONFLICT,
            "the live tile \"%s\" (version %d) has the same positions and times, unlike the replaced"
                + " tile; delete it first, or use --keep-both to count the readings of both",
            tile.getDetails().tileId(),
            tile.getVersion());
      }
    }
  }

  private List<Tile> findUnhashedCandidates() {
    List<Tile> unsampledTiles = findUnsampledTiles();
    if (candidates.isEmpty() && nearTiles.isEmpty() && unsampledTiles.isEmpty()) {
      return List.of();
    }
    Stream<Tile> unhashedTiles =
        Stream.concat(candidates.stream(), Stream.ofNullable(unhashedReplacedTile))
            .filter(
                tile ->
                    tile.getDetails().positionHash().isEmpty()
                        || coordinates.needsComputedHashes(tile));
    return Stream.concat(
            unhashedTiles.filter(tile -> !unsampledTiles.contains(tile)), unsampledTiles.stream())
        .toList();
  }

  /**
   * Returns the tiles without a sample that conflict if they are near. If any tile may be near, it
   * includes such a replaced tile, which decides whether the others were kept.
   */
  private List<Tile> findUnsampledTiles() {
    if (bounds == null || !commit.hasPositionHash() || commit.getKeepBoth()) {
      return List.of();
    }
    OptionalLong positionHash = OptionalLong.of(commit.getPositionHash());
    Predicate<Tile> isReplaced = tile -> tile.getDetails().tileId().equals(commit.getTileId());
    List<Tile> found =
        tiles.getSampleIndex().findUnsampledTiles(commit, bounds).stream()
            .filter(tile -> !tile.getDetails().positionHash().equals(positionHash))
            .filter(isReplaced.or(tile -> findCommonVariable(tile).isPresent()))
            .toList();
    return nearTiles.isEmpty() && found.stream().allMatch(isReplaced) ? List.of() : found;
  }

  /**
   * Applies the rule for nearly equal positions and times to the tiles without a sample. Returns
   * whether the commit is exempt from all of {@link #nearTiles}, since it is near such a tile that
   * it replaces.
   */
  boolean checkUnsampledTiles() {
    List<Tile> unsampledNearTiles =
        findUnsampledTiles().stream()
            .filter(tile -> getComputedHash(tile).getIsNear())
            .filter(tile -> !isOtherLevel(compareCoordinates(tile).relation()))
            .toList();
    if (unsampledNearTiles.isEmpty()) {
      return false;
    }
    new DuplicateRules(tiles, commit, bounds, unsampledNearTiles).findSupersededTiles();
    return !nearTiles.isEmpty()
        && candidates.stream().noneMatch(tile -> getPositionHash(tile) == commit.getPositionHash());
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
    if (duplicates.isEmpty()) {
      checkNearTiles();
      return duplicates;
    }
    Tile duplicate = duplicates.getFirst();
    String remedy = findRemedy(duplicate, duplicates.size());
    if (remedy != null) {
      throw new DuplicateTile(duplicate.getDetails().tileId(), duplicate.getVersion())
          .createConflict(
              "both have the variable %s; %s, use --keep-both to count the readings of both, or use another dataset"
                  .formatted(Json.describe(findCommonVariable(duplicate).orElseThrow()), remedy));
    }
    return duplicates;
  }

  private void checkNearTiles() {
    for (Tile tile : nearTiles) {
      if (!isOtherLevel(coordinates.compareWith(tile, List.of()).relation())) {
        throw Rejections.create(
            ErrorCode.CONFLICT,
            "the live tile \"%s\" (version %d) has the same shape and nearly the same positions and"
                + " times, and both have the variable %s; if this file is a revision of it, %s, or"
                + " else use --keep-both to count the readings of both",
            tile.getDetails().tileId(),
            tile.getVersion(),
            Json.describe(findCommonVariable(tile).orElseThrow()),
            EXPLICIT_REPLACEMENT);
      }
    }
  }

  private Comparison compareCoordinates(Tile tile) {
    return coordinates.compareWith(
        tile,
        coordinates.needsComputedHashes(tile)
            ? getComputedHash(tile).getCoordinatesList()
            : List.of());
  }

  /** Returns null if the commit supersedes {@code duplicate}. It never ends more than one tile. */
  private @Nullable String findRemedy(Tile duplicate, int duplicateCount) {
    NavigableSet<String> lostNames = getVariableNames(duplicate);
    lostNames.removeAll(variableNames);
    if (!lostNames.isEmpty()) {
      return "only that tile has the variable %s, so --replace does not end it: delete it first"
          .formatted(Json.describe(lostNames.first()));
    }
    Comparison comparison = compareCoordinates(duplicate);
    if (comparison.relation() != Relation.EQUAL) {
      return "%s %s, so --replace does not end that tile: if this file is a revision of it, %s"
          .formatted(
              Json.describe(comparison.name()),
              comparison.relation() == Relation.UNKNOWN
                  ? "is a coordinate that is known for only one of them"
                  : "differs, but is not a constant variable of both that a query could select by",
              EXPLICIT_REPLACEMENT);
    }
    if (duplicateCount > 1 || replacesLiveTile) {
      return "%d live tiles would end, and --replace ends only one: delete the obsolete ones first"
          .formatted(duplicateCount + (replacesLiveTile ? 1 : 0));
    }
    if (!commit.getReplace()) {
      return "use --replace to supersede that tile";
    }
    return duplicate.getVersion() > commit.getMaxSupersededVersion()
        ? "use --replace in a later ingest of this file alone (in HTTP, max_superseded_version) to supersede that tile"
        : null;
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
    return findComputedHash(tile)
        .orElseThrow(
            () ->
                Rejections.create(
                    ErrorCode.CONFLICT,
                    "the upload has not been compared with the live tile %s, which has no hash of its"
                        + " positions or coordinates; upload it again",
                    Json.describe(tile.getDetails().tileId())));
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
    remaining.removeIf(CoarseCoordinates::isColumnName);
    return remaining;
  }
}

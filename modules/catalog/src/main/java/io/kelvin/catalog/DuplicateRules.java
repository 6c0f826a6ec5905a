package io.kelvin.catalog;

import io.kelvin.catalog.CoordinateComparator.Comparison;
import io.kelvin.catalog.CoordinateComparator.Relation;
import io.kelvin.catalog.DuplicateJudge.Duplicate;
import io.kelvin.core.DuplicateTile;
import io.kelvin.core.InexactDuplicate;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.AddTile;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.TileOverlap;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What one upload does about its duplicates. It may keep those that the tile which it replaces had
 * too, and supersede one that has exactly its positions and times. Any other is a conflict.
 */
final class DuplicateRules {
  private static final String EXPLICIT_REPLACEMENT =
      "if this file is a revision of it, delete it first or pass its id with --tile-id and --replace";

  private final CommitTile commit;
  private final TileProfile upload;
  private final boolean replacesLiveTile;
  private final DuplicateJudge judge;
  private final DuplicateGroups groups;

  /** The duplicates with exactly the upload's positions and times that it would have to end. */
  private final List<Duplicate> rivals;

  /** The other duplicates, except those that were kept. */
  private final List<Duplicate> duplicates = new ArrayList<>();

  private final List<TileOverlap> overlaps = new ArrayList<>();
  private final Set<String> newGroupTileIds = new TreeSet<>();
  private long groupId;

  /** The methods require that {@code judge} then misses no comparison. */
  DuplicateRules(
      TileTable tiles,
      Dataset dataset,
      CommitTile commit,
      TileProfile upload,
      DuplicateJudge judge,
      long lastVersion,
      List<TileProfile> candidates) {
    this.commit = commit;
    this.upload = upload;
    this.judge = judge;
    groups = dataset.summary().getGroups();
    CandidateSearch search = new CandidateSearch(tiles, dataset, judge);
    Tile liveTile = tiles.findLive(commit.getDataset(), commit.getTileId());
    replacesLiveTile = liveTile != null;
    TileProfile replaced =
        liveTile == null || liveTile.getBounds() == null
            ? null
            : TileProfile.ofTile(tiles, liveTile);
    if (replaced != null) {
      groupId = groups.getGroupId(commit.getTileId());
      search.findEqual(replaced, lastVersion).forEach(tile -> joinGroup(replaced, tile));
    }
    for (TileProfile tile : candidates) {
      if (replaced == null || !isInGroup(tile) || !keepsDistinctions(replaced, tile)) {
        judge
            .findDuplicate(upload, tile)
            .filter(duplicate -> replaced == null || !wasKept(replaced, duplicate))
            .ifPresent(duplicates::add);
        long sharedCount = judge.countSharedReadings(upload, tile);
        if (sharedCount > 0) {
          overlaps.add(
              TileOverlap.newBuilder()
                  .setTileId(tile.getTileId())
                  .setReadingCount(sharedCount)
                  .build());
        }
      }
    }
    rivals = findRivals();
    duplicates.removeIf(found -> found.match() == DuplicateMatch.SAME_POSITIONS);
    if (replaced == null && rivals.size() == 1) {
      duplicates.removeIf(found -> wasKept(rivals.getFirst().tile(), found));
    }
  }

  /** Returns the tiles that stay live, and have some of the upload's valid readings too. */
  List<TileOverlap> getOverlaps() {
    return overlaps;
  }

  /** Adds the superseded tile and the group to {@code outcome}, or fails with CONFLICT. */
  void addOutcome(AddTile.Builder outcome) {
    if (!newGroupTileIds.isEmpty()) {
      outcome
          .setGroupId(groupId)
          .addGroupTileIds(commit.getTileId())
          .addAllGroupTileIds(newGroupTileIds);
    }
    if (!rivals.isEmpty()) {
      outcome.addEndedBlobIds(chooseSupersededTile().getBlobId());
    }
    for (Duplicate duplicate : duplicates) {
      if (duplicate.match() != DuplicateMatch.REPEATED_READINGS) {
        throw createConflict(duplicate);
      }
    }
  }

  /**
   * Fails with CONFLICT if the upload repeats some readings of a tile. This is the last check,
   * since the remedy of another conflict, such as a replacement, can settle it too.
   */
  void checkRepeatedReadings() {
    if (!duplicates.isEmpty()) {
      throw createConflict(duplicates.getFirst());
    }
  }

  private boolean isInGroup(TileProfile tile) {
    return newGroupTileIds.contains(tile.getTileId())
        || (groupId != DuplicateGroups.NO_GROUP && groups.getGroupId(tile.getTileId()) == groupId);
  }

  /** Returns whether {@code tile} is, or now becomes, a member of the group of {@code replaced}. */
  private boolean joinGroup(TileProfile replaced, TileProfile tile) {
    if (!isInGroup(tile)
        && judge
            .findDuplicate(replaced, tile)
            .filter(duplicate -> duplicate.match().hasCoincidingReadings())
            .isPresent()) {
      newGroupTileIds.add(tile.getTileId());
      if (groupId == DuplicateGroups.NO_GROUP) {
        long otherGroupId = groups.getGroupId(tile.getTileId());
        groupId =
            otherGroupId == DuplicateGroups.NO_GROUP
                ? replaced.record().getVersion()
                : otherGroupId;
      }
    }
    return isInGroup(tile);
  }

  /** Returns whether {@code replaced} was at least as close a duplicate as the upload is. */
  private boolean wasKept(TileProfile replaced, Duplicate duplicate) {
    TileProfile tile = duplicate.tile();
    if (duplicate.match() == DuplicateMatch.REPEATED_READINGS) {
      return hadOverlap(replaced, tile) && keepsDistinctions(replaced, tile);
    }
    boolean wasDuplicate =
        (duplicate.match().hasCoincidingReadings()
                && compareLevels(tile).relation() != Relation.DIFFERENT)
            ? joinGroup(replaced, tile)
            : judge.isNear(upload, replaced)
                || judge
                    .findDuplicate(replaced, tile)
                    .filter(earlier -> earlier.match() != DuplicateMatch.UNREADABLE)
                    .filter(earlier -> earlier.match() != DuplicateMatch.REPEATED_READINGS)
                    .isPresent();
    return wasDuplicate && keepsDistinctions(replaced, tile);
  }

  /**
   * Returns whether {@code replaced} shared readings with {@code tile} to the extent that the
   * upload does. Their values do not matter, so that neighbours can be corrected in any order.
   */
  private boolean hadOverlap(TileProfile replaced, TileProfile tile) {
    boolean hasEqualPositions = upload.hasEqualPositionHash(replaced);
    if (replaced.isLost()) {
      return hasEqualPositions;
    }
    Optional<DuplicateMatch> earlierMatch =
        judge.findDuplicate(replaced, tile).map(Duplicate::match);
    long minSharedCount = hasEqualPositions ? 1 : judge.countSharedReadings(upload, tile);
    return earlierMatch.filter(DuplicateMatch::hasCoincidingReadings).isPresent()
        || judge.countSharedReadings(replaced, tile) >= minSharedCount;
  }

  /** Returns whether the upload keeps all that told {@code replaced} and {@code tile} apart. */
  private boolean keepsDistinctions(TileProfile replaced, TileProfile tile) {
    Relation earlierLevel = judge.getLevels().compareLevels(replaced, tile).relation();
    // The level of a tile that states no coordinates can be any of its variables.
    boolean statesCoordinates = !replaced.coordinateHashes().isEmpty();
    return replaced.variableNames().containsAll(judge.listCommonVariables(upload, tile))
        && upload.variableNames().containsAll(replaced.variableNames())
        && (earlierLevel.compareTo(compareLevels(tile).relation()) <= 0
            || (earlierLevel == Relation.UNKNOWN && !statesCoordinates));
  }

  private Comparison compareLevels(TileProfile tile) {
    return judge.getLevels().compareLevels(upload, tile);
  }

  /** The other levels beside a tile of the upload's own level were kept deliberately. */
  private List<Duplicate> findRivals() {
    List<Duplicate> equalTiles =
        duplicates.stream()
            .filter(found -> found.match() == DuplicateMatch.SAME_POSITIONS)
            .toList();
    List<Duplicate> sameLevelTiles =
        equalTiles.stream()
            .filter(found -> compareLevels(found.tile()).relation() == Relation.EQUAL)
            .toList();
    return sameLevelTiles.isEmpty() ? equalTiles : sameLevelTiles;
  }

  private TileProfile chooseSupersededTile() {
    TileProfile tile = rivals.getFirst().tile();
    String remedy = findRemedy(rivals.getFirst(), rivals.size());
    if (remedy != null) {
      throw new DuplicateTile(tile.getTileId(), tile.record().getVersion())
          .createConflict(
              "both have the variable %s; %s, use --keep-both to count the readings of both, or use another dataset"
                  .formatted(describeCommonVariable(tile), remedy));
    }
    return tile;
  }

  /** Returns null if the upload supersedes {@code duplicate}. It never ends more than one tile. */
  private @Nullable String findRemedy(Duplicate duplicate, int duplicateCount) {
    TileProfile tile = duplicate.tile();
    Optional<String> lostName =
        tile.variableNames().stream()
            .filter(name -> !upload.variableNames().contains(name))
            .findFirst();
    if (lostName.isPresent()) {
      return "only that tile has the variable %s, so --replace does not end it: delete it first"
          .formatted(Json.describe(lostName.get()));
    }
    Comparison level = compareLevels(tile);
    if (level.relation() != Relation.EQUAL) {
      return "%s %s, so --replace does not end that tile: %s"
          .formatted(
              Json.describe(level.name()),
              level.relation() == Relation.UNKNOWN
                  ? "is a coordinate that is known for only one of them"
                  : "differs, but is not a constant variable of both that a query could select by",
              EXPLICIT_REPLACEMENT);
    }
    if (!duplicate.isCovered()) {
      return "half or more of its valid readings are missing in this file, so --replace does not end that tile: "
          + EXPLICIT_REPLACEMENT;
    }
    if (duplicateCount > 1 || replacesLiveTile) {
      return "%d live tiles would end, and --replace ends only one: delete the obsolete ones first"
          .formatted(duplicateCount + (replacesLiveTile ? 1 : 0));
    }
    if (!commit.getReplace()) {
      return "use --replace to supersede that tile";
    }
    return tile.record().getVersion() > commit.getMaxSupersededVersion()
        ? "use --replace in a later ingest of this file alone (in HTTP, max_superseded_version) to supersede that tile"
        : null;
  }

  private KelvinException createConflict(Duplicate duplicate) {
    TileProfile tile = duplicate.tile();
    String remedy =
        switch (duplicate.match()) {
          case UNREADABLE -> "restore or delete it";
          case REPEATED_STEPS, REPEATED_READINGS -> describeRemoval(tile);
          default -> EXPLICIT_REPLACEMENT;
        };
    boolean hasExtent =
        switch (duplicate.match()) {
          case UNREADABLE, REPEATED_READINGS -> false;
          default -> upload.bounds().contains(tile.bounds());
        };
    // A client replaces a covered tile of a member's name, so the conditions of findRemedy apply.
    boolean isCovered =
        hasExtent
            && duplicate.isCovered()
            && upload.variableNames().containsAll(tile.variableNames())
            && compareLevels(tile).relation() == Relation.EQUAL;
    return new InexactDuplicate(tile.getTileId(), isCovered)
        .createConflict(
            tile.record().getVersion(),
            "%s, and both have the variable %s; %s, or else use --keep-both to count the readings of both"
                .formatted(
                    duplicate.match().getDescription(), describeCommonVariable(tile), remedy));
  }

  private String describeRemoval(TileProfile tile) {
    long readingCount = judge.countSharedReadings(upload, tile);
    return "remove the %d %s that both have %s from this file"
        .formatted(
            readingCount,
            readingCount == 1 ? "reading" : "readings",
            RepeatedReadings.describeCommonTimes(upload.bounds(), tile.bounds()));
  }

  private String describeCommonVariable(TileProfile tile) {
    return Json.describe(judge.listCommonMeasurements(upload, tile).getFirst());
  }
}

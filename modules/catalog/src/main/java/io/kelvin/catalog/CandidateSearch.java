package io.kelvin.catalog;

import io.kelvin.catalog.Dataset.NumberedBlock;
import io.kelvin.core.Bounds;
import io.kelvin.core.ReadingSketch.Relation;
import io.kelvin.protocol.proto.CommitTile;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Finds the live tiles of a dataset that may be duplicates of a tile, in order of version. The
 * limits bound the tiles that are compared without a screening; {@link ScreenedSearch} adds the
 * rest.
 */
record CandidateSearch(TileTable tiles, Dataset dataset, DuplicateJudge judge) {
  /**
   * Once this many tiles that merely overlap are read, those that {@link #isExcludable} are not.
   * Otherwise n files of one region and day would need n * n / 2 comparisons.
   */
  static final int MAX_OVERLAPPING_COUNT = 32;

  /**
   * Of the tiles that a coordinate tells from an upload, as another forecast or over most of its
   * bounds, and that are no subset or superset of it, only this many are read. Otherwise each
   * forecast would be compared with all its earlier runs.
   */
  private static final int MAX_SHIFTED_COUNT = 4;

  /** Bounds the records, excludable and other, that one search decodes on the event loop. */
  private static final int MAX_DECODED_COUNT = 1024;

  private record RankedTile(
      boolean isMajorOverlap, double similarity, Relation relation, Tile tile) {
    boolean isExcludable() {
      return CandidateSearch.isExcludable(isMajorOverlap, relation);
    }
  }

  private static final Comparator<RankedTile> SIMILARITY_ORDER =
      Comparator.comparing(RankedTile::isMajorOverlap)
          .thenComparingDouble(RankedTile::similarity)
          .thenComparingLong(ranked -> ranked.tile().getVersion());

  private static final Comparator<RankedTile> LIKELIHOOD_ORDER =
      Comparator.comparing(RankedTile::relation).thenComparing(SIMILARITY_ORDER);

  /**
   * A sketch misses a common edge, which is likely and cheap to find where the bounds just touch.
   */
  static boolean isExcludable(boolean isMajorOverlap, Relation relation) {
    return isMajorOverlap && relation == Relation.DISJOINT;
  }

  /** Returns only tiles up to {@code lastVersion}. */
  List<TileProfile> findForUpload(TileProfile upload, CommitTile commit, long lastVersion) {
    LevelFilter filter = createFilter(upload);
    IntPredicate isEligible =
        handle -> filter.includesHandle(handle) && tiles.getVersion(handle) <= lastVersion;
    List<Tile> found =
        new RunSearch(tiles, judge, upload)
            .findTiles(
                isIncluded -> findIndexed(upload, commit, isEligible.and(isIncluded)),
                MAX_OVERLAPPING_COUNT);
    return selectAndScreen(upload, found, lastVersion + 1, filter);
  }

  /** Returns only tiles with a lower version than {@code tile}. */
  List<TileProfile> findEarlier(TileProfile tile) {
    long version = tile.record().getVersion();
    LevelFilter filter = createFilter(tile);
    List<Tile> found = findByPositions(tile, filter::includesHandle);
    found.removeIf(other -> other.getVersion() >= version);
    return selectAndScreen(tile, found, version, filter);
  }

  private List<TileProfile> selectAndScreen(
      TileProfile tile, List<Tile> indexedTiles, long endVersion, LevelFilter filter) {
    List<Tile> intersectingTiles = new ArrayList<>();
    List<RankedTile> overlappingTiles =
        findOverlapping(tile, endVersion, filter, intersectingTiles::add);
    return new ScreenedSearch(tiles, judge, tile)
        .completeSelection(
            selectCandidates(tile, indexedTiles, overlappingTiles), intersectingTiles);
  }

  /** Returns the tiles up to {@code lastVersion} that may have the positions of {@code tile}. */
  List<TileProfile> findEqual(TileProfile tile, long lastVersion) {
    List<Tile> found = findByPositions(tile, createFilter(tile)::includesHandle);
    found.removeIf(other -> other.getVersion() > lastVersion);
    return selectCandidates(tile, found, List.of());
  }

  /**
   * Returns the similarity that a further excludable tile needs to be among those that are read for
   * {@code upload}. It counts only excludable tiles up to {@code lastVersion}, and decodes none.
   */
  double findMinSimilarity(TileProfile upload, long lastVersion) {
    return findOverlapping(upload, lastVersion + 1, createFilter(upload), _ -> {}).stream()
        .filter(RankedTile::isExcludable)
        .skip(MAX_OVERLAPPING_COUNT - 1)
        .mapToDouble(RankedTile::similarity)
        .findFirst()
        .orElse(0);
  }

  private LevelFilter createFilter(TileProfile tile) {
    return new LevelFilter(tiles, judge.getLevels().mapLevelHashes(tile));
  }

  private List<Tile> findIndexed(TileProfile upload, CommitTile commit, IntPredicate isIncluded) {
    List<Tile> found = findByPositions(upload, isIncluded);
    found.addAll(tiles.getSampleIndex().findNearTiles(commit, upload.bounds(), isIncluded));
    found.addAll(tiles.getSampleIndex().findUnsampledTiles(commit, upload.bounds(), isIncluded));
    return found;
  }

  private List<Tile> findByPositions(TileProfile tile, IntPredicate isIncluded) {
    PositionIndex index = tiles.getPositionIndex();
    String name = dataset.summary().getName();
    List<Tile> found =
        new ArrayList<>(
            index.findUnhashedTiles(
                name, tile.record().getReadingCount(), tile.bounds(), isIncluded));
    tile.positionHash()
        .ifPresent(hash -> found.addAll(index.findByPositionHash(name, hash, isIncluded)));
    return found;
  }

  /** Visits all tiles below {@code endVersion}, and returns the most similar, in that order. */
  private List<RankedTile> findOverlapping(
      TileProfile tile, long endVersion, LevelFilter filter, Consumer<Tile> visitor) {
    Bounds bounds = tile.getSearchBounds();
    Queue<RankedTile> excludableTiles = new PriorityQueue<>(SIMILARITY_ORDER);
    Queue<RankedTile> otherTiles = new PriorityQueue<>(LIKELIHOOD_ORDER);
    for (NumberedBlock owner : dataset.blocks().headMap(endVersion).values()) {
      owner
          .block()
          .visitLiveRows(
              bounds,
              row -> filter.includesRow(owner, row),
              (other, row) -> {
                if (owner.block().getVersion(row) < endVersion
                    && Overlap.intersects(bounds, other)) {
                  RankedTile ranked =
                      new RankedTile(
                          Overlap.isMajor(bounds, other),
                          Overlap.computeSimilarity(bounds, other),
                          tiles
                              .getSketches()
                              .compareTiles(tile.getBlobId(), owner.block().getBlobId(row)),
                          new Tile(owner, row));
                  visitor.accept(ranked.tile());
                  Queue<RankedTile> queue = ranked.isExcludable() ? excludableTiles : otherTiles;
                  queue.add(ranked);
                  if (queue.size() > MAX_DECODED_COUNT) {
                    queue.remove();
                  }
                }
              });
    }
    return Stream.concat(excludableTiles.stream(), otherTiles.stream())
        .sorted(SIMILARITY_ORDER.reversed())
        .toList();
  }

  private List<TileProfile> selectCandidates(
      TileProfile tile, List<Tile> indexedTiles, List<RankedTile> overlappingTiles) {
    Map<Long, TileProfile> candidatesByVersion = new TreeMap<>();
    for (Tile other : indexedTiles) {
      findCandidate(tile, other, candidatesByVersion)
          .ifPresent(profile -> candidatesByVersion.put(other.getVersion(), profile));
    }
    // Likewise, only the newest of the tiles that a coordinate tells from this one are read.
    List<Long> selectableVersions =
        candidatesByVersion.values().stream()
            .filter(other -> judge.areSelectable(tile, other))
            .map(other -> other.record().getVersion())
            .toList();
    selectableVersions.reversed().stream()
        .skip(MAX_OVERLAPPING_COUNT)
        .forEach(candidatesByVersion::remove);
    int maxCount = candidatesByVersion.size() + MAX_OVERLAPPING_COUNT;
    List<TileProfile> shiftedTiles = new ArrayList<>();
    LevelFilter sameRun = new LevelFilter(tiles, judge.getLevels().mapRunHashes(tile));
    for (RankedTile ranked : overlappingTiles) {
      Tile other = ranked.tile();
      // This implies isShiftedRun, and needs no profile.
      if (shiftedTiles.size() >= MAX_SHIFTED_COUNT
          && !sameRun.includesRow(other.owner(), other.row())
          && Overlap.isMajor(tile.bounds(), Objects.requireNonNull(other.getBounds()))
          && other.getDetails().readingCount() == tile.record().getReadingCount()) {
        continue;
      }
      if (candidatesByVersion.size() < maxCount || !ranked.isExcludable()) {
        findCandidate(tile, other, candidatesByVersion)
            .ifPresent(
                profile -> {
                  if (isShiftedRun(tile, profile)) {
                    shiftedTiles.add(profile);
                  } else {
                    candidatesByVersion.put(other.getVersion(), profile);
                  }
                });
      }
    }
    shiftedTiles.stream()
        .limit(MAX_SHIFTED_COUNT)
        .forEach(profile -> candidatesByVersion.put(profile.record().getVersion(), profile));
    return List.copyOf(candidatesByVersion.values());
  }

  private boolean isShiftedRun(TileProfile tile, TileProfile other) {
    return (!tile.mayCoincide(other)
            || tile.record().getReadingCount() == other.record().getReadingCount())
        && (tile.isOtherForecast(other) || Overlap.isMajor(tile.bounds(), other.bounds()))
        && judge.areSelectable(tile, other);
  }

  /** Returns the profile of {@code other}, unless it is in {@code candidates} or no duplicate. */
  private Optional<TileProfile> findCandidate(
      TileProfile tile, Tile other, Map<Long, TileProfile> candidates) {
    return candidates.containsKey(other.getVersion())
        ? Optional.empty()
        : Optional.of(TileProfile.ofTile(tiles, other))
            .filter(profile -> !profile.getTileId().equals(tile.getTileId()))
            .filter(profile -> judge.mayBeDuplicates(tile, profile));
  }
}

package io.kelvin.catalog;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares an upload with its {@link PendingUpload predecessors}. A pending one will never be
 * compared with this upload, so the upload can commit first only if the two have nothing in common.
 */
final class PredecessorCheck {
  private final List<TileProfile> committedTiles = new ArrayList<>();
  private @Nullable PendingUpload awaitedUpload;

  /** The getters require that {@code judge} then misses no comparison. */
  PredecessorCheck(
      TileTable tiles,
      Dataset dataset,
      DuplicateJudge judge,
      TileProfile upload,
      PendingUpload pending) {
    CandidateScreen screen = judge.getScreen();
    int costlyPairCount = 0;
    Set<Long> excludedBlobIds =
        findExcludedBlobIds(new CandidateSearch(tiles, dataset, judge), upload, pending);
    for (PendingUpload predecessor : pending.getPredecessors().reversed()) {
      TileProfile profile = Objects.requireNonNull(predecessor.getProfile());
      Tile tile = tiles.findByBlobId(profile.getBlobId());
      boolean isGone = tile == null ? predecessor.hasEnded() : !tile.isLive();
      boolean wasSearched = tile != null && tile.getVersion() <= pending.getLastVersion();
      if (isGone || wasSearched || !judge.mayBeDuplicates(upload, profile)) {
        continue;
      }
      boolean exceedsLimit =
          excludedBlobIds.contains(profile.getBlobId())
              || (judge.isCheaperToScreen(upload, profile)
                  && ++costlyPairCount > screen.getMaxUnscreenedRunCount());
      boolean isScreened =
          exceedsLimit
              ? !judge.mayBeSameGranule(upload, profile)
              : screen.isActive() && judge.isScreenable(upload, profile);
      if (isScreened
          && (tile == null || !tiles.isLost(tile))
          && !(screen.isEnabled()
              && screen.screenTile(judge.chooseTest(upload, profile), profile))) {
        continue;
      }
      if (tile == null) {
        boolean isRelated =
            judge.findDuplicate(upload, profile).isPresent()
                || judge.countSharedReadings(upload, profile) > 0;
        if (isRelated && awaitedUpload == null) {
          awaitedUpload = predecessor;
        }
      } else {
        committedTiles.add(TileProfile.ofTile(tiles, tile));
      }
    }
    committedTiles.sort(Comparator.comparingLong(tile -> tile.record().getVersion()));
  }

  /** Returns the excludable predecessors that would not be read if they were live tiles. */
  private static Set<Long> findExcludedBlobIds(
      CandidateSearch search, TileProfile upload, PendingUpload pending) {
    ToDoubleFunction<TileProfile> similarity =
        other -> Overlap.computeSimilarity(upload.bounds(), other.bounds());
    SketchCache sketches = search.tiles().getSketches();
    List<TileProfile> excludableTiles =
        pending.getPredecessors().reversed().stream()
            .map(predecessor -> Objects.requireNonNull(predecessor.getProfile()))
            .filter(
                other ->
                    CandidateSearch.isExcludable(
                        Overlap.isMajor(upload.bounds(), other.bounds()),
                        sketches.compareTiles(upload.getBlobId(), other.getBlobId())))
            .filter(other -> search.judge().mayBeDuplicates(upload, other))
            // The search finds such live tiles by an index, however many others overlap.
            .filter(other -> !upload.hasNearSample(other) && !upload.mayBeNearUnsampled(other))
            .sorted(Comparator.comparingDouble(similarity).reversed())
            .toList();
    if (excludableTiles.isEmpty()) {
      return Set.of();
    }
    double minSimilarity = search.findMinSimilarity(upload, pending.getLastVersion());
    return IntStream.range(0, excludableTiles.size())
        .filter(
            rank ->
                rank >= CandidateSearch.MAX_OVERLAPPING_COUNT
                    || similarity.applyAsDouble(excludableTiles.get(rank)) < minSimilarity)
        .mapToObj(rank -> excludableTiles.get(rank).getBlobId())
        .collect(Collectors.toSet());
  }

  /** Returns the predecessors that have become live tiles, in order of version. */
  List<TileProfile> getCommittedTiles() {
    return committedTiles;
  }

  /** Returns the last pending predecessor that is a duplicate of the upload, or shares readings. */
  @Nullable PendingUpload getAwaitedUpload() {
    return awaitedUpload;
  }
}

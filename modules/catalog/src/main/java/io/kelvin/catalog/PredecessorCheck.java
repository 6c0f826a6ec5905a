package io.kelvin.catalog;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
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
      TileTable tiles, DuplicateJudge judge, TileProfile upload, PendingUpload pending) {
    int parallelRunCount = 0;
    for (PendingUpload predecessor : pending.getPredecessors().reversed()) {
      TileProfile profile = Objects.requireNonNull(predecessor.getProfile());
      Tile tile = tiles.findByBlobId(profile.getBlobId());
      boolean isGone = tile == null ? predecessor.hasEnded() : !tile.isLive();
      if (isGone
          || !judge.mayBeDuplicates(upload, profile)
          || (judge.areParallelRuns(upload, profile)
              && ++parallelRunCount > CandidateSearch.MAX_OVERLAPPING_COUNT)) {
        continue;
      }
      if (tile == null) {
        boolean isRelated =
            judge.findDuplicate(upload, profile).isPresent()
                || judge.countSharedReadings(upload, profile) > 0;
        if (isRelated && awaitedUpload == null) {
          awaitedUpload = predecessor;
        }
      } else if (tile.getVersion() > pending.getLastVersion()) {
        committedTiles.add(TileProfile.ofTile(tiles, tile));
      }
    }
    committedTiles.sort(Comparator.comparingLong(tile -> tile.record().getVersion()));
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

package io.kelvin.catalog;

import io.kelvin.core.Bounds;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.UploadMetadata;
import java.util.List;
import java.util.OptionalLong;

/**
 * Applies the rule for nearly equal positions to the live tiles with another order of rows or
 * columns. The position hash ignores the order, but rounding to float32 can change it.
 */
final class ReorderedCopies {
  private ReorderedCopies() {}

  /** See {@link Catalog#checkReorderedCopies}. */
  static void checkCommit(TileTable tiles, CommitTile commit, List<UploadMetadata> samples) {
    Bounds bounds =
        commit.getSectionsList().stream()
            .map(DatasetSummary::getBounds)
            .reduce(Bounds::union)
            .orElse(null);
    if (bounds == null) {
      return;
    }
    for (UploadMetadata sample : samples) {
      CommitTile reordered =
          commit.toBuilder()
              .setMetadata(
                  commit.getMetadata().toBuilder()
                      .clearSampleDegrees()
                      .addAllSampleDegrees(sample.getSampleDegreesList())
                      .setLayoutHash(sample.getLayoutHash())
                      .setToleranceDegrees(sample.getToleranceDegrees()))
              .build();
      if (tiles.getSampleIndex().findNearTiles(reordered, bounds).stream()
          .anyMatch(tile -> hasOtherIdAndHash(tile.getDetails(), commit))) {
        new DuplicateRules(tiles, reordered, bounds).findSupersededTiles();
      }
    }
  }

  private static boolean hasOtherIdAndHash(TileDetails tile, CommitTile commit) {
    return !tile.tileId().equals(commit.getTileId())
        && !tile.positionHash().equals(OptionalLong.of(commit.getPositionHash()));
  }
}

package io.kelvin.catalog;

import io.kelvin.core.Bounds;
import io.kelvin.core.PositionSample;
import io.kelvin.protocol.PackedBox;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Indexes the live tiles that have a valid reading by position hash or, without one, by {@link
 * Extent}.
 */
final class PositionIndex extends LiveTileIndex {
  /** What the catalog knows of the positions of a tile, regardless of its chunks. */
  record Extent(long readingCount, long box, long minTimeMillis, long maxTimeMillis) {
    static Extent of(long readingCount, Bounds bounds) {
      long start = bounds.minTimeMillis();
      long end = bounds.maxTimeMillis();
      Bounds box =
          PositionSample.spansHemisphere(bounds)
              ? new Bounds(-180, bounds.south(), 180, bounds.north(), start, end)
              : bounds;
      return new Extent(readingCount, PackedBox.pack(box), start, end);
    }

    long getKey() {
      return ((readingCount * 31 + box) * 31 + minTimeMillis) * 31 + maxTimeMillis;
    }
  }

  PositionIndex(IntFunction<Tile> getTile) {
    super(getTile);
  }

  List<Tile> findByPositionHash(String dataset, long positionHash, IntPredicate isIncluded) {
    return findTiles(
        dataset,
        positionHash,
        isIncluded,
        tile -> tile.getDetails().positionHash().equals(OptionalLong.of(positionHash)));
  }

  /** Returns the tiles without a position hash that have this reading count and these bounds. */
  List<Tile> findUnhashedTiles(
      String dataset, long readingCount, Bounds bounds, IntPredicate isIncluded) {
    Extent extent = Extent.of(readingCount, bounds);
    return findTiles(
        dataset,
        extent.getKey(),
        isIncluded,
        tile ->
            tile.getDetails().positionHash().isEmpty()
                && extent.equals(getExtent(tile, tile.getDetails())));
  }

  private static @Nullable Extent getExtent(Tile tile, TileDetails details) {
    Bounds bounds = tile.getBlock().getBounds(tile.row());
    return bounds == null ? null : Extent.of(details.readingCount(), bounds);
  }

  @Override
  OptionalLong computeKey(Tile tile) {
    TileDetails details = tile.getDetails();
    Extent extent = getExtent(tile, details);
    return extent == null
        ? OptionalLong.empty()
        : OptionalLong.of(details.positionHash().orElseGet(extent::getKey));
  }
}

package io.kelvin.catalog;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * Indexes live tiles by their dataset and a key. Results are in order of version, so they do not
 * depend on how the index was built.
 */
abstract class LiveTileIndex {
  private final HandleIndex index = new HandleIndex();
  private final IntFunction<Tile> getTile;

  LiveTileIndex(IntFunction<Tile> getTile) {
    this.getTile = getTile;
  }

  void addTile(Tile tile) {
    hashTile(tile).ifPresent(hash -> index.add(hash, tile.getHandle()));
  }

  void removeTile(Tile tile) {
    hashTile(tile).ifPresent(hash -> index.remove(hash, tile.getHandle()));
  }

  /** Records that repacking a block has moved {@code tile} from {@code oldHandle}. */
  void moveTile(int oldHandle, Tile tile) {
    OptionalInt hash = hashTile(tile);
    if (hash.isPresent() && index.remove(hash.getAsInt(), oldHandle)) {
      index.add(hash.getAsInt(), tile.getHandle());
    }
  }

  /** Returns nothing for a tile that is not indexed. */
  abstract OptionalLong computeKey(Tile tile);

  /** {@code isIncluded} tests a handle before its tile is decoded. */
  List<Tile> findTiles(String dataset, long key, IntPredicate isIncluded, Predicate<Tile> hasKey) {
    List<Tile> tiles = new ArrayList<>();
    // No handle is accepted, so the search visits all that have the hash.
    index.find(
        hashKey(dataset, key),
        handle -> {
          if (isIncluded.test(handle)) {
            tiles.add(getTile.apply(handle));
          }
          return false;
        });
    tiles.removeIf(tile -> !tile.getSummary().getName().equals(dataset) || !hasKey.test(tile));
    tiles.sort(Comparator.comparingLong(Tile::getVersion));
    return tiles;
  }

  private OptionalInt hashTile(Tile tile) {
    OptionalLong key = computeKey(tile);
    return key.isEmpty()
        ? OptionalInt.empty()
        : OptionalInt.of(hashKey(tile.getSummary().getName(), key.getAsLong()));
  }

  private static int hashKey(String dataset, long key) {
    return Hashes.hashBlobId(key + dataset.hashCode());
  }
}

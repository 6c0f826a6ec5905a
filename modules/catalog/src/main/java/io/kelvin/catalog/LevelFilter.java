package io.kelvin.catalog;

import io.kelvin.catalog.Dataset.NumberedBlock;
import io.kelvin.core.CoordinateHashes;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Excludes the tiles of other levels, ensemble members and bands from a search, without decoding
 * their records. It compares 16-bit tags of the levels' hashes, which each block caches, so it can
 * include a tile of another level, but never excludes one of the same.
 */
final class LevelFilter {
  /** One decision has two filters, which must not evict each other's tags. */
  private static final int MAX_NAME_COUNT = RowBlock.MAX_TAG_COLUMN_COUNT / 2;

  private static final char UNREAD_TAG = 0;

  /** The tile does not state the level as a variable with a known hash. */
  private static final char ABSENT_TAG = 1;

  private final TileTable tiles;
  private final String[] names;
  private final char[] expectedTags;

  /** The tags of {@link #currentOwner}, for each of {@link #names}. */
  private final char[][] tagColumns;

  private @Nullable NumberedBlock currentOwner;

  /** Takes the result of {@link LevelComparator#mapLevelHashes} or of mapRunHashes. */
  LevelFilter(TileTable tiles, Map<String, Long> hashesByName) {
    this.tiles = tiles;
    names = hashesByName.keySet().stream().limit(MAX_NAME_COUNT).toArray(String[]::new);
    expectedTags = new char[names.length];
    for (int index = 0; index < names.length; index++) {
      expectedTags[index] =
          toTag(hashesByName.getOrDefault(names[index], CoordinateHashes.UNKNOWN));
    }
    tagColumns = new char[names.length][];
  }

  boolean includesHandle(int handle) {
    return includesRow(tiles.getOwner(handle), handle & (RowBlock.CAPACITY - 1));
  }

  boolean includesRow(NumberedBlock owner, int row) {
    if (currentOwner == null || currentOwner.number() != owner.number()) {
      currentOwner = owner;
      for (int index = 0; index < names.length; index++) {
        tagColumns[index] = owner.block().getTagColumn(names[index]);
      }
    }
    for (int index = 0; index < names.length; index++) {
      char[] tags = tagColumns[index];
      if (tags[row] == UNREAD_TAG) {
        tags[row] = readTag(new Tile(owner, row), names[index]);
      }
      if (tags[row] != expectedTags[index] && tags[row] != ABSENT_TAG) {
        return false;
      }
    }
    return true;
  }

  private static char readTag(Tile tile, String name) {
    TileDetails details = tile.getDetails();
    TileSchema schema = tile.getSummary().getSchema(details);
    int index = schema.coordinateNames().lastIndexOf(name);
    return index < 0 || !schema.variableNames().contains(name)
        ? ABSENT_TAG
        : toTag(details.coordinateHashes().get(index));
  }

  private static char toTag(long hash) {
    return hash == CoordinateHashes.UNKNOWN
        ? ABSENT_TAG
        : (char) Math.max(ABSENT_TAG + 1, hash & Character.MAX_VALUE);
  }
}

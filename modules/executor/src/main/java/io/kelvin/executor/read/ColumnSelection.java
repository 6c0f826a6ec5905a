package io.kelvin.executor.read;

import io.kelvin.core.BucketFilter;
import io.kelvin.format.TileIndex;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** An immutable set of column chunks of tiles. */
public final class ColumnSelection {
  public static final ColumnSelection EMPTY = new ColumnSelection(List.of());

  /**
   * The selected column chunks of one tile.
   *
   * @param entries their positions in file order
   * @param filters by position, the buckets of those that are not needed whole
   * @param parts the selections that this is the union of, if any
   */
  record Tile(
      long blobId,
      TileIndex index,
      BitSet entries,
      Map<Integer, BucketFilter> filters,
      List<Tile> parts) {
    /**
     * Returns how many tasks need all of a selected column chunk. Some of its buckets are not worth
     * caching it for.
     */
    int countWholeReads(int entry) {
      int count = parts.isEmpty() && getFilter(entry).isAll() ? 1 : 0;
      for (Tile part : parts) {
        count += part.entries.get(entry) ? part.countWholeReads(entry) : 0;
      }
      return count;
    }

    BucketFilter getFilter(int entry) {
      return filters.getOrDefault(entry, BucketFilter.ALL);
    }

    private void addEntry(int entry, BucketFilter filter) {
      BucketFilter union = entries.get(entry) ? filter.unite(getFilter(entry)) : filter;
      entries.set(entry);
      if (union.isAll()) {
        filters.remove(entry);
      } else {
        filters.put(entry, union);
      }
    }

    /** Returns the selected bytes from {@code firstEntry} to before {@code endEntry}. */
    long countBytes(int firstEntry, int endEntry) {
      long byteCount = 0;
      for (int first = entries.nextSetBit(firstEntry), end;
          first >= 0 && first < endEntry;
          first = entries.nextSetBit(end)) {
        end = Math.min(entries.nextClearBit(first), endEntry);
        byteCount += index.getEntryStart(end) - index.getEntryStart(first);
      }
      return byteCount;
    }
  }

  /** Collects one selection. */
  public static final class Builder {
    private final Map<Long, Tile> tiles = new LinkedHashMap<>();

    public Builder addColumn(
        long blobId, TileIndex index, int chunk, int column, BucketFilter filter) {
      getTile(blobId, index).addEntry(index.getEntryIndex(chunk, column), filter);
      return this;
    }

    public ColumnSelection build() {
      ColumnSelection selection = new ColumnSelection(List.copyOf(tiles.values()));
      tiles.clear();
      return selection;
    }

    private Tile getTile(long blobId, TileIndex index) {
      return tiles.computeIfAbsent(
          blobId, _ -> new Tile(blobId, index, new BitSet(), new HashMap<>(), new ArrayList<>()));
    }
  }

  final List<Tile> tiles;

  private ColumnSelection(List<Tile> tiles) {
    this.tiles = tiles;
  }

  public static ColumnSelection computeUnion(Collection<ColumnSelection> selections) {
    Builder union = new Builder();
    for (ColumnSelection selection : selections) {
      for (Tile tile : selection.tiles) {
        Tile target = union.getTile(tile.blobId(), tile.index());
        target.parts().add(tile);
        BitSet entries = tile.entries();
        for (int entry = entries.nextSetBit(0); entry >= 0; entry = entries.nextSetBit(entry + 1)) {
          target.addEntry(entry, tile.getFilter(entry));
        }
      }
    }
    return union.build();
  }

  public long countBytes() {
    return tiles.stream().mapToLong(tile -> tile.countBytes(0, Integer.MAX_VALUE)).sum();
  }
}

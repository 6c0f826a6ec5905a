package io.kelvin.catalog;

import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A dataset's summary, its tiles and its segments.
 *
 * @param blocks by the version of their first row; none is empty
 */
record Dataset(
    DatasetSummary summary, NavigableMap<Long, NumberedBlock> blocks, DatasetFiles files) {
  /** A block, with the number under which {@link TileTable} indexes its rows. */
  record NumberedBlock(int number, Dataset dataset, RowBlock block) {
    int getHandle(int row) {
      return number << RowBlock.CAPACITY_LOG2 | row;
    }

    /** Returns the retained tiles above {@code afterVersion}, in order of version. */
    Stream<Tile> streamTiles(long afterVersion) {
      return IntStream.range(block.findRow(afterVersion + 1), block.getRowCount())
          .filter(row -> !block.isPurged(row))
          .mapToObj(row -> new Tile(this, row));
    }
  }

  Dataset(DatasetSummary summary) {
    this(summary, new TreeMap<>(), new DatasetFiles());
  }

  /** Returns the tile that was committed at {@code version}, if it is retained. */
  @Nullable Tile findTile(long version) {
    Map.Entry<Long, NumberedBlock> entry = blocks.floorEntry(version);
    if (entry == null) {
      return null;
    }
    RowBlock block = entry.getValue().block();
    int row = block.findRow(version);
    boolean isRetained =
        row < block.getRowCount() && block.getVersion(row) == version && !block.isPurged(row);
    return isRetained ? new Tile(entry.getValue(), row) : null;
  }

  /** Returns the retained tiles above {@code afterVersion}, in order of version. */
  Stream<Tile> streamTiles(long afterVersion) {
    return getBlocksFrom(afterVersion).stream().flatMap(owner -> owner.streamTiles(afterVersion));
  }

  /** Returns, in order, the blocks that can have a row with at least {@code version}. */
  Collection<NumberedBlock> getBlocksFrom(long version) {
    Long firstKey = blocks.floorKey(version);
    return firstKey == null ? blocks.values() : blocks.tailMap(firstKey).values();
  }
}

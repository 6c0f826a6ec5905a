package io.kelvin.catalog;

import java.util.Collection;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A dataset's summary and its tiles.
 *
 * @param blocks by the version of their first row; none is empty
 */
record Dataset(DatasetSummary summary, NavigableMap<Long, NumberedBlock> blocks) {
  /** A block, with the number under which {@link TileTable} indexes its rows. */
  record NumberedBlock(int number, Dataset dataset, RowBlock block) {
    int getHandle(int row) {
      return number << RowBlock.CAPACITY_LOG2 | row;
    }
  }

  Dataset(DatasetSummary summary) {
    this(summary, new TreeMap<>());
  }

  /** Returns, in order, the blocks that can have a row with at least {@code version}. */
  Collection<NumberedBlock> getBlocksFrom(long version) {
    Long firstKey = blocks.floorKey(version);
    return firstKey == null ? blocks.values() : blocks.tailMap(firstKey).values();
  }
}

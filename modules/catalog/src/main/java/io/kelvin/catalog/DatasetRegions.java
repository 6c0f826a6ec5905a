package io.kelvin.catalog;

import com.google.protobuf.ByteString;
import io.kelvin.protocol.RegionTree;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * Derives each dataset's {@link RegionTree} from a sample of its tiles. The trees are soft state,
 * and no result depends on them. A catalog that is read from a snapshot or backup starts without
 * any.
 */
final class DatasetRegions {
  /** Fewer regions balance the nodes badly, and more of them have more borders to merge. */
  private static final int REGIONS_PER_NODE = 2;

  private static final int MIN_REGION_COUNT = 32;
  private static final int MIN_SAMPLED_TILE_COUNT = 4096;

  /** A tree is derived again once the dataset's readings have changed by this fraction. */
  private static final double MAX_CHANGED_FRACTION = 1.0 / 16;

  private record Entry(
      int minRegionCount, long readingCount, long cumulativeReadingCount, ByteString encoding) {}

  private final Map<DatasetSummary, Entry> entries = new WeakHashMap<>();

  ByteString getEncodedTree(Dataset dataset, int computeNodeCount) {
    DatasetSummary summary = dataset.summary();
    int minRegionCount = Math.max(MIN_REGION_COUNT, REGIONS_PER_NODE * computeNodeCount);
    Entry entry = entries.get(summary);
    if (entry == null
        || entry.minRegionCount() != minRegionCount
        || (double)
                Math.max(
                    summary.getCumulativeReadingCount() - entry.cumulativeReadingCount(),
                    entry.readingCount() - summary.getReadingCount())
            > MAX_CHANGED_FRACTION * (double) entry.readingCount()) {
      entry =
          new Entry(
              minRegionCount,
              summary.getReadingCount(),
              summary.getCumulativeReadingCount(),
              sampleUnits(dataset, summary.getTileCount()).encode(minRegionCount));
      entries.put(summary, entry);
    }
    return entry.encoding();
  }

  /**
   * Samples by hash, so that a later sample, or another coordinator's, has mostly the same tiles.
   */
  private static RegionTree.Builder sampleUnits(Dataset dataset, long tileCount) {
    long hashMask = Long.highestOneBit(Math.max(1, tileCount / MIN_SAMPLED_TILE_COUNT)) - 1;
    RegionTree.Builder builder = new RegionTree.Builder();
    TileUnits units = new TileUnits();
    for (Dataset.NumberedBlock owner : dataset.blocks().values()) {
      RowBlock block = owner.block();
      for (int row = 0; row < block.getRowCount(); row++) {
        long blobId = block.getBlobId(row);
        if ((RegionTree.computeHash(blobId) & hashMask) == 0 && block.getEndVersion(row) == 0) {
          units.visitUnits(block, row, builder::addUnit, (_, _, _, _, _, _) -> {});
        }
      }
    }
    return builder;
  }
}

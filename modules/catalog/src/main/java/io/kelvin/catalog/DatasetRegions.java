package io.kelvin.catalog;

import com.google.protobuf.ByteString;
import io.kelvin.protocol.RegionTree;
import io.kelvin.protocol.proto.FileLayout;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * Derives each dataset's {@link RegionTree} from a sample of its files. The trees are soft state,
 * and no result depends on them. A catalog that is read from a snapshot or backup starts without
 * any.
 */
final class DatasetRegions {
  /** Fewer regions balance the nodes badly, and more of them have more borders to merge. */
  private static final int REGIONS_PER_NODE = 2;

  private static final int MIN_REGION_COUNT = 32;
  private static final int MIN_SAMPLED_FILE_COUNT = 4096;

  /**
   * A tree is derived again once the dataset's readings have changed, or been compacted, by this
   * fraction.
   */
  private static final double MAX_CHANGED_FRACTION = 1.0 / 16;

  private record Entry(
      int minRegionCount,
      long readingCount,
      long cumulativeReadingCount,
      long segmentReadingCount,
      ByteString encoding) {}

  private final Map<DatasetSummary, Entry> entries = new WeakHashMap<>();

  ByteString getEncodedTree(Dataset dataset, int computeNodeCount) {
    DatasetSummary summary = dataset.summary();
    int minRegionCount = Math.max(MIN_REGION_COUNT, REGIONS_PER_NODE * computeNodeCount);
    FileLayout layout = dataset.files().toRecord();
    Entry entry = entries.get(summary);
    if (entry == null
        || entry.minRegionCount() != minRegionCount
        || (double)
                Math.max(
                    summary.getCumulativeReadingCount() - entry.cumulativeReadingCount(),
                    Math.max(
                        entry.readingCount() - summary.getReadingCount(),
                        layout.getSegmentReadingCount() - entry.segmentReadingCount()))
            > MAX_CHANGED_FRACTION * (double) entry.readingCount()) {
      entry =
          new Entry(
              minRegionCount,
              summary.getReadingCount(),
              summary.getCumulativeReadingCount(),
              layout.getSegmentReadingCount(),
              sampleUnits(dataset, layout).encode(minRegionCount));
      entries.put(summary, entry);
    }
    return entry.encoding();
  }

  /**
   * Samples by hash, so that a later sample, or another coordinator's, has mostly the same files.
   */
  private static RegionTree.Builder sampleUnits(Dataset dataset, FileLayout layout) {
    RegionTree.Builder builder = new RegionTree.Builder();
    TileUnits units = new TileUnits();
    long tileInterval = getSamplingInterval(layout.getUncompactedTileCount());
    for (Dataset.NumberedBlock owner : dataset.blocks().values()) {
      for (int row = 0; owner.block().hasFiles() && row < owner.block().getRowCount(); row++) {
        if (owner.block().hasFile(row) && isSampled(owner.block().getBlobId(row), tileInterval)) {
          Tile tile = new Tile(owner, row);
          if (tile.awaitsCompaction()) {
            addUnits(builder, units, tile, tileInterval);
          }
        }
      }
    }
    long segmentInterval = getSamplingInterval(layout.getSegmentCount());
    dataset
        .files()
        .getSegments()
        .streamSegments()
        .filter(
            segment ->
                segment.getRetiredVersion() == 0 && isSampled(segment.getBlobId(), segmentInterval))
        .forEach(segment -> addUnits(builder, units, segment, segmentInterval));
    return builder;
  }

  private static long getSamplingInterval(long fileCount) {
    return Long.highestOneBit(Math.max(1, fileCount / MIN_SAMPLED_FILE_COUNT));
  }

  private static boolean isSampled(long blobId, long interval) {
    return (RegionTree.computeHash(blobId) & (interval - 1)) == 0;
  }

  private static void addUnits(
      RegionTree.Builder builder, TileUnits units, SectionedFile file, long interval) {
    units.visitUnits(
        file,
        (key, readingCount) -> builder.addUnit(key, readingCount * interval),
        (_, _, _, _, _, _) -> {});
  }
}

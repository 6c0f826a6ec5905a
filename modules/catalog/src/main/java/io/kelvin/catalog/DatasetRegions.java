package io.kelvin.catalog;

import com.google.protobuf.ByteString;
import io.kelvin.protocol.RegionTree;
import io.kelvin.protocol.proto.FileLayout;
import java.util.Map;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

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

  /** The work of decoding a sampled file's sections, in rows. */
  private static final int ROWS_PER_SAMPLE = 16;

  /** Hashing a row's blob id takes this part of the time of testing its bounds. */
  private static final int HASHES_PER_ROW = 4;

  private final Map<DatasetSummary, Entry> entries = new WeakHashMap<>();

  /** The queries that wait for a dataset's tree share its sampler. */
  private final Map<DatasetSummary, Sampler> samplers = new WeakHashMap<>();

  /** Returns null if {@code budget} runs out first; a later call continues the work. */
  @Nullable ByteString tryGetEncodedTree(Dataset dataset, int computeNodeCount, WorkBudget budget) {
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
      Sampler sampler = samplers.get(summary);
      if (sampler == null || sampler.isOutgrown(layout)) {
        sampler = new Sampler(layout);
        samplers.put(summary, sampler);
      }
      if (!sampler.sampleTiles(dataset, budget) || !sampler.sampleSegments(dataset, budget)) {
        return null;
      }
      samplers.remove(summary);
      entry =
          new Entry(
              minRegionCount,
              summary.getReadingCount(),
              summary.getCumulativeReadingCount(),
              layout.getSegmentReadingCount(),
              sampler.builder.encode(minRegionCount));
      entries.put(summary, entry);
    }
    return entry.encoding();
  }

  /**
   * Samples by hash, so that a later sample, or another coordinator's, has mostly the same files.
   */
  private static final class Sampler {
    final RegionTree.Builder builder = new RegionTree.Builder();
    private final TileUnits units = new TileUnits();
    private final long tileInterval;
    private final long segmentInterval;
    private long nextVersion;
    private long nextSegmentId = Long.MIN_VALUE;

    Sampler(FileLayout layout) {
      tileInterval = getSamplingInterval(layout.getUncompactedTileCount());
      segmentInterval = getSamplingInterval(layout.getSegmentCount());
    }

    /** Returns true for a sampler that was abandoned when the dataset was far smaller. */
    boolean isOutgrown(FileLayout layout) {
      return getSamplingInterval(layout.getUncompactedTileCount()) > 2 * tileInterval
          || getSamplingInterval(layout.getSegmentCount()) > 2 * segmentInterval;
    }

    /** Returns false if {@code budget} runs out first. */
    boolean sampleTiles(Dataset dataset, WorkBudget budget) {
      for (Dataset.NumberedBlock owner : dataset.getBlocksFrom(nextVersion)) {
        RowBlock block = owner.block();
        int firstRow = block.findRow(nextVersion);
        if (!block.hasFiles() || firstRow == block.getRowCount()) {
          continue;
        }
        if (budget.isExhausted()) {
          nextVersion = block.getVersion(firstRow);
          return false;
        }
        budget.chargeRows(block.getRowCount() / HASHES_PER_ROW);
        for (int row = firstRow; row < block.getRowCount(); row++) {
          if (block.hasFile(row) && isSampled(block.getBlobId(row), tileInterval)) {
            Tile tile = new Tile(owner, row);
            if (tile.awaitsCompaction()) {
              addUnits(tile, tileInterval, budget);
            }
          }
        }
      }
      nextVersion = Long.MAX_VALUE;
      return true;
    }

    /** Returns false if {@code budget} runs out first. */
    boolean sampleSegments(Dataset dataset, WorkBudget budget) {
      for (Segment segment : dataset.files().getSegments().getSegmentsFrom(nextSegmentId)) {
        if (budget.isExhausted()) {
          nextSegmentId = segment.getBlobId();
          return false;
        }
        budget.chargeRows(WorkBudget.ROWS_PER_SEGMENT);
        if (segment.getRetiredVersion() == 0 && isSampled(segment.getBlobId(), segmentInterval)) {
          addUnits(segment, segmentInterval, budget);
        }
      }
      return true;
    }

    private void addUnits(SectionedFile file, long interval, WorkBudget budget) {
      budget.chargeRows(ROWS_PER_SAMPLE);
      units.visitUnits(
          file,
          (key, readingCount) -> builder.addUnit(key, readingCount * interval),
          (_, _, _, _, _, _) -> {});
    }
  }

  private static long getSamplingInterval(long fileCount) {
    return Long.highestOneBit(Math.max(1, fileCount / MIN_SAMPLED_FILE_COUNT));
  }

  private static boolean isSampled(long blobId, long interval) {
    return (RegionTree.computeHash(blobId) & (interval - 1)) == 0;
  }
}

package io.kelvin.planner;

import io.kelvin.core.CellMapping;
import io.kelvin.core.Grid;
import io.kelvin.core.Optimization;
import io.kelvin.core.Strategy;
import io.kelvin.protocol.MemoryBudget;
import io.kelvin.protocol.proto.PlanShape;
import io.kelvin.protocol.proto.PlanShapeOrBuilder;
import java.util.DoubleSummaryStatistics;
import java.util.stream.IntStream;

/** Chooses the sizes of blocks, slices and tasks. */
final class ShapeChooser {
  /** About one core's L2 cache. */
  private static final long MAX_BLOCK_BYTES = 1 << 20;

  /** Below this, splitting batches among blocks costs more than finer slices gain. */
  private static final long MIN_BLOCK_BYTES = 64 << 10;

  /** Slices with few holders must be fine enough to spread the load. */
  private static final long MIN_PARTITIONED_BLOCK_BYTES = 4 << 10;

  /** A query with less than a slice per node gains nothing from finer blocks. */
  private static final long MIN_SMALL_QUERY_BLOCK_BYTES = 256 << 10;

  /** A slice costs a merge, two stores and a download, about as much as these readings' scan. */
  private static final long MIN_SLICE_READINGS = 1 << 21;

  private static final long MAX_SLICE_BYTES = 4 << 20;

  // While each core still gets this many, slices grow beyond MAX_SLICE_BYTES, since each costs a
  // file, a copy and a request; see journal/task-size.md.
  private static final int AMPLE_SLICES_PER_CORE = 64;
  private static final long MAX_GROWN_SLICE_BYTES = 16 << 20;

  /** An owner reserves twice a slice's bytes, and stores one slice while it encodes the next. */
  private static final int FINISH_POOL_SLICES_PER_CORE = 3;

  private static final long MIN_TASK_READINGS = 1 << 15;
  private static final long MAX_TASK_READINGS = 1 << 23;

  // While each core still gets this many, tasks grow by up to this factor; see
  // journal/task-size.md.
  private static final int AMPLE_TASKS_PER_CORE = 10;
  private static final double MAX_TASK_GROWTH = 3;

  /** A large result gets a task per grown slice, up to this many per core. */
  private static final int MAX_OVERLAP_TASKS_PER_CORE = 48;

  private static final int MAX_OVERLAP_TASKS_PER_SECTION_AREA = 16;

  /** Two tasks per core of this share of the task pool overlap reading and scanning. */
  private static final double MAX_UNIT_POOL_SHARE = 3.0 / 8;

  /**
   * A seek and half a rotation of a hard disk, which is assumed unless the page cache serves the
   * reads.
   */
  private static final double DEFAULT_SECONDS_PER_DISK_READ = 0.008;

  private static final int SAMPLED_SECTION_COUNT = 256;

  /** A box within a section still scans some whole chunks. */
  private static final double MIN_AREA_SHARE = 1.0 / 32;

  private static final int SLICES_PER_NODE = 8;

  /** A larger accumulator leaves no room for the replicas along the borders of regions. */
  private static final double MAX_REGIONAL_MEMORY_SHARE = 1.0 / 4;

  /** Fetching a partial costs about as much as merging and encoding this many bytes. */
  private static final long BYTES_PER_FETCH = 32 << 10;

  /** The planner keeps a few numbers per block. */
  static final int MAX_BLOCK_COUNT = 1 << 21;

  private ShapeChooser() {}

  static PlanShape chooseShape(QueryModel model, SectionTable sections, ClusterProfile cluster) {
    long readingCount = sections.extrapolateCount(sections.getReadingCount());
    long taskReadingCount = chooseTaskReadingCount(model, sections, cluster);
    Strategy strategy = model.query().strategy();
    long nodeCount =
        strategy == Strategy.AUTO
            ? Math.clamp(readingCount / taskReadingCount, 1, cluster.computeNodeCount)
            : cluster.computeNodeCount;

    long maxSliceBytes = getMaxSliceBytes(cluster.budget);
    boolean hasFewHolders = strategy == Strategy.PARTITIONED || strategy == Strategy.HYBRID;
    long cellBytes = model.getBufferBytesPerCell();
    // Each block and slice costs messages and a file. Replicas balance the load with half as many.
    int coarseness = hasFewHolders ? 1 : 2;
    double evenBlockBytes =
        (double) model.query().grid().getCellCount()
            * (double) cellBytes
            / (4.0 * (double) nodeCount);
    long minSliceReadingCount = (long) (MIN_SLICE_READINGS / model.cellsPerReading());
    long minBlockBytes = hasFewHolders ? MIN_PARTITIONED_BLOCK_BYTES : MIN_BLOCK_BYTES;
    if (strategy == Strategy.AUTO && readingCount < minSliceReadingCount * nodeCount) {
      minBlockBytes = MIN_SMALL_QUERY_BLOCK_BYTES;
    }
    long blockBytes =
        Math.min(
            Math.min(MAX_BLOCK_BYTES, maxSliceBytes),
            Math.max(minBlockBytes, coarseness * (long) evenBlockBytes));
    PlanShape.Builder shape =
        chooseBlock(model.query().grid(), Math.max(1, blockBytes / cellBytes));
    long cellsPerBlock = getCellsPerBlock(shape);
    maxSliceBytes = Math.max(maxSliceBytes, getGrownSliceBytes(model, cluster));
    // Where readings are sparse, allocating and encoding are the work that slices must spread.
    long sliceBytes = Math.min(maxSliceBytes, Math.max(MAX_BLOCK_BYTES, (long) evenBlockBytes));
    long sliceBlockCount = sliceBytes / (cellsPerBlock * cellBytes);
    long sliceReadingCount = coarseness * readingCount / (SLICES_PER_NODE * nodeCount);
    if (strategy == Strategy.AUTO) {
      sliceReadingCount = Math.max(sliceReadingCount, minSliceReadingCount);
    }
    if (!hasFewHolders
        && readingCount > getMinRegionalReadingCount(cluster)
        && canFollowRegions(model, cluster)
        && !sections.getRegions().isEmpty()) {
      shape.setRegions(sections.getRegions());
      if (!model.query().grid().hasFootprints()) {
        shape.setUnitReadingCount(
            Math.max(taskReadingCount, chooseUnitReadingCount(model, sections, cluster)));
      }
      if (model.isCombinable()) {
        // The regions spread the scan. More slices then cost more fetches, and fewer a longer merge
        // each. Beyond one per node they shorten nothing, and each costs a file and a request.
        long balancedBytes =
            (long)
                Math.max(
                    Math.sqrt(model.getDenseBytes() * BYTES_PER_FETCH),
                    model.getDenseBytes() / cluster.computeNodeCount);
        sliceBlockCount = Math.min(maxSliceBytes, balancedBytes) / (cellsPerBlock * cellBytes);
        sliceReadingCount = Long.MAX_VALUE;
      }
    }
    if (!model.query().isEnabled(Optimization.EQUAL_WORK_SLICES)) {
      long blockCount = model.query().grid().getCellCount() / cellsPerBlock;
      sliceBlockCount = Math.min(sliceBlockCount, blockCount / (SLICES_PER_NODE * nodeCount));
      sliceReadingCount = Long.MAX_VALUE;
    }

    return shape
        .setTaskReadingCount(taskReadingCount)
        .setTaskRowCount(getMaxRowCount(model, cluster.budget))
        .setTaskBlockCount(
            Math.clamp(
                cluster.budget.getReceivePoolBytes() / (cellsPerBlock * cellBytes),
                1,
                MAX_BLOCK_COUNT))
        .setSliceReadingCount(Math.max(1, sliceReadingCount))
        .setSliceBlockCount((int) Math.max(1, sliceBlockCount))
        .build();
  }

  private static long getGrownSliceBytes(QueryModel model, ClusterProfile cluster) {
    double fittingBytes =
        (double) cluster.budget.getFinishPoolBytes()
            / FINISH_POOL_SLICES_PER_CORE
            / cluster.coresPerNode;
    double ampleBytes = model.getDenseBytes() / AMPLE_SLICES_PER_CORE / cluster.getCoreCount();
    return (long) Math.min(MAX_GROWN_SLICE_BYTES, Math.min(fittingBytes, ampleBytes));
  }

  private static boolean canFollowRegions(QueryModel model, ClusterProfile cluster) {
    double capacityBytes = (double) cluster.budget.getAccumulatorBytes() * cluster.computeNodeCount;
    return model.query().isEnabled(Optimization.TASK_LOCALITY)
        && model.getDenseBytes() <= MAX_REGIONAL_MEMORY_SHARE * capacityBytes;
  }

  /** Returns the number of blocks if they are as large as {@code budget} allows. */
  static double getMinBlockCount(QueryModel model, MemoryBudget budget) {
    Grid grid = model.query().grid();
    long blockBytes = Math.min(MAX_BLOCK_BYTES, getMaxSliceBytes(budget));
    PlanShape.Builder shape =
        chooseBlock(grid, Math.max(1, blockBytes / model.getBufferBytesPerCell()));
    return (double) Math.ceilDiv(grid.width(), 1 << shape.getBlockWidthLog2())
        * Math.ceilDiv(grid.height(), 1 << shape.getBlockHeightLog2())
        * Math.ceilDiv(grid.getStepCount(), shape.getStepsPerBlock());
  }

  /**
   * Regions spread even a small query over most nodes, which only adds messages if they share
   * cores.
   */
  private static long getMinRegionalReadingCount(ClusterProfile cluster) {
    return cluster.isCrowded
        ? MIN_TASK_READINGS * cluster.computeNodeCount
        : RegionOrder.MIN_SPLIT_WORK;
  }

  static long getCellsPerBlock(PlanShapeOrBuilder shape) {
    return (long) shape.getStepsPerBlock()
        << (shape.getBlockWidthLog2() + shape.getBlockHeightLog2());
  }

  /** An owner buffers a slice's merged state, its encoded chunks, and their pack. */
  static long getMaxSliceBytes(MemoryBudget budget) {
    return Math.min(MAX_SLICE_BYTES, budget.getFinishPoolBytes() / 4);
  }

  private static long chooseTaskReadingCount(
      QueryModel model, SectionTable sections, ClusterProfile cluster) {
    long readingCount = sections.extrapolateCount(sections.getReadingCount());
    double poolBytes = (double) cluster.budget.getTaskPoolBytes();
    double inputBytes = Math.max(1, model.storedBytesPerReading());
    // Several tasks per core must fit in the pool, so that reading overlaps scanning.
    double memoryLimit =
        Math.min(
            poolBytes / (MemoryBudget.TASKS_PER_CORE * cluster.coresPerNode * inputBytes),
            model.isCombinable() && !model.query().grid().hasFootprints()
                ? Double.MAX_VALUE
                : (double) getMaxRowCount(model, cluster.budget));
    double readingsPerCore = (double) readingCount / cluster.getCoreCount();
    double balancedCount =
        balanceTaskSize(CostTerm.TASK.weight / model.costPerReading(), readingCount, cluster);
    long bestCount =
        (long)
            Math.clamp(
                readingsPerCore / AMPLE_TASKS_PER_CORE,
                balancedCount,
                MAX_TASK_GROWTH * balancedCount);
    // A slice waits for every task that touches it, so with wide tasks most of a large result would
    // be finished, and downloaded, only at the end; see journal/task-size.md.
    double minTaskCount =
        Math.min(
            model.getDenseBytes() / MAX_GROWN_SLICE_BYTES,
            MAX_OVERLAP_TASKS_PER_CORE * cluster.getCoreCount());
    if (minTaskCount > 1) {
      // A task is as wide as its sections, so further tasks would only add pairs to the plan.
      double coveringCount = countCoveringSections(model.query().grid(), sections);
      minTaskCount = Math.min(minTaskCount, MAX_OVERLAP_TASKS_PER_SECTION_AREA * coveringCount);
    }
    bestCount = (long) Math.min((double) bestCount, (double) readingCount / minTaskCount);
    return Math.clamp(
        (long) memoryLimit, 1, Math.clamp(bestCount, MIN_TASK_READINGS, MAX_TASK_READINGS));
  }

  /** Returns how many sections of the mean area cover the grid in each of its time steps. */
  private static double countCoveringSections(Grid grid, SectionTable sections) {
    double meanArea =
        IntStream.range(0, sections.getSectionCount())
            .mapToDouble(sections::getArea)
            .average()
            .orElse(0);
    CellMapping.Extent extent = grid.mapping().getExtent();
    double gridArea =
        extent.spanX() * extent.getSpanY() * Math.pow(grid.mapping().getDegreesPerUnit(), 2);
    return Math.max(1, gridArea / meanArea) * grid.getStepCount();
  }

  /** Returns the size beyond which a tile unit is cut. Each part costs a disk read per column. */
  private static long chooseUnitReadingCount(
      QueryModel model, SectionTable sections, ClusterProfile cluster) {
    long readingCount = sections.extrapolateCount(sections.getReadingCount());
    double secondsPerRead =
        cluster.readsFromMemory()
            ? cluster.secondsPerDiskRead
            : Math.max(cluster.secondsPerDiskRead, DEFAULT_SECONDS_PER_DISK_READ);
    double coresPerDisk = cluster.getCoreCount() / cluster.storageNodeCount;
    double secondsPerReading =
        estimateAreaShare(model.query().grid(), sections)
            * model.costPerReading()
            * cluster.initialRates[CostTerm.DECODING_UNIT.getIndex()];
    double overheadReadings =
        model.getColumnCount() * secondsPerRead * coresPerDisk / secondsPerReading;
    double memoryLimit =
        MAX_UNIT_POOL_SHARE
            * (double) cluster.budget.getTaskPoolBytes()
            / (cluster.coresPerNode * Math.max(1, model.storedBytesPerReading()));
    // Without combining, even one slice's contribution grows with the readings.
    long maxCount =
        model.isCombinable()
            ? MAX_TASK_READINGS
            : Math.min(MAX_TASK_READINGS, getMaxRowCount(model, cluster.budget));
    return Math.min(
        maxCount,
        (long) Math.min(memoryLimit, balanceTaskSize(overheadReadings, readingCount, cluster)));
  }

  /**
   * Returns the mean share of a section's area that the grid has. Each section of a segment covers
   * its whole region, so a small box scans little of it.
   */
  private static double estimateAreaShare(Grid grid, SectionTable sections) {
    DoubleSummaryStatistics shares = new DoubleSummaryStatistics();
    int stride = Math.max(1, sections.getSectionCount() / SAMPLED_SECTION_COUNT) | 1;
    for (int section = 0; section < sections.getSectionCount(); section += stride) {
      grid.forEachRectangle(
          sections.getBounds(section),
          (minColumn, maxColumn, minRow, maxRow) ->
              shares.accept(
                  SectionFootprints.getAreaShare(grid, minColumn, maxColumn, minRow, maxRow)));
    }
    return Math.max(MIN_AREA_SHARE, shares.getAverage());
  }

  /** Smaller tasks cost more overhead, and larger ones a longer tail, which other queries fill. */
  private static double balanceTaskSize(
      double overheadReadings, long readingCount, ClusterProfile cluster) {
    double readingsPerCore = (double) readingCount / cluster.getCoreCount();
    return Math.sqrt(overheadReadings * readingsPerCore * (1 + cluster.load));
  }

  /** Returns how many mapped readings fit in a holder's pool. */
  private static long getMaxRowCount(QueryModel model, MemoryBudget budget) {
    return Math.max(
        1, (long) ((double) budget.getReceivePoolBytes() / model.getRowBytesPerReading()));
  }

  /** Grows a block, as square as the grid allows, to at most {@code maxCellCount} cells. */
  private static PlanShape.Builder chooseBlock(Grid grid, long maxCellCount) {
    int widthLog2 = 0;
    int heightLog2 = 0;
    while (2L << (widthLog2 + heightLog2) <= maxCellCount) {
      boolean canWiden = 1L << widthLog2 < grid.width();
      boolean canHeighten = 1L << heightLog2 < grid.height();
      if (canWiden && (widthLog2 <= heightLog2 || !canHeighten)) {
        widthLog2++;
      } else if (canHeighten) {
        heightLog2++;
      } else {
        break;
      }
    }
    return PlanShape.newBuilder()
        .setBlockWidthLog2(widthLog2)
        .setBlockHeightLog2(heightLog2)
        .setStepsPerBlock(
            Math.clamp(maxCellCount >> (widthLog2 + heightLog2), 1, grid.getStepCount()));
  }
}

package io.kelvin.planner;

import io.kelvin.protocol.proto.PlanShape;
import io.kelvin.protocol.proto.TaskKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Cuts sections, in the order of their footprints, into tasks of about equal work. */
final class TaskCutter {
  /** The fixed cost of a chunk range, in readings. It bounds tasks of many tiny tiles. */
  static final long RANGE_OVERHEAD_READINGS = 2048;

  private final SectionTable sections;
  private final SectionFootprints footprints;
  private final PlanShape shape;
  private final TaskKind kind;
  private final PlanningControl control;
  private final long taskReadingCount;
  private final @Nullable RegionOrder regionOrder;

  /** Null unless the query has footprints; it then cuts the sections that exceed a task. */
  private final @Nullable TaskSplitter splitter;

  private final int[] sliceOfBlock;
  private final Task.Tile[] tiles;
  private final List<Task> tasks = new ArrayList<>();
  private final SectionFootprints.BlockVisitor addToTask = this::addBlockReadings;

  private long reservedBytes;

  // The task being built.
  private final List<Task.ChunkRange> ranges = new ArrayList<>();
  private final double[] rasterReadingCounts;
  private final double[] sliceReadingCounts;
  private final int[] sliceBlockCounts;
  private final int[] touchedBlocks;
  private int touchedBlockCount;
  private long storedReadingCount;
  private double scannedReadingCount;
  private long work;
  private double lastStretch;
  private int centerBlock;
  private long key;
  private long maxTimeMillis = Long.MIN_VALUE;

  TaskCutter(
      SectionTable sections,
      SectionFootprints footprints,
      List<Slice> slices,
      PlanShape shape,
      TaskKind kind,
      PlanningControl control) {
    this.control = control;
    reservedBytes = slices.size() * PlanSize.BYTES_PER_PLANNED_SLICE;
    this.sections = sections;
    this.footprints = footprints;
    this.shape = shape;
    this.kind = kind;
    taskReadingCount = shape.getTaskReadingCount();
    splitter =
        footprints.getGrid().hasFootprints()
            ? new TaskSplitter(footprints.getGrid().mapping(), shape)
            : null;
    tiles = new Task.Tile[sections.getTileCount()];
    Arrays.setAll(tiles, sections::createTile);
    regionOrder =
        shape.getRegions().isEmpty()
            ? null
            : new RegionOrder(
                sections,
                footprints,
                shape,
                section -> getWork(section, sections.getReadingCount(section)));
    sliceOfBlock = new int[footprints.getBlockReadingCounts().length];
    for (int index = 0; index < slices.size(); index++) {
      Slice slice = slices.get(index);
      Arrays.fill(sliceOfBlock, slice.firstBlock(), slice.firstBlock() + slice.blockCount(), index);
    }
    rasterReadingCounts = new double[sliceOfBlock.length];
    touchedBlocks = new int[sliceOfBlock.length];
    sliceReadingCounts = new double[slices.size()];
    sliceBlockCounts = new int[slices.size()];
  }

  List<Task> cutTasks() {
    int[] order = regionOrder == null ? footprints.getOrder() : regionOrder.getOrder();
    for (int start = 0, end; start < order.length; start = end) {
      if (regionOrder != null && regionOrder.startsTask(start)) {
        closeTask();
      }
      end = start + 1;
      if (regionOrder == null || shape.getUnitReadingCount() == 0) {
        addSection(order[start]);
      } else {
        while (end < order.length && sections.isSameUnit(order[start], order[end])) {
          end++;
        }
        addUnit(Arrays.copyOfRange(order, start, end));
      }
    }
    closeTask();
    return tasks;
  }

  private void addSection(int section) {
    int chunkCount = sections.getChunkCount(section);
    long readingCount = sections.getReadingCount(section);
    long blockCount = footprints.countBlocks(section);
    long partCount =
        splitter != null
            ? 1
            : Math.clamp(
                Math.ceilDiv(readingCount, getMaxWork(blockCount)), 1, Math.max(1, chunkCount));
    for (long part = 0; part < partCount; part++) {
      int start = (int) (part * chunkCount / partCount);
      int count = (int) ((part + 1) * chunkCount / partCount) - start;
      closeTaskIfFull(getRangeWork(section, count), blockCount);
      addRange(section, start, count);
    }
  }

  /**
   * Adds a tile unit whole, or in equal parts of at most the shape's unit size. A task exceeds the
   * shape's other limits only if it has nothing else.
   */
  private void addUnit(int[] unit) {
    long chunkCount = 0;
    long readingCount = 0;
    long unitWork = 0;
    long blockCount = 0;
    for (int section : unit) {
      chunkCount += sections.getChunkCount(section);
      readingCount += sections.getReadingCount(section);
      unitWork += getRangeWork(section, sections.getChunkCount(section));
      blockCount += footprints.countBlocks(section);
    }
    closeTaskIfFull(unitWork, blockCount);
    long partCount = Math.max(1, Math.ceilDiv(readingCount, shape.getUnitReadingCount()));
    long partChunkCount = Math.ceilDiv(chunkCount, partCount);
    long addedCount = 0;
    for (int section : unit) {
      for (int start = 0, count; start < sections.getChunkCount(section); start += count) {
        if (addedCount > 0 && addedCount % partChunkCount == 0) {
          closeTask();
        }
        long freeCount = partChunkCount - addedCount % partChunkCount;
        count = (int) Math.min(freeCount, sections.getChunkCount(section) - start);
        addRange(section, start, count);
        addedCount += count;
      }
    }
  }

  private void closeTaskIfFull(long addedWork, long addedBlockCount) {
    if (work + addedWork > getMaxWork(touchedBlockCount + addedBlockCount)) {
      closeTask();
    }
  }

  private long getRangeWork(int section, int chunkCount) {
    double share = (double) chunkCount / sections.getChunkCount(section);
    double readingCount = share * (double) sections.getReadingCount(section);
    return getWork(section, (long) (estimateStretch(section) * readingCount));
  }

  private double estimateStretch(int section) {
    return splitter == null ? 1 : splitter.estimateStretch(sections.getBounds(section));
  }

  private void addRange(int section, int chunkOffset, int chunkCount) {
    control.checkCancelled();
    double share = (double) chunkCount / sections.getChunkCount(section);
    double readingCount = share * (double) sections.getReadingCount(section);
    Task.Tile tile = tiles[sections.getTile(section)];
    if (work <= taskReadingCount / 2) {
      centerBlock = footprints.getCenterBlock(section);
    }
    if (ranges.isEmpty() && regionOrder != null) {
      key = regionOrder.getKey(section);
    }
    work += getRangeWork(section, chunkCount);
    maxTimeMillis = Math.max(maxTimeMillis, sections.getBounds(section).maxTimeMillis());
    storedReadingCount += Math.round(readingCount);
    lastStretch = estimateStretch(section);
    // Chunks outside the grid are skipped, but those on its edge are scanned whole.
    double selectedShare = footprints.getSelectedShare(section);
    scannedReadingCount +=
        readingCount
            * (selectedShare + (1 - selectedShare) / Math.sqrt(sections.getChunkCount(section)));
    appendRange(tile, sections.getFirstChunk(section) + chunkOffset, chunkCount);
    footprints.visitBlocks(section, share, addToTask);
  }

  /** A task of few blocks can have more readings than a holder has room for: it combines them. */
  private long getMaxWork(long blockCount) {
    return shape.getTaskRowCount() == 0 || blockCount <= shape.getTaskBlockCount()
        ? taskReadingCount
        : Math.min(taskReadingCount, shape.getTaskRowCount());
  }

  private long getWork(int section, long readingCount) {
    int indexLength = tiles[sections.getTile(section)].indexLength();
    return readingCount + Math.max(RANGE_OVERHEAD_READINGS, indexLength / 4);
  }

  private void addBlockReadings(int rasterIndex, double readingCount) {
    if (rasterReadingCounts[rasterIndex] == 0) {
      touchedBlocks[touchedBlockCount++] = rasterIndex;
    }
    rasterReadingCounts[rasterIndex] += readingCount;
  }

  private void appendRange(Task.Tile tile, int firstChunk, int chunkCount) {
    if (!ranges.isEmpty()) {
      Task.ChunkRange last = ranges.getLast();
      if (last.tile().blobId() == tile.blobId()
          && last.firstChunk() + last.chunkCount() == firstChunk) {
        ranges.set(
            ranges.size() - 1,
            new Task.ChunkRange(tile, last.firstChunk(), last.chunkCount() + chunkCount));
        return;
      }
    }
    ranges.add(new Task.ChunkRange(tile, firstChunk, chunkCount));
  }

  private void closeTask() {
    if (ranges.isEmpty()) {
      return;
    }
    boolean exceedsBuffers =
        shape.getUnitReadingCount() > 0
            && storedReadingCount > shape.getTaskRowCount()
            && touchedBlockCount > shape.getTaskBlockCount();
    int[] slices = sumBlocksBySlice();
    float[] readingCounts = new float[slices.length];
    int[] blockCounts = new int[slices.length];
    for (int index = 0; index < slices.length; index++) {
      readingCounts[index] = (float) sliceReadingCounts[slices[index]];
      blockCounts[index] = sliceBlockCounts[slices[index]];
      sliceReadingCounts[slices[index]] = 0;
      sliceBlockCounts[slices[index]] = 0;
    }
    addTask(
        new Task(
            List.copyOf(ranges),
            Math.round(scannedReadingCount),
            sliceOfBlock[centerBlock],
            slices,
            readingCounts,
            blockCounts,
            key,
            kind,
            exceedsBuffers,
            maxTimeMillis));
    maxTimeMillis = Long.MIN_VALUE;
    ranges.clear();
    touchedBlockCount = 0;
    storedReadingCount = 0;
    scannedReadingCount = 0;
    work = 0;
  }

  private void addTask(Task task) {
    if (splitter == null) {
      tasks.add(task);
    } else {
      List<Task> parts = splitter.splitTask(task, lastStretch, control.addBytes(reservedBytes));
      reservedBytes +=
          PlanSize.estimateTaskBytes(parts) - PlanSize.estimateTaskBytes(List.of(task));
      tasks.addAll(parts);
    }
  }

  /** Moves the counts of the touched blocks to their slices, and returns those, ascending. */
  private int[] sumBlocksBySlice() {
    int sliceCount = 0;
    for (int index = 0; index < touchedBlockCount; index++) {
      int rasterIndex = touchedBlocks[index];
      int slice = sliceOfBlock[footprints.getBlock(rasterIndex)];
      if (sliceBlockCounts[slice]++ == 0) {
        touchedBlocks[sliceCount++] = slice;
      }
      sliceReadingCounts[slice] += rasterReadingCounts[rasterIndex];
      rasterReadingCounts[rasterIndex] = 0;
    }
    reservedBytes += PlanSize.estimateTaskBytes(1, sliceCount);
    control.reserveBytes(reservedBytes);
    int[] slices = Arrays.copyOf(touchedBlocks, sliceCount);
    Arrays.sort(slices);
    return slices;
  }
}

package io.kelvin.planner;

import io.kelvin.protocol.proto.PlanShape;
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
  private final PlanningControl control;
  private final long taskReadingCount;
  private final @Nullable SharedScanOrder sharedOrder;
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
  private double scannedReadingCount;
  private long work;
  private int centerBlock;
  private int firstPosition;
  private int lastPosition;

  TaskCutter(
      SectionTable sections,
      SectionFootprints footprints,
      List<Slice> slices,
      PlanShape shape,
      PlanningControl control) {
    this.control = control;
    reservedBytes = slices.size() * PlanSize.BYTES_PER_PLANNED_SLICE;
    this.sections = sections;
    this.footprints = footprints;
    this.shape = shape;
    taskReadingCount = shape.getTaskReadingCount();
    tiles = new Task.Tile[sections.getTileCount()];
    Arrays.setAll(tiles, sections::createTile);
    sharedOrder =
        shape.getRegionColumnCount() == 0
            ? null
            : new SharedScanOrder(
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
    int[] order = sharedOrder == null ? footprints.getOrder() : sharedOrder.getOrder();
    for (int position = 0; position < order.length; position++) {
      if (sharedOrder != null && sharedOrder.startsTask(position)) {
        closeTask();
      }
      int section = order[position];
      int chunkCount = sections.getChunkCount(section);
      long readingCount = sections.getReadingCount(section);
      long maxCount = getMaxWork(footprints.countBlocks(section));
      if (readingCount <= maxCount) {
        addRange(position, section, 0, chunkCount);
        continue;
      }
      long partCount = Math.min(Math.ceilDiv(readingCount, maxCount), chunkCount);
      for (long part = 0; part < partCount; part++) {
        int start = (int) (part * chunkCount / partCount);
        addRange(position, section, start, (int) ((part + 1) * chunkCount / partCount) - start);
      }
    }
    closeTask();
    return tasks;
  }

  private void addRange(int position, int section, int chunkOffset, int chunkCount) {
    control.checkCancelled();
    double share = (double) chunkCount / sections.getChunkCount(section);
    double readingCount = share * (double) sections.getReadingCount(section);
    Task.Tile tile = tiles[sections.getTile(section)];
    long rangeWork = getWork(section, (long) readingCount);
    if (work + rangeWork > getMaxWork(touchedBlockCount + footprints.countBlocks(section))) {
      closeTask();
    }
    if (work <= taskReadingCount / 2) {
      centerBlock = footprints.getCenterBlock(section);
    }
    firstPosition = ranges.isEmpty() ? position : firstPosition;
    lastPosition = position;
    work += rangeWork;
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
    int[] slices = sumBlocksBySlice();
    float[] readingCounts = new float[slices.length];
    int[] blockCounts = new int[slices.length];
    for (int index = 0; index < slices.length; index++) {
      readingCounts[index] = (float) sliceReadingCounts[slices[index]];
      blockCounts[index] = sliceBlockCounts[slices[index]];
      sliceReadingCounts[slices[index]] = 0;
      sliceBlockCounts[slices[index]] = 0;
    }
    tasks.add(
        new Task(
            List.copyOf(ranges),
            Math.round(scannedReadingCount),
            sliceOfBlock[centerBlock],
            slices,
            readingCounts,
            blockCounts,
            sharedOrder == null ? null : sharedOrder.getKeyRange(firstPosition, lastPosition)));
    ranges.clear();
    touchedBlockCount = 0;
    scannedReadingCount = 0;
    work = 0;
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
    reservedBytes += PlanSize.BYTES_PER_TASK + sliceCount * PlanSize.BYTES_PER_PAIR;
    control.reserveBytes(reservedBytes);
    int[] slices = Arrays.copyOf(touchedBlocks, sliceCount);
    Arrays.sort(slices);
    return slices;
  }
}

package io.kelvin.planner;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Cuts sections, in their order along the block curve, into tasks of about equal work. */
final class TaskCutter {
  /** The fixed cost of a chunk range, in readings. It bounds tasks of many tiny tiles. */
  static final long RANGE_OVERHEAD_READINGS = 2048;

  private final SectionTable sections;
  private final SectionFootprints footprints;
  private final long taskReadingCount;
  private final int[] sliceOfBlock;
  private final List<Task> tasks = new ArrayList<>();

  // The task being built.
  private final List<Task.ChunkRange> ranges = new ArrayList<>();
  private final double[] sliceReadingCounts;
  private final int[] touchedSlices;
  private int touchedSliceCount;
  private long readingCount;
  private long work;
  private int centerSlice;

  TaskCutter(
      SectionTable sections,
      SectionFootprints footprints,
      List<Slice> slices,
      long taskReadingCount) {
    this.sections = sections;
    this.footprints = footprints;
    this.taskReadingCount = taskReadingCount;
    sliceOfBlock = new int[footprints.getBlockReadingCounts().length];
    for (int index = 0; index < slices.size(); index++) {
      Slice slice = slices.get(index);
      Arrays.fill(sliceOfBlock, slice.firstBlock(), slice.firstBlock() + slice.blockCount(), index);
    }
    sliceReadingCounts = new double[slices.size()];
    touchedSlices = new int[slices.size()];
  }

  List<Task> cutTasks() {
    for (int rank = 0; rank < footprints.getSectionCount(); rank++) {
      int section = footprints.getSection(rank);
      int chunkCount = sections.getChunkCount(section);
      long partCount =
          Math.clamp(
              Math.ceilDiv(sections.getReadingCount(section), taskReadingCount), 1, chunkCount);
      for (long part = 0; part < partCount; part++) {
        int start = (int) (part * chunkCount / partCount);
        int end = (int) ((part + 1) * chunkCount / partCount);
        addRange(section, start, end - start, sliceOfBlock[footprints.getCenterBlock(rank)]);
      }
    }
    closeTask();
    return tasks;
  }

  private void addRange(int section, int chunkOffset, int chunkCount, int slice) {
    double share = (double) chunkCount / sections.getChunkCount(section);
    long rangeReadingCount = Math.round(share * (double) sections.getReadingCount(section));
    int tile = sections.getTile(section);
    long rangeWork =
        rangeReadingCount + Math.max(RANGE_OVERHEAD_READINGS, sections.getIndexLength(tile) / 4);
    if (work + rangeWork > taskReadingCount) {
      closeTask();
    }
    if (work <= taskReadingCount / 2) {
      centerSlice = slice;
    }
    work += rangeWork;
    readingCount += rangeReadingCount;
    appendRange(
        new Task.ChunkRange(tile, sections.getFirstChunk(section) + chunkOffset, chunkCount));
    footprints.visitBlocks(
        section,
        (block, blockReadingCount) -> {
          int touched = sliceOfBlock[block];
          if (sliceReadingCounts[touched] == 0) {
            touchedSlices[touchedSliceCount++] = touched;
          }
          sliceReadingCounts[touched] += share * blockReadingCount;
        });
  }

  private void appendRange(Task.ChunkRange range) {
    if (!ranges.isEmpty()) {
      Task.ChunkRange last = ranges.getLast();
      if (last.tile() == range.tile()
          && last.firstChunk() + last.chunkCount() == range.firstChunk()) {
        int chunkCount = last.chunkCount() + range.chunkCount();
        ranges.set(
            ranges.size() - 1, new Task.ChunkRange(last.tile(), last.firstChunk(), chunkCount));
        return;
      }
    }
    ranges.add(range);
  }

  private void closeTask() {
    if (ranges.isEmpty()) {
      return;
    }
    int[] slices = Arrays.copyOf(touchedSlices, touchedSliceCount);
    Arrays.sort(slices);
    float[] estimates = new float[slices.length];
    for (int index = 0; index < slices.length; index++) {
      estimates[index] = (float) sliceReadingCounts[slices[index]];
      sliceReadingCounts[slices[index]] = 0;
    }
    tasks.add(new Task(List.copyOf(ranges), readingCount, centerSlice, slices, estimates));
    ranges.clear();
    touchedSliceCount = 0;
    readingCount = 0;
    work = 0;
  }
}

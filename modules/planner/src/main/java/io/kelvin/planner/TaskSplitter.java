package io.kelvin.planner;

import io.kelvin.core.Bounds;
import io.kelvin.core.CellMapping;
import io.kelvin.core.GeographicMapping;
import io.kelvin.protocol.proto.PlanShape;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Cuts the tasks of a query with footprints by their slices, because one chunk can cover more cells
 * than a contribution may hold. Every pair of a chunk and a slice stays in exactly one task.
 */
record TaskSplitter(CellMapping mapping, PlanShape shape) {
  private static final double MAX_STRETCH = 32;

  static long estimateTaskCount(SectionFootprints sections, PlanShape shape) {
    long blockCount = Arrays.stream(sections.getOrder()).mapToLong(sections::countBlocks).sum();
    long selectedReadingCount = (long) Arrays.stream(sections.getBlockReadingCounts()).sum();
    return blockCount / shape.getTaskBlockCount()
        + selectedReadingCount / shape.getTaskReadingCount();
  }

  /**
   * Returns how many times as many cells a footprint covers within the bounds as at the equator.
   */
  double estimateStretch(Bounds bounds) {
    double latitude = StrictMath.toRadians((bounds.south() + bounds.north()) / 2);
    return mapping instanceof GeographicMapping
        ? Math.min(MAX_STRETCH, 1 / StrictMath.cos(latitude))
        : 1;
  }

  /**
   * Returns parts that have the shape's counts of blocks and readings, or one slice and one chunk.
   * Reserves the bytes of the parts.
   */
  List<Task> splitTask(Task task, double stretch, PlanningControl control) {
    // Several ranges are in one task only if their readings fit.
    double maxReadingCount =
        task.ranges().size() == 1
            ? (double) shape.getTaskReadingCount() / stretch
            : Double.MAX_VALUE;
    List<Task> parts = new ArrayList<>();
    long partBytes = 0;
    for (int start = 0, end = 0; start < task.slices().length; start = end) {
      long blockCount = 0;
      double readingCount = 0;
      do {
        blockCount += task.sliceBlockCounts()[end];
        readingCount += task.sliceReadingCounts()[end];
        end++;
      } while (end < task.slices().length
          && blockCount + task.sliceBlockCounts()[end] <= shape.getTaskBlockCount()
          && readingCount + task.sliceReadingCounts()[end] <= maxReadingCount);
      List<List<Task.ChunkRange>> inputs =
          splitRanges(task.ranges(), (long) Math.ceil(readingCount / maxReadingCount));
      partBytes += PlanSize.estimateTaskBytes(inputs.size(), (long) inputs.size() * (end - start));
      control.reserveBytes(partBytes);
      for (List<Task.ChunkRange> ranges : inputs) {
        parts.add(createPart(task, ranges, 1f / inputs.size(), start, end));
      }
    }
    return parts.size() == 1 ? List.of(task) : parts;
  }

  private static List<List<Task.ChunkRange>> splitRanges(
      List<Task.ChunkRange> ranges, long maxPartCount) {
    if (maxPartCount <= 1) {
      return List.of(ranges);
    }
    Task.ChunkRange range = ranges.getFirst();
    long partCount = Math.min(maxPartCount, range.chunkCount());
    List<List<Task.ChunkRange>> parts = new ArrayList<>();
    for (long part = 0; part < partCount; part++) {
      int start = (int) (part * range.chunkCount() / partCount);
      int end = (int) ((part + 1) * range.chunkCount() / partCount);
      parts.add(
          List.of(new Task.ChunkRange(range.tile(), range.firstChunk() + start, end - start)));
    }
    return parts;
  }

  /** Returns a task of {@code share} of the readings in the slices at positions [start, end). */
  private static Task createPart(
      Task task, List<Task.ChunkRange> ranges, float share, int start, int end) {
    float[] readingCounts = Arrays.copyOfRange(task.sliceReadingCounts(), start, end);
    double readingCount = 0;
    for (int index = 0; index < readingCounts.length; index++) {
      readingCounts[index] *= share;
      readingCount += readingCounts[index];
    }
    return new Task(
        ranges,
        (long) Math.ceil(readingCount),
        task.slices()[(start + end) / 2],
        Arrays.copyOfRange(task.slices(), start, end),
        readingCounts,
        Arrays.copyOfRange(task.sliceBlockCounts(), start, end),
        task.key(),
        task.kind(),
        task.exceedsBuffers(),
        task.maxTimeMillis());
  }
}

package io.kelvin.planner;

import java.util.List;

/**
 * A fixed part of a query's input. Every selected chunk is in exactly one task.
 *
 * @param centerSlice the slice around which the task's readings lie
 * @param slices ascending; a superset of the slices that the task's readings fall in
 * @param sliceReadingCounts an estimate for each of {@code slices}
 */
public record Task(
    List<ChunkRange> ranges,
    long readingCount,
    int centerSlice,
    int[] slices,
    float[] sliceReadingCounts) {

  /** Consecutive chunks of one tile of the {@link SectionTable}. */
  public record ChunkRange(int tile, int firstChunk, int chunkCount) {}
}

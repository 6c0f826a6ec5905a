package io.kelvin.planner;

import io.kelvin.protocol.proto.TaskKind;
import java.util.List;

/**
 * A fixed part of a query's input. Every selected reading is in exactly one task; with footprints,
 * in one task per slice ({@link TaskSplitter}).
 *
 * @param readingCount an estimate of the readings that the task scans
 * @param centerSlice the slice around which the task's readings lie
 * @param slices ascending; a superset of the slices that the task's readings fall in
 * @param sliceReadingCounts an estimate for each of {@code slices}
 * @param sliceBlockCounts how many blocks of each of {@code slices} the task can touch
 * @param key the {@link io.kelvin.protocol.RegionTree} key of a section, or 0 if the tasks follow
 *     the blocks
 * @param exceedsBuffers whether it exceeds both the shape's rows and its blocks, so that one
 *     attempt must not send all of its readings as contributions
 * @param maxTimeMillis the latest time of its sections
 */
@SuppressWarnings("ArrayRecordComponent")
public record Task(
    List<ChunkRange> ranges,
    long readingCount,
    int centerSlice,
    int[] slices,
    float[] sliceReadingCounts,
    int[] sliceBlockCounts,
    long key,
    TaskKind kind,
    boolean exceedsBuffers,
    long maxTimeMillis) {

  /**
   * A stored tile or segment.
   *
   * @param replicas the node numbers of its replicas when it was listed
   * @param excludedVersions ascending; the members of a segment that do not count
   */
  public record Tile(long blobId, int indexLength, int[] replicas, List<Long> excludedVersions) {}

  /** Consecutive chunks of one tile. */
  public record ChunkRange(Tile tile, int firstChunk, int chunkCount) {}
}

package io.kelvin.executor.task;

import io.kelvin.executor.read.ChunkSource;
import io.kelvin.executor.schedule.BufferPool;
import io.kelvin.format.TileIndex;
import io.kelvin.protocol.proto.RunTask;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The heap that a job holds for its indexes and chunk plans, which exceeds its input many times if
 * the tiles are tiny; see journal/heap-bounds.md.
 *
 * @param privateBytes all but {@code sharedIndexes}
 * @param sharedIndexes the large indexes, of which all jobs together hold one copy
 */
record MetadataSize(long privateBytes, Set<SharedIndex> sharedIndexes) {
  /** A tile's replicas, byte ranges and buffer views, of which a job has one set. */
  private static final int BYTES_PER_TILE = 1024;

  /** A selection has a bit for each entry of an index, which has at least two bytes. */
  private static final int INDEX_BYTES_PER_SELECTION_BYTE = 16;

  /** One task's scan and column selection of a tile. */
  private static final int BYTES_PER_RANGE = 256;

  /** One task's plan for a chunk, and its visit. */
  private static final long BYTES_PER_CHUNK = 320;

  private static final long BYTES_PER_COLUMN_CHUNK = 24;

  /** A query that hides earlier cache entries reads its own copy. */
  record SharedIndex(long blobId, int indexLength, long minIndexSequence)
      implements BufferPool.SharedBytes {
    @Override
    public long getByteCount() {
      return TileIndex.estimateHeapBytes(indexLength);
    }
  }

  static MetadataSize estimate(List<TaskRun> runs, long minIndexSequence) {
    Set<Long> blobIds = new HashSet<>();
    Set<SharedIndex> sharedIndexes = new HashSet<>();
    long bytes = 0;
    for (TaskRun run : runs) {
      RunTask task = run.command;
      long bytesPerChunk = estimateBytesPerChunk(run);
      for (int range = 0; range < task.getBlobIdsCount(); range++) {
        bytes += BYTES_PER_RANGE + bytesPerChunk * task.getChunkCounts(range);
        int indexLength = task.getIndexLengths(range);
        if (blobIds.add(task.getBlobIds(range))) {
          bytes += estimateTileBytes(indexLength);
          if (ChunkSource.isIndexShared(indexLength)) {
            sharedIndexes.add(
                new SharedIndex(task.getBlobIds(range), indexLength, minIndexSequence));
            bytes -= TileIndex.estimateHeapBytes(indexLength);
          }
        }
      }
    }
    return new MetadataSize(bytes, sharedIndexes);
  }

  /** Returns the heap that a job needs for a tile, with its index. */
  static long estimateTileBytes(int indexLength) {
    return BYTES_PER_TILE
        + indexLength / INDEX_BYTES_PER_SELECTION_BYTE
        + TileIndex.estimateHeapBytes(indexLength);
  }

  /** Returns the heap that describing one of the task's chunks takes, even an unneeded one. */
  static long estimateBytesPerChunk(TaskRun run) {
    return BYTES_PER_CHUNK + BYTES_PER_COLUMN_CHUNK * run.getScanPlan().getColumnCount();
  }

  long getTotalBytes() {
    return privateBytes + sharedIndexes.stream().mapToLong(SharedIndex::getByteCount).sum();
  }
}

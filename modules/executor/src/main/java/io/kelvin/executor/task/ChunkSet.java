package io.kelvin.executor.task;

import io.kelvin.protocol.proto.RunTask;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * The chunks of a task, as ascending keys. Two chunks can have one key, which at worst groups
 * unrelated tasks.
 */
final class ChunkSet {
  private static final int CHUNK_BIT_COUNT = 20;

  private final long[] keys;

  ChunkSet(RunTask task) {
    LongStream.Builder chunks = LongStream.builder();
    for (int range = 0; range < task.getBlobIdsCount(); range++) {
      long firstKey = getKey(task.getBlobIds(range), task.getFirstChunks(range));
      for (int offset = 0; offset < task.getChunkCounts(range); offset++) {
        chunks.add(firstKey + offset);
      }
    }
    keys = chunks.build().sorted().toArray();
  }

  boolean contains(long blobId, int chunk) {
    return Arrays.binarySearch(keys, getKey(blobId, chunk)) >= 0;
  }

  int getCount() {
    return keys.length;
  }

  boolean intersects(ChunkSet other) {
    for (int index = 0, otherIndex = 0; index < keys.length && otherIndex < other.keys.length; ) {
      int order = Long.compare(keys[index], other.keys[otherIndex]);
      if (order == 0) {
        return true;
      }
      index += order < 0 ? 1 : 0;
      otherIndex += order > 0 ? 1 : 0;
    }
    return false;
  }

  private static long getKey(long blobId, int chunk) {
    return (blobId << CHUNK_BIT_COUNT) + chunk;
  }
}

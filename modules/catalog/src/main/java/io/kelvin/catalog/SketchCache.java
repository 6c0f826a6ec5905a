package io.kelvin.catalog;

import io.kelvin.core.ReadingSketch;
import io.kelvin.core.ReadingSketch.Relation;
import io.kelvin.protocol.CoordinatorMemory;
import io.kelvin.protocol.CoordinatorMemory.Share;
import io.kelvin.protocol.proto.TileComparison;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * The sketches that this coordinator has last received as the leader, by blob id. They are not
 * logged: a tile without one is read, and the comparison returns its sketch.
 */
final class SketchCache {
  /** About 13,000 tiles, with the default heap. */
  private static final long MAX_HEAP_BYTES =
      CoordinatorMemory.ofThisProcess().getBytes(Share.SKETCHES);

  private static final int BYTES_PER_ENTRY = 112;

  private final SequencedMap<Long, ReadingSketch> sketchesByBlobId = new LinkedHashMap<>();
  private long heapBytes;

  /** Empty {@code keys} stand for no sketch. */
  void addSketch(long blobId, List<Integer> keys) {
    if (!keys.isEmpty() && !hasSketch(blobId)) {
      ReadingSketch sketch = new ReadingSketch(keys);
      sketchesByBlobId.put(blobId, sketch);
      heapBytes += estimateHeapBytes(sketch);
      while (heapBytes > MAX_HEAP_BYTES) {
        heapBytes -= estimateHeapBytes(sketchesByBlobId.pollFirstEntry().getValue());
      }
    }
  }

  void addSketches(List<TileComparison> results) {
    for (TileComparison result : results) {
      addSketch(result.getFirst().getBlobId(), result.getFirst().getSketchKeysList());
      addSketch(result.getSecond().getBlobId(), result.getSecond().getSketchKeysList());
    }
  }

  boolean hasSketch(long blobId) {
    return sketchesByBlobId.containsKey(blobId);
  }

  Relation compareTiles(long firstBlobId, long secondBlobId) {
    ReadingSketch first = sketchesByBlobId.get(firstBlobId);
    ReadingSketch second = sketchesByBlobId.get(secondBlobId);
    return first == null || second == null ? Relation.UNKNOWN : first.compareKeys(second);
  }

  private static long estimateHeapBytes(ReadingSketch sketch) {
    return BYTES_PER_ENTRY + (long) Integer.BYTES * sketch.getKeyCount();
  }
}

package io.kelvin.coordinator.query;

import io.kelvin.protocol.proto.PlanShape;
import io.kelvin.protocol.proto.SliceResult;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A query's finished slices, numbered in the order in which the leader learned of them. */
final class SliceLog {
  private final NavigableMap<Long, SliceResult> slicesBySequence = new TreeMap<>();
  private final Map<Integer, Long> sequencesBySlice = new HashMap<>();

  /** The slices that are to be recomputed, each with the result that cannot be read. */
  private final Map<Integer, SliceResult> lostSlices = new TreeMap<>();

  private PlanShape shape = PlanShape.getDefaultInstance();
  private long lastSequence;

  PlanShape getShape() {
    return shape;
  }

  boolean hasShape() {
    return !shape.equals(PlanShape.getDefaultInstance());
  }

  /** Returns a number that grows with every change of the shape or of a slice. */
  long getLastSequence() {
    return lastSequence;
  }

  /** Sets the shape; one with a new plan hash discards the slices. */
  void setShape(PlanShape newShape) {
    if (newShape.getPlanHash() != shape.getPlanHash()) {
      slicesBySequence.clear();
      sequencesBySlice.clear();
      lostSlices.clear();
    }
    if (!newShape.equals(shape)) {
      shape = newShape;
      lastSequence++;
    }
  }

  void putSlices(List<SliceResult> slices) {
    for (SliceResult slice : slices) {
      Long sequence = sequencesBySlice.get(slice.getSlice());
      if (sequence != null) {
        if (slice.equals(slicesBySequence.get(sequence))) {
          continue;
        }
        slicesBySequence.remove(sequence);
      }
      lostSlices.remove(slice.getSlice());
      slicesBySequence.put(++lastSequence, slice);
      sequencesBySlice.put(slice.getSlice(), lastSequence);
    }
  }

  @Nullable SliceResult findSlice(int index) {
    Long sequence = sequencesBySlice.get(index);
    return sequence == null ? null : slicesBySequence.get(sequence);
  }

  /** Marks one of the slices as lost until it has another result. */
  void markLost(SliceResult slice) {
    lostSlices.put(slice.getSlice(), slice);
  }

  boolean isLost(int index) {
    return lostSlices.containsKey(index);
  }

  Collection<SliceResult> getLostSlices() {
    return lostSlices.values();
  }

  int getSliceCount() {
    return sequencesBySlice.size();
  }

  /** Returns the sequence up to which the slices after {@code sequence} fit in one log entry. */
  long findBatchEnd(long sequence) {
    NavigableMap<Long, SliceResult> later = slicesBySequence.tailMap(sequence, false);
    int count = SliceCommits.countBatchSlices(later.values());
    return later.keySet().stream()
        .skip(count)
        .findFirst()
        .map(next -> next - 1)
        .orElse(lastSequence);
  }

  /**
   * Returns the slices whose last change is after {@code sequence}, and at most {@code
   * endSequence}.
   */
  List<SliceResult> getSlicesBetween(long sequence, long endSequence) {
    return List.copyOf(slicesBySequence.subMap(sequence, false, endSequence, true).values());
  }

  /** Returns the slices that were added or changed after {@code sequence}. */
  List<SliceResult> getSlicesAfter(long sequence) {
    return List.copyOf(slicesBySequence.tailMap(sequence, false).values());
  }
}

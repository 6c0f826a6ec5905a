package io.kelvin.catalog;

import io.kelvin.core.Bounds;
import io.kelvin.core.Grid;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Segments in order of blob id. They are kept in small immutable arrays, which take a tenth of the
 * heap of one tree entry per segment, and which a snapshot copies without visiting the segments.
 */
final class SegmentMap {
  private static final int MAX_LEAF_LENGTH = 64;
  private static final int ROWS_PER_SCANNED_LEAF = 8;

  /** A compaction numbers its segments region by region, so a leaf's bounds are narrow. */
  private static final class Leaf {
    final Segment[] segments;

    /** Computed by the first search. */
    private @Nullable Bounds bounds;

    /** Computed by the first scan of replicas, so that later ones load no other segment. */
    private int @Nullable [] replicaSetIds;

    Leaf(Segment[] segments) {
      this.segments = segments;
    }

    int[] getReplicaSetIds(WorkBudget budget) {
      if (replicaSetIds == null) {
        budget.chargeRows((long) segments.length * WorkBudget.ROWS_PER_SEGMENT);
        replicaSetIds = new int[segments.length];
        Arrays.setAll(replicaSetIds, index -> segments[index].getReplicaSetId());
      }
      return replicaSetIds;
    }

    boolean intersects(Grid grid) {
      if (bounds == null) {
        bounds =
            Arrays.stream(segments)
                .map(Segment::getBounds)
                .filter(Objects::nonNull)
                .reduce(Bounds::union)
                .orElse(null);
      }
      return bounds != null && grid.intersects(bounds);
    }
  }

  /** By the blob id of their first segment; none is empty. */
  private final NavigableMap<Long, Leaf> leaves = new TreeMap<>();

  private int size;

  int getSize() {
    return size;
  }

  @Nullable Segment findSegment(long blobId) {
    Map.Entry<Long, Leaf> entry = leaves.floorEntry(blobId);
    if (entry == null) {
      return null;
    }
    Segment[] leaf = entry.getValue().segments;
    int index = countSegmentsBelow(leaf, blobId);
    return index < leaf.length && leaf[index].getBlobId() == blobId ? leaf[index] : null;
  }

  /** Adds a segment whose blob id is absent. */
  void addSegment(Segment segment) {
    size++;
    Long floorKey = leaves.floorKey(segment.getBlobId());
    Segment[] leaf =
        leaves.isEmpty()
            ? new Segment[0]
            : removeLeaf(floorKey == null ? leaves.firstKey() : floorKey);
    int index = countSegmentsBelow(leaf, segment.getBlobId());
    Segment[] grown = Arrays.copyOf(leaf, leaf.length + 1);
    System.arraycopy(leaf, index, grown, index + 1, leaf.length - index);
    grown[index] = segment;
    if (grown.length <= MAX_LEAF_LENGTH) {
      addLeaf(grown);
    } else {
      // Ids mostly ascend, so an append leaves the leaf full.
      int cut = index == leaf.length ? index : grown.length / 2;
      addLeaf(Arrays.copyOf(grown, cut));
      addLeaf(Arrays.copyOfRange(grown, cut, grown.length));
    }
  }

  /** Removes a segment whose blob id is present. */
  void removeSegment(long blobId) {
    size--;
    Segment[] leaf = removeLeaf(leaves.floorEntry(blobId).getKey());
    int index = countSegmentsBelow(leaf, blobId);
    Segment[] shrunk = Arrays.copyOf(leaf, leaf.length - 1);
    System.arraycopy(leaf, index + 1, shrunk, index, shrunk.length - index);
    if (shrunk.length > 0) {
      addLeaf(shrunk);
    }
  }

  /** Adds one immutable list of segments per leaf to {@code target}. */
  void copyLeavesTo(List<? super List<Segment>> target) {
    leaves.values().forEach(leaf -> target.add(Arrays.asList(leaf.segments)));
  }

  Stream<Segment> streamSegments() {
    return leaves.values().stream().flatMap(leaf -> Arrays.stream(leaf.segments));
  }

  /** Passes the segments that intersect {@code grid} to {@code visitor}. */
  void visitSegments(Grid grid, WorkBudget budget, Consumer<Segment> visitor) {
    for (Leaf leaf : leaves.values()) {
      boolean hadBounds = leaf.bounds != null;
      boolean intersects = leaf.intersects(grid);
      budget.chargeRows(
          (intersects || !hadBounds ? leaf.segments.length : 1L) * WorkBudget.ROWS_PER_SEGMENT);
      if (intersects) {
        for (Segment segment : leaf.segments) {
          Bounds bounds = segment.getBounds();
          if (bounds != null && grid.intersects(bounds)) {
            visitor.accept(segment);
          }
        }
      }
    }
  }

  /**
   * Passes the segments from {@code firstBlobId} on whose replica sets pass {@code setFilter} to
   * {@code tryAdd}. Returns the next blob id if that returns false, or {@code budget} runs out.
   */
  OptionalLong scanReplicaSets(
      long firstBlobId, IntPredicate setFilter, WorkBudget budget, Predicate<Segment> tryAdd) {
    Long floorKey = leaves.floorKey(firstBlobId);
    for (Map.Entry<Long, Leaf> entry :
        (floorKey == null ? leaves : leaves.tailMap(floorKey)).entrySet()) {
      Leaf leaf = entry.getValue();
      if (budget.isExhausted()) {
        return OptionalLong.of(Math.max(firstBlobId, entry.getKey()));
      }
      int[] setIds = leaf.getReplicaSetIds(budget);
      budget.chargeRows(ROWS_PER_SCANNED_LEAF);
      int start = entry.getKey() < firstBlobId ? countSegmentsBelow(leaf.segments, firstBlobId) : 0;
      for (int index = start; index < setIds.length; index++) {
        if (setFilter.test(setIds[index]) && !tryAdd.test(leaf.segments[index])) {
          return OptionalLong.of(leaf.segments[index].getBlobId());
        }
      }
    }
    return OptionalLong.empty();
  }

  /** Unlike a stream of a tree's tail, this does not first count the tail. */
  Iterable<Segment> getSegmentsFrom(long firstBlobId) {
    Long floorKey = leaves.floorKey(firstBlobId);
    Collection<Leaf> tail = (floorKey == null ? leaves : leaves.tailMap(floorKey)).values();
    return () ->
        StreamSupport.stream(
                Spliterators.spliteratorUnknownSize(tail.iterator(), Spliterator.ORDERED), false)
            .map(leaf -> leaf.segments)
            .flatMap(
                leaf -> Arrays.stream(leaf, countSegmentsBelow(leaf, firstBlobId), leaf.length))
            .iterator();
  }

  private void addLeaf(Segment[] leaf) {
    leaves.put(leaf[0].getBlobId(), new Leaf(leaf));
  }

  private Segment[] removeLeaf(long firstBlobId) {
    return Objects.requireNonNull(leaves.remove(firstBlobId)).segments;
  }

  private static int countSegmentsBelow(Segment[] leaf, long blobId) {
    int low = 0;
    int high = leaf.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (leaf[middle].getBlobId() < blobId) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}

package io.kelvin.catalog;

import io.kelvin.core.Bounds;
import io.kelvin.core.Grid;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Segments in order of blob id. They are kept in small immutable arrays, which take a tenth of the
 * heap of one tree entry per segment, and which a snapshot copies without visiting the segments.
 */
final class SegmentMap {
  private static final int MAX_LEAF_LENGTH = 64;

  /** A compaction numbers its segments region by region, so a leaf's bounds are narrow. */
  private static final class Leaf {
    final Segment[] segments;

    /** Computed by the first search. */
    private @Nullable Bounds bounds;

    Leaf(Segment[] segments) {
      this.segments = segments;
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

  void copyTo(List<? super Segment> target) {
    leaves.values().forEach(leaf -> target.addAll(Arrays.asList(leaf.segments)));
  }

  Stream<Segment> streamSegments() {
    return leaves.values().stream().flatMap(leaf -> Arrays.stream(leaf.segments));
  }

  /** Passes the segments that intersect {@code grid} to {@code visitor}. */
  void visitSegments(Grid grid, Consumer<Segment> visitor) {
    for (Leaf leaf : leaves.values()) {
      if (leaf.intersects(grid)) {
        for (Segment segment : leaf.segments) {
          Bounds bounds = segment.getBounds();
          if (bounds != null && grid.intersects(bounds)) {
            visitor.accept(segment);
          }
        }
      }
    }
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

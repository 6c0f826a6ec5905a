package io.kelvin.catalog;

import io.kelvin.core.Bounds;
import io.kelvin.core.CellMapping;
import io.kelvin.core.Grid;
import io.kelvin.core.ZOrder;
import io.kelvin.protocol.PackedBox;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Two bounding-volume trees over the rows of a block, one ordered by time and one by location. They
 * make the cost of a search independent of the order in which tiles were ingested; see
 * journal/catalog-layout.md.
 */
final class SearchIndex {
  private static final int LEAF_SIZE = 16;

  /** A query that selects more than this share both ways reads the rows in sequence instead. */
  private static final double MAX_INDEXED_SHARE = 0.25;

  /** The size of a search, by which a tree is chosen; {@code endMillis} is exclusive. */
  private record Window(
      long startMillis, long endMillis, double widthDegrees, double heightDegrees) {}

  private final int rowCount;
  private final Tree timeTree;
  private final Tree locationTree;

  SearchIndex(RowBlock block) {
    rowCount = block.getRowCount();
    // Dividing by 2^10 makes any time of the next million years fit beside a row number.
    timeTree = new Tree(block, bounds -> bounds.minTimeMillis() >> 10);
    locationTree = new Tree(block, SearchIndex::getMortonCode);
  }

  int getRowCount() {
    return rowCount;
  }

  /** Visits a superset of the rows that intersect {@code grid}, each once. */
  void visitCandidates(Grid grid, IntConsumer visitor) {
    CellMapping.Extent extent = grid.mapping().getExtent();
    double degreesPerUnit = grid.mapping().getDegreesPerUnit();
    visitCandidates(
        grid::intersects,
        new Window(
            grid.startMillis(),
            grid.endMillis(),
            extent.spanX() * degreesPerUnit,
            extent.getSpanY() * degreesPerUnit),
        visitor);
  }

  /** Visits a superset of the rows that {@link Overlap#intersects intersect} {@code bounds}. */
  void visitCandidates(Bounds bounds, IntConsumer visitor) {
    visitCandidates(
        other -> Overlap.intersects(bounds, other),
        new Window(
            bounds.minTimeMillis(),
            bounds.maxTimeMillis() + 1,
            bounds.east() - bounds.west(),
            bounds.north() - bounds.south()),
        visitor);
  }

  private void visitCandidates(Predicate<Bounds> intersects, Window window, IntConsumer visitor) {
    if (timeTree.rows.length == 0) {
      return;
    }
    Bounds root = timeTree.getBounds(1);
    if (!intersects.test(root)) {
      return;
    }
    double start = (double) root.minTimeMillis();
    double end = (double) root.maxTimeMillis() + 1;
    double overlap =
        Math.min(end, (double) window.endMillis()) - Math.max(start, (double) window.startMillis());
    double timeShare = overlap / (end - start);
    double areaShare =
        computeShare(window.widthDegrees(), root.east() - root.west())
            * computeShare(window.heightDegrees(), root.north() - root.south());
    if (Math.min(timeShare, areaShare) > MAX_INDEXED_SHARE) {
      IntStream.range(0, rowCount).forEach(visitor);
    } else {
      (timeShare < areaShare ? timeTree : locationTree).visitNode(1, intersects, visitor);
    }
  }

  private static double computeShare(double partDegrees, double totalDegrees) {
    return partDegrees >= totalDegrees ? 1 : partDegrees / totalDegrees;
  }

  private static long getMortonCode(Bounds bounds) {
    int column = (int) (((bounds.west() + bounds.east()) / 2 + 180) % 360 * 64);
    int row = (int) (((bounds.south() + bounds.north()) / 2 + 90) * 64);
    return ZOrder.interleaveBits(column, row);
  }

  /** A complete binary tree in arrays: node 1 is the root, and n has children 2n and 2n + 1. */
  private static final class Tree {
    private final char[] rows;
    private final int firstLeaf;
    private final long[] boxes;

    /** An empty node has a minimum time above its maximum. */
    private final long[] minTimes;

    private final long[] maxTimes;

    Tree(RowBlock block, ToLongFunction<Bounds> sortKey) {
      rows = sortRows(block, sortKey);
      firstLeaf = Integer.highestOneBit(Math.max(1, 2 * Math.ceilDiv(rows.length, LEAF_SIZE) - 1));
      boxes = new long[2 * firstLeaf];
      minTimes = new long[2 * firstLeaf];
      maxTimes = new long[2 * firstLeaf];
      buildNode(1, block);
    }

    private static char[] sortRows(RowBlock block, ToLongFunction<Bounds> sortKey) {
      long[] keys = new long[block.getRowCount()];
      int count = 0;
      for (int row = 0; row < keys.length; row++) {
        Bounds bounds = block.getBounds(row);
        if (bounds != null) {
          keys[count++] = sortKey.applyAsLong(bounds) << Character.SIZE | row;
        }
      }
      Arrays.sort(keys, 0, count);
      char[] rows = new char[count];
      for (int index = 0; index < count; index++) {
        rows[index] = (char) keys[index];
      }
      return rows;
    }

    private @Nullable Bounds buildNode(int node, RowBlock block) {
      Bounds bounds = null;
      if (node < firstLeaf) {
        bounds = unite(buildNode(2 * node, block), buildNode(2 * node + 1, block));
      } else {
        for (int index = getLeafStart(node); index < getLeafStart(node + 1); index++) {
          bounds = unite(bounds, block.getBounds(rows[index]));
        }
      }
      boxes[node] = bounds == null ? 0 : PackedBox.pack(bounds);
      minTimes[node] = bounds == null ? Long.MAX_VALUE : bounds.minTimeMillis();
      maxTimes[node] = bounds == null ? Long.MIN_VALUE : bounds.maxTimeMillis();
      return bounds;
    }

    void visitNode(int node, Predicate<Bounds> intersects, IntConsumer visitor) {
      if (minTimes[node] > maxTimes[node] || !intersects.test(getBounds(node))) {
        return;
      }
      if (node < firstLeaf) {
        visitNode(2 * node, intersects, visitor);
        visitNode(2 * node + 1, intersects, visitor);
      } else {
        for (int index = getLeafStart(node); index < getLeafStart(node + 1); index++) {
          visitor.accept(rows[index]);
        }
      }
    }

    Bounds getBounds(int node) {
      return PackedBox.unpack(boxes[node], minTimes[node], maxTimes[node]);
    }

    private int getLeafStart(int node) {
      return Math.min(rows.length, (node - firstLeaf) * LEAF_SIZE);
    }

    private static @Nullable Bounds unite(@Nullable Bounds first, @Nullable Bounds second) {
      return first == null ? second : second == null ? first : first.union(second);
    }
  }
}

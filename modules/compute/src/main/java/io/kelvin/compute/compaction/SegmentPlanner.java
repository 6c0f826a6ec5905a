package io.kelvin.compute.compaction;

import static io.kelvin.compute.compaction.ChunkTable.AXIS_COUNT;
import static io.kelvin.compute.compaction.ChunkTable.TIME_AXIS;

import io.kelvin.protocol.proto.CompactionPlan;
import io.kelvin.protocol.proto.SegmentGroup;
import io.kelvin.protocol.proto.SegmentPlan;
import io.kelvin.protocol.proto.SegmentShape;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Assigns each chunk of a batch to one segment. The plan is a function of the chunks and the shape.
 *
 * <p>The segments are the leaves of a k-d tree over longitude, latitude and time, and have nearly
 * equal sizes. Each cut is along the axis that minimizes the expected number of halves that a query
 * of the shape's extent meets. So a dense site is cut in time, and so are chunks that each span the
 * globe. See journal/compaction-job.md.
 */
final class SegmentPlanner {
  private final ChunkTable chunks;
  private final SegmentShape shape;
  private final CompactionPlan.Builder plan = CompactionPlan.newBuilder();

  /** The chunks' rows; each node of the tree is a range of this array. */
  private final int[] rows;

  private final long[] sortKeys;

  private SegmentPlanner(ChunkTable chunks, SegmentShape shape) {
    this.chunks = chunks;
    this.shape = shape;
    rows = new int[chunks.getRowCount()];
    Arrays.setAll(rows, row -> row);
    sortKeys = new long[rows.length];
  }

  static CompactionPlan planSegments(ChunkTable chunks, SegmentShape shape) {
    SegmentPlanner planner = new SegmentPlanner(chunks, shape);
    int rowCount = chunks.getRowCount();
    if (rowCount > 0) {
      long segmentCount = Math.ceilDiv(planner.sumWeights(0, rowCount), shape.getSegmentBytes());
      planner.splitRange(0, rowCount, segmentCount, null);
    }
    return planner.plan.build();
  }

  /**
   * Adds up to {@code segmentCount} segments to {@code openGroup}, or else to new groups; more if
   * their files differ in packing or variables.
   */
  private void splitRange(
      int start, int end, long segmentCount, SegmentGroup.@Nullable Builder openGroup) {
    boolean isLeaf = segmentCount <= 1 || end - start == 1;
    long weight = sumWeights(start, end);
    if (openGroup == null && (isLeaf || weight <= shape.getTaskBytes())) {
      splitRange(start, end, segmentCount, plan.addGroupsBuilder());
    } else if (openGroup != null && isLeaf) {
      if (chunks.canShareSegment(rows, start, end)) {
        openGroup.addSegments(createSegment(start, end));
      } else {
        splitRange(start, end, 2, openGroup);
      }
    } else {
      long firstCount = segmentCount / 2;
      int cut = cutAlongBestAxis(start, end, (double) weight * firstCount / segmentCount);
      splitRange(start, cut, firstCount, openGroup);
      splitRange(cut, end, segmentCount - firstCount, openGroup);
    }
  }

  /** Reorders the range, and returns the start of its second part. Neither part is empty. */
  private int cutAlongBestAxis(int start, int end, double firstWeight) {
    int bestAxis = 0;
    double bestCost = Double.POSITIVE_INFINITY;
    for (int axis = 0; axis < AXIS_COUNT; axis++) {
      int cut = cutAlongAxis(start, end, firstWeight, axis);
      double cost = computeQueryVolume(start, cut) + computeQueryVolume(cut, end);
      if (cost < bestCost) {
        bestCost = cost;
        bestAxis = axis;
      }
    }
    return cutAlongAxis(start, end, firstWeight, bestAxis);
  }

  private int cutAlongAxis(int start, int end, double firstWeight, int axis) {
    for (int index = start; index < end; index++) {
      int row = rows[index];
      int bits =
          Float.floatToIntBits(chunks.getLowerBound(row, axis) + chunks.getUpperBound(row, axis));
      // Negative floats order inversely to their bits.
      sortKeys[index] = (long) (bits ^ (bits >> 31 >>> 1)) << Integer.SIZE | row;
    }
    Arrays.sort(sortKeys, start, end);
    for (int index = start; index < end; index++) {
      rows[index] = (int) sortKeys[index];
    }
    int cut = start + 1;
    long weight = chunks.getWeight(rows[start]);
    while (cut < end - 1 && weight + chunks.getWeight(rows[cut]) / 2.0 <= firstWeight) {
      weight += chunks.getWeight(rows[cut++]);
    }
    return cut;
  }

  /** Returns the volume of the positions at which a query meets the range's bounding box. */
  private double computeQueryVolume(int start, int end) {
    double volume = 1;
    for (int axis = 0; axis < AXIS_COUNT; axis++) {
      float lowerBound = Float.POSITIVE_INFINITY;
      float upperBound = Float.NEGATIVE_INFINITY;
      for (int index = start; index < end; index++) {
        lowerBound = Math.min(lowerBound, chunks.getLowerBound(rows[index], axis));
        upperBound = Math.max(upperBound, chunks.getUpperBound(rows[index], axis));
      }
      double queryExtent =
          axis == TIME_AXIS ? (double) shape.getQueryMillis() : shape.getQueryDegrees();
      volume *= upperBound - lowerBound + queryExtent;
    }
    return volume;
  }

  private long sumWeights(int start, int end) {
    long weight = 0;
    for (int index = start; index < end; index++) {
      weight += chunks.getWeight(rows[index]);
    }
    return weight;
  }

  private SegmentPlan createSegment(int start, int end) {
    Arrays.sort(rows, start, end);
    SegmentPlan.Builder segment = SegmentPlan.newBuilder();
    long inputBytes = 0;
    for (int index = start; index < end; ) {
      int inputIndex = chunks.getInputIndex(rows[index]);
      int firstChunk = chunks.getChunk(rows[index]);
      int chunkCount = 0;
      while (index < end
          && chunks.getInputIndex(rows[index]) == inputIndex
          && chunks.getChunk(rows[index]) == firstChunk + chunkCount) {
        inputBytes += chunks.getLength(rows[index++]);
        chunkCount++;
      }
      segment.addInputIndices(inputIndex).addFirstChunks(firstChunk).addChunkCounts(chunkCount);
    }
    return segment.setInputBytes(inputBytes).build();
  }
}

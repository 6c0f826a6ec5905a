package io.kelvin.result;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A partition of an array's inner chunks into equal boxes, the outer chunks. Each becomes one file:
 * a shard, or a merged chunk. Immutable.
 */
public final class ChunkGrouping {
  /** A result of 1 TB then has at most 8,000 full shards. */
  private static final int MAX_SHARD_BYTES = 256 << 20;

  /** A reader loads the whole index of a shard for any one chunk. */
  private static final int MAX_CHUNKS_PER_SHARD = 4096;

  /** The outer chunk of an inner one, and the inner one's row-major index in it. */
  public record Location(int outerIndex, int slot) {}

  private final ChunkGrid innerGrid;
  private final ChunkGrid outerGrid;
  private final int[] innerShape;
  private final int[] outerShape;

  /** The inner chunks of an outer one, on each axis. */
  private final int[] slotShape;

  /** Creates outer chunks of at most {@code maxSlotCount} inner ones, and at least one. */
  ChunkGrouping(ChunkGrid innerGrid, int maxSlotCount) {
    this.innerGrid = innerGrid;
    innerShape = innerGrid.getShape();
    slotShape = chooseSlotShape(innerShape, innerGrid.getChunkShape(), maxSlotCount);
    ArrayMetadata metadata = innerGrid.getMetadata();
    List<Dimension> dimensions = new ArrayList<>();
    for (Dimension inner : metadata.dimensions()) {
      int chunkLength = inner.chunkLength() * slotShape[dimensions.size()];
      dimensions.add(new Dimension(inner.name(), inner.length(), chunkLength));
    }
    outerGrid = new ChunkGrid(innerGrid.getName(), metadata.withDimensions(dimensions));
    outerShape = outerGrid.getShape();
  }

  public static ChunkGrouping forShards(ChunkGrid grid) {
    return new ChunkGrouping(
        grid, Math.min(MAX_CHUNKS_PER_SHARD, MAX_SHARD_BYTES / grid.getChunkBytes()));
  }

  /**
   * Doubles the shortest side until the limit. Axes whose chunks have one element, such as time,
   * come last, so that a reader of one map decodes as few others as possible.
   */
  private static int[] chooseSlotShape(int[] gridShape, int[] chunkShape, int maxSlotCount) {
    int[] shape = new int[gridShape.length];
    Arrays.fill(shape, 1);
    while (2L * ChunkGrid.multiplyAll(shape) <= maxSlotCount) {
      int chosenAxis = -1;
      long minLength = Long.MAX_VALUE;
      for (int axis = shape.length - 1; axis >= 0; axis--) {
        long length =
            chunkShape[axis] == 1 ? Long.MAX_VALUE - 1 : (long) shape[axis] * chunkShape[axis];
        if (shape[axis] < gridShape[axis] && length < minLength) {
          chosenAxis = axis;
          minLength = length;
        }
      }
      if (chosenAxis < 0) {
        break;
      }
      shape[chosenAxis] = Math.min(2 * shape[chosenAxis], gridShape[chosenAxis]);
    }
    return shape;
  }

  public ChunkGrid getInnerGrid() {
    return innerGrid;
  }

  public ChunkGrid getOuterGrid() {
    return outerGrid;
  }

  /** Returns the inner chunks of an outer one, with those beyond the array's edge. */
  public int getSlotCount() {
    return ChunkGrid.multiplyAll(slotShape);
  }

  public Location locateChunk(int innerIndex) {
    int[] position = ChunkGrid.toPosition(innerIndex, innerShape);
    int outerIndex = 0;
    int slot = 0;
    for (int axis = 0; axis < position.length; axis++) {
      outerIndex = outerIndex * outerShape[axis] + position[axis] / slotShape[axis];
      slot = slot * slotShape[axis] + position[axis] % slotShape[axis];
    }
    return new Location(outerIndex, slot);
  }

  int[] getSlotPosition(int slot) {
    return ChunkGrid.toPosition(slot, slotShape);
  }
}

package io.kelvin.result;

import io.kelvin.core.BlockLayout;
import io.kelvin.core.Grid;
import io.kelvin.core.GroupAxis;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The dimensions of a grid, and the chunk that each block is along them. Immutable. */
final class BlockDimensions {
  private final BlockLayout layout;
  private final List<Dimension> dimensions = new ArrayList<>();

  BlockDimensions(BlockLayout layout) {
    this.layout = layout;
    Grid grid = layout.grid();
    int layerCount = layout.layersPerBlock();
    for (GroupAxis axis : grid.grouping().getAxes().reversed()) {
      int chunkLength = Math.min(layerCount, axis.getLength());
      dimensions.addFirst(new Dimension(axis.getName(), axis.getLength(), chunkLength));
      layerCount /= chunkLength;
    }
    if (grid.hasTimeStep()) {
      dimensions.addFirst(new Dimension(Coordinate.TIME, grid.getStepCount(), layerCount));
    }
    List<String> names = grid.mapping().getDimensionNames();
    if (names.size() > 1) {
      dimensions.add(new Dimension(names.getFirst(), grid.height(), 1 << layout.heightLog2()));
    }
    dimensions.add(new Dimension(names.getLast(), grid.width(), 1 << layout.widthLog2()));
  }

  List<Dimension> getDimensions() {
    return Collections.unmodifiableList(dimensions);
  }

  /** Returns a text such as {@code 3.7}. */
  String formatChunkIndices(int block) {
    long rasterIndex =
        ((long) layout.getLayerRange(block) * layout.getBlockRowCount() + layout.getBlockRow(block))
                * layout.getBlockColumnCount()
            + layout.getBlockColumn(block);
    String[] indices = new String[dimensions.size()];
    for (int axis = indices.length - 1; axis >= 0; axis--) {
      indices[axis] = Long.toString(rasterIndex % getChunkCount(axis));
      rasterIndex /= getChunkCount(axis);
    }
    return String.join(".", indices);
  }

  /** Returns the block at the leading chunk indices of {@code text}, or -1. */
  int parseBlock(String text) {
    String[] indices = text.split("\\.", dimensions.size() + 1);
    int rasterIndex = 0;
    for (int axis = 0; axis < dimensions.size(); axis++) {
      int index = axis < indices.length ? parseIndex(indices[axis], getChunkCount(axis)) : -1;
      if (index < 0) {
        return -1;
      }
      rasterIndex = rasterIndex * getChunkCount(axis) + index;
    }
    int position = rasterIndex % layout.getSpatialBlockCount();
    return layout.getBlockIndex(
        rasterIndex / layout.getSpatialBlockCount(),
        position / layout.getBlockColumnCount(),
        position % layout.getBlockColumnCount());
  }

  private int getChunkCount(int axis) {
    return Math.ceilDiv(dimensions.get(axis).length(), dimensions.get(axis).chunkLength());
  }

  /** Returns a negative number unless {@code text} is an integer in [0, limit). */
  static int parseIndex(String text, int limit) {
    try {
      int index = Integer.parseInt(text);
      return index < limit ? index : -1;
    } catch (NumberFormatException notAnInteger) {
      return -1;
    }
  }
}

package io.kelvin.scan;

import static io.kelvin.format.TileIndex.TIME_COLUMN;

import io.kelvin.core.Bounds;
import io.kelvin.core.Grid;
import io.kelvin.core.GroupAxis;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the time step and the groups that all readings of a chunk share. Thread-safe. */
final class LayerPlanner {
  /** The index on an axis on which a chunk's readings may differ. */
  static final int VARIES = -1;

  /**
   * A compiled {@link GroupAxis}.
   *
   * @param bareColumn the column of {@link GroupAxis#findBareVariable}, or -1
   */
  record Key(GroupAxis axis, Node node, Program program, int bareColumn) {
    boolean isFloat32(boolean[] float32Columns) {
      return bareColumn >= 0 && float32Columns[bareColumn];
    }
  }

  final Grid grid;
  final List<Key> keys = new ArrayList<>();

  /** {@code graph} must already have every column of the query, with those of the keys. */
  LayerPlanner(Grid grid, ExpressionGraph graph) {
    this.grid = grid;
    for (GroupAxis axis : grid.grouping().getAxes()) {
      Node node = graph.add(axis.getKey());
      String variable = axis.findBareVariable();
      Program program = ProgramCompiler.compileValues(graph, List.of(node));
      keys.add(new Key(axis, node, program, variable == null ? -1 : graph.addColumn(variable)));
    }
  }

  /**
   * Returns a chunk's time step, followed by its index on each group axis; any may be {@link
   * #VARIES}. Returns null if no reading is in a group.
   *
   * @param ranges by node
   */
  int @Nullable [] findIndices(Bounds bounds, ValueRange[] ranges, boolean[] float32Columns) {
    int[] indices = new int[1 + keys.size()];
    int firstStep = grid.findStep(bounds.minTimeMillis());
    indices[0] = firstStep == grid.findStep(bounds.maxTimeMillis()) ? firstStep : VARIES;
    for (int position = 0; position < keys.size(); position++) {
      Key key = keys.get(position);
      GroupAxis axis = key.axis();
      ValueRange range = ranges[key.node().id()];
      boolean isFloat32 = key.isFloat32(float32Columns);
      if (range.isAlwaysMissing() || !axis.matchesRange(range.min(), range.max(), isFloat32)) {
        return null;
      }
      int index = axis.findIndex(range.min(), isFloat32);
      boolean isShared =
          index != GroupAxis.UNMATCHED
              && index == axis.findIndex(range.max(), isFloat32)
              && (axis.hasEdges() ? !range.mayBeMissing() : range.isConstant());
      indices[1 + position] = isShared ? index : VARIES;
    }
    return indices;
  }

  /** Returns {@link ChunkPlan#layer}. */
  int getLayer(int[] indices) {
    int layer = indices[0];
    for (int position = 0; position < keys.size() && layer != VARIES; position++) {
      int index = indices[1 + position];
      layer = index == VARIES ? VARIES : layer * keys.get(position).axis().getLength() + index;
    }
    return layer;
  }

  /** Sets {@code isNeeded} for the columns that determine the indices that vary. */
  void markColumns(int[] indices, boolean[] isNeeded) {
    isNeeded[TIME_COLUMN] |= indices[0] == VARIES;
    for (int position = 0; position < keys.size(); position++) {
      for (int column : keys.get(position).program().columns()) {
        isNeeded[column] |= indices[1 + position] == VARIES;
      }
    }
  }
}

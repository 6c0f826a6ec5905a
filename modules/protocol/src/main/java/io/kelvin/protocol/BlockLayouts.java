package io.kelvin.protocol;

import io.kelvin.core.BlockLayout;
import io.kelvin.core.Grid;
import io.kelvin.protocol.proto.PlanShape;

/** Converts a plan's shape to its block layout. */
public final class BlockLayouts {
  private BlockLayouts() {}

  public static BlockLayout create(Grid grid, PlanShape shape) {
    return new BlockLayout(
        grid, shape.getBlockWidthLog2(), shape.getBlockHeightLog2(), shape.getStepsPerBlock());
  }
}

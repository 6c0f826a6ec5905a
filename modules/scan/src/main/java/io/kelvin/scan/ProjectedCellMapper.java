package io.kelvin.scan;

import io.kelvin.core.BlockLayout;
import io.kelvin.core.CellMapping;
import io.kelvin.core.ProjectedMapping;

/** Maps to the cells of a {@link ProjectedMapping}. */
final class ProjectedCellMapper extends CellMapper {
  private final CellMapping.Locator locator;
  private final double[] fractionalColumns = new double[Page.LENGTH];
  private final double[] fractionalRows = new double[Page.LENGTH];

  ProjectedCellMapper(BlockLayout layout, ProjectedMapping mapping) {
    super(layout);
    locator = mapping.newWrappingLocator();
  }

  @Override
  void mapPage(
      ChunkPlan chunkPlan,
      PageColumn latitudes,
      PageColumn longitudes,
      int step,
      long[] selection,
      int start,
      int count) {
    locator.locate(
        latitudes.getValues(), longitudes.getValues(), count, fractionalColumns, fractionalRows);
    AxisKernels.mapRange(fractionalColumns, 0, layout.grid().width(), 0, 1, columns, count);
    AxisKernels.mapRange(fractionalRows, 0, layout.grid().height(), 0, 1, rows, count);
    AxisKernels.deselectNegative(columns, rows, selection, count);
    combineIndices(step, count);
  }
}

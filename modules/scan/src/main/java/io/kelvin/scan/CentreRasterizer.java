package io.kelvin.scan;

import io.kelvin.core.BlockLayout;
import io.kelvin.core.GeographicMapping;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cells whose centre a {@link MapPolygon} covers, by winding numbers along each row. A
 * centre on a side belongs to the polygon above it or to its right, so that of two neighbours
 * exactly one covers it.
 */
final class CentreRasterizer extends Rasterizer {
  private @Nullable MaskIndex mask;

  CentreRasterizer(BlockLayout layout, MapPolygon polygon, OverlapBatches batches) {
    super(layout, polygon, batches);
  }

  /** Omits the cells whose centre is outside {@code newMask}, which needs a geographic grid. */
  void setMask(@Nullable MaskIndex newMask) {
    mask = newMask;
  }

  @Override
  void addRow(int step, int row) {
    double level = polygon.getLevel(row + 0.5);
    for (int side = 0; side < polygon.starts.count; side++) {
      // Both neighbours compute the crossing from the lower end, and so get the same bits.
      boolean isRising = polygon.starts.y[side] < polygon.ends.y[side];
      Vertices low = isRising ? polygon.starts : polygon.ends;
      Vertices high = isRising ? polygon.ends : polygon.starts;
      if (low.y[side] <= level && level < high.y[side]) {
        double fraction = (level - low.y[side]) / (high.y[side] - low.y[side]);
        double crossing = low.x[side] + fraction * (high.x[side] - low.x[side]);
        int column = Math.clamp((long) Math.ceil(crossing - 0.5), firstColumn, endColumn);
        differences[column - firstColumn] += isRising ? 1 : -1;
      }
    }
    int firstCell = layout.getCellInBlock(step, row, firstColumn);
    long windingNumber = 0;
    for (int index = 0; index < endColumn - firstColumn; index++) {
      windingNumber += differences[index];
      differences[index] = 0;
      if (windingNumber != 0 && isInMask(row, firstColumn + index)) {
        batches.addCell(firstCell + index, 1, 1);
      }
    }
    differences[endColumn - firstColumn] = 0;
  }

  private boolean isInMask(int row, int column) {
    if (mask == null) {
      return true;
    }
    var mapping = (GeographicMapping) layout.grid().mapping();
    return mask.containsReading(
        mapping.south() + (row + 0.5) / mapping.getRowScale(),
        mapping.west() + (column + 0.5) / mapping.getColumnScale());
  }
}

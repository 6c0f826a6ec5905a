package io.kelvin.scan;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.core.BlockLayout;
import io.kelvin.core.GeographicMapping;
import io.kelvin.core.Grid;
import io.kelvin.core.QueryParser;
import java.util.Arrays;
import java.util.Random;
import java.util.function.DoubleUnaryOperator;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class CellMapperTest {
  private static final int COUNT = 256;

  /** Most coordinates are within a few approximation errors of the edge of a cell. */
  @Property(tries = 10_000, seed = "1")
  void float32MappingIsExactNearCellEdges(@ForAll long seed) {
    Random random = new Random(seed);
    double size = Math.scalb(random.nextDouble(40, 80), -random.nextInt(12));
    double west = random.nextBoolean() ? -size / 3 : random.nextDouble(-180, 180);
    double south = random.nextBoolean() ? -size / 3 : random.nextDouble(-90, 10);
    Grid grid =
        QueryParser.parse(
                """
                {"dataset": "test", "bbox": [%s, %s, %s, %s], "grid": {"width": %d, "height": %d},
                 "aggregates": {"total": {"op": "count"}}}"""
                    .formatted(
                        west, south, west + size, south + size, drawSide(random), drawSide(random)))
            .grid();
    GeographicMapping mapping = (GeographicMapping) grid.mapping();
    float[] longitudes = drawCoordinates(random, west, size, grid.width());
    float[] latitudes = drawCoordinates(random, south, size, grid.height());
    Float32Axis columns =
        createAxis(
            longitudes,
            mapping.getColumnScale(),
            degrees -> mapping.getColumnPosition(degrees - west));
    Float32Axis rows = createAxis(latitudes, mapping.getRowScale(), mapping::getRowPosition);
    Assume.that(columns != null && rows != null);
    BlockLayout layout = new BlockLayout(grid, 12, 12, 1);
    GeographicCellMapper mapper = new GeographicCellMapper(layout, mapping);

    // Short pages keep the number of uncertain readings below that of the float64 fallback.
    for (int start = 0; start < COUNT; start += 32) {
      float[] pageLatitudes =
          Arrays.copyOf(Arrays.copyOfRange(latitudes, start, start + 32), Page.LENGTH);
      float[] pageLongitudes =
          Arrays.copyOf(Arrays.copyOfRange(longitudes, start, start + 32), Page.LENGTH);
      mapper.mapFloat32(
          pageLatitudes, pageLongitudes, new ChunkPlan.Float32Axes(rows, columns), 0, 0, 32);
      for (int index = 0; index < 32; index++) {
        int row = mapping.findRow(pageLatitudes[index]);
        int column = mapping.findColumn(pageLongitudes[index]);
        assertEquals(layout.getCellInBlock(0, row, column), mapper.cells[index]);
      }
    }
  }

  private static int drawSide(Random random) {
    return 3 + random.nextInt(1 << random.nextInt(12));
  }

  private static float[] drawCoordinates(Random random, double origin, double size, int cellCount) {
    float[] degrees = new float[COUNT];
    for (int index = 0; index < COUNT; index++) {
      double error = random.nextDouble(-12, 12) * 0x1p-23 * size;
      degrees[index] = (float) (origin + random.nextInt(1, cellCount) * size / cellCount + error);
      degrees[index] =
          Math.clamp(
              degrees[index], Math.nextUp((float) origin), Math.nextDown((float) (origin + size)));
    }
    return degrees;
  }

  private static Float32Axis createAxis(
      float[] degrees, double scale, DoubleUnaryOperator toPosition) {
    float[] sorted = degrees.clone();
    Arrays.sort(sorted);
    ValueRange range = new ValueRange(sorted[0], sorted[COUNT - 1], false);
    return Float32Axis.create(range, toPosition.applyAsDouble(range.min()), scale);
  }
}

package io.kelvin.scan;

import io.kelvin.core.Aggregate;
import io.kelvin.core.BlockLayout;
import io.kelvin.core.Expression;
import io.kelvin.core.Grid;
import io.kelvin.core.Mask;
import io.kelvin.core.Query;
import io.kelvin.format.PackedColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** The scan, one reading at a time and without any index. A row is block, cell and inputs. */
final class ScalarScan {
  private ScalarScan() {}

  static List<double[]> computeRows(Query query, BlockLayout layout, TestTile tile) {
    Grid grid = query.grid();
    List<Expression> inputs = query.getInputs();
    List<double[]> rows = new ArrayList<>();
    for (int reading = 0; reading < tile.latitudes.length; reading++) {
      int currentReading = reading;
      ToDoubleFunction<String> variables = name -> tile.getValue(name, currentReading);
      long time = tile.timesMillis[reading];
      int step = time == PackedColumn.MISSING_TIME ? -1 : grid.findStep(time);
      long cell = grid.mapping().findCell(tile.latitudes[reading], tile.longitudes[reading]);
      int row = (int) (cell / grid.width());
      int column = (int) (cell % grid.width());
      if (step < 0
          || cell < 0
          || (query.where() != null
              && !(Math.abs(query.where().evaluate(variables, tile.float32Names)) > 0))
          || (query.mask() != null
              && !containsReading(query.mask(), tile.latitudes[reading], tile.longitudes[reading]))
          || query.aggregates().stream()
              .allMatch(aggregate -> ignoresReading(aggregate, variables, tile))) {
        continue;
      }
      double[] values = new double[2 + inputs.size()];
      values[0] = layout.getBlockOfCell(step, row, column);
      values[1] = layout.getCellInBlock(step, row, column);
      for (int input = 0; input < inputs.size(); input++) {
        values[2 + input] = inputs.get(input).evaluate(variables, tile.float32Names);
      }
      rows.add(values);
    }
    rows.sort(Arrays::compare);
    return rows;
  }

  private static boolean ignoresReading(
      Aggregate aggregate, ToDoubleFunction<String> variables, TestTile tile) {
    List<Expression> inputs = aggregate.getInputs();
    return !inputs.isEmpty()
        && Double.isNaN(inputs.getFirst().evaluate(variables, tile.float32Names));
  }

  static boolean containsReading(Mask mask, double latitude, double longitude) {
    double y = Math.min(latitude, Math.nextDown(90.0));
    double x = longitude >= 180 ? longitude - 360 : longitude;
    return mask.polygons().stream()
        .anyMatch(
            polygon ->
                containsPoint(polygon, x, y)
                    || containsPoint(polygon, x + 360, y)
                    || containsPoint(polygon, x - 360, y));
  }

  private static boolean containsPoint(Mask.Polygon polygon, double x, double y) {
    boolean isInside = false;
    for (double[] ring : polygon.rings()) {
      for (int start = 0; start + 2 < ring.length; start += 2) {
        int south = ring[start + 1] < ring[start + 3] ? start : start + 2;
        int north = south == start ? start + 2 : start;
        if (ring[south + 1] <= y && y < ring[north + 1]) {
          isInside ^=
              x
                  < Mask.getCrossingLongitude(
                      ring[south], ring[south + 1], ring[north], ring[north + 1], y);
        }
      }
    }
    return isInside;
  }
}

package io.kelvin.core;

import java.math.BigDecimal;
import java.math.MathContext;

/** The validated area of a query's grid, before it is divided into cells. */
interface GridArea {
  double RESOLUTION_TOLERANCE = 1e-9;

  record Size(int width, int height) {
    /** Refuses a side that {@code resolution} makes too long. */
    static Size create(double width, double height, double resolution) {
      String source = " at grid.resolution " + formatNumber(resolution);
      QueryFields.checkResultLimit("the grid's width" + source, width, QueryLimits.MAX_GRID_SIDE);
      QueryFields.checkResultLimit("the grid's height" + source, height, QueryLimits.MAX_GRID_SIDE);
      return new Size((int) width, (int) height);
    }
  }

  /** Returns the cell counts, or throws if {@code resolution} does not divide the area. */
  Size computeSize(double resolution);

  CellMapping createMapping(int width, int height);

  static boolean isClose(double value, double expected) {
    return Math.abs(value - expected) <= RESOLUTION_TOLERANCE * expected;
  }

  static String formatNumber(double value) {
    BigDecimal rounded = BigDecimal.valueOf(value).round(new MathContext(14)).stripTrailingZeros();
    return Math.abs(rounded.scale()) > 20 ? rounded.toString() : rounded.toPlainString();
  }
}

package io.kelvin.format;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;

/**
 * An order in which a copy of a tile can have the tile's readings.
 *
 * @param source the shape of the tile
 * @param columnShift the tile's column that comes first, unless the columns are reversed
 */
record RasterOrder(
    Shape source,
    boolean isTransposed,
    boolean reversesRows,
    boolean reversesColumns,
    int columnShift) {
  /** These map a longitude to [0, 360), [-180, 180) and (-180, 180]. */
  private static final List<DoubleUnaryOperator> LONGITUDE_CONVENTIONS =
      List.of(
          lon -> lon - 360 * Math.floor(lon / 360),
          lon -> lon - 360 * Math.floor((lon + 180) / 360),
          lon -> lon - 360 * Math.ceil((lon - 180) / 360));

  static RasterOrder createIdentity(Shape source) {
    return new RasterOrder(source, false, false, false, 0);
  }

  /**
   * Returns the reflections of {@code data}, also with a grid's columns sorted in each longitude
   * convention, or with a swath transposed. The readers give every grid a row per latitude.
   */
  static List<RasterOrder> listOrders(TileData data) {
    Shape shape = data.shape();
    boolean isGrid = data.lat().strides().column() == 0 && data.lon().strides().row() == 0;
    boolean isSwath = !isGrid && shape.rowCount() > 1 && shape.columnCount() > 1;
    List<RasterOrder> orders = new ArrayList<>();
    for (int shift : isGrid ? findColumnShifts(data) : Set.of(0)) {
      for (int bits = 0; bits < (isSwath ? 8 : 4); bits++) {
        orders.add(
            new RasterOrder(shape, (bits & 4) != 0, (bits & 2) != 0, (bits & 1) != 0, shift));
      }
    }
    return orders;
  }

  private static Set<Integer> findColumnShifts(TileData grid) {
    double[] lons = grid.lon().decodeValues();
    Strides strides = grid.lon().strides();
    Set<Integer> shifts = new TreeSet<>(Set.of(0));
    int columnCount = grid.shape().columnCount();
    boolean isDescending =
        columnCount > 1
            && Math.IEEEremainder(
                    lons[strides.getElementIndex(0, 0, 1)] - lons[strides.getElementIndex(0, 0, 0)],
                    360)
                < 0;
    for (DoubleUnaryOperator convention : LONGITUDE_CONVENTIONS) {
      Comparator<Integer> ascending =
          Comparator.comparingDouble(
              column -> convention.applyAsDouble(lons[strides.getElementIndex(0, 0, column)]));
      IntStream.range(0, columnCount)
          .boxed()
          .min(isDescending ? ascending.reversed() : ascending)
          .ifPresent(shifts::add);
    }
    return shifts;
  }

  /** Returns the shape of the copy. */
  Shape getShape() {
    return isTransposed
        ? new Shape(source.layerCount(), source.columnCount(), source.rowCount())
        : source;
  }

  /** Returns the index in the tile of the reading at {@code copyIndex} in the copy. */
  int getSourceIndex(int copyIndex) {
    int rowCount = source.rowCount();
    int columnCount = source.columnCount();
    int layerOffset = copyIndex % (rowCount * columnCount);
    int row = isTransposed ? layerOffset % rowCount : layerOffset / columnCount;
    int column = isTransposed ? layerOffset / rowCount : layerOffset % columnCount;
    return copyIndex
        - layerOffset
        + (reversesRows ? rowCount - 1 - row : row) * columnCount
        + ((reversesColumns ? columnCount - 1 - column : column) + columnShift) % columnCount;
  }
}

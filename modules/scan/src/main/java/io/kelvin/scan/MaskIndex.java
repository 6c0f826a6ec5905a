package io.kelvin.scan;

import static io.kelvin.scan.Edge.MARGIN;

import io.kelvin.core.Bounds;
import io.kelvin.core.Mask;
import java.util.Arrays;
import java.util.List;

/**
 * Tests readings and chunks against a mask. Immutable.
 *
 * <p>A raster over the mask's box records which of its cells are inside, outside or near an edge.
 * Only a reading near an edge takes the exact test.
 */
final class MaskIndex {
  enum Coverage {
    OUTSIDE,
    INSIDE,
    PARTIAL
  }

  private static final int RASTER_SIDE = 512;

  private static final double MAX_LATITUDE = Math.nextDown(90.0);
  private static final byte OUTSIDE_BIT = 1;
  private static final byte INSIDE_BIT = 2;
  private static final byte NEAR_EDGE = OUTSIDE_BIT | INSIDE_BIT;

  private final Axis rows;
  private final Axis columns;
  private final EdgeIndex edgeIndex;
  private final byte[] raster = new byte[RASTER_SIDE * RASTER_SIDE];

  /** Can take seconds. It calls {@code onStep} every few milliseconds, which may throw. */
  MaskIndex(Mask mask, Runnable onStep) {
    double west = 360;
    double south = 90;
    double east = -360;
    double north = -90;
    for (Mask.Polygon polygon : mask.polygons()) {
      west = Math.min(west, polygon.west() - MARGIN);
      south = Math.min(south, polygon.south() - MARGIN);
      east = Math.max(east, polygon.east() + MARGIN);
      north = Math.max(north, polygon.north() + MARGIN);
    }
    rows = Axis.of(south, north, RASTER_SIDE);
    columns = Axis.of(west, east, RASTER_SIDE);
    List<Edge> edges = Edge.listEdges(mask);
    edgeIndex = new EdgeIndex(edges, west, south, east, north);
    for (Edge edge : edges) {
      onStep.run();
      edge.visitNearCells(
          rows, columns, (start, end) -> Arrays.fill(raster, start, end, NEAR_EDGE));
    }
    for (int row = 0; row < RASTER_SIDE; row++) {
      onStep.run();
      classifyRow(row);
    }
  }

  Coverage classifyBounds(Bounds bounds) {
    Coverage coverage = Coverage.OUTSIDE;
    for (int shift = -720; shift <= 360; shift += 360) {
      double west = bounds.west() + shift - MARGIN;
      double east = bounds.east() + shift + MARGIN;
      int states = collectStates(west, bounds.south(), east, bounds.north());
      if (states == INSIDE_BIT) {
        return Coverage.INSIDE;
      }
      if (states == NEAR_EDGE) {
        coverage = Coverage.PARTIAL;
      }
    }
    return coverage;
  }

  /** Removes the readings outside the mask from a selection of readings with valid coordinates. */
  void deselectOutside(double[] latitudes, double[] longitudes, long[] selection) {
    for (int word = 0; word < Page.WORD_COUNT; word++) {
      for (long bits = selection[word]; bits != 0; bits &= bits - 1) {
        int index = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
        if (!containsReading(latitudes[index], longitudes[index])) {
          selection[word] &= ~Long.lowestOneBit(bits);
        }
      }
    }
  }

  boolean containsReading(double storedLatitude, double storedLongitude) {
    double latitude = storedLatitude == 90 ? MAX_LATITUDE : storedLatitude;
    double longitude = storedLongitude >= 180 ? storedLongitude - 360 : storedLongitude;
    return rows.overlaps(latitude, latitude)
        && (containsPoint(latitude, longitude)
            || containsPoint(latitude, longitude + 360)
            || containsPoint(latitude, longitude - 360));
  }

  private boolean containsPoint(double latitude, double longitude) {
    if (!columns.overlaps(longitude, longitude)) {
      return false;
    }
    byte state = raster[rows.getIndex(latitude) * RASTER_SIDE + columns.getIndex(longitude)];
    return state == NEAR_EDGE ? edgeIndex.containsPoint(latitude, longitude) : state == INSIDE_BIT;
  }

  /** Returns the union of the states that occur in a box. */
  private int collectStates(double west, double south, double east, double north) {
    if (!columns.overlaps(west, east) || !rows.overlaps(south, north)) {
      return OUTSIDE_BIT;
    }
    boolean exceedsRaster =
        west < columns.min() || east > columns.max() || south < rows.min() || north > rows.max();
    int states = exceedsRaster ? OUTSIDE_BIT : 0;
    int firstColumn = columns.getIndex(west);
    int lastColumn = columns.getIndex(east);
    int lastRow = rows.getIndex(north);
    for (int row = rows.getIndex(south); row <= lastRow && states != NEAR_EDGE; row++) {
      for (int column = firstColumn; column <= lastColumn; column++) {
        states |= raster[row * RASTER_SIDE + column];
      }
    }
    return states;
  }

  /** Classifies each run of cells between edges by one of its points. */
  private void classifyRow(int row) {
    byte state = NEAR_EDGE;
    for (int column = 0; column < RASTER_SIDE; column++) {
      int cell = row * RASTER_SIDE + column;
      if (raster[cell] == NEAR_EDGE) {
        state = NEAR_EDGE;
      } else if (state == NEAR_EDGE) {
        boolean isInside =
            edgeIndex.containsPoint(rows.getValue(row + 0.5), columns.getValue(column + 0.5));
        state = isInside ? INSIDE_BIT : OUTSIDE_BIT;
      }
      raster[cell] = state;
    }
  }
}

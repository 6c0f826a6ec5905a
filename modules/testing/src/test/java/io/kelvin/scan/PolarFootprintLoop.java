package io.kelvin.scan;

import static io.kelvin.core.FootprintColumns.CORNER_COUNT;

import io.kelvin.core.CellMapping;
import io.kelvin.core.QueryParser;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Repeats the check of polar footprints until it is compiled, and fails if a result changes. */
public final class PolarFootprintLoop {
  private static final int ROW_COUNT = 24;
  private static final int COLUMN_COUNT = 30;
  private static final double EARTH_RADIUS_METERS = 6_371_000;

  private PolarFootprintLoop() {}

  public static void main(String[] arguments) {
    CellMapping mapping =
        QueryParser.parseGrid(
                "{\"bbox\": [-180, 89, 180, 90], \"grid\": {\"width\": 36, \"height\": 20}}")
            .mapping();
    List<MapPolygon> polygons = new ArrayList<>();
    for (int pixel = 0; pixel < ROW_COUNT * COLUMN_COUNT; pixel++) {
      polygons.add(createPolygon(mapping, pixel / COLUMN_COUNT, pixel % COLUMN_COUNT));
    }
    long startNanos = System.nanoTime();
    int expectedCount = countInvertedPolygons(polygons);
    while (System.nanoTime() - startNanos < TimeUnit.SECONDS.toNanos(1)) {
      if (countInvertedPolygons(polygons) != expectedCount) {
        throw new AssertionError("the number of inverted polygons has changed");
      }
    }
  }

  private static int countInvertedPolygons(List<MapPolygon> polygons) {
    int count = 0;
    for (MapPolygon polygon : polygons) {
      count += InvertedLobes.hasInvertedLobe(polygon) ? 1 : 0;
    }
    return count;
  }

  private static MapPolygon createPolygon(CellMapping mapping, int row, int column) {
    double[] latitudes = new double[CORNER_COUNT];
    double[] longitudes = new double[CORNER_COUNT];
    for (int corner = 0; corner < CORNER_COUNT; corner++) {
      double x = 20_000 * (column + (corner == 1 || corner == 2 ? 0.5 : -0.5) - COLUMN_COUNT / 2.1);
      double y = 26_000 * (row + (corner >= 2 ? 0.5 : -0.5) - ROW_COUNT / 2.1);
      latitudes[corner] = Math.toDegrees(Math.atan2(EARTH_RADIUS_METERS, Math.hypot(x, y)));
      longitudes[corner] = Math.IEEEremainder(Math.toDegrees(Math.atan2(y, x) + 0.4) + 90, 360);
    }
    Vertices positions = new Vertices();
    int[] ringEnds = new int[1 + OutlineTracer.MAX_RING_COUNT];
    new OutlineTracer(mapping.getCutLongitude())
        .traceRings(latitudes, longitudes, positions, ringEnds, 1);
    Vertices cells = new Vertices();
    cells.setCount(positions.count);
    mapping.newLocator().locate(positions.y, positions.x, positions.count, cells.x, cells.y);
    MapPolygon polygon = new MapPolygon(mapping, /* snapsSides= */ true);
    polygon.setRings(cells, ringEnds, 0, 0, 0);
    return polygon;
  }
}

package io.kelvin.core;

import static io.kelvin.core.TestQueries.parseQuery;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class BlockLayoutTest {
  private static final long DAY_MILLIS = 86_400_000;

  @Test
  void curveVisitsEveryPointOnceInAdjacentSteps() {
    for (int width = 1; width <= 40; width++) {
      for (int height = 1; height <= 40; height++) {
        RectangleCurve curve = new RectangleCurve(width, height);
        for (int index = 0; index < width * height; index++) {
          int column = curve.getColumn(index);
          int row = curve.getRow(index);
          assertTrue(column >= 0 && column < width && row >= 0 && row < height);
          assertEquals(index, curve.getIndex(column, row));
          int previous = Math.max(index - 1, 0);
          assertTrue(Math.abs(column - curve.getColumn(previous)) <= 1);
          assertTrue(Math.abs(row - curve.getRow(previous)) <= 1);
        }
      }
    }
  }

  @Test
  void numbersTheBlocksOfAGridBeyond32Bits() {
    Grid grid = parseQuery("'grid': {'resolution': 0.001}").grid();
    BlockLayout layout = new BlockLayout(grid, 7, 7, 1);
    assertEquals(64_800_000_000L, grid.getCellCount());
    assertEquals(2813 * 1407, layout.getBlockCount());
    int block = layout.getBlockOfCell(0, 179_999, 359_999);
    assertEquals(1406, layout.getBlockRow(block));
    assertEquals(2812, layout.getBlockColumn(block));
  }

  @Test
  void prunesBoundsOutsideTheGrid() {
    Grid grid = parseQuery("'bbox': [170, 0, -170, 10], 'time': ['1970', '1971']").grid();
    assertTrue(grid.intersects(new Bounds(-175, 1, -174, 2, 0, 0)));
    assertFalse(grid.intersects(new Bounds(-169, 1, 169, 2, 0, 0)));
    assertFalse(grid.intersects(new Bounds(171, 10, 172, 11, 0, 0)));
    assertFalse(grid.intersects(new Bounds(171, 1, 172, 2, -5, -1)));
    Set<Integer> blocks = new HashSet<>();
    new BlockLayout(grid, 1, 1, 1).forEachBlock(new Bounds(179, 1, 181, 1, 0, 0), blocks::add);
    assertEquals(2, blocks.size());
  }

  @Test
  void unionTakesTheShorterWayAroundTheGlobe() {
    Bounds western = new Bounds(-179, 0, -178, 1, 5, 6);
    Bounds eastern = new Bounds(177, -2, 178, 0, 1, 2);
    assertEquals(new Bounds(177, -2, 182, 1, 1, 6), western.union(eastern));
    assertEquals(western.union(eastern), eastern.union(western));
  }

  @Property(tries = 5000, seed = "1")
  void forEachBlockVisitsTheBlockOfEveryReadingOnce(@ForAll long seed) {
    Random random = new Random(seed);
    BlockLayout layout = createLayout(random);
    Grid grid = layout.grid();
    Bounds bounds = null;
    Set<Integer> expected = new HashSet<>();
    for (int reading = random.nextInt(3); reading >= 0; reading--) {
      double longitude = Math.clamp(drawNearInteger(random, -180, 360), -180, 360);
      double latitude = Math.clamp(drawNearInteger(random, -90, 90), -90, 90);
      long time = random.nextInt(-1, 12) * DAY_MILLIS - random.nextInt(2);
      Bounds point = Bounds.normalize(longitude, latitude, longitude, latitude, time, time);
      bounds = bounds == null ? point : bounds.union(point);
      int step = grid.findStep(time);
      long cell = grid.mapping().findCell(latitude, longitude);
      if (step >= 0 && cell >= 0) {
        expected.add(
            layout.getBlockOfCell(step, (int) (cell / grid.width()), (int) (cell % grid.width())));
      }
    }
    Set<Integer> visited = new HashSet<>();
    layout.forEachBlock(bounds, block -> assertTrue(visited.add(block)));
    assertTrue(visited.containsAll(expected));
    assertEquals(grid.intersects(bounds), !visited.isEmpty());
  }

  private static BlockLayout createLayout(Random random) {
    int west = random.nextInt(-18, 36) * 10;
    int span = random.nextBoolean() ? 360 : random.nextInt(1, 36) * 10;
    if (span == 360 && west > 0) {
      west = -west / 2;
    }
    int east = west + span > 360 ? west + span - 360 : west + span;
    String members =
        "'bbox': [%d, -80, %d, 90], 'time': ['1970-01-01', '1970-01-11'],".formatted(west, east)
            + "'grid': {'width': %d, 'height': 17, 'time_step': 'P1D'}".formatted(span / 10);
    return new BlockLayout(
        parseQuery(members).grid(), random.nextInt(3), random.nextInt(3), random.nextInt(1, 4));
  }

  /** Draws a multiple of 10, or a value within a few rounding errors of one. */
  private static double drawNearInteger(Random random, int min, int max) {
    return random.nextInt(min / 10, max / 10 + 1) * 10 + random.nextInt(-2, 3) * 1e-14;
  }
}

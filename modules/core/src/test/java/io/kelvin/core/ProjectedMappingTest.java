package io.kelvin.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.projection.ForwardProjection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** python/tests/test_projected_grids.py compares the cells with PROJ's. */
class ProjectedMappingTest {
  static List<String> listSystems() {
    return List.of(
        "EPSG:6931",
        "EPSG:6932",
        "EPSG:6933",
        "EPSG:3413",
        "EPSG:3031",
        "EPSG:32601",
        "EPSG:32733",
        "EPSG:3857",
        "EPSG:3832",
        "EPSG:3035",
        "EPSG:2263",
        "EPSG:3112",
        "EPSG:3338",
        "EPSG:3577",
        "+proj=sinu +R=6371007.181",
        "+proj=sinu +lon_0=200 +units=km",
        "+proj=laea +lon_0=180",
        "+proj=tmerc +R=6371000 +lat_0=70 +lon_0=-33.3");
  }

  private static Grid createGrid(String crs, double minX, double minY, double span, int side) {
    return QueryParser.parseGrid(
        "{'grid': {'crs': '%s', 'extent': [%s, %s, %s, %s], 'width': %d, 'height': %d}}"
            .formatted(crs, minX, minY, minX + span, minY + span, side, side)
            .replace('\'', '"'));
  }

  @ParameterizedTest
  @MethodSource("listSystems")
  void boundsAnnounceTheCellOfEveryPosition(String crs) {
    Random random = new Random(1);
    var unitMapping = (ProjectedMapping) createGrid(crs, 0, 0, 1, 1).mapping();
    double metersPerUnit = unitMapping.crs().system().metersPerUnit();
    double maxX =
        unitMapping.crs().definition().matches(".*(tmerc|utm).*") ? 9.4e6 : 1e8 / metersPerUnit;
    int selectedCount = 0;
    int prunedCount = 0;
    int oneCellCount = 0;
    for (int trial = 0; trial < 4000; trial++) {
      double[] latitude = {drawAngle(random, 90, 52)};
      double[] longitude = {
        drawAngle(random, 180, unitMapping.crs().system().getCentralLongitude())
      };
      double[] x = new double[1];
      double[] y = new double[1];
      unitMapping.newWrappingLocator().locate(latitude, longitude, 1, x, y);
      double span = Math.scalb(1.8e7, -random.nextInt(1 + random.nextInt(20))) / metersPerUnit;
      Grid grid =
          createGrid(
              crs,
              drawStart(random, x[0], span, maxX),
              drawStart(random, y[0], span, 1e8 / metersPerUnit),
              span,
              random.nextInt(1, 40));
      ProjectedMapping mapping = (ProjectedMapping) grid.mapping();
      Bounds bounds =
          random.nextInt(4) == 0
              ? drawBounds(random, drawAngle(random, 90, 52), drawAngle(random, 180, 0))
              : drawBounds(random, latitude[0], longitude[0]);
      BlockLayout layout = new BlockLayout(grid, 0, 0, 1);
      BitSet blocks = new BitSet();
      layout.forEachBlock(
          bounds,
          block -> {
            assertFalse(blocks.get(block));
            blocks.set(block);
          });
      assertEquals(!blocks.isEmpty(), grid.intersects(bounds));
      boolean isOneCell = mapping.isWithinOneCell(bounds);
      prunedCount += blocks.isEmpty() ? 1 : 0;
      oneCellCount += isOneCell ? 1 : 0;
      for (int sample = 0; sample < 60; sample++) {
        double lat = drawWithin(random, bounds.south(), bounds.north());
        double unwrapped = drawWithin(random, bounds.west(), bounds.east());
        double lon = unwrapped >= (random.nextBoolean() ? 180 : 360) ? unwrapped - 360 : unwrapped;
        long cell = mapping.findCell(lat, lon);
        assertTrue(!isOneCell || cell == mapping.findCell(bounds.south(), bounds.west()));
        if (cell >= 0) {
          selectedCount++;
          int block =
              layout.getBlockOfCell(0, (int) cell / grid.width(), (int) cell % grid.width());
          assertTrue(blocks.get(block), () -> lat + ", " + lon + " in " + bounds + " on " + grid);
        }
      }
    }
    assertTrue(selectedCount > 30_000 && prunedCount > 300 && oneCellCount > 300);
  }

  /** Draws from [-limit, limit], often the limit or a multiple of 90 from {@code special}. */
  private static double drawAngle(Random random, double limit, double special) {
    return switch (random.nextInt(6)) {
      case 0 -> limit * random.nextInt(-1, 2);
      case 1 -> limit == 90 ? -special : Math.IEEEremainder(special + 90 * random.nextInt(4), 360);
      default -> random.nextDouble(-limit, limit);
    };
  }

  private static double drawStart(Random random, double position, double span, double limit) {
    double start = (Double.isFinite(position) ? position : 0) - span * random.nextDouble(-0.1, 1.1);
    return Math.clamp(start, -limit, limit - span);
  }

  private static Bounds drawBounds(Random random, double latitude, double longitude) {
    double height = Math.scalb(90.0, -random.nextInt(1 + random.nextInt(30)));
    double width = random.nextInt(4) == 0 ? random.nextDouble(300) : 2 * height;
    return Bounds.normalize(
        longitude - drawWithin(random, 0, width),
        Math.max(latitude - drawWithin(random, 0, height), -90),
        longitude + drawWithin(random, 0, width),
        Math.min(latitude + drawWithin(random, 0, height), 90),
        0,
        0);
  }

  private static double drawWithin(Random random, double min, double max) {
    double value = min + (max - min) * random.nextDouble(-0.3, 1.3);
    return Math.clamp(random.nextInt(8) == 0 ? 3 * Math.rint(value / 3) + 0.0 : value, min, max);
  }

  @ParameterizedTest
  @CsvSource({
    "EPSG:6931, -180, -90, 180, -80",
    "EPSG:6931, -180, 10, 180, 20",
    "EPSG:3413, -180, -90, 180, 20",
    "EPSG:3035, -175, -55, -165, -50",
    "EPSG:32633, -170, -5, -160, 5",
    "EPSG:32633, 100, -5, 110, 5",
    "EPSG:6933, 170, -5, 190, 5"
  })
  void prunesBoundsAroundOrOppositeTheGrid(
      String crs, double west, double south, double east, double north) {
    assertFalse(
        createGrid(crs, -3e6, -3e6, 6e6, 10)
            .intersects(new Bounds(west, south, east, north, 0, 0)));
  }

  @Test
  void boundsAcrossTheCutTouchBothEdgesOnly() {
    BitSet blocks = new BitSet();
    new BlockLayout(createGrid("EPSG:6933", -2e7, -2e7, 4e7, 10), 0, 0, 1)
        .forEachBlock(new Bounds(179, 1, 181, 2, 0, 0), blocks::set);
    assertEquals(2, blocks.cardinality());
  }

  private static CellMapping createGlobalMapping(String crs, double maxX, double maxY, int width) {
    return QueryParser.parseGrid(
            "{'grid': {'crs': '%s', 'extent': [%s, %s, %s, %s], 'width': %d, 'height': 2}}"
                .formatted(crs, -maxX, -maxY, maxX, maxY, width)
                .replace('\'', '"'))
        .mapping();
  }

  @ParameterizedTest
  @CsvSource({
    "EPSG:6933, 17367530.4451615, 0",
    "EPSG:6933, 17367530.445161372, 0",
    "EPSG:3857, 20037508.342789244, 0",
    "EPSG:3832, 20037508.342789244, 150"
  })
  void everyMeridianOfGlobalGridIsInItsOwnColumn(String crs, double maxX, int centralLongitude) {
    CellMapping mapping = createGlobalMapping(crs, maxX, 7e6, 1440);
    for (int step = -720; step <= 1440; step++) {
      for (double error : new double[] {-2e-11, 0, 2e-11}) {
        double longitude = Math.clamp(step / 4.0 + error, -180, 360);
        int column = Math.floorMod(step + 720 - 4 * centralLongitude, 1440);
        assertEquals(1440 + column, mapping.findCell(0, longitude), "longitude " + longitude);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "+proj=sinu +R=6371007.181, 10007554.677898709",
    "+proj=cea +R=6371007.181, 6371007.181"
  })
  void globalGridIncludesBothPoles(String crs, double maxY) {
    CellMapping mapping = createGlobalMapping(crs, 2.1e7, maxY, 1);
    assertEquals(0, mapping.findCell(-90, 10));
    assertEquals(1, mapping.findCell(90, 10));
    assertTrue(mapping.intersects(new Bounds(10, 90, 10, 90, 0, 0)));
    assertEquals(-1, createGlobalMapping(crs, 2.1e7, maxY - 1, 1).findCell(90, 10));
  }

  @Test
  void positionsOnCellEdgesAreInTheUpperCell() {
    CellMapping mapping = createGrid("EPSG:6931", -9e6, -9e6, 18e6, 720).mapping();
    for (int degrees = 1; degrees < 90; degrees++) {
      assertEquals(360 * 720 + 360, mapping.findCell(90, 4 * degrees));
      assertEquals(360, mapping.findCell(degrees, 90) / 720);
      assertEquals(360, mapping.findCell(degrees, -180) % 720);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'crs': 'EPSG:4326'                           | is not projected
          'crs': 'EPSG:27700'                          | shifted from WGS 84
          'crs': 3973                                  | the code is deprecated
          'crs': 3974                                  | the code is deprecated
          'crs': 3975                                  | the code is deprecated
          'crs': 1                                     | not in the built-in EPSG table
          'crs': 'EASE'                                | expected an EPSG code
          'crs': '+proj=aeqd'                          | a projection other than
          'crs': '+proj=robin'                         | +proj=robin
          'crs': '+proj=aea'                           | +lat_1 is missing
          'crs': '+proj=aea +lat_1=9 +lat_2=-9'        | degenerate cone
          'crs': '+proj=lcc +lat_1=90 +lat_2=90'       | degenerate cone
          'crs': '+proj=lcc +lat_1=9 +lat_0=-90'       | requires +lat_2
          'crs': '+proj=stere +lat_0=-90 +lat_ts=70'   | hemisphere of +lat_0
          'crs': '+proj=cea +lat_ts=90'                | the scale factor
          'crs': '+proj=merc +over'                    | +over
          'extent': [0, 0, 10, 10]                     | requires grid.crs
          'crs': 6931                                  | grid.extent must be [x_min, y_min, x_max, y_max]
          'crs': 6931, 'extent': [0, 10, 10, 0]        | y_min < y_max
          'crs': 6931, 'extent': [0, 0, 24, 16]        | divides is [0, 0, 20, 20]
          'crs': 6931, 'extent': [0, 0, 1e300, 10]     | at most 1000000000 m
          'crs': 32633, 'extent': [0, 0, 12000000, 10] | x must be in [-9496000, 10496000]
          'crs': 6931, 'extent': [0, 0, 10, 10]        | a coordinate of the result
          """)
  void invalidGridsNameTheCause(String members, String expectedText) {
    String query =
        "{'dataset': 'd', 'grid': {'resolution': 10, %s}, 'aggregates': {'x': {'op': 'count'}}}"
            .formatted(members)
            .replace('\'', '"');
    KelvinException failure = assertThrows(KelvinException.class, () -> QueryParser.parse(query));
    assertEquals(ErrorCode.INVALID_QUERY, failure.getCode());
    assertTrue(failure.getMessage().contains(expectedText), failure.getMessage());
    assertFalse(failure.getMessage().contains("file"), failure.getMessage());
  }

  /** The hash must not change between releases either: a recomputed slice has the same bits. */
  @ParameterizedTest
  @CsvSource({
    "-Xint, 1",
    "-XX:TieredStopAtLevel=1, 50",
    "-XX:-TieredCompilation, 50",
    "-XX:MaxVectorSize=16, 50"
  })
  void everyCompilerGivesTheSameBits(String option, String repetitionCount) throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    Process process =
        new ProcessBuilder(
                java,
                option,
                "-Xbatch",
                "-XX:CompileCommand=compileonly,io.kelvin.core.projection.*::*",
                "-XX:CompileCommand=compileonly,io.kelvin.core.ProjectedMapping$*::*",
                "-XX:CompileThresholdScaling=0.01",
                "-cp",
                System.getProperty("java.class.path"),
                PositionHasher.class.getName(),
                repetitionCount)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertEquals(0, process.waitFor());
    assertEquals("1154470378", output.lines().toList().getLast());
  }

  /** Prints the hash of the last repetition's positions, which compiled code has computed. */
  static final class PositionHasher {
    private PositionHasher() {}

    public static void main(String[] arguments) {
      Random random = new Random(1);
      double[] latitudes = new double[1001];
      double[] longitudes = new double[latitudes.length];
      double[] columns = new double[latitudes.length];
      double[] rows = new double[latitudes.length];
      Arrays.setAll(latitudes, _ -> 180 * random.nextDouble() - 90);
      Arrays.setAll(longitudes, _ -> 360 * random.nextDouble() - 180);
      double[][] buffers = new double[ForwardProjection.BUFFER_COUNT][latitudes.length];
      int hash = 0;
      for (String crs : listSystems()) {
        var mapping = (ProjectedMapping) createGrid(crs, 0, 0, 1, 3).mapping();
        ForwardProjection projection = ForwardProjection.create(mapping.crs().system());
        double[] xs = new double[latitudes.length];
        double[] ys = new double[latitudes.length];
        for (int repetition = Integer.parseInt(arguments[0]); repetition > 0; repetition--) {
          mapping
              .newWrappingLocator()
              .locate(latitudes, longitudes, latitudes.length, columns, rows);
          projection.project(latitudes, longitudes, latitudes.length, xs, ys, buffers);
        }
        hash = 31 * hash + Arrays.deepHashCode(new double[][] {columns, rows, xs, ys});
      }
      System.out.println(hash);
    }
  }
}

package io.kelvin.ingest.source;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.core.FootprintColumns;
import io.kelvin.fakes.KnownBugs;
import io.kelvin.format.PackedColumn;
import io.kelvin.format.PackedType;
import io.kelvin.format.Packing;
import io.kelvin.format.Shape;
import io.kelvin.format.Strides;
import io.kelvin.format.TileData;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TripolarFoldTest {
  private static final int COLUMN_COUNT = 12;
  private static final int ROW_COUNT = 6;
  private static final int CUT_PERIOD = 72;

  private final List<String> warnings = new ArrayList<>();

  /**
   * Returns the index of each cell's original, if the last row mirrors the one {@code span} before.
   */
  private static int[] createOriginals(int span, int pivot) {
    return IntStream.range(0, ROW_COUNT * COLUMN_COUNT)
        .map(
            cell -> {
              int row = 2 * (ROW_COUNT - 1) - span - cell / COLUMN_COUNT;
              return Math.min(cell, row * COLUMN_COUNT + Math.floorMod(pivot - cell, COLUMN_COUNT));
            })
        .toArray();
  }

  private static PackedColumn createColumn(String name, DoubleStream values) {
    return createColumn(name, Shape.ofRows(ROW_COUNT, COLUMN_COUNT), values);
  }

  private static PackedColumn createColumn(String name, Shape shape, DoubleStream values) {
    return new PackedColumn(
        name, "", PackedType.FLOAT64, values.toArray(), shape.getDenseStrides(), Packing.IDENTITY);
  }

  private static TileData createTile(int[] originals, DoubleStream values) {
    return new TileData(
        Shape.ofRows(ROW_COUNT, COLUMN_COUNT),
        createColumn("lat", Arrays.stream(originals).asDoubleStream()),
        createColumn("lon", Arrays.stream(originals).mapToDouble(cell -> cell % COLUMN_COUNT * 30)),
        PackedColumn.ofTime(new long[1], Strides.PER_TILE),
        List.of(createColumn("u", values)));
  }

  private int[] listKept(TileData tile, int[] originals) {
    double[] lons = TripolarFold.removeCells(tile, true, warnings::add).lon().decodeValues();
    return IntStream.range(0, lons.length)
        .filter(cell -> !Double.isNaN(lons[cell]))
        .map(cell -> originals[cell])
        .sorted()
        .toArray();
  }

  @Test
  void keepsEachCellOnceForEveryPivot() {
    for (int span = 0; span < 4; span++) {
      for (int pivot = -2; pivot <= 2; pivot++) {
        int[] originals = createOriginals(span, pivot);
        int[] expected = Arrays.stream(originals).distinct().sorted().toArray();
        TileData vectors =
            createTile(
                originals,
                IntStream.range(0, originals.length)
                    .mapToDouble(cell -> cell == originals[cell] ? cell : -originals[cell]));
        assertArrayEquals(expected, listKept(vectors, originals));
        assertArrayEquals(expected, listKept(RepeatedMeridians.transposeTile(vectors), originals));
        int[] flipped =
            IntStream.range(0, originals.length)
                .map(cell -> originals[originals.length - 1 - cell])
                .toArray();
        assertArrayEquals(
            expected,
            listKept(createTile(flipped, Arrays.stream(flipped).asDoubleStream()), flipped));
      }
    }
    assertEquals(List.of(), warnings);
  }

  /** As {@link #createOriginals}, for a range of the 72 columns of a grid. */
  private static int[] createCutOriginals(int span, int pivot, int firstColumn, int columnCount) {
    int[] originals = new int[ROW_COUNT * columnCount];
    for (int cell = 0; cell < originals.length; cell++) {
      int row = cell / columnCount;
      int column = (firstColumn + cell % columnCount) % CUT_PERIOD;
      int mirrorRow = 2 * (ROW_COUNT - 1) - span - row;
      originals[cell] =
          Math.min(
              row * CUT_PERIOD + column,
              mirrorRow * CUT_PERIOD + Math.floorMod(pivot - column, CUT_PERIOD));
    }
    return originals;
  }

  private static TileData createCutTile(int[] originals) {
    Shape shape = Shape.ofRows(ROW_COUNT, originals.length / ROW_COUNT);
    return new TileData(
        shape,
        createColumn(
            "lat", shape, Arrays.stream(originals).mapToDouble(i -> Math.floorDiv(i, CUT_PERIOD))),
        createColumn("lon", shape, Arrays.stream(originals).mapToDouble(i -> i % CUT_PERIOD)),
        PackedColumn.ofTime(new long[1], Strides.PER_TILE),
        List.of(createColumn("u", shape, Arrays.stream(originals).asDoubleStream())));
  }

  @Test
  void keepsEachCellOnceInRolledOrCutColumns() {
    for (int span = 0; span < 4; span++) {
      for (int[] range : new int[][] {{20, 72}, {31, 72}, {19, 45}, {31, 36}, {65, 50}}) {
        int[] originals = createCutOriginals(span, 0, range[0], range[1]);
        assertArrayEquals(
            Arrays.stream(originals).distinct().sorted().toArray(),
            listKept(createCutTile(originals), originals),
            "span " + span + ", columns " + Arrays.toString(range));
      }
    }
    assertEquals(List.of(), warnings);
  }

  @Test
  void keepsEachCellOnceInEveryCut() {
    List<String> failures = new ArrayList<>();
    for (int span = 0; span < 4; span++) {
      for (int pivot = -1; pivot <= 0; pivot++) {
        for (int firstColumn = 0; firstColumn < CUT_PERIOD; firstColumn++) {
          for (int columnCount = 2; columnCount <= CUT_PERIOD; columnCount++) {
            int[] originals = createCutOriginals(span, pivot, firstColumn, columnCount);
            if (!Arrays.equals(
                Arrays.stream(originals).distinct().sorted().toArray(),
                listKept(createCutTile(originals), originals))) {
              failures.add(List.of(span, pivot, firstColumn, columnCount).toString());
            }
          }
        }
      }
    }
    assertEquals(List.of(), failures, "span, pivot, first column, column count");
    assertEquals(List.of(), warnings);
  }

  @Test
  void keepsCoincidentCornerCellsOfOtherArrangements() {
    int[] originals = createCutOriginals(1, 0, 36, 30);
    TileData grid = createCutTile(originals);
    PackedColumn times =
        PackedColumn.ofTime(LongStream.range(0, 30).toArray(), new Strides(0, 0, 0, 1));
    TileData trajectories =
        new TileData(grid.shape(), grid.lat(), grid.lon(), times, grid.variables());
    assertEquals(originals.length, listKept(trajectories, originals).length);

    // Positions that are coarser than the cells coincide in other pairs too.
    originals[originals.length - 28] = originals[originals.length - 27];
    assertEquals(originals.length, listKept(createCutTile(originals), originals).length);
  }

  @Test
  void removesHaloColumnsWhoseCornersDiffer() {
    int period = COLUMN_COUNT - 2;
    int[] cells = IntStream.range(0, ROW_COUNT * COLUMN_COUNT).toArray();
    var tile =
        new TileData(
            Shape.ofRows(ROW_COUNT, COLUMN_COUNT),
            createColumn(
                "lat", Arrays.stream(cells).mapToDouble(cell -> Math.floorDiv(cell, COLUMN_COUNT))),
            createColumn(
                "lon", Arrays.stream(cells).mapToDouble(cell -> cell % COLUMN_COUNT % period * 36)),
            PackedColumn.ofTime(new long[1], Strides.PER_TILE),
            FootprintColumns.NAMES.stream()
                .map(name -> createColumn(name, Arrays.stream(cells).asDoubleStream()))
                .toList());
    assertEquals(period, TripolarFold.removeRepetitions(tile, warnings::add).shape().columnCount());
    assertEquals(List.of(), warnings);
  }

  /** K1213. The smaller step gives a closed outline, which does not circle the Earth's axis. */
  @Test
  void removesHaloOfSingleRow() {
    int period = COLUMN_COUNT - 2;
    int[] originals = IntStream.range(0, COLUMN_COUNT).map(cell -> cell % period).toArray();
    for (Shape shape :
        List.of(
            Shape.ofPoints(COLUMN_COUNT),
            Shape.ofRows(1, COLUMN_COUNT),
            Shape.ofRows(COLUMN_COUNT, 1))) {
      for (int stepDegrees : new int[] {36, 1}) {
        var tile =
            new TileData(
                shape,
                createColumn("lat", shape, Arrays.stream(originals).asDoubleStream()),
                createColumn(
                    "lon", shape, Arrays.stream(originals).mapToDouble(cell -> cell * stepDegrees)),
                PackedColumn.ofTime(new long[1], Strides.PER_TILE),
                List.of(createColumn("u", shape, Arrays.stream(originals).asDoubleStream())));
        assertEquals(stepDegrees == 1 ? COLUMN_COUNT : period, listKept(tile, originals).length);
      }
    }
  }

  /** Returns one row of cells with the indices {@code originals}, and a tile row for each step. */
  private static TileData createSection(int[] originals, double stepDegrees, int stepCount) {
    Shape shape = Shape.ofRows(stepCount, originals.length);
    double[] lats = Arrays.stream(originals).asDoubleStream().toArray();
    double[] lons = Arrays.stream(lats).map(cell -> cell * stepDegrees).toArray();
    return new TileData(
        shape,
        new PackedColumn("lat", "", PackedType.FLOAT64, lats, Strides.PER_COLUMN, Packing.IDENTITY),
        new PackedColumn("lon", "", PackedType.FLOAT64, lons, Strides.PER_COLUMN, Packing.IDENTITY),
        PackedColumn.ofTime(LongStream.range(0, stepCount).toArray(), Strides.PER_ROW),
        List.of(
            createColumn(
                "u",
                shape,
                IntStream.range(0, stepCount * lats.length)
                    .mapToDouble(
                        cell -> lats[cell % lats.length] + 1 + Math.floorDiv(cell, lats.length)))));
  }

  /** K1315. */
  @Test
  void removesHaloOfRowForEveryStepCountAndShift() {
    int period = 10;
    for (int width = 2; width <= 4; width++) {
      for (int shift = 0; shift < period + width; shift++) {
        int[] originals = new int[period + width];
        for (int cell = 0; cell < originals.length; cell++) {
          originals[cell] = (cell + shift) % originals.length % period;
        }
        for (int stepCount : new int[] {1, 3}) {
          TileData tile = createSection(originals, 36, stepCount);
          for (TileData view : List.of(tile, RepeatedMeridians.transposeTile(tile))) {
            assertArrayEquals(IntStream.range(0, period).toArray(), listKept(view, originals));
          }
        }
      }
    }
    assertEquals(List.of(), warnings);
  }

  @Test
  void removesRolledHaloOfOneCell() {
    int[] originals = {5, 6, 7, 8, 9, 0, 0, 1, 2, 3, 4};
    int keptCount = listKept(createSection(originals, 36, 3), originals).length;
    KnownBugs.expectFailure("K1346", keptCount == 11, "a rolled halo of one cell counts twice");
  }

  /** K1315. Consecutive numbers only repeat the index, while other ids distinguish stations. */
  @Test
  void comparesIdsOfRowButNotItsIndex() {
    int[] originals = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 0, 1};
    TileData tile = createSection(originals, 36, 3);
    for (int idStep : new int[] {1, 7}) {
      double[] ids = IntStream.range(0, 12).mapToDouble(cell -> (cell + 5) % 12 * idStep).toArray();
      var id =
          new PackedColumn("i", "", PackedType.FLOAT64, ids, Strides.PER_COLUMN, Packing.IDENTITY);
      List<PackedColumn> variables = List.of(id, tile.variables().getFirst());
      var numbered = new TileData(tile.shape(), tile.lat(), tile.lon(), tile.time(), variables);
      assertEquals(idStep == 1 ? 10 : 12, listKept(numbered, originals).length);
      // K1355: without another variable, nothing shows that the cells repeat.
      var onlyIds = new TileData(tile.shape(), tile.lat(), tile.lon(), tile.time(), List.of(id));
      assertEquals(12, listKept(onlyIds, originals).length);
    }
  }

  /** K1315. Stations at one position, and a path that does not close. */
  @Test
  void keepsRepeatedPositionsThatAreNoHalo() {
    for (int[] originals :
        new int[][] {
          {0, 1, 2, 3, 3, 4, 5, 6, 7, 8, 9},
          {0, 1, 2, 3, 3, 3, 3, 4, 5, 6, 7, 8, 9},
          {0, 1, 2, 3, 2, 3, 4, 5, 6}
        }) {
      assertEquals(originals.length, listKept(createSection(originals, 36, 3), originals).length);
    }
  }

  /** K1315. */
  @Test
  void keepsRepeatedPositionsOfRowWithOtherTimesOrValues() {
    int[] originals = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 0};
    TileData tile = createSection(originals, 36, 3);
    var times = PackedColumn.ofTime(LongStream.range(0, 11).toArray(), Strides.PER_COLUMN);
    var track = new TileData(tile.shape(), tile.lat(), tile.lon(), times, tile.variables());
    assertEquals(11, listKept(track, originals).length);
    assertEquals(10, listKept(tile, originals).length);
    double[] values = (double[]) tile.variables().getFirst().values();
    values[values.length - 1] *= -1;
    assertEquals(11, listKept(tile, originals).length);
    assertEquals(1, warnings.size());
  }

  @Test
  void keepsEachCellOnceBesideCyclicHalo() {
    int period = COLUMN_COUNT - 2;
    int[] originals =
        IntStream.range(0, ROW_COUNT * COLUMN_COUNT)
            .map(
                cell -> {
                  int row = cell / COLUMN_COUNT;
                  int column = cell % COLUMN_COUNT % period;
                  return row < ROW_COUNT - 1
                      ? row * COLUMN_COUNT + column
                      : (row - 1) * COLUMN_COUNT + Math.floorMod(1 - column, period);
                })
            .toArray();
    assertArrayEquals(
        Arrays.stream(originals).distinct().sorted().toArray(),
        listKept(createTile(originals, Arrays.stream(originals).asDoubleStream()), originals));
  }

  @Test
  void keepsEachCellOnceBesideRolledHalo() {
    int period = COLUMN_COUNT - 2;
    for (int shift = 0; shift < COLUMN_COUNT; shift++) {
      int[] originals = new int[ROW_COUNT * COLUMN_COUNT];
      for (int cell = 0; cell < originals.length; cell++) {
        originals[cell] = cell - cell % COLUMN_COUNT + (cell + shift) % COLUMN_COUNT % period;
      }
      assertArrayEquals(
          Arrays.stream(originals).distinct().sorted().toArray(),
          listKept(createTile(originals, Arrays.stream(originals).asDoubleStream()), originals),
          "shift " + shift);
    }
  }

  @Test
  void keepsCellsWithOtherValues() {
    int[] originals = createOriginals(1, -1);
    TileData tile = createTile(originals, IntStream.range(0, originals.length).asDoubleStream());
    assertEquals(originals.length, listKept(tile, originals).length);
    assertEquals(1, warnings.size());
  }
}

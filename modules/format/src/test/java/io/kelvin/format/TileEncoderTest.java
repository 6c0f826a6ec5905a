package io.kelvin.format;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.Bounds;
import io.kelvin.core.KelvinException;
import io.kelvin.core.VariableStats;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TileEncoderTest {
  private static final PackedColumn TIME = PackedColumn.ofTime(new long[] {5}, Strides.PER_TILE);

  @ParameterizedTest
  @CsvSource({
    "179.5, -179.5, 179.5, 180.5",
    "358, 2, -2, 2",
    "200, 220, -160, -140",
    "180, -180, -180, -180",
    "360, 0, 0, 0",
    "-100, 100, 100, 260"
  })
  void boundsTakeTheShorterArc(double lon0, double lon1, double west, double east) {
    Bounds bounds = encode(Shape.ofPoints(2), i -> 10, i -> i == 0 ? lon0 : lon1).getBounds(0);
    assertEquals(west, bounds.west());
    assertEquals(east, bounds.east(), 1e-9);
  }

  @Test
  void projectedRasterIsNoLargerThanInVersionOne() {
    Shape shape = Shape.ofRows(256, 256);
    double[] lat = new double[shape.getReadingCount()];
    double[] lon = new double[lat.length];
    for (int i = 0; i < lat.length; i++) {
      int row = i / shape.columnCount();
      int column = i % shape.columnCount();
      lat[i] = 33.3 - 0.000271 * row + 1.3e-6 * column - 1e-11 * column * column;
      lon[i] = -80.1 + 0.000322 * column + 1.7e-6 * row + 1e-11 * row * column;
    }
    TileData data = ReadingHasherTest.createTile(shape, lat, lon, new long[lat.length]);
    int length = TileEncoder.encode(data).bytes().length;
    assertTrue(length <= TileEncoder.encode(data, TileFormat.VERSION_1).bytes().length);
  }

  @Test
  void boundsIncludeTheInteriorOfATileAroundThePole() {
    Bounds bounds = encode(Shape.ofRows(3, 3), i -> i == 4 ? 89.9 : 88, i -> 40.0 * i).getBounds(0);
    assertEquals(89.9f, bounds.north());
    assertEquals(320, bounds.east() - bounds.west(), 1e-9);
  }

  @Test
  void invalidCoordinatesAreCountedAndDoNotWidenBounds() {
    double[] lat = {Double.NaN, 20, 10.5, 90.5};
    double[] lon = {Double.NaN, -999, 20.5, 30};
    EncodedTile tile = RoundTrip.checkTile(createTile(Shape.ofPoints(4), i -> lat[i], i -> lon[i]));
    assertEquals(3, tile.invalidCoordinateCount());
    assertEquals(new Bounds(20.5, 10.5, 20.5, 10.5, 5, 5), parseIndex(tile).getBounds(0));
  }

  @Test
  void tilesWithoutValidReadingsHaveNoChunks() {
    assertEquals(List.of(), encode(Shape.ofRows(0, 50), i -> 0, i -> 0).getSummary().sections());
    TileSummary summary = encode(Shape.ofRows(20, 20), i -> 91, i -> 0).getSummary();
    assertEquals(List.of(), summary.sections());
    assertEquals(400, summary.readingCount());
  }

  @ParameterizedTest
  @CsvSource({"512, 512, 16", "129, 129, 4", "2030, 1354, 176", "1632, 42, 7", "10, 3200, 13"})
  void rectanglesHaveNoSmallRemainders(int rowCount, int columnCount, int chunkCount) {
    List<Chunk> chunks = RectangleChunker.createChunks(Shape.ofRows(rowCount, columnCount));
    var counts =
        chunks.stream().mapToInt(chunk -> chunk.getShape().readingCount()).summaryStatistics();
    assertEquals(chunkCount, counts.getCount());
    assertEquals((long) rowCount * columnCount, counts.getSum());
    assertTrue(counts.getMax() <= TileIndex.MAX_CHUNK_READINGS);
    assertTrue(counts.getMin() > 0.75 * counts.getMax(), counts.toString());
  }

  @Test
  void successiveHilbertPositionsAreAdjacentCells() {
    int[][] cells = new int[256][];
    for (int i = 0; i < cells.length; i++) {
      cells[(int) HilbertCurve.getPosition(i % 16, i / 16, 4)] = new int[] {i % 16, i / 16};
    }
    for (int i = 1; i < cells.length; i++) {
      assertEquals(
          1, Math.abs(cells[i][0] - cells[i - 1][0]) + Math.abs(cells[i][1] - cells[i - 1][1]));
    }
  }

  @Test
  void scatteredPointsFormCompactChunks() {
    Random random = new Random(1);
    TileIndex index =
        encode(
            Shape.ofPoints(32_768), i -> random.nextDouble(-90, 90), i -> random.nextDouble(360));
    double totalArea =
        index.getSummary().sections().stream()
            .map(TileSummary.Section::bounds)
            .mapToDouble(
                bounds -> (bounds.east() - bounds.west()) * (bounds.north() - bounds.south()))
            .sum();
    assertTrue(totalArea < 2 * 360 * 180, "chunks cover " + totalArea + " square degrees");
  }

  @Test
  void pointsAlongATrackKeepTheirOrderAndCompress() {
    TileIndex index = encode(Shape.ofPoints(4096), i -> 60 - i * 0.006, i -> 70 + i * 0.01);
    int column = index.getColumnIndex(RandomTiles.READING_INDEX);
    for (int chunk = 0; chunk < 4; chunk++) {
      assertEquals(1024 * chunk, index.getMin(chunk, column));
      assertTrue(index.getLength(chunk, TileIndex.LAT_COLUMN) < 1024);
    }
  }

  @Test
  void regularGridsStoreOneCoordinatePerRowOrColumnAndCoordinatesAreAdjacent() {
    TileIndex index = encode(Shape.ofRows(256, 128), i -> 0.1 * (i >> 7), i -> 0.1 * (i & 127));
    int latLength = index.getLength(0, TileIndex.LAT_COLUMN);
    int lonLength = index.getLength(0, TileIndex.LON_COLUMN);
    assertTrue(latLength + lonLength < 4 * 128, latLength + " and " + lonLength + " bytes");
    assertEquals(
        index.getOffset(0, TileIndex.LAT_COLUMN) + latLength + lonLength,
        index.getOffset(1, TileIndex.LAT_COLUMN));
  }

  @Test
  void aJumpAtTheAntimeridianAffectsFewReadings() {
    Shape shape = Shape.ofRows(128, 128);
    int[] lengths = new int[2];
    for (int i = 0; i < 2; i++) {
      double start = i == 0 ? 150 : 177;
      IntToDoubleFunction lon = k -> (start + 0.04 * (k >> 7) + 0.01 * (k & 127) + 180) % 360 - 180;
      lengths[i] = encode(shape, k -> 0, lon).getLength(0, TileIndex.LON_COLUMN);
    }
    assertTrue(lengths[1] - lengths[0] < 16_384 / 4, lengths[0] + " and " + lengths[1] + " bytes");
  }

  @Test
  void summaryHasExactPrecision() {
    TileSummary summary = encode(Shape.ofPoints(3), i -> 8.0 * i, i -> 0.375 * i).getSummary();
    VariableStats lat = summary.variables().get(0);
    assertEquals(new VariableStats("lat", "degrees_north", 0, 16, 3, true, lat.storedBytes()), lat);
    assertEquals(-3, summary.variables().get(1).lowestBitExponent());
  }

  @Test
  void invalidInputIsNamed() {
    TileData valid = createTile(Shape.ofPoints(3), i -> 0, i -> 0);
    assertRejected("column c has 3 values", Shape.ofPoints(4), valid.lat(), List.of());
    assertRejected(
        "\"time\" is empty, repeated or reserved", valid.shape(), valid.lat(), List.of(TIME));
    assertThrows(KelvinException.class, () -> new Shape(1 << 20, 1 << 20, 1 << 24));
  }

  private static void assertRejected(
      String expectedText, Shape shape, PackedColumn coordinate, List<PackedColumn> variables) {
    String message =
        assertThrows(
                KelvinException.class,
                () -> new TileData(shape, coordinate, coordinate, TIME, variables))
            .getMessage();
    assertTrue(message.contains(expectedText), message);
  }

  @ParameterizedTest
  @CsvSource({"VERSION_1, 0, 90", "VERSION_1, 1, 360", "VERSION_2, 0, 90", "VERSION_2, 1, 360"})
  void chunkWithTheGreatestValidCoordinateHasNoQuanta(TileFormat format, int column, double limit) {
    Shape shape = Shape.ofRows(64, 64);
    for (double greatest : new double[] {limit - 0.125, limit}) {
      double[] offsets = new Random(1).doubles(shape.getReadingCount()).toArray();
      // Each other coordinate is well inside its quantum of 1/600 degree.
      IntToDoubleFunction varied =
          i -> i == 0 ? greatest : limit - 1 + (i % 64 + 0.25 + offsets[i] / 2) / 600;
      TileData data =
          column == TileIndex.LAT_COLUMN
              ? createTile(shape, varied, _ -> 10)
              : createTile(shape, _ -> 10, varied);
      TileIndex index = parseIndex(TileEncoder.encode(data, format));
      assertEquals(greatest < limit, index.hasQuanta(0, column), "greatest " + greatest);
    }
  }

  private static TileIndex encode(Shape shape, IntToDoubleFunction lat, IntToDoubleFunction lon) {
    return parseIndex(RoundTrip.checkTile(createTile(shape, lat, lon)));
  }

  private static TileIndex parseIndex(EncodedTile tile) {
    return TileIndex.parse(ByteBuffer.wrap(tile.bytes()));
  }

  private static TileData createTile(
      Shape shape, IntToDoubleFunction lat, IntToDoubleFunction lon) {
    return new TileData(
        shape,
        createCoordinate(shape, lat),
        createCoordinate(shape, lon),
        TIME,
        List.of(RandomTiles.createIndexColumn(shape)));
  }

  private static PackedColumn createCoordinate(Shape shape, IntToDoubleFunction function) {
    float[] values = new float[shape.getReadingCount()];
    IntStream.range(0, values.length).forEach(i -> values[i] = (float) function.applyAsDouble(i));
    return new PackedColumn(
        "c", "", PackedType.FLOAT32, values, shape.getDenseStrides(), Packing.IDENTITY);
  }
}

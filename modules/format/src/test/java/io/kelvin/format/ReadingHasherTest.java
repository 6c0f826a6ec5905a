package io.kelvin.format;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ReadingHasherTest {
  private static final double[] LAT = {10.1, 20.2};
  private static final double[] LON = {-9.9, 30.3};
  private static final long[] TIME = {1000, 2000};
  private static final Shape SHAPE = Shape.ofPoints(2);
  private static final long HASH = 0xd055498bfb10b835L;

  @ParameterizedTest
  @EnumSource
  void hashKeepsItsStoredDefinition(TileFormat format) {
    assertEquals(HASH, hashTile(format, SHAPE, LAT, LON, TIME));
  }

  @ParameterizedTest
  @EnumSource
  void hashIgnoresTypeLongitudeConventionAndInvalidReadings(TileFormat format) {
    assertEquals(
        HASH,
        hashTile(
            format,
            Shape.ofPoints(3),
            new double[] {10.1f, 20.2f, -999},
            new double[] {350.1f, 30.3f, 0},
            new long[] {1000, 2000, 3000}));
  }

  @ParameterizedTest
  @EnumSource
  void latitudeThatRoundsToNegativeZeroHashesAsZero(TileFormat format) {
    assertEquals(
        hashTile(format, SHAPE, new double[] {0, 0}, new double[] {0, 0}, TIME),
        hashTile(format, SHAPE, new double[] {-1e-60, -0.0}, new double[] {-1e-60, 360}, TIME));
  }

  @ParameterizedTest
  @EnumSource
  void hashDependsOnThePairingOfColumns(TileFormat format) {
    assertNotEquals(HASH, hashTile(format, SHAPE, LAT, LON, new long[] {2000, 1000}));
    assertNotEquals(HASH, hashTile(format, SHAPE, LAT, new double[] {30.3, -9.9}, TIME));
  }

  @ParameterizedTest
  @EnumSource
  void hashIgnoresChunksOrderAndFormat(TileFormat format) {
    Random random = new Random(1);
    double[] lat = random.doubles(60_000, -95, 95).toArray();
    double[] lon = random.doubles(60_000, -180, 180).toArray();
    long[] time = random.longs(60_000, 0, 1_000_000).toArray();
    assertEquals(
        hashTile(TileFormat.VERSION_1, Shape.ofRows(200, 300), lat, lon, time),
        hashTile(format, Shape.ofPoints(60_000), lat, lon, time));
  }

  static long hashTile(byte[] bytes) {
    TileValidator validator = new TileValidator();
    validator.update(ByteBuffer.wrap(bytes));
    return validator.finish(ByteBuffer.wrap(bytes)::slice).positionHash();
  }

  static TileData createTile(Shape shape, double[] lat, double[] lon, long[] time) {
    return new TileData(
        shape,
        createColumn(shape, lat),
        createColumn(shape, lon),
        PackedColumn.ofTime(time, shape.getDenseStrides()),
        List.of());
  }

  private static long hashTile(
      TileFormat format, Shape shape, double[] lat, double[] lon, long[] time) {
    return hashTile(TileEncoder.encode(createTile(shape, lat, lon, time), format).bytes());
  }

  private static PackedColumn createColumn(Shape shape, double[] values) {
    return new PackedColumn(
        "value", "", PackedType.FLOAT64, values, shape.getDenseStrides(), Packing.IDENTITY);
  }
}

package io.kelvin.format;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ZOrderCodesTest {
  private static final int CLUSTER_COUNT = 300;

  /** The counts give last pages with and without whole rows; the origins cross 0 and 180. */
  @ParameterizedTest
  @CsvSource({
    "40000, 10, 0.04, 0, 120",
    "33001, -5, 0.04, 0.1, 120",
    "50000, 175, 0.04, 0.01, 120",
    "32020, -175, 0.04, 0, 120",
    "90000, -5, 0.002, 0.01, 600"
  })
  void clusteredPointsShareOneCoarseColumn(
      int count, double west, double deviation, double missingShare, int quantaPerDegree) {
    TileIndex index = encodePoints(count, west, 10, deviation, missingShare);
    assertEquals(quantaPerDegree, index.getQuantaPerDegree());
    for (int chunk = 0; chunk < index.getChunkCount() - 1; chunk++) {
      assertTrue(index.hasZOrderCodes(chunk));
      assertEquals(
          TileIndex.COARSE_LAT_COLUMN, index.findKeyColumn(chunk, TileIndex.COARSE_LON_COLUMN));
    }
    double bits = 8.0 * index.getLength(0, TileIndex.COARSE_LAT_COLUMN) / index.getReadingCount(0);
    assertTrue(bits < 8, bits + " bits per point");
  }

  @Test
  void chunkWiderThanTheCodesKeepsBothColumns() {
    Random random = new Random(1);
    double[] latitudes = random.doubles(20_000, 10, 10.2).toArray();
    double[] longitudes = random.doubles(latitudes.length, 10, 10.2).toArray();
    longitudes[0] = -170;
    TileIndex index = encodeTile(latitudes, longitudes);
    assertEquals(600, index.getQuantaPerDegree());
    assertTrue(index.hasQuanta(0, TileIndex.LON_COLUMN));
    assertFalse(index.hasZOrderCodes(0));
    assertTrue(index.hasZOrderCodes(1));
  }

  private static TileIndex encodePoints(
      int count, double west, double side, double deviation, double missingShare) {
    Random random = new Random(count);
    double[] centers = random.doubles(2 * CLUSTER_COUNT, 0, side).toArray();
    double[] latitudes = new double[count];
    double[] longitudes = new double[count];
    for (int point = 0; point < count; point++) {
      int cluster = random.nextInt(CLUSTER_COUNT);
      latitudes[point] =
          random.nextDouble() < missingShare
              ? Double.NaN
              : random.nextGaussian(centers[2 * cluster] - side / 2, deviation);
      longitudes[point] = random.nextGaussian(west + centers[2 * cluster + 1], deviation);
    }
    return encodeTile(latitudes, longitudes);
  }

  private static TileIndex encodeTile(double[] latitudes, double[] longitudes) {
    Shape shape = Shape.ofPoints(latitudes.length);
    TileData data =
        new TileData(
            shape,
            createColumn(latitudes),
            createColumn(longitudes),
            PackedColumn.ofTime(new long[1], Strides.PER_TILE),
            List.of(RandomTiles.createIndexColumn(shape)));
    return TileIndex.parse(ByteBuffer.wrap(RoundTrip.checkTile(data).bytes()));
  }

  private static PackedColumn createColumn(double[] degrees) {
    return new PackedColumn(
        "c", "", PackedType.FLOAT64, degrees, Strides.PER_COLUMN, Packing.IDENTITY);
  }
}

package io.kelvin.format;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.KelvinException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;

/**
 * The expected bytes and numbers come from the releases that wrote only version 1. They must never
 * change, because the catalog holds hashes of such tiles.
 */
class VersionOneTest {
  @Test
  void decodesToItsSource() throws IOException {
    TileData source = createSource();
    byte[] bytes = readTile();
    assertEquals(1, bytes[4]);
    RoundTrip.checkTile(
        source, new EncodedTile(bytes, source.shape().getReadingCount(), 1, Map.of()));
    TileIndex index = TileIndex.parse(ByteBuffer.wrap(bytes));
    assertEquals(2, index.getChunkCount());
    assertEquals(TileIndex.COARSE_LAT_COLUMN, index.findCoarsestColumn(0, TileIndex.LAT_COLUMN));
  }

  @Test
  void encoderReproducesRelease010() throws IOException {
    assertArrayEquals(readTile(), TileEncoder.encode(createSource(), TileFormat.VERSION_1).bytes());
  }

  @Test
  void encoderReproducesTheRandomTilesOfReleases030And040() {
    CRC32 checksum = new CRC32();
    long positionHashSum = 0;
    for (int seed = 0; seed < 60; seed++) {
      TileData source = RandomTiles.createTile(seed, 300);
      byte[] bytes = TileEncoder.encode(source, TileFormat.VERSION_1).bytes();
      checksum.update(bytes);
      long positionHash = ReadingHasherTest.hashTile(bytes);
      positionHashSum += positionHash;
      assertEquals(positionHash, ReadingHasherTest.hashTile(TileEncoder.encode(source).bytes()));
    }
    assertEquals(515058586L, checksum.getValue());
    assertEquals(-1324417798979382521L, positionHashSum);
  }

  /** Releases 0.3.0 and 0.4.0 both write the resource, whose column "widened" has flag 4. */
  @Test
  void flagFourMeansWidenedOnlyInVersionOne() throws IOException {
    byte[] released = readResource("/widened-v1.tile");
    TileData source = createWidenedSource();
    assertArrayEquals(released, TileEncoder.encode(source, TileFormat.VERSION_1).bytes());
    for (byte[] bytes : List.of(released, TileEncoder.encode(source).bytes())) {
      RoundTrip.checkTile(
          source, new EncodedTile(bytes, source.shape().getReadingCount(), 0, Map.of()));
      TileIndex index = TileIndex.parse(ByteBuffer.wrap(bytes));
      assertFalse(index.decodesToFloat32(index.getColumnIndex("widened")));
      assertTrue(index.decodesToFloat32(index.getColumnIndex("unscaled")));
    }
  }

  @Test
  void flippedBitsAreRejected() throws IOException {
    byte[] bytes = readTile();
    for (int offset = 0; offset < bytes.length; offset += 37) {
      byte[] damaged = bytes.clone();
      damaged[offset] ^= 1;
      assertThrows(KelvinException.class, () -> TileValidator.validate(ByteBuffer.wrap(damaged)));
    }
  }

  private static byte[] readTile() throws IOException {
    return readResource("/swath-v1.tile");
  }

  private static byte[] readResource(String name) throws IOException {
    try (InputStream input = VersionOneTest.class.getResourceAsStream(name)) {
      return input.readAllBytes();
    }
  }

  private static TileData createWidenedSource() {
    Shape shape = Shape.ofPoints(3);
    float[] values = {0.1f, 0.2f, 0.3f};
    Strides dense = shape.getDenseStrides();
    PackedColumn unscaled =
        new PackedColumn("unscaled", "", PackedType.FLOAT32, values, dense, Packing.IDENTITY);
    Packing widening = Packing.IDENTITY.withDeclaredFloat64();
    return new TileData(
        shape,
        unscaled,
        unscaled,
        PackedColumn.ofTime(new long[] {1000}, Strides.PER_TILE),
        List.of(
            RandomTiles.createIndexColumn(shape),
            unscaled,
            new PackedColumn("widened", "", PackedType.FLOAT32, values, dense, widening)));
  }

  /** Returns a swath across the antimeridian, whose first reading has an invalid latitude. */
  static TileData createSource() {
    Shape shape = Shape.ofRows(260, 16);
    Random random = new Random(1);
    float[] lat = new float[shape.getReadingCount()];
    float[] lon = new float[lat.length];
    short[] sst = new short[lat.length];
    long[] times = new long[shape.rowCount()];
    for (int i = 0; i < lat.length; i++) {
      int row = i / 16;
      lat[i] = i == 0 ? -999 : (float) (1 + row * 0.01 + random.nextDouble() * 1e-4);
      lon[i] = (float) ((359.5 + row * 0.007 + i % 16 * 0.01) % 360 - 180);
      sst[i] = (short) (random.nextInt(5) == 0 ? -1 : row + random.nextInt(9));
      times[row] = 1_767_225_600_000L + 1500L * row;
    }
    Strides dense = shape.getDenseStrides();
    Packing packing = Packing.IDENTITY.withMissingValues(-1).withScaling(0.01f, 273.15f, true);
    return new TileData(
        shape,
        new PackedColumn("lat", "", PackedType.FLOAT32, lat, dense, Packing.IDENTITY),
        new PackedColumn("lon", "", PackedType.FLOAT32, lon, dense, Packing.IDENTITY),
        PackedColumn.ofTime(times, Strides.PER_ROW),
        List.of(
            RandomTiles.createIndexColumn(shape),
            new PackedColumn("sst", "K", PackedType.INT16, sst, dense, packing)));
  }
}

package io.kelvin.format;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Builds tiles with the structure of real products. The fixtures depend on their exact values. */
final class SmoothTiles {
  /** That of each tile's first variable. */
  static final double NOISE_DEVIATION = 100;

  /** That of a track's coordinates, in microdegrees. */
  static final double TRACK_DEVIATION = 17;

  private SmoothTiles() {}

  static List<TileData> listTiles() {
    return List.of(
        createProjectedRaster(72),
        createSwath(90, 61),
        createTrack(2500),
        createScatteredPoints(3000));
  }

  /** Returns 30 m pixels of an inverse gnomonic projection, with float64 coordinates. */
  static TileData createProjectedRaster(int side) {
    Shape shape = Shape.ofRows(side, side);
    double[] lat = new double[side * side];
    double[] lon = new double[lat.length];
    for (int i = 0; i < lat.length; i++) {
      int row = i / side;
      double x = 0.03 + i % side * 4.7e-6;
      double y = 0.9 - row * 4.7e-6;
      lat[i] = StrictMath.toDegrees(StrictMath.atan(y / StrictMath.hypot(1, x)));
      lon[i] = 15 + StrictMath.toDegrees(StrictMath.atan2(x, 1 - y * 0.3));
    }
    return createTile(shape, PackedType.FLOAT64, lat, lon, Packing.IDENTITY);
  }

  /** Returns float32 coordinates that jump after each scan of ten rows. */
  static TileData createSwath(int rowCount, int columnCount) {
    float[] lat = new float[rowCount * columnCount];
    float[] lon = new float[lat.length];
    for (int i = 0; i < lat.length; i++) {
      int row = i / columnCount;
      double angle = i % columnCount * 0.004;
      lat[i] = (float) (31.7 + 0.009 * row + row % 10 * 0.002 * (1 + angle * angle) + 0.2 * angle);
      lon[i] = (float) (-70 + 3 * StrictMath.tan(angle) - 0.002 * row);
    }
    return createTile(
        Shape.ofRows(rowCount, columnCount), PackedType.FLOAT32, lat, lon, Packing.IDENTITY);
  }

  /** Returns shots 60 m apart, in microdegrees with noise. */
  static TileData createTrack(int count) {
    Random random = new Random(1);
    int[] lat = new int[count];
    int[] lon = new int[count];
    for (int i = 0; i < count; i++) {
      lat[i] =
          (int) (5e7 * StrictMath.sin(0.2 + i * 4e-6) + TRACK_DEVIATION * random.nextGaussian());
      lon[i] = (int) (2e7 + 170.3 * i + TRACK_DEVIATION * random.nextGaussian());
    }
    return createTile(
        Shape.ofPoints(count),
        PackedType.INT32,
        lat,
        lon,
        Packing.IDENTITY.withScaling(1e-6, 0, false));
  }

  static TileData createScatteredPoints(int count) {
    Random random = new Random(1);
    double[] lat = random.doubles(count, 10.001, 11).toArray();
    double[] lon = random.doubles(count, 20.001, 21).toArray();
    return createTile(Shape.ofPoints(count), PackedType.FLOAT64, lat, lon, Packing.IDENTITY);
  }

  private static TileData createTile(
      Shape shape, PackedType type, Object lat, Object lon, Packing packing) {
    Random random = new Random(2);
    int count = shape.getReadingCount();
    int rowLength = shape.columnCount();
    int[] noise = new int[count];
    int[] flags = new int[count];
    int[] field = new int[count];
    for (int i = 0; i < count; i++) {
      int row = i / rowLength;
      double wave = StrictMath.sin(0.21 * row + StrictMath.cos(0.05 * (i % rowLength)));
      noise[i] = (int) Math.rint(NOISE_DEVIATION * random.nextGaussian());
      flags[i] = random.nextInt(12) == 0 ? 1 << random.nextInt(4) : 0;
      field[i] = wave > 0.8 || random.nextInt(200) == 0 ? -1 : 9000 + (int) (4000 * wave);
    }
    long[] times =
        IntStream.range(0, count).mapToLong(i -> 1_700_000_000_000L + i * 1000L / 242).toArray();
    Strides dense = shape.getDenseStrides();
    Packing fill = Packing.IDENTITY.withMissingValues(-1);
    return new TileData(
        shape,
        new PackedColumn("lat", "", type, lat, dense, packing),
        new PackedColumn("lon", "", type, lon, dense, packing),
        PackedColumn.ofTime(times, dense),
        List.of(
            new PackedColumn("noise", "", PackedType.INT32, noise, dense, Packing.IDENTITY),
            new PackedColumn("flags", "", PackedType.INT32, flags, dense, Packing.IDENTITY),
            new PackedColumn("field", "", PackedType.INT32, field, dense, fill)));
  }
}

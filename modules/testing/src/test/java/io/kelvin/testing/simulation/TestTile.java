package io.kelvin.testing.simulation;

import io.kelvin.format.PackedColumn;
import io.kelvin.format.PackedType;
import io.kelvin.format.Packing;
import io.kelvin.format.Shape;
import io.kelvin.format.Strides;
import io.kelvin.format.TileData;
import io.kelvin.format.TileEncoder;
import io.kelvin.format.TileFormat;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The readings of a tile as plain arrays, and its encoded bytes. NaN is a missing value.
 *
 * @param days the day of each reading
 * @param timeMillis the time of each reading, or one time of all
 * @param sst multiples of 1/4, stored as scaled integers
 * @param flux multiples of 1/64, stored as float32
 * @param wide values of very different magnitudes, whose exact sums need wide state
 */
record TestTile(
    int index,
    TileFormat format,
    int[] days,
    long[] timeMillis,
    float[] lat,
    float[] lon,
    double[] sst,
    double[] flux,
    double[] wide,
    byte[] bytes) {

  static final Instant FIRST_DAY = Instant.parse("2026-01-01T00:00:00Z");
  static final int DAY_COUNT = 6;
  private static final long DAY_MILLIS = 86_400_000;
  private static final short FILL_VALUE = -1;
  private static final int HOT_COUNT = 40;
  private static final int POOL_SIZE = 160;

  /** Encoding costs more than the rest of a seed, so all seeds draw from these. */
  private static final Map<TileFormat, List<TestTile>> POOLS =
      Stream.of(TileFormat.values())
          .collect(Collectors.toMap(format -> format, TestTile::createPool));

  static TestTile draw(RandomGenerator random, double hotShare, TileFormat format) {
    return POOLS
        .get(format)
        .get(
            random.nextDouble() < hotShare
                ? random.nextInt(HOT_COUNT)
                : random.nextInt(HOT_COUNT, POOL_SIZE));
  }

  long getTimeMillis(int reading) {
    return timeMillis[timeMillis.length == 1 ? 0 : reading];
  }

  private static List<TestTile> createPool(TileFormat format) {
    return IntStream.range(0, POOL_SIZE).mapToObj(index -> createTile(index, format)).toList();
  }

  /** Creates a tile within 30 degrees of (180 E, 0 N). */
  private static TestTile createTile(int index, TileFormat format) {
    RandomGenerator random = new SplittableRandom(index);
    Shape shape =
        switch (index % 20) {
          case 0 -> Shape.ofRows(index % 40 == 0 ? 8 : 16, 528);
          case 1, 2, 3, 4 -> Shape.ofPoints(random.nextInt(1, 60));
          default -> Shape.ofRows(8, 8 * random.nextInt(1, 5));
        };
    boolean isHot = index < HOT_COUNT;
    double extent = isHot ? random.nextDouble(0.01, 3) : random.nextDouble(2, 45);
    double west = isHot ? 178 : random.nextDouble(150, 210 - extent);
    double south = isHot ? 3 : random.nextDouble(-30, 30 - extent);
    int count = shape.getReadingCount();
    float[] lat = new float[count];
    float[] lon = new float[count];
    for (int reading = 0; reading < count; reading++) {
      // A swath is a thin diagonal, so its bounds reach many slices that it does not touch.
      boolean isSwath = shape.rowCount() > 1;
      double along =
          isSwath
              ? (double) (reading % shape.columnCount()) / shape.columnCount()
              : random.nextDouble();
      double across = isSwath ? 0.8 * along + 0.2 * reading / count : random.nextDouble();
      double east = west + extent * along;
      lon[reading] = (float) (east >= 180 && index % 2 == 0 ? east - 360 : east);
      lat[reading] = (float) (south + extent * (index % 3 == 0 ? 1 - across : across));
    }
    return encodeTile(index, format, random, shape, lat, lon);
  }

  private static TestTile encodeTile(
      int index, TileFormat format, RandomGenerator random, Shape shape, float[] lat, float[] lon) {
    int count = lat.length;
    short[] packedSst = new short[count];
    float[] packedFlux = new float[count];
    double[] sst = new double[count];
    double[] flux = new double[count];
    double[] wide = new double[count];
    for (int reading = 0; reading < count; reading++) {
      packedSst[reading] = random.nextInt(10) == 0 ? FILL_VALUE : (short) random.nextInt(160);
      sst[reading] = packedSst[reading] == FILL_VALUE ? Double.NaN : packedSst[reading] / 4.0;
      packedFlux[reading] = random.nextInt(20) == 0 ? Float.NaN : random.nextInt(-999, 999) / 64f;
      flux[reading] = packedFlux[reading];
      wide[reading] = Math.scalb(random.nextDouble(-1, 1), random.nextInt(-60, 60));
    }
    int day = random.nextInt(DAY_COUNT);
    boolean spansDays = index % 7 == 3;
    int[] days =
        IntStream.range(0, count)
            .map(reading -> spansDays ? (day + reading % 3) % DAY_COUNT : day)
            .toArray();
    // The readings of a tile that spans days are in their first and last milliseconds.
    long[] time =
        spansDays
            ? IntStream.range(0, count)
                .mapToLong(
                    reading ->
                        FIRST_DAY.toEpochMilli()
                            + days[reading] * DAY_MILLIS
                            + reading % 2 * (DAY_MILLIS - 1))
                .toArray()
            : new long[] {FIRST_DAY.toEpochMilli() + day * DAY_MILLIS + DAY_MILLIS / 2};
    Strides dense = shape.getDenseStrides();
    Packing sstPacking = Packing.IDENTITY.withScaling(0.25, 0, true).withMissingValues(FILL_VALUE);
    TileData data =
        new TileData(
            shape,
            new PackedColumn("lat", "", PackedType.FLOAT32, lat, dense, Packing.IDENTITY),
            new PackedColumn("lon", "", PackedType.FLOAT32, lon, dense, Packing.IDENTITY),
            PackedColumn.ofTime(time, spansDays ? dense : Strides.PER_TILE),
            List.of(
                new PackedColumn("sst", "", PackedType.INT16, packedSst, dense, sstPacking),
                new PackedColumn(
                    "flux", "", PackedType.FLOAT32, packedFlux, dense, Packing.IDENTITY),
                new PackedColumn("wide", "", PackedType.FLOAT64, wide, dense, Packing.IDENTITY)));
    return new TestTile(
        index,
        format,
        days,
        time,
        lat,
        lon,
        sst,
        flux,
        wide,
        TileEncoder.encode(data, format).bytes());
  }
}

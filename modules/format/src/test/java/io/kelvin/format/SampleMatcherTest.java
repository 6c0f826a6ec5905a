package io.kelvin.format;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.core.PositionSample;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SampleMatcherTest {
  enum Geometry {
    RASTER(Shape.ofRows(300, 200)),
    TRACK(Shape.ofPoints(20_000)),
    /** Its steps mostly stay within a cell of the Hilbert curve, whose path is shorter still. */
    REPEATED_TRACK(Shape.ofPoints(20_000)),
    POINTS(Shape.ofPoints(5000)),
    /** Its chunks are shorter in version 2 than in version 1. */
    MANY_POINTS(Shape.ofPoints(200_000));

    final int rowCount;
    final int columnCount;

    Geometry(Shape shape) {
      rowCount = shape.rowCount();
      columnCount = shape.columnCount();
    }
  }

  @Test
  void sampleKeepsItsStoredDefinition() {
    PositionSample sample = takeSample(createTile(Geometry.RASTER, 0, false));
    assertEquals(List.of(2.14f, 11.2f, 3.56f, 10.4f), sample.degrees());
    assertEquals(0.0075f, sample.toleranceDegrees());
  }

  @ParameterizedTest
  @EnumSource
  void revisionIsNearAndNeighborIsNotInEveryPairOfFormats(Geometry geometry) {
    TileData stored = createTile(geometry, 0, false);
    assertVerdict(true, createTile(geometry, 0.00002, false), stored);
    assertVerdict(false, createTile(geometry, 0.2, false), stored);
  }

  @Test
  void reversedTrackIsNotNearInAnyPairOfFormats() {
    assertVerdict(false, createTile(Geometry.TRACK, 0, true), createTile(Geometry.TRACK, 0, false));
  }

  private static void assertVerdict(boolean expected, TileData upload, TileData stored) {
    for (TileFormat uploadFormat : TileFormat.values()) {
      TileIndex uploadIndex =
          TileIndex.parse(ByteBuffer.wrap(TileEncoder.encode(upload, uploadFormat).bytes()));
      for (TileFormat storedFormat : TileFormat.values()) {
        byte[] bytes = TileEncoder.encode(stored, storedFormat).bytes();
        TileIndex index = TileIndex.parse(ByteBuffer.wrap(bytes));
        SampleMatcher matcher = new SampleMatcher(takeSample(upload), uploadIndex, index);
        ReadingHasher hasher = new ReadingHasher(index, matcher);
        ColumnDecoder decoder = new ColumnDecoder();
        for (int chunk = 0; chunk < index.getChunkCount(); chunk++) {
          for (int column = TileIndex.LAT_COLUMN; column <= TileIndex.TIME_COLUMN; column++) {
            double[] values = RoundTrip.decodeColumn(decoder, index, chunk, column, bytes);
            hasher.addColumn(chunk, column, values, values.length);
          }
        }
        assertEquals(expected, matcher.isNear(), uploadFormat + " against " + storedFormat);
      }
    }
  }

  private static PositionSample takeSample(TileData data) {
    return Objects.requireNonNull(PositionSampler.createSample(data, "/"));
  }

  private static TileData createTile(Geometry geometry, double lonShift, boolean isReversed) {
    Shape shape = Shape.ofRows(geometry.rowCount, geometry.columnCount);
    int count = shape.getReadingCount();
    double[] lat = new double[count];
    double[] lon = new double[count];
    Random random = new Random(1);
    for (int i = 0; i < count; i++) {
      int index = isReversed ? count - 1 - i : i;
      double trackDegrees = 0.001 * (geometry == Geometry.TRACK ? i : Math.abs(i % 4000 - 2000));
      switch (geometry) {
        case RASTER -> {
          int row = i / geometry.columnCount;
          lat[index] = 1 + 0.01 * row;
          lon[index] = 10 + 0.01 * (i % geometry.columnCount);
        }
        case TRACK, REPEATED_TRACK -> {
          lat[index] = 1 + trackDegrees;
          lon[index] = 10 + 0.1 * trackDegrees;
        }
        case POINTS, MANY_POINTS -> {
          lat[index] = random.nextDouble(1, 21);
          lon[index] = random.nextDouble(10, 30);
        }
      }
      lon[index] += lonShift;
    }
    return ReadingHasherTest.createTile(shape, lat, lon, new long[count]);
  }
}

package io.kelvin.compute;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.compute.LatticeTile.Reading;
import io.kelvin.format.Shape;
import io.kelvin.format.TileIndex;
import io.kelvin.protocol.proto.CompareTilesRequest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the indexes of two tiles decide before their readings are compared. */
class PartnerToleranceTest {
  @ParameterizedTest
  @CsvSource({
    // stepCount, rowCount, columnCount, west, spacingDegrees
    "1, 1000,   60,    8, 3e-5",
    "1, 1000,   60,  140, 5e-6",
    "1, 1000,   60, -105, 5e-6",
    "1,   20, 1000,    8, 1e-5",
    "1, 1000,    1,    8, 3e-5",
    "1, 9000,    4,    8, 3e-5",
    "3, 2000,   20,    8, 3e-5",
  })
  void toleranceOfAnElongatedRasterExcludesTheNextPixel(
      int stepCount, int rowCount, int columnCount, double west, double spacingDegrees) {
    TileOutline strip =
        createOutline(
            createRaster(new Shape(stepCount, rowCount, columnCount), west, spacingDegrees));
    assertEquals(0.25, strip.computeValidToleranceDegrees(strip) / spacingDegrees, 0.05);
  }

  @ParameterizedTest
  @CsvSource({
    // stepCount, west, spacingDegrees, lonOffset
    "  365, -105.654321, 1e-4,   0",
    "17520, -105.654321, 3e-4,   0",
    "  365,  170.654321, 1e-4,   0",
    "  365,    0.654321, 3e-5,   0",
    "  365,   -5.654321, 1e-4, 360",
  })
  void toleranceCoversFloat32RoundingAndExcludesTheNextPixel(
      int stepCount, double west, double spacingDegrees, double lonOffset) {
    LatticeTile original = createRaster(new Shape(stepCount, 3, 3), west, spacingDegrees);
    LatticeTile copy =
        mapReadings(
            original,
            reading ->
                new Reading(
                    (float) reading.lat(),
                    (float) (reading.lon() + lonOffset),
                    reading.timeMillis(),
                    reading.sst(),
                    reading.wind()));
    double toleranceDegrees =
        createOutline(original).computeValidToleranceDegrees(createOutline(copy));
    assertEquals(
        toleranceDegrees,
        createOutline(copy).computeValidToleranceDegrees(createOutline(original)));
    assertTrue(toleranceDegrees <= spacingDegrees / 4, "toleranceDegrees is " + toleranceDegrees);
    for (int index = 0; index < 9; index++) {
      Reading exact = original.readings().get(index);
      Reading rounded = copy.readings().get(index);
      assertEquals(exact.lat(), rounded.lat(), toleranceDegrees);
      assertEquals(exact.lon(), rounded.lon() - lonOffset, toleranceDegrees);
    }
  }

  @Test
  void tileWithAnotherRangeMayBeACopyOnlyIfItsMissingCountDiffers() {
    LatticeTile original = createRaster(new Shape(1, 10, 10), 8, 0.1);
    assertTrue(mayBeCopies(original, replaceHighValues(original, Double.NaN)));
    assertFalse(mayBeCopies(original, replaceHighValues(original, 1000)));
  }

  private static boolean mayBeCopies(LatticeTile first, LatticeTile second) {
    return SharedReadingCounter.mayBeCopies(
        CompareTilesRequest.newBuilder().addAllVariableNames(LatticeTile.VARIABLE_NAMES).build(),
        createOutline(first),
        createOutline(second));
  }

  private static LatticeTile replaceHighValues(LatticeTile tile, double replacement) {
    return mapReadings(
        tile,
        reading ->
            new Reading(
                reading.lat(),
                reading.lon(),
                reading.timeMillis(),
                reading.sst() > 15 ? replacement : reading.sst(),
                reading.wind()));
  }

  static LatticeTile mapReadings(LatticeTile tile, UnaryOperator<Reading> mapper) {
    return new LatticeTile(tile.shape(), tile.readings().stream().map(mapper).toList());
  }

  static LatticeTile createRaster(Shape shape, double west, double spacingDegrees) {
    List<Reading> readings = new ArrayList<>();
    for (int step = 0; step < shape.layerCount(); step++) {
      for (int row = 0; row < shape.rowCount(); row++) {
        for (int column = 0; column < shape.columnCount(); column++) {
          double lat = 40.123456 + row * spacingDegrees;
          double lon = west + column * spacingDegrees;
          readings.add(new Reading(lat, lon, step * 1_800_000L, row + column, step));
        }
      }
    }
    return new LatticeTile(shape, readings);
  }

  private static TileOutline createOutline(LatticeTile tile) {
    return TileOutline.of(TileIndex.parse(ByteBuffer.wrap(tile.encodeTile())));
  }
}

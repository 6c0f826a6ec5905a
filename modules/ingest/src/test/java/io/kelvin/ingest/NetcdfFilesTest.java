package io.kelvin.ingest;

import static io.kelvin.ingest.Readings.createPattern;
import static io.kelvin.ingest.Readings.decode;
import static io.kelvin.ingest.Readings.readFixture;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.format.Shape;
import io.kelvin.format.TileData;
import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NetcdfFilesTest {
  @ParameterizedTest
  @CsvSource({"classic_1.nc, 3", "classic_2.nc, 3", "classic_5.nc, 3", "filters.nc, 8"})
  void readsEveryFormatAndFilter(String fileName, int variableCount) {
    TileData tile = readFixture(fileName);
    assertEquals(Shape.ofRows(9, 37), tile.shape());
    assertEquals(variableCount, tile.variables().size());
    assertEquals("2026-01-01T00:00:08Z", Readings.formatTimes(tile).getLast());
    assertArrayEquals(createPattern(9 * 37, 0), decode(tile, "lon"));
    for (String name : Readings.getVariableNames(tile)) {
      double[] expected = createPattern(9 * 37, 0);
      if (name.equals("first_row_only")) {
        Arrays.setAll(expected, index -> index < 37 ? 1 : Double.NaN);
      }
      assertArrayEquals(expected, decode(tile, name), name);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"geostationary.nc", "polar_stereographic.nc", "lambert_conformal_conic.nc"})
  void computesCoordinatesFromGridMapping(String fileName) {
    TileData tile = readFixture(fileName);
    assertEquals(Shape.ofRows(3, 3), tile.shape());
    assertArrayEquals(decode(tile, "north"), decode(tile, "lat"), 1e-8);
    assertArrayEquals(decode(tile, "east"), decode(tile, "lon"), 1e-8);
  }
}

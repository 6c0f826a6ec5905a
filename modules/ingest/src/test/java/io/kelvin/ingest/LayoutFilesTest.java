package io.kelvin.ingest;

import static io.kelvin.ingest.Readings.assertRefused;
import static io.kelvin.ingest.Readings.decode;
import static io.kelvin.ingest.Readings.formatTimes;
import static io.kelvin.ingest.Readings.getVariableNames;
import static io.kelvin.ingest.Readings.readFixture;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.format.TileData;
import io.kelvin.ingest.source.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LayoutFilesTest {
  private static final List<String> EXPECTED_TIMES =
      List.of("2020-01-01T00:00:01.500Z", "missing", "2020-01-02T03:04:05Z");

  private static TileData readSwath(String name) {
    return readFixture("dimension_names.h5", "--lat", name + "/Geolocation Fields/Latitude");
  }

  @ParameterizedTest
  @ValueSource(strings = {"eos", "gpm", "labels"})
  void matchesEqualLengthsByDeclaredName(String swath) {
    TileData tile = readSwath(swath);
    assertEquals(Set.of("transposed", "per_ray"), Set.copyOf(getVariableNames(tile)));
    assertArrayEquals(new double[] {0, 2, 1, 3}, decode(tile, "transposed"));
    assertArrayEquals(new double[] {0, 1, 0, 1}, decode(tile, "per_ray"));
  }

  @Test
  void reversesColumnMajorDimensionList() {
    assertArrayEquals(new double[] {0, 1, 2, 0, 1, 2}, decode(readSwath("fortran"), "per_ray"));
  }

  @Test
  void readsTextNamedTime() {
    assertEquals(EXPECTED_TIMES, formatTimes(readFixture("text_times.nc")));
  }

  @Test
  void refusesUnlinkedTextThatContradictsStart() {
    assertRefused(() -> readFixture("text_times.h5"), "/time_utc", "--time @start");
  }

  @ParameterizedTest
  @ValueSource(strings = {"time_utc", "chunked", "characters", "variable_length"})
  void readsTextTimeFromFlag(String variable) {
    assertEquals(EXPECTED_TIMES, formatTimes(readFixture("text_times.h5", "--time", variable)));
  }

  @Test
  void refusesTextTimeInOtherFormat() {
    assertRefused(
        () -> readFixture("text_times.h5", "--time", "day_first"), "01/02/2020", "--time");
  }

  @Test
  void parsesImergFileName() {
    String name = "3B-HHR-L.MS.MRG.3IMERG.20210829-S073000-E075959.0450.V06B.30min.tif";
    assertEquals(
        Instant.parse("2021-08-29T07:30:00Z"),
        FileTime.findInProductName(name).orElseThrow().instant());
  }
}

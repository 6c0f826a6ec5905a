package io.kelvin.ingest.cf;

import static io.kelvin.ingest.Readings.assertRefused;
import static io.kelvin.ingest.Readings.decode;
import static io.kelvin.ingest.Readings.getVariableNames;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.ErrorCode;
import io.kelvin.format.Shape;
import io.kelvin.format.TileData;
import io.kelvin.format.TileEncoder;
import io.kelvin.ingest.FileDescription;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LayoutTest {
  private static final String SECONDS = "seconds since 1970-01-01";

  private static MemoryFile createSwath(String dimensions) {
    return MemoryFile.createWithStartTime().add("/lat", dimensions).add("/lon", dimensions);
  }

  @Test
  void transposesRepeatsAndSplitsVariables() {
    TileData tile =
        createSwath("y=2 x=3")
            .add("/transposed", "one=1 x=3 y=2")
            .add("/per_line", "y=2")
            .add("/bands", "y=2 band=2 x=3")
            .read();
    assertEquals(List.of("transposed", "per_line", "bands_0", "bands_1"), getVariableNames(tile));
    assertArrayEquals(new double[] {0, 2, 4, 1, 3, 5}, decode(tile, "transposed"));
    assertArrayEquals(new double[] {0, 0, 0, 1, 1, 1}, decode(tile, "per_line"));
    assertArrayEquals(new double[] {3, 4, 5, 9, 10, 11}, decode(tile, "bands_1"));
  }

  @Test
  void stacksTimeStepsOfGrid() {
    MemoryFile file =
        new MemoryFile()
            .add("/lat", "lat=2")
            .add("/lon", "lon=2")
            .add("/time", "time=2")
            .set("units", SECONDS)
            .add("/v", "time=2 lon=2 lat=2");
    TileData tile = file.add("/lat_bnds", "lat=2 nv=2").read();
    assertEquals(new Shape(2, 2, 2), tile.shape());
    assertEquals(List.of("v"), getVariableNames(tile));
    assertArrayEquals(new double[] {0, 0, 1, 1, 0, 0, 1, 1}, decode(tile, "lat"));
    assertArrayEquals(new double[] {0, 0, 0, 0, 1000, 1000, 1000, 1000}, decode(tile, "time"));
    assertArrayEquals(new double[] {0, 2, 1, 3, 4, 6, 5, 7}, decode(tile, "v"));
    assertEquals("grid", file.describe().layout());
  }

  @Test
  void copiesVariableThatLacksOneOfTwoLayerDimensions() {
    TileData tile =
        createSwath("y=2 x=2")
            .add("/time", "run=2 step=2")
            .set("units", SECONDS)
            .add("/full", "run=2 step=2 y=2 x=2")
            .add("/v", "step=2", 5, 6)
            .read();
    assertEquals(new Shape(4, 2, 2), tile.shape());
    assertArrayEquals(
        new double[] {5, 5, 5, 5, 6, 6, 6, 6, 5, 5, 5, 5, 6, 6, 6, 6}, decode(tile, "v"));
  }

  @Test
  void matchesUnnamedDimensionsByLength() {
    TileData swath = createSwath("2 3").add("/v", "3 4 2").add("/per_column", "3").read();
    assertArrayEquals(new double[] {2, 10, 18, 3, 11, 19}, decode(swath, "v_1"));
    assertArrayEquals(new double[] {0, 1, 2, 0, 1, 2}, decode(swath, "per_column"));
    assertArrayEquals(
        new double[] {0, 1, 0, 1}, decode(createSwath("2").add("/v", "2 2").read(), "lon"));

    MemoryFile square = createSwath("2 2").add("/line", "2").add("/bands", "band=2 2 2");
    assertEquals(List.of("bands_0", "bands_1"), getVariableNames(square.read()));
    assertArrayEquals(new double[] {4, 5, 6, 7}, decode(square.read(), "bands_1"));
    assertTrue(square.describe().warnings().getFirst().contains("/line"));
    assertArrayEquals(
        new double[] {0, 0, 1, 1}, decode(square.read("--variables", "line"), "line"));
    assertRefused(square.add("/cube", "2 2 2")::read, "/cube", "--variables");
  }

  @Test
  void doesNotTakeProfilesWithEqualLevelCountForGrid() {
    MemoryFile file =
        createSwath("3")
            .add("/time", "3")
            .set("units", SECONDS)
            .add("/height", "3")
            .add("/profile", "3 3");
    assertRefused(file::read, "/profile", "--variables");
    assertEquals(3, file.describe("--variables", "height").readingCount());
  }

  @Test
  void clampsLatitudeAxisToPolesButNotFillValues() {
    MemoryFile file =
        MemoryFile.createWithStartTime()
            .add("/lat", "lat=4", -999, -90.00001, 0, 90.00001)
            .add("/lon", "lon=1");
    assertArrayEquals(new double[] {-999, -90, 0, 90}, decode(file.read(), "lat"));
  }

  @Test
  void wrapsLongitudeAxisButNotFillValues() {
    MemoryFile file =
        MemoryFile.createWithStartTime()
            .add("/lat", "lat=2")
            .add("/lon", "lon=4", -999, -270, 315, 405);
    assertArrayEquals(
        new double[] {-999, 90, 315, 45, -999, 90, 315, 45}, decode(file.read(), "lon"));
  }

  @ParameterizedTest
  @CsvSource({
    "lat=1, lon=2, 5.5",
    "'', lon=2, 5.5",
    "lat=2, lon=1, 5.5",
    "lat=2, '', 5.5",
    "lat=1, lon=1, 5.5",
    "'', '', 5.5",
    "n=1, n=1, 5.5",
    "n=2, n=2, 5.5"
  })
  void wrapsLongitudeOfGridSubsetAndOfPoints(
      String latDimensions, String lonDimensions, double expected) {
    MemoryFile file =
        MemoryFile.createWithStartTime()
            .add("/lat", latDimensions)
            .add("/lon", lonDimensions, 365.5, 366.5);
    assertEquals(expected, decode(file.read(), "lon")[0]);
  }

  @Test
  void keepsMeasurementThatRepeatsGridMappingName() {
    MemoryFile file =
        createSwath("n=2")
            .add("/crs", "")
            .set("grid_mapping_name", "latitude_longitude")
            .add("/v", "n=2")
            .set("grid_mapping_name", "latitude_longitude");
    assertEquals(List.of("v"), getVariableNames(file.read()));
  }

  @Test
  void findsCoordinatesInSiblingGroup() {
    TileData tile =
        MemoryFile.createWithStartTime()
            .add("/navigation_data/latitude", "number_of_lines=2 pixel_control_points=2")
            .add("/navigation_data/longitude", "number_of_lines=2 pixel_control_points=2")
            .add("/scan_line_attributes/clat", "number_of_lines=2")
            .set("units", "degrees_north")
            .add("/scan_line_attributes/clon", "number_of_lines=2")
            .set("units", "degrees_east")
            .add("/geophysical_data/chlor_a", "number_of_lines=2 pixels_per_line=2")
            .read();
    assertArrayEquals(new double[] {0, 1, 2, 3}, decode(tile, "chlor_a"));
    assertArrayEquals(new double[] {0, 0, 1, 1}, decode(tile, "clat"));
  }

  @Test
  void listsAmbiguousCoordinatesAndResolvesThemByFlags() {
    MemoryFile file = MemoryFile.createWithStartTime();
    for (String group : List.of("/a/", "/b/")) {
      file.add(group + "Latitude", "2").add(group + "Longitude", "2").add(group + "v", "2");
    }
    assertRefused(
        file::read, "ambiguous", "--lat /a/Latitude --lon /a/Longitude", "--lat /b/Latitude");
    assertRefused(() -> file.read("--variables", "v"), "/a/v", "/b/v");
    assertEquals("/b/Latitude", file.describe("--variables", "b/v").latitude());
    assertEquals(
        List.of("/b/v"),
        file.describe("--lat", "/b/Latitude").variables().stream()
            .map(FileDescription.Variable::path)
            .toList());
  }

  @Test
  void selectsCoordinatesAndTimeOfRequestedVariable() {
    MemoryFile file =
        createSwath("time=2")
            .add("/time", "time=2")
            .set("units", SECONDS)
            .add("/lat_20hz", "time=2 sample=3")
            .add("/lon_20hz", "time=2 sample=3")
            .add("/time_20hz", "time=2 sample=3")
            .set("units", SECONDS)
            .add("/height", "time=2")
            .add("/height_20hz", "time=2 sample=3")
            .set("coordinates", "lon_20hz lat_20hz");
    assertEquals(List.of("height"), getVariableNames(file.read()));
    assertTrue(file.describe().warnings().getFirst().contains("--lat /lat_20hz"));
    assertArrayEquals(
        new double[] {0, 1000, 2000, 3000, 4000, 5000},
        decode(file.read("--variables", "height_20hz"), "time"));
  }

  @Test
  void needsFlagsForUnrecognizedCoordinates() {
    MemoryFile file =
        MemoryFile.createWithStartTime()
            .add("/phi", "n=2", 5, 6)
            .add("/lambda", "n=2")
            .add("/v", "n=2 band=2")
            .add("/other", "m=3");
    assertRefused(file::read, "--lat", "/phi");
    assertArrayEquals(
        new double[] {5, 6}, decode(file.read("--lat", "phi", "--lon", "lambda"), "lat"));
    assertRefused(
        () -> file.read("--lat", "phi", "--lon", "lambda", "--variables", "other"),
        "/other",
        "m=3",
        "n=2");
    assertRefused(() -> createSwath("n=2").set("units", "km").read(), "expected degrees");
  }

  @Test
  void makesNamesUniqueIdentifiers() {
    MemoryFile file =
        createSwath("n=2").add("/raw/v", "n=2").add("/v", "n=2").add("/10m wind-speed", "n=2");
    assertEquals(List.of("v", "_10m_wind_speed", "raw_v"), getVariableNames(file.read()));
    assertTrue(file.describe().warnings().getFirst().contains("/raw/v is named raw_v"));
  }

  @Test
  void readsFileWithoutReadings() {
    TileData tile =
        new MemoryFile().add("/lat", "y=0 x=3").add("/lon", "y=0 x=3").add("/v", "y=0 x=3").read();
    assertEquals(List.of("v"), getVariableNames(tile));
    assertEquals(0, TileEncoder.encode(tile).readingCount());
  }

  @Test
  void refusesTooManyReadingsOrVariables() {
    MemoryFile grid =
        MemoryFile.createWithStartTime().add("/lat", "lat=40000").add("/lon", "lon=40000");
    assertEquals(ErrorCode.TOO_LARGE, assertRefused(grid::describe, "40000", "split").getCode());
    MemoryFile spectra = createSwath("n=2").add("/spectrum", "n=2 channel=5000").add("/v", "n=2");
    assertTrue(spectra.describe().warnings().getFirst().contains("5000 components"));
    assertRefused(() -> spectra.read("--variables", "spectrum"), "5000 variables");
  }
}

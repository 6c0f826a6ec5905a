package io.kelvin.ingest.cf;

import static io.kelvin.format.PackedType.FLOAT64;
import static io.kelvin.format.PackedType.INT16;
import static io.kelvin.ingest.Readings.assertRefused;
import static io.kelvin.ingest.Readings.decode;
import static io.kelvin.ingest.Readings.formatTimes;
import static io.kelvin.ingest.Readings.getVariableNames;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.format.TileData;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Files that state positions in several ways. */
class CoordinateChoiceTest {
  private static MemoryFile createGeostationary(String mappingName) {
    return createGeostationary(mappingName, "y=2");
  }

  private static MemoryFile createGeostationary(String mappingName, String rows) {
    return MemoryFile.createWithStartTime()
        .add("/" + mappingName, "")
        .set("grid_mapping_name", "geostationary")
        .set("perspective_point_height", FLOAT64, 35_786_400)
        .set("longitude_of_projection_origin", FLOAT64, 0)
        .set("sweep_angle_axis", "y")
        .add("/y", rows, 0.1, 0.09)
        .set("units", "rad");
  }

  private static MemoryFile createFlashes() {
    return new MemoryFile()
        .add("/event_lat", "events=3", 50, 50, 50)
        .add("/event_lon", "events=3")
        .add("/event_energy", "events=3")
        .add("/event_time", "events=3")
        .set("units", "s since 2020-01-01")
        .add("/flash_lat", "flashes=1", 10)
        .add("/flash_lon", "flashes=1")
        .add("/flash_energy", "flashes=1", 7)
        .add("/flash_time", "flashes=1", 9)
        .set("units", "s since 2020-01-01")
        .add("/product_time", "")
        .set("units", "s since 2020-01-01");
  }

  @Test
  void prefersProjectedGridToSatelliteTrack() {
    TileData tile =
        createGeostationary("crs")
            .add("/x", "x=2", 0.01, 0.02)
            .set("units", "rad")
            .add("/t", "t=3")
            .set("units", "s since 2020-01-01")
            .add("/subpoint_lat", "t=3", 0, 0, 0)
            .add("/subpoint_lon", "t=3", 0, 0, 0)
            .add("/CMI", "t=3 y=2 x=2")
            .set("grid_mapping", "crs")
            .read();
    assertEquals(12, Arrays.stream(decode(tile, "lat")).filter(lat -> lat > 30).count());
    assertEquals(11, decode(tile, "CMI")[11]);
    assertEquals("2020-01-01T00:00:02Z", formatTimes(tile).getLast());
  }

  @Test
  void readsMeteosatAzimuthAsPositiveToTheWest() {
    double[] expected =
        decode(
            createGeostationary("crs").add("/x", "x=2", 0.01, 0.02).set("units", "rad").read(),
            "lon");
    String name = "mtg_geos_projection";
    for (MemoryFile file :
        List.of(
            createGeostationary(name)
                .add("/x", "x=2", INT16, 1, 2)
                .set("scale_factor", FLOAT64, -0.01),
            createGeostationary(name).add("/x", "x=2", -0.01, -0.02))) {
      assertArrayEquals(expected, decode(file.set("units", "radian").read(), "lon"), 1e-9);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "1, 2", "2, 1"})
  void locatesSeriesOfOnePixelOrLineByItsProjection(int rowCount, int columnCount) {
    String rows = "y=" + rowCount;
    String columns = "x=" + columnCount;
    TileData tile =
        createGeostationary("crs", rows)
            .add("/x", columns, 0.01, 0.02)
            .set("units", "rad")
            .add("/t", "t=3")
            .set("units", "s since 2020-01-01")
            .add("/subpoint_lat", "t=3", 0, 0, 0)
            .add("/subpoint_lon", "t=3", 0, 0, 0)
            .add("/CMI", "t=3 " + rows + " " + columns)
            .set("grid_mapping", "crs")
            .read();
    int expectedCount = 3 * rowCount * columnCount;
    assertEquals(expectedCount, Arrays.stream(decode(tile, "lat")).filter(lat -> lat > 30).count());
    assertEquals(expectedCount - 1, decode(tile, "CMI")[expectedCount - 1]);
    assertEquals("2020-01-01T00:00:02Z", formatTimes(tile).getLast());
  }

  @Test
  void prefersListedScalarToSatelliteTrackWithAuxiliaryTime() {
    MemoryFile file =
        MemoryFile.createWithStartTime()
            .add("/obs_time", "t=3")
            .set("units", "hours since 2026-01-01")
            .add("/sat_lat", "t=3")
            .add("/sat_lon", "t=3")
            .add("/lat", "", 10)
            .add("/lon", "", 20)
            .add("/bt", "t=3")
            .set("coordinates", "lat lon obs_time");
    assertArrayEquals(new double[] {10, 10, 10}, decode(file.read(), "lat"));
  }

  /** Returns a series with a track, whose first time is three hours after its start attribute. */
  private static MemoryFile createTrackSeries(
      String prefix, int stepCount, String pixels, String coordinates) {
    String steps = "time=" + stepCount;
    return MemoryFile.createWithStartTime()
        .add("/time", steps)
        .set("units", "hours since 2026-01-01 03:00:00")
        .add("/" + prefix + "_lat", steps)
        .add("/" + prefix + "_lon", steps)
        .add("/lat", pixels, 10, 10, 10, 10)
        .add("/lon", pixels)
        .add("/bt", steps + " " + pixels)
        .set("coordinates", coordinates);
  }

  @Test
  void sharesAuxiliaryTimeWithTrack() {
    MemoryFile file =
        MemoryFile.createPoints(2)
            .add("/scan_time", "scan=3")
            .set("units", "hours since 2026-01-01 03:00:00")
            .add("/sat_lat", "scan=3")
            .add("/sat_lon", "scan=3")
            .add("/bt", "scan=3 n=2");
    assertEquals(6, decode(file.read(), "bt").length);
    assertEquals("2026-01-01T05:00:00Z", formatTimes(file.read()).getLast());
  }

  @Test
  void prefersListedScalarToSatelliteTrack() {
    TileData tile = createTrackSeries("sat", 3, "", "lat lon").read();
    assertArrayEquals(new double[] {10, 10, 10}, decode(tile, "lat"));
    assertArrayEquals(new double[] {0, 1, 2}, decode(tile, "bt"));
    tile = createTrackSeries("sat", 3, "", "sat_lat sat_lon").read();
    assertArrayEquals(new double[] {0, 1, 2}, decode(tile, "lat"));
  }

  @ParameterizedTest
  @CsvSource({"sat, ''", "sat, lat lon sat_lat sat_lon", "storm, lat lon"})
  void refusesAmbiguousScalarBesideTrack(String prefix, String coordinates) {
    MemoryFile file = createTrackSeries(prefix, 3, "", coordinates);
    assertRefused(file::read, "--lat /lat", "--lat /" + prefix + "_lat");
    TileData tile = file.read("--lat", "/lat", "--lon", "/lon");
    assertArrayEquals(new double[] {10, 10, 10}, decode(tile, "lat"));
    assertArrayEquals(new double[] {0, 1, 2}, decode(tile, "bt"));
    assertArrayEquals(new double[] {0, 1, 2}, decode(file.read("--lat", prefix + "_lat"), "lat"));
  }

  @ParameterizedTest
  @CsvSource({"'', 50", "radar_, 49"})
  void doesNotLocatePixelAtRadarSite(String prefix, double siteLatitude) {
    MemoryFile file =
        MemoryFile.createWithStartTime()
            .add("/crs", "")
            .set("grid_mapping_name", "azimuthal_equidistant")
            .set("latitude_of_projection_origin", FLOAT64, 50)
            .set("longitude_of_projection_origin", FLOAT64, 10)
            .add("/x", "", 0)
            .set("units", "m")
            .add("/y", "", 200_000)
            .set("units", "m")
            .add("/" + prefix + "latitude", "", siteLatitude)
            .add("/" + prefix + "longitude", "", 10)
            .add("/dbz", "")
            .set("grid_mapping", "crs")
            .set("coordinates", prefix + "latitude " + prefix + "longitude");
    assertArrayEquals(new double[] {51.8}, decode(file.read(), "lat"), 0.01);
  }

  @Test
  void keepsVariableWhoseNumberOnlyEndsWithQualifier() {
    MemoryFile file =
        MemoryFile.createPoints(2).add("/lat2", "n=2").add("/lon2", "n=2").add("/band12", "n=2");
    assertTrue(getVariableNames(file.read()).contains("band12"));
  }

  /** Returns a geostationary series with the centre of its image and the satellite's position. */
  private static MemoryFile createPixelSeries(String rows, String subpointDimensions) {
    return createGeostationary("crs", rows)
        .add("/t", "t=3")
        .set("units", "s since 2020-01-01")
        .add("/x_image", "", 0)
        .set("standard_name", "projection_x_coordinate")
        .set("units", "rad")
        .add("/satellite_subpoint_lat", subpointDimensions, 0, 0, 0)
        .add("/satellite_subpoint_lon", subpointDimensions, 0, 0, 0);
  }

  @ParameterizedTest
  @CsvSource({
    "'', '', '', 0",
    "y=2, '', y=2, 0 2",
    "'', x=2, x=2, 0 1",
    "site=1, site=1, site=1, 0",
    "site=2, site=2, site=2, 0 3"
  })
  void locatesSelectedPixelsByTheirProjection(
      String rows, String columns, String pixels, String gridIndices) {
    TileData grid =
        createGeostationary("crs").add("/x", "x=2", 0.01, 0.02).set("units", "rad").read();
    int[] indices = Arrays.stream(gridIndices.split(" ")).mapToInt(Integer::parseInt).toArray();
    for (String subpointDimensions : List.of("", "t=3")) {
      TileData tile =
          createPixelSeries(rows, subpointDimensions)
              .add("/x", columns, 0.01, 0.02)
              .set("units", "rad")
              .add("/CMI", "t=3 " + pixels)
              .set("grid_mapping", "crs")
              .read();
      assertEquals(3 * indices.length, decode(tile, "CMI").length);
      for (int reading = 0; reading < 3 * indices.length; reading++) {
        int index = indices[reading % indices.length];
        assertEquals(decode(grid, "lat")[index], decode(tile, "lat")[reading]);
        assertEquals(decode(grid, "lon")[index], decode(tile, "lon")[reading]);
        assertEquals(reading, decode(tile, "CMI")[reading]);
      }
    }
  }

  /** The projection puts the pixel at 35.8267 N, 4.0984 E. */
  private static MemoryFile createPixelWithPosition(double lat, double lon) {
    return createPixelSeries("", "t=3")
        .add("/x", "", 0.01)
        .set("units", "rad")
        .add("/lat", "", lat)
        .add("/lon", "", lon)
        .add("/CMI", "t=3");
  }

  @Test
  void prefersStatedPositionOfSelectedPixel() {
    MemoryFile file = createPixelWithPosition(35.83, 4.1);
    assertArrayEquals(new double[] {35.83, 35.83, 35.83}, decode(file.read(), "lat"));
    assertArrayEquals(new double[] {0, 1, 2}, decode(file.read(), "CMI"));
  }

  @ParameterizedTest
  @CsvSource({"35, 4, ''", "35, 4, lat lon", "35.83, 4.2, ''"})
  void refusesStatedPositionThatProjectionContradicts(double lat, double lon, String coordinates) {
    MemoryFile file = createPixelWithPosition(lat, lon).set("coordinates", coordinates);
    assertRefused(file::read, "--lat /y --lon /x", "--lat /lat --lon /lon");
    TileData stated = file.read("--lat", "/lat", "--lon", "/lon");
    assertArrayEquals(new double[] {lat, lat, lat}, decode(stated, "lat"));
    TileData computed = file.read("--lat", "/y", "--lon", "/x");
    assertArrayEquals(new double[] {35.8267, 35.8267, 35.8267}, decode(computed, "lat"), 1e-4);
    for (TileData tile : List.of(stated, computed)) {
      assertArrayEquals(new double[] {0, 1, 2}, decode(tile, "CMI"));
      assertEquals("2020-01-01T00:00:02Z", formatTimes(tile).getLast());
    }
  }

  @Test
  void refusesListedTrackBesideProjectedPixel() {
    MemoryFile file =
        createPixelSeries("", "")
            .add("/x", "", 0.01)
            .set("units", "rad")
            .add("/storm_lat", "t=3")
            .add("/storm_lon", "t=3")
            .add("/vmax", "t=3")
            .set("coordinates", "storm_lat storm_lon")
            .add("/CMI", "t=3");
    assertRefused(file::read, "--lat /y --lon /x", "--lat /storm_lat");
    TileData tile = file.read("--lat", "y");
    assertEquals(35.8267, decode(tile, "lat")[2], 1e-4);
    assertArrayEquals(new double[] {0, 1, 2}, decode(tile, "CMI"));
  }

  @Test
  void refusesSatellitePositionForPixelWithoutAxis() {
    MemoryFile file = createPixelSeries("", "t=3").add("/CMI", "t=3").set("grid_mapping", "crs");
    assertRefused(file::read, "--lat /satellite_subpoint_lat");
    assertEquals(3, decode(file.read("--lat", "satellite_subpoint_lat"), "CMI").length);
  }

  @ParameterizedTest
  @CsvSource({"time=1, true", "time=1, false", "'', true"})
  void doesNotRepeatSingleRecordAtItsSamples(String record, boolean isListed) {
    String samples = record + " sample=4";
    MemoryFile file =
        new MemoryFile()
            .add("/time", record)
            .set("units", "s since 2020-01-01")
            .add("/time_20hz", samples)
            .set("units", "s since 2020-01-01")
            .set("standard_name", "time")
            .set("coordinates", isListed ? "lat lat_20hz lon lon_20hz" : "")
            .add("/lat", record, 10)
            .add("/lon", record)
            .add("/lat_20hz", samples)
            .add("/lon_20hz", samples)
            .add("/swh", record, 7)
            .set("coordinates", isListed ? "lon lat" : "")
            .add("/swh_20hz", samples)
            .set("coordinates", isListed ? "lon_20hz lat_20hz" : "");
    assertEquals(List.of("swh"), getVariableNames(file.read()));
    assertArrayEquals(new double[] {10}, decode(file.read(), "lat"));
    assertArrayEquals(new double[] {7}, decode(file.read("--variables", "swh"), "swh"));
    assertArrayEquals(
        new double[] {0, 1, 2, 3}, decode(file.read("--variables", "swh_20hz"), "lat"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "crs_wkt | GEOGCRS[\"a\",DERIVINGCONVERSION[\"b\",METHOD[\"Pole rotation (GRIB convention)\"]]]",
        "proj4 | +proj=ob_tran +o_proj=longlat +lon_0=18 +o_lat_p=39.25",
        "grid_mapping_name | Rotated_Latitude_Longitude",
        "grid_north_pole_latitude | 39.25"
      })
  void refusesRotatedAxesInAnyNotation(String attribute, String text) {
    for (List<String> axes :
        List.of(List.of("lat=2", "lon=2"), List.of("", "lon=2"), List.of("", ""))) {
      MemoryFile file =
          MemoryFile.createWithStartTime()
              .add("/pole", "")
              .set(attribute, text)
              .add("/value", String.join(" ", axes))
              .set("grid_mapping", "pole")
              .add("/lat", axes.getFirst())
              .add("/lon", axes.getLast());
      assertRefused(file::read, "rotated-pole", "--lat");
    }
  }

  @Test
  void readsTruePositionOfPixelFromRotatedPoleGrid() {
    MemoryFile file =
        MemoryFile.createWithStartTime()
            .add("/pole", "")
            .set("grid_mapping_name", "rotated_latitude_longitude")
            .add("/rlat", "", 1)
            .set("axis", "Y")
            .add("/rlon", "", 1)
            .set("axis", "X")
            .add("/lat", "", 52)
            .add("/lon", "", 20);
    assertArrayEquals(new double[] {52}, decode(file.read(), "lat"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "crs_wkt | GEOGCS[\"a\",PRIMEM[\"b\",%s]] | 2.337 | 0.0",
        "proj4 | +proj=longlat +pm=%s +no_defs | paris | greenwich"
      })
  void refusesPrimeMeridianOfDefinition(
      String attribute, String template, String paris, String greenwich) {
    MemoryFile file = MemoryFile.createPoints(2).add("/crs", "");
    assertRefused(file.set(attribute, template.formatted(paris))::read, "prime meridian");
    assertEquals(
        2, decode(file.set(attribute, template.formatted(greenwich)).read(), "lon").length);
  }

  @Test
  void keepsVariablesThatShareQualifierWithErrorsOfCoordinates() {
    MemoryFile file =
        MemoryFile.createPoints(2)
            .add("/lat_error", "n=2")
            .add("/lon_error", "n=2")
            .add("/height_error", "n=2");
    assertTrue(getVariableNames(file.read()).contains("height_error"));
  }

  @Test
  void refusesAxesOfRotatedPoleGrid() {
    MemoryFile file =
        MemoryFile.createWithStartTime()
            .add("/pole", "")
            .set("grid_mapping_name", "rotated_latitude_longitude")
            .add("/value", "lat=2 lon=2")
            .set("grid_mapping", "pole")
            .add("/lon", "lon=2")
            .add("/lat", "lat=2")
            .set("units", "degrees_north");
    assertRefused(file::read, "rotated-pole");
    assertRefused(file.set("standard_name", "grid_latitude")::read, "rotated-pole");
    assertEquals(4, decode(file.set("standard_name", "latitude").read(), "value").length);
  }

  @Test
  void refusesWestwardLongitudeUntilScaleGivesItsDirection() {
    MemoryFile file =
        MemoryFile.createWithStartTime()
            .add("/lat", "n=1")
            .add("/lon", "n=1", 3)
            .set("units", "degrees_west");
    assertRefused(file::read, "--scale /lon=-1.0:0.0 if", "--scale /lon=1.0:0.0 if");
    assertArrayEquals(new double[] {-3}, decode(file.read("--scale", "/lon=-1.0:0.0"), "lon"));
  }

  @Test
  void locatesSingleReadingAtItsOwnPair() {
    TileData tile = createFlashes().read("--variables", "flash_energy");
    assertArrayEquals(new double[] {10}, decode(tile, "lat"));
    assertEquals(List.of("2020-01-01T00:00:09Z"), formatTimes(tile));
    MemoryFile detection =
        MemoryFile.createPoints(1)
            .add("/power", "n=1", 7)
            .add("/satellite_lat", "m=4")
            .add("/satellite_lon", "m=4");
    assertArrayEquals(new double[] {7}, decode(detection.read(), "power"));
  }

  @ParameterizedTest
  @CsvSource({"radian, 1", "m, 35786400"})
  void refusesAscendingMeteosatAzimuthUntilScaleGivesItsDirection(String units, double factor) {
    MemoryFile file =
        createGeostationary("mtg_geos_projection")
            .add("/x", "x=2", -0.02 * factor, -0.01 * factor)
            .set("units", units);
    double[] expected =
        decode(
            createGeostationary("crs").add("/x", "x=2", 0.02, 0.01).set("units", "rad").read(),
            "lon");
    assertRefused(file::read, "--scale /x=-1.0:0.0 if it is still", "--scale /x=1.0:0.0 if");
    assertArrayEquals(expected, decode(file.read("--scale", "/x=-1.0:0.0"), "lon"), 1e-9);
    assertArrayEquals(
        Arrays.stream(expected).map(lon -> -lon).toArray(),
        decode(file.read("--scale", "/x=1.0:0.0"), "lon"),
        1e-9);
  }

  @Test
  void refusesUnpackedMeteosatAzimuthOfOneColumn() {
    MemoryFile file =
        createGeostationary("crs")
            .add("/x", "x=1", -0.02)
            .set("units", "radian")
            .set("long_name", "azimuth angle encoded as column");
    assertRefused(file::read, "--scale");
  }

  @Test
  void keepsSeriesThatListsProjectionCoordinatesAndTrack() {
    MemoryFile file =
        createPixelSeries("", "")
            .add("/x", "", 0.01)
            .set("units", "rad")
            .add("/storm_lat", "t=3")
            .add("/storm_lon", "t=3")
            .add("/CMI", "t=3")
            .set("coordinates", "x y storm_lat storm_lon");
    for (TileData tile :
        List.of(file.read("--lat", "y"), file.read("--lat", "y", "--variables", "CMI"))) {
      assertArrayEquals(new double[] {0, 1, 2}, decode(tile, "CMI"));
      assertEquals("2020-01-01T00:00:02Z", formatTimes(tile).getLast());
    }
  }
}

package io.kelvin.ingest.cf;

import static io.kelvin.ingest.Readings.assertRefused;
import static io.kelvin.ingest.Readings.decode;
import static io.kelvin.ingest.Readings.formatTimes;
import static io.kelvin.ingest.Readings.getVariableNames;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.format.TileData;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files whose bt is at 11 N, beside a track at 50 N. */
class PlacementCheckTest {
  private static MemoryFile addPair(
      MemoryFile file, String lat, String dimensions, double degrees) {
    double[] values = DoubleStream.generate(() -> degrees).limit(8).toArray();
    return file.add("/" + lat, dimensions, values)
        .add("/" + lat.replace("lat", "lon"), dimensions, values);
  }

  private static MemoryFile createFile(String lat, String pixels, String trackLat, String steps) {
    return addPair(addPair(MemoryFile.createWithStartTime(), lat, pixels, 11), trackLat, steps, 50);
  }

  private static void assertStoredOnceAtOwnPair(TileData tile, int elementCount) {
    assertArrayEquals(
        IntStream.range(0, elementCount).asDoubleStream().toArray(), decode(tile, "bt"));
    assertEquals(11, decode(tile, "lat")[0]);
  }

  @ParameterizedTest
  @CsvSource({
    "nav_lat, y=2 x=2, y=2 x=2, storm_lat, 4",
    "nav_lat, y=2 x=2, y=2 x=2, lat, 4",
    "nav_lat, t=3 x=2, t=3 x=2, sat_lat, 6",
    "nav_lat, site=2, site=2, storm_lat, 2",
    "nav_lat, t=3, t=3, storm_lat, 3",
    "lat, t=3, t=3, storm_lat, 3",
    "lat, t=3, t=3, storm_lat_corrected, 3",
    "lat, '', '', storm_lat, 1"
  })
  void refusesTrackThatOnlyAnotherVariableLists(
      String lat, String pixels, String dimensions, String trackLat, int elementCount) {
    MemoryFile file =
        createFile(lat, pixels, trackLat, "t=3")
            .add("/bt", dimensions)
            .add("/vmax", "t=3")
            .set("coordinates", trackLat);
    assertRefused(file::read, "/bt", "--lat /" + lat, "--lat /" + trackLat);
    TileData tile = file.read("--lat", "/" + lat);
    assertStoredOnceAtOwnPair(tile, elementCount);
    boolean isPerScanValue = pixels.equals("t=3 x=2");
    assertEquals(isPerScanValue, getVariableNames(tile).contains("vmax"));
    assertArrayEquals(new double[] {50, 50, 50}, decode(file.read("--variables", "vmax"), "lat"));
  }

  @ParameterizedTest
  @CsvSource({
    "center_lat, '', storm_lat, center_lat storm_lat",
    "center_lat, '', sat_lat, ''",
    "lat_pc, site=1, storm_lat, lat_pc storm_lat",
    "lat_pc, '', lat, lat_pc",
    "nav_lat, y=1 x=1, lat, ''"
  })
  void refusesTrackForSeriesOfPixel(
      String lat, String pixels, String trackLat, String coordinates) {
    MemoryFile file =
        createFile(lat, pixels, trackLat, "t=3")
            .add("/time", "t=3")
            .set("units", "hours since 2026-01-01")
            .add("/bt", "t=3 " + pixels)
            .set("coordinates", coordinates);
    assertRefused(file::read, "/bt", "--lat /" + lat, "--lat /" + trackLat);
    assertStoredOnceAtOwnPair(file.read("--lat", "/" + lat), 3);
  }

  @Test
  void refusesToRepeatRecordAtTimesOfPlatformTrack() {
    MemoryFile file =
        createFile("lat", "", "sc_lat", "s=4")
            .add("/time", "", 2)
            .set("units", "seconds since 2026-01-01")
            .add("/sc_time", "s=4")
            .set("units", "seconds since 2026-01-01")
            .set("standard_name", "time")
            .add("/bt", "")
            .set("coordinates", "lat lon time")
            .add("/roll", "s=4")
            .set("coordinates", "lat lon time sc_lat sc_lon sc_time");
    assertRefused(() -> file.read("--lat", "/lat"), "--time /time");
    assertRefused(() -> file.read("--lat", "/lat", "--variables", "bt"), "--time /time");
    TileData tile = file.read("--lat", "/lat", "--variables", "bt", "--time", "/time");
    assertStoredOnceAtOwnPair(tile, 1);
    assertEquals(List.of("2026-01-01T00:00:02Z"), formatTimes(tile));
  }

  @Test
  void refusesToRepeatRequestedScalarThatListsAnotherPair() {
    MemoryFile file =
        createFile("site_center_lat", "", "lat", "y=2 x=2")
            .add("/image", "y=2 x=2")
            .add("/bt", "")
            .set("coordinates", "site_center_lat");
    assertRefused(() -> file.read("--variables", "bt"), "--lat /site_center_lat");
    assertStoredOnceAtOwnPair(file.read("--variables", "bt", "--lat", "/site_center_lat"), 1);
  }

  @Test
  void skipsVariableThatListsAnotherPairInFileOfOneReading() {
    MemoryFile file =
        createFile("lat", "t=1", "storm_lat", "t=1")
            .add("/bt", "t=1")
            .set("coordinates", "lat")
            .add("/vmax", "t=1")
            .set("coordinates", "storm_lat");
    assertEquals(List.of("storm_lat", "storm_lon", "bt"), getVariableNames(file.read()));
    assertArrayEquals(new double[] {50}, decode(file.read("--variables", "vmax"), "lat"));
  }

  @Test
  void keepsImageOfOneStepWithoutTimeVariable() {
    MemoryFile file =
        createFile("lat", "y=2 x=2", "storm_lat", "t=1")
            .add("/bt", "t=1 y=2 x=2")
            .add("/vmax", "t=1")
            .set("coordinates", "storm_lat");
    assertStoredOnceAtOwnPair(file.read(), 4);
  }

  @ParameterizedTest
  @CsvSource({
    "t=3 x=2, 6, sat_lat, t=3",
    "t=3 x=2, 6, storm_lat, n=4",
    "t=3 x=2, 6, center_lat, ''",
    "t=3 x=2, 6, cloud_lat, t=3 x=2",
    "t=3, 3, sat_lat, t=3",
    "t=3, 3, sc_lat, n=4",
    "t=3, 3, lat_min, ''",
    "n=3, 3, center_lat, ''"
  })
  void acceptsListedPairBesideMetadata(
      String pixels, int elementCount, String otherLat, String otherDimensions) {
    for (String lat : List.of("lat", "nav_lat")) {
      MemoryFile file =
          createFile(lat, pixels, otherLat, otherDimensions)
              .add("/status", otherDimensions)
              .add("/quality", pixels)
              .add("/bt", pixels)
              .set("coordinates", lat);
      assertStoredOnceAtOwnPair(file.read(), elementCount);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "t=3, '', 3, ins_lat, t=3, bt_error",
    "t=3, '', 3, ins_lat, t=3, bt_qc",
    "t=3, '', 3, ins_lat, n=4, land_mask",
    "y=2 x=2, time=1, 4, corner_lat, y=2 x=2, angle",
    "y=2 x=2, time=1, 4, corner_lat, j=2 i=3, coriolis",
    "x=3, '', 3, lat_u, j=2 i=3, mask_u"
  })
  void acceptsAuxiliaryVariableBesideUnlistedPair(
      String pixels,
      String steps,
      int elementCount,
      String otherLat,
      String otherDimensions,
      String name) {
    MemoryFile file =
        createFile("gps_lat", pixels, otherLat, otherDimensions)
            .add("/" + name, otherDimensions)
            .add("/bt", (steps + " " + pixels).strip())
            .set("coordinates", "gps_lat gps_lon")
            .set("ancillary_variables", "bt_error");
    assertStoredOnceAtOwnPair(file.read(), elementCount);
  }

  @ParameterizedTest
  @CsvSource({"nav_lat, y=2 x=2", "lat, t=3"})
  void refusesTrackBesideMaskProduct(String lat, String pixels) {
    MemoryFile file =
        createFile(lat, pixels, "storm_lat", "t=3")
            .add("/cloud_mask", pixels)
            .add("/vmax", "t=3")
            .set("coordinates", "storm_lat");
    assertRefused(file::read, "/cloud_mask", "--lat /" + lat);
  }

  @ParameterizedTest
  @CsvSource({
    "nav_lat, t=3 x=2, 6, gain, ''",
    "nav_lat, t=3 x=2, 6, gain, nav_lat",
    "pixel_lat, n=6, 6, gain, pixel_lat",
    "nav_lat, n=6, 6, roll, ''",
    "nav_lat, site=2, 2, altitude, nav_lat",
    "nav_lat, y=2 x=2, 4, gain, nav_lat lat"
  })
  void refusesPlainTrackThatSkipsMeasurement(
      String lat, String pixels, int elementCount, String trackVariable, String coordinates) {
    MemoryFile file =
        createFile(lat, pixels, "lat", "t=3")
            .add("/" + trackVariable, "t=3")
            .add("/bt", pixels)
            .set("coordinates", coordinates);
    assertRefused(file::read, "/bt", "--lat /" + lat, "--lat /lat");
    assertStoredOnceAtOwnPair(file.read("--lat", "/" + lat), elementCount);
  }

  private static MemoryFile createDescribedTrack(String longName, double degrees) {
    return MemoryFile.createWithStartTime()
        .add("/lon", "t=3")
        .add("/lat", "t=3", degrees, degrees, degrees)
        .set("long_name", longName)
        .add("/bt", "t=3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Sub-satellite latitude", "Latitude of the spacecraft"})
  void refusesPlainPairDescribedAsSatellitePosition(String longName) {
    MemoryFile file = addPair(createDescribedTrack(longName, 50), "tangent_lat", "t=3", 11);
    assertRefused(file::read, "/bt", "--lat /tangent_lat", "--lat /lat");
    assertStoredOnceAtOwnPair(file.read("--lat", "/tangent_lat"), 3);
  }

  @ParameterizedTest
  @CsvSource({
    "satellite latitude, lat_20hz, t=3 x=2, range",
    "latitude, lat_sample, t=3 x=2, bt_sample",
    "latitude, vertex_lat, t=3 x=2, zenith",
    "latitude, ins_lat, t=3 x=2, roll",
    "latitude, storm_lat, n=6, vmax",
    "spacecraft latitude, mag_lat, t=3, density",
    "latitude of satellite pixel, buoy_lat, t=3, sst"
  })
  void acceptsPlainTrackOfMeasurements(
      String longName, String otherLat, String otherDimensions, String otherVariable) {
    MemoryFile file = addPair(createDescribedTrack(longName, 11), otherLat, otherDimensions, 50);
    assertStoredOnceAtOwnPair(file.add("/" + otherVariable, otherDimensions).read(), 3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"roll", "sc_speed"})
  void refusesToRepeatRecordAlongPlatformState(String trackVariable) {
    MemoryFile file =
        createFile("lat", "", "sc_lat", "time=3")
            .add("/time", "time=3")
            .set("units", "seconds since 2026-01-01")
            .add("/bt", "")
            .add("/" + trackVariable, "time=3");
    assertRefused(() -> file.read("--lat", "/lat"), "/bt", "--variables", "--time");
    assertStoredOnceAtOwnPair(
        file.read("--lat", "/lat", "--variables", "bt", "--time", "2026-01-01T00:00:00Z"), 1);
    assertEquals(
        3, decode(file.add("/radiance", "time=3").read("--lat", "/lat"), "radiance").length);
  }

  @Test
  void acceptsSecondPairWithEqualPositions() {
    MemoryFile file = addPair(MemoryFile.createWithStartTime(), "nav_lat", "t=3", 11);
    addPair(file, "gps_lat", "t=3", 11)
        .add("/bt", "t=3")
        .add("/speed", "t=3")
        .set("coordinates", "gps_lat");
    assertStoredOnceAtOwnPair(file.read(), 3);
  }
}

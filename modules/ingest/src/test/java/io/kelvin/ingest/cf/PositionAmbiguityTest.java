package io.kelvin.ingest.cf;

import static io.kelvin.ingest.Readings.assertRefused;
import static io.kelvin.ingest.Readings.decode;
import static io.kelvin.ingest.Readings.formatTimes;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.core.KelvinException;
import io.kelvin.format.TileData;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Selections from a series of images, whose position is 11 N, beside a track. */
class PositionAmbiguityTest {
  /** The dimensions of lat, lon and the time steps, as {@link MemoryFile#add} takes them. */
  private record Selection(String rows, String columns, String steps) {
    MemoryFile createFile(String track, String btCoordinates, String vmaxCoordinates) {
      return MemoryFile.createWithStartTime()
          .add("/obs_time", steps)
          .set("units", "hours since 2026-01-01 03:00:00")
          .add("/" + track + "_lat", steps)
          .add("/" + track + "_lon", steps)
          .add("/lat", rows, 11, 11)
          .add("/lon", columns, 21, 21)
          .add("/vmax", steps)
          .set("coordinates", vmaxCoordinates)
          .add("/bt", steps + " " + rows + (rows.equals(columns) ? "" : " " + columns))
          .set("coordinates", btCoordinates);
    }

    void assertOwnPositionAndTime(TileData tile) {
      int readingCount = tile.shape().getReadingCount();
      assertEquals(readingCount - 1, decode(tile, "bt")[readingCount - 1]);
      assertEquals(11, decode(tile, "lat")[readingCount - 1]);
      assertEquals(21, decode(tile, "lon")[readingCount - 1]);
      assertEquals(
          "2026-01-01T0%d:00:00Z".formatted(steps.equals("t=3") ? 5 : 3),
          formatTimes(tile).getLast());
    }

    void assertCorrectOrRefused(MemoryFile file, String... flags) {
      try {
        assertOwnPositionAndTime(file.read(flags));
      } catch (KelvinException _) {
        assertRefused(() -> file.read(flags), "ambiguous", "--lat /lat --lon /lon");
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "'', ''",
    "'', lon=1",
    "'', lon=2",
    "lat=2, ''",
    "lat=1, lon=1",
    "lat=1, lon=2",
    "lat=2, lon=2",
    "site=1, site=1",
    "site=2, site=2",
    "y=1 x=1, y=1 x=1"
  })
  void readsOwnPositionOrNamesOptionThatDoes(String rows, String columns) {
    for (String steps : List.of("", "t=1", "t=3")) {
      Selection selection = new Selection(rows, columns, steps);
      for (String track : List.of("sat", "storm")) {
        String trackPair = track + "_lat " + track + "_lon";
        for (String btCoordinates : List.of("", "lat lon", "lat lon " + trackPair)) {
          for (String vmaxCoordinates : List.of("", trackPair)) {
            MemoryFile file = selection.createFile(track, btCoordinates, vmaxCoordinates);
            selection.assertCorrectOrRefused(file);
            selection.assertCorrectOrRefused(file, "--variables", "bt");
            selection.assertOwnPositionAndTime(file.read("--lat", "/lat", "--lon", "/lon"));
          }
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"site=1, site=1, '', lat lon", "lat=1, lon=1, t=1, obs_time"})
  void ignoresSinglePositionThatAnotherVariableLists(
      String rows, String columns, String steps, String coordinates) {
    Selection selection = new Selection(rows, columns, steps);
    selection.assertOwnPositionAndTime(
        selection.createFile("storm", coordinates, "storm_lat storm_lon").read());
  }

  @Test
  void readsRowWithScalarLatitudeBesideTrack() {
    Selection selection = new Selection("", "lon=2", "t=3");
    selection.assertOwnPositionAndTime(selection.createFile("sat", "lat", "lat").read());
  }

  @ParameterizedTest
  @CsvSource({"''", "lat lon obs_time"})
  void refusesScalarBesideTrackWithAuxiliaryTime(String coordinates) {
    Selection selection = new Selection("", "", "t=3");
    MemoryFile file = selection.createFile("storm", coordinates, coordinates);
    assertRefused(file::read, "/bt", "--lat /lat --lon /lon", "--lat /storm_lat --lon /storm_lon");
    selection.assertOwnPositionAndTime(file.read("--lat", "/lat"));
    assertArrayEquals(new double[] {0, 1, 2}, decode(file.read("--lat", "storm_lat"), "lat"));
  }

  @Test
  void refusesTrackThatOnlyOtherVariablesListBesidePlainOne() {
    MemoryFile file =
        MemoryFile.createPoints(2)
            .add("/storm_lat", "n=2", 50, 50)
            .add("/storm_lon", "n=2")
            .add("/bt", "n=2")
            .add("/vmax", "n=2")
            .set("coordinates", "storm_lat storm_lon");
    assertRefused(file::read, "/bt", "--lat /lat", "--lat /storm_lat");
    assertArrayEquals(new double[] {0, 1}, decode(file.read("--lat", "/lat"), "bt"));
  }

  @ParameterizedTest
  @CsvSource({"lat=2, lon=2, t=3", "lat=1, lon=2, t=3", "lat=1, lon=1, t=1", "lat=1, lon=1, ''"})
  void keepsGridAxesOfMeasurementThatListsTrack(String rows, String columns, String steps) {
    Selection selection = new Selection(rows, columns, steps);
    MemoryFile file = selection.createFile("storm", "storm_lat storm_lon", "storm_lat storm_lon");
    selection.assertOwnPositionAndTime(file.read());
    selection.assertOwnPositionAndTime(file.read("--variables", "bt"));
  }

  @ParameterizedTest
  @CsvSource({"t=1, ''", "'', time_utc"})
  void prefersTextTimeOfSingleStepToStartAttribute(String steps, String coordinates) {
    MemoryFile file =
        MemoryFile.createPoints(2)
            .addText("/time_utc", steps, "2026-01-01T03:00:00Z")
            .add("/bt", steps + " n=2")
            .set("coordinates", coordinates);
    assertEquals("2026-01-01T03:00:00Z", formatTimes(file.read()).getFirst());
  }

  @Test
  void refusesUnlistedTextTimeThatDiffersFromStartAttribute() {
    String start = "2026-01-01T00:00:00Z";
    String step = "2026-01-01T03:00:00Z";
    MemoryFile file = MemoryFile.createPoints(1).addText("/time_utc", "", step);
    assertRefused(file::read, "--time /time_utc or --time " + start);
    assertEquals(List.of(step), formatTimes(file.read("--time", "/time_utc")));
    assertEquals(List.of(start), formatTimes(file.read("--time", start)));
    assertEquals(
        List.of(start),
        formatTimes(MemoryFile.createPoints(1).addText("/time_utc", "", start).read()));
  }

  @ParameterizedTest
  @CsvSource({"center_lat, center_lon, sat", "lat_pc, lon_pc, sat", "fov_lat, fov_lon, storm"})
  void refusesTrackBesideListedPixelWithAuxiliaryName(String lat, String lon, String track) {
    MemoryFile file =
        new MemoryFile()
            .add("/time", "time=3")
            .set("units", "hours since 2026-01-01 03:00:00")
            .add("/" + track + "_lat", "time=3")
            .add("/" + track + "_lon", "time=3")
            .add("/" + lat, "", 11)
            .add("/" + lon, "", 21)
            .add("/bt", "time=3")
            .set("coordinates", lat + " " + lon);
    assertRefused(file::read, "--lat /" + lat, "--lat /" + track);
    new Selection("", "", "t=3").assertOwnPositionAndTime(file.read("--lat", lat, "--lon", lon));
  }

  @ParameterizedTest
  @CsvSource({"storm_centroid", "max_wind", "subsolar"})
  void refusesAnnotationThatOnlyOtherVariablesList(String prefix) {
    MemoryFile file =
        MemoryFile.createPoints(2)
            .add("/" + prefix + "_lat", "n=2", 50, 50)
            .add("/" + prefix + "_lon", "n=2")
            .add("/bt", "n=2")
            .add("/vmax", "n=2")
            .set("coordinates", prefix + "_lat " + prefix + "_lon");
    assertRefused(file::read, "/bt", "--lat /lat", "--lat /" + prefix);
    assertArrayEquals(new double[] {0, 1}, decode(file.read("--lat", "/lat"), "bt"));
  }

  @ParameterizedTest
  @CsvSource({"sat", "storm"})
  void keepsSeriesOfPixelBesideReferenceTime(String track) {
    Selection selection = new Selection("", "", "t=3");
    String coordinates = "lat lon %s_lat %1$s_lon".formatted(track);
    MemoryFile file =
        new MemoryFile()
            .add("/lat", "", 11)
            .add("/lon", "", 21)
            .add("/" + track + "_lat", "t=3")
            .add("/" + track + "_lon", "t=3")
            .add("/bt", "t=3")
            .set("coordinates", coordinates)
            .add("/time", "")
            .set("units", "hours since 2026-01-01")
            .add("/obs_time", "t=3", 3, 4, 5)
            .set("units", "hours since 2026-01-01");
    assertRefused(() -> file.read("--lat", "/lat"), "--time /obs_time");
    selection.assertOwnPositionAndTime(file.read("--lat", "/lat", "--time", "/obs_time"));
    selection.assertOwnPositionAndTime(file.set("standard_name", "time").read("--lat", "/lat"));
    file.add("/crs", "");
    if (track.equals("sat")) {
      selection.assertOwnPositionAndTime(file.read("--lat", "/lat"));
    } else {
      assertRefused(() -> file.read("--lat", "/lat"), "/bt", "--variables", "--time");
    }
    selection.assertOwnPositionAndTime(
        file.read("--lat", "/lat", "--variables", "bt", "--time", "obs_time"));
  }
}

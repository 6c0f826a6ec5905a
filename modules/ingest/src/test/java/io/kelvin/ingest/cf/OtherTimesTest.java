package io.kelvin.ingest.cf;

import static io.kelvin.ingest.Readings.assertRefused;
import static io.kelvin.ingest.Readings.formatTimes;
import static io.kelvin.ingest.Readings.getVariableNames;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Measurements with different time coordinates in one file. */
class OtherTimesTest {
  private static final String JULY = "days since 2020-07-14";
  private static final String AUGUST = "days since 2020-08-13";

  private static MemoryFile createGrid() {
    return new MemoryFile().add("/lat", "lat=2").add("/lon", "lon=2");
  }

  private static MemoryFile addSeries(
      MemoryFile file, String path, String timePath, String dimension, String units) {
    return file.add(timePath, dimension)
        .set("units", units)
        .set("standard_name", "time")
        .add(path, dimension + " lat=2 lon=2");
  }

  @ParameterizedTest
  @CsvSource({
    "time=1, /rain, /time1, time1=1, 4",
    "time=3, /rain, /time1, time1=1, 4",
    "time=3, /rain, /time1, time1=2, 8",
    "'', /rain, /time1, time1=1, 4",
    "time=3, /forecast/rain, /forecast/time, time=3, 12",
    "time=3, /forecast/rain, /forecast/time, time=2, 8",
    "time=3, /forecast/surface/rain, /forecast/time, time=1, 4",
    "time=3, /forecast/rain, /forecast/time, '', 4",
    "'', /forecast/rain, /forecast/time, '', 4"
  })
  void usesOwnTimeOrRefuses(
      String dimension, String path, String timePath, String ownDimension, int readingCount) {
    MemoryFile file = addSeries(createGrid(), "/sst", "/time", dimension, JULY);
    addSeries(file, path, timePath, ownDimension, AUGUST);
    assertRefused(
        file::read, "--variables " + path + " --time " + timePath, "--time /time to skip");
    List<String> times = formatTimes(file.read("--variables", "rain"));
    assertEquals(readingCount, times.size());
    assertEquals("2020-08-13T00:00:00Z", times.getFirst());
    assertEquals(times, formatTimes(file.read("--variables", path, "--time", timePath)));
    assertEquals("2020-07-14T00:00:00Z", formatTimes(file.read("--variables", "sst")).getFirst());
    assertEquals(false, getVariableNames(file.read("--time", "/time")).toString().contains("rain"));
  }

  @Test
  void timeFlagSkipsOtherGroupUnlessRequested() {
    MemoryFile file = addSeries(createGrid(), "/a/sst", "/a/time", "time=3", JULY);
    addSeries(file, "/b/rain", "/b/time", "time=3", AUGUST);
    assertEquals(List.of("sst"), getVariableNames(file.read("--time", "/a/time")));
    assertEquals(List.of("rain"), getVariableNames(file.read("--time", "/b/time")));
    assertEquals(
        List.of("rain"), getVariableNames(file.read("--time", "/a/time", "--variables", "rain")));
  }

  @Test
  void usesListedScalarTime() {
    MemoryFile file = addSeries(createGrid(), "/sst", "/time", "time=3", JULY);
    addSeries(file, "/rain", "/time_0", "", AUGUST).set("coordinates", "time_0");
    assertRefused(file::read, "--variables /rain --time /time_0");
    assertEquals("2020-08-13T00:00:00Z", formatTimes(file.read("--variables", "rain")).getLast());
  }

  @Test
  void acceptsEqualTimesAndStaticFields() {
    MemoryFile file = addSeries(createGrid(), "/sst", "/time", "time=3", JULY);
    addSeries(file, "/b/rain", "/b/time", "time=3", JULY).add("/depth", "lat=2 lon=2");
    assertEquals(List.of("sst", "depth", "rain"), getVariableNames(file.read()));
  }

  @ParameterizedTest
  @CsvSource({"time=3, '', time1", "'', time1=1, time"})
  void usesUndeclaredNumberedTime(String dimension, String ownDimension, String coordinates) {
    MemoryFile file = addSeries(createGrid(), "/sst", "/time", dimension, JULY);
    file.add("/time1", ownDimension).set("units", AUGUST);
    file.add("/rain", ownDimension + " lat=2 lon=2").set("coordinates", coordinates);
    assertEquals("2020-08-13T00:00:00Z", formatTimes(file.read("--variables", "rain")).getLast());
  }

  @Test
  void refusesSelectedStepsOfTwoAxesUnlessEqual() {
    MemoryFile file = createGrid().add("/rain", "lat=2 lon=2").set("coordinates", "time time1");
    file.add("/time", "").set("units", JULY).add("/time1", "").set("units", AUGUST);
    assertRefused(file::read, "--time /time1 or --time /time");
    assertEquals("2020-08-13T00:00:00Z", formatTimes(file.read("--time", "/time1")).getLast());
    assertEquals("2020-07-14T00:00:00Z", formatTimes(file.set("units", JULY).read()).getLast());
  }

  /** Adds two times on {@code day} of February 2026 to {@code group}. */
  private static MemoryFile addGroupTimes(MemoryFile file, String group, String format, int day) {
    if (format.equals("text")) {
      String text = "2026-02-0" + day + "T00:00:00Z";
      return file.addText(group + "time", "n=2", text, text);
    }
    file.add(group + "year", "n=2", 2026, 2026);
    if (format.equals("ordinal")) {
      return file.add(group + "doy", "n=2", 31 + day, 31 + day);
    }
    file.add(group + "month", "n=2", 2, 2).add(group + "day", "n=2", day, day);
    return format.equals("clock") ? file.add(group + "hour_utc", "n=2") : file;
  }

  @ParameterizedTest
  @CsvSource({"fields, year", "ordinal, year", "clock, hour_utc", "text, time"})
  void timeFlagSkipsGroupWithOtherFieldsOrText(String format, String name) {
    MemoryFile file =
        addGroupTimes(MemoryFile.createPoints(2), "/a/", format, 1).add("/a/sst", "n=2");
    addGroupTimes(file, "/b/", format, 5);
    assertEquals(
        false, file.describe("--time", "/a/" + name).warnings().toString().contains("skipped"));
    file.add("/b/rain", "n=2");
    assertEquals(false, getVariableNames(file.read("--time", "/a/" + name)).contains("rain"));
    assertEquals(true, getVariableNames(file.read("--time", "/b/" + name)).contains("rain"));
    assertEquals("2026-02-05T00:00:00Z", formatTimes(file.read("--time", "/b/" + name)).getFirst());
    assertRefused(file::read, "--time");
    addGroupTimes(file, "/c/", format, 1).add("/c/wind", "n=2");
    assertEquals(true, getVariableNames(file.read("--time", "/a/" + name)).contains("wind"));
  }

  @ParameterizedTest
  @CsvSource({"fields, year", "ordinal, year", "text, time"})
  void refusesOtherFieldsOrTextBesideGroupOfCoordinates(String format, String name) {
    MemoryFile file = MemoryFile.createWithStartTime().add("/a/lat", "n=2").add("/a/lon", "n=2");
    addGroupTimes(file, "/a/", format, 1).add("/a/sst", "n=2");
    addGroupTimes(file, "/b/", format, 5).add("/b/rain", "n=2");
    assertRefused(file::read, "/b/rain --time /b/" + name, "--time /a/" + name + " to skip");
    assertEquals("2026-02-01T00:00:00Z", formatTimes(file.read("--variables", "sst")).getFirst());
    assertEquals(
        "2026-02-05T00:00:00Z",
        formatTimes(file.read("--variables", "rain", "--time", "/b/" + name)).getFirst());
  }
}

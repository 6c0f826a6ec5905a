package io.kelvin.ingest.cf;

import static io.kelvin.ingest.Readings.assertRefused;
import static io.kelvin.ingest.Readings.formatTimes;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Times of one element beside a start attribute, calendar fields or a time per reading. */
class SingleStepTimeTest {
  private static final String START = "2020-01-01T15:05:00Z";

  private static MemoryFile createFile(String steps, String coordinates) {
    return new MemoryFile()
        .set("time_coverage_start", START)
        .add("/lat", "n=2")
        .add("/lon", "n=2")
        .add("/bt", steps + " n=2")
        .set("coordinates", coordinates);
  }

  @ParameterizedTest
  @CsvSource({"start_time, /time", "start_time, /time_offset", "time, /time_offset"})
  void refusesUnusableReadingTimeBesideText(String textName, String path) {
    MemoryFile file =
        createFile("", textName)
            .addText("/" + textName, "", START)
            .add(path, "n=2")
            .set("units", "seconds");
    assertRefused(file::read, path, "--time");
    assertEquals(
        "2020-01-01T15:05:01Z",
        formatTimes(file.read("--time", path + "=seconds since " + START)).getLast());
  }

  @ParameterizedTest
  @CsvSource({"t=1, ''", "'', utc_date utc_time"})
  void keepsStartAttributeBesideItsDateAndTimeOfDay(String steps, String coordinates) {
    MemoryFile file = createFile(steps, coordinates).addText("/utc_date", steps, "2020-01-01");
    assertEquals(START, formatTimes(file.read()).getFirst());
    assertEquals(
        START, formatTimes(file.addText("/utc_time", steps, "15:05:00").read()).getFirst());
  }

  @Test
  void refusesStartTextBesideTimeOfStep() {
    MemoryFile text = createFile("", "start_time").addText("/start_time", "", START);
    assertRefused(text.addText("/time_utc", "", "2020-01-01T18:00:00Z")::read, "--time /time_utc");
    MemoryFile offset = createFile("", "start_time").addText("/start_time", "", START);
    assertRefused(offset.add("/time_offset", "", 60).set("units", "s")::read, "/time_offset");
  }

  @ParameterizedTest
  @CsvSource({"t=1, ''", "'', mjd", "'', ''"})
  void refusesNumberWithoutUnitsOfSingleStep(String steps, String coordinates) {
    MemoryFile file = createFile(steps, coordinates).add("/mjd", steps, 58849.75);
    assertRefused(file::read, "/mjd", "--time");
    assertEquals(
        "2020-01-01T18:00:00Z",
        formatTimes(file.read("--time", "mjd=days since 1858-11-17")).getFirst());
  }
}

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

  private static MemoryFile createFileWithFields(String text) {
    return createFile("", "utc_date")
        .add("/year", "", 2020)
        .add("/month", "", 1)
        .add("/day", "", 1)
        .add("/hour", "", 16)
        .add("/minute", "", 7)
        .addText("/utc_date", "", text);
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

  @Test
  void refusesDateFieldsBesideTextTimeOfDay() {
    MemoryFile file =
        createFile("", "utc_time").add("/year", "", 2020).add("/month", "", 1).add("/day", "", 1);
    assertRefused(file.addText("/utc_time", "", "15:05:00")::read, "/utc_time", "--time");
  }

  @Test
  void replacesCalendarFieldsOnlyByTextThatRefinesThem() {
    assertEquals(
        "2020-01-01T16:07:00Z", formatTimes(createFileWithFields("2020-01-01").read()).getFirst());
    String instant = "2020-01-01T16:07:30Z";
    assertEquals(instant, formatTimes(createFileWithFields(instant).read()).getFirst());
    assertRefused(createFileWithFields(START)::read, "--time /utc_date or --time /year");
  }

  @ParameterizedTest
  @CsvSource({"01-JAN-2020 18:00:00", "18:00:00", "2020-01-02"})
  void refusesUnusableTextOfSingleStep(String text) {
    assertRefused(createFile("", "time_utc").addText("/time_utc", "", text)::read, text, "--time");
    assertRefused(createFile("t=1", "").addText("/time_utc", "t=1", text)::read, text, "--time");
    assertRefused(createFile("", "").addText("/time_utc", "", text)::read, text, "--time");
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

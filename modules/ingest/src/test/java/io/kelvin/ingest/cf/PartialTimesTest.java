package io.kelvin.ingest.cf;

import static io.kelvin.ingest.Readings.assertRefused;
import static io.kelvin.ingest.Readings.formatTimes;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Dates, times of day and offsets beside a coarser time. */
class PartialTimesTest {
  private static final List<String> DATES = List.of("2026-01-01T00:00:00Z", "2026-02-03T00:00:00Z");
  private static final List<String> TIMES = List.of("2026-01-01T06:00:00Z", "2026-02-03T12:30:00Z");

  private static MemoryFile createOrdinalDates() {
    return MemoryFile.createPoints(2).add("/year", "n=2", 2026, 2026).add("/doy", "n=2", 1, 34);
  }

  private static MemoryFile createCalendarDates() {
    return MemoryFile.createPoints(2)
        .add("/year", "n=2", 2026, 2026)
        .add("/month", "n=2", 1, 2)
        .add("/day", "n=2", 1, 3);
  }

  private static MemoryFile createSwath(String offsetName) {
    return new MemoryFile()
        .add("/lat", "y=2 x=2")
        .add("/lon", "y=2 x=2")
        .add("/time", "time=1")
        .set("units", "seconds since 2020-07-14 23:30")
        .add("/lst", "time=1 y=2 x=2")
        .add("/" + offsetName, "time=1 y=2 x=2", 0, 0, 3600, 3600)
        .set("units", "seconds");
  }

  @Test
  void readsYearAndDayOfYear() {
    assertEquals(DATES, formatTimes(createOrdinalDates().read()));
    assertEquals(DATES, formatTimes(createOrdinalDates().read("--time", "doy")));
  }

  @Test
  void refusesStartAttributeBesideOtherDates() {
    for (MemoryFile file :
        List.of(
            MemoryFile.createPoints(2).add("/date", "n=2", 20260101, 20260203),
            MemoryFile.createPoints(2).addText("/date", "n=2", "20260101", "20260203"),
            MemoryFile.createPoints(2).addText("/date", "n=2", "2026/01/01", "2026/02/03"))) {
      assertRefused(file::read, "--time /date", "--time 2026-01-01T00:00:00Z");
      assertEquals(DATES, formatTimes(file.read("--time", "/date")));
    }
    assertRefused(
        MemoryFile.createPoints(2).addText("/date", "n=2", "1 Jan 26", "3 Feb 26")::read, "--time");
    assertRefused(MemoryFile.createPoints(2).add("/date", "n=2", 260101, 260203)::read, "--time");
  }

  @Test
  void keepsStartAttributeOnSameDate() {
    MemoryFile file =
        new MemoryFile()
            .set("time_coverage_start", TIMES.getFirst())
            .add("/lat", "n=2")
            .add("/lon", "n=2")
            .add("/date", "n=2", 20260101, 20260101)
            .add("/year", "n=2", 2026, 2026)
            .add("/doy", "n=2", 1, 1);
    assertEquals(TIMES.getFirst(), formatTimes(file.read()).getLast());
  }

  @ParameterizedTest
  @CsvSource({"time_of_day, seconds, 3600", "hour_utc, hours, 1", "sod, seconds of day, 3600"})
  void addsTimeOfDayToOrdinalDates(String name, String units, double unitsPerHour) {
    MemoryFile file =
        createOrdinalDates()
            .add("/" + name, "n=2", 6 * unitsPerHour, 12.5 * unitsPerHour)
            .set("units", units)
            .set("long_name", "UTC time of day");
    assertEquals(TIMES, formatTimes(file.read()));
    assertEquals(TIMES, formatTimes(file.read("--time", name)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"/minute", "/minute_utc"})
  void addsMinutesToHour(String path) {
    assertEquals(
        TIMES,
        formatTimes(
            createCalendarDates().add("/hour_utc", "n=2", 6, 12).add(path, "n=2", 0, 30).read()));
  }

  @Test
  void refusesTimeOfDayWithoutZoneAndIgnoresLocalOne() {
    MemoryFile file =
        createCalendarDates().add("/time_of_day", "n=2", 6, 12.5).set("units", "hours");
    assertRefused(file::read, "--time /time_of_day", "--time /year");
    assertEquals(TIMES, formatTimes(file.read("--time", "/time_of_day")));
    assertEquals(DATES, formatTimes(file.read("--time", "/year")));
    assertEquals(DATES, formatTimes(file.set("long_name", "local solar time").read()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"dtime", "lst_dtime"})
  void addsStatedOffsetAndRefusesUndescribedOne(String name) {
    MemoryFile file = createSwath(name);
    assertRefused(file::read, "--time /" + name, "--time /time");
    file.set("long_name", "time difference from reference time");
    assertEquals("2020-07-15T00:30:00Z", formatTimes(file.read()).getLast());
  }

  @Test
  void timeFlagAddsTimeOfDayToDatesInsteadOfSingleTime() {
    MemoryFile file =
        createOrdinalDates()
            .add("/time", "")
            .set("units", "days since 2026-01-01")
            .add("/hour_utc", "n=2", 6, 12.5)
            .set("units", "hours");
    assertRefused(file::read, "--time /hour_utc");
    assertEquals(TIMES, formatTimes(file.read("--time", "/hour_utc")));
  }

  @Test
  void ignoresAgeOfAncillaryData() {
    assertEquals(
        "2020-07-14T23:30:00Z",
        formatTimes(createSwath("wind_speed_dtime_from_sst").read()).getLast());
  }
}

package io.kelvin.ingest.cf;

import static io.kelvin.ingest.Readings.assertRefused;
import static io.kelvin.ingest.Readings.formatTimes;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.function.UnaryOperator;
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

  private static MemoryFile createImage(String time) {
    return new MemoryFile()
        .add("/lat", "y=2 x=2")
        .add("/lon", "y=2 x=2")
        .add("/time", "time=1")
        .set("units", "seconds since 2020-07-14 " + time)
        .add("/lst", "time=1 y=2 x=2");
  }

  private static MemoryFile createSwath(String offsetName) {
    return createImage("23:30")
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

  private static MemoryFile addMidnightTrack(MemoryFile file, double... hours) {
    String dimension = "n=" + hours.length;
    return file.add("/lat", dimension)
        .add("/lon", dimension)
        .add("/hour_utc", dimension, hours)
        .set("units", "hours");
  }

  @Test
  void advancesSingleDateAtMidnight() {
    List<String> expected =
        List.of("2020-07-14T23:30:00Z", "2020-07-15T00:00:00Z", "2020-07-15T00:30:00Z");
    for (UnaryOperator<MemoryFile> addDate :
        List.<UnaryOperator<MemoryFile>>of(
            file -> file.add("/date", "", 20200714),
            file -> file.add("/year", "", 2020).add("/month", "", 7).add("/day", "", 14),
            file -> file.add("/time", "").set("units", "days since 2020-07-14"))) {
      MemoryFile withStart = new MemoryFile().set("time_coverage_start", expected.getFirst());
      assertEquals(
          expected, formatTimes(addDate.apply(addMidnightTrack(withStart, 23.5, 0, 0.5)).read()));
      MemoryFile withoutStart = addDate.apply(addMidnightTrack(new MemoryFile(), 23.5, 0, 0.5));
      assertRefused(withoutStart::read, "--time");
      assertRefused(() -> withoutStart.read("--time", "/hour_utc"), "may pass midnight");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "23:30, 20200715, 23.5, 0, 0.5, 2020-07-15T00:30:00Z",
    "23:30, 20200714, 0.25, 23.5, 0.5, 2020-07-15T00:30:00Z",
    "00:00, 20200714, 10, 20, 6, 2020-07-14T06:00:00Z",
    "10:00, 20200714, 10.5, 20, 10, 2020-07-14T10:00:00Z",
    "00:00, 20200714, 0, 23.5, 0.25, 2020-07-14T00:15:00Z"
  })
  void usesStartAttributeToDetectMidnight(
      String start,
      double date,
      double firstHour,
      double middleHour,
      double lastHour,
      String expected) {
    MemoryFile file = new MemoryFile().set("time_coverage_start", "2020-07-14T" + start + ":00Z");
    addMidnightTrack(file, firstHour, middleHour, lastHour).add("/date", "", date);
    assertEquals(expected, formatTimes(file.read()).getLast());
  }

  @ParameterizedTest
  @CsvSource({
    "23:30, 14, 0, 0.25, 0.5",
    "12:00, 14, 12, 0, 12",
    "10:00, 14, 10, 20, 6",
    "18:00, 14, 18, 18.5, 6",
    "00:00, 14, 23.5, 0, 17",
    "23:30, 15, 23.5, 23.6, 23.7"
  })
  void refusesSingleDateWithUnconfirmedRollover(
      String start, int day, double firstHour, double middleHour, double lastHour) {
    for (UnaryOperator<MemoryFile> addDate :
        List.<UnaryOperator<MemoryFile>>of(
            file -> file.add("/date", "", 20200700 + day),
            file -> file.add("/time", "").set("units", "days since 2020-07-" + day))) {
      MemoryFile file = new MemoryFile().set("time_coverage_start", "2020-07-14T" + start + ":00Z");
      MemoryFile track = addDate.apply(addMidnightTrack(file, firstHour, middleHour, lastHour));
      assertRefused(track::read, "--time");
      assertRefused(() -> track.read("--time", "/hour_utc"), "--time '/hour_utc=UNIT since DATE'");
      assertEquals(
          "2020-07-14",
          formatTimes(track.read("--time", "/hour_utc=hours since 2020-07-14"))
              .getLast()
              .substring(0, 10));
    }
  }

  @Test
  void refusesRolloverAfterEndAttribute() {
    UnaryOperator<MemoryFile> addTrack =
        file ->
            addMidnightTrack(file.set("time_coverage_start", "2020-07-14T23:30:00Z"), 23.5, 0.25)
                .add("/date", "", 20200714);
    assertRefused(
        addTrack.apply(new MemoryFile().set("time_coverage_end", "2020-07-14T23:59:00Z"))::read,
        "may pass midnight");
    String end = "2020-07-15T00:15:00Z";
    assertEquals(
        end,
        formatTimes(addTrack.apply(new MemoryFile().set("time_coverage_end", end)).read())
            .getLast());
  }

  @ParameterizedTest
  @CsvSource({
    "18:00, time_coverage_end, 2020-07-15T00:00:00Z, 20200714, 18, 23.5, 0, 6",
    "23:00, time_coverage_end, 2020-07-14, 20200714, 23, 23.75, 0, 0.75",
    "18:00, end_time, 23:59:59, 20200714, 18, 23.5, 0, 6",
    "23:30, time_coverage_end, 2020-07-15T00:00:00Z, 20200715, 0, 23.9, 23.75, 23.5",
    "23:30, title, track, 20200715, 0.25, 0, 23.75, 23.5",
    "18:00, end_time, 2020-07-14T23:59:59Z, 20200714, 18, 23.5, 0, 6",
    "23:30, time_coverage_end, 2020-07-15T00:25:00Z, 20200715, 0.25, 0, 23.75, 23.5"
  })
  void refusesReadingAfterEndAttribute(
      String start,
      String endName,
      String end,
      double date,
      double firstHour,
      double secondHour,
      double thirdHour,
      double lastHour) {
    MemoryFile file =
        new MemoryFile()
            .set("time_coverage_start", "2020-07-14T" + start + ":00Z")
            .set(endName, end);
    addMidnightTrack(file, firstHour, secondHour, thirdHour, lastHour).add("/date", "", date);
    assertRefused(file::read, "may pass midnight");
  }

  @ParameterizedTest
  @CsvSource({"2020-07-14", "2020-07-14T06:00:00Z", "2020-07-14T23:59:59Z", "2020-07-15T00:00:00Z"})
  void acceptsDailyFileWithEndAttribute(String end) {
    MemoryFile file =
        new MemoryFile()
            .set("time_coverage_start", "2020-07-14T00:00:00Z")
            .set("time_coverage_end", end);
    addMidnightTrack(file, 1, 23.5).add("/date", "", 20200714);
    assertEquals("2020-07-14T23:30:00Z", formatTimes(file.read()).getLast());
  }

  @Test
  void refusesRolloverThatOnlyGenericAttributeIndicates() {
    MemoryFile file = new MemoryFile().set("datetime", "2020-07-14T23:30:00Z");
    addMidnightTrack(file, 23.5, 0.25, 23.5, 0.25).add("/date", "", 20200714);
    assertRefused(file::read, "may pass midnight");
    MemoryFile subset = new MemoryFile().set("datetime", "2020-07-14T23:30:00Z");
    assertRefused(
        addMidnightTrack(subset, 0.25, 0.5).add("/date", "", 20200714)::read, "may pass midnight");
  }

  @Test
  void suggestsNoFlagThatDropsMinutes() {
    MemoryFile file = new MemoryFile().set("time_coverage_start", "2020-07-14T23:30:00Z");
    addMidnightTrack(file, 1, 1).add("/minute_utc", "n=2", 5, 25).add("/date", "", 20200714);
    assertRefused(file::read, "single date; give --time with one instant");
  }

  @Test
  void refusesBroadcastDateAcrossMidnight() {
    MemoryFile file = new MemoryFile().set("time_coverage_start", "2020-07-14T23:30:00Z");
    addMidnightTrack(file, 23.5, 0.25).add("/date", "n=2", 20200714, 20200714);
    assertRefused(file::read, "may pass midnight");
  }

  @Test
  void keepsReferenceTimeWhereOffsetIsMissing() {
    MemoryFile file =
        createImage("23:30")
            .add("/lst_dtime", "time=1 y=2 x=2", 60, 60, 60, Double.NaN)
            .set("units", "seconds")
            .set("long_name", "time difference from reference time");
    assertEquals(
        List.of("2020-07-14T23:31:00Z", "2020-07-14T23:30:00Z"),
        formatTimes(file.read()).subList(2, 4));
  }

  @Test
  void keepsSingleStepBesideDatesOfStations() {
    MemoryFile file =
        MemoryFile.createPoints(2)
            .add("/time", "time=1")
            .set("units", "days since 2026-01-01")
            .add("/v", "time=1 n=2");
    assertEquals(
        DATES.getFirst(),
        formatTimes(file.add("/date", "n=2", 19990101, 20050203).read()).getLast());
    assertRefused(
        file.add("/obs_date", "time=1 n=2", 20260101, 20260203)::read, "--time /obs_date");
  }

  @Test
  void ignoresTimeOfDayThatRepeatsSingleTime() {
    MemoryFile file =
        createImage("23:30")
            .add("/seconds_of_day", "y=2 x=2", 84_600, 84_601, 84_602, 84_603)
            .set("units", "s");
    assertEquals("2020-07-14T23:30:00Z", formatTimes(file.read()).getLast());
  }

  @Test
  void ignoresHour24BesideDeclaredMidnight() {
    assertEquals(
        "2020-07-14T00:00:00Z",
        formatTimes(createImage("00:00").add("/hour_utc", "", 24).read()).getLast());
    MemoryFile file =
        MemoryFile.createPoints(2)
            .add("/time", "")
            .set("units", "days since 2026-01-01")
            .add("/hour_utc", "", 24);
    assertEquals(DATES.getFirst(), formatTimes(file.read()).getLast());
  }

  @Test
  void refusesDatesThatDropMeasurement() {
    MemoryFile file =
        MemoryFile.createPoints(3)
            .add("/year", "n=3", 2026, 2026, 2026)
            .add("/doy", "n=3", 1, 34, Double.NaN)
            .add("/padded", "n=3 level=2", 1, 1, 1, 1, Double.NaN, Double.NaN);
    assertEquals(DATES, formatTimes(file.read()).subList(0, 2));
    assertRefused(file.add("/v", "n=3")::read, "--time /year", "--time 2026-01-01T00:00:00Z");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/time_of_day", "/obs_hour", "/hour_utc", "/dtime"})
  void keepsStepOfProjectedGrid(String path) {
    UnaryOperator<MemoryFile> addSparseTimes =
        file -> file.add(path, "time=1 y=2 x=2", 3, Double.NaN, 3, 15).set("units", "hours");
    assertEquals(
        "2020-07-14T00:00:00Z",
        formatTimes(addSparseTimes.apply(createImage("00:00")).read()).getLast());
    assertRefused(addSparseTimes.apply(createImage("23:30"))::read, "--time");
    MemoryFile complete = createImage("23:30").add(path, "time=1 y=2 x=2").set("units", "hours");
    assertRefused(complete::read, "--time");
    complete.add("/crs", "").set("grid_mapping_name", "polar_stereographic");
    assertEquals("2020-07-14T23:30:00Z", formatTimes(complete.read()).getLast());
  }
}

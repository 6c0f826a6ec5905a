package io.kelvin.ingest.cf;

import static io.kelvin.format.PackedType.INT64;
import static io.kelvin.ingest.Readings.assertRefused;
import static io.kelvin.ingest.Readings.decode;
import static io.kelvin.ingest.Readings.formatTimes;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.format.PackedType;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that state their time in several ways, or in a way that resembles another. */
class TimeChoiceTest {
  private static MemoryFile addPoints(MemoryFile file, int count) {
    return file.add("/lat", "n=" + count).add("/lon", "n=" + count);
  }

  /**
   * Returns two points with the calendar {@code fields}, such as "day=4 hour=18", in March 2020.
   */
  private static MemoryFile createWithFields(String fields) {
    MemoryFile file = addPoints(new MemoryFile(), 2);
    for (String field :
        ((fields.contains("year") ? "" : "year=2020 ") + "month=3 " + fields).split(" ", -1)) {
      double value = Double.parseDouble(field.substring(field.indexOf('=') + 1));
      file.add("/" + field.substring(0, field.indexOf('=')), "n=2", value, value);
    }
    return file;
  }

  @Test
  void refusesTimeOnDimensionThatNoMeasurementHas() {
    MemoryFile file =
        MemoryFile.createWithStartTime()
            .add("/lat", "lat=2")
            .add("/lon", "lon=2")
            .add("/mean", "lat=2 lon=2")
            .add("/time", "time=31")
            .set("units", "days since 2020-01-01");
    assertRefused(file::read, "no variable has both", "--time");
    assertEquals(4, file.read("--time", "2020-01-01").shape().getReadingCount());
  }

  @ParameterizedTest
  @CsvSource({
    "start_date, start_time",
    "StartDate, StartTime",
    "acquisition_date, acquisition_time",
    "sensing_date, sensing_time",
    "date, time"
  })
  void combinesDateAttributeWithClockThatResemblesDate(String dateName, String clockName) {
    MemoryFile file =
        addPoints(new MemoryFile().set(dateName, "2020-03-04").set(clockName, "10:11:12"), 1);
    assertEquals(List.of("2020-03-04T10:11:12Z"), formatTimes(file.read()));
    assertRefused(
        addPoints(new MemoryFile().set(dateName, "2020-03-04").set(clockName, "10h11"), 1)::read,
        "10h11",
        "--time");
  }

  @ParameterizedTest
  @CsvSource({
    "2020-01-05 UTC, 10:30:00 UTC",
    "2020-01-05Z, 10:30:00Z",
    "2020-01-05T00:00:00, 10:30",
    "2020-01-05T10:30:00Z, 10:30:00",
    "2020-01-05T12:30:00+02:00, 12:30:00",
    "2020-01-05T10:30:00Z, unknown"
  })
  void combinesClockWithDateThatHasAZoneOrAClock(String date, String clock) {
    MemoryFile file =
        addPoints(new MemoryFile().set("start_date", date).set("start_time", clock), 1);
    assertEquals(List.of("2020-01-05T10:30:00Z"), formatTimes(file.read()));
  }

  @Test
  void refusesToReplaceAnUnparsedStartWithMidnightOrAGenericDate() {
    for (MemoryFile file :
        List.of(
            new MemoryFile()
                .set("start_date", "2020-01-05")
                .set("start_time", PackedType.INT32, 103000),
            new MemoryFile().set("start_date", "2020-01-05T09:00").set("start_time", "10:30"),
            new MemoryFile()
                .set("time_coverage_start", "05-Jan-2020")
                .set("datetime", "2024-01-01"),
            new MemoryFile()
                .set("time_coverage_start", "20200105103000Z")
                .set("start_date", "2020-01-05"))) {
      assertRefused(addPoints(file, 1)::read, "attribute", "--time");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"10:11:12", "03/04/20", "20-03-04"})
  void refusesDateWithoutFourDigitYear(String text) {
    assertRefused(addPoints(new MemoryFile().set("start_time", text), 1)::read, "no time");
    assertRefused(() -> MemoryFile.createPoints(1).read("--time", text), "ISO 8601");
  }

  @Test
  void doesNotReplaceUnusableTimeWithDateFields() {
    assertRefused(
        createWithFields("day=4").add("/time", "n=2").set("units", "h")::read, "/time", "--time");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "day=4 hour=1845",
        "day=4 hour=18.75 minute=10",
        "day=4 hour=1 minute=700",
        "year=20 day=4"
      })
  void refusesContradictoryCalendarFields(String fields) {
    assertRefused(createWithFields(fields)::read, "calendar fields", "--time");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "time=2"})
  void doesNotAddTimeStepToAxisOfGrid(String dimensions) {
    MemoryFile file =
        new MemoryFile()
            .add("/lat", "lat=1")
            .add("/lon", "lon=1")
            .add("/value", "time=2 lat=1 lon=1")
            .add("/time", "time=2")
            .set("units", "days since 2020-01-01")
            .add("/delta_time", dimensions, 86_400, 86_400)
            .set("units", "s");
    assertEquals(List.of("2020-01-01T00:00:00Z", "2020-01-02T00:00:00Z"), formatTimes(file.read()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"days", "nanoseconds", "hours since 2020-01-01"})
  void makesNotATimeMissingInMeasurement(String units) {
    MemoryFile file =
        MemoryFile.createPoints(2)
            .add("/time", "n=2")
            .set("units", "s since 2020-01-01")
            .add("/onset", "n=2", INT64, 10, -0x1p63)
            .set("units", units);
    assertArrayEquals(new double[] {10, Double.NaN}, decode(file.read(), "onset"));
  }

  @ParameterizedTest
  @CsvSource({"valid_time, time, hours since 2020-01-01", "step, forecast_period, hours"})
  void prefersValidTimeOfForecastToItsReferenceTime(
      String name, String standardName, String units) {
    MemoryFile file =
        new MemoryFile()
            .add("/lat", "lat=2")
            .add("/lon", "lon=1")
            .add("/t2m", "step=2 lat=2 lon=1")
            .add("/time", "")
            .set("units", "hours since 2020-01-01")
            .set("standard_name", "forecast_reference_time")
            .add("/" + name, "step=2", 24, 48)
            .set("units", units)
            .set("standard_name", standardName);
    assertEquals(
        List.of("2020-01-02T00:00:00Z", "2020-01-03T00:00:00Z"),
        formatTimes(file.read()).stream().distinct().toList());
    assertArrayEquals(new double[] {0, 1, 2, 3}, decode(file.read(), "t2m"));
  }

  @Test
  void refusesSinglePositionWithOwnTimeBesideSeries() {
    MemoryFile file =
        new MemoryFile()
            .add("/lat", "n=1")
            .add("/lon", "n=1")
            .add("/power", "n=1", 7)
            .add("/detection_time", "n=1", 9)
            .set("units", "s since 2020-01-01")
            .add("/time", "time=4")
            .set("units", "s since 2020-01-01")
            .set("bounds", "time_bnds")
            .add("/time_bnds", "time=4 nv=2");
    assertArrayEquals(new double[] {7}, decode(file.read(), "power"));
    file.add("/temperature", "time=4");
    assertRefused(file::read, "--time /detection_time", "--time /time");
    assertArrayEquals(new double[] {7}, decode(file.read("--time", "/detection_time"), "power"));
    assertEquals(4, decode(file.read("--time", "/time"), "temperature").length);
  }

  private static MemoryFile createDetectionBesideSeries(String seriesName) {
    return new MemoryFile()
        .add("/lat", "n=1")
        .add("/lon", "n=1")
        .add("/power", "n=1", 7)
        .add("/temperature", "time=4")
        .add(seriesName, "time=4")
        .set("units", "s since 2021-01-01")
        .set("axis", "T");
  }

  @Test
  void readsSeriesOfSingleStationWithName() {
    MemoryFile file = createDetectionBesideSeries("/time").addText("/name", "n=1", "Buoy 41");
    assertEquals(4, decode(file.read(), "temperature").length);
  }

  @Test
  void readsSeriesOfSingleStation() {
    MemoryFile file =
        new MemoryFile()
            .add("/lat", "station=1")
            .add("/lon", "station=1")
            .add("/altitude", "station=1")
            .add("/time", "time=3")
            .set("units", "s since 2020-01-01")
            .add("/value", "time=3");
    assertArrayEquals(new double[] {0, 1, 2}, decode(file.read(), "value"));
  }

  @ParameterizedTest
  @CsvSource({"comment, Clock synchronised to GPS time", "long_name, time from GPS"})
  void doesNotShiftTimeWhoseDescriptionOnlyMentionsGps(String attribute, String text) {
    MemoryFile file =
        addPoints(new MemoryFile(), 1).add("/time", "n=1", 1_590_969_600).set(attribute, text);
    assertEquals(
        List.of("2020-06-01T00:00:00Z"),
        formatTimes(file.set("units", "seconds since 1970-01-01 00:00:00 UTC").read()));
    assertRefused(
        file.set("units", "seconds since 2000-01-01 00:00:00 UTC")::read, "GPS", "--time");
  }
}

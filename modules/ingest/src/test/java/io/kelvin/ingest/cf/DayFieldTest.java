package io.kelvin.ingest.cf;

import static io.kelvin.ingest.Readings.assertRefused;
import static io.kelvin.ingest.Readings.formatTimes;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.format.PackedType;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Calendar fields without a numeric variable named month. */
class DayFieldTest {
  private static final List<String> JULY = List.of("2020-07-14T06:00:00Z", "2020-07-15T07:00:00Z");
  private static final List<String> JANUARY =
      List.of("2020-01-14T06:00:00Z", "2020-01-15T07:00:00Z");

  /** The last variable is day, so that {@link MemoryFile#set} applies to it. */
  private static MemoryFile addFields(MemoryFile file, double... days) {
    return file.add("/lat", "n=2")
        .add("/lon", "n=2")
        .add("/year", "n=2", 2020, 2020)
        .add("/hour", "n=2", 6, 7)
        .add("/day", "n=2", days);
  }

  private static MemoryFile createFile() {
    return addFields(new MemoryFile(), 14, 15);
  }

  @ParameterizedTest
  @ValueSource(strings = {"mon", "MO", "month_of_year", "MonthOfYear", "obs_month", "mth"})
  void readsMonthUnderOtherName(String name) {
    MemoryFile file = createFile().add("/" + name, "n=2", 7, 7);
    assertEquals(JULY, formatTimes(file.read()));
    assertEquals(JULY, formatTimes(file.read("--time", "year")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"Jul", "JULY", "jul.", "07"})
  void readsTextMonth(String text) {
    assertEquals(JULY, formatTimes(createFile().addText("/month", "n=2", text, text).read()));
    assertEquals(JULY, formatTimes(createFile().addText("/month", "", text).read()));
  }

  @ParameterizedTest
  @CsvSource({
    "7, 197, 2020-07-15T07:00:00Z",
    "7, 99, missing",
    "7, 32, missing",
    "7, 999, missing"
  })
  void readsDayOfYearBesideNumericMonth(double month, double day, String expected) {
    MemoryFile file = addFields(new MemoryFile(), 196, day).add("/month", "n=2", 7, month);
    assertEquals(List.of(JULY.getFirst(), expected), formatTimes(file.read()));
  }

  @Test
  void findsMonthByDescription() {
    assertEquals(
        JULY,
        formatTimes(createFile().add("/mm", "n=2", 7, 7).set("long_name", "Month (1-12)").read()));
  }

  @Test
  void readsDatesWithoutClock() {
    MemoryFile file =
        MemoryFile.createPoints(2)
            .add("/year", "n=2", 2026, 2026)
            .add("/mon", "n=2", 1, 2)
            .add("/day", "n=2", 1, 3);
    assertEquals(List.of("2026-01-01T00:00:00Z", "2026-02-03T00:00:00Z"), formatTimes(file.read()));
  }

  @ParameterizedTest
  @CsvSource({
    "7, 197, 2020-07-15T07:00:00Z",
    "4, 99, 2020-04-08T07:00:00Z",
    "7, 99, missing",
    "-9, 15, missing"
  })
  void distinguishesDayOfYearFromFillValue(double month, double day, String expected) {
    assertEquals(
        expected,
        formatTimes(addFields(new MemoryFile(), 196, day).add("/mon", "n=2", 7, month).read())
            .getLast());
  }

  @Test
  void keepsDayOfYearBesideUnrelatedVariables() {
    for (MemoryFile file :
        List.of(
            createFile(),
            createFile().set("long_name", "day of year").add("/peak_month", "n=2", 7, 7),
            createFile().add("/mo", "n=2", 7, 7).set("units", "m"),
            createFile().add("/mon", "mon=12"),
            addFields(new MemoryFile().set("time_coverage_start", JANUARY.getFirst()), 14, 15)
                .set("long_name", "day of month"))) {
      assertEquals(JANUARY, formatTimes(file.read()));
    }
  }

  @Test
  void refusesDayOfUnknownMonth() {
    for (MemoryFile file :
        List.of(
            createFile().set("long_name", "Day of the month"),
            createFile().add("/mm", "n=2", 7, 7),
            createFile().addText("/month", "n=2", "juillet", "juillet"),
            addFields(new MemoryFile().set("month", PackedType.INT32, 7), 14, 15),
            addFields(new MemoryFile().set("time_coverage_start", JULY.getFirst()), 14, 15))) {
      assertRefused(file::read, "--time");
      assertEquals(JULY.getFirst(), formatTimes(file.read("--time", JULY.getFirst())).getLast());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"/time", "/obs_time"})
  void timeVariableAppliesBesideDayOfUnknownMonth(String path) {
    MemoryFile file =
        createFile()
            .set("long_name", "day of month")
            .add(path, "n=2", 6, 31)
            .set("units", "hours since 2020-07-14");
    assertEquals(JULY, formatTimes(file.read()));
  }

  @Test
  void refusesDaysBeforeStartInJanuary() {
    MemoryFile file = new MemoryFile().set("time_coverage_start", "2020-01-28");
    assertRefused(addFields(file, 28, 1)::read, "the file starts on 2020-01-28");
    MemoryFile january = new MemoryFile().set("time_coverage_start", "2020-01-14");
    assertEquals(JANUARY, formatTimes(addFields(january, 14, 15).read()));
  }

  @Test
  void refusesDaysOfJanuaryBeforeStart() {
    MemoryFile file =
        new MemoryFile()
            .set("time_coverage_start", "2020-07-01")
            .add("/lat", "n=2")
            .add("/lon", "n=2")
            .add("/year", "n=2", 2020, 2020)
            .add("/day", "n=2", 14, 15);
    assertRefused(file::read, "--time 2020-07-01T00:00:00Z");
    assertRefused(file.add("/hour", "n=2", 6, 7)::read, "the file starts on 2020-07-01");
    MemoryFile february =
        addFields(new MemoryFile().set("time_coverage_start", "2020-02-01"), 31, 32);
    assertEquals("2020-01-31T06:00:00Z", formatTimes(february.read()).getFirst());
    assertEquals(
        JANUARY, formatTimes(addFields(new MemoryFile().set("date", "2020-07-01"), 14, 15).read()));
  }
}

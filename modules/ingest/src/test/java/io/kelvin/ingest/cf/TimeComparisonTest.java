package io.kelvin.ingest.cf;

import static io.kelvin.ingest.Readings.assertRefused;
import static io.kelvin.ingest.Readings.formatTimes;
import static io.kelvin.ingest.Readings.getVariableNames;
import static io.kelvin.ingest.Readings.readFixture;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files with several sources of time. */
class TimeComparisonTest {
  private static final String DATE = "2020-01-05";

  /**
   * Returns two points with a start attribute at 01:00.
   *
   * @param variables entries of the form {@code NAME[:DIMENSIONS]=VALUE,...[=UNITS]}. A star lists
   *     the name as a coordinate, {@code $} is the date, and {@code ymd} adds it as fields. Numbers
   *     default to hours since the date.
   */
  private static MemoryFile createFile(String variables) {
    MemoryFile file =
        new MemoryFile()
            .set("time_coverage_start", DATE + "T01:00:00Z")
            .add("/lat", "n=2")
            .add("/lon", "n=2");
    StringBuilder coordinates = new StringBuilder();
    for (String entry :
        variables
            .replace("ymd", "year=2020=1 month=1=1 day=5=1")
            .replace("$", DATE)
            .split(" ", -1)) {
      String[] parts = entry.split("=", -1);
      String[] names = parts[0].replace("*", "").split(":", -1);
      String dimensions = names.length == 1 ? "" : names[1].replaceAll("[a-z]", "$0=2 ");
      String[] values = parts[1].split(",", -1);
      if (parts[1].matches("-?[\\d.,]+")) {
        file.add(
                "/" + names[0],
                dimensions,
                Arrays.stream(values).mapToDouble(Double::parseDouble).toArray())
            .set("units", parts.length > 2 ? parts[2] : "hours since " + DATE);
      } else {
        file.addText("/" + names[0], dimensions, values);
      }
      coordinates.append(entry.startsWith("*") ? names[0] + " " : "");
    }
    return file.add("/bt", variables.contains(":t=") ? "t=2 n=2" : "n=2")
        .set("coordinates", coordinates.toString());
  }

  private static void assertLastTime(String expectedClock, MemoryFile file, String... flags) {
    assertEquals(DATE + "T" + expectedClock + "Z", formatTimes(file.read(flags)).getLast());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          processing_time=9000 time:n=$T15:00,$T15:02 | 15:02:00
          base_time=0 time:n=$T15:00,$T15:02 | 15:02:00
          base_time=0 time:t=$T15:00,$T18:00 | 18:00:00
          time=15 time_utc:n=$T15:00,$T15:02 | 15:02:00
          time=15 obs_time:n=15,16 | 16:00:00
          time:n=15,15 obs_time:n=15,16 | 16:00:00
          time=$T15:00 time_utc:n=$T15:00,$T15:02 | 15:02:00
          time=15 ymd hour:n=15,16=1 minute:n=0,5=1 | 16:05:00
          ymd time_utc=$T15:05:00Z | 15:05:00
          ymd hour=15=1 minute=5=1 *time=$ | 15:05:00
          ymd hour=15=1 minute=5=1 second=0=1 time:n=$T15:05,$T15:06 | 15:06:00
          ymd *start_time=$T01:00 time_utc=$T15:05 *obs_time:n=15,16 | 16:00:00
          calibrated_time:n=15,16 | 16:00:00
          year:t=2020,2020=1 month=1=1 day=5=1 start_time:n=1,2 obs_time:tn=1,2,3,4 | 04:00:00
          ymd | 01:00:00
          start_time=1 *time_utc=$T15:05 | 15:05:00
          time=$T00:00 sst_dtime:n=0,54000=s | 15:00:00
          time=$T00:00 delta_time:n=0,54000=s | 15:00:00
          """)
  void usesFinerSource(String variables, String expectedClock) {
    assertLastTime(expectedClock, createFile(variables));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          utc_offset=-5=hours | 01:00:00
          utc_offset:n=5,6=hours | 01:00:00
          *time_utc=N/A | 01:00:00
          *time=N/A | 01:00:00
          processing_time=9000 | 01:00:00
          mjd=58853.0416667=1 | 01:00:00
          att_time:a=1,2 ymd hour=15=1 minute=5=1 *time_utc=$T15:05 | 15:05:00
          att_time:a=1,2 *time_utc=$T15:05 | 15:05:00
          *time_utc=$T15:05 *datetime=$T15:05 | 15:05:00
          utc_date:n=$,$ time_utc:n=$T15:00,$T15:02 utc_time:n=15:00,15:02 | 15:02:00
          """)
  void acceptsUnrelatedAndAgreeingSources(String variables, String expectedClock) {
    assertLastTime(expectedClock, createFile(variables));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          utc_date=$ utc_time=09:00:00 | 2020-01-05T01:00:00Z | 01:00:00
          mjd=58853.75=days | 2020-01-05T01:00:00Z | 01:00:00
          ymd *start_time=1 time_utc=$T15:05 | /time_utc | 15:05:00
          ymd hour=15=1 *start_time=1 | /year | 15:00:00
          time=15 time_utc:t=$T15:00,$T18:00 | /time_utc | 18:00:00
          time=15 acq_time:n=15,16 | /acq_time | 16:00:00
          acquired:n=$T15:00,$T15:02 | /acquired | 15:02:00
          time=0 time_utc=$T15:05 | /time_utc | 15:05:00
          time:n=0,0 fire_time:n=15,16 | /fire_time | 16:00:00
          time=$ hour:n=15,16=1 | /time | 00:00:00
          *start_time=$T01:00 sst_dtime:n=0,60=s | /start_time | 01:00:00
          """)
  void refusesAmbiguityWithFlagThatResolvesIt(String variables, String flag, String expectedClock) {
    MemoryFile file = createFile(variables);
    assertRefused(file::read, "--time " + flag);
    assertLastTime(expectedClock, file, "--time", flag);
  }

  @Test
  void keepsDateOfStepBesideStartOnPreviousDay() {
    MemoryFile file = new MemoryFile().add("/lat", "n=2").add("/lon", "n=2");
    file.add("/bt", "n=2").set("coordinates", "start_time");
    file.add("/year", "", 2020).add("/month", "", 1).add("/day", "", 5);
    assertLastTime("00:00:00", file.addText("/start_time", "", "2020-01-04T22:00"));
  }

  @Test
  void addsOffsetOfFlagToText() {
    assertLastTime("15:01:00", createFile("time=$T15:00 elapsed:n=0,60=s"), "--time", "elapsed");
  }

  @Test
  void refusesFlagForTextWithUnitsOrWithoutDate() {
    MemoryFile file = createFile("time_utc=$T09:00 utc_time=09:00:00");
    assertRefused(() -> file.read("--time", "time_utc=ms since " + DATE), "--time /time_utc");
    assertRefused(() -> file.read("--time", "utc_time"), "09:00:00");
  }

  @Test
  void keepsVariablesOfTileIfSourcesAgree() {
    MemoryFile file = createFile("scan_time:n=15,16 time:n=$T15:00,$T16:00");
    assertEquals(List.of("bt"), getVariableNames(file.read()));
  }

  @Test
  void keepsTimeStepOfGridBesideTimePerCell() {
    MemoryFile file =
        new MemoryFile()
            .add("/lat", "y=2")
            .add("/lon", "x=2")
            .add("/time", "", 12)
            .set("units", "hours since " + DATE)
            .add("/obs_time", "y=2 x=2")
            .set("units", "hours since " + DATE);
    assertLastTime("12:00:00", file);
  }

  /**
   * Returns a file of {@code NAME:DIMENSIONS[=VALUE,...]} entries. A name with "time" has hours
   * since the date, and a leading plus declares it. Dimensions have the length 2, except that
   * {@code T} and {@code U} are the dimension time with the lengths 2 and 1.
   */
  private static MemoryFile createNumericFile(String variables) {
    MemoryFile file = new MemoryFile();
    for (String entry : variables.split(" ", -1)) {
      String[] parts = entry.replace("+", "").split("[:=]", -1);
      file.add(
          "/" + parts[0],
          parts[1].replaceAll("[a-z]", "$0=2 ").replace("T", "time=2 ").replace("U", "time=1 "),
          Arrays.stream(parts)
              .skip(2)
              .flatMap(values -> Arrays.stream(values.split(",", -1)))
              .mapToDouble(Double::parseDouble)
              .toArray());
      if (parts[0].contains("time")) {
        file.set("units", "hours since " + DATE);
      }
      if (entry.startsWith("+")) {
        file.set("standard_name", "time");
      }
    }
    return file;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "lat:y lon:x time:T=0,24 v:Tyx +time1:s w:syx",
        "lat:y lon:x time:U=12 v:Uyx +time1:s w:syx",
        "lat:y lon:x time:=12 v:yx +time1:s w:syx",
        "lat:n lon:n time:n v:n +level_time:nz w:nz",
        "lat:n lon:n time:n=0,24 v:n +level_time:nz w:nz",
        "lat:n lon:n time:n=5,5 v:n +level_time:nz w:nz",
        "lat:n lon:n time:T=0,24 v:Tn +time_of_max:Tn=1,NaN,25,26",
        "lat:n lon:n time:t=0,24 v:tn obs_time:tn=-1,2,25,26",
        "lat:n lon:n time:U=0 v:Un obs_time:Un=1,NaN",
        "lat: lon:x time:=0 v:x obs_time:x=-1,2",
        "lat: lon:x time:=0 v:x +time_of_max:x=1,NaN",
        "lat: lon: time:=0 v: obs_time:=2",
        "lat:yx lon:yx time:T=0,24 v:Tyx obs_time:Tyx",
        "lat:yx lon:yx time:=0 v:yx obs_time:yx=1,2,NaN,4",
        "lat:yx lon:yx time:=0 v:yx tb_time:yx",
        "lat:yx lon:yx time:U=0 v:Uyx +time_of_max:Uyx=1,2,NaN,4",
        "lat:yx lon:yx time:=0 v:yx +time_of_max:yx=1,2,NaN,4",
        "lat:yx lon:yx time:y=0,24 v:yx +time_of_max:yx=1,2,25,26",
        "lat:yx lon:yx time:=0 v:yx +time_of_max:yx=1,2,3,4",
        "lat:yx lon:yx time:U=0 v:Uyx +time_of_max:Uyx=1,2,3,4",
        "lat:yx lon:yx time:y v:yx nwp_time:yx",
        "lat:yx lon:yx time:y v:yx pixel_time:yx=0,0.002,1,1.002"
      })
  void keepsReadingsOfNumericTime(String variables) {
    MemoryFile file = createNumericFile(variables);
    assertEquals(file.describe("--time", "/time"), file.describe());
    assertEquals(formatTimes(file.read("--time", "/time")), formatTimes(file.read()));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"base_time=0 time:n=N/A,$T15:00", "first_time:n=1,2 time:t=$T12:00,$T15:00"})
  void refusesReplacementThatChangesReadingCount(String variables) {
    MemoryFile file = createFile(variables);
    assertRefused(file::read, "--time /time");
    assertLastTime("15:00:00", file, "--time", "/time");
  }

  @Test
  void refusesEventTimeWithMissingValuesAtPoints() {
    MemoryFile file = createNumericFile("lat:n lon:n time:=0 v:n +time_of_max:n=1,NaN");
    assertRefused(file::read, "--time /time_of_max or --time /time");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          lat:yx lon:yx time:y v:yx pixel_time:yx | pixel_time
          lat:yx lon:yx time:y v:yx acq_time:yx | acq_time
          lat:yx lon:yx time:=0 v:yx +thaw_time:yx=1,2,NaN,3 | thaw_time
          lat:yx lon:yx time:U=0 v:Uyx +thaw_time:Uyx=1,2,900,3 | thaw_time
          lat:n lon:n time:=0 v:n +thaw_time:n=NaN,3 | thaw_time
          lat:y lon:x time:=0 v:syx valid_time:s=2,3 | valid_time
          lat: lon: time:=0 v:s valid_time:s=2,3 | valid_time
          """)
  void refusesConflictingFinerNumber(String variables, String finerName) {
    MemoryFile file = createNumericFile(variables);
    assertRefused(file::read, "--time /" + finerName + " or --time /time");
    assertLastTime("03:00:00", file, "--time", finerName);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "v:yx +acq_time:yx=1,NaN,2,3",
        "v:yx=NaN,NaN,1,1 +tb_time:yx=NaN,NaN,2,3",
        "v:yx +tb_time:y=NaN,3"
      })
  void usesDeclaredTimeOfSwathWithMissingValues(String variables) {
    assertLastTime("03:00:00", createNumericFile("lat:yx lon:yx time:=0 " + variables));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          time:=1 v:syx valid_time:s=3,4 | s=2 | 04:00:00
          time:=1 v:yx +valid_time:=3 | '' | 03:00:00
          time:T=0,6 v:Tsyx valid_time:Ts=2,3,8,9 | s=2 | 09:00:00
          """)
  void usesValidTimeThatEqualsTimePlusStep(String variables, String steps, String expectedClock) {
    MemoryFile file = createNumericFile("lat:y lon:x " + variables);
    assertLastTime(expectedClock, file.add("/step", steps, 2, 3).set("units", "hours"));
    MemoryFile declared = createNumericFile("lat:y lon:x +" + variables);
    declared.add("/step", steps, 2, 3).set("units", "hours");
    assertRefused(declared::read, "--time /valid_time or --time /time");
  }

  @Test
  void readsMinSuffixAsMinutesUnlessFileHasMaximum() {
    MemoryFile file = createNumericFile("lat:n lon:n time:=0 v:n");
    file.add("/obs_time_min", "n=2", 60, 90).set("units", "minutes since " + DATE);
    assertLastTime("01:30:00", file);
    file.add("/obs_time_max", "n=2", 70, 95).set("units", "minutes since " + DATE);
    assertLastTime("00:00:00", file);
    assertLastTime("00:00:00", createNumericFile("lat:n lon:n time:=0 v:n obs_time_min:n"));
  }

  @Test
  void refusesFileWithConflictingTimePerPixel() {
    assertRefused(() -> readFixture("finer_time.nc"), "--time /acq_time or --time /time");
  }

  @Test
  void plansTimePerPixelWithoutDecoding() {
    // Decoding throws, since each time has 1 value for 4 elements.
    MemoryFile file = createNumericFile("lat:yx lon:yx v:yx time:yx=1 obs_time:yx=1");
    assertEquals(file.describe("--time", "/time"), file.describe());
  }

  @ParameterizedTest
  @ValueSource(strings = {"/time_min", "/utc_time_min"})
  void usesDeclaredTimePerPixelInMinutes(String path) {
    MemoryFile file = createNumericFile("lat:yx lon:yx time:=0 v:yx");
    file.add(path, "y=2 x=2").set("units", "minutes since " + DATE).set("standard_name", "time");
    assertLastTime("00:03:00", file);
    file.add(path.replace("min", "max"), "y=2 x=2").set("units", "minutes since " + DATE);
    assertLastTime("00:00:00", file);
  }

  @Test
  void launchTimePerProfileIsNoVariable() {
    MemoryFile file = createNumericFile("lat:yx lon:yx time:=0 v:yx +launch_time:y=2,3");
    assertLastTime("03:00:00", file);
    assertEquals(
        List.of("v"),
        getVariableNames(file.read()).stream().filter(name -> !name.equals("time")).toList());
  }

  @Test
  void usesEventTimeThatIsCoordinateOfImage() {
    assertLastTime(
        "03:00:00", createNumericFile("lat:yx lon:yx time:=0 v:yx +peak_time:yx").set("axis", "T"));
    assertLastTime(
        "03:00:00",
        createNumericFile("lat:yx lon:yx time:=0 +peak_time:yx v:yx")
            .set("coordinates", "peak_time"));
  }

  @Test
  void usesValidTimeBesideFieldWithoutSteps() {
    MemoryFile file =
        createNumericFile("lat:y lon:x time:T=0,6 v:Tsyx lsm:Tyx valid_time:Ts=2,3,8,9");
    assertLastTime("09:00:00", file.add("/step", "s=2", 2, 3).set("units", "hours"));
    file.add("/analysis", "time=2 y=2 x=2");
    assertRefused(file::read, "--time /valid_time or --time /time");
    assertLastTime("09:00:00", file, "--variables", "v");
    assertLastTime("06:00:00", file, "--variables", "analysis");
    assertLastTime("06:00:00", file, "--variables", "lsm");
    MemoryFile row =
        createNumericFile("lat: lon:x time:=0 v:sx +valid_time:s=2,3 lsm:x")
            .set("coordinates", "time");
    assertLastTime("03:00:00", row.add("/step", "s=2", 2, 3).set("units", "hours"));
  }
}

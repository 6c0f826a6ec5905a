package io.kelvin.ingest.cf;

import static io.kelvin.format.PackedType.INT16;
import static io.kelvin.format.PackedType.INT32;
import static io.kelvin.ingest.Readings.assertRefused;
import static io.kelvin.ingest.Readings.decode;
import static io.kelvin.ingest.Readings.formatTimes;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeTest {
  private static MemoryFile addSwath(MemoryFile file) {
    return file.add("/lat", "y=2 x=1").add("/lon", "y=2 x=1");
  }

  private static MemoryFile createSwath() {
    return addSwath(new MemoryFile());
  }

  private static void assertTimes(MemoryFile file, String... expected) {
    assertEquals(List.of(expected), formatTimes(file.read()));
  }

  @ParameterizedTest
  @CsvSource({
    "seconds since 2026-01-01, 0.0005, 2026-01-01T00:00:00Z",
    "ms since 2026-01-01, 1.5, 2026-01-01T00:00:00.002Z",
    "ms since 2026-01-01, 2.5, 2026-01-01T00:00:00.002Z",
    "Days Since 2026-1-1 0:0:0, -0.5, 2025-12-31T12:00:00Z",
    "hours since 2026-01-01T03:00:00-05:30, 1, 2026-01-01T09:30:00Z",
    "min since 2026-01-01 00:00:00 +2, 1, 2025-12-31T22:01:00Z",
    "s since 2026-01-01 12:00:00.25 UTC, 1, 2026-01-01T12:00:01.250Z",
    "seconds since 20260101T000000Z, 1, 2026-01-01T00:00:01Z",
    "nanoseconds since 2026-01-01, 3e6, 2026-01-01T00:00:00.003Z",
    "hours since 1-1-1 00:00:0.0, 17067072, 1948-01-01T00:00:00Z",
    "Seconds since 1993-1-1 00:00:00.0 0, 687789205.563, 2014-10-18T12:33:25.563Z",
    "seconds since 1993-01-01 00:00:00 TAI, 687789205.563, 2014-10-18T12:33:17.563Z",
    "TAI93, 687789205.563, 2014-10-18T12:33:17.563Z",
    "UTC seconds since 2020-01-01 00:00:00.000, 60, 2020-01-01T00:01:00Z",
    "GPS seconds since 1980-01-06, 1275004818, 2020-06-01T00:00:00Z",
    "seconds since 1980-01-06 00:00:00 UTC, 1275004800, 2020-06-01T00:00:00Z",
    "seconds since 2000-01-01 12:00:00 GPS, 0, 2000-01-01T11:59:47Z",
    "TAI seconds since 2000-01-01T00:00:00Z, 536544005, 2017-01-01T00:00:00Z",
    "microseconds since 1958-01-01 (TAI), 1861920037e6, 2017-01-01T00:00:00Z",
    "TAI58, 1861920036.5, 2016-12-31T23:59:59.500Z",
    "seconds since 2026-01-01, 1e30, missing"
  })
  void convertsUnits(String units, double value, String expected) {
    assertTimes(createSwath().add("/time", "", value).set("units", units), expected, expected);
  }

  @ParameterizedTest
  @CsvSource({
    "1980-01-06, long_name, GPS time, 1275004818, 2020-06-01T00:00:00Z",
    "1980-01-06, description, GPS seconds since 1980-01-06 00:00 UTC, 1275004818, 2020-06-01T00:00:00Z",
    "1980-01-06, long_name, UTC derived from GPS, 1275004800, 2020-06-01T00:00:00Z",
    "1970-01-01, long_name, time of the GPS fix, 1590969600, 2020-06-01T00:00:00Z",
    "2018-01-01, long_name, Elapsed GPS seconds, 60, 2018-01-01T00:01:00Z",
    "2000-01-01, long_name, time in TAI, 536544037, 2017-01-01T00:00:00Z",
    "2000-01-01, long_name, International Atomic Time, 536544037, 2017-01-01T00:00:00Z",
    "2000-01-01, comment, Counted in the TAI time scale, 536544037, 2017-01-01T00:00:00Z",
    "2000-01-01, comment, An attribute has TAI time minus UTC, 536544000, 2017-01-01T00:00:00Z",
    "2000-01-01, calendar, tai, 536544037, 2017-01-01T00:00:00Z",
    "2000-01-01, calendar, utc, 536544005, 2017-01-01T00:00:00Z",
    "1970-01-01 00:00:00 UTC, calendar, julian, 1630222200, 2021-08-29T07:30:00Z"
  })
  void convertsDeclaredTimeScale(
      String epoch, String attribute, String text, double value, String expected) {
    MemoryFile file = createSwath().add("/time", "", value).set("units", "seconds since " + epoch);
    assertTimes(file.set(attribute, text), expected, expected);
  }

  @ParameterizedTest
  @CsvSource({
    "s since 2000-01-01, long_name, GPS time, s since 2000-01-01 GPS, 1999-12-31T23:59:47Z",
    "s since 2000-01-01, long_name, GPS time, GPS s since 2000-01-01 UTC, 2000-01-01T00:00:00Z",
    "s since 1980-01-06, long_name, GPS time in UTC, s since 1980-01-06, 1980-01-06T00:00:00Z",
    "MJD, standard_name, time, days since 1858-11-17, 1858-11-17T00:00:00Z",
    "s, axis, T, s since 2020-01-01, 2020-01-01T00:00:00Z",
    "s, long_name, Time of observation, s since 2020-01-01, 2020-01-01T00:00:00Z",
    "elapsed seconds since 2020, comment, none, s since 2020-01-01, 2020-01-01T00:00:00Z"
  })
  void refusesAmbiguousTimeUnlessFlagGivesUnits(
      String units, String attribute, String text, String flagUnits, String expected) {
    MemoryFile file =
        MemoryFile.createPoints(2).add("/t", "n=2").set("units", units).set(attribute, text);
    assertRefused(file::read, "--time '/t=");
    assertEquals(expected, formatTimes(file.read("--time", "t=" + flagUnits)).getFirst());
  }

  @Test
  void distinguishesUnparsedTimeFromDuration() {
    MemoryFile file = MemoryFile.createPoints(2).add("/integration_time", "n=2").set("units", "s");
    assertTimes(file, "2026-01-01T00:00:00Z", "2026-01-01T00:00:00Z");
    assertRefused(file.add("/ScanTime", "n=2").set("units", "s")::read, "/ScanTime", "--time");
    assertRefused(file.add("/time", "").set("units", "s since 2020-01-01")::read, "/ScanTime");
    assertEquals("2020-01-01T00:00:01Z", formatTimes(file.read("--time", "ScanTime")).getLast());
  }

  @Test
  void refusesUnlinkedTimePerLineBesideScalarTime() {
    MemoryFile file =
        createSwath()
            .add("/time", "")
            .set("units", "s since 2020-01-01")
            .add("/scan", "y=2", 5, 6)
            .set("units", "s since 2020-01-01")
            .set("standard_name", "time");
    assertRefused(file::read, "--time /time", "--time /scan");
    file.add("/bt", "y=2 x=1").set("coordinates", "scan");
    assertTimes(file, "2020-01-01T00:00:05Z", "2020-01-01T00:00:06Z");
  }

  @Test
  void repeatsScanTimeForEachLineOfScan() {
    MemoryFile file =
        MemoryFile.createWithStartTime()
            .add("/lat", "lines=4 pixels=2")
            .add("/lon", "lines=4 pixels=2")
            .add("/scan_start_time", "scans=2", 1, 3)
            .set("units", "ms since 1970-01-01")
            .add("/ev_mid_time", "scans=2", 2, 4)
            .set("units", "ms since 1970-01-01");
    assertArrayEquals(new double[] {2, 2, 2, 2, 4, 4, 4, 4}, decode(file.read(), "time"));
  }

  @Test
  void readsStartTimeFromGpmFileHeader() {
    MemoryFile file =
        new MemoryFile()
            .set(
                "FileHeader",
                "GenerationDateTime=2015-01-21T16:13:51.000Z;\nStartGranuleDateTime=2014-07-01T00:00:00.000Z;\n");
    assertTimes(addSwath(file), "2014-07-01T00:00:00Z", "2014-07-01T00:00:00Z");
  }

  @Test
  void honorsOrRefusesCalendar() {
    MemoryFile file =
        createSwath().add("/time", "y=2", 711126, 711127).set("units", "days since 0001-01-01");
    assertTimes(
        file.set("calendar", "proleptic_gregorian"),
        "1948-01-01T00:00:00Z",
        "1948-01-02T00:00:00Z");
    assertRefused(() -> file.set("calendar", "360_day").read(), "/time", "360_day");
  }

  @Test
  void doesNotReplaceUnusableTimeVariableWithAttribute() {
    MemoryFile file = MemoryFile.createPoints(2).add("/time", "n=2");
    assertRefused(
        () -> file.set("units", "months since 2026-01-01").read(), "months since", "--time");
    assertRefused(() -> file.set("units", "s").read(), "/time", "--time");
    assertEquals(
        "2030-01-01T00:00:00Z",
        formatTimes(file.read("--time", "2030-01-01T01:00:00+01:00")).getFirst());
    assertRefused(() -> file.read("--time", "2030-02-30"), "2030-02-30", "ISO 8601");
  }

  @Test
  void addsGhrsstOffsetWithoutOverflow() {
    MemoryFile file =
        createSwath()
            .add("/time", "time=1", INT32, 1217832901)
            .set("units", "seconds since 1981-01-01 00:00:00")
            .add("/sst_dtime", "time=1 y=2 x=1", INT16, 35, -32768)
            .set("units", "second")
            .set("_FillValue", INT16, -32768);
    assertTimes(file, "2019-08-05T06:55:36Z", "missing");
    assertEquals("2019-08-05T06:55:01Z", formatTimes(file.read("--time", "time")).getLast());
    assertEquals("2019-08-05T06:55:36Z", formatTimes(file.read("--time", "sst_dtime")).getFirst());
  }

  @ParameterizedTest
  @CsvSource({"milliseconds", "milliseconds since 2010-01-02 00:00:00"})
  void addsTropomiOffset(String units) {
    MemoryFile file =
        createSwath().add("/time", "time=1", 86400).set("units", "seconds since 2010-01-01");
    assertTimes(
        file.add("/delta_time", "time=1 y=2", 5, 6)
            .set("units", units)
            .add("/scanline", "y=2")
            .add("/ground_pixel", "x=1"),
        "2010-01-02T00:00:00.005Z",
        "2010-01-02T00:00:00.006Z");
  }

  private static MemoryFile createTropomiRows(double seconds, double... offsetMillis) {
    String rows = "y=" + offsetMillis.length;
    return new MemoryFile()
        .add("/lat", rows + " x=1")
        .add("/lon", rows + " x=1")
        .add("/scanline", rows)
        .add("/ground_pixel", "x=1")
        .add("/time", "time=1", seconds)
        .set("units", "seconds since 2010-01-01")
        .add("/delta_time", "time=1 " + rows, offsetMillis)
        .set("units", "milliseconds");
  }

  @ParameterizedTest
  @CsvSource({
    "86400, 3600250, 2010-01-02T01:00:00.250Z",
    "90000.25, 3600250, 2010-01-02T01:00:00.250Z",
    "90000, 3600250, 2010-01-02T01:00:00Z",
    "86400, 90000000, 2010-01-03T01:00:00Z",
    "176400, 90000000, 2010-01-03T01:00:00Z"
  })
  void addsTropomiOffsetOnlyOnce(double seconds, double offsetMillis, String expected) {
    assertTimes(createTropomiRows(seconds, offsetMillis), expected);
  }

  private static MemoryFile createTropomiWithoutOffsets(double seconds) {
    return new MemoryFile()
        .add("/lat", "time=1 y=2 x=2")
        .add("/lon", "time=1 y=2 x=2")
        .add("/scanline", "y=2")
        .add("/ground_pixel", "x=2")
        .add("/time", "time=1", seconds)
        .set("units", "seconds since 2010-01-01")
        .add("/no2", "time=1 y=2 x=2");
  }

  /** K1345. */
  @Test
  void refusesTropomiMidnightWithoutOffsets() {
    MemoryFile file = createTropomiWithoutOffsets(86_400);
    assertRefused(file::read, "reference midnight", "--time /time");
    assertEquals("2010-01-02T00:00:00Z", formatTimes(file.read("--time", "/time")).getFirst());
    String start = "2010-01-02T10:38:29Z";
    assertEquals(start, formatTimes(file.read("--time", start)).getFirst());
    assertEquals(
        "2010-01-02T01:00:00Z", formatTimes(createTropomiWithoutOffsets(90_000).read()).getFirst());
  }

  @Test
  void readsTropomiTimePerRowThatIncludesOffset() {
    MemoryFile file =
        new MemoryFile()
            .add("/lat", "y=2 x=1")
            .add("/lon", "y=2 x=1")
            .add("/scanline", "y=2")
            .add("/ground_pixel", "x=1")
            .add("/time", "y=2", 90_000, 90_060)
            .set("units", "seconds since 2010-01-01")
            .add("/delta_time", "y=2", 3_600_000, 3_660_000)
            .set("units", "milliseconds");
    assertTimes(file, "2010-01-02T01:00:00Z", "2010-01-02T01:01:00Z");
  }

  @Test
  void refusesTropomiReferenceThatMayIncludeOffset() {
    for (MemoryFile file :
        List.of(
            createTropomiRows(90_000, 60_000), createTropomiRows(90_000, 3_600_000, 3_660_000))) {
      assertRefused(file::read, "--time reference:time,offset:delta_time");
      assertEquals("2010-01-02T01:00:00Z", formatTimes(file.read("--time", "/time")).getFirst());
    }
  }

  @ParameterizedTest
  @CsvSource({"/time=0", "/time=s", "/time="})
  void readsTimeWhoseNameHasEqualsSign(String path) {
    MemoryFile file = createSwath().add(path, "y=2", 1, 2).set("units", "s since 2020-01-01");
    assertTimes(file, "2020-01-01T00:00:01Z", "2020-01-01T00:00:02Z");
    file.add("/receive_time", "y=2", 7200, 7300).set("units", "s since 2020-01-01");
    assertRefused(file::read, path + "=");
    assertEquals("2020-01-01T00:00:01Z", formatTimes(file.read("--time", path + "=")).getFirst());
    assertEquals(
        "2021-01-01T00:00:01Z",
        formatTimes(file.read("--time", path + "=s since 2021-01-01")).getFirst());
  }

  @Test
  void printsCompositeTimeWhoseNamesHaveEqualsSigns() {
    MemoryFile file =
        createSwath()
            .add("/time=0", "", 3600)
            .set("units", "s since 2020-01-01")
            .add("/dtime=1", "y=2", 1, 2)
            .set("units", "s");
    String expression = "reference:/time=0=,offset:/dtime=1=";
    assertRefused(file::read, expression);
    assertEquals("2020-01-01T01:00:02Z", formatTimes(file.read("--time", expression)).getLast());
  }

  @Test
  void combinesCalendarFields() {
    MemoryFile oceanColour =
        new MemoryFile()
            .add("/navigation_data/latitude", "y=2 x=1")
            .add("/navigation_data/longitude", "y=2 x=1")
            .add("/scan_line_attributes/year", "y=2", 2024, 2024)
            .add("/scan_line_attributes/day", "y=2", 366, 400)
            .add("/scan_line_attributes/msec", "y=2", 1500, 0);
    assertTimes(oceanColour, "2024-12-31T00:00:01.500Z", "missing");
    MemoryFile gpm =
        createSwath()
            .add("/ScanTime/Year", "2", 2024, -9999)
            .add("/ScanTime/Month", "2", 2, -99)
            .add("/ScanTime/DayOfMonth", "2", 29, -99)
            .add("/ScanTime/Hour", "2", 1, -99)
            .add("/ScanTime/Minute", "2", 2, -99)
            .add("/ScanTime/Second", "2", 3, -99)
            .add("/ScanTime/MilliSecond", "2", 4, -9999);
    assertTimes(gpm, "2024-02-29T01:02:03.004Z", "missing");
  }

  @Test
  void readsHdfEosTimeAsTai93() {
    MemoryFile file =
        createSwath()
            .add("/HDFEOS/SWATHS/A/Geolocation Fields/Time", "y=2", 687789205.563, 0)
            .set("Units", "s");
    assertTimes(file, "2014-10-18T12:33:17.563Z", "1993-01-01T00:00:00Z");
  }

  @Test
  void recognizesTai93ByDescription() {
    MemoryFile file = createSwath().add("/scan", "y=2", 687789205.563, 0).set("units", "seconds");
    assertTimes(
        file.set("long_name", "TAI seconds since 1 January 1993"),
        "2014-10-18T12:33:17.563Z",
        "1993-01-01T00:00:00Z");
  }

  @Test
  void continuesSecondsOfDayPastMidnight() {
    MemoryFile file = addSwath(new MemoryFile().set("REV_START_TIME", "2015-090T23:31:44.000"));
    assertTimes(
        file.add("/row_time", "y=2", 86399, 1).set("units", "UTC seconds of day"),
        "2015-03-31T23:59:59Z",
        "2015-04-01T00:00:01Z");
  }

  @Test
  void fallsBackToAttributes() {
    MemoryFile file =
        addSwath(new MemoryFile().set("start_date", "2015-07-02").set("start_time", "08:42:00"));
    assertTimes(file, "2015-07-02T08:42:00Z", "2015-07-02T08:42:00Z");
    assertRefused(
        () -> addSwath(new MemoryFile().set("date_created", "2015-07-02")).read(),
        "no time",
        "--time");
  }

  @Test
  void listsAmbiguousCandidates() {
    MemoryFile file =
        createSwath()
            .add("/start", "y=2")
            .set("units", "s since 2026-01-01")
            .add("/end", "y=2")
            .set("units", "s since 2027-01-01");
    assertRefused(file::read, "ambiguous", "--time", "/start", "/end");
    assertEquals("2027-01-01T00:00:01Z", formatTimes(file.read("--time", "/end")).getLast());
  }
}

package io.kelvin.ingest.cf;

import static io.kelvin.ingest.Readings.assertRefused;
import static io.kelvin.ingest.Readings.decode;
import static io.kelvin.ingest.Readings.formatTimes;
import static io.kelvin.ingest.Readings.getVariableNames;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.core.KelvinException;
import io.kelvin.fakes.KnownBugs;
import io.kelvin.format.PackedType;
import io.kelvin.ingest.layout.Layout;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Files whose interpretations differ: the refusal, and the readings under each candidate. */
class AmbiguousFilesTest {
  private static final String HOURS = "hours since 2020-01-01";

  private static MemoryFile createSwath() {
    return new MemoryFile()
        .add("/lat", "line=2 pixel=2")
        .add("/lon", "line=2 pixel=2")
        .add("/tb", "line=2 pixel=2");
  }

  private static MemoryFile addTrack(MemoryFile file) {
    return file.add("/lat", "n=4").add("/lon", "n=4").add("/o3", "n=4");
  }

  private static MemoryFile createTrackWithStart(String start) {
    return addTrack(new MemoryFile().set("time_coverage_start", start));
  }

  private static MemoryFile addDate(MemoryFile file) {
    return file.add("/time", "", 0).set("units", "days since 2020-07-14");
  }

  /** Checks that the refusal offers {@code time}, and that this gives {@code expectedLastTime}. */
  private static void assertCandidate(
      MemoryFile file, String time, String expectedLastTime, String... flags) {
    assertRefused(() -> file.read(flags), "--time " + time + " --save-layout");
    assertEquals(expectedLastTime, formatTimes(file.read("--time", time)).getLast());
  }

  private static MemoryFile createSwathWithPixelTime() {
    return createSwath()
        .add("/time", "line=2", 1, 2)
        .set("units", HOURS)
        .add("/tb_time", "line=2 pixel=2", 1, 1.5, 2, 2.5)
        .set("units", HOURS);
  }

  /** K301. */
  @Test
  void refusesTimePerPixelBesideTimePerLine() {
    MemoryFile file = createSwathWithPixelTime();
    assertCandidate(file, "/time", "2020-01-01T02:00:00Z");
    assertCandidate(file, "/tb_time", "2020-01-01T02:30:00Z");
    assertRefused(
        file::read,
        "4 readings, from 2020-01-01T01:00:00Z to 2020-01-01T02:30:00Z, at latitudes 0.0 to 3.0; variables: tb");
    file.add("/ice", "line=2 pixel=2").set("coordinates", "lat lon time");
    assertCandidate(file, "/tb_time", "2020-01-01T02:30:00Z");
  }

  /** K307. */
  @Test
  void refusesToRepeatRecordAlongTrack() {
    MemoryFile file =
        new MemoryFile()
            .add("/lat", "", 11)
            .add("/lon", "", 21)
            .add("/sc_lat", "time=3")
            .add("/sc_lon", "time=3")
            .add("/time", "time=3")
            .set("units", HOURS)
            .add("/ssh", "", 1)
            .set("coordinates", "lat lon")
            .add("/gain", "time=3")
            .set("coordinates", "lat lon sc_lat sc_lon");
    assertRefused(
        () -> file.read("--lat", "lat"),
        "--variables /ssh --save-layout",
        "--variables /gain --save-layout");
    assertRefused(() -> file.read("--lat", "lat", "--variables", "ssh"), "found no time");
    assertArrayEquals(
        new double[] {1},
        decode(file.read("--lat", "lat", "--variables", "ssh", "--time", "2020-01-01"), "ssh"));
    assertArrayEquals(
        new double[] {11, 11, 11}, decode(file.read("--lat", "lat", "--variables", "gain"), "lat"));
  }

  /** K365. */
  @Test
  void refusesDeclaredTimePerPixelBesideScalarTime() {
    MemoryFile file =
        createSwath()
            .set("coordinates", "lat lon time")
            .add("/time", "", 0)
            .set("units", HOURS)
            .set("standard_name", "time")
            .add("/thaw", "line=2 pixel=2", 1, 2, 3, 4)
            .set("units", HOURS)
            .set("standard_name", "time");
    assertCandidate(file, "/time", "2020-01-01T00:00:00Z");
    assertCandidate(file, "/thaw", "2020-01-01T04:00:00Z");
  }

  /** K431. */
  @Test
  void refusesTwoUnlinkedPairs() {
    MemoryFile file =
        MemoryFile.createWithStartTime()
            .add("/latitude", "n=2", 50, 51)
            .add("/longitude", "n=2")
            .add("/nav_lat", "n=2", 40, 41)
            .add("/nav_lon", "n=2")
            .add("/bt", "n=2");
    assertRefused(file::read, "--lat /latitude --lon /longitude", "--lat /nav_lat --lon /nav_lon");
    assertArrayEquals(new double[] {40, 41}, decode(file.read("--lat", "nav_lat"), "lat"));
    file.set("coordinates", "latitude longitude");
    assertArrayEquals(new double[] {50, 51}, decode(file.read(), "lat"));
  }

  /** K456. */
  @Test
  void refusesTimeOfDayOfSwathBesideMidnight() {
    MemoryFile file =
        addDate(createSwath())
            .add("/hour_utc", "line=2 pixel=2", 10, Double.NaN, 10, 10.5)
            .set("units", "hours");
    assertCandidate(file, "/time", "2020-07-14T00:00:00Z");
    assertCandidate(file, "date:/time,time_of_day:/hour_utc,rollover:none", "2020-07-14T10:30:00Z");
    assertEquals("2020-07-14T10:30:00Z", formatTimes(file.read("--time", "hour_utc")).getLast());
  }

  /** K458. */
  @Test
  void refusesDecreasingTimeOfDayWithoutRollover() {
    MemoryFile file =
        addDate(addTrack(new MemoryFile()))
            .add("/hour_utc", "n=4", 22, 23, 1, 2)
            .set("units", "hours");
    String time = "date:/time,time_of_day:/hour_utc";
    assertCandidate(file, time + ",rollover:on_decrease", "2020-07-15T02:00:00Z");
    assertCandidate(file, time + ",rollover:none", "2020-07-14T02:00:00Z", "--time", "hour_utc");
    assertCandidate(file, time + ",rollover:none", "2020-07-14T02:00:00Z", "--time", time);
  }

  /** K459. */
  @Test
  void rollsOverEachOfConcatenatedTracks() {
    MemoryFile file =
        createTrackWithStart("2020-07-14T23:45:00Z")
            .add("/date", "n=4", 20200714, 20200714, 20200715, 20200715)
            .add("/hour_utc", "n=4", 23.75, 0.25, 23.75, 0.25)
            .set("units", "hours");
    String time = "date:/date,time_of_day:/hour_utc,rollover:on_decrease";
    assertCandidate(file, time, "2020-07-16T00:15:00Z", "--time", "hour_utc");
    assertEquals("2020-07-15T23:45:00Z", formatTimes(file.read("--time", time)).get(2));
  }

  @Test
  void rollsOverEachRowOfImage() {
    MemoryFile file =
        addDate(createSwath())
            .add("/hour_utc", "line=2 pixel=2", 23, 1, 23.5, 1.5)
            .set("units", "hours");
    assertEquals(
        List.of(
            "2020-07-14T23:00:00Z",
            "2020-07-15T01:00:00Z",
            "2020-07-14T23:30:00Z",
            "2020-07-15T01:30:00Z"),
        formatTimes(file.read("--time", "date:time,time_of_day:hour_utc,rollover:on_decrease")));
  }

  /** K502. Without its axis, the row equals a track. */
  @Test
  void readsRowOfProjectedGridAtItsStep() {
    MemoryFile file =
        addDate(new MemoryFile())
            .add("/lat", "x=4")
            .add("/lon", "x=4")
            .add("/tb", "x=4")
            .set("coordinates", "lat lon time")
            .add("/hour_utc", "x=4", 3, Double.NaN, 4, 15)
            .set("units", "hours");
    assertCandidate(file, "/time", "2020-07-14T00:00:00Z");
    file.add("/x", "x=4").set("standard_name", "projection_x_coordinate");
    assertEquals("2020-07-14T00:00:00Z", formatTimes(file.read()).getLast());
  }

  /** K504. */
  @Test
  void exemptsDateOfInstallation() {
    MemoryFile file =
        addDate(addTrack(new MemoryFile()))
            .add("/date", "n=4", 19900101, 19910101, 19920101, 19930101);
    assertCandidate(file, "date:/date", "1993-01-01T00:00:00Z");
    file.set("long_name", "date of installation");
    assertEquals("2020-07-14T00:00:00Z", formatTimes(file.read()).getLast());
  }

  /** K505. */
  @Test
  void refusesDayWithoutRole() {
    MemoryFile file =
        createTrackWithStart("2020-01-01T00:00:00Z")
            .add("/year", "n=4", 2020, 2020, 2020, 2020)
            .add("/day", "n=4", 1, 31, 1, 8);
    assertCandidate(file, "year:/year,day_of_year:/day", "2020-01-08T00:00:00Z");
    assertRefused(() -> file.read("--time", "year"), "within the year or a month");
  }

  /** K529. */
  @Test
  void refusesSecondsOfDayBeforeStart() {
    MemoryFile file =
        createTrackWithStart("2020-07-14T12:00:00Z")
            .add("/date", "", 20200714)
            .add("/time_of_day", "n=4", 43_200, 82_800, 3_600, 39_600)
            .set("units", "seconds of day");
    String time = "date:/date,time_of_day:/time_of_day,rollover:";
    assertCandidate(file, time + "on_decrease", "2020-07-15T11:00:00Z");
    assertCandidate(file, time + "none", "2020-07-14T11:00:00Z", "--time", "time_of_day");
    assertEquals(
        "2020-07-15T11:00:00Z", formatTimes(file.read("--time", time + "after_start")).getLast());
  }

  @Test
  void refusesScalarTextBesideMidnight() {
    MemoryFile file = addDate(createSwath()).addText("/acquired", "", "2020-07-14T15:26:00Z");
    assertCandidate(file, "/acquired", "2020-07-14T15:26:00Z");
  }

  private static MemoryFile createFieldsWithText(String first, String second) {
    return new MemoryFile()
        .add("/lat", "n=2")
        .add("/lon", "n=2")
        .add("/year", "n=2", 2026, 2026)
        .add("/month", "n=2", 3, 3)
        .add("/day", "n=2", 4, 4)
        .add("/hour", "n=2", 15, 15)
        .add("/minute", "n=2", 25, 26)
        .addText("/obs_time", "n=2", first, second);
  }

  @Test
  void refusesUnreadableTextBesideCalendarFields() {
    MemoryFile file = createFieldsWithText("04 Mar 2026 15:25:17", "04 Mar 2026 15:26:47");
    assertRefused(file::read, "/obs_time starts with '04 Mar 2026 15:25:17'");
    MemoryFile readable = createFieldsWithText("2026-03-04T15:25:17Z", "2026-03-04T15:26:47Z");
    assertEquals("2026-03-04T15:26:47Z", formatTimes(readable.read()).getLast());
  }

  @Test
  void refusesProfileOffsetThatMayHaveBeenAdded() {
    MemoryFile file =
        addTrack(new MemoryFile())
            .add("/time", "n=4")
            .set("units", HOURS)
            .add("/sst_dtime", "n=4")
            .set("units", "hours");
    assertCandidate(file, "/time", "2020-01-01T03:00:00Z");
    assertCandidate(file, "reference:time,offset:sst_dtime", "2020-01-01T06:00:00Z");
  }

  @Test
  void appliesSavedLayoutUntilFileHasNewAlternative() {
    MemoryFile file = createSwathWithPixelTime();
    List<Layout> saved = List.of(file.createLayoutToSave(List.of(), "--time", "tb_time"));
    assertEquals(List.of("/time"), saved.getFirst().overrides());
    assertEquals("2020-01-01T02:30:00Z", formatTimes(file.read(saved)).getLast());
    assertEquals("2020-01-01T02:00:00Z", formatTimes(file.read(saved, "--time", "time")).getLast());
    file.add("/scan_time", "line=2", 5, 6).set("units", HOURS);
    assertRefused(() -> file.read(saved), "--time /scan_time");
    List<Layout> extended =
        List.of(saved.getFirst(), file.createLayoutToSave(saved, "--time", "scan_time"));
    assertEquals("2020-01-01T06:00:00Z", formatTimes(file.read(extended)).getLast());
    assertEquals(
        "2020-01-01T02:30:00Z", formatTimes(createSwathWithPixelTime().read(extended)).getLast());
    assertEquals(List.of("tb"), getVariableNames(addDate(createSwath()).read(extended)));
  }

  @Test
  void refusesNewPairBesideSavedOne() {
    MemoryFile file =
        MemoryFile.createPoints(2)
            .add("/nav_lat", "n=2", 40, 41)
            .add("/nav_lon", "n=2")
            .add("/bt", "n=2");
    List<Layout> saved = List.of(file.createLayoutToSave(List.of(), "--lat", "nav_lat"));
    assertArrayEquals(new double[] {40, 41}, decode(file.read(saved), "lat"));
    file.add("/gps_lat", "n=2", 7, 8).add("/gps_lon", "n=2");
    assertRefused(() -> file.read(saved), "--lat /gps_lat");
  }

  @Test
  void refusesListedTimePerLevelBesideScalarTime() {
    MemoryFile file =
        addDate(new MemoryFile())
            .add("/lat", "lat=2")
            .add("/lon", "lon=2")
            .add("/acquired", "level=2", 1, 2)
            .set("units", HOURS)
            .add("/t", "level=2 lat=2 lon=2")
            .set("coordinates", "time acquired");
    assertCandidate(file, "/time", "2020-07-14T00:00:00Z");
    assertCandidate(file, "/acquired", "2020-01-01T02:00:00Z");
  }

  @Test
  void readsOnlyDeclaredTimeDespiteExemptingWord() {
    for (String name : List.of("local_time", "processing_time")) {
      MemoryFile file =
          MemoryFile.createWithStartTime()
              .add("/lat", "lat=2")
              .add("/lon", "lon=2")
              .add("/" + name, name + "=2")
              .set("units", HOURS)
              .add("/v", name + "=2 lat=2 lon=2");
      assertEquals("2020-01-01T01:00:00Z", formatTimes(file.read()).getLast());
    }
    MemoryFile step =
        MemoryFile.createPoints(2)
            .add("/local_time", "", 30)
            .set("units", HOURS)
            .add("/v", "n=2")
            .set("coordinates", "local_time");
    assertEquals("2020-01-02T06:00:00Z", formatTimes(step.read()).getLast());
  }

  @Test
  void refusesProfileOffsetBesideTimePerLine() {
    MemoryFile file =
        createSwath()
            .add("/time", "line=2")
            .set("units", HOURS)
            .add("/sst_dtime", "line=2 pixel=2")
            .set("units", "hours");
    assertCandidate(file, "/time", "2020-01-01T01:00:00Z");
  }

  @Test
  void refusesOffsetWithUnofficialStandardName() {
    MemoryFile file =
        addDate(createSwath())
            .add("/dt", "line=2 pixel=2")
            .set("units", "second")
            .set("standard_name", "dtime");
    assertRefused(file::read, "/dt");
  }

  @Test
  void readsSeriesOfStationsThatListTheirStart() {
    MemoryFile file =
        new MemoryFile()
            .add("/lat", "station=2")
            .add("/lon", "station=2")
            .add("/time", "time=3")
            .set("units", HOURS)
            .add("/start_date", "station=2", -9, -8)
            .set("units", HOURS)
            .add("/v", "station=2 time=3")
            .set("coordinates", "lat lon start_date");
    assertEquals("2020-01-01T02:00:00Z", formatTimes(file.read()).getLast());
  }

  @Test
  void readsOneStepOfStationsBesideASecondTime() {
    MemoryFile file =
        new MemoryFile()
            .add("/lat", "station=2")
            .add("/lon", "station=2")
            .add("/v", "station=2")
            .add("/time", "", 5)
            .set("units", HOURS)
            .add("/time2", "station=2", 1, 2);
    assertEquals("2020-01-01T05:00:00Z", formatTimes(file.read("--time", "/time")).getLast());
    boolean isRefused = false;
    try {
      file.read();
    } catch (KelvinException failure) {
      isRefused = String.valueOf(failure.getMessage()).contains("--time");
    }
    KnownBugs.expectFailure("K1202", isRefused, "one step of stations is refused as ambiguous");
  }

  private static MemoryFile createValues(PackedType type) {
    return MemoryFile.createPoints(1).add("/v", "n=1", type, 100);
  }

  @Test
  void savedScaleDoesNotReplaceOtherPacking() {
    for (String scale : List.of("v=0.5", "0.5")) {
      List<Layout> saved =
          List.of(createValues(PackedType.INT16).createLayoutToSave(List.of(), "--scale", scale));
      assertArrayEquals(new double[] {50}, decode(createValues(PackedType.INT16).read(saved), "v"));
      // Masking with xarray converts packed integers to floating point without unpacking them.
      MemoryFile floats = createValues(PackedType.FLOAT64);
      assertRefused(() -> floats.read(saved), "saved layout has --scale", "--save-layout");
      assertArrayEquals(new double[] {100}, decode(floats.read(saved, "--scale", "v=1"), "v"));
      MemoryFile packed = createValues(PackedType.INT16).set("scale_factor", PackedType.FLOAT64, 2);
      assertArrayEquals(new double[] {200}, decode(packed.read(saved), "v"));
    }
  }

  private static MemoryFile createTime(String units) {
    return createSwath().add("/time", "", 1).set("units", units);
  }

  @Test
  void savedUnitsDoNotReplaceOtherUnits() {
    List<Layout> saved =
        List.of(
            createTime("days")
                .createLayoutToSave(List.of(), "--time", "time=days since 2020-01-01"));
    assertEquals("2020-01-02T00:00:00Z", formatTimes(createTime("days").read(saved)).getLast());
    assertEquals(
        "2021-06-02T00:00:00Z",
        formatTimes(createTime("days since 2021-06-01").read(saved)).getLast());
    assertRefused(() -> createTime("hours").read(saved), "'hours'");
  }

  @Test
  void savedPairDoesNotReplaceNewLink() {
    MemoryFile file =
        MemoryFile.createPoints(2)
            .add("/nav_lat", "n=2", 40, 41)
            .add("/nav_lon", "n=2")
            .add("/bt", "n=2");
    List<Layout> saved = List.of(file.createLayoutToSave(List.of(), "--lat", "nav_lat"));
    assertArrayEquals(
        new double[] {0, 1}, decode(file.set("coordinates", "lat lon").read(saved), "lat"));
  }

  @Test
  void savedStartDoesNotApplyWithoutStart() {
    List<Layout> saved =
        List.of(MemoryFile.createPoints(2).createLayoutToSave(List.of(), "--time", "@start"));
    assertEquals("2020-01-01T01:00:00Z", formatTimes(createTime(HOURS).read(saved)).getLast());
  }

  @Test
  void refusesFileThatSavedPackingFitsOnlyInPart() {
    MemoryFile single = createValues(PackedType.INT16);
    MemoryFile both = createValues(PackedType.INT16).add("/u", "n=1");
    List<Layout> scale = List.of(single.createLayoutToSave(List.of(), "--scale", "0.5"));
    assertRefused(() -> both.read(scale), "saved layout has --scale 0.5");
    assertRefused(() -> both.read(scale, "--scale", "v=0.5"), "saved layout has --scale 0.5");
    assertArrayEquals(
        new double[] {50}, decode(both.read(scale, "--scale", "v=0.5", "--scale", "u=1"), "v"));
    List<Layout> fills =
        List.of(both.createLayoutToSave(List.of(), "--fill", "v=100", "--fill", "u=1"));
    assertRefused(() -> single.read(fills), "saved layout has --fill v=100.0");
    MemoryFile floats = createValues(PackedType.FLOAT32).add("/u", "n=1");
    assertArrayEquals(new double[] {Double.NaN}, decode(floats.read(fills), "v"));
  }

  @Test
  void refusesOffsetFromUndatedStart() {
    MemoryFile file =
        createTime(HOURS).add("/dt", "line=2").set("units", "seconds since start of granule");
    assertCandidate(file, "reference:/time,offset:/dt", "2020-01-01T01:00:01Z");
  }

  @Test
  void refusesVariableNamedTimeBesideTimeOfProfile() {
    MemoryFile file =
        addTrack(new MemoryFile())
            .add("/obs_time_tai93", "n=4")
            .set("units", "seconds since 1993-01-01")
            .add("/time", "n=4")
            .set("units", HOURS);
    assertCandidate(file, "/time", "2020-01-01T03:00:00Z");
  }

  @Test
  void readsGridWithoutSteps() {
    MemoryFile file =
        MemoryFile.createWithStartTime()
            .add("/lat", "lat=2")
            .add("/lon", "lon=3")
            .add("/time", "time=0")
            .set("units", HOURS)
            .add("/rain", "time=0 lat=2 lon=3");
    assertEquals(0, file.describe().readingCount());
  }
}

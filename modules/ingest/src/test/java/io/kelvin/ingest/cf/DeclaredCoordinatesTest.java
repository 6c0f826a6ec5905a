package io.kelvin.ingest.cf;

import static io.kelvin.format.PackedType.FLOAT32;
import static io.kelvin.format.PackedType.INT32;
import static io.kelvin.ingest.Readings.assertRefused;
import static io.kelvin.ingest.Readings.decode;
import static io.kelvin.ingest.Readings.formatTimes;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.format.TileData;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Times and positions are those that a file declares, or the file is refused. */
class DeclaredCoordinatesTest {
  private static MemoryFile createPoints(String units, double... values) {
    return MemoryFile.createWithStartTime()
        .add("/lat", "n=2", FLOAT32, values)
        .set("units", units)
        .add("/lon", "n=2", FLOAT32, values)
        .set("units", units);
  }

  private static MemoryFile addGrid(MemoryFile file) {
    return file.add("/lat", "lat=2").add("/lon", "lon=2").add("/sst", "lat=2 lon=2");
  }

  private static MemoryFile addTime(MemoryFile file) {
    return addGrid(file).add("/time", "", 10).set("units", "days since 2020-01-01");
  }

  private static MemoryFile createNominalAxes() {
    return MemoryFile.createWithStartTime()
        .add("/yh", "yh=2", 72, 84)
        .set("units", "degrees_north")
        .add("/xh", "xh=2", -90, -10)
        .set("units", "degrees_east")
        .add("/tos", "yh=2 xh=2");
  }

  private static MemoryFile addTruePositions(MemoryFile file, double... lats) {
    return file.add("/geolat", "yh=2 xh=2", lats)
        .set("units", "degrees_north")
        .add("/geolon", "yh=2 xh=2", -95, -12, -98, -14)
        .set("units", "degrees_east");
  }

  private static String readTime(MemoryFile file, String... flags) {
    return formatTimes(file.read(flags)).getFirst();
  }

  @Test
  void convertsRadians() {
    TileData tile = createPoints("radian", -Math.PI / 2, Math.PI / 4).read();
    assertEquals(-90, decode(tile, "lat")[0]);
    assertArrayEquals(new double[] {-90, 45}, decode(tile, "lon"), 1e-5);
    assertRefused(createPoints("radians_north", 1, 45)::read, "beyond a pole");
  }

  @Test
  void refusesOtherAnglesWithoutScale() {
    for (String units :
        List.of(
            "0.01 degree_north",
            "microdegrees",
            "micro degrees",
            "arcmin",
            "degrees*100",
            "1e-6 deg",
            "degrees x 100",
            "degree E-5",
            "hundredths of a degree",
            "degrees/100",
            "mrad",
            "grad",
            "feet")) {
      MemoryFile file = createPoints(units, 50, 100);
      assertRefused(file::read, units, "--scale /lat=");
      assertArrayEquals(
          new double[] {0.5, 1},
          decode(file.read("--scale", "lat=0.01", "--scale", "lon=0.01"), "lat"));
    }
    for (String units :
        List.of(
            "",
            "1",
            "n/a",
            "Degrees",
            "degrees North",
            "degrees_E",
            "decimal_degrees",
            "°N",
            "deg (-90 to 90)",
            "degrees (WGS84)",
            "degrees, +/-180",
            "degrees (+N/-S)",
            "degrees (0/360)")) {
      assertArrayEquals(
          new double[] {1, 2}, decode(createPoints(units, 1, 2).read(), "lat"), units);
    }
  }

  @Test
  void refusesAxesBesideOtherDeclaredPositions() {
    MemoryFile file = addTruePositions(createNominalAxes(), 66, 72, 67, 84);
    assertRefused(file::read, "--lat /geolat", "--lat /yh");
    assertArrayEquals(new double[] {66, 72, 67, 84}, decode(file.read("--lat", "/geolat"), "lat"));
    assertEquals(
        "/yh", addTruePositions(createNominalAxes(), 71, 72, 83, 85).describe().latitude());
  }

  @Test
  void refusesAxesBesideAbsentListedPositions() {
    MemoryFile file = createNominalAxes().set("coordinates", "geolon geolat");
    assertRefused(file::read, "geolat and geolon", "--lat /yh");
    assertEquals("/yh", file.describe("--lat", "/yh").latitude());
    assertEquals(
        "/lat",
        addGrid(MemoryFile.createWithStartTime())
            .set("coordinates", "longitude latitude")
            .describe()
            .latitude());
  }

  @Test
  void refusesModelCalendarUnderAnyAttribute() {
    assertRefused(addTime(new MemoryFile()).set("calendar_type", "NOLEAP")::read, "noleap");
    assertRefused(addTime(new MemoryFile()).set("Calendar", "360_day")::read, "360_day");
    assertRefused(addTime(new MemoryFile().set("calendar", "noleap"))::read, "noleap");
    assertRefused(
        addTime(new MemoryFile()).set("month_lengths", INT32, 30, 30)::read, "month_lengths");
    assertRefused(addTime(new MemoryFile()).set("calendar_type", "JULIAN")::read, "--calendar");
    assertEquals(
        "2020-01-11T00:00:00Z",
        readTime(addTime(new MemoryFile()).set("calendar_type", "GREGORIAN")));
  }

  @Test
  void refusesZoneOutsideUnits() {
    MemoryFile file = addTime(new MemoryFile()).set("time_zone", "UTC+10");
    assertRefused(file::read, "time_zone 'UTC+10'");
    assertEquals(
        "2020-01-10T14:00:00Z",
        readTime(file, "--time", "time=days since 2020-01-01 00:00:00 +10:00"));
    assertEquals(
        "2020-01-10T14:00:00Z",
        readTime(file.set("units", "days since 2020-01-01 00:00:00 +10:00")));
    for (String zone :
        List.of(
            "UTC",
            "GMT+0",
            "+00:00",
            "Etc/UTC",
            "UTC/GMT",
            "UTC (Coordinated Universal Time)",
            "0")) {
      assertEquals(
          "2020-01-11T00:00:00Z", readTime(addTime(new MemoryFile()).set("time_zone", zone)));
    }
  }

  @Test
  void appliesZoneOfTextsAndChecksThatOfStart() {
    MemoryFile texts =
        new MemoryFile()
            .add("/lat", "n=2")
            .add("/lon", "n=2")
            .addText("/time", "n=2", "2020-01-01 10:00:00", "2020-01-01T10:00:00Z")
            .set("time_zone", "UTC+10");
    assertEquals(
        List.of("2020-01-01T00:00:00Z", "2020-01-01T10:00:00Z"), formatTimes(texts.read()));
    assertRefused(
        addGrid(new MemoryFile().set("start_time", "2020-01-01 10:00").set("time_zone", "AEST"))
            ::read,
        "AEST",
        "--time @start");
    assertEquals(
        "2020-01-01T10:00:00Z",
        readTime(
            addGrid(
                new MemoryFile().set("start_time", "2020-01-01T10:00Z").set("time_zone", "AEST"))));
  }

  @Test
  void readsCompositeInItsPeriod() {
    MemoryFile file =
        addGrid(
            new MemoryFile()
                .set("time_coverage_start", "2007-12-31T18:00:00Z")
                .set("time_coverage_end", "2008-01-01T18:00:00Z"));
    assertRefused(file::read, "time_coverage_end", "--time @nominal_start", "--time @start");
    assertEquals("2008-01-01T00:00:00Z", readTime(file, "--time", "@nominal_start"));
    assertEquals("2007-12-31T18:00:00Z", readTime(file, "--time", "@start"));
    record Case(String start, String end, String expected) {}
    for (Case one :
        List.of(
            new Case("2007-12-31T18:00:00Z", "2008-01-31T19:00:00Z", "2008-01-01T00:00:00Z"),
            new Case("2008-01-01T00:15:00Z", "2008-02-01T02:00:00Z", "2008-01-01T00:15:00Z"),
            new Case("2007-12-31T23:30:00Z", "2008-01-01T01:10:00Z", "2007-12-31T23:30:00Z"))) {
      MemoryFile composite =
          new MemoryFile()
              .set("time_coverage_start", one.start)
              .set("time_coverage_end", one.end)
              .set("temporal_range", "month");
      assertEquals(one.expected, readTime(addGrid(composite)));
    }
  }

  private static MemoryFile createForecastStep(double startHour) {
    return addGrid(new MemoryFile())
        .add("/time_bnds", "bnds=2", startHour, 72)
        .add("/time", "", 72)
        .set("units", "hours since 2020-01-01")
        .set("bounds", "time_bnds");
  }

  private static MemoryFile addReference(MemoryFile file) {
    return file.add("/run", "", 0)
        .set("units", "hours since 2020-01-01")
        .set("standard_name", "forecast_reference_time");
  }

  @Test
  void refusesSingleIntervalFromReferenceTime() {
    MemoryFile file = addReference(createForecastStep(0));
    assertRefused(file::read, "--time reference:/run,offset:/time", "--time /time");
    assertEquals("2020-01-04T00:00:00Z", readTime(file, "--time", "reference:/run,offset:/time"));
    assertEquals("2020-01-02T12:00:00Z", readTime(file, "--time", "/time"));
    assertEquals("2020-01-03T12:00:00Z", readTime(addReference(createForecastStep(48))));

    MemoryFile withPeriod =
        createForecastStep(0)
            .add("/step", "", 72)
            .set("units", "hours")
            .set("standard_name", "forecast_period");
    assertRefused(withPeriod::read, "--time reference:/time,offset:/time");
    assertEquals(
        "2020-01-04T00:00:00Z", readTime(withPeriod, "--time", "reference:/time,offset:/time"));
  }
}

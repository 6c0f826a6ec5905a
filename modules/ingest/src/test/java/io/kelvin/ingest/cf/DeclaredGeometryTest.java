package io.kelvin.ingest.cf;

import static io.kelvin.ingest.Readings.assertRefused;
import static io.kelvin.ingest.Readings.decode;
import static io.kelvin.ingest.Readings.formatTimes;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.format.PackedType;
import io.kelvin.format.TileData;
import io.kelvin.ingest.layout.Layout;
import io.kelvin.ingest.source.RepeatedMeridians;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Time bounds, repeated meridians and geographic datums. */
class DeclaredGeometryTest {
  private final List<String> warnings = new ArrayList<>();

  private static double[] parseNumbers(String text) {
    return Arrays.stream(text.split(" ")).mapToDouble(Double::parseDouble).toArray();
  }

  private static MemoryFile createSeries(PackedType type, double... days) {
    return new MemoryFile()
        .add("/lat", "", 10)
        .add("/lon", "", 20)
        .add("/rain", "time=" + days.length)
        .add("/time", "time=" + days.length, type, days)
        .set("units", "days since 2026-01-01")
        .set("bounds", "edges");
  }

  @ParameterizedTest
  @CsvSource({
    "31 59, time=2 vertex=2, 0 31 31 59, 01-16T12:00 02-15T00:00",
    "31 59, time=2 vertex=2, 31 0 59 31, 01-16T12:00 02-15T00:00",
    "31 59, vertex=2 time=2, 0 31 31 59, 01-16T12:00 02-15T00:00",
    "10 30, vertex=2 time=2, 0 20 10 30, 01-06T00:00 01-26T00:00",
    "0 31, time=2 vertex=2, 0 31 31 59, 01-01T00:00 02-01T00:00",
    "10 59, time=2 vertex=2, 0 31 31 59, 01-11T00:00 02-15T00:00",
    "31 59, time=2 vertex=2, 31 31 NaN 59, 02-01T00:00 03-01T00:00",
    "31 59, time=2 vertex=2 y=2, NaN 0 NaN 31 NaN 31 NaN 59, 01-16T12:00 02-15T00:00",
    "31 59, member=2 time=2 vertex=2, 0 31 31 59 0 31 31 59, 01-16T12:00 02-15T00:00",
    "1 2, time=2 vertex=2, 0 1 0 2, 01-02T00:00 01-03T00:00",
    "59, step=2 vertex=2, 0 31 31 59, 03-01T00:00",
    "31, vertex=2, 0 31, 01-16T12:00"
  })
  void centersTimeAtUpperBound(String days, String dimensions, String bounds, String expected) {
    MemoryFile file =
        createSeries(PackedType.FLOAT64, parseNumbers(days))
            .add("/edges", dimensions, parseNumbers(bounds));
    assertEquals(
        Arrays.stream(expected.split(" ")).map("2026-%s:00Z"::formatted).toList(),
        formatTimes(file.read()));
  }

  @Test
  void convertsBoundsWithOwnUnitsAndType() {
    MemoryFile file =
        createSeries(PackedType.FLOAT32, 1 / 24.0, 2 / 24.0)
            .add("/edges", "time=2 vertex=2", PackedType.INT32, 24, 25, 25, 26)
            .set("units", "hours since 2025-12-31");
    assertEquals(List.of("2026-01-01T00:30:00Z", "2026-01-01T01:30:00Z"), formatTimes(file.read()));
  }

  @Test
  void keepsStepOfClimatologyThatCdoWrote() {
    MemoryFile file =
        new MemoryFile()
            .set("history", "cdo selmon,1 -ymonmean in.nc out.nc")
            .add("/lat", "", 10)
            .add("/lon", "", 20)
            .add("/edges", "time=1 vertex=2", -3288, 0)
            .add("/time", "time=1", 0)
            .set("units", "days since 2009-01-01")
            .set("bounds", "edges");
    assertEquals(List.of("2009-01-01T00:00:00Z"), formatTimes(file.read()));
  }

  @Test
  void keepsTimeWhoseBoundsVariableIsAbsent() {
    assertEquals(
        List.of("2026-02-01T00:00:00Z"), formatTimes(createSeries(PackedType.INT32, 31).read()));
  }

  @ParameterizedTest
  @CsvSource({"0000-01-01, standard", "1582-10-10, gregorian", "0000-01-01, julian"})
  void refusesEpochThatCalendarLacks(String epoch, String calendar) {
    MemoryFile file =
        createSeries(PackedType.FLOAT64, 737_791)
            .set("units", "days since " + epoch)
            .set("calendar", calendar);
    assertRefused(file::read, epoch, "proleptic_gregorian");
  }

  private static MemoryFile createJulianFile(String name, String text) {
    return new MemoryFile()
        .set(name, text)
        .add("/lat", "", 10)
        .add("/lon", "", 20)
        .add("/time", "time=1", 10)
        .set("units", "days since 2000-01-01")
        .set("calendar", "julian");
  }

  @ParameterizedTest
  @CsvSource({"title, GPM IMERG Final, 2000-01-11", "source, FV3GFS, 2000-01-11"})
  void profileSettlesJulianCalendar(String name, String text, String expected) {
    assertEquals(
        List.of(expected + "T00:00:00Z"), formatTimes(createJulianFile(name, text).read()));
  }

  @Test
  void readsSubsetOfImergByItsLongNameOrRefusesIt() {
    MemoryFile file = createJulianFile("title", "subset").set("units", "seconds since 1980-01-06");
    assertRefused(file::read, "--calendar standard");
    file.set("LongName", "Representative time of data in seconds since 1980-01-06 00:00:00 UTC.");
    assertEquals(List.of("1980-01-06T00:00:10Z"), formatTimes(file.read()));
  }

  @Test
  void julianCalendarNeedsLayoutThatLeavesOtherCalendarsAlone() {
    MemoryFile file = createJulianFile("title", "model");
    assertRefused(
        file::read,
        "--calendar standard --save-layout",
        "+13 days",
        "--calendar julian --save-layout");
    List<Layout> julian = List.of(Layout.EMPTY.withFormat(Layout.NETCDF).withCalendar("julian"));
    List<Layout> standard = List.of(julian.getFirst().withCalendar("standard"));
    assertEquals(List.of("2000-01-24T00:00:00Z"), formatTimes(file.read(julian)));
    assertEquals(List.of("2000-01-11T00:00:00Z"), formatTimes(file.read(standard)));
    file.set("calendar", "gregorian");
    assertEquals(List.of("2000-01-11T00:00:00Z"), formatTimes(file.read(julian)));
    file.set("calendar", "360_day");
    assertRefused(() -> file.read(standard), "360_day");
  }

  @Test
  void refusesScalingThatGdalCopiedToGlobalAttribute() {
    MemoryFile file =
        MemoryFile.createWithStartTime()
            .set("GDAL_scale_factor", PackedType.FLOAT32, 0.02)
            .add("/lat", "lat=2")
            .add("/lon", "lon=2")
            .add("/sst", "lat=2 lon=2", PackedType.INT16, 50, 100, 150, 200);
    assertRefused(file::read, "values from 1.0 to 4.0", "--copied-scaling apply");
    Layout saved = Layout.EMPTY.withFormat(Layout.NETCDF).withCopiedScaling("apply");
    assertArrayEquals(new double[] {1, 2, 3, 4}, decode(file.read(List.of(saved)), "sst"));
  }

  @Test
  void refusesStartBesideOtherEndOnlyInOutputOfGdal() {
    Function<String, MemoryFile> fileFactory =
        name ->
            MemoryFile.createWithStartTime()
                .set("time_coverage_end", "2026-01-03")
                .set(name, "GDAL 3.12.2")
                .add("/lat", "", 1)
                .add("/lon", "", 2);
    List<String> expected = List.of("2026-01-01T00:00:00Z");
    assertEquals(expected, formatTimes(fileFactory.apply("history").read()));
    MemoryFile converted = fileFactory.apply("GDAL");
    assertRefused(converted::read, "--time @start --save-layout");
    Layout saved = converted.createLayoutToSave(List.of(), "--time", "@start");
    assertEquals(expected, formatTimes(converted.read(List.of(saved))));
  }

  /** Returns the sum of the values of the readings that have a longitude. */
  private double sumValues(MemoryFile file) {
    TileData tile = RepeatedMeridians.removeColumns(file.read(), warnings::add);
    double[] lons = decode(tile, "lon");
    double[] values = decode(tile, "flux");
    double sum = 0;
    for (int index = 0; index < values.length; index++) {
      sum += Double.isNaN(lons[index] + values[index]) ? 0 : values[index];
    }
    return sum;
  }

  @ParameterizedTest
  @CsvSource({
    "-180 -90 0 90 180, 1 2 4 8 1, 15, 0",
    "0 90 180 270 360, 1 2 4 8 1, 15, 0",
    "180 90 0 -90 -180, 1 2 4 8 1, 15, 0",
    "20 110 200 290 380, 1 2 4 8 1, 15, 0",
    "0 90 180 270 359.9999, 1 2 4 8 1, 15, 0",
    "-45 45 135 225 315 405, 1 2 4 8 1 2, 15, 0",
    "0 90 180 180 270, 1 2 4 4 8, 15, 0",
    "-180 -180 -90 0 90, 1 1 2 4 8, 15, 0",
    "0 90 180 270 360, 1 2 4 8 NaN, 15, 0",
    "0 90 180 270 360, 1 2 4 8 16, 31, 1",
    "0 90 180 270 359, 1 2 4 8 1, 16, 0",
    "0 10 10 20 30, 1 2 2 4 8, 17, 0"
  })
  void countsRepeatedMeridianOnce(
      String lons, String rowText, double expectedRowSum, int expectedWarningCount) {
    double[] row = parseNumbers(rowText);
    MemoryFile file =
        MemoryFile.createWithStartTime()
            .add("/lat", "lat=2", -15, 15)
            .add("/lon", "lon=" + row.length, parseNumbers(lons))
            .add(
                "/flux",
                "lat=2 lon=" + row.length,
                Stream.of(row, row).flatMapToDouble(Arrays::stream).toArray());
    assertEquals(2 * expectedRowSum, sumValues(file));
    assertEquals(expectedWarningCount, warnings.size());
  }

  @ParameterizedTest
  @CsvSource({
    "y=2 x=4, 0 0 0 0 9 9 9 9, 0 120 240 360 0 120 240 360, 1 2 4 1 1 2 4 1, 14",
    "x=4 y=2, 0 9 0 9 0 9 0 9, 0 0 120 120 240 240 360 360, 1 1 2 2 4 4 1 1, 14",
    "y=2 x=4, 0 0 0 0 9 9 9 8, 0 120 240 360 0 120 240 360, 1 2 4 1 1 2 4 1, 16",
    "station=4, 5 5 5 5, 0 120 240 360, 1 2 4 1, 8"
  })
  void comparesPositionsOfAllRows(
      String dimensions, String lats, String lons, String values, double expectedSum) {
    MemoryFile file =
        MemoryFile.createWithStartTime()
            .add("/lat", dimensions, parseNumbers(lats))
            .add("/lon", dimensions, parseNumbers(lons))
            .add("/flux", dimensions, parseNumbers(values));
    assertEquals(expectedSum, sumValues(file));
  }

  private static MemoryFile createGrid(double lon, double lat, String gridMapping) {
    return MemoryFile.createWithStartTime()
        .add("/lat", "lat=2", lat, lat + 1)
        .add("/lon", "lon=2", lon, lon + 1)
        .add("/height", "lat=2 lon=2")
        .set("grid_mapping", gridMapping)
        .add("/crs", "");
  }

  /** The expected positions are PROJ's. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "epsg_code | EPSG:4301 | 139.7 | 35.7 | 139.696771 | 35.703235",
        "horizontal_datum_name | Tokyo | 139.7 | 35.7 | 139.696771 | 35.703235",
        "crs_wkt | GEOGCS[\"Tokyo\",DATUM[\"Tokyo\",SPHEROID[\"Bessel 1841\",6377397.155,299.1528128]],UNIT[\"degree\",0.0174532925199433]] | 139.7 | 35.7 | 139.696771 | 35.703235",
        "epsg_code | EPSG:4267 | 260 | 40 | -100.000416 | 39.999997",
        "epsg_code | EPSG:4269 | 260 | 40 | 260 | 40",
        "crs_wkt | GEOGCS[ | 260 | 40 | 260 | 40"
      })
  void shiftsGeographicDatum(
      String name, String text, double lon, double lat, double expectedLon, double expectedLat) {
    TileData tile =
        createGrid(lon, lat, "crs")
            .set("grid_mapping_name", "latitude_longitude")
            .set(name, text)
            .read();
    assertEquals(expectedLon, decode(tile, "lon")[0], 2e-5);
    assertEquals(expectedLat, decode(tile, "lat")[0], 2e-5);
  }

  @Test
  void takesDatumOfMappingThatListsLatitude() {
    MemoryFile file =
        createGrid(139.7, 35.7, "crs: x y wgs: lat lon")
            .set("epsg_code", "EPSG:30169")
            .add("/wgs", "")
            .set("epsg_code", "EPSG:4326");
    assertArrayEquals(new double[] {35.7, 35.7, 36.7, 36.7}, decode(file.read(), "lat"));
  }

  @Test
  void refusesRegionalDatumWithoutKnownShift() {
    MemoryFile file =
        createGrid(10, 10, "crs")
            .set("grid_mapping_name", "latitude_longitude")
            .set("horizontal_datum_name", "Atlantis 1930")
            .set("semi_major_axis", "6377397.155")
            .set("inverse_flattening", "299.1528128");
    assertRefused(file::read, "Atlantis 1930", "towgs84");
  }

  /** The first pair is on OSGB 1936, as GDAL writes it, and the second on WGS 84. */
  @ParameterizedTest
  @CsvSource({"-0.126748, 51.503480", "-0.128354, 51.503991"})
  void shiftsPositionsBesideProjectionOnce(double lon, double lat) {
    MemoryFile file =
        MemoryFile.createWithStartTime()
            .add("/x", "x=2", 530_000, 531_000)
            .set("units", "m")
            .add("/y", "y=2", 180_000, 181_000)
            .set("units", "m")
            .add("/lat", "y=2 x=2", lat, lat, lat + 0.01, lat + 0.01)
            .add("/lon", "y=2 x=2", lon, lon + 0.01, lon, lon + 0.01)
            .add("/height", "y=2 x=2")
            .set("coordinates", "lat lon")
            .set("grid_mapping", "crs")
            .add("/crs", "")
            .set("epsg_code", "EPSG:27700");
    assertArrayEquals(
        new double[] {-0.128354, 51.503991},
        new double[] {decode(file.read(), "lon")[0], decode(file.read(), "lat")[0]},
        2e-5);
  }
}

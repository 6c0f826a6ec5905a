package io.kelvin.ingest.cf;

import static io.kelvin.format.PackedType.FLOAT32;
import static io.kelvin.format.PackedType.FLOAT64;
import static io.kelvin.format.PackedType.INT16;
import static io.kelvin.format.PackedType.INT32;
import static io.kelvin.format.PackedType.INT8;
import static io.kelvin.format.PackedType.UINT16;
import static io.kelvin.format.PackedType.UINT8;
import static io.kelvin.ingest.Readings.assertRefused;
import static io.kelvin.ingest.Readings.decode;
import static io.kelvin.ingest.Readings.formatTimes;
import static io.kelvin.ingest.Readings.getVariableNames;
import static java.lang.Double.NaN;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.KelvinException;
import io.kelvin.fakes.KnownBugs;
import io.kelvin.format.PackedType;
import io.kelvin.format.TileData;
import io.kelvin.ingest.Readings;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No limit of a range or of a position removes a valid reading, and codes stay missing. */
class ValidReadingsTest {
  private static MemoryFile createTrack(double... lons) {
    String dimension = "n=" + lons.length;
    return MemoryFile.createWithStartTime()
        .add("/wind", dimension)
        .add("/lat", dimension)
        .add("/lon", dimension, lons);
  }

  private static MemoryFile createSeries(double... hours) {
    return new MemoryFile()
        .add("/lat", "")
        .add("/lon", "")
        .add("/sst", "time=" + hours.length)
        .add("/time", "time=" + hours.length, hours)
        .set("units", "hours since 1970-01-01");
  }

  private static double[] readHours(MemoryFile file, String... flags) {
    return Arrays.stream(decode(file.read(flags), "time")).map(millis -> millis / 3.6e6).toArray();
  }

  private static void assertLongitudes(MemoryFile file, double... expected) {
    assertArrayEquals(expected, decode(file.read(), "lon"), 1e-9);
  }

  @Test
  void wrapsLongitudesInEveryArrangement() {
    assertLongitudes(createTrack(-179, -180.5, -182), -179, 179.5, 178);
    assertLongitudes(createTrack(-178, -179, -180.5), -178, -179, 179.5);
    assertLongitudes(createTrack(-200), 160);
    assertLongitudes(createTrack(10, 11, -290, -200), 10, 11, 70, 160);
    assertLongitudes(createTrack(650, 700, 750, 800, -999), 290, 340, 30, 80, -999);
    assertLongitudes(
        MemoryFile.createWithStartTime()
            .add("/lat", "y=2 x=3")
            .add("/lon", "y=2 x=3", 350, 360, 370, 351, 361, 371),
        350,
        360,
        10,
        351,
        1,
        11);
  }

  @Test
  void leavesIsolatedLongitudeCodesInvalid() {
    assertLongitudes(createTrack(10, 11, 13, -999), 10, 11, 13, -999);
    assertLongitudes(
        MemoryFile.createWithStartTime()
            .add("/lat", "n=5", 1, 2, -327.68, 4, 5)
            .add("/lon", "n=5", 10, 11, -327.68, 13, -999),
        10,
        11,
        -327.68,
        13,
        -999);
    assertLongitudes(
        createTrack(10, 11, 327.67, 13).set("valid_range", FLOAT64, -180, 180), 10, 11, NaN, 13);
    assertLongitudes(
        createTrack(10, 11, -300, 13).set("valid_range", FLOAT64, -300, 60), 10, 11, 60, 13);
  }

  @Test
  void refusesLongitudeCodeAmongScatteredPoints() {
    double[] lons = new SplittableRandom(0).doubles(300, -180, 180).toArray();
    lons[10] = -327.68;
    String message = assertThrows(KelvinException.class, createTrack(lons)::read).getMessage();
    assertTrue(message.contains("a position or a fill code"), message);
    lons[10] = -180.5;
    assertEquals(179.5, decode(createTrack(lons).read(), "lon")[10]);
  }

  /** K1212. Modulo 360, each code is next to the region. */
  @Test
  void refusesLongitudeCodeAmongPointsOfARegion() {
    for (double[] region :
        new double[][] {{5, 30, -327.68}, {-90, -67, 655.35}, {31, 34, -327.68}}) {
      double[] lons = new SplittableRandom(0).doubles(300, region[0], region[1]).toArray();
      lons[10] = region[2];
      assertRefused(createTrack(lons)::read, "a position or a fill code");
    }
  }

  /** K1317. */
  @Test
  void refusesAdjacentLongitudeCodes() {
    for (boolean isOrdered : new boolean[] {false, true}) {
      double[] lons = new SplittableRandom(0).doubles(300, 5, 30).toArray();
      if (isOrdered) {
        Arrays.sort(lons);
      }
      lons[10] = -327.68;
      lons[20] = -327.67;
      assertRefused(createTrack(lons)::read, "a position or a fill code");
      MemoryFile bounded =
          MemoryFile.createWithStartTime()
              .add("/lat", "n=300", FLOAT64, new double[lons.length])
              .add("/lon", "n=300", FLOAT64, lons)
              .set("valid_range", FLOAT64, -180, 180);
      assertRefused(bounded::read, "removes 2 of 300");
      assertEquals(NaN, decode(bounded.read("--valid-range", "/lon=-180:180"), "lon")[10]);
    }
  }

  /** K1317. A track that ends just beyond the limit, and a mooring. */
  @Test
  void keepsAdjacentLongitudesThatAreNoCodes() {
    TileData track = createTrack(-179.98, -179.99, -180, -180.01, -180.02).read();
    assertEquals(179.98, decode(track, "lon")[4], 1e-4);
    assertEquals(159.99, decode(createTrack(-200, -200.01, -200).read(), "lon")[1], 1e-4);
  }

  @Test
  void refusesDistantLongitudeCodes() {
    double[] lons = new SplittableRandom(0).doubles(300, 5, 30).toArray();
    lons[10] = -327.68;
    lons[20] = -300;
    double longitude = decode(createTrack(lons).read(), "lon")[10];
    KnownBugs.expectFailure(
        "K1347", Math.abs(longitude - 32.32) < 1e-3, "the code -327.68 is read as a longitude");
  }

  @ParameterizedTest
  @CsvSource({
    "INT8, -127, 127",
    "UINT8, 0, 254",
    "INT32, -2147483646, 2147483646",
    "UINT32, 0, 4294967290"
  })
  void refusesRangeOfOtherRepackedTypes(PackedType type, double minValue, double maxValue) {
    double[] values = new double[80];
    Arrays.setAll(values, index -> Math.rint(minValue + (maxValue - minValue) * (index / 79.0)));
    MemoryFile file =
        MemoryFile.createPoints(values.length)
            .add("/v", "n=80", type, values)
            .set("scale_factor", FLOAT64, 0.01)
            .set("valid_range", type, minValue, values[48]);
    long missingCount = Arrays.stream(decode(file.read(), "v")).filter(Double::isNaN).count();
    KnownBugs.expectFailure(
        "K1347", missingCount == 31, "the stale range of a repacked " + type + " removes values");
  }

  /** K1318. */
  @Test
  void refusesRangeOfUnsignedValuesThatFillTheirType() {
    double[] values = new double[80];
    Arrays.setAll(values, index -> Math.rint(65_530 * (index / 79.0)));
    MemoryFile file =
        MemoryFile.createPoints(values.length)
            .add("/v", "n=80", UINT16, values)
            .set("scale_factor", FLOAT64, 0.01)
            .set("valid_range", UINT16, 0, 40_000);
    assertRefused(file::read, "removes 31 of 80", "packed again");
  }

  @Test
  void refusesLoneLongitudeBeyondTheLimitsWithAFlagForEachInterpretation() {
    MemoryFile packed =
        MemoryFile.createWithStartTime()
            .add("/lat", "n=5")
            .add("/lon", "n=5", INT32, 1000, 1100, -20_000, 1300, 1400)
            .set("scale_factor", FLOAT64, 0.01);
    for (MemoryFile file : List.of(createTrack(10, 11, -200, 13, 14), packed)) {
      String message = assertThrows(KelvinException.class, file::read).getMessage();
      List<String> flags =
          Pattern.compile("--valid-range (\\S+)")
              .matcher(message)
              .results()
              .map(match -> match.group(1))
              .toList();
      assertArrayEquals(
          new double[] {10, 11, 160, 13, 14},
          decode(file.read("--valid-range", flags.getFirst()), "lon"),
          1e-9);
      assertArrayEquals(
          new double[] {10, 11, NaN, 13, 14},
          decode(file.read("--valid-range", flags.getLast()), "lon"),
          1e-9);
    }
  }

  @Test
  void clampsPackedPositionsOnlyWithinRoundingError() {
    TileData tile =
        MemoryFile.createWithStartTime()
            .add("/lat", "n=3", INT32, -9_000_000, 9_000_000, 9_000_100)
            .set("scale_factor", FLOAT64, 1e-5)
            .add("/lon", "n=3", INT32, -18_000_000, 36_000_000, 0)
            .set("scale_factor", FLOAT64, 1e-5)
            .read();
    assertArrayEquals(new double[] {-90, 90, 9_000_100 * 1e-5}, decode(tile, "lat"));
    assertArrayEquals(new double[] {-180, 360, 0}, decode(tile, "lon"));
  }

  @Test
  void keepsPackedValueOfUnpackedLimit() {
    record Case(PackedType type, int packed, PackedType scaleType, double scale, double limit) {}
    for (Case one :
        List.of(
            new Case(INT32, 1000, FLOAT32, 0.1, 100),
            new Case(INT16, 1000, FLOAT64, 0.1f, 100),
            new Case(INT16, 70, FLOAT64, 0.01, 0.7),
            new Case(INT16, 255, FLOAT64, 0.00392157, 1),
            new Case(INT32, 1_000_000, FLOAT32, 0.001, 1000))) {
      for (PackedType rangeType : List.of(FLOAT32, FLOAT64)) {
        TileData tile =
            MemoryFile.createPoints(4)
                .add(
                    "/ice",
                    "n=4",
                    one.type,
                    -one.packed - 1,
                    -one.packed,
                    one.packed,
                    one.packed + 1)
                .set("scale_factor", one.scaleType, one.scale)
                .set("valid_range", rangeType, -one.limit, one.limit)
                .read();
        assertArrayEquals(
            new double[] {NaN, -one.limit, one.limit, NaN},
            decode(tile, "ice"),
            1e-6 * one.limit,
            one.toString());
      }
    }
  }

  @Test
  void comparesFloat64ValuesWithFloat32Attributes() {
    TileData tile =
        MemoryFile.createPoints(2)
            .add("/ice", "n=2", 0.7, 0.700001)
            .set("valid_max", FLOAT32, 0.7)
            .add("/sst", "n=2", 1e20f, 280)
            .set("_FillValue", FLOAT64, 1e20)
            .add("/lst", "n=2", FLOAT32, -Float.MAX_VALUE, 280)
            .read("--fill", "lst=-3.40282e38");
    assertArrayEquals(new double[] {0.7, NaN}, decode(tile, "ice"));
    assertArrayEquals(new double[] {NaN, 280}, decode(tile, "sst"));
    assertArrayEquals(new double[] {NaN, 280}, decode(tile, "lst"));
  }

  @Test
  void ignoresRangeOfAnotherLongitudeConvention() {
    assertLongitudes(
        createTrack(170, 175, 185, -999).set("valid_range", FLOAT64, -180, 180),
        170,
        175,
        185,
        -999);
    assertLongitudes(createTrack(2, 1, -1).set("valid_range", FLOAT64, 0, 360), 2, 1, -1);
    assertLongitudes(createTrack(250).set("valid_range", FLOAT64, -180, 180), 250);
  }

  @Test
  void ignoresRangeOfFirstJoinedFile() {
    assertArrayEquals(
        new double[] {24, 48, 72},
        readHours(createSeries(24, 48, 72).set("valid_range", FLOAT64, 24, 24)));
    assertArrayEquals(
        new double[] {48}, readHours(createSeries(48).set("valid_range", FLOAT64, 24, 24)));
    assertArrayEquals(
        new double[] {NaN, 1, 2}, readHours(createSeries(-999, 1, 2).set("valid_min", FLOAT64, 0)));

    assertArrayEquals(
        new double[] {NaN, 500, 501},
        readHours(createSeries(0, 500, 501).set("valid_min", FLOAT64, 1)));
    assertArrayEquals(
        new double[] {NaN, 1}, readHours(createSeries(-999, 1).set("valid_min", FLOAT64, 0)));

    MemoryFile unsorted = createSeries(48, 72, 24).set("valid_range", FLOAT64, 48, 48);
    assertRefused(unsorted::read, "--valid-range /time=none", "--valid-range /time=48.0:48.0");
    assertArrayEquals(
        new double[] {48, 72, 24}, readHours(unsorted, "--valid-range", "/time=none"));
    assertArrayEquals(
        new double[] {48, NaN, NaN}, readHours(unsorted, "--valid-range", "/time=48.0:48.0"));
  }

  @Test
  void keepsCodesOutsideCorrectRangeMissing() {
    MemoryFile scattered =
        MemoryFile.createWithStartTime()
            .add("/lat", "n=5", 35, 0, 70, 40, 65)
            .set("valid_range", FLOAT64, 30, 75)
            .add("/lon", "n=5", INT16, -17_000, -32_768, 100, -32_766, 9000)
            .set("scale_factor", FLOAT64, 0.01)
            .set("valid_range", INT16, -18_000, 18_000);
    assertArrayEquals(new double[] {35, NaN, 70, 40, 65}, decode(scattered.read(), "lat"));
    assertLongitudes(scattered, -170, NaN, 1, NaN, 90);
    assertArrayEquals(
        new double[] {NaN, NaN, 5, 6},
        readHours(createSeries(-9999, -999, 5, 6).set("valid_min", FLOAT64, 0)));
    assertRefused(
        createSeries(0, 1, 2, 500, 501).set("valid_min", FLOAT64, 100)::read, "removes 3 of 5");
    TileData night =
        MemoryFile.createPoints(2)
            .add("/red", "n=2", FLOAT32, -999.7, -999.3)
            .set("valid_range", FLOAT32, 0, 1.6)
            .read();
    assertArrayEquals(new double[] {NaN, NaN}, decode(night, "red"));
  }

  @Test
  void readsTextRangeInUnpackedValues() {
    TileData tile =
        MemoryFile.createPoints(3)
            .add("/ice", "n=3", INT16, 0, 5000, 10_001)
            .set("scale_factor", FLOAT64, 1e-4)
            .set("valid_range", "0 - 1")
            .read();
    assertArrayEquals(new double[] {0, 0.5, NaN}, decode(tile, "ice"));
  }

  @Test
  void refusesRangeFromBeforeConversion() {
    MemoryFile unpacked =
        MemoryFile.createPoints(2)
            .add("/lst", "n=2", FLOAT32, 280, 300)
            .set("valid_range", UINT16, 7500, 65_535);
    assertRefused(unpacked::read, "integer type", "--valid-range /lst=none");
    assertArrayEquals(
        new double[] {280, 300}, decode(unpacked.read("--valid-range", "/lst=none"), "lst"));
    assertRefused(
        MemoryFile.createPoints(3)
                .add("/rain", "n=3", FLOAT32, 0.5, 2, 3)
                .set("valid_range", UINT8, 1, 255)
            ::read,
        "removes 1 of 3");
    assertRefused(
        MemoryFile.createPoints(2)
                .add("/sst", "n=2", 6.85, 7.5)
                .set("valid_range", FLOAT64, 270, 320)
            ::read,
        "removes 2 of 2");
  }

  /** K1207. The range removes most values, or under half of those that fill the type. */
  @Test
  void refusesRangeFromBeforeRepacking() {
    assertRefused(createPackedRamp(20_000, -300, 4500)::read, "removes 70 of 80", "/v=none");
    MemoryFile filled = createPackedRamp(32_766, -16_000, 32_767);
    assertRefused(filled::read, "removes 21 of 80", "packed again");
    assertEquals(-327.66, decode(filled.read("--valid-range", "/v=none"), "v")[0], 1e-9);
    assertEquals(NaN, decode(createPackedRamp(20_000, -10_000, 32_767).read(), "v")[0]);
  }

  private static MemoryFile createPackedRamp(int maxValue, int validMin, int validMax) {
    double[] values = new double[80];
    Arrays.setAll(values, index -> Math.rint(maxValue * (index / 39.5 - 1)));
    return MemoryFile.createPoints(values.length)
        .add("/v", "n=80", INT16, values)
        .set("scale_factor", FLOAT64, 0.01)
        .set("valid_range", INT16, validMin, validMax);
  }

  /** K1310. A time must not depend on the other times of its file. */
  @Test
  void keepsFloat32TimesThatAreNearWholeMinutes() {
    assertEquals("2026-01-02T00:59:59.997Z", formatLastTime(0.5, 25 / 24.0));
    assertEquals("2026-01-02T00:59:59.997Z", formatLastTime(0.5001, 25 / 24.0));
  }

  private static String formatLastTime(double... days) {
    MemoryFile file =
        new MemoryFile()
            .add("/lat", "n=2")
            .add("/lon", "n=2")
            .add("/v", "n=2")
            .add("/time", "n=2", FLOAT32, days)
            .set("units", "days since 2026-01-01");
    return formatTimes(file.read()).getLast();
  }

  @Test
  void appliesIntegerRangeToCodes() {
    TileData tile =
        MemoryFile.createPoints(3)
            .add("/ice", "n=3", FLOAT32, 50.5, 254, -999.9)
            .set("valid_range", INT16, 0, 100)
            .read();
    assertArrayEquals(new double[] {50.5, NaN, NaN}, decode(tile, "ice"));
  }

  @Test
  void readsOtherSpellingsOfRangesAndMissingValues() {
    for (List<String> attribute :
        List.of(
            List.of("ValidRange", "0, 100"),
            List.of("valid_range", "0 - 100"),
            List.of("valid_range", "0-100 %"),
            List.of("valid_range", "-5 to 100"),
            List.of("fmissing_value", "-9999"),
            List.of("missing_value", "-9999 (no data)"))) {
      TileData tile =
          MemoryFile.createPoints(3)
              .add("/ice", "n=3", 0, 100, -9999)
              .set(attribute.getFirst(), attribute.getLast())
              .read();
      assertArrayEquals(new double[] {0, 100, NaN}, decode(tile, "ice"), attribute.toString());
    }
  }

  @Test
  void removesFlagCodesOnlyFromQuantities() {
    TileData tile =
        MemoryFile.createPoints(2)
            .add("/ice", "n=2", UINT8, 50, 251)
            .set("scale_factor", FLOAT64, 0.01)
            .set("flag_values", INT8, -5, -4)
            .add("/surface", "n=2", UINT8, 50, 251)
            .set("flag_values", UINT8, 50, 251)
            .read();
    assertArrayEquals(new double[] {0.5, NaN}, decode(tile, "ice"));
    assertArrayEquals(new double[] {50, 251}, decode(tile, "surface"));
  }

  @Test
  void keepsPackedClasses() {
    TileData tile =
        MemoryFile.createPoints(2)
            .add("/cover", "n=2", INT16, 110, 200)
            .set("scale_factor", FLOAT64, 0.1)
            .set("flag_values", UINT8, 11, 20, 110, 200)
            .read();
    assertArrayEquals(new double[] {11, 20}, decode(tile, "cover"), 1e-9);
  }

  @Test
  void refusesRangeThatKeepsOnlyZeros() {
    assertRefused(
        MemoryFile.createPoints(3)
                .add("/ice", "n=3", 0, 12.5, 80.5)
                .set("valid_range", FLOAT64, 0, 1)
            ::read,
        "removes 2 of 3");
  }

  @Test
  void refusesFileWhoseMeasurementsAreAllSkipped() {
    MemoryFile file = MemoryFile.createPoints(2).add("/spectrum", "n=2 channel=300");
    assertRefused(file::read, "every measurement would be skipped", "/spectrum");
    assertEquals(List.of(), getVariableNames(file.read("--variables", "/lat")));
    assertEquals(List.of(), getVariableNames(MemoryFile.createPoints(2).read()));
  }

  /** K1281. */
  @Test
  void refusesSinglePositionWithOnlyScalarCoordinate() {
    MemoryFile file =
        MemoryFile.createPoints(1)
            .add("/height", "", 2)
            .add("/tas", "n=1 step=300")
            .set("coordinates", "height");
    assertRefused(file::read, "every measurement would be skipped", "/tas");
    assertEquals(List.of("height"), getVariableNames(file.read("--variables", "/height")));
    assertEquals(List.of("height", "rain"), getVariableNames(file.add("/rain", "", 1).read()));
  }

  @Test
  void refusesFileWithoutValidCoordinate() {
    assertRefused(
        () -> Readings.readFixture("classic_1.nc", "--scale", "lat=1:1000"),
        "no reading has a valid position",
        "latitude");
    assertRefused(
        () -> Readings.readFixture("classic_1.nc", "--scale", "lon=1:5000"),
        "no reading has a valid position",
        "longitude");
    assertRefused(
        () -> Readings.readFixture("classic_1.nc", "--scale", "time=1:1e18"),
        "no reading has a valid time");
  }

  @Test
  void keepsVariablesBesideSampledPositions() {
    TileData tile =
        new MemoryFile()
            .add("/time", "time=2")
            .set("units", "days since 2026-01-01")
            .add("/lat", "lat=2")
            .add("/lon", "lon=2")
            .add("/warmest_lat", "time=2 lat=2 lon=2")
            .add("/warmest_lon", "time=2 lat=2 lon=2")
            .add("/sst", "time=2 lat=2 lon=2")
            .read();
    assertEquals(List.of("warmest_lat", "warmest_lon", "sst"), getVariableNames(tile));
  }
}

package io.kelvin.ingest.geotiff;

import static io.kelvin.ingest.Readings.FIXTURES;
import static io.kelvin.ingest.Readings.assertRefused;
import static io.kelvin.ingest.Readings.createPattern;
import static io.kelvin.ingest.Readings.decode;
import static io.kelvin.ingest.Readings.formatTimes;
import static io.kelvin.ingest.Readings.readFixture;
import static java.lang.Double.NaN;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.format.Shape;
import io.kelvin.format.TileData;
import io.kelvin.ingest.IngestOptions;
import io.kelvin.ingest.Readings;
import io.kelvin.ingest.TileReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class GeoTiffTest {
  private static TileData readImage(String name) {
    return readFixture(name + ".tif", "--time", "2026-01-01");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "plain",
        "lzw",
        "lzw_predictor",
        "deflate_float_predictor",
        "zstd_bigtiff",
        "packbits",
        "lzma",
        "twelve_bits"
      })
  void decodesEveryEncoding(String name) {
    TileData tile = readImage("encoding_" + name);
    assertEquals(Shape.ofRows(20, 35), tile.shape());
    assertArrayEquals(createPattern(700, 0), decode(tile, "band_1"));
    assertArrayEquals(createPattern(700, 1), decode(tile, "band_2"));
    assertEquals(40.25, decode(tile, "lat")[699]);
    assertEquals(27.25, decode(tile, "lon")[699]);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "utm",
        "web_mercator",
        "polar",
        "ease",
        "feet",
        "sinusoidal",
        "mercator",
        "albers",
        "transverse"
      })
  void agreesWithProj(String name) {
    TileData tile = readImage("crs_" + name);
    assertArrayEquals(decode(tile, "band_1"), decode(tile, "lat"), 1e-7);
    assertArrayEquals(decode(tile, "band_2"), decode(tile, "lon"), 1e-7);
  }

  @Test
  void locatesPointPixelAtTiePoint() {
    TileData tile = readFixture("point.tif");
    assertArrayEquals(new double[] {10.75}, decode(tile, "lat"));
    assertArrayEquals(new double[] {20.25}, decode(tile, "lon"));
    assertEquals(List.of("2026-01-02T03:04:05Z"), formatTimes(tile));
  }

  @Test
  void readsSouthUpImageWithNodataAndScaling() {
    TileData tile = readImage("south_up");
    assertArrayEquals(new double[] {-4.5, -4.5, -3.5, -3.5}, decode(tile, "lat"));
    assertArrayEquals(new double[] {179.5, 180.5, 179.5, 180.5}, decode(tile, "lon"));
    assertArrayEquals(new double[] {NaN, 100, 105, 110}, decode(tile, "band_1"));
    assertEquals("K", tile.variables().getFirst().units());
  }

  @Test
  void makesMaskedAndOmittedPixelsMissing() {
    assertArrayEquals(new double[] {NaN, NaN, 10, 20}, decode(readImage("masked"), "band_1"));
    double[] expected = new double[512];
    Arrays.setAll(expected, index -> index < 256 ? NaN : 1);
    assertArrayEquals(expected, decode(readImage("sparse"), "band_1"));
  }

  @Test
  void appliesBandSelectionAndOverrides() {
    TileData tile =
        readFixture(
            "encoding_plain.tif",
            "--time",
            "2026-01-01",
            "--variables",
            "band_2",
            "--fill",
            "1",
            "--valid-range",
            "band_2=:10");
    assertEquals(List.of("band_2"), Readings.getVariableNames(tile));
    assertArrayEquals(new double[] {NaN, 8, NaN}, Arrays.copyOf(decode(tile, "band_2"), 3));
    assertRefused(() -> readFixture("point.tif", "--variables", "red"), "red", "band_1");
  }

  @ParameterizedTest
  @CsvSource({
    "LC09_L2SP_016037_20220813_20230403_02_T1_SR_B4.TIF, 2022-08-13T00:00:00Z",
    "T33UUP_20170813T101021_B04_10m.tif, 2017-08-13T10:10:21Z",
    "HLS.S30.T17SLU.2020117T160901.v2.0.B04.tif, 2020-04-26T16:09:01Z"
  })
  void takesTimeFromProductNameWithWarning(
      String fileName, String expected, @TempDir Path directory) throws IOException {
    Path path = Files.copy(FIXTURES.resolve("masked.tif"), directory.resolve(fileName));
    assertEquals(expected, formatTimes(TileReader.read(path, IngestOptions.DEFAULTS)).getFirst());
    assertTrue(
        TileReader.inspect(path, IngestOptions.DEFAULTS)
            .warnings()
            .getFirst()
            .contains("file name"));
  }

  @Test
  void refusesWhatItCannotLocateOrDecode() {
    assertRefused(() -> readFixture("masked.tif"), "no time", "--time");
    assertRefused(() -> readImage("no_crs"), "coordinate system");
    assertRefused(() -> readImage("crs_cassini"), "+proj=cass", "gdalwarp");
    assertRefused(() -> readImage("encoding_lerc"), "LERC", "gdal_translate");
  }

  @ParameterizedTest
  @ValueSource(strings = {"netcdf_series.tif", "grib_series.tif"})
  void takesTimeOfBandFromSeriesThatGdalConverted(String name) {
    assertEquals(
        List.of("2020-01-21T00:00:00Z"),
        Readings.formatTimes(readFixture(name, "--variables", "band_2")));
    Readings.assertRefused(() -> readFixture(name), "different times", "--variables");
  }

  @Test
  void usesDateTimeTagOnlyIfTimeOptionNamesIt() {
    assertRefused(
        () -> readFixture("date_time.tif"), "2026-05-06T07:08:09Z", "--time TIFFTAG_DATETIME");
    String[] flags = {"--time", "TIFFTAG_DATETIME"};
    assertEquals(
        "2026-05-06T07:08:09Z", formatTimes(readFixture("date_time.tif", flags)).getFirst());
    assertRefused(() -> readFixture("masked.tif", flags), "the file has none");
    // The content hash of a tile that took the tag's time without an option stays the same.
    assertEquals(IngestOptions.DEFAULTS.toString(), Readings.parseOptions(flags).toString());
  }

  @Test
  void keepsOneValuePerPixelForEachMaskedBand() {
    TileData tile = readImage("mask_file");
    assertEquals(2, tile.variables().size());
    tile.variables()
        .forEach(band -> assertEquals(tile.shape().getReadingCount(), band.decodeValues().length));
  }
}

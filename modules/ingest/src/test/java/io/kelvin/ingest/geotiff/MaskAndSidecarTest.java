package io.kelvin.ingest.geotiff;

import static io.kelvin.ingest.Readings.FIXTURES;
import static io.kelvin.ingest.Readings.assertRefused;
import static io.kelvin.ingest.Readings.decode;
import static io.kelvin.ingest.Readings.formatTimes;
import static io.kelvin.ingest.Readings.parseOptions;
import static java.lang.Double.NaN;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.format.TileData;
import io.kelvin.ingest.IngestOptions;
import io.kelvin.ingest.Readings;
import io.kelvin.ingest.TileReader;
import io.kelvin.ingest.TileSource;
import io.kelvin.ingest.layout.Layout;
import io.kelvin.ingest.layout.LayoutRequest;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MaskAndSidecarTest {
  @TempDir Path directory;

  private static TileData readImage(Path path, String... flags) {
    return TileReader.read(
        path,
        parseOptions(
            Stream.concat(Stream.of("--time", "2026-01-01"), Stream.of(flags))
                .toArray(String[]::new)));
  }

  private Path copyImage(String name) throws IOException {
    return Files.copy(
        FIXTURES.resolve(name + ".tif"),
        directory.resolve("image.tif"),
        StandardCopyOption.REPLACE_EXISTING);
  }

  private Path copyWithXml(String name, String elements) throws IOException {
    Files.writeString(
        directory.resolve("image.tif.aux.xml"), "<PAMDataset>" + elements + "</PAMDataset>");
    return copyImage(name);
  }

  private static String formatBand(int number, String elements) {
    return "<PAMRasterBand band='" + number + "'>" + elements + "</PAMRasterBand>";
  }

  private static String formatItem(String name, String value) {
    return "<Metadata><MDI key='" + name + "'>" + value + "</MDI></Metadata>";
  }

  private static void assertStartsWith(TileData tile, String name, double... expected) {
    assertArrayEquals(expected, Arrays.copyOf(decode(tile, name), expected.length), 1e-9);
  }

  @ParameterizedTest
  @ValueSource(strings = {"alpha.tif", "alpha_float.tif", "mask_file.tif"})
  void makesTransparentAndMaskedPixelsMissing(String name) {
    assertStartsWith(readImage(FIXTURES.resolve(name)), "band_1", 100, 200, NaN, NaN);
    assertStartsWith(
        readImage(FIXTURES.resolve(name), "--variables", "band_1"), "band_1", 100, 200, NaN, NaN);
  }

  @Test
  void keepsValuesOfAlphaBand() {
    TileData tile = readImage(FIXTURES.resolve("alpha.tif"));
    assertStartsWith(tile, "band_3", 100, 200, NaN, NaN);
    assertStartsWith(tile, "band_4", 255, 1, 0, 0);
  }

  @Test
  void takesColorInterpretationFromSidecar() throws IOException {
    Path path = copyWithXml("alpha", formatBand(4, "<ColorInterp>NIR</ColorInterp>"));
    assertStartsWith(readImage(path), "band_1", 100, 200, 0, 7);
    path = copyWithXml("encoding_plain", formatBand(1, "<ColorInterp>Alpha</ColorInterp>"));
    assertStartsWith(readImage(path), "band_2", NaN, 8);
  }

  @Test
  void appliesNodataColorOnlyWhereAllBandsMatch() throws IOException {
    Path path = copyWithXml("encoding_plain", formatItem("NODATA_VALUES", "7 8"));
    assertStartsWith(readImage(path), "band_1", 0, NaN, 14);
    path = copyWithXml("encoding_plain", formatItem("NODATA_VALUES", "7 1"));
    assertStartsWith(readImage(path), "band_1", 0, 7, 14);
  }

  @Test
  void prefersSidecarToTags() throws IOException {
    Path path =
        copyWithXml(
            "south_up",
            formatBand(
                1, "<NoDataValue>1.0E+01</NoDataValue><Scale>3</Scale><UnitType>m</UnitType>"));
    assertStartsWith(readImage(path), "band_1", -3, 0, NaN, 60);
    assertEquals("m", readImage(path).variables().getFirst().units());
    assertStartsWith(readImage(path, "--scale", "2:1"), "band_1", -1, 1, NaN, 41);
  }

  @Test
  void readsExactNodataOfEachBand() throws IOException {
    Path path =
        copyWithXml(
            "encoding_plain",
            formatBand(2, "<NoDataValue le_hex_equiv='0000000000002040'>7</NoDataValue>"));
    assertStartsWith(readImage(path), "band_1", 0, 7);
    assertStartsWith(readImage(path), "band_2", 1, NaN);
  }

  @Test
  void appliesFillItemAndRefusesScalingItemOfIntegersWithoutGdalScaling() throws IOException {
    String items = formatItem("scale_factor", "2") + formatBand(1, formatItem("_FillValue", "0"));
    Path path = copyWithXml("encoding_plain", items);
    assertRefused(() -> readImage(path), "scale_factor=2.0", "--copied-scaling");
    for (int factor : new int[] {1, 2}) {
      IngestOptions options =
          Readings.parseOptions("--time", "2026-01-01", "--scale", Integer.toString(factor));
      assertStartsWith(TileReader.read(path, options), "band_1", NaN, 7 * factor);
    }
    assertStartsWith(readImage(copyWithXml("encoding_lzw", items), "ignore"), "band_1", NaN, 7);
    assertStartsWith(readImage(copyWithXml("south_up", items), "ignore"), "band_1", NaN, 100, 105);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
  void readsSidecarWithByteOrderMark(String charset) throws IOException {
    Files.writeString(
        directory.resolve("image.tif.AUX.XML"),
        "\uFEFF<PAMDataset>\r\n" + formatBand(1, "<Offset> 0,5 </Offset>") + "\r\n</PAMDataset>",
        Charset.forName(charset));
    assertStartsWith(readImage(copyImage("encoding_plain")), "band_1", 0.5, 7.5);
  }

  @Test
  void takesTransformAndTimeFromSidecar() throws IOException {
    Path path =
        copyWithXml(
            "point",
            "<GeoTransform>1, 2, 0, 30, 0, -4</GeoTransform>"
                + formatItem("time_coverage_start", "2020-01-01"));
    TileData tile = TileReader.read(path, IngestOptions.DEFAULTS);
    assertStartsWith(tile, "lon", 2);
    assertStartsWith(tile, "lat", 28);
    assertEquals("2020-01-01T00:00:00Z", formatTimes(tile).getFirst());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<PAMDataset>",
        "<html/>",
        "<!DOCTYPE PAMDataset [<!ENTITY a 'b'>]><PAMDataset/>",
        "<PAMDataset><PAMRasterBand/></PAMDataset>",
        "<PAMDataset><GCPList><GCP/></GCPList></PAMDataset>"
      })
  void refusesUnusableSidecar(String text) throws IOException {
    Path path = copyImage("point");
    Files.writeString(directory.resolve("image.tif.aux.xml"), text);
    assertRefused(() -> readImage(path), "sidecar image.tif.aux.xml");
  }

  @Test
  void takesCoordinateSystemFromSidecar() {
    TileData tile = readImage(FIXTURES.resolve("baseline.tif"));
    assertStartsWith(tile, "lon", 15);
    assertStartsWith(tile, "lat", 0);
  }

  @Test
  void usesWorldFileOnlyWithoutOtherTransform() throws IOException {
    Files.writeString(directory.resolve("image.tfw"), "2\r\n0.5\r\n0\r\n-2\r\n10\r\n50\r\n");
    TileData tile = readImage(copyWithXml("baseline", "<SRS>EPSG:4326</SRS>"));
    assertStartsWith(tile, "lon", 10, 12);
    assertStartsWith(tile, "lat", 50, 50.5);
    assertStartsWith(readImage(copyImage("point")), "lon", 20.25);
  }

  @Test
  void refusesMaskFileOfOtherSize() throws IOException {
    Path path = copyImage("point");
    Files.copy(FIXTURES.resolve("mask_file.tif.msk"), directory.resolve("image.tif.msk"));
    assertRefused(() -> readImage(path), "sidecar image.tif.msk", "1 x 4 pixels");
  }

  @Test
  void doesNotApplyStaleOrAmbiguousScalingItems() throws IOException {
    String stale =
        formatBand(1, formatItem("scale_factor", "2") + formatItem("NETCDF_VARNAME", "sst"));
    Path unpacked = copyWithXml("encoding_lzw", stale);
    assertRefused(() -> readImage(unpacked), "--copied-scaling ignore");
    assertStartsWith(readImage(unpacked, "ignore"), "band_1", 0, 7);
    assertRefused(() -> readImage(copyWithXml("encoding_plain", stale)), "--copied-scaling apply");

    Path modis =
        copyWithXml(
            "encoding_lzw_predictor",
            formatItem("scale_factor", "10000") + formatItem("calibrated_nt", "5"));
    assertRefused(() -> readImage(modis), "--copied-scaling");
    assertRefused(() -> readImage(modis, "apply"), "divisor");
  }

  private static TileData readImage(Path path, String copiedScaling) {
    Layout layout =
        Layout.fromOptions(Readings.parseOptions("--time", "2026-01-01"))
            .withCopiedScaling(copiedScaling);
    try (TileSource source =
        TileReader.open(path, new LayoutRequest(layout, List.of(), List.of()))) {
      return source.read();
    }
  }
}

package io.kelvin.ingest.geotiff;

import static io.kelvin.ingest.Readings.FIXTURES;
import static io.kelvin.ingest.Readings.assertRefused;
import static io.kelvin.ingest.Readings.decode;
import static io.kelvin.ingest.Readings.formatTimes;
import static io.kelvin.ingest.Readings.parseOptions;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.Sources;
import io.kelvin.format.TileData;
import io.kelvin.ingest.TileReader;
import io.kelvin.ingest.TileSource;
import io.kelvin.ingest.layout.Layout;
import io.kelvin.ingest.layout.LayoutRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The metadata items that remain after GDAL's tools or rasterio have converted a NetCDF file. */
class GdalConversionsTest {
  private static final String START = "NC_GLOBAL#time_coverage_start=2020-03-01T00:00:00Z;";
  private static final String TIME_UNITS = "time#units=days since 2020-03-01;";
  private static final String SERIES = START + TIME_UNITS + "NETCDF_DIM_time_VALUES={0,1,2,3};";

  private static final Layout APPLY = Layout.EMPTY.withCopiedScaling("apply");

  @TempDir Path directory;

  /** Copies a fixture with two bands, and gives it the items "NAME=VALUE;..." in a sidecar. */
  private Path createImage(String encoding, String fileItems, String... bandItems)
      throws IOException {
    StringBuilder xml = new StringBuilder("<PAMDataset>" + formatItems(fileItems));
    for (int band = 0; band < bandItems.length; band++) {
      xml.append(
          "<PAMRasterBand band='%d'>%s</PAMRasterBand>"
              .formatted(band + 1, formatItems(bandItems[band])));
    }
    Path imageDirectory = Files.createTempDirectory(directory, "image");
    Files.writeString(imageDirectory.resolve("image.tif.aux.xml"), xml + "</PAMDataset>");
    return Files.copy(
        FIXTURES.resolve("encoding_" + encoding + ".tif"), imageDirectory.resolve("image.tif"));
  }

  private static String formatItems(String items) {
    return items
        .replaceAll("([^;=]+)=([^;]*);?", "<Metadata><MDI key='$1'>$2</MDI></Metadata>")
        .replaceAll(
            "<Metadata><MDI key='(UNITTYPE|SCALE|OFFSET)'>([^<]+)</MDI></Metadata>", "<$1>$2</$1>");
  }

  private static TileData readFile(Path path, String... flags) {
    return TileReader.read(path, parseOptions(flags));
  }

  private static String readTime(Path path, String... flags) {
    return formatTimes(readFile(path, flags)).getFirst();
  }

  private static Map<String, String> readSources(Path path) {
    try (TileSource source = TileReader.open(path, parseOptions("--time", "2026-01-01"))) {
      return source.readMetadata(source.read()).sources();
    }
  }

  private static TileSource openFile(Path path, Layout options, Layout... savedLayouts) {
    return TileReader.open(path, new LayoutRequest(options, List.of(savedLayouts), List.of()));
  }

  /** Returns the second value of band_1, which the fixtures store as 7 or 7.5. */
  private static double readValue(Path path, Layout options, Layout... savedLayouts) {
    try (TileSource source = openFile(path, options, savedLayouts)) {
      return decode(source.read(), "band_1")[1];
    }
  }

  private static Layout saveLayout(Path path, Layout options) {
    try (TileSource source = openFile(path, options)) {
      return source.getLayoutToSave();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "plain, NETCDF_VARNAME=sst;scale_factor=0.02, 7, 0.14",
    "plain, scale_factor=0.02, 7, 0.14",
    "plain, NETCDF_VARNAME=sst;add_offset=273, 7, 280",
    "lzw, NETCDF_VARNAME=sst;scale_factor=0.02;UNITTYPE=K, 7, 0.14",
    "lzw, NETCDF_VARNAME=sst;scale_factor=0.02;units=K, 7, 0.14",
    "lzw, NETCDF_VARNAME=sst;add_offset=273.15, 7, 280.15",
    "lzw, NETCDF_VARNAME=ndvi;scale_factor=0.001, 7, 0.007",
    "lzw, NETCDF_VARNAME=sst;add_offset=5, 7, 12",
    "fractional, scale_factor=0.0001;_FillValue=-32768, 7.5, 0.00075",
    "fractional, scale_factor=0.02;units=K;_FillValue=-32768, 7.5, 0.15",
    "fractional, scale_factor=0.0001;_FillValue=-2147483647, 7.5, 0.00075"
  })
  void copiedScalingNeedsLayoutWhateverTheValues(
      String encoding, String items, double stored, double unpacked) throws IOException {
    Path path = createImage(encoding, START, items);
    assertRefused(
        () -> readFile(path),
        "--copied-scaling apply --save-layout",
        "--copied-scaling ignore --save-layout",
        "values from");
    assertEquals(unpacked, readValue(path, APPLY), 1e-12);
    assertEquals(stored, readValue(path, Layout.EMPTY.withCopiedScaling("ignore")));
    assertEquals(stored / 2, decode(readFile(path, "--scale", "band_1=0.5"), "band_1")[1]);
  }

  @Test
  void ownScalingOfHdf4ProductFollowsItsEquation() throws IOException {
    String items = "calibrated_nt=22;add_offset=-15000;SCALE=0.01;";
    for (String offset : List.of("OFFSET=-15000", "OFFSET=150")) {
      assertEquals(
          150.07, readValue(createImage("plain", START, items + offset), Layout.EMPTY), 1e-9);
    }
    Path ndvi = createImage("plain", START, "calibrated_nt=5;SCALE=10000");
    assertRefused(() -> readFile(ndvi), "divisor", "--scale band_1=1.0E-4");
  }

  @Test
  void refusesToApplyScalingThatDiffersWithinMosaic() throws IOException {
    Path path = createImage("plain", START, "NETCDF_VARNAME=sst;scale_factor=*");
    assertRefused(() -> readFile(path), "mosaic", "--copied-scaling ignore");
    assertRefused(() -> readValue(path, APPLY), "mosaic");
    assertEquals(3.5, decode(readFile(path, "--scale", "band_1=0.5"), "band_1")[1]);
  }

  @Test
  void savedLayoutAppliesScalingOfEachFileButNoNumbersOfAnother() throws IOException {
    Path first = createImage("plain", START, "scale_factor=2");
    Path second = createImage("plain", START, "scale_factor=3");
    assertEquals(21, readValue(second, Layout.EMPTY, saveLayout(first, APPLY)));
    Layout literal = saveLayout(first, Layout.fromOptions(parseOptions("--scale", "band_1=2")));
    assertEquals(14, readValue(first, Layout.EMPTY, literal));
    assertRefused(() -> readValue(second, Layout.EMPTY, literal), "scale_factor=3.0");
  }

  @ParameterizedTest
  @CsvSource({"plain, fractional, 7.5", "fractional, plain, 7"})
  void savedScaleIsRefusedForOtherTypeOfValues(String savedEncoding, String encoding, double stored)
      throws IOException {
    Layout scale = Layout.fromOptions(parseOptions("--scale", "2"));
    Layout saved = saveLayout(createImage(savedEncoding, START), scale);
    Path path = createImage(encoding, START);
    assertRefused(() -> readValue(path, Layout.EMPTY, saved), "--scale 2.0:0.0 --save-layout");
    assertEquals(2 * stored, readValue(path, Layout.EMPTY, saved, saveLayout(path, scale)));
    Layout identity = saveLayout(path, Layout.fromOptions(parseOptions("--scale", "1")));
    assertEquals(stored, readValue(path, Layout.EMPTY, saved, identity));
    Path scaled = createImage(encoding, START, "SCALE=3", "SCALE=3");
    assertEquals(3 * stored, readValue(scaled, Layout.EMPTY, saved));
  }

  @ParameterizedTest
  @CsvSource({"--fill, band_1=7", "--valid-range, 8:9"})
  void refusesToOmitMissingValuesOfSavedLayout(String flag, String value) throws IOException {
    Layout options = Layout.fromOptions(parseOptions(flag, value));
    Layout saved = saveLayout(createImage("plain", START), options);
    Path path = createImage("plain", START, "scale_factor=2");
    assertRefused(() -> readValue(path, APPLY, saved), flag, "--copied-scaling apply");
    assertEquals(Double.NaN, readValue(path, APPLY.withDefaults(options), saved));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        START + "NC_GLOBAL#time_coverage_end=2020-03-03T00:00:00Z",
        "start_time=2020-03-01T00:00:00Z;stop_time=2020-03-01T00:05:00Z",
        "RangeBeginningDate=2020-03-01;RangeEndingDate=2020-03-08"
      })
  void startBesideDifferentEndNeedsLayout(String items) throws IOException {
    Path path = createImage("plain", items);
    assertRefused(() -> readFile(path), "start of a series", "--time @start --save-layout");
    assertEquals("2020-03-01T00:00:00Z", readTime(path, "--time", "@start"));
    Layout saved = saveLayout(path, Layout.fromOptions(parseOptions("--time", "@start")));
    assertEquals(7, readValue(path, Layout.EMPTY, saved));
    Path step = createImage("plain", items + ";" + TIME_UNITS, "NETCDF_DIM_time=2");
    try (TileSource source = openFile(step, Layout.EMPTY, saved)) {
      assertEquals("2020-03-03T00:00:00Z", formatTimes(source.read()).getFirst());
    }
  }

  @ParameterizedTest
  @CsvSource({
    "image.tif, " + START + "time_coverage_end=2020-03-01 00:00",
    "MOD09A1.A2020061.h18v04.061.tif, RANGEBEGINNINGDATE=2020-03-01;RANGEENDINGDATE=2020-03-08",
    "OR_ABI-L2-CMIPM1-M6C05_G16_s20200610000000_e20200610000057_CMI.tif, "
        + START
        + "time_coverage_end=2020-03-01T00:00:05.7Z"
  })
  void readsStartThatItsEndOrProductNameConfirms(String name, String items) throws IOException {
    Path path = createImage("plain", items);
    Files.move(path.resolveSibling("image.tif.aux.xml"), path.resolveSibling(name + ".aux.xml"));
    assertEquals("2020-03-01T00:00:00Z", readTime(Files.move(path, path.resolveSibling(name))));
  }

  @Test
  void oneCommandSettlesScalingAndStart() throws IOException {
    Path path = createImage("plain", SERIES, "scale_factor=2");
    assertRefused(() -> readFile(path), "--time @start --copied-scaling apply --save-layout");
  }

  @ParameterizedTest
  @CsvSource({
    "day as %Y%m%d.%f, 20200815, 20200301",
    "day as %Y%m%d.%f, 20200301.5, 20200301",
    "month as %Y%m.%f, 202008, 202003",
    "days, 45, 0"
  })
  void refusesStartBesideStepWithUnusableUnits(String units, String laterStep, String firstStep)
      throws IOException {
    String items = START + "time#units=" + units;
    Path path = createImage("plain", items, "NETCDF_DIM_time=" + laterStep);
    assertRefused(() -> readFile(path), "unusable units", "--time");
    assertEquals("2020-08-15T00:00:00Z", readTime(path, "--time", "2020-08-15"));
    assertEquals(
        "2020-03-01T00:00:00Z",
        readTime(createImage("plain", items, "NETCDF_DIM_time=" + firstStep)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"-9223372036854775808", "-9.223372036854776e+18"})
  void numpyNotATimeIsMissing(String value) throws IOException {
    String item = "NETCDF_DIM_time=" + value;
    Path path = createImage("plain", "time#units=nanoseconds since 1970-01-01", item, item);
    assertRefused(() -> readFile(path), "--time");
  }

  @Test
  void findsScalingItemsWithoutBandItemsOrNodata() throws IOException {
    String axes =
        START
            + "x#scale_factor=2;row#axis=Y;row#scale_factor=2;NETCDF_DIM_z_DEF={1,6};z#add_offset=5;";
    assertEquals(7, decode(readFile(createImage("plain", axes)), "band_1")[1]);
    Path path = createImage("plain", axes + "sst#scale_factor=0.02;sst#add_offset=273");
    assertRefused(() -> readFile(path), "scale_factor=0.02 and add_offset=273.0");
  }

  @Test
  void scalingItemsDoNotApplyToAlphaBand() throws IOException {
    Path path = createImage("plain", START + "sst#scale_factor=0.02", "", "");
    Path sidecar = path.resolveSibling("image.tif.aux.xml");
    Files.writeString(
        sidecar,
        Files.readString(sidecar)
            .replace("band='1'>", "band='1'><Scale>0.5</Scale>")
            .replace("band='2'>", "band='2'><ColorInterp>Alpha</ColorInterp>"));
    assertEquals(3.5, decode(readFile(path), "band_1")[1]);
  }

  @ParameterizedTest
  @CsvSource({"degC, true", "kelvin, false"})
  void comparesFileUnitsOfBandWithLevel(String units, boolean expectsConflict) throws IOException {
    String item = "NETCDF_DIM_height=2";
    assertEquals(
        expectsConflict,
        Sources.haveOtherLabels(
            readSources(createImage("fractional", "units=K", item)).getOrDefault("band_1", ""),
            readSources(createImage("fractional", "units=" + units, item))
                .getOrDefault("band_1", "")));
  }

  @Test
  void readsBandWhoseScalingItemsChangeNoValue() throws IOException {
    Path path =
        createImage("plain", START, "NETCDF_VARNAME=sst;scale_factor=1;add_offset=0;UNITTYPE=K");
    assertEquals(7, decode(readFile(path), "band_1")[1]);
  }

  @ParameterizedTest
  @CsvSource({
    "NETCDF_DIM_level=500, NETCDF_DIM_level=850, true",
    "NETCDF_DIM_level=500, NETCDF_DIM_level=500.0, false",
    "NETCDF_DIM_depth=0.5, NETCDF_DIM_depth=10, true",
    "NETCDF_DIM_member=1, NETCDF_DIM_member=2, false",
    "GRIB_SHORT_NAME=50000-ISBL, GRIB_SHORT_NAME=85000-ISBL, true",
    "CENTRAL_WAVELENGTH_UM=0.665, wavelength=665;wavelength_units=Nanometers, false",
    "CENTRAL_WAVELENGTH_UM=0.665, wavelength=0.66500002;wavelength_units=Micrometers, false",
    "WAVELENGTH=842;WAVELENGTH_UNIT=nm, WAVELENGTH=865;WAVELENGTH_UNIT=nm, true",
    "wavelength=842, wavelength=865, true",
    "NETCDF_VARNAME=sst, NETCDF_VARNAME=chlor_a, true",
    "NETCDF_VARNAME=sst, NETCDF_VARNAME=Band1, false",
    "CENTRAL_WAVELENGTH_UM=0.665, CENTRAL_WAVELENGTH_UM=0.842, true",
    "CENTRAL_WAVELENGTH_UM=0.665, wavelength=490;wavelength_units=Nanometers, true",
    "CENTRAL_WAVELENGTH_UM=0.665, wavelength=655;wavelength_units=nm, true",
    "CENTRAL_WAVELENGTH_UM=2.2024, CENTRAL_WAVELENGTH_UM=2.1857, true",
    "CENTRAL_WAVELENGTH_UM=0.705, CENTRAL_WAVELENGTH_UM=0.74, true",
    "CENTRAL_WAVELENGTH_UM=0.443, CENTRAL_WAVELENGTH_UM=0.49, true",
    "CENTRAL_WAVELENGTH_UM=0.783, CENTRAL_WAVELENGTH_UM=0.833, true",
    "CENTRAL_WAVELENGTH_UM=0.865, CENTRAL_WAVELENGTH_UM=0.945, true",
    "CENTRAL_WAVELENGTH_UM=6.19, CENTRAL_WAVELENGTH_UM=7.34, true",
    "CENTRAL_WAVELENGTH_UM=0.7405, CENTRAL_WAVELENGTH_UM=0.7391, true",
    "CENTRAL_WAVELENGTH_UM=0.835, CENTRAL_WAVELENGTH_UM=0.865, true",
    "CENTRAL_WAVELENGTH_UM=0.469, CENTRAL_WAVELENGTH_UM=0.488, true",
    "CENTRAL_WAVELENGTH_UM=11.335, CENTRAL_WAVELENGTH_UM=10.895, true",
    "CENTRAL_WAVELENGTH_UM=0.599, CENTRAL_WAVELENGTH_UM=0.601, true"
  })
  void comparesLevelAndWavelengthOfOnlyBand(
      String firstItems, String secondItems, boolean expectsConflict) throws IOException {
    assertEquals(
        expectsConflict,
        Sources.haveOtherLabels(
            readSources(createImage("fractional", "level#units=hPa", firstItems))
                .getOrDefault("band_1", ""),
            readSources(createImage("fractional", "level#units=hPa", secondItems))
                .getOrDefault("band_1", "")));
  }

  @Test
  void refusesStartOfSeriesForStepWithoutTime() throws IOException {
    for (Path path :
        new Path[] {
          FIXTURES.resolve("warped_step.nc"),
          createImage("plain", SERIES),
          createImage("plain", START + TIME_UNITS, "NETCDF_DIM_time=*")
        }) {
      assertRefused(() -> readFile(path), "start of a series", "--time");
      assertEquals("2020-03-03T00:00:00Z", readTime(path, "--time", "2020-03-03"));
    }
  }

  @Test
  void takesStartTimeBesideSeveralLevels() throws IOException {
    assertEquals(
        "2020-03-01T00:00:00Z",
        readTime(createImage("plain", START + "NETCDF_DIM_level_VALUES={500,850}")));
  }

  @Test
  void takesTimeOfOnlyStepFromFileItems() throws IOException {
    assertEquals(
        "2020-03-03T00:00:00Z",
        readTime(createImage("plain", START + TIME_UNITS + "NETCDF_DIM_time_VALUES=2")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"[0. 1. 2.]", "[ 0.\n 12.]", "[0 1]", "[-1.197e+03 ...  2.000e+00]"})
  void refusesStartOfSeriesThatRioxarraySaved(String values) throws IOException {
    Path path = createImage("plain", START + "NETCDF_DIM_time_VALUES=" + values);
    assertRefused(() -> readFile(path), "start of a series", "--time");
    assertEquals("2020-03-03T00:00:00Z", readTime(path, "--time", "2020-03-03"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"time_VALUES=[0.]", "time_VALUES=[ 0. ]", "level_VALUES=[500. 850.]"})
  void usesStartOfSingleStepThatRioxarraySaved(String item) throws IOException {
    assertEquals(
        "2020-03-01T00:00:00Z", readTime(createImage("plain", START + "NETCDF_DIM_" + item)));
  }

  @Test
  void unpacksBandTime() throws IOException {
    assertEquals(
        "2020-03-03T00:00:00Z",
        readTime(createImage("plain", TIME_UNITS + "time#scale_factor=0.5", "NETCDF_DIM_time=4")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"9.969209968386869e+36", "9999999", "-9999", "-32767"})
  void refusesFillValueAsBandTime(String value) throws IOException {
    String fileItems = TIME_UNITS + "time#missing_value=-9999;NETCDF_DIM_time_DEF={2,3}";
    String item = "NETCDF_DIM_time=" + value;
    assertRefused(() -> readFile(createImage("plain", fileItems, item, item)), "no time", "--time");
    Path path = createImage("plain", fileItems, "NETCDF_DIM_time=2", item);
    assertRefused(() -> readFile(path), "band_2", "--variables");
    assertEquals("2020-03-03T00:00:00Z", readTime(path, "--variables", "band_1"));
  }

  @Test
  void givesLevelOneSourceInAnyOrderAndUnits() throws IOException {
    assertEquals(
        Map.of("band_1", "band[50000 Pa]", "band_2", "band[85000 Pa]"),
        readSources(
            createImage(
                "plain", "level#units=hPa", "NETCDF_DIM_level=500", "NETCDF_DIM_level=850")));
    assertEquals(
        Map.of("band_2", "band[50000 Pa]", "band_1", "band[85000 Pa]"),
        readSources(
            createImage(
                "plain", "plev#units=Pa", "NETCDF_DIM_plev=85000", "NETCDF_DIM_plev=50000")));
    assertEquals(
        Map.of(),
        readSources(createImage("plain", SERIES, "NETCDF_DIM_time=0", "NETCDF_DIM_time=1")));
  }

  @Test
  void givesConflictingSourcesToOtherFileUnits() throws IOException {
    Map<String, String> kelvin = readSources(createImage("plain", "units=K"));
    Map<String, String> celsius = readSources(createImage("plain", "units=degC"));
    assertTrue(
        Sources.haveOtherLabels(
            kelvin.getOrDefault("band_1", ""), celsius.getOrDefault("band_1", "")));
    assertEquals(kelvin, readSources(createImage("plain", "units=kelvin")));
  }
}

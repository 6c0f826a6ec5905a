package io.kelvin.ingest.geotiff;

import static io.kelvin.ingest.Readings.FIXTURES;
import static io.kelvin.ingest.Readings.assertRefused;
import static io.kelvin.ingest.Readings.decode;
import static io.kelvin.ingest.Readings.formatTimes;
import static io.kelvin.ingest.Readings.parseOptions;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.format.TileData;
import io.kelvin.ingest.LayerModel;
import io.kelvin.ingest.TileReader;
import io.kelvin.ingest.TileSource;
import io.kelvin.ingest.layout.Layout;
import io.kelvin.ingest.layout.LayoutRequest;
import io.kelvin.ingest.layout.Statements;
import io.kelvin.ingest.layout.Statements.Band;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class StatedPackingTest {
  private static final String TIME = "2026-06-01T00:00:00Z";
  private static final int SOURCE_LAYER = 3;

  @TempDir private Path directory;

  /** The second value of band_1 is 7 in the image "plain", and 7.5 in "fractional". */
  private Path createImage(String encoding, String firstBandXml) throws IOException {
    Path parent = Files.createTempDirectory(directory, "image");
    Files.writeString(
        parent.resolve("image.tif.aux.xml"),
        "<PAMDataset><PAMRasterBand band='1'>%s</PAMRasterBand></PAMDataset>"
            .formatted(firstBandXml));
    return Files.copy(
        FIXTURES.resolve("encoding_" + encoding + ".tif"), parent.resolve("image.tif"));
  }

  private static Statements createStatements(Band... bands) {
    return new Statements(
        Statements.Origin.STAC, TIME, List.of(bands), null, List.of("--stac=item.json"));
  }

  private static Statements createScaling(@Nullable Double scale, @Nullable Double offset) {
    return createStatements(new Band(scale, offset, List.of(), null, false, false, ""));
  }

  private static Layout createLayout(String... flags) {
    return Layout.fromOptions(parseOptions(flags));
  }

  private static LayoutRequest createRequest(Statements statements, Layout flags, Layout... saved) {
    return new LayoutRequest(flags, Layout.EMPTY, List.of(saved), statements, false, List.of());
  }

  private static TileData readTile(Path path, LayoutRequest request) {
    try (TileSource source = TileReader.open(path, request)) {
      return source.read();
    }
  }

  private static double readValue(Path path, Statements statements, Layout flags, Layout... saved) {
    return decode(readTile(path, createRequest(statements, flags, saved)), "band_1")[1];
  }

  private static Layout saveLayout(Path path, Statements statements, String... flags) {
    try (TileSource source =
        TileReader.open(path, createRequest(statements, createLayout(flags)))) {
      return source.getLayoutToSave();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"FILL", "SCALE"})
  void mergesEveryCombinationAsTheModelDoes(LayerModel.Property property) throws IOException {
    Path path = createImage("plain", "<Scale>10</Scale><NoDataValue>14</NoDataValue>");
    Path unscaled = createImage("plain", "<NoDataValue>14</NoDataValue>");
    TileData packed = readTile(unscaled, createRequest(createStatements(), Layout.EMPTY));
    for (LayerModel model : LayerModel.listCombinations(property, 4)) {
      Statements statements =
          createStatements(
              IntStream.range(0, 2)
                  .mapToObj(index -> createBand(model, index))
                  .toArray(Band[]::new));
      var request =
          new LayoutRequest(
              createLayout(model.formatFlags(0, "band_1", "band_2")),
              createLayout(model.formatFlags(1, "band_1", "band_2")),
              List.of(saveLayout(path, statements, model.formatFlags(2, "band_1", "band_2"))),
              statements,
              false,
              List.of());
      TileData tile = readTile(path, request);
      for (int index = 0; index < 2; index++) {
        String name = "band_" + (index + 1);
        assertArrayEquals(
            model.decode(index, decode(packed, name), index == 0 ? 10 : 1),
            decode(tile, name),
            model.toString());
      }
    }
  }

  private static Band createBand(LayerModel model, int index) {
    OptionalInt factor = model.findNumber(SOURCE_LAYER, index);
    boolean isScaled = model.property() == LayerModel.Property.SCALE && factor.isPresent();
    return new Band(
        isScaled ? Double.valueOf(factor.getAsInt()) : null,
        null,
        model.listFillValues(SOURCE_LAYER, index),
        null,
        false,
        false,
        "");
  }

  @Test
  void savesNoStatement() throws IOException {
    Statements statements =
        createStatements(new Band(2.0, 1.0, List.of(0.0), null, false, false, ""));
    assertEquals(
        Map.of("format", "geotiff", "variables", List.of("band_1")),
        saveLayout(createImage("plain", ""), statements, "--variables", "band_1").toJson());
  }

  @Test
  void savedScaleReplacesOnlyTheStatementThatItWasSavedFor() throws IOException {
    Path path = createImage("plain", "");
    Layout saved = saveLayout(path, createScaling(2.0, -1.0), "--scale", "2");
    for (Statements statements :
        List.of(createScaling(2.0, -1.0), createScaling(2.0, 0.0), createStatements())) {
      assertEquals(14, readValue(path, statements, Layout.EMPTY, saved));
    }
    assertRefused(
        () -> readValue(path, createScaling(3.0, 0.0), Layout.EMPTY, saved),
        "--stac=item.json --scale 2.0:0.0 --save-layout");
  }

  @ParameterizedTest
  @CsvSource({
    "plain, '', , false, 14",
    "plain, <Scale>3</Scale>, , false, 14",
    "plain, <Scale>3</Scale>, , true, 21",
    "fractional, <Scale>2</Scale>, uint16, true, 15",
    "fractional, '', float32, false, 15"
  })
  void appliesScalingThatFitsTheFile(
      String encoding,
      String xml,
      @Nullable String dataType,
      boolean isChosenByName,
      double expected)
      throws IOException {
    Statements statements =
        createStatements(new Band(2.0, 0.0, List.of(), dataType, isChosenByName, false, ""));
    assertEquals(
        expected,
        readValue(createImage(encoding, xml), statements, createLayout("--variables", "band_1")));
  }

  @ParameterizedTest
  @CsvSource({"fractional, ", "fractional, uint16", "plain, int64"})
  void refusesScalingOfAnotherType(String encoding, @Nullable String dataType) throws IOException {
    Path path = createImage(encoding, "");
    Statements statements =
        createStatements(new Band(2.0, 0.0, List.of(), dataType, false, false, ""));
    assertRefused(
        () -> readValue(path, statements, Layout.EMPTY),
        "unpacked already",
        "--scale band_1=2.0:0.0",
        "--scale band_1=1.0:0.0");
    Layout saved = saveLayout(path, statements, "--scale", "1");
    assertEquals(7, Math.floor(readValue(path, statements, Layout.EMPTY, saved)));
  }

  @Test
  void keepsThePartOfTheOwnScalingThatIsNotStated() throws IOException {
    assertEquals(
        20,
        readValue(
            createImage("plain", "<Scale>3</Scale>"), createScaling(null, -1.0), Layout.EMPTY));
    Path both = createImage("plain", "<Scale>3</Scale><Offset>5</Offset>");
    assertEquals(26, readValue(both, createScaling(3.0, null), Layout.EMPTY));
    assertRefused(() -> readValue(both, createScaling(2.0, null), Layout.EMPTY), "offset=5.0");
  }

  @Test
  void refusesUnscaledBandWhoseCollectionIsUnreadable() throws IOException {
    var statements =
        new Statements(Statements.Origin.STAC, TIME, List.of(), "HTTP status 403", List.of());
    Path path = createImage("plain", "");
    assertRefused(() -> readValue(path, statements, Layout.EMPTY), "HTTP status 403");
    assertRefused(() -> readValue(path, statements, createLayout("--scale", "1")), "give --fill");
    assertEquals(7, readValue(path, statements, createLayout("--scale", "1", "--fill", "nan")));
  }

  /** K1210. */
  @ParameterizedTest
  @CsvSource({
    "<Scale>3</Scale>, , , --fill",
    "'', 2, 0, --fill",
    "<NoDataValue>0</NoDataValue>, 2, , --scale"
  })
  void refusesBandWhoseUnreadableCollectionMayStateTheRest(
      String xml, @Nullable Double scale, @Nullable Double offset, String expectedFlag)
      throws IOException {
    List<Band> bands = createScaling(scale, offset).bands();
    var statements =
        new Statements(Statements.Origin.STAC, TIME, bands, "HTTP status 404", List.of());
    Path path = createImage("plain", xml);
    assertRefused(
        () -> readValue(path, statements, createLayout("--variables", "band_1")),
        "HTTP status 404); give " + expectedFlag);
  }

  /** K1316. After a permanent failure, each of these is read. */
  @ParameterizedTest
  @CsvSource({
    "plain, <Scale>3</Scale><NoDataValue>0</NoDataValue>, , its nodata value",
    "fractional, '', 0, its scaling",
    "plain, '', 0, its scaling"
  })
  void failsBandWhoseUnavailableCollectionMayStateItsPacking(
      String encoding, String xml, @Nullable Double nodata, String expectedText)
      throws IOException {
    List<Double> fillValues = nodata == null ? List.of() : List.of(nodata);
    var statements =
        new Statements(
            Statements.Origin.STAC,
            TIME,
            List.of(new Band(null, null, fillValues, null, false, false, "")),
            "HTTP status 503",
            true,
            List.of(),
            List.of(),
            0,
            List.of());
    Path path = createImage(encoding, xml);
    Layout saved = saveLayout(path, createStatements(), "--scale", "1");
    KelvinException failure =
        assertThrows(
            KelvinException.class,
            () -> readValue(path, statements, createLayout("--fill", "1"), saved));
    assertEquals(ErrorCode.DATA_UNAVAILABLE, failure.getCode());
    assertTrue(failure.getMessage().contains(expectedText), failure.getMessage());
    if (nodata != null) {
      assertWarning(path, createRequest(statements, createLayout("--scale", "1")), "not compared");
    }
  }

  @Test
  void warnsOfFloatBandWhoseCollectionIsUnreadable() throws IOException {
    var statements =
        new Statements(Statements.Origin.STAC, TIME, List.of(), "HTTP status 403", List.of());
    Path path = createImage("fractional", "");
    assertRefused(() -> readValue(path, statements, Layout.EMPTY), "give --fill");
    Layout flags = createLayout("--fill", "nan");
    assertEquals(7.5, readValue(path, statements, flags));
    assertWarning(path, createRequest(statements, flags), "HTTP status 403");
  }

  @Test
  void warnsOfFillFlagBesideUnreadableCollection() throws IOException {
    var statements =
        new Statements(Statements.Origin.STAC, TIME, List.of(), "HTTP status 404", List.of());
    Layout flags = createLayout("--scale", "1", "--fill", "7");
    assertWarning(createImage("plain", ""), createRequest(statements, flags), "HTTP status 404");
  }

  private static void assertWarning(Path path, LayoutRequest request, String expectedText) {
    try (TileSource source = TileReader.open(path, request)) {
      String warnings = source.getDescription().warnings().toString();
      assertTrue(warnings.contains(expectedText), warnings);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "'', int64, true, NaN",
    "<NoDataValue>14</NoDataValue>, int64, false, NaN",
    "<NoDataValue>14</NoDataValue>, int64, true, 21"
  })
  void ownScalingKeepsStatedFillValueUnlessFileReplacesIt(
      String xml, String dataType, boolean isFillChosenByName, double expected) throws IOException {
    Statements statements =
        createStatements(new Band(2.0, 0.0, List.of(7.0), dataType, true, isFillChosenByName, ""));
    assertEquals(
        expected,
        readValue(
            createImage("plain", "<Scale>3</Scale>" + xml),
            statements,
            createLayout("--variables", "band_1")));
  }

  @Test
  void refusesAnotherNumberOfBandsThanItemHas() throws IOException {
    Path path = createImage("plain", "");
    var statements =
        new Statements(
            Statements.Origin.STAC,
            TIME,
            createScaling(2.0, 0.0).bands(),
            null,
            false,
            List.of(),
            List.of(),
            5,
            List.of());
    assertRefused(() -> readValue(path, statements, Layout.EMPTY), "packing of 5 bands");
  }

  /** Release 0.6.0 saved no statement with a scale, and read the file in these ways. */
  @ParameterizedTest
  @CsvSource({"false, 21", "true, 14"})
  void scaleSavedAgainstNoStatementYieldsOnlyToItem(boolean isChosenByName, double expected)
      throws IOException {
    Path path = createImage("plain", "");
    Layout saved = createLayout("--scale", "2");
    Statements statements =
        createStatements(new Band(3.0, 0.0, List.of(), null, isChosenByName, false, ""));
    assertEquals(expected, readValue(path, statements, Layout.EMPTY, saved));
    assertWarning(path, createRequest(statements, Layout.EMPTY, saved), "source's scale=3.0");
  }

  @Test
  void statedTimePrecedesSavedTimeAndKeepsSavedScale() throws IOException {
    Layout saved =
        Layout.fromJson(
            Map.of("time", "2001-01-01", "scale", List.of("2"), "overrides", List.of("band_time")));
    Path path = createImage("plain", "");
    for (Statements statements : List.of(createStatements(), Statements.ofManifest(TIME))) {
      for (Layout layout : List.of(saved, saved.withoutOverrides(_ -> true))) {
        TileData tile = readTile(path, createRequest(statements, Layout.EMPTY, layout));
        assertEquals(TIME, formatTimes(tile).getFirst());
        assertEquals(14, decode(tile, "band_1")[1]);
      }
    }
  }

  @Test
  void itemTimeDoesNotReplaceDifferentTimesOfBands() {
    Path path = FIXTURES.resolve("grib_series.tif");
    assertRefused(() -> readValue(path, createStatements(), Layout.EMPTY), "different times");
    Layout flags = createLayout("--variables", "band_2");
    assertEquals(
        formatTimes(readTile(path, createRequest(Statements.NONE, flags))),
        formatTimes(readTile(path, createRequest(createStatements(), flags))));
  }

  @Test
  void refusesSidecarThatItCannotRead() throws IOException {
    Path path = createImage("plain", "");
    Path sidecar = path.resolveSibling("image.tif.aux.xml");
    Files.writeString(sidecar, "");
    assertRefused(() -> readValue(path, createStatements(), Layout.EMPTY), "is empty");
    Path compressed = Files.writeString(Files.move(sidecar, Path.of(sidecar + ".gz")), "gzip");
    assertRefused(() -> readValue(path, createStatements(), Layout.EMPTY), "decompress it");
    Files.delete(compressed);
    Files.createSymbolicLink(sidecar, directory.resolve("unmounted"));
    assertRefused(() -> readValue(path, createStatements(), Layout.EMPTY), "no regular file");
  }

  @Test
  void readsSidecarBesideTargetOfLink() throws IOException {
    Path link =
        Files.createSymbolicLink(
            directory.resolve("latest.tif"), createImage("plain", "<Scale>3</Scale>"));
    assertEquals(21, readValue(link, createStatements(), Layout.EMPTY));
  }
}

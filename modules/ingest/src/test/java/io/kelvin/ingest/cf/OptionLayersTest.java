package io.kelvin.ingest.cf;

import static io.kelvin.format.PackedType.FLOAT64;
import static io.kelvin.format.PackedType.INT16;
import static io.kelvin.ingest.Readings.assertRefused;
import static io.kelvin.ingest.Readings.decode;
import static io.kelvin.ingest.Readings.formatTimes;
import static io.kelvin.ingest.Readings.parseOptions;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.format.TileData;
import io.kelvin.ingest.LayerModel;
import io.kelvin.ingest.layout.Layout;
import io.kelvin.ingest.layout.LayoutRequest;
import io.kelvin.ingest.layout.Statements;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class OptionLayersTest {
  private static final double[] PACKED_VALUES = {1, 2, 3, 4, 5, 6, 7, 8, 9};

  private static MemoryFile createFile() {
    return MemoryFile.createPoints(PACKED_VALUES.length)
        .add("/a", "n=9", INT16, PACKED_VALUES)
        .set("scale_factor", FLOAT64, 10)
        .set("_FillValue", INT16, 9)
        .add("/b", "n=9", INT16, PACKED_VALUES);
  }

  private static Layout createLayout(String... flags) {
    return Layout.fromOptions(parseOptions(flags));
  }

  private static LayoutRequest createRequest(
      Layout flags, Layout layoutFile, Layout saved, Statements statements) {
    return new LayoutRequest(flags, layoutFile, List.of(saved), statements, false, List.of());
  }

  /** Each layer spells the keys in its own way. */
  @ParameterizedTest
  @EnumSource(LayerModel.Property.class)
  void mergesEveryCombinationAsTheModelDoes(LayerModel.Property property) {
    MemoryFile file = createFile();
    for (LayerModel model : LayerModel.listCombinations(property, 3)) {
      Layout saved = file.createLayoutToSave(List.of(), model.formatFlags(2, "a", "/b"));
      LayoutRequest request =
          createRequest(
              createLayout(model.formatFlags(0, "a", "b")),
              createLayout(model.formatFlags(1, "/a", "/b")),
              saved,
              Statements.NONE);
      TileData tile = file.read(request);
      double[] declaredValues = {1, 2, 3, 4, 5, 6, 7, 8, Double.NaN};
      assertArrayEquals(model.decode(0, declaredValues, 10), decode(tile, "a"), model.toString());
      assertArrayEquals(model.decode(1, PACKED_VALUES, 1), decode(tile, "b"), model.toString());
    }
  }

  @Test
  void scaleForAllVariablesKeepsSavedScaleOfCoordinate() {
    MemoryFile file = createFile();
    Layout saved = file.createLayoutToSave(List.of(), "--scale", "lon=-1", "--scale", "b=3");
    Layout extended = file.createLayoutToSave(List.of(saved), "--scale", "2");
    for (TileData tile :
        List.of(file.read(List.of(saved), "--scale", "2"), file.read(List.of(extended)))) {
      assertEquals(-8, decode(tile, "lon")[8]);
      assertEquals(2, decode(tile, "b")[0]);
    }
  }

  @Test
  void otherFillValueDoesNotDiscardThatOfInapplicableLayout() {
    List<Layout> saved =
        List.of(
            createFile()
                .add("/c", "n=9")
                .createLayoutToSave(List.of(), "--fill", "b=1", "--fill", "c=1"));
    assertRefused(() -> createFile().read(saved, "--fill", "b=2"), "--fill b=2.0 --fill b=1.0");
    assertEquals(Double.NaN, decode(createFile().read(saved, "--fill", "1"), "b")[0]);
    assertEquals(1, decode(createFile().read(saved, "--fill", "b=NaN"), "b")[0]);
  }

  @Test
  void takesTimeFromFirstLayerThatHasOne() {
    MemoryFile file = createFile();
    List<String> times =
        List.of(
            "2001-01-01T00:00:00Z",
            "2002-01-01T00:00:00Z",
            "2003-01-01T00:00:00Z",
            "2004-01-01T00:00:00Z",
            "2026-01-01T00:00:00Z");
    for (int mask = 0; mask < 16; mask++) {
      Layout[] layers = new Layout[3];
      for (int layer = 0; layer < layers.length; layer++) {
        int rank = layer == 2 ? 3 : layer; // The manifest precedes the saved layout.
        layers[layer] =
            (mask >> rank & 1) == 0
                ? Layout.EMPTY
                : Layout.fromJson(Map.of("time", times.get(rank)));
      }
      Statements statements = Statements.ofManifest((mask & 4) == 0 ? null : times.get(2));
      assertEquals(
          times.get(Integer.numberOfTrailingZeros(mask | 16)),
          formatTimes(file.read(createRequest(layers[0], layers[1], layers[2], statements)))
              .getFirst());
    }
  }

  private static TileData readAndSave(Layout saved, String... flags) {
    return createFile()
        .read(
            new LayoutRequest(
                createLayout(flags),
                Layout.EMPTY,
                List.of(saved),
                Statements.NONE,
                true,
                List.of()));
  }

  @Test
  void savingReplacesSavedFillValuesOfSameVariable() {
    TileData tile = readAndSave(createLayout("--fill", "a=1", "--fill", "/b=1"), "--fill", "b=2");
    assertEquals(Double.NaN, decode(tile, "a")[0]);
    assertEquals(1, decode(tile, "b")[0]);
    assertEquals(Double.NaN, decode(tile, "b")[1]);
    Layout shared = createLayout("--fill", "1");
    assertRefused(() -> readAndSave(shared, "--fill", "b=2"), "for b alone");
    assertEquals(1, decode(readAndSave(shared, "--fill", "b=2", "--fill", "nan"), "b")[0]);
  }

  @Test
  void ignoresStacStatements() {
    var band = new Statements.Band(5.0, null, List.of(1.0), null, false, false, "");
    var statements =
        new Statements(Statements.Origin.STAC, "2004-01-01", List.of(band), null, List.of());
    TileData tile =
        createFile().read(createRequest(Layout.EMPTY, Layout.EMPTY, Layout.EMPTY, statements));
    assertEquals(1, decode(tile, "b")[0]);
    assertEquals("2026-01-01T00:00:00Z", formatTimes(tile).getFirst());
  }
}

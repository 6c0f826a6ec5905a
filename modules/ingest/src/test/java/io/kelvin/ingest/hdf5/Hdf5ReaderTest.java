package io.kelvin.ingest.hdf5;

import static io.kelvin.ingest.Readings.assertRefused;
import static io.kelvin.ingest.Readings.decode;
import static io.kelvin.ingest.Readings.readFixture;
import static java.lang.Double.NaN;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.format.TileData;
import io.kelvin.ingest.Readings;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Container;
import io.kelvin.ingest.source.InputFile;
import io.kelvin.ingest.source.NumericArray;
import io.kelvin.ingest.source.SourceVariable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class Hdf5ReaderTest {
  @ParameterizedTest
  @ValueSource(strings = {"layouts_earliest.h5", "layouts_v110.h5"})
  void readsEveryLayoutAndChunkIndex(String fileName) throws IOException {
    try (InputFile file = new InputFile(Readings.FIXTURES.resolve(fileName))) {
      Container container = Hdf5Reader.parse(file).orElseThrow();
      assertEquals(17, container.variables().size());
      container.variables().forEach(Hdf5ReaderTest::checkPattern);
      assertEquals(
          List.of("/external_link", "/text"),
          container.unreadable().stream().map(Container.Unreadable::path).toList());

      Attributes attributes =
          container.variables().stream()
              .filter(variable -> variable.path().equals("/nested/annotated"))
              .findFirst()
              .orElseThrow()
              .attributes();
      assertEquals(43, attributes.values().size());
      assertEquals("°C", attributes.getText("units"));
      assertEquals(39L, attributes.getNumbers("number_39").getNumber(0));
      assertEquals("huge_1".repeat(700), attributes.getText("huge_1"));
    }
  }

  private static void checkPattern(SourceVariable variable) {
    NumericArray array = NumericArray.allocate(variable.type(), variable.getElementCount());
    BitSet unwritten = variable.storage().read(array, variable.getShape());
    NumericArray stepAttribute = variable.attributes().getNumbers("written_step");
    int step = stepAttribute == null ? 1 : stepAttribute.getNumber(0).intValue();
    double[] expected = Readings.createPattern(array.getLength(), 0);
    for (int index = 0; index < expected.length; index++) {
      assertEquals(
          index % step == 0 ? expected[index] : NaN,
          unwritten.get(index) ? NaN : array.getNumber(index).doubleValue(),
          variable.path());
    }
  }

  @Test
  void makesUnwrittenElementsMissing() {
    TileData tile =
        readFixture(
            "unwritten.h5",
            "--variables",
            "no_fill",
            "--variables",
            "dataset_fill",
            "--variables",
            "floats",
            "--variables",
            "never_allocated");
    assertArrayEquals(new double[] {0, 255, NaN, NaN, NaN, NaN}, decode(tile, "no_fill"));
    assertArrayEquals(new double[] {0, 1, 2, NaN, NaN, NaN}, decode(tile, "dataset_fill"));
    assertArrayEquals(new double[] {NaN, NaN, NaN, NaN, 0, 1}, decode(tile, "floats"));
    assertArrayEquals(new double[] {NaN, NaN, NaN, NaN, NaN, NaN}, decode(tile, "never_allocated"));
  }

  @Test
  void refusesUnsupportedFilterInsteadOfSkippingVariable() {
    assertRefused(() -> readFixture("unwritten.h5"), "/scale_offset", "filter 6", "--variables");
  }

  @Test
  void computesPublishedLookup3Value() {
    byte[] text = "Four score and seven years ago".getBytes(StandardCharsets.US_ASCII);
    assertEquals(0x17770551, Checksums.computeLookup3(ByteBuffer.wrap(text)));
  }
}

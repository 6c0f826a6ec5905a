package io.kelvin.ingest.cf;

import static io.kelvin.format.PackedType.FLOAT32;
import static io.kelvin.format.PackedType.FLOAT64;
import static io.kelvin.format.PackedType.INT16;
import static io.kelvin.format.PackedType.INT32;
import static io.kelvin.format.PackedType.INT64;
import static io.kelvin.format.PackedType.INT8;
import static io.kelvin.format.PackedType.UINT16;
import static io.kelvin.format.PackedType.UINT8;
import static io.kelvin.ingest.Readings.assertRefused;
import static io.kelvin.ingest.Readings.decode;
import static java.lang.Double.NaN;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.format.PackedType;
import io.kelvin.format.TileData;
import io.kelvin.format.TileEncoder;
import io.kelvin.format.TileIndex;
import io.kelvin.format.TileValidator;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PackingTest {
  static MemoryFile createFile(PackedType type, double... values) {
    return MemoryFile.createPoints(values.length).add("/v", "n=" + values.length, type, values);
  }

  static void assertDecodes(MemoryFile file, double... expected) {
    assertArrayEquals(expected, decode(file.read(), "v"));
  }

  @Test
  void float64ScaleOfOneMakesTheDecodedTypeFloat64() {
    MemoryFile file = MemoryFile.createPoints(2);
    file.add("/scaled", "n=2", PackedType.FLOAT32).set("scale_factor", PackedType.FLOAT64, 1);
    file.add("/offset", "n=2", PackedType.FLOAT32).set("add_offset", PackedType.FLOAT64, 0);
    file.add("/narrow", "n=2", PackedType.FLOAT32).set("scale_factor", PackedType.FLOAT32, 1);
    file.add("/other", "n=2", PackedType.FLOAT32).set("ScaleFactor", PackedType.FLOAT64, 1);
    file.add("/plain", "n=2", PackedType.FLOAT32);
    TileIndex index =
        TileValidator.validate(ByteBuffer.wrap(TileEncoder.encode(file.read()).bytes()));
    assertEquals(
        List.of("narrow", "other", "plain"),
        Stream.of("scaled", "offset", "narrow", "other", "plain")
            .filter(name -> index.decodesToFloat32(index.getColumnIndex(name)))
            .toList());
  }

  @Test
  void appliesUnsignedToValuesAndAttributes() {
    assertDecodes(
        createFile(INT8, -56, -1, 10).set("_FillValue", INT8, -1).set("_Unsigned", "true"),
        200,
        NaN,
        10);
    assertDecodes(
        createFile(INT8, -56, -1, 10).set("_FillValue", INT8, -1).set("_Unsigned", "false"),
        -56,
        NaN,
        10);
    assertDecodes(
        createFile(INT16, -7, -5).set("_Unsigned", "TRUE").set("valid_range", INT16, 0, -6),
        65529,
        NaN);
    assertDecodes(
        createFile(INT64, 8)
            .set("_Unsigned", "true")
            .set("valid_max", INT64, -1)
            .set("valid_range", INT64, 0, 7),
        NaN);
  }

  @Test
  void usesDefaultFillExceptForBytesAndUnsigned() {
    assertDecodes(createFile(INT16, -32767, 1), NaN, 1);
    assertDecodes(createFile(FLOAT32, 9.969209968386869e36, 1), NaN, 1);
    assertDecodes(createFile(INT16, -32767, 1).set("_FillValue", INT16, 1), -32767, NaN);
    assertDecodes(createFile(INT16, -32767).set("_Unsigned", "false"), -32767);
    assertDecodes(createFile(UINT8, 255), 255);
    assertDecodes(createFile(UINT8, 1, 2, 3, 255).set("_FillValue", UINT8, 255), 1, 2, 3, NaN);
  }

  @Test
  void reportsValuesOutsideValidRange() {
    MemoryFile file =
        createFile(INT16, 5000, 12000)
            .set("scale_factor", FLOAT64, 0.01)
            .set("valid_range", INT16, 0, 10000);
    assertDecodes(file, 50, NaN);
    assertEquals(Map.of("v", 1L), TileEncoder.encode(file.read()).removedByRangeCounts());
  }

  @Test
  void comparesFloatingPointRangeWithUnpackedValues() {
    assertDecodes(
        createFile(INT16, 5000, 12000)
            .set("scale_factor", FLOAT64, 0.0001)
            .set("valid_range", FLOAT32, -0.2, 1),
        0.5,
        NaN);
  }

  @ParameterizedTest
  @CsvSource({
    // In packed units, by the attributes.
    "INT32, 1e-6, 0, 500, 3.6e8, 200500000, 400",
    "INT16, 1e-4, 0, -100, 16000, 16000, 20000",
    "UINT8, 0.01, 0, 0, 100, 100, 251",
    "UINT8, 1, 200, 0, 254, 100, 255",
    // In packed units, by the values.
    "INT32, 0.01, 0, 15000, 35000, 28000, 40000",
    // In unpacked units, though wider than the type can hold.
    "INT16, 0.001, 0, 0, 100, 20000, -5",
    "INT16, 0.0123456, 1000, 700, 20000, -5000, -32000",
    "INT16, 0.01, 0, 150, 350, 28000, 200"
  })
  void findsUnitsOfFloatingPointRange(
      PackedType type,
      double scale,
      double offset,
      double min,
      double max,
      double valid,
      double invalid) {
    double expected = valid * scale + offset;
    assertDecodes(
        createFile(type, valid, valid, invalid)
            .set("scale_factor", FLOAT64, scale)
            .set("add_offset", FLOAT64, offset)
            .set("valid_range", FLOAT32, min, max),
        expected,
        expected,
        NaN);
  }

  @Test
  void readsSignedRangeOfUnsignedType() {
    MemoryFile file = createFile(UINT8, 1, 200, 255);
    assertDecodes(file.set("valid_min", INT8, 0).set("valid_max", INT8, -2), 1, 200, NaN);
    assertDecodes(file.set("_Unsigned", "true"), 1, 200, NaN);
    assertDecodes(file.set("valid_min", INT8, -100), NaN, 200, NaN);
    assertDecodes(file.set("valid_max", INT8, 100), 1, NaN, NaN);
    assertDecodes(file.set("valid_min", INT8, -128).set("valid_max", INT8, 127), 1, 200, 255);
  }

  @Test
  void ignoresRangeOfBitFlags() {
    MemoryFile file =
        createFile(INT16, 4096, -32768, 7)
            .set("flag_masks", INT16, 1, 2, 4096)
            .set("valid_range", INT32, 0, 2047)
            .set("_FillValue", INT16, 7);
    assertDecodes(file, 4096, -32768, NaN);
    assertArrayEquals(new double[] {4096, NaN, NaN}, decode(file.read("--valid-range", "0:"), "v"));
  }

  @Test
  void neverAppliesEmptyRange() {
    assertDecodes(createFile(INT16, -5, 91).set("valid_range", INT16, 90, -90), -5, NaN);
    assertDecodes(createFile(INT16, -5, 91).set("valid_range", INT16, 0, 0), -5, 91);
    MemoryFile file =
        createFile(FLOAT32, 3).set("valid_min", FLOAT32, 5).set("valid_max", FLOAT32, 1);
    assertRefused(file::read, "--valid-range /v=none");
    assertArrayEquals(new double[] {3}, decode(file.read("--valid-range", "/v=none"), "v"));
  }

  @Test
  void appliesRangeOfDigitalNumbers() {
    assertDecodes(createFile(UINT16, 5, 65533).set("Maximum_valid_DN", UINT16, 65531), 5, NaN);
  }

  @Test
  void usesFloat32ArithmeticOnlyForNarrowTypesAndFloat32Attributes() {
    assertDecodes(createFile(INT16, 123).set("scale_factor", FLOAT32, 0.01), 123 * 0.01f);
    assertDecodes(createFile(INT32, 123).set("scale_factor", FLOAT32, 0.01), 123 * (double) 0.01f);
    assertDecodes(
        createFile(INT16, 123).set("scale_factor", FLOAT32, 0.01).set("add_offset", FLOAT64, 1),
        123 * (double) 0.01f + 1);
  }

  @Test
  void readsNumbersWrittenAsTextAndHdfEosNames() {
    assertDecodes(
        createFile(INT16, -999, 4, 101)
            .set("missing_value", "-999")
            .set("scale_factor", "0.5")
            .set("valid_range", "-999, 100"),
        NaN,
        2,
        NaN);
    assertDecodes(
        createFile(INT16, -9, 4)
            .set("MissingValue", INT16, -9)
            .set("ScaleFactor", FLOAT64, 2)
            .set("Offset", FLOAT64, 1),
        NaN,
        9);
    assertRefused(
        () -> createFile(INT16, 1).set("scale_factor", "none").read(), "/v", "scale_factor");
  }

  @Test
  void appliesOverridesToVariablesButNotCoordinates() {
    MemoryFile file = createFile(INT16, 0, 1, 9).set("valid_max", INT16, 5);
    TileData tile = file.read("--fill", "0", "--valid-range", "v=none");
    assertArrayEquals(new double[] {NaN, 1, 9}, decode(tile, "v"));
    assertArrayEquals(new double[] {0, 1, 2}, decode(tile, "lat"));
    assertArrayEquals(new double[] {NaN, 1, 2}, decode(file.read("--fill", "lat=0"), "lat"));
    assertRefused(() -> file.read("--fill", "w=0"), "--fill w", "/v");
  }

  @Test
  void countsReadingsWithFillInCoordinates() {
    MemoryFile file =
        MemoryFile.createWithStartTime()
            .add("/lat", "n=3", NaN, 10.5, 10.5)
            .add("/lon", "n=3", NaN, -999, 20.5);
    assertEquals(2, TileEncoder.encode(file.read()).invalidCoordinateCount());
  }
}

package io.kelvin.format;

import static java.lang.Double.NaN;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.kelvin.core.KelvinException;
import java.math.BigInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PackedColumnTest {
  private static final Packing NONE = Packing.IDENTITY;

  @Test
  void signednessAppliesBeforeTheFillValue() {
    byte[] bytes = {-56, -1, 10};
    assertDecoded(PackedType.UINT8, bytes, NONE.withMissingValues(255), 200, NaN, 10);
    assertDecoded(PackedType.INT8, bytes, NONE.withMissingValues(-1), -56, NaN, 10);
    assertDecoded(PackedType.UINT32, new int[] {-1}, NONE, 4294967295.0);
  }

  @Test
  void rangesApplyInPackedOrUnpackedUnits() {
    short[] shorts = {5000, 12000};
    Packing scaled = NONE.withScaling(0.0001, 0, false);
    assertDecoded(PackedType.INT16, shorts, scaled.withPackedRange(0, 10000), 0.5, NaN);
    assertDecoded(PackedType.INT16, shorts, scaled.withUnpackedRange(-0.2f, 1f), 0.5, NaN);
  }

  @Test
  void float32ArithmeticRoundsEachOperation() {
    short[] shorts = {1234};
    assertDecoded(
        PackedType.INT16, shorts, NONE.withScaling(0.005f, 273.15f, true), 1234 * 0.005f + 273.15f);
    assertDecoded(
        PackedType.INT16, shorts, NONE.withScaling(0.005, 273.15, false), 1234 * 0.005 + 273.15);
  }

  @Test
  void nonFiniteValuesAreMissingAndNegativeZeroIsZero() {
    float[] floats = {-0f, Float.NaN, Float.NEGATIVE_INFINITY, 3e38f};
    assertDecoded(PackedType.FLOAT32, floats, NONE, 0, NaN, NaN, 3e38f);
    assertDecoded(PackedType.FLOAT32, floats, NONE.withScaling(2, -0.0, true), 0, NaN, NaN, NaN);
    assertDecoded(PackedType.FLOAT64, new double[] {-0.0}, NONE, 0);
  }

  @Test
  void float64AttributesOfAFloat32VariableAreRounded() {
    Packing packing = NONE.withMissingValues(-999.9).withPackedRange(null, 0.1);
    assertDecoded(PackedType.FLOAT32, new float[] {-999.9f, 0.1f}, packing, NaN, 0.1f);
  }

  @Test
  void integersAbove53BitsAreComparedExactly() {
    long fill = Long.MIN_VALUE + 2;
    assertDecoded(
        PackedType.INT64, new long[] {fill, fill + 1}, NONE.withMissingValues(fill), NaN, -0x1p63);
    long limit = 1L << 60;
    assertDecoded(
        PackedType.INT64,
        new long[] {limit, limit + 1},
        NONE.withPackedRange(0, limit),
        0x1p60,
        NaN);
    long[] unsigned = {-2, -1};
    assertDecoded(PackedType.UINT64, unsigned, NONE.withMissingValues(-2L), NaN, 0x1p64);
    Packing exactFill = NONE.withMissingValues(new BigInteger("18446744073709551614"));
    assertDecoded(PackedType.UINT64, unsigned, exactFill, NaN, 0x1p64);
  }

  @Test
  void decodesArraysOfAnyLength() {
    assertDecoded(PackedType.INT32, new int[0], NONE);
    int[] ints = IntStream.range(0, 40_000).toArray();
    assertDecoded(PackedType.INT32, ints, NONE, IntStream.of(ints).asDoubleStream().toArray());
  }

  @Test
  void rejectsAScaleThatIsNotFinite() {
    assertEquals(
        "scale_factor NaN and add_offset 0.0 must be finite",
        assertThrows(KelvinException.class, () -> NONE.withScaling(NaN, 0, false)).getMessage());
  }

  private static void assertDecoded(
      PackedType type, Object values, Packing packing, double... expected) {
    assertArrayEquals(
        expected,
        new PackedColumn("v", "", type, values, Strides.PER_COLUMN, packing).decodeValues());
  }
}

package io.kelvin.format;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlaneEncoderTest {
  /** Its pages are not whole groups of residuals. */
  private static final Shape SHAPE = Shape.ofRows(120, 101);

  private static final int FILL_VALUE = 77;

  private final Random random = new Random(1);

  @Test
  void rareFlagDoesNotWidenOtherValues() {
    assertBitsBelow(0.8, () -> random.nextInt(100) == 0 ? 257 : 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5, 20})
  void outliersOfAnyWidthAreSplitOff(int width) {
    assertBitsBelow(
        width + 6,
        () ->
            switch (random.nextInt(30)) {
              case 0 -> FILL_VALUE;
              case 1 -> random.nextInt();
              default -> Integer.MIN_VALUE + random.nextInt(1 << width);
            });
  }

  @Test
  void signedStepsWithHeavyTailsAreSplit() {
    int[] values = new int[SHAPE.getReadingCount()];
    for (int i = SHAPE.columnCount(); i < values.length; i++) {
      values[i] = values[i - SHAPE.columnCount()] + (int) (4 / random.nextDouble(-1, 1));
    }
    assertBitsBelow(8, IntStream.of(values).iterator()::nextInt);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 1000, 7_000_001})
  void commonFactorIsRemoved(int factor) {
    assertBitsBelow(
        8.5,
        () -> random.nextInt(999) == 0 ? FILL_VALUE : 12_345 + factor * random.nextInt(-128, 128));
  }

  @Test
  void differencesThatOverflowStayExact() {
    assertBitsBelow(32.5, () -> 1_000_000_000 * random.nextInt(-2, 3));
    assertBitsBelow(1.2, () -> random.nextBoolean() ? 0 : Integer.MIN_VALUE);
  }

  private static void assertBitsBelow(double maxBits, IntSupplier generator) {
    int[] values = IntStream.generate(generator).limit(SHAPE.getReadingCount()).toArray();
    Packing packing = Packing.IDENTITY.withMissingValues(FILL_VALUE);
    PackedColumn origin =
        new PackedColumn("c", "", PackedType.INT32, new int[1], Strides.PER_TILE, packing);
    List<PackedColumn> variables =
        List.of(
            new PackedColumn("x", "", PackedType.INT32, values, SHAPE.getDenseStrides(), packing),
            RandomTiles.createIndexColumn(SHAPE));
    PackedColumn time = PackedColumn.ofTime(new long[1], Strides.PER_TILE);
    EncodedTile tile = RoundTrip.checkTile(new TileData(SHAPE, origin, origin, time, variables));
    int length =
        TileIndex.parse(ByteBuffer.wrap(tile.bytes()))
            .getLength(0, TileIndex.FIRST_VARIABLE_COLUMN);
    double bits = 8.0 * length / values.length;
    assertTrue(bits < maxBits, bits + " bits per value");
  }
}

package io.kelvin.aggregate;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ColumnCodecTest {
  private final Random random = new Random(5);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3, 7, 8, 9, 63, 511, 512, 513, 1500})
  void everyWidthSurvivesWithinTheSizeBound(int length) {
    for (int width = 0; width <= Long.SIZE; width++) {
      long mask = width == 0 ? 0 : -1L >>> (Long.SIZE - width);
      int shift = random.nextInt(Long.SIZE - width + 1);
      long base = Long.MIN_VALUE + (shift + width < Long.SIZE ? random.nextInt(1000) : 0);
      long[] values = random.longs(length + ColumnCodec.PADDING).toArray();
      for (int index = 0; index < length; index++) {
        values[index] = base + ((values[index] & mask) << shift);
      }
      long[] expected = Arrays.copyOf(values, length);
      ByteBuffer bytes =
          Buffers.allocate(ColumnCodec.getMaxBytes(1, length, Math.ceilDiv(width, Byte.SIZE)));
      ColumnCodec.writeColumn(values, length, bytes);

      long[] decoded = new long[values.length];
      ColumnCodec.readColumn(bytes.flip(), length, decoded);
      assertArrayEquals(expected, Arrays.copyOf(decoded, length), "width " + width);
      assertFalse(bytes.hasRemaining());
    }
  }

  @Test
  void outlierWidensOnlyItsFrame() {
    int length = 2 * ColumnCodec.FRAME_LENGTH;
    long[] values = random.longs(length + ColumnCodec.PADDING, 0, 8).toArray();
    values[0] = (1L << 40) - 1;
    ByteBuffer bytes = Buffers.allocate(ColumnCodec.getMaxBytes(1, length, Long.BYTES));
    ColumnCodec.writeColumn(values, length, bytes);
    assertEquals(2 * 10 + ColumnCodec.FRAME_LENGTH * (40 + 3) / Byte.SIZE, bytes.position());
  }
}

package io.kelvin.result;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Random;
import net.jpountz.lz4.LZ4Factory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The decoder uses the LZ4 library, so a round trip checks the compressor against it. */
final class BloscFrameTest {
  /** Returns elements whose byte planes have runs of random lengths up to {@code maxRunLength}. */
  private static byte[] generateElements(
      Random random, int elementCount, int elementBytes, int maxRunLength) {
    byte[] bytes = new byte[elementCount * elementBytes];
    for (int plane = 0; plane < elementBytes; plane++) {
      for (int element = 0; element < elementCount; ) {
        byte value = (byte) random.nextInt();
        int end = Math.min(elementCount, element + 1 + random.nextInt(maxRunLength));
        for (; element < end; element++) {
          bytes[element * elementBytes + plane] = value;
        }
      }
    }
    return bytes;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 127, 128, 129, 270, 1001, 32768, 32769, 32768 + 127, 100_003})
  void roundTripRestoresEveryByte(int elementCount) {
    Random random = new Random(elementCount);
    for (int elementBytes : new int[] {4, 8}) {
      for (int maxRunLength : new int[] {1, 9, 12, 30, 600, 1 << 20}) {
        for (int trial = 0; trial <= 20_000 / elementCount; trial++) {
          byte[] bytes = generateElements(random, elementCount, elementBytes, maxRunLength);
          ByteBuffer source = ByteBuffer.allocate(bytes.length + 3).position(3).put(bytes);
          byte[] frame = BloscEncoder.encodeFrame(source.position(3), elementBytes);
          assertEquals(3, source.position());
          assertTrue(frame.length <= bytes.length + 16);
          assertArrayEquals(bytes, BloscFrame.decodeFrame(frame, bytes.length));
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {128, 270, 4096, 32768, 100_003})
  void roundTripRestoresRunsOfWholeElements(int elementCount) {
    Random random = new Random(elementCount);
    for (int trial = 0; trial < 40 + 500_000 / elementCount; trial++) {
      int elementBytes = 4 << (trial % 2);
      byte[] bytes = generateElements(random, elementCount, elementBytes, 1 << random.nextInt(6));
      int maxRunLength = 32 << random.nextInt(10);
      int maxDistance = 1 << random.nextInt(16);
      for (int element = random.nextInt(maxDistance); element < elementCount; ) {
        int end = Math.min(elementCount, element + 1 + random.nextInt(maxRunLength));
        for (int index = (element + 1) * elementBytes; index < end * elementBytes; index++) {
          bytes[index] = bytes[index - elementBytes];
        }
        element = end + random.nextInt(maxDistance);
      }
      byte[] frame = BloscEncoder.encodeFrame(ByteBuffer.wrap(bytes), elementBytes);
      assertArrayEquals(bytes, BloscFrame.decodeFrame(frame, bytes.length));
    }
  }

  @Test
  void decodesAnUnshuffledFrame() {
    byte[] bytes = generateElements(new Random(1), 4096, Integer.BYTES, 2);
    byte[] stream = LZ4Factory.safeInstance().fastCompressor().compress(bytes);
    int streamOffset = BloscFrame.HEADER_BYTES + Integer.BYTES;
    ByteBuffer frame =
        ByteBuffer.allocate(streamOffset + Integer.BYTES + stream.length)
            .order(ByteOrder.LITTLE_ENDIAN);
    frame.put(new byte[] {BloscFrame.FORMAT_VERSION, 1, BloscFrame.LZ4_FLAGS, 1});
    frame.putInt(bytes.length).putInt(bytes.length).putInt(frame.capacity());
    frame.putInt(streamOffset).putInt(stream.length).put(stream);
    assertArrayEquals(bytes, BloscFrame.decodeFrame(frame.array(), bytes.length));
  }

  @Test
  void constantElementsShrinkAHundredfold() {
    assertTrue(BloscEncoder.encodeFrame(ByteBuffer.allocate(1 << 20), 4).length < (1 << 20) / 100);
  }

  @Test
  void truncatedFrameIsRejected() {
    byte[] bytes = generateElements(new Random(1), 500, 4, 50);
    byte[] frame = BloscEncoder.encodeFrame(ByteBuffer.wrap(bytes), 4);
    for (int length = 0; length < frame.length; length++) {
      byte[] truncated = Arrays.copyOf(frame, length);
      assertThrows(
          IllegalArgumentException.class, () -> BloscFrame.decodeFrame(truncated, bytes.length));
    }
  }
}

package io.kelvin.ingest.source;

import static io.kelvin.ingest.Readings.assertRefused;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.zip.Deflater;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class DecodingStepsTest {
  @Property(tries = 300)
  void interleavesPlanes(
      @ForAll @IntRange(max = 9) int start,
      @ForAll @IntRange(max = 70) int count,
      @ForAll @IntRange(min = 1, max = 8) int width) {
    byte[] planes = new byte[start + count * width];
    new Random(count).nextBytes(planes);
    byte[] elements = new byte[planes.length];
    BytePlanes.interleave(planes, elements, start, count, width);
    for (int index = 0; index < count * width; index++) {
      assertEquals(planes[start + index % width * count + index / width], elements[start + index]);
    }
  }

  @Test
  void bothInflatersVerifyLengthAndChecksum() {
    byte[] content = new byte[1000];
    Arrays.fill(content, 100, 300, (byte) 5);
    byte[] stream = new byte[200];
    int length;
    try (Deflater deflater = new Deflater()) {
      deflater.setInput(content);
      deflater.finish();
      length = deflater.deflate(stream);
    }
    byte[] corrupt = stream.clone();
    corrupt[length - 1] ^= 1;
    for (BlockBuffer.Step step :
        List.<BlockBuffer.Step>of(Decompressors::inflate, Decompressors::inflateWithJdk)) {
      byte[] output = new byte[content.length];
      assertEquals(content.length, step.apply(stream, length, output, output.length));
      assertArrayEquals(content, output);
      assertRefused(() -> step.apply(stream, length, output, output.length - 1), "deflate");
      assertRefused(() -> step.apply(corrupt, length, output, output.length), "deflate");
    }
  }
}

package io.kelvin.format;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class RiceCodeTest {
  private static final int CAPACITY = ColumnChunk.getCapacity(TileIndex.MAX_CHUNK_READINGS);

  private final RiceEncoder encoder = new RiceEncoder(CAPACITY);
  private final ResidualReader reader = new ResidualReader();

  @Property(tries = 1500)
  void bothDecodersRestoreAnyResidualsInPagesOfAnyLength(@ForAll long seed) {
    Random random = new Random(seed);
    int count = random.nextInt(8) == 0 ? TileIndex.MAX_CHUNK_READINGS : 1 + random.nextInt(3000);
    int[] expected = createResiduals(count, random);
    ByteWriter output = new ByteWriter();
    encoder.writeResiduals(expected, count, random.nextBoolean(), random.nextInt(3), output);
    assertArrayEquals(expected, ScalarDecoder.decodeValues(output.getBytes(), count));

    ByteReader input = new ByteReader(output.getBytes());
    reader.open(input, count, true);
    assertEquals(0, input.getRemainingLength());
    int addend = random.nextInt();
    reader.setAddend(addend);
    int[] actual = new int[count];
    for (int start = 0, length; start < count; start += length) {
      length = Math.min(count - start, random.nextBoolean() ? 1024 : random.nextInt(1025));
      System.arraycopy(reader.readResiduals(length), 0, actual, start, length);
    }
    assertArrayEquals(Arrays.stream(expected).map(value -> value + addend).toArray(), actual);
  }

  /** Mixes runs of different magnitudes, zeros and outliers. */
  private static int[] createResiduals(int count, Random random) {
    int[] residuals = new int[count];
    int runLength = 1 << random.nextInt(15);
    double zeroShare = random.nextBoolean() ? 0 : Math.sqrt(random.nextDouble());
    double outlierShare = random.nextBoolean() ? 0 : Math.pow(random.nextDouble(), 4);
    boolean hasSigns = random.nextBoolean();
    for (int i = 0, width = 0; i < count; i++) {
      width = i % runLength == 0 ? random.nextInt(34) - 2 : width;
      int value = (int) Math.scalb(random.nextGaussian(), width);
      value = random.nextDouble() < outlierShare ? random.nextInt() >> random.nextInt(32) : value;
      residuals[i] = random.nextDouble() < zeroShare ? 0 : hasSigns ? value : Math.abs(value);
    }
    return residuals;
  }
}

package io.kelvin.synthetic;

import java.util.Random;
import java.util.SplittableRandom;

/** The random numbers of one tile. One 64-bit draw yields five normal deviates. */
final class Noise {
  private static final int TABLE_BITS = 12;
  private static final float[] DEVIATES = new float[1 << TABLE_BITS];

  static {
    Random random = new Random(1);
    for (int i = 0; i < DEVIATES.length; i += 2) {
      DEVIATES[i] = (float) random.nextGaussian();
      DEVIATES[i + 1] = -DEVIATES[i];
    }
  }

  private Noise() {}

  static SplittableRandom createGenerator(long seed, int tileIndex) {
    return new SplittableRandom(new SplittableRandom(seed).nextLong() ^ tileIndex).split();
  }

  /** Returns deviate {@code index}, from 0 to 4, of a draw. */
  static float getNormal(long draw, int index) {
    return DEVIATES[(int) (draw >>> (index * TABLE_BITS)) & (DEVIATES.length - 1)];
  }
}

package io.kelvin.ingest.jpeg2000;

import io.kelvin.ingest.source.Failures;

/** Decodes the bit planes of one code-block, by the three coding passes of T.800, Annex D. */
final class BlockDecoder {
  private static final int MAX_PLANE_COUNT = 30;
  private static final int STRIPE_HEIGHT = 4;

  // A sample's flags: which neighbours are significant, which of them are negative, and its state.
  private static final int NORTH = 1;
  private static final int SOUTH = 2;
  private static final int WEST = 4;
  private static final int EAST = 8;
  private static final int NEIGHBORS = 0xFF;
  private static final int SIGN_SHIFT = 8;
  private static final int SIGNIFICANT = 1 << 12;
  private static final int REFINED = 1 << 13;
  private static final int VISITED = 1 << 14;
  private static final int NEGATIVE = 1 << 15;

  private static final int FIRST_SIGN_CONTEXT = 9;
  private static final int FIRST_REFINEMENT_CONTEXT = 14;
  private static final int RUN_CONTEXT = 17;
  private static final int UNIFORM_CONTEXT = 18;
  private static final int[] INITIAL_INDICES = {
    4, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 3, 46
  };

  /** By a band's orientation and the significant neighbours. */
  private static final byte[][] SIGNIFICANCE_CONTEXTS = new byte[4][NEIGHBORS + 1];

  /** By the four adjacent samples' significance and signs; negated if the sign is inverted. */
  private static final byte[] SIGN_CONTEXTS = new byte[256];

  static {
    for (int bits = 0; bits <= NEIGHBORS; bits++) {
      int horizontal = Integer.bitCount(bits & (WEST | EAST));
      int vertical = Integer.bitCount(bits & (NORTH | SOUTH));
      int diagonal = Integer.bitCount(bits >> 4);
      SIGNIFICANCE_CONTEXTS[0][bits] = selectContext(horizontal, vertical, diagonal);
      SIGNIFICANCE_CONTEXTS[1][bits] = selectContext(vertical, horizontal, diagonal);
      SIGNIFICANCE_CONTEXTS[2][bits] = SIGNIFICANCE_CONTEXTS[0][bits];
      SIGNIFICANCE_CONTEXTS[3][bits] =
          (byte) Math.min(8, 3 * diagonal + Math.min(horizontal + vertical, diagonal == 2 ? 1 : 2));
      int sum = 3 * sumSigns(bits, WEST | EAST) + sumSigns(bits, NORTH | SOUTH);
      SIGN_CONTEXTS[bits] = (byte) (sum < 0 ? sum - FIRST_SIGN_CONTEXT : sum + FIRST_SIGN_CONTEXT);
    }
  }

  /** Table D.1, for a band that is low-pass along the direction of {@code major}. */
  private static byte selectContext(int major, int minor, int diagonal) {
    return (byte)
        switch (major) {
          case 2 -> 8;
          case 1 -> minor > 0 ? 7 : 5 + Math.min(diagonal, 1);
          default -> minor > 0 ? 2 + minor : Math.min(diagonal, 2);
        };
  }

  private static int sumSigns(int bits, int sides) {
    int significant = bits & sides;
    return Integer.signum(
        Integer.bitCount(significant) - 2 * Integer.bitCount(significant & (bits >> 4)));
  }

  private final int width;
  private final int height;
  private final int stride;
  private final byte[] significanceContexts;
  private final ArithmeticDecoder decoder;

  /** With a margin of one sample, like the next. */
  private final int[] flags;

  /** Twice the middle of the interval that each magnitude is known to lie in. */
  private final int[] magnitudes;

  /** {@code orientation} is 0 to 3 for the bands LL, HL, LH and HH. */
  BlockDecoder(int width, int height, int orientation, byte[] bytes) {
    this.width = width;
    this.height = height;
    stride = width + 2;
    significanceContexts = SIGNIFICANCE_CONTEXTS[orientation];
    decoder = new ArithmeticDecoder(bytes, INITIAL_INDICES);
    flags = new int[stride * (height + 2)];
    magnitudes = new int[flags.length];
  }

  void decodePasses(int planeCount, int passCount) {
    if (planeCount > MAX_PLANE_COUNT || passCount > 3 * planeCount - 2) {
      throw Failures.createCorrupt(
          "a code-block has %d passes for %d bit planes".formatted(passCount, planeCount));
    }
    // The first plane has only the last of the three passes.
    for (int pass = 2; pass < passCount + 2; pass++) {
      int bit = 1 << (planeCount - 1 - pass / 3);
      for (int row = 0; row < height; row += STRIPE_HEIGHT) {
        int start = (row + 1) * stride + 1;
        int span = Math.min(STRIPE_HEIGHT, height - row) * stride;
        switch (pass % 3) {
          case 0 -> propagateSignificance(start, span, bit);
          case 1 -> refineMagnitudes(start, span, bit);
          default -> decodeCleanup(start, span, bit);
        }
      }
    }
  }

  int getCoefficient(int column, int row) {
    int index = (row + 1) * stride + column + 1;
    return (flags[index] & NEGATIVE) == 0 ? magnitudes[index] >> 1 : -(magnitudes[index] >> 1);
  }

  private void propagateSignificance(int start, int span, int bit) {
    for (int top = start; top < start + width; top++) {
      for (int index = top; index < top + span; index += stride) {
        int state = flags[index];
        if ((state & SIGNIFICANT) == 0 && (state & NEIGHBORS) != 0) {
          flags[index] = state | VISITED;
          if (decoder.decodeBit(significanceContexts[state & NEIGHBORS]) != 0) {
            decodeSign(index, bit);
          }
        }
      }
    }
  }

  private void refineMagnitudes(int start, int span, int bit) {
    for (int top = start; top < start + width; top++) {
      for (int index = top; index < top + span; index += stride) {
        int state = flags[index];
        if ((state & (SIGNIFICANT | VISITED)) == SIGNIFICANT) {
          int offset = (state & REFINED) != 0 ? 2 : Math.min(1, state & NEIGHBORS);
          magnitudes[index] += (2 * decoder.decodeBit(FIRST_REFINEMENT_CONTEXT + offset) - 1) * bit;
          flags[index] = state | REFINED;
        }
      }
    }
  }

  private void decodeCleanup(int start, int span, int bit) {
    for (int top = start; top < start + width; top++) {
      int index = top;
      if (span == STRIPE_HEIGHT * stride
          && (flags[top] | flags[top + stride] | flags[top + 2 * stride] | flags[top + 3 * stride])
              == 0) {
        if (decoder.decodeBit(RUN_CONTEXT) == 0) {
          continue;
        }
        int runLength = 2 * decoder.decodeBit(UNIFORM_CONTEXT) + decoder.decodeBit(UNIFORM_CONTEXT);
        decodeSign(top + runLength * stride, bit);
        index += (runLength + 1) * stride;
      }
      for (; index < top + span; index += stride) {
        int state = flags[index];
        flags[index] = state & ~VISITED;
        if ((state & (SIGNIFICANT | VISITED)) == 0
            && decoder.decodeBit(significanceContexts[state & NEIGHBORS]) != 0) {
          decodeSign(index, bit);
        }
      }
    }
  }

  /** Makes the sample at {@code index} significant. */
  private void decodeSign(int index, int bit) {
    int state = flags[index];
    int context = SIGN_CONTEXTS[(state & 0xF) | ((state >> (SIGN_SHIFT - 4)) & 0xF0)];
    int sign = decoder.decodeBit(Math.abs(context)) ^ (context >>> 31);
    int sides = 1 | (sign << SIGN_SHIFT);
    magnitudes[index] = 3 * bit;
    flags[index] = state | SIGNIFICANT | (sign * NEGATIVE);
    flags[index - stride] |= SOUTH * sides;
    flags[index + stride] |= NORTH * sides;
    flags[index - 1] |= EAST * sides;
    flags[index + 1] |= WEST * sides;
    flags[index - stride - 1] |= 0x10;
    flags[index - stride + 1] |= 0x20;
    flags[index + stride - 1] |= 0x40;
    flags[index + stride + 1] |= 0x80;
  }
}

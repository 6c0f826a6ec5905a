package io.kelvin.ingest.jpeg2000;

/** The MQ decoder of T.800, Annex C. A context's state is twice its table index, plus its MPS. */
final class ArithmeticDecoder {
  private static final int[] PROBABILITIES = {
    0x5601, 0x3401, 0x1801, 0x0AC1, 0x0521, 0x0221, 0x5601, 0x5401, 0x4801, 0x3801, 0x3001, 0x2401,
    0x1C01, 0x1601, 0x5601, 0x5401, 0x5101, 0x4801, 0x3801, 0x3401, 0x3001, 0x2801, 0x2401, 0x2201,
    0x1C01, 0x1801, 0x1601, 0x1401, 0x1201, 0x1101, 0x0AC1, 0x09C1, 0x08A1, 0x0521, 0x0441, 0x02A1,
    0x0221, 0x0141, 0x0111, 0x0085, 0x0049, 0x0025, 0x0015, 0x0009, 0x0005, 0x0001, 0x5601
  };
  private static final int[] INDEX_AFTER_MPS = {
    1, 2, 3, 4, 5, 38, 7, 8, 9, 10, 11, 12, 13, 29, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26,
    27, 28, 29, 30, 31, 32, 33, 34, 35, 36, 37, 38, 39, 40, 41, 42, 43, 44, 45, 45, 46
  };
  private static final int[] INDEX_AFTER_LPS = {
    1, 6, 9, 12, 29, 33, 6, 14, 14, 14, 17, 18, 20, 21, 14, 14, 15, 16, 17, 18, 19, 19, 20, 21, 22,
    23, 24, 25, 26, 27, 28, 29, 30, 31, 32, 33, 34, 35, 36, 37, 38, 39, 40, 41, 42, 43, 46
  };

  /** At this probability, about one half, a less probable symbol becomes the more probable one. */
  private static final int SWITCH_PROBABILITY = 0x5601;

  private static final int UNIFORM_INDEX = 46;

  /** By state: the probability in the upper half, then the states after an LPS and an MPS. */
  private static final int[] TRANSITIONS = new int[2 * PROBABILITIES.length];

  static {
    for (int state = 0; state < TRANSITIONS.length; state++) {
      int index = state / 2;
      int flip = PROBABILITIES[index] == SWITCH_PROBABILITY && index != UNIFORM_INDEX ? 1 : 0;
      TRANSITIONS[state] =
          (PROBABILITIES[index] << 16)
              | ((2 * INDEX_AFTER_LPS[index] + ((state & 1) ^ flip)) << 8)
              | (2 * INDEX_AFTER_MPS[index] + (state & 1));
    }
  }

  private final byte[] bytes;
  private final int[] states;
  private int position;
  private int code;
  private int interval = 0x8000;
  private int bitCount;

  /** {@code initialIndices} has the table index of each context. */
  ArithmeticDecoder(byte[] bytes, int[] initialIndices) {
    this.bytes = bytes;
    states = new int[initialIndices.length];
    for (int context = 0; context < states.length; context++) {
      states[context] = 2 * initialIndices[context];
    }
    code = getByte(0) << 16;
    loadByte();
    code <<= 7;
    bitCount -= 7;
  }

  private int getByte(int index) {
    return index < bytes.length ? bytes[index] & 0xFF : 0xFF;
  }

  /** A byte after 0xFF has 7 bits, unless it makes a marker, which ends the data. */
  private void loadByte() {
    int next = getByte(position + 1);
    boolean isStuffed = getByte(position) == 0xFF;
    if (isStuffed && next > 0x8F) {
      code += 0xFF00;
      bitCount = 8;
    } else {
      position++;
      code += next << (isStuffed ? 9 : 8);
      bitCount = isStuffed ? 7 : 8;
    }
  }

  int decodeBit(int context) {
    int state = states[context];
    int transition = TRANSITIONS[state];
    int probability = transition >>> 16;
    interval -= probability;
    boolean isMoreProbable;
    if ((code >>> 16) < probability) {
      isMoreProbable = interval < probability;
      interval = probability;
    } else {
      code -= probability << 16;
      if (interval >= 0x8000) {
        return state & 1;
      }
      isMoreProbable = interval >= probability;
    }
    states[context] = (isMoreProbable ? transition : transition >> 8) & 0xFF;
    int shift = Integer.numberOfLeadingZeros(interval) - 16;
    interval <<= shift;
    while (shift > bitCount) {
      code <<= bitCount;
      shift -= bitCount;
      loadByte();
    }
    code <<= shift;
    bitCount -= shift;
    return (state & 1) ^ (isMoreProbable ? 0 : 1);
  }
}

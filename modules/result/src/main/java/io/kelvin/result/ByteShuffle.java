package io.kelvin.result;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/**
 * Transposes elements into planes: the first byte of every element, then the second, and so on. Not
 * thread-safe.
 */
final class ByteShuffle {
  private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Byte> HALF_BYTES =
      BYTES.withShape(VectorShape.forBitSize(BYTES.vectorBitSize() / 2));

  private byte[] planes = new byte[0];
  private byte[] scratch = new byte[0];

  /** Returns the array that the next {@link #shuffleBytes} reads. */
  byte[] getInput(int minLength) {
    if (planes.length < minLength) {
      planes = new byte[minLength];
      scratch = new byte[minLength];
    }
    return planes;
  }

  /**
   * Returns the planes of the first {@code length} bytes of the input, which are valid until the
   * next call. {@code elementBytes} is a power of two.
   */
  byte[] shuffleBytes(int length, int elementBytes) {
    // Each pass moves the lowest bit of a byte's index to the top.
    for (int planeCount = 1; planeCount < elementBytes; planeCount *= 2) {
      byte[] target = scratch;
      separateBytes(planes, length / 2, target);
      scratch = planes;
      planes = target;
    }
    return planes;
  }

  /** Writes the first byte of every pair, and then the second byte of every pair. */
  private static void separateBytes(byte[] source, int pairCount, byte[] target) {
    int pair = 0;
    for (; pair < HALF_BYTES.loopBound(pairCount); pair += HALF_BYTES.length()) {
      ShortVector pairs = ByteVector.fromArray(BYTES, source, 2 * pair).reinterpretAsShorts();
      ((ByteVector) pairs.convertShape(VectorOperators.S2B, HALF_BYTES, 0)).intoArray(target, pair);
      ((ByteVector)
              pairs
                  .lanewise(VectorOperators.LSHR, Byte.SIZE)
                  .convertShape(VectorOperators.S2B, HALF_BYTES, 0))
          .intoArray(target, pairCount + pair);
    }
    for (; pair < pairCount; pair++) {
      target[pair] = source[2 * pair];
      target[pairCount + pair] = source[2 * pair + 1];
    }
  }
}

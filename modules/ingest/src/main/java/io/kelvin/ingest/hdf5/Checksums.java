package io.kelvin.ingest.hdf5;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** The two checksums of the HDF5 format. */
final class Checksums {
  private static final int[] MIX_ROTATIONS = {4, 6, 8, 16, 19, 4};
  private static final int[] FINAL_ROTATIONS = {14, 11, 25, 16, 4, 14, 24};

  private Checksums() {}

  /** Returns Bob Jenkins's lookup3 hash of {@code content}, which protects metadata. */
  static int computeLookup3(ByteBuffer content) {
    int length = content.remaining();
    ByteBuffer words =
        ByteBuffer.allocate(Math.ceilDiv(length, 12) * 12).order(ByteOrder.LITTLE_ENDIAN);
    words.put(0, content, content.position(), length);
    int first = 0xDEADBEEF + length;
    int second = first;
    int third = first;
    while (words.hasRemaining()) {
      first += words.getInt();
      second += words.getInt();
      third += words.getInt();
      if (!words.hasRemaining()) {
        return finishLookup3(third, first, second);
      }
      // Each step updates one word from the other two; the roles then rotate.
      for (int rotation : MIX_ROTATIONS) {
        int mixed = (first - third) ^ Integer.rotateLeft(third, rotation);
        first = second;
        second = third + first;
        third = mixed;
      }
    }
    return third;
  }

  private static int finishLookup3(int target, int next, int previous) {
    for (int rotation : FINAL_ROTATIONS) {
      int mixed = (target ^ previous) - Integer.rotateLeft(previous, rotation);
      target = next;
      next = previous;
      previous = mixed;
    }
    return previous;
  }

  /** Returns whether {@code stored} is the Fletcher-32 checksum of a chunk's bytes. */
  static boolean matchesFletcher32(byte[] bytes, int length, int stored) {
    long sum = 0;
    long sumOfSums = 0;
    for (int index = 0; index < length; index += 2) {
      sum += ((bytes[index] & 0xFF) << 8) | (index + 1 < length ? bytes[index + 1] & 0xFF : 0);
      sumOfSums += sum;
      if ((index & 0xFFFF) == 0) {
        sum %= 0xFFFF;
        sumOfSums %= 0xFFFF;
      }
    }
    return sum % 0xFFFF == (stored & 0xFFFF) % 0xFFFF
        && sumOfSums % 0xFFFF == (stored >>> 16) % 0xFFFF;
  }
}

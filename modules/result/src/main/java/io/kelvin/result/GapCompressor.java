package io.kelvin.result;

import static io.kelvin.result.RunCompressor.MIN_MATCH_LENGTH;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Writes an LZ4 block of unshuffled elements, whose only matches are gaps: runs of the fill value.
 * A gap then costs one match, and not one per byte plane; see journal/result-codec.md. Not
 * thread-safe.
 */
final class GapCompressor {
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;
  private static final int MAX_DISTANCE = 0xFFFF;

  /** LZ4 requires literals in the last 5 bytes, and no start of a match in the last 12. */
  private static final int LITERAL_TAIL_BYTES = 12;

  /** A bit for each element that is not the fill value. The bit after the last element is clear. */
  private long[] valueBits = new long[0];

  private byte[] source = new byte[0];
  private int start;
  private int elementBytes;
  private int elementCount;
  private long fillBits;
  private int valueCount;
  private int runCount;

  /** Finds the values in {@code length} bytes of {@code source}, for the other methods. */
  void findValues(byte[] source, int start, int length, int elementBytes, long fillBits) {
    this.source = source;
    this.start = start;
    this.elementBytes = elementBytes;
    this.fillBits = fillBits;
    elementCount = length / elementBytes;
    int fullWordCount = elementCount / Long.SIZE;
    if (valueBits.length <= fullWordCount) {
      valueBits = new long[fullWordCount + 1];
    }
    if (elementBytes == Long.BYTES) {
      compareLongs(source, start, fillBits, valueBits, fullWordCount);
    } else {
      compareInts(source, start, (int) fillBits, valueBits, fullWordCount);
    }
    valueBits[fullWordCount] = 0;
    for (int element = fullWordCount * Long.SIZE; element < elementCount; element++) {
      valueBits[fullWordCount] |= getDifference(element) == 0 ? 0 : 1L << element;
    }
    countRuns();
  }

  int getValueCount() {
    return valueCount;
  }

  /** Returns the number of runs of consecutive values. */
  int getRunCount() {
    return runCount;
  }

  /** Compresses the elements to {@code target} at {@code offset}, and returns the output's end. */
  int compressGaps(byte[] target, int offset) {
    int matchLimit = start + elementCount * elementBytes - LITERAL_TAIL_BYTES;
    int literalStart = start;
    // An earlier gap, which later ones copy until one is longer or too distant.
    int patternStart = start;
    int patternEnd = start;
    int gapStart = start;
    int wordIndex = 0;
    // The bits at which a run of values or a gap starts.
    long edges = valueBits[0] ^ valueBits[0] << 1;
    for (boolean isInGap = true; gapStart < matchLimit; isInGap = !isInGap) {
      while (edges == 0 && wordIndex < elementCount / Long.SIZE) {
        long word = valueBits[++wordIndex];
        edges = word ^ (word << 1 | valueBits[wordIndex - 1] >>> (Long.SIZE - 1));
      }
      int element =
          edges == 0 ? elementCount : wordIndex * Long.SIZE + Long.numberOfTrailingZeros(edges);
      edges &= edges - 1;
      int position = start + element * elementBytes;
      if (!isInGap) {
        // The high bytes of a small count continue into the gap.
        gapStart = position - (Long.numberOfLeadingZeros(getDifference(element - 1)) >> 3);
        continue;
      }
      int gapEnd = Math.min(position, matchLimit);
      int distance = (gapStart - patternStart) & -elementBytes;
      int matchStart = gapStart;
      if (distance > MAX_DISTANCE || gapEnd - distance > patternEnd) {
        matchStart += elementBytes;
        distance = elementBytes;
        patternStart = gapStart;
        patternEnd = gapEnd;
      }
      int matchCode = gapEnd - matchStart - MIN_MATCH_LENGTH;
      if (matchCode >= 0) {
        offset =
            RunCompressor.writeLiterals(
                source, literalStart, matchStart, matchCode, target, offset);
        offset = RunCompressor.writeMatch(distance, matchCode, target, offset);
        literalStart = gapEnd;
      }
      gapStart = gapEnd;
    }
    return RunCompressor.writeLiterals(
        source, literalStart, matchLimit + LITERAL_TAIL_BYTES, 0, target, offset);
  }

  /** Returns the bits in which an element differs from the fill value, as the word's highest. */
  private long getDifference(int element) {
    int position = start + element * elementBytes;
    return elementBytes == Long.BYTES
        ? RunCompressor.getWord(source, position) ^ fillBits
        : ((int) INTS.get(source, position) ^ fillBits) << Integer.SIZE;
  }

  private void countRuns() {
    int values = 0;
    int runs = 0;
    long previousBit = 0;
    for (int index = 0; index <= elementCount / Long.SIZE; index++) {
      long word = valueBits[index];
      values += Long.bitCount(word);
      runs += Long.bitCount(word & ~(word << 1 | previousBit));
      previousBit = word >>> (Long.SIZE - 1);
    }
    valueCount = values;
    runCount = runs;
  }

  private static void compareLongs(
      byte[] source, int start, long fill, long[] bits, int wordCount) {
    for (int index = 0; index < wordCount; index++) {
      long word = 0;
      for (int lane = 0; lane < Long.SIZE; lane += BYTES.length() / Long.BYTES) {
        word |=
            ByteVector.fromArray(BYTES, source, start + (index * Long.SIZE + lane) * Long.BYTES)
                    .reinterpretAsLongs()
                    .compare(VectorOperators.NE, fill)
                    .toLong()
                << lane;
      }
      bits[index] = word;
    }
  }

  private static void compareInts(byte[] source, int start, int fill, long[] bits, int wordCount) {
    for (int index = 0; index < wordCount; index++) {
      long word = 0;
      for (int lane = 0; lane < Long.SIZE; lane += BYTES.length() / Integer.BYTES) {
        word |=
            ByteVector.fromArray(BYTES, source, start + (index * Long.SIZE + lane) * Integer.BYTES)
                    .reinterpretAsInts()
                    .compare(VectorOperators.NE, fill)
                    .toLong()
                << lane;
      }
      bits[index] = word;
    }
  }
}

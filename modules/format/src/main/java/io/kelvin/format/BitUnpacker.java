package io.kelvin.format;

import static io.kelvin.format.BitPacker.GROUP_LENGTH;
import static io.kelvin.format.BitPacker.MAX_CODE_BITS;
import static io.kelvin.format.BitPacker.WIDTH_CODE_COUNT;
import static io.kelvin.format.Simd.INDEX_MASK;
import static io.kelvin.format.Simd.INTS;
import static io.kelvin.format.Simd.INT_LANES;
import static jdk.incubator.vector.VectorOperators.B2S;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import org.jspecify.annotations.Nullable;

/** Reads what {@link SplitPacker} and {@link BitPacker} write, a page at a time. */
final class BitUnpacker {
  static final int MAX_GROUP_COUNT = TileIndex.MAX_CHUNK_READINGS / GROUP_LENGTH;

  /** A power of two, so that the compiler needs no bounds check after masking an index. */
  private static final int TABLE_LENGTH = 2 * Integer.SIZE;

  /** By width, the low bits. */
  private static final int[] MASKS = createTable(width -> (int) ((1L << width) - 1));

  /** By width, and from {@link #TABLE_LENGTH} on for signed residuals. */
  private static final int[] BIASES =
      IntStream.range(0, 2 * TABLE_LENGTH)
          .map(index -> BitPacker.getBias(index % TABLE_LENGTH, index >= TABLE_LENGTH))
          .toArray();

  private final byte[] widthTable = new byte[WIDTH_CODE_COUNT];
  private final byte[] codes = new byte[MAX_GROUP_COUNT / 2 + Long.BYTES];
  private final byte[] byteRows = new byte[GROUP_LENGTH * Integer.BYTES];
  private final byte[] widths = new byte[MAX_GROUP_COUNT];

  /**
   * All word rows, and room for the last group to read two more. One long copy fetches uncached
   * bytes faster than the kernel would, and gives it one source type whatever the buffer's.
   */
  private int[] words = new int[0];

  private final int[] residuals = new int[ColumnDecoder.OUTPUT_LENGTH];

  private final int maxDepth;

  /** Created for the first split residuals. */
  private @Nullable HighPartDecoder highParts;

  private boolean isSplit;
  private boolean hasLowParts;
  private int biasOffset;
  private int addend;
  private int nextGroup;
  private int nextBitPosition;
  private int unpackedCount;
  private int consumedCount;

  /** Creates an unpacker of residuals that are split at most {@code maxDepth} times. */
  BitUnpacker(int maxDepth) {
    this.maxDepth = maxDepth;
  }

  /** Reads all bytes of {@code count} residuals. */
  void open(ByteReader input, int count, boolean isSigned) {
    open(
        input, count, isSigned, maxDepth > 0 && input.peekUnsignedByte() >= SplitPacker.SPLIT_FLAG);
  }

  /** Reads all bytes of {@code count} unsigned values that are not split. */
  void openUnsplit(ByteReader input, int count) {
    open(input, count, false, false);
  }

  /** Returns the width of each group, which the caller may not change. */
  byte[] getWidths() {
    return widths;
  }

  private void open(ByteReader input, int count, boolean isSigned, boolean isSplit) {
    addend = 0;
    int groupCount = Math.ceilDiv(count, GROUP_LENGTH);
    this.isSplit = isSplit;
    hasLowParts = !isSplit || getHighParts().readMasks(input, groupCount) > 0;
    if (hasLowParts) {
      readGroups(input, groupCount);
    }
    if (isSplit) {
      getHighParts().readHighParts(input, isSigned);
    }
    biasOffset = isSigned ? TABLE_LENGTH : 0;
    nextGroup = 0;
    nextBitPosition = 0;
    unpackedCount = 0;
    consumedCount = 0;
  }

  /** Adds {@code addend} to each residual, until the next {@link #open}. */
  void setAddend(int addend) {
    this.addend = addend;
  }

  private void readGroups(ByteReader input, int groupCount) {
    boolean hasHeader = input.peekUnsignedByte() >= BitPacker.HEADER_FLAG;
    int codeBits = hasHeader ? input.readUnsignedByte() - BitPacker.HEADER_FLAG : MAX_CODE_BITS;
    Corruption.checkRange("a width code's bit count", codeBits, 0, MAX_CODE_BITS);
    input.readBytes(widthTable, 1 << codeBits);
    for (int code = 0; code < 1 << codeBits; code++) {
      Corruption.checkRange("a bit width", widthTable[code], 0, Integer.SIZE);
    }
    input.readBytes(codes, Math.ceilDiv(groupCount * codeBits, Byte.SIZE));
    widenCodes(groupCount, codeBits);
    decodeWidths(groupCount);
    int bitCount = sumWidths(groupCount);
    int wordCount =
        (hasHeader ? bitCount / Integer.SIZE : Math.ceilDiv(bitCount, Integer.SIZE)) * GROUP_LENGTH;
    if (words.length < wordCount + 2 * GROUP_LENGTH) {
      words = new int[wordCount + wordCount / 4 + 2 * GROUP_LENGTH];
    }
    input.readInts(words, wordCount);
    if (hasHeader) {
      input.readBytes(byteRows, Math.ceilDiv(bitCount % Integer.SIZE, Byte.SIZE) * GROUP_LENGTH);
      joinByteRows(byteRows, words, wordCount);
    }
  }

  /** Moves each code to a nibble of its own, 16 at a time and from the last, so in place. */
  private void widenCodes(int groupCount, int codeBits) {
    long nibbleMask = 0x1111_1111_1111_1111L * ((1 << codeBits) - 1);
    for (int part = (groupCount - 1) / WIDTH_CODE_COUNT; part >= 0; part--) {
      long packed = (long) PackedArray.LONGS.get(codes, part * 2 * codeBits);
      PackedArray.LONGS.set(codes, part * Long.BYTES, Long.expand(packed, nibbleMask));
    }
  }

  /** The bytes of the rows that were not stored become bits that no residual has. */
  private static void joinByteRows(byte[] rows, int[] words, int start) {
    for (int lane = 0; lane < GROUP_LENGTH; lane++) {
      words[start + lane] =
          (rows[lane] & 0xFF)
              | (rows[GROUP_LENGTH + lane] & 0xFF) << 8
              | (rows[2 * GROUP_LENGTH + lane] & 0xFF) << 16
              | rows[3 * GROUP_LENGTH + lane] << 24;
    }
  }

  /** Returns an array that starts with the next {@code count} residuals, at most a page. */
  int[] readResiduals(int count) {
    int leftoverCount = unpackedCount - consumedCount;
    if (leftoverCount > 0) {
      System.arraycopy(residuals, consumedCount, residuals, 0, leftoverCount);
    }
    int groupCount = (count - leftoverCount + GROUP_LENGTH - 1) / GROUP_LENGTH;
    unpackedCount = leftoverCount + groupCount * GROUP_LENGTH;
    if (hasLowParts) {
      unpackGroups(groupCount, leftoverCount);
    } else {
      Arrays.fill(residuals, leftoverCount, unpackedCount, addend);
    }
    if (isSplit) {
      getHighParts()
          .addHighParts(
              nextGroup + groupCount, residuals, leftoverCount - nextGroup * GROUP_LENGTH);
    }
    nextGroup += groupCount;
    consumedCount = count;
    return residuals;
  }

  private HighPartDecoder getHighParts() {
    if (highParts == null) {
      highParts = new HighPartDecoder(maxDepth - 1);
    }
    return highParts;
  }

  /** Looks up 16 width codes at a time; the widths past {@code groupCount} are undefined. */
  private void decodeWidths(int groupCount) {
    ByteVector table = ByteVector.fromArray(ByteVector.SPECIES_128, widthTable, 0);
    for (int group = 0; group < groupCount; group += WIDTH_CODE_COUNT) {
      ShortVector pairs =
          (ShortVector)
              ByteVector.fromArray(ByteVector.SPECIES_64, codes, group / 2)
                  .convertShape(B2S, ShortVector.SPECIES_128, 0);
      pairs
          .and((short) 0xF0)
          .lanewise(LSHL, 4)
          .or(pairs.and((short) 0x0F))
          .reinterpretAsBytes()
          .selectFrom(table)
          .intoArray(widths, group);
    }
  }

  private int sumWidths(int groupCount) {
    int sum = 0;
    for (int group = 0; group < groupCount; group++) {
      sum += widths[group];
    }
    return sum;
  }

  /**
   * A value starts in the high bits of one word and may end in the low bits of the word below it.
   * If it starts at bit 0, both shifts are by 0, so the first word is taken twice.
   */
  private void unpackGroups(int groupCount, int outputOffset) {
    int firstBias = biasOffset & TABLE_LENGTH;
    int offset = addend;
    int bitPosition = nextBitPosition;
    int endGroup = nextGroup + groupCount;
    int outputIndex = outputOffset;
    for (int group = nextGroup; group < endGroup; group++) {
      int width = widths[group] & (TABLE_LENGTH - 1);
      int shift = bitPosition & (Integer.SIZE - 1);
      // A row has as many words as a word has bits, so the rounded bit position is a word index.
      int row = bitPosition & INDEX_MASK & -Integer.SIZE;
      int start = outputIndex & INDEX_MASK;
      int nextRow = (bitPosition + Integer.SIZE - 1) & INDEX_MASK & -Integer.SIZE;
      IntVector mask = IntVector.broadcast(INTS, MASKS[width]);
      IntVector bias = IntVector.broadcast(INTS, BIASES[firstBias + width] - offset);
      for (int lane = 0; lane < GROUP_LENGTH; lane += INT_LANES) {
        IntVector.fromArray(INTS, words, row + lane)
            .lanewise(LSHR, shift)
            .or(IntVector.fromArray(INTS, words, nextRow + lane).lanewise(LSHL, -shift))
            .and(mask)
            .sub(bias)
            .intoArray(residuals, start + lane);
      }
      bitPosition += width;
      outputIndex += GROUP_LENGTH;
    }
    nextBitPosition = bitPosition;
  }

  private static int[] createTable(IntUnaryOperator function) {
    return IntStream.range(0, TABLE_LENGTH).map(function).toArray();
  }
}

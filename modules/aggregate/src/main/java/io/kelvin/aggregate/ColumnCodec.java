package io.kelvin.aggregate;

import static io.kelvin.aggregate.Species.DOUBLE_LANES;
import static io.kelvin.aggregate.Species.LONGS;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;

/**
 * Frame-of-reference encoding of a column of longs, in frames of up to 512 values.
 *
 * <p>A frame is its int64 minimum, a uint8 shift, a uint8 width of 0 to 64 bits, and each {@code
 * (value - minimum) >>> shift} in that width. The values are packed in 8 interleaved streams of
 * little-endian 64-bit words, lowest bits first: value i is in stream {@code i % 8}, and word w of
 * stream s is word {@code 8 * w + s} of the frame. A vector then packs one value of each stream.
 * The last word of each stream lacks its unused bytes, and a stream without values has no word.
 */
final class ColumnCodec {
  private static final int STREAM_COUNT = 8;

  /** A full frame fills its last words, whatever its width. */
  static final int FRAME_LENGTH = STREAM_COUNT * Long.SIZE;

  /** A column's array has this many elements beyond its length, which the codec overwrites. */
  static final int PADDING = STREAM_COUNT;

  private static final int HEADER_BYTES = Long.BYTES + 2;

  private ColumnCodec() {}

  /** Bounds the bytes of columns of {@code length} values in all, of {@code valueBytes} each. */
  static long getMaxBytes(long columnCount, long length, int valueBytes) {
    return columnCount * (HEADER_BYTES + (STREAM_COUNT + 1) * Long.BYTES)
        + length / FRAME_LENGTH * HEADER_BYTES
        + length * valueBytes;
  }

  static void writeColumn(long[] values, int length, ByteBuffer target) {
    long[] words = Workspace.getForCurrentThread().frameWords;
    if (length > 0) {
      Arrays.fill(values, length, length + PADDING, values[length - 1]);
    }
    for (int start = 0; start < length; start += FRAME_LENGTH) {
      int end = Math.min(length, start + FRAME_LENGTH);
      long minimum = computeMinimum(values, start, end, words);
      long usedBits = computeUsedBits(values, start, end, minimum);
      int shift = Long.numberOfTrailingZeros(usedBits) % Long.SIZE;
      int width = Long.SIZE - Long.numberOfLeadingZeros(usedBits >>> shift);
      target.putLong(minimum).put((byte) shift).put((byte) width);
      for (int stream = 0; stream < STREAM_COUNT && width > 0; stream += DOUBLE_LANES) {
        packStreams(values, start + stream, end + stream, minimum, shift, width, words, stream);
      }
      writeWords(words, end - start, width, target);
    }
  }

  static void readColumn(ByteBuffer source, int length, long[] values) {
    long[] words = Workspace.getForCurrentThread().frameWords;
    for (int start = 0; start < length; start += FRAME_LENGTH) {
      int end = Math.min(length, start + FRAME_LENGTH);
      long minimum = source.getLong();
      int shift = source.get();
      int width = Objects.checkIndex(source.get(), Long.SIZE + 1);
      readWords(source, end - start, width, words);
      for (int stream = 0; stream < STREAM_COUNT; stream += DOUBLE_LANES) {
        unpackStreams(words, stream, minimum, shift, width, values, start + stream, end + stream);
      }
    }
  }

  private static void writeWords(long[] words, int length, int width, ByteBuffer target) {
    int streamBytes = getStreamBytes(length, width);
    int wholeWordCount = getWholeWordCount(streamBytes);
    int lastWordBytes = streamBytes - wholeWordCount / STREAM_COUNT * Long.BYTES;
    target.asLongBuffer().put(words, 0, wholeWordCount);
    int position = target.position() + wholeWordCount * Long.BYTES;
    for (int stream = 0; stream < Math.min(STREAM_COUNT, length); stream++) {
      target.putLong(position, words[wholeWordCount + stream]);
      position += lastWordBytes;
    }
    target.position(position);
  }

  private static void readWords(ByteBuffer source, int length, int width, long[] words) {
    int streamBytes = getStreamBytes(length, width);
    int wholeWordCount = getWholeWordCount(streamBytes);
    int lastWordBytes = streamBytes - wholeWordCount / STREAM_COUNT * Long.BYTES;
    source.asLongBuffer().get(words, 0, wholeWordCount);
    int position = source.position() + wholeWordCount * Long.BYTES;
    for (int stream = 0; stream < Math.min(STREAM_COUNT, length); stream++) {
      // Each load ends with its word, so that none passes the end of the frame.
      position += lastWordBytes;
      words[wholeWordCount + stream] =
          source.getLong(position - Long.BYTES) >>> (Long.SIZE - lastWordBytes * Byte.SIZE);
    }
    source.position(position);
  }

  private static int getStreamBytes(int length, int width) {
    return Math.ceilDiv(Math.ceilDiv(length, STREAM_COUNT) * width, Byte.SIZE);
  }

  /** Returns the number of words of all streams, without the last of each. */
  private static int getWholeWordCount(int streamBytes) {
    return (streamBytes - 1) / Long.BYTES * STREAM_COUNT;
  }

  private static long computeMinimum(long[] values, int start, int end, long[] scratch) {
    LongVector minima = LongVector.broadcast(LONGS, Long.MAX_VALUE);
    for (int index = start; index < end; index += DOUBLE_LANES) {
      minima = minima.min(LongVector.fromArray(LONGS, values, index));
    }
    // With AVX2, reduceLanes(MIN) of longs is not an intrinsic.
    minima.intoArray(scratch, 0);
    long minimum = scratch[0];
    for (int lane = 1; lane < DOUBLE_LANES; lane++) {
      minimum = Math.min(minimum, scratch[lane]);
    }
    return minimum;
  }

  private static long computeUsedBits(long[] values, int start, int end, long minimum) {
    LongVector minima = LongVector.broadcast(LONGS, minimum);
    LongVector usedBits = LongVector.zero(LONGS);
    for (int index = start; index < end; index += DOUBLE_LANES) {
      usedBits = usedBits.or(LongVector.fromArray(LONGS, values, index).sub(minima));
    }
    return usedBits.reduceLanes(VectorOperators.OR);
  }

  /** Packs the streams of one vector, from {@code values[start]} to {@code words[firstWord]} on. */
  private static void packStreams(
      long[] values,
      int start,
      int end,
      long minimum,
      int shift,
      int width,
      long[] words,
      int firstWord) {
    LongVector minima = LongVector.broadcast(LONGS, minimum);
    LongVector word = LongVector.zero(LONGS);
    int wordIndex = firstWord;
    int usedBitCount = 0;
    for (int index = start; index < end; index += STREAM_COUNT) {
      LongVector value =
          LongVector.fromArray(LONGS, values, index).sub(minima).lanewise(LSHR, shift);
      word = word.or(value.lanewise(LSHL, usedBitCount));
      word.intoArray(words, wordIndex);
      if (usedBitCount + width >= Long.SIZE) {
        // Two shifts, because one of 64 bits would keep the value.
        word = value.lanewise(LSHR, 1).lanewise(LSHR, Long.SIZE - 1 - usedBitCount);
        wordIndex += STREAM_COUNT;
        word.intoArray(words, wordIndex);
      }
      usedBitCount = (usedBitCount + width) & (Long.SIZE - 1);
    }
  }

  private static void unpackStreams(
      long[] words,
      int firstWord,
      long minimum,
      int shift,
      int width,
      long[] values,
      int start,
      int end) {
    LongVector minima = LongVector.broadcast(LONGS, minimum);
    LongVector mask = LongVector.broadcast(LONGS, width == 0 ? 0 : -1L >>> (Long.SIZE - width));
    for (int index = start, position = 0; index < end; index += STREAM_COUNT, position += width) {
      int wordIndex = firstWord + (position >> 6) * STREAM_COUNT;
      int offset = position & (Long.SIZE - 1);
      LongVector value = LongVector.fromArray(LONGS, words, wordIndex).lanewise(LSHR, offset);
      if (offset + width > Long.SIZE) {
        value =
            value.or(
                LongVector.fromArray(LONGS, words, wordIndex + STREAM_COUNT)
                    .lanewise(LSHL, Long.SIZE - offset));
      }
      value.and(mask).lanewise(LSHL, shift).add(minima).intoArray(values, index);
    }
  }
}

package io.kelvin.ingest.zarr;

import io.kelvin.ingest.source.BlockBuffer;
import io.kelvin.ingest.source.BytePlanes;
import io.kelvin.ingest.source.Decompressors;
import io.kelvin.ingest.source.Failures;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The frames of Blosc 1: a header of 16 bytes, the offsets of the blocks, and the blocks. A block
 * is shuffled, and may then be split into one compressed stream for each byte of an element.
 */
final class Blosc {
  private static final int HEADER_BYTES = 16;
  private static final int BYTE_SHUFFLE_FLAG = 1;
  private static final int UNCOMPRESSED_FLAG = 2;
  private static final int BIT_SHUFFLE_FLAG = 4;
  private static final int UNSPLIT_FLAG = 16;
  private static final int MAX_SPLIT_COUNT = 16;
  private static final int MIN_SPLIT_BYTES = 128;
  private static final int MAX_NEAR_DISTANCE = 8191;

  private Blosc() {}

  /** See {@link BlockBuffer.Step}. */
  static int decompress(byte[] input, int length, byte[] output, int capacity) {
    ByteBuffer frame = ByteBuffer.wrap(input, 0, length).order(ByteOrder.LITTLE_ENDIAN);
    int flags = frame.get(2) & 0xFF;
    int width = frame.get(3) & 0xFF;
    int byteCount = frame.getInt(4);
    int blockBytes = frame.getInt(8);
    if (frame.get(0) != 2 || frame.getInt(12) != length || byteCount > capacity || width == 0) {
      throw Failures.createCorrupt(
          "a Blosc header has the version %d and the sizes %d and %d; expected 2, %d and at most %d"
              .formatted(frame.get(0), frame.getInt(12), byteCount, length, capacity));
    }
    if ((flags & UNCOMPRESSED_FLAG) != 0) {
      frame.get(HEADER_BYTES, output, 0, byteCount);
      return byteCount;
    } else if (blockBytes <= 0 || byteCount < 0) {
      throw Failures.createCorrupt("a Blosc frame has blocks of " + blockBytes + " bytes");
    }
    boolean isSplit =
        (flags & UNSPLIT_FLAG) == 0
            && width <= MAX_SPLIT_COUNT
            && blockBytes / width >= MIN_SPLIT_BYTES;
    for (int index = 0; index < Math.ceilDiv(byteCount, blockBytes); index++) {
      byte[] block = new byte[Math.min(blockBytes, byteCount - index * blockBytes)];
      frame.position(frame.getInt(HEADER_BYTES + 4 * index));
      decompressStreams(
          frame, flags >> 5, isSplit && block.length == blockBytes ? width : 1, block);
      System.arraycopy(
          unshuffleBlock(block, flags, width), 0, output, index * blockBytes, block.length);
    }
    return byteCount;
  }

  private static void decompressStreams(ByteBuffer frame, int format, int count, byte[] block) {
    BlockBuffer.Step decompressor =
        switch (format) {
          case 0 -> Blosc::decompressBloscLz;
          case 1 -> Decompressors::decompressLz4;
          case 3 -> Decompressors::inflate;
          case 4 -> Decompressors::decompressZstd;
          default ->
              throw Failures.createInvalid("Blosc's compressor " + format + " is not supported");
        };
    byte[] plain = new byte[block.length / count];
    for (int index = 0; index < count; index++) {
      int length = frame.getInt();
      ByteBuffer stream = frame.slice(frame.position(), length);
      byte[] packed = length == plain.length ? plain : new byte[length];
      frame.get(packed, 0, stream.remaining());
      if (length != plain.length
          && decompressor.apply(packed, length, plain, plain.length) != plain.length) {
        throw Failures.createCorrupt("a Blosc stream has fewer than " + plain.length + " bytes");
      }
      System.arraycopy(plain, 0, block, index * plain.length, plain.length);
    }
  }

  /** The bytes after the last whole element are not shuffled, nor the bits of a ragged block. */
  private static byte[] unshuffleBlock(byte[] block, int flags, int width) {
    int count = block.length / width;
    byte[] output = block.clone();
    if ((flags & BYTE_SHUFFLE_FLAG) != 0 && width > 1) {
      BytePlanes.interleave(block, output, 0, count, width);
    } else if ((flags & BIT_SHUFFLE_FLAG) != 0 && count % 8 == 0) {
      Arrays.fill(output, 0, count * width, (byte) 0);
      for (int plane = 0; plane < 8 * width; plane++) {
        for (int index = 0; index < count; index++) {
          int bit = block[plane * (count / 8) + index / 8] >> (index % 8) & 1;
          output[index * width + plane / 8] |= (byte) (bit << (plane % 8));
        }
      }
    }
    return output;
  }

  /**
   * A control byte below 32 precedes literal bytes; any other has a match's length and distance.
   */
  private static int decompressBloscLz(byte[] input, int length, byte[] output, int capacity) {
    ByteBuffer source = ByteBuffer.wrap(input, 0, length);
    ByteBuffer target = ByteBuffer.wrap(output, 0, capacity);
    for (int mask = 31; source.hasRemaining(); mask = 0xFF) {
      int control = source.get() & mask;
      if (control < 32) {
        source.get(output, target.position(), control + 1);
        target.position(target.position() + control + 1);
        continue;
      }
      long matchLength = (control >> 5) + 2L;
      for (int part = control >> 5 == 7 ? 0xFF : 0; part == 0xFF; matchLength += part) {
        part = source.get() & 0xFF;
      }
      int distance = (control & 31) << 8 | (source.get() & 0xFF);
      distance += distance == MAX_NEAR_DISTANCE ? source.getChar() : 0;
      for (long index = 0; index < matchLength; index++) {
        target.put(output[target.position() - distance - 1]);
      }
    }
    return target.position();
  }
}

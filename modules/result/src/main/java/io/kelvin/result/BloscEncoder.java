package io.kelvin.result;

import static io.kelvin.result.BloscFrame.FORMAT_VERSION;
import static io.kelvin.result.BloscFrame.HEADER_BYTES;
import static io.kelvin.result.BloscFrame.LZ4_FLAGS;
import static io.kelvin.result.BloscFrame.SHUFFLE_FLAG;
import static io.kelvin.result.BloscFrame.UNCOMPRESSED_FLAG;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Writes the frames that {@link BloscFrame} describes, in buffers that each thread reuses. */
final class BloscEncoder {
  static final byte LZ4_VERSION = 1;

  /** Blosc readers split a block into planes only if it has this many elements. */
  static final int MIN_PLANE_BYTES = 128;

  /** A block of planes of this size stays in the L2 cache between shuffle and compression. */
  static final int MAX_PLANE_BYTES = 32 << 10;

  private static final ThreadLocal<BloscEncoder> INSTANCES =
      ThreadLocal.withInitial(BloscEncoder::new);

  private final ByteShuffle shuffle = new ByteShuffle();
  private final RunShortener shortener = new RunShortener(MAX_PLANE_BYTES);
  private byte[] frameBytes = new byte[0];

  /**
   * Encodes the remaining bytes of the heap buffer {@code source}, which are elements of 4 or 8
   * bytes.
   */
  static byte[] encodeFrame(ByteBuffer source, int elementBytes) {
    return INSTANCES.get().writeFrame(source.slice(), elementBytes);
  }

  private ByteBuffer getFrameBuffer(int capacity) {
    if (frameBytes.length < capacity) {
      frameBytes = new byte[capacity];
    }
    return ByteBuffer.wrap(frameBytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Writes the header, and returns a copy of the bytes before the position of {@code frame}. */
  private byte[] finishFrame(
      ByteBuffer frame, int flags, int elementBytes, int length, int blockBytes) {
    int frameLength = frame.position();
    frame.rewind().put(FORMAT_VERSION).put(LZ4_VERSION).put((byte) flags).put((byte) elementBytes);
    frame.putInt(length).putInt(blockBytes).putInt(frameLength);
    return Arrays.copyOf(frameBytes, frameLength);
  }

  private byte[] writeFrame(ByteBuffer input, int elementBytes) {
    int length = input.remaining();
    int blockBytes = Math.min(length, MAX_PLANE_BYTES * elementBytes);
    int blockCount = Math.ceilDiv(length, MAX_PLANE_BYTES * elementBytes);
    // Each block has an offset and each stream a length, and only the newest stream can expand.
    int capacity =
        HEADER_BYTES
            + blockCount * (1 + elementBytes) * Integer.BYTES
            + (length - blockBytes)
            + RunCompressor.getMaxCompressedLength(blockBytes);
    ByteBuffer frame = getFrameBuffer(capacity);
    boolean isCompressed = length >= MIN_PLANE_BYTES * elementBytes;
    if (isCompressed) {
      frame.position(HEADER_BYTES + blockCount * Integer.BYTES);
      for (int block = 0; block < blockCount; block++) {
        frame.putInt(HEADER_BYTES + block * Integer.BYTES, frame.position());
        int byteCount = Math.min(blockBytes, length - block * blockBytes);
        writeBlock(
            input.slice(block * blockBytes, byteCount),
            elementBytes,
            byteCount == blockBytes ? elementBytes : 1,
            frame);
      }
      isCompressed = frame.position() < HEADER_BYTES + length;
    }
    if (!isCompressed) {
      frame.position(HEADER_BYTES).put(input);
    }
    int flags = LZ4_FLAGS | SHUFFLE_FLAG | (isCompressed ? 0 : UNCOMPRESSED_FLAG);
    return finishFrame(frame, flags, elementBytes, length, blockBytes);
  }

  private void writeBlock(ByteBuffer block, int elementBytes, int streamCount, ByteBuffer frame) {
    int start = block.arrayOffset();
    int end = start + block.remaining();
    int streamBytes = block.remaining() / streamCount;
    int framePosition = frame.position();
    if (streamCount == elementBytes) {
      int length =
          shortener.shortenRuns(
              block.array(), start, end, elementBytes, shuffle.getInput(end - start));
      if (tryWriteStreams(
          shuffle.shuffleBytes(length, elementBytes), length, streamCount, streamBytes, frame)) {
        return;
      }
    }
    int length = shortener.copyWhole(block.array(), start, end, shuffle.getInput(end - start));
    tryWriteStreams(
        shuffle.shuffleBytes(length, elementBytes),
        length,
        streamCount,
        streamBytes,
        frame.position(framePosition));
  }

  /**
   * Writes streams that decode to {@code streamBytes} each. Returns false if one is incompressible
   * and has cuts, so that {@code planes} lacks the bytes to store.
   */
  private boolean tryWriteStreams(
      byte[] planes, int length, int streamCount, int streamBytes, ByteBuffer frame) {
    int keptBytes = length / streamCount;
    for (int start = 0; start < length; start += keptBytes) {
      int offset = frame.position() + Integer.BYTES;
      int size =
          RunCompressor.compressRuns(
                  planes, start, start + keptBytes, shortener, frameBytes, offset)
              - offset;
      if (size < streamBytes) {
        frame.putInt(size).position(offset + size);
      } else if (keptBytes == streamBytes) {
        frame.putInt(streamBytes).put(planes, start, streamBytes);
      } else {
        return false;
      }
    }
    return true;
  }
}

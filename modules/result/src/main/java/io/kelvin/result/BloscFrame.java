package io.kelvin.result;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/**
 * Blosc 1 frames with byte shuffle and LZ4; journal/result-codec.md has the alternatives.
 *
 * <pre>
 * uint8   format version, 2
 * uint8   LZ4 format version, 1
 * uint8   flags
 * uint8   element size
 * int32   decoded length
 * int32   block size
 * int32   frame length
 * int32   offset of each block
 * per block, per byte plane: int32 length, then LZ4 data, or the plane itself if no shorter
 * </pre>
 *
 * <p>A last block that is shorter than the others is one stream, not one per plane. Input that is
 * tiny or incompressible follows the header unchanged.
 */
@SuppressWarnings(
    "ByteBufferBackingArray") // This class allocates the buffers whose arrays it uses.
public final class BloscFrame {
  private static final int HEADER_BYTES = 16;
  private static final byte FORMAT_VERSION = 2;
  private static final byte LZ4_VERSION = 1;
  private static final byte SHUFFLED_LZ4_FLAGS = 0x21;
  private static final byte UNCOMPRESSED_FLAG = 0x02;

  /** Blosc readers split a block into planes only if it has this many elements. */
  private static final int MIN_PLANE_BYTES = 128;

  /** A block of planes of this size stays in the L2 cache between shuffle and compression. */
  private static final int MAX_PLANE_BYTES = 32 << 10;

  private BloscFrame() {}

  /** Encodes the remaining bytes of {@code source}, which are elements of 4 or 8 bytes. */
  static byte[] encodeFrame(ByteBuffer source, int elementBytes) {
    ByteBuffer input = source.slice().order(ByteOrder.LITTLE_ENDIAN);
    int length = input.remaining();
    int blockBytes = Math.min(length, MAX_PLANE_BYTES * elementBytes);
    List<List<byte[]>> blocks = new ArrayList<>();
    long compressedBytes = 0;
    if (length >= MIN_PLANE_BYTES * elementBytes) {
      ByteBuffer planes = allocateBuffer(blockBytes);
      for (int offset = 0; offset < length; offset += blockBytes) {
        int byteCount = Math.min(blockBytes, length - offset);
        ByteShuffle.shuffleBytes(input, offset, byteCount, elementBytes, planes);
        blocks.add(compressStreams(planes, byteCount, byteCount == blockBytes ? elementBytes : 1));
        compressedBytes += Integer.BYTES;
        for (byte[] stream : blocks.getLast()) {
          compressedBytes += Integer.BYTES + stream.length;
        }
      }
    }
    boolean isCompressed = !blocks.isEmpty() && compressedBytes < length;
    ByteBuffer frame =
        allocateBuffer(HEADER_BYTES + (isCompressed ? (int) compressedBytes : length));
    frame.put(FORMAT_VERSION).put(LZ4_VERSION);
    frame.put((byte) (SHUFFLED_LZ4_FLAGS | (isCompressed ? 0 : UNCOMPRESSED_FLAG)));
    frame.put((byte) elementBytes).putInt(length).putInt(blockBytes).putInt(frame.capacity());
    if (!isCompressed) {
      return frame.put(input).array();
    }
    frame.position(HEADER_BYTES + blocks.size() * Integer.BYTES);
    for (int block = 0; block < blocks.size(); block++) {
      frame.putInt(HEADER_BYTES + block * Integer.BYTES, frame.position());
      for (byte[] stream : blocks.get(block)) {
        frame.putInt(stream.length).put(stream);
      }
    }
    return frame.array();
  }

  private static ByteBuffer allocateBuffer(int byteCount) {
    return ByteBuffer.allocate(byteCount).order(ByteOrder.LITTLE_ENDIAN);
  }

  private static List<byte[]> compressStreams(ByteBuffer planes, int length, int streamCount) {
    int streamBytes = length / streamCount;
    ByteBuffer compressed = allocateBuffer(RunCompressor.getMaxCompressedLength(streamBytes));
    List<byte[]> streams = new ArrayList<>();
    for (int start = 0; start < length; start += streamBytes) {
      RunCompressor.compressRuns(planes, start, start + streamBytes, compressed.clear());
      streams.add(
          compressed.position() < streamBytes
              ? Arrays.copyOf(compressed.array(), compressed.position())
              : Arrays.copyOfRange(planes.array(), start, start + streamBytes));
    }
    return streams;
  }

  /**
   * Decodes a frame of {@link #encodeFrame}.
   *
   * @throws IllegalArgumentException if it is damaged, or does not hold {@code length} bytes
   */
  public static byte[] decodeFrame(byte[] bytes, int length) {
    ByteBuffer frame = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    try {
      int flags = frame.get(2);
      int elementBytes = frame.get(3);
      int blockBytes = frame.getInt(8);
      if (frame.get(0) != FORMAT_VERSION
          || (flags & ~UNCOMPRESSED_FLAG) != SHUFFLED_LZ4_FLAGS
          || frame.getInt(4) != length
          || frame.getInt(12) != bytes.length
          || elementBytes < 1
          || blockBytes < elementBytes
          || blockBytes > length
          || blockBytes % elementBytes != 0) {
        throw new IllegalArgumentException("it is not a Blosc LZ4 frame of " + length + " bytes");
      }
      byte[] decoded = new byte[length];
      if ((flags & UNCOMPRESSED_FLAG) != 0) {
        frame.get(HEADER_BYTES, decoded);
      } else {
        decodeBlocks(frame, elementBytes, blockBytes, decoded);
      }
      return decoded;
    } catch (IndexOutOfBoundsException | LZ4Exception failure) {
      throw new IllegalArgumentException("its Blosc frame is damaged", failure);
    }
  }

  private static void decodeBlocks(
      ByteBuffer frame, int elementBytes, int blockBytes, byte[] decoded) {
    byte[] planes = new byte[blockBytes];
    for (int block = 0; block < Math.ceilDiv(decoded.length, blockBytes); block++) {
      int position = frame.getInt(HEADER_BYTES + block * Integer.BYTES);
      int length = Math.min(blockBytes, decoded.length - block * blockBytes);
      int streamBytes = length == blockBytes ? length / elementBytes : length;
      for (int start = 0; start < length; start += streamBytes) {
        int size = frame.getInt(position);
        position += Integer.BYTES;
        if (size == streamBytes) {
          frame.get(position, planes, start, size);
        } else if (LZ4Factory.safeInstance()
                .safeDecompressor()
                .decompress(frame.array(), position, size, planes, start, streamBytes)
            != streamBytes) {
          throw new IllegalArgumentException("an LZ4 stream of block " + block + " is too short");
        }
        position += size;
      }
      ByteShuffle.unshuffleBytes(planes, length, elementBytes, decoded, block * blockBytes);
    }
  }
}

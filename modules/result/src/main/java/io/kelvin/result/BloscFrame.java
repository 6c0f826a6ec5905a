package io.kelvin.result;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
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
 * tiny or incompressible follows the header unchanged. An unshuffled frame, with one block and an
 * element size of 1, is read but not written, since clients of 0.4.0 cannot decode it.
 */
@SuppressWarnings(
    "ByteBufferBackingArray") // This class allocates the buffers whose arrays it uses.
public final class BloscFrame {
  static final int HEADER_BYTES = 16;
  static final byte FORMAT_VERSION = 2;
  static final byte LZ4_FLAGS = 0x20;
  static final byte SHUFFLE_FLAG = 0x01;
  static final byte UNCOMPRESSED_FLAG = 0x02;

  private BloscFrame() {}

  /**
   * Decodes a frame of {@link BloscEncoder}.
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
          || (flags & ~UNCOMPRESSED_FLAG) != (LZ4_FLAGS | (elementBytes > 1 ? SHUFFLE_FLAG : 0))
          || frame.getInt(4) != length
          || frame.getInt(12) != bytes.length
          || elementBytes < 1
          || blockBytes < (elementBytes > 1 ? elementBytes : length)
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
    boolean isShuffled = elementBytes > 1;
    byte[] planes = isShuffled ? new byte[blockBytes] : decoded;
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
      if (isShuffled) {
        unshuffleBytes(planes, length, elementBytes, decoded, block * blockBytes);
      }
    }
  }

  private static void unshuffleBytes(
      byte[] planes, int length, int elementBytes, byte[] target, int targetOffset) {
    int count = length / elementBytes;
    for (int plane = 0; plane < elementBytes; plane++) {
      for (int element = 0; element < count; element++) {
        target[targetOffset + element * elementBytes + plane] = planes[plane * count + element];
      }
    }
  }
}

package io.kelvin.result;

import io.kelvin.core.DataType;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A chunk whose elements are all 0; see {@link ExplicitZeros}. */
public record ZeroChunk(long elementCount, long elementBytes) {
  private static final int MAX_CHUNK_BYTES = 1 << 30;

  /** LZ4 requires this many literals at the end of a stream. */
  private static final int LAST_LITERAL_COUNT = 5;

  /** The shortest LZ4 match whose length continues after its token. */
  private static final int MIN_LONG_MATCH_BYTES = 19;

  private static final int MIN_COMPRESSED_BYTES = 32;

  public ZeroChunk {
    if ((elementBytes != Integer.BYTES && elementBytes != Long.BYTES)
        || elementCount < 1
        || elementCount > MAX_CHUNK_BYTES / elementBytes) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          "no chunk has %d elements of %d bytes".formatted(elementCount, elementBytes));
    }
  }

  static ZeroChunk forArray(ArrayMetadata array) {
    return new ZeroChunk(
        array.dimensions().stream()
            .mapToLong(Dimension::chunkLength)
            .reduce(1, Math::multiplyExact),
        DataType.fromWireName(array.dataType()).getByteCount());
  }

  /**
   * Returns a {@link BloscFrame} whose whole blocks share their bytes. Unlike {@link BloscEncoder},
   * this needs neither a dense buffer nor the vector module, which the command line does not load.
   */
  public byte[] encodeChunk() {
    int length = (int) (elementCount * elementBytes);
    boolean isCompressed = elementCount >= BloscEncoder.MIN_PLANE_BYTES;
    int planeBytes = (int) Math.min(elementCount, BloscEncoder.MAX_PLANE_BYTES);
    int blockBytes = planeBytes * (int) elementBytes;
    int blockCount = Math.ceilDiv(length, blockBytes);
    byte[] plane = encodeStream(planeBytes);
    byte[] lastBlock = length % blockBytes == 0 ? new byte[0] : encodeStream(length % blockBytes);
    int blockOffset = BloscFrame.HEADER_BYTES + blockCount * Integer.BYTES;
    int lastBlockOffset = blockOffset + plane.length * (int) elementBytes;
    byte[] bytes =
        new byte
            [isCompressed ? lastBlockOffset + lastBlock.length : BloscFrame.HEADER_BYTES + length];
    ByteBuffer frame = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    frame.put(BloscFrame.FORMAT_VERSION).put(BloscEncoder.LZ4_VERSION);
    frame.put(
        (byte)
            ((byte) (BloscFrame.LZ4_FLAGS | BloscFrame.SHUFFLE_FLAG)
                | (isCompressed ? 0 : BloscFrame.UNCOMPRESSED_FLAG)));
    frame.put((byte) elementBytes).putInt(length).putInt(blockBytes).putInt(bytes.length);
    if (isCompressed) {
      for (int block = 0; block < blockCount; block++) {
        frame.putInt(block < length / blockBytes ? blockOffset : lastBlockOffset);
      }
      for (int index = 0; index < elementBytes; index++) {
        frame.put(plane);
      }
      frame.put(lastBlock);
    }
    return bytes;
  }

  /**
   * Returns a length and the LZ4 data of {@code length} zeros: a literal, a match, and literals.
   */
  private static byte[] encodeStream(int length) {
    byte[] bytes = new byte[Integer.BYTES + MIN_COMPRESSED_BYTES + length / 255];
    ByteBuffer stream = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    stream.position(Integer.BYTES);
    if (length < MIN_COMPRESSED_BYTES) {
      stream.put(new byte[length]);
    } else {
      stream.put((byte) 0x1F).put((byte) 0).putShort((short) 1);
      int remainingBytes = length - 1 - LAST_LITERAL_COUNT - MIN_LONG_MATCH_BYTES;
      for (; remainingBytes >= 0; remainingBytes -= 255) {
        stream.put((byte) Math.min(remainingBytes, 255));
      }
      stream.put((byte) (LAST_LITERAL_COUNT << 4)).put(new byte[LAST_LITERAL_COUNT]);
    }
    stream.putInt(0, stream.position() - Integer.BYTES);
    return Arrays.copyOf(bytes, stream.position());
  }
}

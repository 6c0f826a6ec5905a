package io.kelvin.export;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.Adler32;
import java.util.zip.Deflater;

/** The compression of TIFF tiles and PNG images. */
final class Zlib {
  private static final int MAX_STORED_BLOCK_BYTES = 65_535;
  private static final int STORED_BLOCK_HEADER_BYTES = 5;
  private static final byte[] STREAM_HEADER = {0x78, 0x01};

  private Zlib() {}

  /** Returns the length of what {@link #storeBytes} makes of {@code byteCount} bytes. */
  static int getStoredLength(int byteCount) {
    int blockCount = Math.ceilDiv(byteCount, MAX_STORED_BLOCK_BYTES);
    return STREAM_HEADER.length
        + blockCount * STORED_BLOCK_HEADER_BYTES
        + byteCount
        + Integer.BYTES;
  }

  /**
   * Returns a stream of uncompressed blocks with at least one byte. The length of a {@link
   * Deflater}'s at level 0 depends on the version of zlib.
   */
  static byte[] storeBytes(byte[] bytes) {
    ByteBuffer stream =
        ByteBuffer.allocate(getStoredLength(bytes.length)).order(ByteOrder.LITTLE_ENDIAN);
    stream.put(STREAM_HEADER);
    for (int offset = 0; offset < bytes.length; offset += MAX_STORED_BLOCK_BYTES) {
      int length = Math.min(MAX_STORED_BLOCK_BYTES, bytes.length - offset);
      boolean isLastBlock = offset + length == bytes.length;
      stream.put((byte) (isLastBlock ? 1 : 0)).putShort((short) length).putShort((short) ~length);
      stream.put(bytes, offset, length);
    }
    Adler32 checksum = new Adler32();
    checksum.update(bytes);
    return stream.order(ByteOrder.BIG_ENDIAN).putInt((int) checksum.getValue()).array();
  }

  static byte[] compressBytes(byte[] bytes, int level) {
    try (Deflater deflater = new Deflater(level)) {
      deflater.setInput(bytes);
      deflater.finish();
      ByteArrayOutputStream compressed = new ByteArrayOutputStream();
      byte[] buffer = new byte[1 << 16];
      while (!deflater.finished()) {
        compressed.write(buffer, 0, deflater.deflate(buffer));
      }
      return compressed.toByteArray();
    }
  }
}

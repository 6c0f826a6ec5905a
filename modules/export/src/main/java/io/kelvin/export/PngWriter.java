package io.kelvin.export;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32;
import java.util.zip.Deflater;

/** Writes an 8-bit RGB PNG, without the desktop module and its native libraries. */
final class PngWriter {
  static final int END_CHUNK_BYTES = 3 * Integer.BYTES;

  private static final long SIGNATURE = 0x89504E470D0A1A0AL;
  private static final byte TRUECOLOR = 2;
  private static final int HEADER_BYTES = 13;

  private PngWriter() {}

  static void writeImage(Canvas canvas, FileOutput output) throws IOException {
    output.appendBytes(ByteBuffer.allocate(Long.BYTES).putLong(0, SIGNATURE));
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    header
        .putInt(canvas.getWidth())
        .putInt(canvas.getHeight())
        .put((byte) Byte.SIZE)
        .put(TRUECOLOR);
    writeChunk("IHDR", header.array(), output);
    writeChunk(
        "tEXt", ("Software\0" + Exporter.PRODUCER).getBytes(StandardCharsets.US_ASCII), output);
    ByteBuffer rows = ByteBuffer.allocate(canvas.getHeight() * (1 + 3 * canvas.getWidth()));
    for (int y = 0; y < canvas.getHeight(); y++) {
      rows.put((byte) 0); // The row is not filtered.
      for (int x = 0; x < canvas.getWidth(); x++) {
        int color = canvas.getPixel(x, y);
        rows.put((byte) (color >> 16)).putShort((short) color);
      }
    }
    writeChunk("IDAT", Zlib.compressBytes(rows.array(), Deflater.DEFAULT_COMPRESSION), output);
    writeChunk("IEND", new byte[0], output);
  }

  /** Returns a private chunk with {@code data}, which editors do not copy, and the end chunk. */
  static ByteBuffer encodeTrailer(byte[] data) {
    ByteBuffer chunk = encodeChunk("keLV", data);
    return ByteBuffer.allocate(chunk.remaining() + END_CHUNK_BYTES)
        .put(chunk)
        .put(encodeChunk("IEND", new byte[0]))
        .flip();
  }

  private static void writeChunk(String type, byte[] data, FileOutput output) throws IOException {
    output.appendBytes(encodeChunk(type, data));
  }

  private static ByteBuffer encodeChunk(String type, byte[] data) {
    ByteBuffer chunk = ByteBuffer.allocate(data.length + 3 * Integer.BYTES);
    chunk.putInt(data.length).put(type.getBytes(StandardCharsets.US_ASCII)).put(data);
    CRC32 checksum = new CRC32();
    checksum.update(chunk.array(), Integer.BYTES, Integer.BYTES + data.length);
    return chunk.putInt((int) checksum.getValue()).flip();
  }
}

package io.kelvin.export;

import io.kelvin.core.ExportTrailer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;

/**
 * The trailer of an exported file, which holds the checksum of all bytes before it. It tells an
 * unchanged export from a file that a user has derived from one, or has edited; tools copy the
 * attributes to those. NetCDF and TIFF readers ignore trailing bytes.
 */
final class ExportChecksum {
  private static final int BUFFER_BYTES = 1 << 20;

  private ExportChecksum() {}

  /** Completes a file that {@code format} has written; the channel must be readable too. */
  static void appendTrailer(FileChannel file, ExportFormat format) throws IOException {
    long bodyLength = file.size() - (format == ExportFormat.PNG ? PngWriter.END_CHUNK_BYTES : 0);
    new FileOutput(file)
        .writeBytes(bodyLength, createTrailer(format, computeChecksum(file, bodyLength)));
  }

  static boolean hasValidTrailer(FileChannel file, ExportFormat format) throws IOException {
    int trailerLength = createTrailer(format, 0).remaining();
    long bodyLength = file.size() - trailerLength;
    if (bodyLength < 0) {
      return false;
    }
    ByteBuffer trailer = readBytes(file, bodyLength, ByteBuffer.allocate(trailerLength));
    // The first test spares a large file of another program from being read.
    return StandardCharsets.ISO_8859_1
            .decode(trailer.duplicate())
            .toString()
            .contains(Exporter.PRODUCER)
        && trailer.equals(createTrailer(format, computeChecksum(file, bodyLength)));
  }

  private static ByteBuffer createTrailer(ExportFormat format, int checksum) {
    byte[] text = ExportTrailer.formatTrailer(checksum).getBytes(StandardCharsets.US_ASCII);
    return format == ExportFormat.PNG ? PngWriter.encodeTrailer(text) : ByteBuffer.wrap(text);
  }

  private static int computeChecksum(FileChannel file, long length) throws IOException {
    CRC32C checksum = new CRC32C();
    ByteBuffer buffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
    for (long offset = 0; offset < length; offset += BUFFER_BYTES) {
      buffer.clear().limit((int) Math.min(BUFFER_BYTES, length - offset));
      checksum.update(readBytes(file, offset, buffer));
    }
    return (int) checksum.getValue();
  }

  private static ByteBuffer readBytes(FileChannel file, long offset, ByteBuffer target)
      throws IOException {
    while (target.hasRemaining()) {
      if (file.read(target, offset + target.position()) < 0) {
        throw new IOException("the file ends before offset " + (offset + target.limit()));
      }
    }
    return target.flip();
  }
}

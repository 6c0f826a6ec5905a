package io.kelvin.export;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** Writes whole buffers to a new file, at its end or at given offsets. */
final class FileOutput {
  private final FileChannel channel;
  private long length;

  FileOutput(FileChannel channel) {
    this.channel = channel;
  }

  long getLength() {
    return length;
  }

  /** Returns the offset of the appended bytes. */
  long appendBytes(ByteBuffer bytes) throws IOException {
    long offset = length;
    writeBytes(offset, bytes);
    return offset;
  }

  void writeBytes(long offset, ByteBuffer bytes) throws IOException {
    long end = offset + bytes.remaining();
    while (bytes.hasRemaining()) {
      channel.write(bytes, end - bytes.remaining());
    }
    length = Math.max(length, end);
  }
}

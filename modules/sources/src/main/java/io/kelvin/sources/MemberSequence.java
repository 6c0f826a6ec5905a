package io.kelvin.sources;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.io.function.IOFunction;
import org.apache.commons.io.input.CloseShieldInputStream;

/**
 * Decompresses the members of a gzip or bzip2 file in turn. Parallel compressors write several, and
 * tar pads the last with zeros, which the library's own concatenation takes for a bad header.
 */
final class MemberSequence extends InputStream {
  private final BufferedInputStream compressed;
  private final IOFunction<InputStream, InputStream> memberOpener;
  private InputStream member;

  /** {@code memberOpener} reads one member, and leaves its input after that member's last byte. */
  MemberSequence(BufferedInputStream compressed, IOFunction<InputStream, InputStream> memberOpener)
      throws IOException {
    this.compressed = compressed;
    this.memberOpener = memberOpener;
    member = memberOpener.apply(CloseShieldInputStream.wrap(compressed));
  }

  @Override
  public int read() throws IOException {
    byte[] bytes = readNBytes(1);
    return bytes.length == 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    int count;
    while ((count = member.read(buffer, offset, length)) < 0 && skipPadding()) {
      member.close();
      member = memberOpener.apply(CloseShieldInputStream.wrap(compressed));
    }
    return count;
  }

  /** Returns whether another byte follows the zeros. */
  private boolean skipPadding() throws IOException {
    int next;
    do {
      compressed.mark(1);
      next = compressed.read();
    } while (next == 0);
    compressed.reset();
    return next > 0;
  }

  @Override
  public void close() throws IOException {
    try (compressed) {
      member.close();
    }
  }
}

package io.kelvin.executor.cache;

import java.io.IOException;
import java.nio.ByteBuffer;

/** The file of the disk cache. Its contents are untrusted. Methods are thread-safe and block. */
public interface CacheFile {
  /** Fills the remaining bytes of {@code destination}. */
  void read(long position, ByteBuffer destination) throws IOException;

  /** Writes the remaining bytes of {@code sources} consecutively. */
  void write(long position, ByteBuffer[] sources) throws IOException;

  /** Has no effect if the file is no longer than {@code length}. */
  void truncate(long length) throws IOException;

  /** Returns the length at which the file would take all the disk space that is available. */
  long getMaxLength() throws IOException;
}

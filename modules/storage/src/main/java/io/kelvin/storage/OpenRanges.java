package io.kelvin.storage;

import io.kelvin.transport.Payload;
import java.util.function.IntConsumer;

/** A list of ranges whose bytes are in memory or in the page cache. No method blocks. */
public interface OpenRanges extends AutoCloseable {
  /**
   * Returns the concatenated ranges from {@code startIndex} to before {@code endIndex}, unverified.
   * Those that cannot be served are left out, and their indices are passed to {@code onMissing} in
   * ascending order. The payload stays valid after {@link #close}.
   */
  Payload read(int startIndex, int endIndex, IntConsumer onMissing);

  /** Returns false if the kernel may have evicted some of the bytes. */
  default boolean isCached() {
    return true;
  }

  @Override
  default void close() {}
}

package io.kelvin.scan;

import io.kelvin.core.Batch;

/** Receives the selected readings of a chunk. */
@FunctionalInterface
public interface BatchSink {
  /** Receives a non-empty batch, which it must neither change nor keep after it returns. */
  void accept(int block, Batch batch);

  /** Once this returns false it must do so for good, since the scan skips the chunk's remainder. */
  default boolean isActive() {
    return true;
  }

  /**
   * Returns false if the block's batches would be discarded. A scan of footprints asks before each
   * batch, because one chunk can yield any number of them.
   */
  default boolean isBlockNeeded(int block) {
    return true;
  }
}

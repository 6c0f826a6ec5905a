package io.kelvin.executor.read;

import io.kelvin.format.TileIndex;

/** The column chunks that waiting tasks are expected to read. */
public interface UpcomingReads {
  boolean contains(long blobId, TileIndex index, int chunk, int column);
}

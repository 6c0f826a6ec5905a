package io.kelvin.format;

import java.nio.ByteBuffer;

/**
 * Decodes one column of one chunk, a page at a time. Reusable; not thread-safe. Missing values are
 * NaN. A reading with an invalid lat, lon or time is NaN in every column. All columns of a chunk
 * have the same page lengths.
 */
public final class ColumnDecoder {
  /** The largest number of values that one read returns. */
  public static final int MAX_PAGE_LENGTH = 1024;

  /** The least length of an output array. Elements past the returned count are undefined. */
  public static final int OUTPUT_LENGTH = MAX_PAGE_LENGTH + 64;

  /** Starts on the remaining bytes, which the caller has verified. Keeps the buffer's position. */
  public void open(TileIndex index, int chunk, int column, ByteBuffer bytes) {
    throw new UnsupportedOperationException();
  }

  /** Decodes the next page and returns its length, or 0 at the end of the chunk. */
  public int read(double[] output) {
    throw new UnsupportedOperationException();
  }

  /** As {@link #read(double[])}, for a column for which {@link TileIndex#isFloat32} holds. */
  public int read(float[] output) {
    throw new UnsupportedOperationException();
  }
}

package io.kelvin.format;

import java.nio.ByteBuffer;

/** Checks a tile whose bytes arrive in order. Every defect is reported as CORRUPT_DATA. */
public final class TileValidator {
  /** Checks the next bytes, without changing the buffer's position or keeping the buffer. */
  public void update(ByteBuffer bytes) {
    throw new UnsupportedOperationException();
  }

  /** Checks that the tile is complete, and returns its index. */
  public TileIndex finish() {
    throw new UnsupportedOperationException();
  }

  /** Checks a whole tile. */
  public static TileIndex validate(ByteBuffer tile) {
    throw new UnsupportedOperationException();
  }
}

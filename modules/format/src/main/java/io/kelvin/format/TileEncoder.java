package io.kelvin.format;

/** Encodes tiles. */
public final class TileEncoder {
  private TileEncoder() {}

  /** Returns the tile's bytes, which depend on {@code data} alone. Thread-safe. */
  public static EncodedTile encode(TileData data) {
    throw new UnsupportedOperationException();
  }
}

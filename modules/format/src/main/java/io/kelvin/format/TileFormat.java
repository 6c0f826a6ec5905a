package io.kelvin.format;

/**
 * A version of the tile format. Every version is read and written.
 *
 * <p>The bytes that a version encodes from given readings must never change. A tile's content hash
 * covers them, and a repeated ingest restores a lost tile only if it reproduces them; see
 * journal/content-hashes.md.
 */
public enum TileFormat {
  VERSION_1,
  VERSION_2;

  public static final TileFormat LATEST = VERSION_2;

  /** Returns the latest format whose version is at most {@code maxVersion}, which is positive. */
  public static TileFormat findLatest(long maxVersion) {
    return maxVersion == 1 ? VERSION_1 : VERSION_2;
  }

  public int getVersion() {
    return this == VERSION_1 ? 1 : 2;
  }
}

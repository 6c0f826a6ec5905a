package io.kelvin.ingest;

import io.kelvin.format.TileData;

/** An open file whose metadata has been parsed. One thread at a time may use it. */
public interface TileSource extends AutoCloseable {
  FileDescription getDescription();

  /** Decodes the coordinates and variables. */
  TileData read();

  @Override
  void close();
}

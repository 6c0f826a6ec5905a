package io.kelvin.cli.ingest;

import io.kelvin.core.TileMetadata;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** The source of one tile. */
public interface TileInput {
  String getTileId();

  /**
   * Returns the options that belong to the identity of the tile, as text. A new tile gets the first
   * text; a stored tile with the same bytes and any of the texts is the same tile.
   */
  List<String> listOptionsTexts();

  /**
   * Produces the readings.
   *
   * @param reserveHeap to be called once, before the allocation, with its estimated bytes; it
   *     blocks until they are available
   * @param warnings receives what the user should be told
   */
  TileContent readData(LongConsumer reserveHeap, Consumer<String> warnings);

  /** Returns whether {@link #readData} would now give the variables of a conflict other names. */
  default boolean refreshNames(TileMetadata rejected) {
    return false;
  }
}

package io.kelvin.cli.ingest;

import io.kelvin.client.ConflictOptions;
import io.kelvin.core.TileMetadata;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;

/** The source of one tile. */
public interface TileInput {
  /** Uploads the encoded tile, and returns the acknowledgement. */
  interface Sender {
    Map<String, Object> sendTile(String tileId, ConflictOptions options);

    /** Returns each content hash that a stored tile with the same content can have. */
    List<String> listContentHashes();
  }

  String getTileId();

  /** Returns the path or URL that the catalog records, without credentials, or an empty string. */
  default String getLocation() {
    return "";
  }

  /** Returns the description of the live tile if this input need not be read. */
  default Optional<Map<String, Object>> findUnchangedTile() {
    return Optional.empty();
  }

  /**
   * Precedes the first {@link #stageData}. Returns what sends the tile under its id, with as much
   * of the command's {@code options} as applies to it.
   */
  default Function<Sender, Map<String, Object>> prepareUpload(
      ConflictOptions options, Consumer<String> warnings) {
    return sender -> sender.sendTile(getTileId(), options);
  }

  /** Precedes each {@link #readData}, and holds no core. Returns what must follow that call. */
  default Runnable stageData() {
    return () -> {};
  }

  /** Receives the version of the acknowledgement. */
  default void recordVersion(long version) {}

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

package io.kelvin.cli.ingest;

import io.kelvin.core.TileMetadata;
import io.kelvin.synthetic.SyntheticDataset;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** One tile of a synthetic dataset. */
public record SyntheticInput(SyntheticDataset dataset, int index) implements TileInput {
  /** The columns, the generator's temporary arrays and the encoded tile. */
  private static final int HEAP_BYTES_PER_READING = 64;

  @Override
  public String getTileId() {
    return dataset.getTileId(index);
  }

  @Override
  public List<String> listOptionsTexts() {
    return List.of("");
  }

  @Override
  public TileContent readData(LongConsumer reserveHeap, Consumer<String> warnings) {
    reserveHeap.accept((long) HEAP_BYTES_PER_READING * dataset.tileSize() * dataset.tileSize());
    return new TileContent(dataset.generateTile(index), TileMetadata.EMPTY);
  }
}

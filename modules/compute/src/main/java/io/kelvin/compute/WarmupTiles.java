package io.kelvin.compute;

import io.kelvin.core.DatasetStats;
import io.kelvin.core.VariableStats;
import io.kelvin.format.SegmentDescription;
import io.kelvin.format.SegmentInput;
import io.kelvin.format.TileIndex;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The tiles of the warm-up, which {@link WarmupTileGenerator} has written. */
final class WarmupTiles {
  /** Has each tile, followed by a segment of format version 4 with the same chunks. */
  static final String RESOURCE = "warmup-tiles.bin";

  /** Any count above 2^16 gives the accumulators of a large dataset. */
  private static final long DATASET_READING_COUNT = 1L << 30;

  /** The buffers of a running node are direct, so these are too. */
  record Tile(TileIndex index, ByteBuffer bytes) {}

  private WarmupTiles() {}

  static List<Tile> loadTiles() {
    return loadFiles().stream().filter(file -> !file.index().isSegment()).toList();
  }

  /** Returns each tile as a segment, with its only view. */
  static List<Tile> loadSegments() {
    return loadFiles().stream()
        .filter(file -> file.index().isSegment())
        .map(file -> new Tile(file.index().findView(0), file.bytes()))
        .toList();
  }

  private static List<Tile> loadFiles() {
    ByteBuffer input;
    try (InputStream resource = WarmupTiles.class.getResourceAsStream("/" + RESOURCE)) {
      input = ByteBuffer.wrap(Objects.requireNonNull(resource, RESOURCE).readAllBytes());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    List<Tile> files = new ArrayList<>();
    while (input.hasRemaining()) {
      TileIndex index = TileIndex.parse(input);
      int length = index.getTileLength();
      files.add(
          new Tile(
              index, ByteBuffer.allocateDirect(length).put(0, input, input.position(), length)));
      input.position(input.position() + length);
    }
    return files;
  }

  /** Selects all chunks of a tile for a segment. */
  static SegmentInput createInput(Tile tile, long version) {
    var member = SegmentDescription.Member.ofTile("tile-" + version, version, "", tile.index());
    BitSet chunks = new BitSet();
    chunks.set(0, tile.index().getChunkCount());
    return new SegmentInput(tile.index(), List.of(member), chunks, tile.bytes()::slice);
  }

  static DatasetStats summarizeTiles(List<Tile> tiles) {
    Map<String, VariableStats> variables = new HashMap<>();
    for (Tile tile : tiles) {
      for (VariableStats variable : tile.index().getSummary().variables()) {
        variables.merge(variable.name(), variable, VariableStats::merge);
      }
    }
    return new DatasetStats(DATASET_READING_COUNT, variables);
  }
}

package io.kelvin.synthetic;

import com.sun.management.ThreadMXBean;
import io.kelvin.format.ColumnDecoder;
import io.kelvin.format.TileEncoder;
import io.kelvin.format.TileIndex;
import io.kelvin.format.TileValidator;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Prints the tile codec's sizes and single-core speeds for the layout given as its argument. Each
 * time is the sum over tiles of the fastest round, which discounts other load on the machine.
 */
public final class CodecBenchmark {
  private static final int TILE_COUNT = 12;
  private static final int TILE_SIZE = 512;
  private static final int ROUND_COUNT = 30;
  private static final double READING_COUNT = TILE_COUNT * TILE_SIZE * TILE_SIZE;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final ColumnDecoder decoder = new ColumnDecoder();
  private final float[] floats = new float[ColumnDecoder.OUTPUT_LENGTH];
  private final double[] doubles = new double[ColumnDecoder.OUTPUT_LENGTH];

  private CodecBenchmark() {}

  public static void main(String[] arguments) {
    Layout layout = Layout.valueOf(arguments[0].toUpperCase(Locale.ROOT));
    SyntheticDataset dataset =
        new SyntheticDataset(
            layout, 288, TILE_SIZE, SyntheticDataset.DEFAULT_START, 1, Box.GLOBE, null);
    var sources =
        IntStream.range(0, TILE_COUNT).mapToObj(i -> dataset.generateTile(23 * i)).toList();
    List<ByteBuffer> tiles =
        sources.stream()
            .map(source -> ByteBuffer.wrap(TileEncoder.encode(source).bytes()))
            .toList();
    List<TileIndex> indices = tiles.stream().map(TileIndex::parse).toList();
    measureAction("generate", tile -> dataset.generateTile(23 * tile));
    measureAction("encode", tile -> TileEncoder.encode(sources.get(tile)));
    measureAction("validate", tile -> TileValidator.validate(tiles.get(tile)));
    CodecBenchmark benchmark = new CodecBenchmark();
    for (int i = 0; i < indices.getFirst().getColumnCount(); i++) {
      int column = i;
      long byteCount = indices.stream().mapToLong(index -> countBytes(index, column)).sum();
      String name = indices.getFirst().getColumnName(column);
      measureAction(
          "decode %s (%.2f bits)".formatted(name, byteCount * 8 / READING_COUNT),
          tile -> benchmark.decodeColumn(tiles.get(tile), indices.get(tile), column));
    }
  }

  private static long countBytes(TileIndex index, int column) {
    return IntStream.range(0, index.getChunkCount())
        .map(chunk -> index.getLength(chunk, column))
        .sum();
  }

  /** Decodes to float32 where that holds the values, as a scan does. */
  private void decodeColumn(ByteBuffer tile, TileIndex index, int column) {
    for (int chunk = 0; chunk < index.getChunkCount(); chunk++) {
      int openChunk = chunk;
      decoder.open(
          index,
          chunk,
          column,
          needed ->
              tile.slice(index.getOffset(openChunk, needed), index.getLength(openChunk, needed)));
      for (int remaining = index.getReadingCount(chunk); remaining > 0; ) {
        remaining -= decoder.readKeys();
        if (index.isFloat32(column)) {
          decoder.convertPresent(floats);
        } else {
          decoder.convertPage(doubles);
        }
      }
    }
  }

  private static void measureAction(String name, IntConsumer action) {
    long[] bestNanos = new long[TILE_COUNT];
    Arrays.fill(bestNanos, Long.MAX_VALUE);
    long allocatedBytes = 0;
    for (int round = 0; round < ROUND_COUNT; round++) {
      allocatedBytes = -THREADS.getCurrentThreadAllocatedBytes();
      for (int tile = 0; tile < TILE_COUNT; tile++) {
        long start = System.nanoTime();
        action.accept(tile);
        bestNanos[tile] = Math.min(bestNanos[tile], System.nanoTime() - start);
      }
      allocatedBytes += THREADS.getCurrentThreadAllocatedBytes();
    }
    System.out.printf(
        "%-30s %7.2f ns and %6.2f allocated bytes per reading%n",
        name, Arrays.stream(bestNanos).sum() / READING_COUNT, allocatedBytes / READING_COUNT);
  }
}

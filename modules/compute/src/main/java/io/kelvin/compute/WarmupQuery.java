package io.kelvin.compute;

import io.kelvin.aggregate.AccumulatorLayout;
import io.kelvin.aggregate.BlockPartial;
import io.kelvin.aggregate.PartialContext;
import io.kelvin.aggregate.RowBuffer;
import io.kelvin.core.BlockLayout;
import io.kelvin.core.DatasetStats;
import io.kelvin.core.Query;
import io.kelvin.core.ResultArray;
import io.kelvin.format.TileIndex;
import io.kelvin.result.ChunkEncoder;
import io.kelvin.scan.BatchSink;
import io.kelvin.scan.ChunkScanner;
import io.kelvin.scan.ScanPlan;
import io.kelvin.scan.TileScan;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Runs the worker threads' share of one query on {@link WarmupTiles}. */
final class WarmupQuery implements PartialContext {
  private static final int BLOCK_SIDE_LOG2 = 6;

  private final BlockLayout blocks;
  private final AccumulatorLayout layout;
  private final ScanPlan plan;
  private final ChunkScanner scanner;
  private final Map<Integer, BlockPartial> partials = new HashMap<>();

  WarmupQuery(Query query, DatasetStats stats) {
    blocks = new BlockLayout(query.grid(), BLOCK_SIDE_LOG2, BLOCK_SIDE_LOG2, 1);
    layout = AccumulatorLayout.create(query, stats);
    plan = new ScanPlan(query, blocks);
    scanner = plan.newScanner();
  }

  /** Adds the tile's readings directly, as a holder's own task does. */
  void addLocally(WarmupTiles.Tile tile) {
    scanTile(tile, (block, batch) -> getPartial(block).add(batch));
  }

  /** Adds the tile's readings as encoded rows, as another node's task does. */
  void addAsRows(WarmupTiles.Tile tile) {
    RowBuffer rows = layout.newRowBuffer();
    scanTile(
        tile,
        (block, batch) -> {
          rows.clear();
          rows.append(batch);
          ByteBuffer bytes = ByteBuffer.allocate(rows.getByteCount());
          rows.writeTo(bytes);
          getPartial(block).importRows(bytes.flip());
        });
  }

  /** Merges, encodes and drops the blocks, as their owner does; returns the encoded bytes. */
  long finishBlocks() {
    long byteCount = 0;
    for (BlockPartial partial : partials.values()) {
      try (partial;
          BlockPartial merged = layout.newPartial(blocks.getCellsPerBlock(), this)) {
        for (int piece = 0; piece < partial.getPieceCount(); piece++) {
          ByteBuffer bytes = partial.exportPiece(piece);
          merged.importPiece(ByteBuffer.allocateDirect(bytes.remaining()).put(bytes).flip());
        }
        merged.merge(partial);
        ByteBuffer[] values = merged.finish();
        for (int index = 0; index < values.length; index++) {
          ResultArray array = layout.getResultArrays().get(index);
          if (!ChunkEncoder.isEmpty(array, values[index])) {
            byteCount += ChunkEncoder.encode(array, values[index]).length;
          }
        }
      }
    }
    partials.clear();
    return byteCount;
  }

  private BlockPartial getPartial(int block) {
    return partials.computeIfAbsent(block, _ -> layout.newPartial(blocks.getCellsPerBlock(), this));
  }

  private void scanTile(WarmupTiles.Tile tile, BatchSink sink) {
    TileIndex index = tile.index();
    TileScan scan = plan.bind(index);
    for (int chunk = 0; chunk < index.getChunkCount(); chunk++) {
      int[] columns = scan.getColumns(chunk);
      ByteBuffer[] slices = new ByteBuffer[columns.length];
      for (int position = 0; position < columns.length; position++) {
        int column = columns[position];
        slices[position] =
            tile.bytes().slice(index.getOffset(chunk, column), index.getLength(chunk, column));
        index.verify(chunk, column, slices[position]);
      }
      scanner.scanChunk(scan, chunk, slices, sink);
    }
  }

  /** The queries keep no values, and their sums overflow by a few entries at most. */
  @Override
  public boolean tryReserve(long bytes) {
    return true;
  }

  @Override
  public void release(long bytes) {}

  @Override
  public Path getSpillDirectory() {
    throw new IllegalStateException("a partial spills although every reservation was granted");
  }
}

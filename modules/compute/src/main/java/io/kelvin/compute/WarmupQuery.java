package io.kelvin.compute;

import io.kelvin.aggregate.AccumulatorLayout;
import io.kelvin.aggregate.BlockPartial;
import io.kelvin.aggregate.PartialContext;
import io.kelvin.aggregate.RowBuffer;
import io.kelvin.core.Batch;
import io.kelvin.core.BlockLayout;
import io.kelvin.core.BucketDirectory;
import io.kelvin.core.BucketFilter;
import io.kelvin.core.DatasetStats;
import io.kelvin.core.Query;
import io.kelvin.core.ResultArray;
import io.kelvin.format.TileIndex;
import io.kelvin.result.ChunkEncoder;
import io.kelvin.scan.BatchSink;
import io.kelvin.scan.ChunkReader;
import io.kelvin.scan.ChunkScanner;
import io.kelvin.scan.ScanPlan;
import io.kelvin.scan.TileScan;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Runs the worker threads' share of one query on {@link WarmupTiles}. It uses three classes of sink
 * and both kinds of buffer, because code that is compiled for fewer is discarded at the first
 * query.
 */
final class WarmupQuery implements PartialContext {
  private record ColumnKey(TileIndex index, int chunk, int column) {}

  private final BlockLayout blocks;
  private final AccumulatorLayout layout;
  private final ScanPlan plan;
  private final ChunkScanner scanner;
  private final Map<Integer, BlockPartial> partials = new HashMap<>();
  private final Map<ColumnKey, ByteBuffer> selectedBuckets = new HashMap<>();
  private final ChunkReader reader = new ChunkReader();
  private ByteBuffer directBuffer = ByteBuffer.allocateDirect(0);
  private int copyCount;

  WarmupQuery(Query query, DatasetStats stats, int blockSideLog2) {
    blocks = new BlockLayout(query.grid(), blockSideLog2, blockSideLog2, 1);
    layout = AccumulatorLayout.create(query, stats);
    plan = new ScanPlan(query, blocks);
    scanner = plan.newScanner();
  }

  /** Adds the tile's readings directly, as a holder's own task does. */
  void addLocally(WarmupTiles.Tile tile) {
    scanTile(tile, Map.of(this, (block, batch) -> getPartial(block).add(batch)));
  }

  /** Adds the tile's readings to this query and to {@code other}, in one shared scan. */
  void addShared(WarmupTiles.Tile tile, WarmupQuery other) {
    scanTile(tile, Map.of(this, this::addBatch, other, other::addBatch));
  }

  /** Adds the tile's readings as encoded rows, as another node's task does. */
  void addAsRows(WarmupTiles.Tile tile) {
    RowBuffer rows = layout.newRowBuffer();
    BatchSink sink =
        (block, batch) -> {
          rows.clear();
          rows.append(batch);
          ByteBuffer bytes = ByteBuffer.allocate(rows.getByteCount());
          rows.writeTo(bytes);
          getPartial(block).importRows(copyAsPayload(bytes.flip()));
        };
    scanTile(tile, Map.of(this, sink));
  }

  /** Merges, encodes and drops the blocks, as their owner does; returns the encoded bytes. */
  long finishBlocks() {
    long byteCount = 0;
    for (BlockPartial partial : partials.values()) {
      try (partial;
          BlockPartial merged = layout.newSparsePartial(blocks.getCellsPerBlock(), this)) {
        for (int piece = 0; piece < partial.getPieceCount(); piece++) {
          merged.importPiece(copyAsPayload(partial.exportPiece(piece)));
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
    return partials.computeIfAbsent(
        block, _ -> layout.newSparsePartial(blocks.getCellsPerBlock(), this));
  }

  private void addBatch(int block, Batch batch) {
    getPartial(block).add(batch);
  }

  /** Returns the bytes on the heap and in a direct buffer in turn; valid until the next call. */
  private ByteBuffer copyAsPayload(ByteBuffer bytes) {
    if (copyCount++ % 2 == 0) {
      return bytes.slice();
    }
    if (directBuffer.capacity() < bytes.remaining()) {
      directBuffer = ByteBuffer.allocateDirect(2 * bytes.remaining());
    }
    return directBuffer.clear().put(bytes).flip().slice();
  }

  private void scanTile(WarmupTiles.Tile tile, Map<WarmupQuery, BatchSink> sinks) {
    TileIndex index = tile.index();
    Map<WarmupQuery, TileScan> scans = new HashMap<>();
    sinks.keySet().forEach(query -> scans.put(query, query.plan.bind(index)));
    for (int chunk = 0; chunk < index.getChunkCount(); chunk++) {
      openChunk(tile, chunk, scans.values());
      scans.forEach(
          (query, scan) ->
              reader.addQuery(query.scanner, scan, Objects.requireNonNull(sinks.get(query))));
      reader.scanChunk();
    }
  }

  private void openChunk(WarmupTiles.Tile tile, int chunk, Collection<TileScan> scans) {
    TileIndex index = tile.index();
    BitSet neededColumns = new BitSet();
    for (TileScan scan : scans) {
      for (int column : scan.getColumns(chunk)) {
        neededColumns.set(column);
      }
    }
    int[] columns = neededColumns.stream().toArray();
    ByteBuffer[] slices = new ByteBuffer[columns.length];
    for (int position = 0; position < columns.length; position++) {
      int column = columns[position];
      slices[position] =
          tile.bytes().slice(index.getOffset(chunk, column), index.getLength(chunk, column));
      index.verify(chunk, column, slices[position]);
      BucketFilter filter =
          scans.size() == 1
              ? scans.iterator().next().getBucketFilter(chunk, column)
              : BucketFilter.ALL;
      if (!filter.isAll()) {
        ByteBuffer stored = slices[position];
        slices[position] =
            selectedBuckets.computeIfAbsent(
                new ColumnKey(index, chunk, column), _ -> selectBuckets(stored, filter));
      }
    }
    reader.openChunk(index, chunk, columns, slices);
  }

  private static ByteBuffer selectBuckets(ByteBuffer stored, BucketFilter filter) {
    ByteBuffer buckets = new BucketDirectory().selectBuckets(stored, filter);
    return ByteBuffer.allocateDirect(buckets.remaining()).put(buckets).flip();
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

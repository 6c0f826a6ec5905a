package io.kelvin.executor;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.format.TileIndex;
import io.kelvin.protocol.proto.PartialRef;
import io.kelvin.protocol.proto.RunTask;
import io.kelvin.scan.BatchSink;
import io.kelvin.scan.ChunkScanner;
import io.kelvin.scan.TileScan;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The chunks and columns that one attempt at a task needs, and the byte ranges that hold them. */
final class TaskInput {
  /** Reading a gap this small costs less than another range does. */
  private static final int MAX_GAP_BYTES = 512;

  /** One column of one chunk. */
  private static final class Part {
    final int column;
    final int offset;
    final int length;
    @Nullable TileRange range;

    Part(int column, int offset, int length) {
      this.column = column;
      this.offset = offset;
      this.length = length;
    }

    ByteBuffer getBytes() {
      return range == null ? ByteBuffer.allocate(0) : range.getSlice(offset, length);
    }
  }

  private record Chunk(TileIndex index, TileScan scan, int chunk, Part[] parts) {}

  private record Tile(TileScan scan, List<Part> parts) {}

  private final QueryLayout layout;
  private final Map<Integer, PartialRef> bindings = new HashMap<>();
  private final List<Chunk> chunks = new ArrayList<>();
  private final List<TileRange> ranges = new ArrayList<>();
  private final Set<Integer> remoteBlocks = new HashSet<>();
  private final boolean isEverySliceLocal;
  private long readingCount;
  private long remoteReadingCount;

  /** {@code sources} and {@code indexes} have one element per chunk range of the command. */
  TaskInput(
      QueryLayout layout, RunTask command, List<TileRange.Source> sources, TileIndex[] indexes) {
    this.layout = layout;
    command.getBindingsList().forEach(binding -> bindings.put(binding.getSlice(), binding));
    isEverySliceLocal =
        command.getSkippedSlicesCount() == 0
            && bindings.values().stream().allMatch(binding -> binding.getAddress().isEmpty());
    Map<TileRange.Source, Tile> tiles = new LinkedHashMap<>();
    for (int range = 0; range < indexes.length; range++) {
      TileIndex index = indexes[range];
      Tile tile =
          tiles.computeIfAbsent(
              sources.get(range),
              key -> new Tile(layout.scanPlan().bind(index), new ArrayList<>()));
      int firstChunk = command.getFirstChunks(range);
      for (int chunk = firstChunk; chunk < firstChunk + command.getChunkCounts(range); chunk++) {
        if (tile.scan().isChunkNeeded(chunk) && reachesBoundSlice(index, chunk)) {
          addChunk(index, tile, chunk);
        }
      }
    }
    tiles.forEach((source, tile) -> coalesceParts(source, tile.parts()));
  }

  List<TileRange> getRanges() {
    return ranges;
  }

  long getReadingCount() {
    return readingCount;
  }

  /** Returns the memory for the tile bytes, and a bound on that for the contributions. */
  long getBufferBytes() {
    long outgoingBytes = remoteReadingCount * layout.accumulator().getRowBytes();
    if (OutgoingBlock.isCombinable(layout)) {
      outgoingBytes = Math.min(outgoingBytes, remoteBlocks.size() * layout.getBlockBytes());
    }
    // A contribution is copied once, into its payload.
    return ranges.stream().mapToLong(range -> range.length).sum() + 2 * outgoingBytes;
  }

  /** Returns the ranges that hold a column whose checksum does not match. */
  Set<TileRange> findCorruptRanges() {
    Set<TileRange> corrupt = new LinkedHashSet<>();
    for (Chunk chunk : chunks) {
      for (Part part : chunk.parts()) {
        try {
          chunk.index().verify(chunk.chunk(), part.column, part.getBytes());
        } catch (KelvinException failure) {
          if (failure.getCode() != ErrorCode.CORRUPT_DATA) {
            throw failure;
          }
          corrupt.add(Objects.requireNonNull(part.range));
        }
      }
    }
    return corrupt;
  }

  void scanChunks(BatchSink sink, Runnable afterChunk) {
    ChunkScanner scanner =
        Objects.requireNonNullElseGet(layout.idleScanners().poll(), layout.scanPlan()::newScanner);
    for (Chunk chunk : chunks) {
      ByteBuffer[] columns = new ByteBuffer[chunk.parts().length];
      for (int index = 0; index < columns.length; index++) {
        columns[index] = chunk.parts()[index].getBytes();
      }
      scanner.scanChunk(chunk.scan(), chunk.chunk(), columns, sink);
      afterChunk.run();
    }
    layout.idleScanners().add(scanner);
  }

  private boolean reachesBoundSlice(TileIndex index, int chunk) {
    if (isEverySliceLocal) {
      return true;
    }
    List<Integer> blocks = new ArrayList<>();
    layout.blocks().forEachBlock(index.getBounds(chunk), blocks::add);
    boolean isBound = false;
    boolean isRemote = false;
    for (int block : blocks) {
      PartialRef binding = bindings.get(layout.getSlice(block));
      isBound |= binding != null;
      if (binding != null && !binding.getAddress().isEmpty()) {
        isRemote = true;
        remoteBlocks.add(block);
      }
    }
    remoteReadingCount += isRemote ? index.getReadingCount(chunk) : 0;
    return isBound;
  }

  private void addChunk(TileIndex index, Tile tile, int chunk) {
    int[] columns = tile.scan().getColumns(chunk);
    Part[] parts = new Part[columns.length];
    for (int position = 0; position < columns.length; position++) {
      int column = columns[position];
      parts[position] =
          new Part(column, index.getOffset(chunk, column), index.getLength(chunk, column));
      if (parts[position].length > 0) {
        tile.parts().add(parts[position]);
      }
    }
    chunks.add(new Chunk(index, tile.scan(), chunk, parts));
    readingCount += index.getReadingCount(chunk);
  }

  private void coalesceParts(TileRange.Source source, List<Part> parts) {
    parts.sort(Comparator.comparingInt(part -> part.offset));
    TileRange range = null;
    for (Part part : parts) {
      int end = part.offset + part.length;
      if (range == null
          || part.offset > range.offset + range.length + MAX_GAP_BYTES
          || end - range.offset > ReplicaReader.MAX_REQUEST_BYTES) {
        range = new TileRange(source, part.offset, part.length);
        ranges.add(range);
      }
      range.length = Math.max(range.length, end - range.offset);
      part.range = range;
    }
  }
}

package io.kelvin.ingest.hdf5;

import io.kelvin.ingest.hdf5.ChunkIndex.Chunk;
import io.kelvin.ingest.source.ArrayStorage;
import io.kelvin.ingest.source.ChunkGrid;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.NumericArray;
import java.nio.ByteOrder;
import java.util.BitSet;

/**
 * A dataset stored in separately filtered chunks.
 *
 * @param storedShape the dataset's own extent, which NetCDF may pad along unlimited dimensions
 */
record ChunkedStorage(
    Hdf5File file, ChunkIndex index, FilterPipeline filters, long[] storedShape, ByteOrder order)
    implements ArrayStorage {

  @Override
  public long getBufferBytes() {
    return 3 * index.chunkBytes;
  }

  @Override
  public BitSet read(NumericArray target, long[] shape) {
    ChunkGrid grid = new ChunkGrid(target, shape, index.chunkShape);
    index.forEachChunk(chunk -> readChunk(chunk, grid));
    return grid.getUnwritten();
  }

  private void readChunk(Chunk chunk, ChunkGrid grid) {
    boolean isAtEdge = false;
    for (int axis = 0; axis < storedShape.length; axis++) {
      long origin = chunk.origin()[axis];
      if (origin < 0 || origin % index.chunkShape[axis] != 0) {
        throw Failures.createCorrupt("a chunk starts at index " + origin);
      }
      long extent = Math.min(index.chunkShape[axis], storedShape[axis] - origin);
      if (extent <= 0) {
        return;
      }
      isAtEdge |= extent < index.chunkShape[axis];
    }
    if (chunk.byteCount() > FilterPipeline.getMaxEncodedBytes(index.chunkBytes)) {
      throw Failures.createCorrupt(
          "a chunk of %d bytes is stored in %d".formatted(index.chunkBytes, chunk.byteCount()));
    }
    file.buffer.load(file.input, file.baseOffset + chunk.address(), chunk.byteCount());
    if (!isAtEdge || !index.hasUnfilteredEdgeChunks()) {
      filters.decode(file.buffer, chunk.skippedFilters(), index.chunkBytes);
    }
    if (file.buffer.getLength() != index.chunkBytes) {
      throw Failures.createCorrupt(
          "a chunk decodes to %d bytes instead of %d"
              .formatted(file.buffer.getLength(), index.chunkBytes));
    }
    grid.copyChunk(file.buffer.getBytes(), order, chunk.origin(), storedShape);
  }
}

package io.kelvin.ingest.hdf5;

import io.kelvin.ingest.hdf5.ChunkIndex.Chunk;
import io.kelvin.ingest.source.ArrayStorage;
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
    BitSet unwritten = new BitSet();
    unwritten.set(0, target.getLength());
    index.forEachChunk(chunk -> readChunk(chunk, target, shape, unwritten));
    return unwritten;
  }

  private void readChunk(Chunk chunk, NumericArray target, long[] shape, BitSet unwritten) {
    long[] extent = new long[shape.length];
    boolean isAtEdge = false;
    for (int axis = 0; axis < shape.length; axis++) {
      long origin = chunk.origin()[axis];
      if (origin < 0 || origin % index.chunkShape[axis] != 0) {
        throw Failures.createCorrupt("a chunk starts at index " + origin);
      }
      extent[axis] = Math.min(index.chunkShape[axis], storedShape[axis] - origin);
      if (extent[axis] <= 0) {
        return;
      }
      isAtEdge |= extent[axis] < index.chunkShape[axis];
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
    copyRuns(chunk.origin(), extent, target, shape, unwritten);
  }

  /** Copies the decoded chunk in the longest runs that are contiguous in both it and the target. */
  private void copyRuns(
      long[] origin, long[] extent, NumericArray target, long[] shape, BitSet unwritten) {
    int runAxis = shape.length - 1;
    long runLength = extent[runAxis];
    while (runAxis > 0
        && extent[runAxis] == shape[runAxis]
        && extent[runAxis] == index.chunkShape[runAxis]) {
      runLength *= extent[--runAxis];
    }
    long runCount = NumericArray.countElements(extent) / runLength;
    // A string occupies several elements of the target.
    int width = (int) (target.getLength() / NumericArray.countElements(shape));
    long[] position = new long[shape.length];
    for (long run = 0; run < runCount; run++) {
      long sourceIndex = 0;
      long targetIndex = 0;
      for (int axis = 0; axis < shape.length; axis++) {
        sourceIndex = sourceIndex * index.chunkShape[axis] + position[axis];
        targetIndex = targetIndex * shape[axis] + origin[axis] + position[axis];
      }
      int byteOffset = (int) sourceIndex * width * target.type().getByteCount();
      target.put(
          (int) targetIndex * width,
          file.buffer.getBytes(),
          byteOffset,
          order,
          (int) runLength * width);
      unwritten.clear((int) targetIndex, (int) (targetIndex + runLength));
      for (int axis = runAxis - 1; axis >= 0 && ++position[axis] == extent[axis]; axis--) {
        position[axis] = 0;
      }
    }
  }
}

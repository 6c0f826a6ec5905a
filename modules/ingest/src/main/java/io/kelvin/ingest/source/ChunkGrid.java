package io.kelvin.ingest.source;

import java.nio.ByteOrder;
import java.util.BitSet;

/** Assembles a row-major array from row-major chunks of one shape. */
public final class ChunkGrid {
  private final NumericArray target;
  private final long[] shape;
  private final long[] chunkShape;
  private final BitSet unwritten = new BitSet();

  public ChunkGrid(NumericArray target, long[] shape, long[] chunkShape) {
    this.target = target;
    this.shape = shape;
    this.chunkShape = chunkShape;
    unwritten.set(0, target.getLength());
  }

  /** Returns the indices of the elements that no chunk has covered. */
  public BitSet getUnwritten() {
    return unwritten;
  }

  /**
   * Copies the part of a decoded chunk that lies within the array and before {@code end}, in the
   * longest runs that are contiguous in both it and the target.
   *
   * @param origin the index of the chunk's first element in the array; it may be negative
   */
  public void copyChunk(byte[] chunk, ByteOrder order, long[] origin, long[] end) {
    long[] start = new long[shape.length];
    long[] extent = new long[shape.length];
    for (int axis = 0; axis < shape.length; axis++) {
      start[axis] = Math.max(0, origin[axis]);
      extent[axis] = Math.min(origin[axis] + chunkShape[axis], end[axis]) - start[axis];
      if (extent[axis] <= 0) {
        return;
      }
    }
    int runAxis = shape.length - 1;
    long runLength = runAxis < 0 ? 1 : extent[runAxis];
    while (runAxis > 0
        && extent[runAxis] == shape[runAxis]
        && extent[runAxis] == chunkShape[runAxis]) {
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
        long index = start[axis] + position[axis];
        sourceIndex = sourceIndex * chunkShape[axis] + index - origin[axis];
        targetIndex = targetIndex * shape[axis] + index;
      }
      int byteOffset = (int) sourceIndex * width * target.type().getByteCount();
      target.put((int) targetIndex * width, chunk, byteOffset, order, (int) runLength * width);
      unwritten.clear((int) targetIndex, (int) (targetIndex + runLength));
      for (int axis = runAxis - 1; axis >= 0 && ++position[axis] == extent[axis]; axis--) {
        position[axis] = 0;
      }
    }
  }
}

package io.kelvin.aggregate;

import io.kelvin.core.Batch;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;

/**
 * A partial made of the accumulators that its layout specifies.
 *
 * <p>A piece begins with an int32. Piece 0 has -1 there, followed for each accumulator by an int32
 * count of non-empty groups and, per group, its int32 start, its int64 mask and its non-empty
 * elements. Every other piece has the index of an accumulator, and a piece of its variable state.
 * Pieces are little-endian and never stored; the transport protects them.
 */
final class CompositePartial implements BlockPartial {
  private static final int ELEMENTS_TAG = -1;
  private static final int GROUP_HEADER_BYTES = Integer.BYTES + Long.BYTES;

  private final AccumulatorLayout layout;
  private final int cellCount;
  private final Accumulator[] accumulators;
  private final PartialContext context;
  private boolean isClosed;

  CompositePartial(
      AccumulatorLayout layout, int cellCount, Accumulator[] accumulators, PartialContext context) {
    this.context = context;
    this.layout = layout;
    this.cellCount = cellCount;
    this.accumulators = accumulators;
  }

  @Override
  public void add(Batch batch) {
    checkOpen();
    if (batch.count == 0) {
      return;
    }
    context.recordStep();
    assert layout.checkInputRanges(batch);
    Workspace workspace = Workspace.getForCurrentThread();
    workspace.setBatch(batch, accumulators.length);
    for (Accumulator accumulator : accumulators) {
      accumulator.add(workspace);
    }
    workspace.clearBatch();
  }

  @Override
  public void merge(BlockPartial other) {
    CompositePartial source = (CompositePartial) other;
    checkOpen();
    source.checkOpen();
    if (source == this || source.cellCount != cellCount || !layout.hasSameState(source.layout)) {
      throw new IllegalArgumentException("other must be a distinct partial with the same layout");
    }
    for (int index = 0; index < accumulators.length; index++) {
      accumulators[index].mergeElements(source.accumulators[index]);
      VariableState state = source.accumulators[index].getVariableState();
      for (int piece = 0; piece < state.getPieceCount(); piece++) {
        context.recordStep();
        accumulators[index].getVariableState().importPiece(state.exportPiece(piece, 0));
      }
    }
  }

  @Override
  public int getPieceCount() {
    int pieceCount = 1;
    for (Accumulator accumulator : accumulators) {
      pieceCount += accumulator.getVariableState().getPieceCount();
    }
    return pieceCount;
  }

  @Override
  public ByteBuffer exportPiece(int pieceIndex) {
    if (pieceIndex == 0) {
      return exportElements(false);
    }
    int remaining = pieceIndex - 1;
    for (int index = 0; index < accumulators.length && remaining >= 0; index++) {
      VariableState state = accumulators[index].getVariableState();
      if (remaining < state.getPieceCount()) {
        return state.exportPiece(remaining, Integer.BYTES).putInt(0, index);
      }
      remaining -= state.getPieceCount();
    }
    throw new IndexOutOfBoundsException("piece " + pieceIndex + " of " + getPieceCount());
  }

  @Override
  public ByteBuffer exportDensePiece(int pieceIndex) {
    return pieceIndex == 0 ? exportElements(true) : exportPiece(pieceIndex);
  }

  private ByteBuffer exportElements(boolean isDense) {
    checkOpen();
    long[][] masks = new long[accumulators.length][];
    int[] groupCounts = new int[accumulators.length];
    long byteCount = Integer.BYTES * (1L + accumulators.length);
    for (int index = 0; index < accumulators.length; index++) {
      Accumulator accumulator = accumulators[index];
      masks[index] = new long[accumulator.getElementCount() / Accumulator.GROUP_SIZE];
      long elementCount = 0;
      for (int group = 0; group < masks[index].length; group++) {
        long mask = isDense ? -1 : accumulator.getOccupancy(group * Accumulator.GROUP_SIZE);
        masks[index][group] = mask;
        elementCount += Long.bitCount(mask);
        groupCounts[index] += mask == 0 ? 0 : 1;
      }
      byteCount += elementCount * accumulator.getElementBytes();
      byteCount += (long) groupCounts[index] * GROUP_HEADER_BYTES;
    }
    ByteBuffer piece = Buffers.allocate(byteCount).putInt(ELEMENTS_TAG);
    for (int index = 0; index < accumulators.length; index++) {
      piece.putInt(groupCounts[index]);
      for (int group = 0; group < masks[index].length; group++) {
        long mask = masks[index][group];
        if (mask != 0) {
          int start = group * Accumulator.GROUP_SIZE;
          accumulators[index].exportGroup(start, mask, piece.putInt(start).putLong(mask));
        }
      }
    }
    return piece.flip();
  }

  @Override
  public void importPiece(ByteBuffer piece) {
    checkOpen();
    context.recordStep();
    ByteBuffer source = Buffers.viewRemaining(piece);
    try {
      int tag = source.getInt();
      if (tag != ELEMENTS_TAG) {
        accumulators[tag].getVariableState().importPiece(source);
        return;
      }
      for (Accumulator accumulator : accumulators) {
        for (int groupCount = source.getInt(); groupCount > 0; groupCount--) {
          accumulator.importGroup(source.getInt(), source.getLong(), source);
        }
      }
      if (source.hasRemaining()) {
        throw new IllegalArgumentException(source.remaining() + " bytes follow the last group");
      }
    } catch (BufferUnderflowException | IndexOutOfBoundsException | IllegalArgumentException e) {
      throw createFormatError("piece", source, e);
    }
  }

  @Override
  public void importRows(ByteBuffer rows) {
    ByteBuffer source = Buffers.viewRemaining(rows);
    RowCodec codec = layout.getRowCodec();
    Batch batch = Workspace.getForCurrentThread().getRowBatch(codec.getInputCount());
    try {
      while (source.hasRemaining()) {
        codec.decodeBatch(source, batch);
        add(batch);
      }
    } catch (BufferUnderflowException | IndexOutOfBoundsException | IllegalArgumentException e) {
      throw createFormatError("row buffer", source, e);
    }
  }

  private static KelvinException createFormatError(
      String kind, ByteBuffer source, RuntimeException cause) {
    return new KelvinException(
        ErrorCode.CORRUPT_DATA,
        "a " + kind + " of " + source.limit() + " bytes does not match the accumulator layout",
        cause);
  }

  @Override
  public ByteBuffer[] finish() {
    checkOpen();
    // The first check keeps damaged indexes from being used, and the second covers the reads.
    verifyChecksums();
    ByteBuffer[] results = layout.finishAccumulators(accumulators);
    verifyChecksums();
    return results;
  }

  private void verifyChecksums() {
    for (Accumulator accumulator : accumulators) {
      context.recordStep();
      accumulator.getVariableState().verifyChecksum();
    }
  }

  @Override
  public void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    for (Accumulator accumulator : accumulators) {
      accumulator.getVariableState().close();
      accumulator.releaseElements();
    }
  }

  /** The arrays of a closed partial may belong to another query. */
  private void checkOpen() {
    if (isClosed) {
      throw new IllegalStateException("the partial has been closed");
    }
  }
}

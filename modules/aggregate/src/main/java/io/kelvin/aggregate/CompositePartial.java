package io.kelvin.aggregate;

import io.kelvin.core.Batch;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.core.ResultArray;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A partial made of the accumulators that its layout specifies. While it is sparse, their indices
 * are the slots of a {@link SlotMap}; see journal/sparse-blocks.md.
 *
 * <p>A piece begins with an int32 tag. Piece 0 has the elements, as {@link AccumulatorSet} encodes
 * them: by cell after tag -1, or by slot after tag -2, an int32 slot count and a {@link ColumnCodec
 * column} of the slots' cells. Every other piece has the index of an accumulator as its tag, and a
 * piece of its variable state, by cell. Pieces are little-endian, and never outlive the process
 * that stores them.
 */
final class CompositePartial implements BlockPartial {
  private static final int DENSE_TAG = -1;
  private static final int SPARSE_TAG = -2;

  /** A block turns dense once more than one in this many cells is used. */
  private static final int MIN_CELLS_PER_SLOT = 8;

  /** A lookup of a slot costs about as much as allocating and scanning this many dense bytes. */
  private static final int DENSE_BYTES_PER_LOOKUP = 8;

  private final AccumulatorLayout layout;
  private final int cellCount;
  private final PartialContext context;
  private AccumulatorSet state;

  /** Null once the block is dense. */
  private @Nullable SlotMap slots;

  private long remainingLookupCount;
  private boolean isClosed;

  CompositePartial(
      AccumulatorLayout layout, int cellCount, PartialContext context, boolean isSparse) {
    this.layout = layout;
    this.cellCount = cellCount;
    this.context = context;
    int maxSlotCount =
        Math.min(SlotMap.MAX_CAPACITY, Integer.highestOneBit(cellCount / MIN_CELLS_PER_SLOT));
    if (isSparse && maxSlotCount >= SlotMap.MIN_CAPACITY) {
      slots = new SlotMap(cellCount, maxSlotCount);
    }
    state = layout.createAccumulators(slots == null ? cellCount : slots.getCapacity(), context);
    remainingLookupCount = (long) cellCount * layout.getBytesPerCell() / DENSE_BYTES_PER_LOOKUP;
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
    workspace.setBatch(batch, state.accumulators.length);
    if (slots != null) {
      CellRuns runs = workspace.getRuns();
      remainingLookupCount -= runs.getRunCount();
      resizeState(remainingLookupCount >= 0 && runs.tryMapCells(slots));
    }
    for (Accumulator accumulator : state.accumulators) {
      accumulator.add(workspace);
    }
    workspace.clearBatch();
  }

  /** Extends the state of a sparse block to the capacity of its slots, or else to every cell. */
  private void resizeState(boolean staysSparse) {
    if (slots == null) {
      return;
    }
    if (staysSparse) {
      state.extendIndices(slots.getCapacity());
      return;
    }
    AccumulatorSet sparseState = state;
    state = layout.createAccumulators(cellCount, context);
    try {
      state.mergeSet(sparseState, slots.getCells());
    } finally {
      slots = null;
      sparseState.close();
    }
  }

  /** Returns the index in the state of each of {@code cells}. It may replace the state. */
  private int[] allocateIndices(int[] cells, int length) {
    if (slots == null) {
      return cells;
    }
    int[] indices = new int[Groups.padToGroups(length)];
    resizeState(slots.tryMapCells(cells, length, indices));
    return slots == null ? cells : indices;
  }

  @Override
  public void merge(BlockPartial other) {
    CompositePartial source = (CompositePartial) other;
    checkOpen();
    source.checkOpen();
    if (source == this || source.cellCount != cellCount || !layout.hasSameState(source.layout)) {
      throw new IllegalArgumentException("other must be a distinct partial with the same layout");
    }
    int[] targets = null;
    if (source.slots == null) {
      resizeState(false);
    } else {
      targets = allocateIndices(source.slots.getCells(), source.slots.getSlotCount());
    }
    state.mergeSet(source.state, targets);
  }

  @Override
  public long getAllocatedBytes() {
    long cellBytes = layout.getBytesPerCell();
    return slots == null
        ? cellCount * cellBytes
        : slots.getCapacity() * cellBytes + slots.getAllocatedBytes();
  }

  @Override
  public int findCellNotAbove(int startCell, int endCell, double score) {
    checkOpen();
    for (int cell = startCell; cell < endCell; cell++) {
      int index = slots == null ? cell : slots.findSlot(cell);
      for (Accumulator accumulator : state.accumulators) {
        if (index < 0
            || !(accumulator instanceof TupleMaximum tuples && tuples.exceedsScore(index, score))) {
          return cell;
        }
      }
    }
    return endCell;
  }

  @Override
  public int getPieceCount() {
    int pieceCount = 1;
    for (Accumulator accumulator : state.accumulators) {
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
    for (int index = 0; index < state.accumulators.length && remaining >= 0; index++) {
      int pieceCount = state.accumulators[index].getVariableState().getPieceCount();
      if (remaining < pieceCount) {
        return state
            .exportState(index, remaining, Integer.BYTES, slots == null ? null : slots.getCells())
            .putInt(0, index);
      }
      remaining -= pieceCount;
    }
    throw new IndexOutOfBoundsException("piece " + pieceIndex + " of " + getPieceCount());
  }

  @Override
  public ByteBuffer exportDensePiece(int pieceIndex) {
    return pieceIndex == 0 ? exportElements(slots == null) : exportPiece(pieceIndex);
  }

  private ByteBuffer exportElements(boolean includesEmpty) {
    checkOpen();
    ByteBuffer header =
        slots == null ? Buffers.allocate(Integer.BYTES).putInt(DENSE_TAG) : encodeSlots(slots);
    return state.exportElements(header.flip(), includesEmpty);
  }

  private static ByteBuffer encodeSlots(SlotMap slots) {
    int slotCount = slots.getSlotCount();
    long[] cells = new long[slotCount + ColumnCodec.PADDING];
    for (int slot = 0; slot < slotCount; slot++) {
      cells[slot] = slots.getCells()[slot];
    }
    ByteBuffer header =
        Buffers.allocate(2 * Integer.BYTES + ColumnCodec.getMaxBytes(1, slotCount, Integer.BYTES));
    ColumnCodec.writeColumn(cells, slotCount, header.putInt(SPARSE_TAG).putInt(slotCount));
    return header;
  }

  private int[] decodeSlots(ByteBuffer source) {
    int[] cells = new int[Objects.checkIndex(source.getInt(), cellCount)];
    long[] column = new long[cells.length + ColumnCodec.PADDING];
    ColumnCodec.readColumn(source, cells.length, column);
    for (int slot = 0; slot < cells.length; slot++) {
      cells[slot] = Objects.checkIndex((int) column[slot], cellCount);
    }
    return cells;
  }

  @Override
  public void importPiece(ByteBuffer piece) {
    checkOpen();
    context.recordStep();
    ByteBuffer source = Buffers.viewRemaining(piece);
    try {
      int tag = source.getInt();
      switch (tag) {
        case DENSE_TAG -> {
          resizeState(false);
          state.importElements(source, null);
        }
        case SPARSE_TAG -> {
          int[] cells = decodeSlots(source);
          int[] targets = allocateIndices(cells, cells.length);
          state.importElements(source, targets);
        }
        default -> importState(tag, source);
      }
      if (source.hasRemaining()) {
        throw new IllegalArgumentException(source.remaining() + " bytes follow the last element");
      }
    } catch (BufferUnderflowException | IndexOutOfBoundsException | IllegalArgumentException e) {
      throw createFormatError("piece", source, e);
    }
  }

  private void importState(int accumulatorIndex, ByteBuffer source) {
    ByteBuffer piece = source;
    if (slots != null) {
      int elementsPerCell = state.accumulators[accumulatorIndex].getElementsPerCell();
      piece = Buffers.allocate(source.remaining()).put(source).flip();
      int[] cells = OverflowTable.readCells(piece, elementsPerCell);
      OverflowTable.replaceCells(piece, elementsPerCell, allocateIndices(cells, cells.length));
    }
    state.accumulators[accumulatorIndex].getVariableState().importPiece(piece);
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
    verifyChecksums();
    ByteBuffer[] results = layout.finishAccumulators(state.accumulators, context);
    verifyChecksums();
    if (slots == null) {
      return results;
    }
    ByteBuffer[] denseResults = new ByteBuffer[results.length];
    for (int index = 0; index < results.length; index++) {
      denseResults[index] =
          expandResult(results[index], layout.getResultArrays().get(index), slots);
    }
    AccumulatorLayout.releaseResults(results);
    return denseResults;
  }

  /** Converts an array by slot to one by cell. */
  private ByteBuffer expandResult(ByteBuffer source, ResultArray array, SlotMap slots) {
    int cellBytes = array.getBytesPerCell();
    long length = (long) cellCount * cellBytes / array.dataType().getByteCount();
    ByteBuffer result = Buffers.allocateFilledResult(length, array.dataType(), array.fillValue());
    int[] cells = slots.getCells();
    for (int offset = 0; offset < cellBytes; offset += Integer.BYTES) {
      for (int slot = 0; slot < slots.getSlotCount(); slot++) {
        result.putInt(cells[slot] * cellBytes + offset, source.getInt(slot * cellBytes + offset));
      }
    }
    return result;
  }

  private void verifyChecksums() {
    for (Accumulator accumulator : state.accumulators) {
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
    state.close();
  }

  /** The arrays of a closed partial may belong to another query. */
  private void checkOpen() {
    if (isClosed) {
      throw new IllegalStateException("the partial has been closed");
    }
  }
}

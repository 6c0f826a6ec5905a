package io.kelvin.scan;

import io.kelvin.core.Batch;
import io.kelvin.core.BlockLayout;
import io.kelvin.core.Expression;
import java.util.Arrays;
import java.util.List;

/**
 * Collects one row per reading and overlapped cell, in a batch for each of 2 x 2 adjacent blocks.
 */
final class OverlapBatches {
  private static final BatchSink NO_SINK = (_, _) -> {};

  private static final class Slot {
    final Batch batch;
    final boolean[] mayBeMissing;
    int blockKey = -1;
    int block;
    boolean isNeeded;

    Slot(int inputCount) {
      batch = new Batch(inputCount);
      mayBeMissing = new boolean[inputCount];
    }
  }

  /** The current reading's inputs; for an {@link Expression.Overlap}, its factor. */
  final double[] values;

  private final BlockLayout layout;
  private final List<Expression> inputs;
  private final Slot[] slots = new Slot[4];
  private final float[] cellFractions = new float[Batch.CAPACITY];
  private final float[] footprintFractions = new float[Batch.CAPACITY];
  private BatchSink sink = NO_SINK;
  private Slot current;

  /** The rows of the current batch; those from its count on have no inputs yet. */
  private int rowCount;

  OverlapBatches(BlockLayout layout, List<Expression> inputs) {
    this.layout = layout;
    this.inputs = inputs;
    values = new double[inputs.size()];
    Arrays.setAll(slots, _ -> new Slot(inputs.size()));
    current = slots[0];
  }

  void beginChunk(BatchSink newSink) {
    sink = newSink;
  }

  /**
   * Directs {@link #addCell} to the block of a cell, until {@link #completeReading}. Returns false
   * if the sink does not need that block.
   */
  boolean selectBlock(int step, int row, int column) {
    current = slots[2 * ((row >> layout.heightLog2()) & 1) + ((column >> layout.widthLog2()) & 1)];
    int blockKey = CellMapper.getBlockKey(layout, step, row, column);
    if (current.blockKey != blockKey) {
      emitBatch(current);
      current.blockKey = blockKey;
      current.block = layout.getBlockOfCell(step, row, column);
      current.isNeeded = sink.isBlockNeeded(current.block);
    }
    rowCount = current.batch.count;
    return current.isNeeded;
  }

  void addCell(int cell, double cellFraction, double footprintFraction) {
    current.batch.cells[rowCount] = cell;
    cellFractions[rowCount] = (float) cellFraction;
    footprintFractions[rowCount] = (float) footprintFraction;
    if (++rowCount == Batch.CAPACITY) {
      completeReading();
      emitBatch(current);
      rowCount = 0;
      current.isNeeded = sink.isBlockNeeded(current.block);
    }
  }

  /** Gives the added cells their inputs. */
  void completeReading() {
    Batch batch = current.batch;
    for (int input = 0; input < values.length; input++) {
      double value = values[input];
      double[] column = batch.inputs[input];
      current.mayBeMissing[input] |= Double.isNaN(value);
      if (inputs.get(input) instanceof Expression.Overlap overlap) {
        float[] fractions =
            overlap.fraction() == Expression.Overlap.Fraction.OF_CELL
                ? cellFractions
                : footprintFractions;
        for (int row = batch.count; row < rowCount; row++) {
          column[row] = value * Math.min(1, fractions[row]) + 0.0;
        }
      } else {
        Arrays.fill(column, batch.count, rowCount, value);
      }
    }
    batch.count = rowCount;
  }

  void endChunk() {
    for (Slot slot : slots) {
      emitBatch(slot);
      slot.blockKey = -1;
    }
    sink = NO_SINK;
  }

  private void emitBatch(Slot slot) {
    if (slot.batch.count > 0) {
      for (int input = 0; input < values.length; input++) {
        slot.batch.setInput(input, null, slot.mayBeMissing[input]);
      }
      sink.accept(slot.block, slot.batch);
      slot.batch.count = 0;
      Arrays.fill(slot.mayBeMissing, false);
    }
  }
}

package io.kelvin.aggregate;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The accumulators of a layout, over a range of indices: the cells of a dense block, or the slots
 * of a sparse one.
 *
 * <p>Where a method takes {@code targets}, the source's index i is merged into index {@code
 * targets[i]}, or into index i if the array is null.
 *
 * <p>The encoding of the elements has, for each accumulator, an {@link ElementSet} and, for each
 * batch of that set, one {@link ColumnCodec column} per word.
 */
final class AccumulatorSet {
  final Accumulator[] accumulators;
  private final PartialContext context;
  private int indexCount;

  AccumulatorSet(List<AccumulatorSpec> specs, int indexCount, PartialContext context) {
    this.context = context;
    this.indexCount = indexCount;
    accumulators = new Accumulator[specs.size()];
    for (int index = 0; index < accumulators.length; index++) {
      accumulators[index] = specs.get(index).createAccumulator(indexCount, context);
    }
  }

  /** Appends empty indices, unless there are {@code newIndexCount} already. */
  void extendIndices(int newIndexCount) {
    if (newIndexCount > indexCount) {
      indexCount = newIndexCount;
      for (Accumulator accumulator : accumulators) {
        accumulator.extendCells(newIndexCount);
      }
    }
  }

  void mergeSet(AccumulatorSet other, int @Nullable [] targets) {
    for (int index = 0; index < accumulators.length; index++) {
      Accumulator source = other.accumulators[index];
      Accumulator target = accumulators[index];
      if (targets == null || !target.tryCopyElements(source, targets)) {
        mergeElements(source, target, targets);
      }
      VariableState state = source.getVariableState();
      for (int pieceIndex = 0; pieceIndex < state.getPieceCount(); pieceIndex++) {
        context.recordStep();
        target.getVariableState().importPiece(other.exportState(index, pieceIndex, 0, targets));
      }
    }
  }

  private static void mergeElements(
      Accumulator source, Accumulator target, int @Nullable [] targets) {
    long[][] columns = getColumns(source);
    ElementSet.findElements(source, false)
        .forEachBatch(
            (elements, length) -> {
              source.gatherElements(elements, length, columns);
              mergeBatch(target, elements, length, columns, targets);
            });
  }

  /** Like {@link VariableState#exportPiece}, for the accumulator at {@code accumulatorIndex}. */
  ByteBuffer exportState(
      int accumulatorIndex, int pieceIndex, int headerBytes, int @Nullable [] targets) {
    Accumulator accumulator = accumulators[accumulatorIndex];
    ByteBuffer piece = accumulator.getVariableState().exportPiece(pieceIndex, headerBytes);
    if (targets != null) {
      ByteBuffer limbs = Buffers.viewRemaining(piece.duplicate().position(headerBytes));
      int[] cells = OverflowTable.readCells(limbs, accumulator.getElementsPerCell());
      for (int index = 0; index < cells.length; index++) {
        cells[index] = targets[cells[index]];
      }
      OverflowTable.replaceCells(limbs, accumulator.getElementsPerCell(), cells);
    }
    return piece;
  }

  /** Returns {@code header}, followed by the encoding of the elements. */
  @SuppressWarnings("ByteBufferBackingArray") // The buffer wraps a whole array.
  ByteBuffer exportElements(ByteBuffer header, boolean includesEmpty) {
    ElementSet[] sets = new ElementSet[accumulators.length];
    long maxBytes = header.remaining();
    for (int index = 0; index < sets.length; index++) {
      Accumulator accumulator = accumulators[index];
      sets[index] = ElementSet.findElements(accumulator, includesEmpty);
      long elementCount = sets[index].countElements();
      long batchCount = Math.ceilDiv(elementCount, ElementSet.MIN_BATCH_LENGTH);
      int wordCount = accumulator.getWordCount();
      maxBytes +=
          sets[index].getMaxEncodedBytes()
              + wordCount
                  * ColumnCodec.getMaxBytes(
                      batchCount, elementCount, accumulator.getElementBytes() / wordCount);
    }
    // The bound is loose. A pooled buffer is still in the cache, and need not be cleared.
    ByteBuffer target = Buffers.allocateResult(2 * Long.highestOneBit(maxBytes)).put(header);
    for (int index = 0; index < sets.length; index++) {
      Accumulator accumulator = accumulators[index];
      long[][] columns = getColumns(accumulator);
      sets[index].writeSet(target);
      sets[index].forEachBatch(
          (elements, length) -> {
            accumulator.gatherElements(elements, length, columns);
            for (int word = 0; word < accumulator.getWordCount(); word++) {
              ColumnCodec.writeColumn(columns[word], length, target);
            }
          });
    }
    byte[] encoding = Arrays.copyOf(target.array(), target.position());
    ArrayPool.releaseArray(target.array());
    return ByteBuffer.wrap(encoding).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Merges the elements that are encoded at the position of {@code source}, and advances it. */
  void importElements(ByteBuffer source, int @Nullable [] targets) {
    int sourceIndexCount = targets == null ? indexCount : targets.length;
    for (Accumulator accumulator : accumulators) {
      long[][] columns = getColumns(accumulator);
      int maxGroupCount =
          Math.ceilDiv(sourceIndexCount * accumulator.getElementsPerCell(), Accumulator.GROUP_SIZE);
      ElementSet.readSet(source, maxGroupCount)
          .forEachBatch(
              (elements, length) -> {
                for (int word = 0; word < accumulator.getWordCount(); word++) {
                  ColumnCodec.readColumn(source, length, columns[word]);
                }
                mergeBatch(accumulator, elements, length, columns, targets);
              });
    }
  }

  private static long[][] getColumns(Accumulator accumulator) {
    return Workspace.getForCurrentThread().getLongColumns(accumulator.getWordCount());
  }

  private static void mergeBatch(
      Accumulator target, int[] elements, int length, long[][] columns, int @Nullable [] targets) {
    if (targets != null) {
      mapElements(elements, length, target.getElementsPerCell(), targets);
    }
    target.mergeElements(elements, length, columns);
  }

  private static void mapElements(int[] elements, int length, int elementsPerCell, int[] targets) {
    for (int index = 0; index < length; index++) {
      int source = elementsPerCell == 1 ? elements[index] : elements[index] / elementsPerCell;
      elements[index] += (targets[source] - source) * elementsPerCell;
    }
  }

  void close() {
    for (Accumulator accumulator : accumulators) {
      accumulator.getVariableState().close();
      accumulator.releaseElements();
    }
  }
}

package io.kelvin.aggregate;

import io.kelvin.core.Batch;
import io.kelvin.core.DatasetStats;
import io.kelvin.core.Query;
import io.kelvin.core.ResultArray;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The state that a query keeps per cell, and the arrays that it yields. Immutable and thread-safe.
 *
 * <p>The layout is a function of the query and the dataset's statistics, so every node derives the
 * same one. The statistics must bound every reading that is added.
 */
public final class AccumulatorLayout {
  private final List<ValueRange> inputRanges;
  private final List<AccumulatorSpec> specs;
  private final List<ResultArray> resultArrays;
  private final List<Finisher> finishers;
  private final RowCodec rowCodec;
  private final int bytesPerCell;

  private AccumulatorLayout(LayoutBuilder builder) {
    inputRanges = List.copyOf(builder.inputRanges);
    specs = List.copyOf(builder.specs);
    resultArrays = List.copyOf(builder.resultArrays);
    finishers = List.copyOf(builder.finishers);
    rowCodec = new RowCodec(inputRanges);
    bytesPerCell = specs.stream().mapToInt(AccumulatorSpec::getBytesPerCell).sum();
  }

  public static AccumulatorLayout create(Query query, DatasetStats stats) {
    return new AccumulatorLayout(new LayoutBuilder(query, stats));
  }

  /**
   * Returns the bytes of state per cell. Apart from a constant of about 1 KiB per aggregate, a
   * partial reserves all further memory through its {@link PartialContext}.
   */
  public int getBytesPerCell() {
    return bytesPerCell;
  }

  /** Returns the bytes per cell of the buffers that {@link BlockPartial#finish} returns. */
  public int getResultBytesPerCell() {
    return resultArrays.stream().mapToInt(ResultArray::getBytesPerCell).sum();
  }

  /**
   * Returns the most bytes of state that each reading adds, which is 0 without percentiles. They
   * are in reserved memory or in spill files, and they are part of the exported pieces.
   */
  public int getVariableBytesPerReading() {
    return specs.stream().mapToInt(AccumulatorSpec::getVariableBytesPerReading).sum();
  }

  /** Returns the most bytes of one reading in a {@link RowBuffer}; each batch adds up to 7. */
  public int getRowBytes() {
    return rowCodec.getRowBytes();
  }

  /**
   * Returns the time to accumulate a reading, in units of {@link io.kelvin.core.ExpressionCost}.
   */
  public double getCostPerReading() {
    return specs.stream().mapToDouble(AccumulatorSpec::getCostPerReading).sum();
  }

  /**
   * Returns a text that is equal for two layouts of one query only if their partials can import
   * each other's pieces. It can change with the dataset's statistics.
   */
  public String describeEncoding() {
    return specs.stream().map(AccumulatorSpec::describeEncoding).toList().toString();
  }

  public List<ResultArray> getResultArrays() {
    return resultArrays;
  }

  /** Allocates the state of an empty block; the caller has reserved its dense size. */
  public BlockPartial newPartial(int cellCount, PartialContext context) {
    return new CompositePartial(this, cellCount, context, /* isSparse= */ false);
  }

  /**
   * Like {@link #newPartial}, but the state has only the non-empty cells until they are numerous.
   * The caller accounts for {@link BlockPartial#getAllocatedBytes}.
   */
  public BlockPartial newSparsePartial(int cellCount, PartialContext context) {
    // The values of percentiles are stored with their cells, so they cannot move between slots.
    return new CompositePartial(this, cellCount, context, getVariableBytesPerReading() == 0);
  }

  AccumulatorSet createAccumulators(int indexCount, PartialContext context) {
    return new AccumulatorSet(specs, indexCount, context);
  }

  /**
   * Lets later calls of {@link BlockPartial#finish} reuse the memory of {@code results}, which one
   * of them returned. The caller must not access the buffers afterwards.
   */
  @SuppressWarnings("ByteBufferBackingArray") // Each result wraps a whole array.
  public static void releaseResults(ByteBuffer[] results) {
    for (ByteBuffer result : results) {
      ArrayPool.releaseArray(result.array());
    }
  }

  public RowBuffer newRowBuffer() {
    return rowCodec.createBuffer();
  }

  RowCodec getRowCodec() {
    return rowCodec;
  }

  boolean hasSameState(AccumulatorLayout other) {
    return this == other || specs.equals(other.specs);
  }

  ByteBuffer[] finishAccumulators(Accumulator[] accumulators, PartialContext context) {
    ByteBuffer[] results = new ByteBuffer[resultArrays.size()];
    for (Finisher finisher : finishers) {
      context.recordStep();
      finisher.finishArrays(accumulators, results);
    }
    return results;
  }

  /** Returns true, or throws if a value contradicts the statistics. It is slow: for assertions. */
  boolean checkInputRanges(Batch batch) {
    for (int input = 0; input < inputRanges.size(); input++) {
      for (int index = 0; index < batch.count; index++) {
        double value = batch.getValues(input)[index];
        if (!inputRanges.get(input).contains(value)) {
          throw new AssertionError(
              "value " + value + " of input " + input + " is outside " + inputRanges.get(input));
        }
      }
    }
    return true;
  }
}

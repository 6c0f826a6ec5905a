package io.kelvin.format;

import static io.kelvin.format.Simd.FLOATS;
import static io.kelvin.format.Simd.INDEX_MASK;
import static io.kelvin.format.Simd.INTS;
import static io.kelvin.format.Simd.INT_LANES;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LT;

import java.util.Arrays;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;

/**
 * Turns the residuals of {@link ResidualEncoder} back into keys, a page at a time.
 *
 * <p>The common predictors go down a strip of two or four adjacent vectors with their state in
 * registers. Stores limit a row-wise loop, and the latency of a filter limits a narrower strip.
 * These loops call no method of this package, because the vector operations use up the JIT
 * compiler's inlining budget (journal/tile-decoder-speed.md).
 */
final class ResidualDecoder {
  private static final int STRIP_LENGTH = 4 * INT_LANES;

  /** A level has a short dependency chain, and a row of points has only two 512-bit vectors. */
  private static final int AVERAGE_STRIP_LENGTH = 2 * INT_LANES;

  /**
   * A loop's vector passes through an operation on this constant before it is stored. As the
   * receiver of a store, whose type profile has two species, it is allocated in every iteration in
   * some runs.
   */
  private static final IntVector ZERO = IntVector.zero(INTS);

  private final int[] levels = new int[ChunkShape.MAX_ROW_LENGTH];
  private final int[] slopes = new int[ChunkShape.MAX_ROW_LENGTH];
  private Predictor predictor = new Predictor(PlaneKind.OFFSET, 0, 0, 0, 0);
  private int base;
  private int rowLength;

  /** The index of the page's first row in the chunk. */
  private int firstRow;

  /** The keys are those of a predictor with {@code base} in place of its own, and no shift. */
  void reset(Predictor predictor, int base, int rowLength) {
    this.predictor = predictor;
    this.base = base;
    this.rowLength = rowLength;
    firstRow = 0;
    int stateLength = Math.ceilDiv(rowLength, STRIP_LENGTH) * STRIP_LENGTH;
    Arrays.fill(levels, 0, stateLength, predictor.kind() == PlaneKind.RAMP ? 0 : base);
    Arrays.fill(slopes, 0, stateLength, 0);
  }

  /** Restores the keys of the next {@code count} readings. The kind is not OFFSET. */
  void decodeRows(int[] residuals, int count, int[] keys) {
    PlaneKind kind = predictor.kind();
    if (kind == PlaneKind.AVERAGE) {
      decodeAverageRows(residuals, count, keys);
    } else if (kind == PlaneKind.LINEAR) {
      decodeLinearRows(residuals, count, keys);
    } else {
      // From right to left, so that each strip overwrites what the last one wrote past its rows.
      for (int column = (rowLength - 1) & -STRIP_LENGTH; column >= 0; column -= STRIP_LENGTH) {
        if (kind == PlaneKind.RAMP) {
          decodeRampStrip(residuals, count, column, keys);
        } else {
          decodeTrendStrip(residuals, count, column, keys);
        }
      }
    }
    firstRow += Math.ceilDiv(count, rowLength);
  }

  /** Decodes each run of rows that have the same {@link Predictor#getAverageShift}. */
  private void decodeAverageRows(int[] residuals, int count, int[] keys) {
    for (int start = 0, row = firstRow; start < count; ) {
      int shift = predictor.getAverageShift(row);
      int endRow = shift == predictor.memory() ? ChunkShape.MAX_ROW_COUNT : (2 << shift) - 1;
      int end = Math.min(count, start + (endRow - row) * rowLength);
      for (int column = (rowLength - 1) & -AVERAGE_STRIP_LENGTH;
          column >= 0;
          column -= AVERAGE_STRIP_LENGTH) {
        decodeAverageStrip(residuals, start, end, column, shift, keys);
      }
      start = end;
      row = endRow;
    }
  }

  private void decodeLinearRows(int[] residuals, int count, int[] keys) {
    for (int start = 0, row = firstRow; start < count; start += rowLength, row++) {
      int slopeMask = Predictor.getSlopeMask(row);
      for (int i = 0; i < rowLength; i += INT_LANES) {
        IntVector slope = IntVector.fromArray(INTS, slopes, i);
        IntVector residual = IntVector.fromArray(INTS, residuals, start + i);
        IntVector value = IntVector.fromArray(INTS, levels, i).add(slope).add(residual);
        value.intoArray(keys, start + i);
        value.intoArray(levels, i);
        slope.add(residual.and(slopeMask)).intoArray(slopes, i);
      }
    }
  }

  private void decodeAverageStrip(
      int[] residuals, int firstIndex, int end, int firstColumn, int shift, int[] keys) {
    int column = firstColumn & INDEX_MASK;
    int half = (1 << shift) >> 1;
    int stride = rowLength;
    IntVector level0 = IntVector.fromArray(INTS, levels, column);
    IntVector level1 = IntVector.fromArray(INTS, levels, column + INT_LANES);
    for (int start = firstIndex + column; start < end; start += stride) {
      int i = start & INDEX_MASK;
      IntVector residual0 = IntVector.fromArray(INTS, residuals, i);
      IntVector residual1 = IntVector.fromArray(INTS, residuals, i + INT_LANES);
      residual0.add(level0).intoArray(keys, i);
      residual1.add(level1).intoArray(keys, i + INT_LANES);
      level0 = residual0.add(half).lanewise(ASHR, shift).add(level0);
      level1 = residual1.add(half).lanewise(ASHR, shift).add(level1);
    }
    ZERO.or(level0).intoArray(levels, column);
    ZERO.or(level1).intoArray(levels, column + INT_LANES);
  }

  /**
   * Here {@link #levels} holds the next prediction, and an error is 256 less than the encoder's,
   * which each rounding term makes up for.
   */
  private void decodeRampStrip(int[] residuals, int count, int firstColumn, int[] keys) {
    int column = firstColumn & INDEX_MASK;
    int offset = base + 1;
    int memory = predictor.memory();
    int stride = rowLength;
    IntVector prediction0 = IntVector.fromArray(INTS, levels, column);
    IntVector prediction1 = IntVector.fromArray(INTS, levels, column + INT_LANES);
    IntVector prediction2 = IntVector.fromArray(INTS, levels, column + 2 * INT_LANES);
    IntVector prediction3 = IntVector.fromArray(INTS, levels, column + 3 * INT_LANES);
    IntVector slope0 = IntVector.fromArray(INTS, slopes, column);
    IntVector slope1 = IntVector.fromArray(INTS, slopes, column + INT_LANES);
    IntVector slope2 = IntVector.fromArray(INTS, slopes, column + 2 * INT_LANES);
    IntVector slope3 = IntVector.fromArray(INTS, slopes, column + 3 * INT_LANES);
    for (int start = column, k = firstRow + 1; start < count; start += stride, k++) {
      int i = start & INDEX_MASK;
      int levelGain = Predictor.RAMP_LEVEL_GAINS[Math.min(k, memory) & Predictor.MAX_MEMORY];
      int slopeGain = Predictor.RAMP_SLOPE_GAINS[Math.min(k, memory) & Predictor.MAX_MEMORY];
      int levelRounding = 256 * levelGain + 128;
      int slopeRounding = 256 * slopeGain + 128;
      IntVector value0 = prediction0.lanewise(ASHR, 8).add(IntVector.fromArray(INTS, residuals, i));
      IntVector value1 =
          prediction1.lanewise(ASHR, 8).add(IntVector.fromArray(INTS, residuals, i + INT_LANES));
      IntVector value2 =
          prediction2
              .lanewise(ASHR, 8)
              .add(IntVector.fromArray(INTS, residuals, i + 2 * INT_LANES));
      IntVector value3 =
          prediction3
              .lanewise(ASHR, 8)
              .add(IntVector.fromArray(INTS, residuals, i + 3 * INT_LANES));
      IntVector error0 = value0.lanewise(LSHL, 8).sub(prediction0);
      IntVector error1 = value1.lanewise(LSHL, 8).sub(prediction1);
      IntVector error2 = value2.lanewise(LSHL, 8).sub(prediction2);
      IntVector error3 = value3.lanewise(LSHL, 8).sub(prediction3);
      value0.add(offset).intoArray(keys, i);
      value1.add(offset).intoArray(keys, i + INT_LANES);
      value2.add(offset).intoArray(keys, i + 2 * INT_LANES);
      value3.add(offset).intoArray(keys, i + 3 * INT_LANES);
      prediction0 = prediction0.add(error0.mul(levelGain).add(levelRounding).lanewise(ASHR, 8));
      prediction1 = prediction1.add(error1.mul(levelGain).add(levelRounding).lanewise(ASHR, 8));
      prediction2 = prediction2.add(error2.mul(levelGain).add(levelRounding).lanewise(ASHR, 8));
      prediction3 = prediction3.add(error3.mul(levelGain).add(levelRounding).lanewise(ASHR, 8));
      slope0 = slope0.add(error0.mul(slopeGain).add(slopeRounding).lanewise(ASHR, 8));
      slope1 = slope1.add(error1.mul(slopeGain).add(slopeRounding).lanewise(ASHR, 8));
      slope2 = slope2.add(error2.mul(slopeGain).add(slopeRounding).lanewise(ASHR, 8));
      slope3 = slope3.add(error3.mul(slopeGain).add(slopeRounding).lanewise(ASHR, 8));
      prediction0 = prediction0.add(slope0);
      prediction1 = prediction1.add(slope1);
      prediction2 = prediction2.add(slope2);
      prediction3 = prediction3.add(slope3);
    }
    ZERO.or(prediction0).intoArray(levels, column);
    ZERO.or(prediction1).intoArray(levels, column + INT_LANES);
    ZERO.or(prediction2).intoArray(levels, column + 2 * INT_LANES);
    ZERO.or(prediction3).intoArray(levels, column + 3 * INT_LANES);
    ZERO.or(slope0).intoArray(slopes, column);
    ZERO.or(slope1).intoArray(slopes, column + INT_LANES);
    ZERO.or(slope2).intoArray(slopes, column + 2 * INT_LANES);
    ZERO.or(slope3).intoArray(slopes, column + 3 * INT_LANES);
  }

  private void decodeTrendStrip(int[] residuals, int count, int firstColumn, int[] keys) {
    int column = firstColumn & INDEX_MASK;
    float threshold = predictor.jumpThreshold();
    int memory = predictor.memory();
    int stride = rowLength;
    FloatVector zero = FloatVector.zero(FLOATS);
    FloatVector level0 = IntVector.fromArray(INTS, levels, column).reinterpretAsFloats();
    FloatVector level1 =
        IntVector.fromArray(INTS, levels, column + INT_LANES).reinterpretAsFloats();
    FloatVector level2 =
        IntVector.fromArray(INTS, levels, column + 2 * INT_LANES).reinterpretAsFloats();
    FloatVector level3 =
        IntVector.fromArray(INTS, levels, column + 3 * INT_LANES).reinterpretAsFloats();
    FloatVector slope0 = IntVector.fromArray(INTS, slopes, column).reinterpretAsFloats();
    FloatVector slope1 =
        IntVector.fromArray(INTS, slopes, column + INT_LANES).reinterpretAsFloats();
    FloatVector slope2 =
        IntVector.fromArray(INTS, slopes, column + 2 * INT_LANES).reinterpretAsFloats();
    FloatVector slope3 =
        IntVector.fromArray(INTS, slopes, column + 3 * INT_LANES).reinterpretAsFloats();
    for (int start = column, k = firstRow + 1; start < count; start += stride, k++) {
      int i = start & INDEX_MASK;
      float damping = Predictor.TREND_LEVEL_DAMPINGS[Math.min(k, memory) & Predictor.MAX_MEMORY];
      float gain = Predictor.TREND_SLOPE_GAINS[Math.min(k, memory) & Predictor.MAX_MEMORY];
      FloatVector prediction0 = level0.add(slope0);
      FloatVector prediction1 = level1.add(slope1);
      FloatVector prediction2 = level2.add(slope2);
      FloatVector prediction3 = level3.add(slope3);
      IntVector key0 = IntVector.fromArray(INTS, residuals, i).add(prediction0.reinterpretAsInts());
      IntVector key1 =
          IntVector.fromArray(INTS, residuals, i + INT_LANES).add(prediction1.reinterpretAsInts());
      IntVector key2 =
          IntVector.fromArray(INTS, residuals, i + 2 * INT_LANES)
              .add(prediction2.reinterpretAsInts());
      IntVector key3 =
          IntVector.fromArray(INTS, residuals, i + 3 * INT_LANES)
              .add(prediction3.reinterpretAsInts());
      key0.intoArray(keys, i);
      key1.intoArray(keys, i + INT_LANES);
      key2.intoArray(keys, i + 2 * INT_LANES);
      key3.intoArray(keys, i + 3 * INT_LANES);
      FloatVector error0 = key0.reinterpretAsFloats().sub(prediction0);
      FloatVector error1 = key1.reinterpretAsFloats().sub(prediction1);
      FloatVector error2 = key2.reinterpretAsFloats().sub(prediction2);
      FloatVector error3 = key3.reinterpretAsFloats().sub(prediction3);
      error0 = zero.blend(error0, error0.abs().compare(LT, threshold));
      error1 = zero.blend(error1, error1.abs().compare(LT, threshold));
      error2 = zero.blend(error2, error2.abs().compare(LT, threshold));
      error3 = zero.blend(error3, error3.abs().compare(LT, threshold));
      level0 = key0.reinterpretAsFloats().sub(error0.mul(damping));
      level1 = key1.reinterpretAsFloats().sub(error1.mul(damping));
      level2 = key2.reinterpretAsFloats().sub(error2.mul(damping));
      level3 = key3.reinterpretAsFloats().sub(error3.mul(damping));
      slope0 = slope0.add(error0.mul(gain));
      slope1 = slope1.add(error1.mul(gain));
      slope2 = slope2.add(error2.mul(gain));
      slope3 = slope3.add(error3.mul(gain));
    }
    level0.reinterpretAsInts().intoArray(levels, column);
    level1.reinterpretAsInts().intoArray(levels, column + INT_LANES);
    level2.reinterpretAsInts().intoArray(levels, column + 2 * INT_LANES);
    level3.reinterpretAsInts().intoArray(levels, column + 3 * INT_LANES);
    slope0.reinterpretAsInts().intoArray(slopes, column);
    slope1.reinterpretAsInts().intoArray(slopes, column + INT_LANES);
    slope2.reinterpretAsInts().intoArray(slopes, column + 2 * INT_LANES);
    slope3.reinterpretAsInts().intoArray(slopes, column + 3 * INT_LANES);
  }
}

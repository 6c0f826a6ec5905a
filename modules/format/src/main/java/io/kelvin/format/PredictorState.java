package io.kelvin.format;

import static io.kelvin.format.Simd.FLOATS;
import static io.kelvin.format.Simd.INTS;
import static io.kelvin.format.Simd.INT_LANES;
import static io.kelvin.format.Simd.INT_LANE_BITS;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.LT;

import java.util.Arrays;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;

/**
 * Turns keys into residuals and back, a row at a time.
 *
 * <p>A missing value has the residual 0. The last vector of a row runs past its end: those lanes
 * have state of their own, and the next row overwrites their output. TREND treats an error of NaN
 * as a jump, so that no prediction depends on a processor's NaN payloads.
 */
final class PredictorState {
  private static final int STRIP_LENGTH = 4 * INT_LANES;

  /** By k, 1 - alpha and beta of the filter that fits a least-squares line through k rows. */
  private static final float[] LEVEL_DAMPINGS = new float[Predictor.MAX_MEMORY + 1];

  private static final float[] SLOPE_GAINS = new float[Predictor.MAX_MEMORY + 1];

  static {
    for (int k = 2; k <= Predictor.MAX_MEMORY; k++) {
      LEVEL_DAMPINGS[k] = (float) ((k - 1) * (k - 2)) / (k * (k + 1));
      SLOPE_GAINS[k] = 6f / (k * (k + 1));
    }
  }

  private final int[] levels = new int[ChunkShape.MAX_ROW_LENGTH];
  private final int[] slopes = new int[ChunkShape.MAX_ROW_LENGTH];
  private Predictor predictor = new Predictor(PlaneKind.OFFSET, 0, 0, 0, 0);
  private int rowLength;
  private int row;

  void reset(Predictor predictor, int rowLength) {
    this.predictor = predictor;
    this.rowLength = rowLength;
    row = 0;
    Arrays.fill(levels, predictor.kind() == PlaneKind.TREND ? predictor.base() : 0);
    Arrays.fill(slopes, 0);
  }

  /** Computes the residuals of the rows that hold the first {@code count} keys. */
  void encodeRows(int[] keys, ValidityBitmap validity, int count, int[] residuals) {
    for (int start = 0; start < count; start += rowLength, row++) {
      switch (predictor.kind()) {
        case AVERAGE -> encodeAverageRow(keys, validity, start, residuals);
        case LINEAR -> encodeLinearRow(keys, validity, start, residuals);
        case RAMP -> encodeRampRow(keys, validity, start, residuals);
        case TREND -> encodeTrendRow(keys, validity, start, residuals);
        default -> encodeOffsetRow(keys, validity, start, residuals);
      }
    }
  }

  /** Restores the keys of the next {@code count} readings, for any predictor but TREND. */
  void decodeRows(int[] residuals, int count, int[] keys) {
    switch (predictor.kind()) {
      case AVERAGE -> decodeAverageRows(residuals, count, keys);
      case LINEAR -> decodeLinearRows(residuals, count, keys);
      case RAMP -> decodeRampRows(residuals, count, keys);

      default -> decodeOffsetRows(residuals, count, keys);
    }
  }

  private void encodeOffsetRow(int[] keys, ValidityBitmap validity, int start, int[] residuals) {
    int base = predictor.base();
    int shift = predictor.shift();
    for (int i = start; i < start + rowLength; i += INT_LANES) {
      IntVector residual = IntVector.fromArray(INTS, keys, i).sub(base).lanewise(LSHR, shift);
      residual.blend(0, INT_LANE_BITS.and(validity.getWord(i)).eq(0)).intoArray(residuals, i);
    }
  }

  private void decodeOffsetRows(int[] residuals, int count, int[] keys) {
    int base = predictor.base();
    int shift = predictor.shift();
    for (int i = 0; i < count; i += INT_LANES) {
      IntVector.fromArray(INTS, residuals, i).lanewise(LSHL, shift).add(base).intoArray(keys, i);
    }
  }

  private void encodeAverageRow(int[] keys, ValidityBitmap validity, int start, int[] residuals) {
    int base = predictor.base();
    int shift = predictor.shift();
    int averageShift = predictor.getAverageShift(row);
    int half = (1 << averageShift) >> 1;
    for (int i = 0; i < rowLength; i += INT_LANES) {
      IntVector level = IntVector.fromArray(INTS, levels, i);
      IntVector value = IntVector.fromArray(INTS, keys, start + i).sub(base).lanewise(ASHR, shift);
      IntVector residual =
          value.sub(level).blend(0, INT_LANE_BITS.and(validity.getWord(start + i)).eq(0));
      residual.intoArray(residuals, start + i);
      level.add(residual.add(half).lanewise(ASHR, averageShift)).intoArray(levels, i);
    }
  }

  private void decodeAverageRows(int[] residuals, int count, int[] keys) {
    int base = predictor.base();
    int shift = predictor.shift();
    for (int start = 0; start < count; start += rowLength, row++) {
      int averageShift = predictor.getAverageShift(row);
      int half = (1 << averageShift) >> 1;
      for (int i = 0; i < rowLength; i += INT_LANES) {
        IntVector level = IntVector.fromArray(INTS, levels, i);
        IntVector residual = IntVector.fromArray(INTS, residuals, start + i);
        level.add(residual).lanewise(LSHL, shift).add(base).intoArray(keys, start + i);
        level.add(residual.add(half).lanewise(ASHR, averageShift)).intoArray(levels, i);
      }
    }
  }

  private void encodeLinearRow(int[] keys, ValidityBitmap validity, int start, int[] residuals) {
    int base = predictor.base();
    int shift = predictor.shift();
    int slopeMask = Predictor.getSlopeMask(row);
    for (int i = 0; i < rowLength; i += INT_LANES) {
      IntVector slope = IntVector.fromArray(INTS, slopes, i);
      IntVector prediction = IntVector.fromArray(INTS, levels, i).add(slope);
      IntVector value = IntVector.fromArray(INTS, keys, start + i).sub(base).lanewise(ASHR, shift);
      IntVector residual =
          value.sub(prediction).blend(0, INT_LANE_BITS.and(validity.getWord(start + i)).eq(0));
      residual.intoArray(residuals, start + i);
      prediction.add(residual).intoArray(levels, i);
      slope.add(residual.and(slopeMask)).intoArray(slopes, i);
    }
  }

  private void decodeLinearRows(int[] residuals, int count, int[] keys) {
    int base = predictor.base();
    int shift = predictor.shift();
    for (int start = 0; start < count; start += rowLength, row++) {
      int slopeMask = Predictor.getSlopeMask(row);
      for (int i = 0; i < rowLength; i += INT_LANES) {
        IntVector slope = IntVector.fromArray(INTS, slopes, i);
        IntVector residual = IntVector.fromArray(INTS, residuals, start + i);
        IntVector value = IntVector.fromArray(INTS, levels, i).add(slope).add(residual);
        value.lanewise(LSHL, shift).add(base).intoArray(keys, start + i);
        value.intoArray(levels, i);
        slope.add(residual.and(slopeMask)).intoArray(slopes, i);
      }
    }
  }

  /**
   * The state has 8 fraction bits. A rounded ramp lies on either side of its prediction, so
   * measuring from the integer above gives the residuals -1 and 0, which take one bit.
   */
  private void encodeRampRow(int[] keys, ValidityBitmap validity, int start, int[] residuals) {
    int base = predictor.base();
    int shift = predictor.shift();
    int levelGain = predictor.getRampLevelGain(row);
    int slopeGain = predictor.getRampSlopeGain(row);
    for (int i = 0; i < rowLength; i += INT_LANES) {
      IntVector slope = IntVector.fromArray(INTS, slopes, i);
      IntVector prediction = IntVector.fromArray(INTS, levels, i).add(slope);
      IntVector ceiling = prediction.lanewise(ASHR, 8).add(1);
      IntVector value = IntVector.fromArray(INTS, keys, start + i).sub(base).lanewise(ASHR, shift);
      IntVector residual =
          value.sub(ceiling).blend(0, INT_LANE_BITS.and(validity.getWord(start + i)).eq(0));
      residual.intoArray(residuals, start + i);
      IntVector error = ceiling.add(residual).lanewise(LSHL, 8).sub(prediction);
      prediction.add(error.mul(levelGain).add(128).lanewise(ASHR, 8)).intoArray(levels, i);
      slope.add(error.mul(slopeGain).add(128).lanewise(ASHR, 8)).intoArray(slopes, i);
    }
  }

  private void decodeRampRows(int[] residuals, int count, int[] keys) {
    int base = predictor.base();
    int shift = predictor.shift();
    for (int start = 0; start < count; start += rowLength, row++) {
      int levelGain = predictor.getRampLevelGain(row);
      int slopeGain = predictor.getRampSlopeGain(row);
      for (int i = 0; i < rowLength; i += INT_LANES) {
        IntVector slope = IntVector.fromArray(INTS, slopes, i);
        IntVector prediction = IntVector.fromArray(INTS, levels, i).add(slope);
        IntVector value =
            prediction
                .lanewise(ASHR, 8)
                .add(1)
                .add(IntVector.fromArray(INTS, residuals, start + i));
        value.lanewise(LSHL, shift).add(base).intoArray(keys, start + i);
        IntVector error = value.lanewise(LSHL, 8).sub(prediction);
        prediction.add(error.mul(levelGain).add(128).lanewise(ASHR, 8)).intoArray(levels, i);
        slope.add(error.mul(slopeGain).add(128).lanewise(ASHR, 8)).intoArray(slopes, i);
      }
    }
  }

  private void encodeTrendRow(int[] keys, ValidityBitmap validity, int start, int[] residuals) {
    float threshold = predictor.jumpThreshold();
    int k = Math.min(row + 1, predictor.memory());
    float damping = LEVEL_DAMPINGS[k];
    float gain = SLOPE_GAINS[k];
    for (int i = 0; i < rowLength; i += INT_LANES) {
      FloatVector slope = IntVector.fromArray(INTS, slopes, i).reinterpretAsFloats();
      FloatVector prediction =
          IntVector.fromArray(INTS, levels, i).reinterpretAsFloats().add(slope);
      IntVector predictedKey = prediction.reinterpretAsInts();
      IntVector residual =
          IntVector.fromArray(INTS, keys, start + i)
              .sub(predictedKey)
              .blend(0, INT_LANE_BITS.and(validity.getWord(start + i)).eq(0));
      residual.intoArray(residuals, start + i);
      FloatVector value = predictedKey.add(residual).reinterpretAsFloats();
      FloatVector error = value.sub(prediction);
      error = FloatVector.zero(FLOATS).blend(error, error.abs().compare(LT, threshold));
      value.sub(error.mul(damping)).reinterpretAsInts().intoArray(levels, i);
      slope.add(error.mul(gain)).reinterpretAsInts().intoArray(slopes, i);
    }
  }

  /** Restores the next rows of a TREND plane as float32 values, with 0.0 for -0.0. */
  void decodeTrendRows(int[] residuals, int count, float[] floats) {
    // From right to left, so that each strip overwrites what the last one wrote past its rows.
    for (int column = (rowLength - 1) & -STRIP_LENGTH; column >= 0; column -= STRIP_LENGTH) {
      decodeTrendStrip(residuals, count, column, floats);
    }
    row += Math.ceilDiv(count, rowLength);
  }

  /**
   * Goes down four adjacent vectors with their state in registers. Stores limit a row-wise loop,
   * and the latency of the filter limits a narrower strip. The loop calls no method of this
   * package, because the vector operations use up the JIT compiler's inlining budget.
   */
  private void decodeTrendStrip(int[] residuals, int count, int column, float[] floats) {
    float threshold = predictor.jumpThreshold();
    int memory = predictor.memory();
    int k = row;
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
    for (int i = column; i < count; i += rowLength) {
      k = Math.min(k + 1, memory);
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
      key0.reinterpretAsFloats().add(zero).intoArray(floats, i);
      key1.reinterpretAsFloats().add(zero).intoArray(floats, i + INT_LANES);
      key2.reinterpretAsFloats().add(zero).intoArray(floats, i + 2 * INT_LANES);
      key3.reinterpretAsFloats().add(zero).intoArray(floats, i + 3 * INT_LANES);
      FloatVector error0 = key0.reinterpretAsFloats().sub(prediction0);
      FloatVector error1 = key1.reinterpretAsFloats().sub(prediction1);
      FloatVector error2 = key2.reinterpretAsFloats().sub(prediction2);
      FloatVector error3 = key3.reinterpretAsFloats().sub(prediction3);
      error0 = zero.blend(error0, error0.abs().compare(LT, threshold));
      error1 = zero.blend(error1, error1.abs().compare(LT, threshold));
      error2 = zero.blend(error2, error2.abs().compare(LT, threshold));
      error3 = zero.blend(error3, error3.abs().compare(LT, threshold));
      float damping = LEVEL_DAMPINGS[k];
      level0 = key0.reinterpretAsFloats().sub(error0.mul(damping));
      level1 = key1.reinterpretAsFloats().sub(error1.mul(damping));
      level2 = key2.reinterpretAsFloats().sub(error2.mul(damping));
      level3 = key3.reinterpretAsFloats().sub(error3.mul(damping));
      float gain = SLOPE_GAINS[k];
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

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
 * Turns keys into residuals, a row at a time. {@link ResidualDecoder} is its inverse.
 *
 * <p>A missing value has the residual 0. The last vector of a row runs past its end: those lanes
 * have state of their own, and the next row overwrites their output. TREND treats an error of NaN
 * as a jump, so that no prediction depends on a processor's NaN payloads.
 */
final class ResidualEncoder {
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

  private void encodeOffsetRow(int[] keys, ValidityBitmap validity, int start, int[] residuals) {
    int base = predictor.base();
    int shift = predictor.shift();
    for (int i = start; i < start + rowLength; i += INT_LANES) {
      IntVector residual = IntVector.fromArray(INTS, keys, i).sub(base).lanewise(LSHR, shift);
      residual.blend(0, INT_LANE_BITS.and(validity.getWord(i)).eq(0)).intoArray(residuals, i);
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

  private void encodeTrendRow(int[] keys, ValidityBitmap validity, int start, int[] residuals) {
    float threshold = predictor.jumpThreshold();
    int k = Math.min(row + 1, predictor.memory());
    float damping = Predictor.TREND_LEVEL_DAMPINGS[k];
    float gain = Predictor.TREND_SLOPE_GAINS[k];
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
}

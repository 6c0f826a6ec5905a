package io.kelvin.format;

import static io.kelvin.format.Simd.INTS;
import static io.kelvin.format.Simd.INT_LANES;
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
 * have state of their own, and the next row overwrites their output.
 */
final class PredictorState {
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
        case TREND -> encodeTrendRow(keys, validity, start, residuals);
        default -> encodeOffsetRow(keys, validity, start, residuals);
      }
    }
  }

  /** Restores the keys of the next rows, which hold {@code count} readings. */
  void decodeRows(int[] residuals, int count, int[] keys) {
    switch (predictor.kind()) {
      case AVERAGE -> decodeAverageRows(residuals, count, keys);
      case LINEAR -> decodeLinearRows(residuals, count, keys);
      case TREND -> decodeTrendRows(residuals, count, keys);
      default -> decodeOffsetRows(residuals, count, keys);
    }
  }

  private void encodeOffsetRow(int[] keys, ValidityBitmap validity, int start, int[] residuals) {
    int base = predictor.base();
    int shift = predictor.shift();
    for (int i = start; i < start + rowLength; i += INT_LANES) {
      IntVector residual = loadInts(keys, i).sub(base).lanewise(LSHR, shift);
      clearMissing(residual, validity, i).intoArray(residuals, i);
    }
  }

  private void decodeOffsetRows(int[] residuals, int count, int[] keys) {
    int base = predictor.base();
    int shift = predictor.shift();
    for (int i = 0; i < count; i += INT_LANES) {
      loadInts(residuals, i).lanewise(LSHL, shift).add(base).intoArray(keys, i);
    }
  }

  private void encodeAverageRow(int[] keys, ValidityBitmap validity, int start, int[] residuals) {
    int base = predictor.base();
    int shift = predictor.shift();
    int averageShift = predictor.getAverageShift(row);
    for (int i = 0; i < rowLength; i += INT_LANES) {
      IntVector level = loadInts(levels, i);
      IntVector value = loadInts(keys, start + i).sub(base).lanewise(ASHR, shift);
      IntVector residual = clearMissing(value.sub(level), validity, start + i);
      residual.intoArray(residuals, start + i);
      updateAverage(i, level, residual, averageShift);
    }
  }

  private void decodeAverageRows(int[] residuals, int count, int[] keys) {
    int base = predictor.base();
    int shift = predictor.shift();
    for (int start = 0; start < count; start += rowLength, row++) {
      int averageShift = predictor.getAverageShift(row);
      for (int i = 0; i < rowLength; i += INT_LANES) {
        IntVector level = loadInts(levels, i);
        IntVector residual = loadInts(residuals, start + i);
        level.add(residual).lanewise(LSHL, shift).add(base).intoArray(keys, start + i);
        updateAverage(i, level, residual, averageShift);
      }
    }
  }

  private void updateAverage(int i, IntVector level, IntVector residual, int averageShift) {
    int half = (1 << averageShift) >> 1;
    level.add(residual.add(half).lanewise(ASHR, averageShift)).intoArray(levels, i);
  }

  private void encodeLinearRow(int[] keys, ValidityBitmap validity, int start, int[] residuals) {
    int base = predictor.base();
    int shift = predictor.shift();
    int slopeMask = Predictor.getSlopeMask(row);
    for (int i = 0; i < rowLength; i += INT_LANES) {
      IntVector slope = loadInts(slopes, i);
      IntVector prediction = loadInts(levels, i).add(slope);
      IntVector value = loadInts(keys, start + i).sub(base).lanewise(ASHR, shift);
      IntVector residual = clearMissing(value.sub(prediction), validity, start + i);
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
        IntVector slope = loadInts(slopes, i);
        IntVector residual = loadInts(residuals, start + i);
        IntVector value = loadInts(levels, i).add(slope).add(residual);
        value.lanewise(LSHL, shift).add(base).intoArray(keys, start + i);
        value.intoArray(levels, i);
        slope.add(residual.and(slopeMask)).intoArray(slopes, i);
      }
    }
  }

  private void encodeTrendRow(int[] keys, ValidityBitmap validity, int start, int[] residuals) {
    float threshold = predictor.jumpThreshold();
    float damping = predictor.getLevelDamping(row);
    float gain = predictor.getSlopeGain(row);
    for (int i = 0; i < rowLength; i += INT_LANES) {
      FloatVector slope = loadInts(slopes, i).reinterpretAsFloats();
      FloatVector prediction = loadInts(levels, i).reinterpretAsFloats().add(slope);
      IntVector predictedKey = prediction.reinterpretAsInts();
      IntVector residual =
          clearMissing(loadInts(keys, start + i).sub(predictedKey), validity, start + i);
      residual.intoArray(residuals, start + i);
      FloatVector value = predictedKey.add(residual).reinterpretAsFloats();
      FloatVector error = clearJumps(value.sub(prediction), threshold);
      value.sub(error.mul(damping)).reinterpretAsInts().intoArray(levels, i);
      slope.add(error.mul(gain)).reinterpretAsInts().intoArray(slopes, i);
    }
  }

  private void decodeTrendRows(int[] residuals, int count, int[] keys) {
    float threshold = predictor.jumpThreshold();
    for (int start = 0; start < count; start += rowLength, row++) {
      float damping = predictor.getLevelDamping(row);
      float gain = predictor.getSlopeGain(row);
      for (int i = 0; i < rowLength; i += INT_LANES) {
        FloatVector slope = loadInts(slopes, i).reinterpretAsFloats();
        FloatVector prediction = loadInts(levels, i).reinterpretAsFloats().add(slope);
        IntVector key = prediction.reinterpretAsInts().add(loadInts(residuals, start + i));
        key.intoArray(keys, start + i);
        FloatVector value = key.reinterpretAsFloats();
        FloatVector error = clearJumps(value.sub(prediction), threshold);
        value.sub(error.mul(damping)).reinterpretAsInts().intoArray(levels, i);
        slope.add(error.mul(gain)).reinterpretAsInts().intoArray(slopes, i);
      }
    }
  }

  /** Also clears NaN, so that no prediction depends on a processor's NaN payloads. */
  private static FloatVector clearJumps(FloatVector error, float threshold) {
    return FloatVector.zero(Simd.FLOATS).blend(error, error.abs().compare(LT, threshold));
  }

  private static IntVector clearMissing(IntVector residual, ValidityBitmap validity, int index) {
    return IntVector.zero(INTS).blend(residual, Simd.toIntMask(validity.getWord(index)));
  }

  private static IntVector loadInts(int[] array, int index) {
    return IntVector.fromArray(INTS, array, index);
  }
}

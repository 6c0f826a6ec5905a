package io.kelvin.format;

/**
 * The parameters with which a plane's keys are predicted. Each position in a row has its own state,
 * a level and a slope, so that a whole row is predicted with vector operations.
 *
 * @param memory for AVERAGE, the base 2 logarithm of the number of rows averaged; for TREND and
 *     RAMP, the number of rows fitted
 * @param shift the number of low bits that all keys share; 0 for TREND
 * @param base the prediction for the first row
 * @param jumpThreshold for TREND, the least prediction error that resets the level and leaves the
 *     slope unchanged, as at the antimeridian
 */
record Predictor(PlaneKind kind, int memory, int shift, int base, float jumpThreshold) {
  static final int MAX_MEMORY = 31;

  private static final float MAX_JUMP_THRESHOLD = 1e30f;

  /** By the number of rows fitted. */
  static final int[] RAMP_LEVEL_GAINS = new int[MAX_MEMORY + 1];

  static final int[] RAMP_SLOPE_GAINS = new int[MAX_MEMORY + 1];

  /** By k, 1 - alpha and beta of the filter that fits a least-squares line through k rows. */
  static final float[] TREND_LEVEL_DAMPINGS = new float[MAX_MEMORY + 1];

  static final float[] TREND_SLOPE_GAINS = new float[MAX_MEMORY + 1];

  static {
    for (int k = 0; k <= MAX_MEMORY; k++) {
      RAMP_LEVEL_GAINS[k] = k < 2 ? 256 : 512 * (2 * k - 1) / (k * (k + 1));
      RAMP_SLOPE_GAINS[k] = k < 2 ? 0 : 1536 / (k * (k + 1));
      TREND_LEVEL_DAMPINGS[k] = k < 2 ? 0 : (float) ((k - 1) * (k - 2)) / (k * (k + 1));
      TREND_SLOPE_GAINS[k] = k < 2 ? 0 : 6f / (k * (k + 1));
    }
  }

  /** Returns a TREND predictor for keys whose float32 values have the range {@code floatSpread}. */
  static Predictor createTrend(int memory, int base, double floatSpread, ChunkShape shape) {
    // Above the step from one row to the next, and below a jump across the chunk's range.
    double threshold = floatSpread * Math.max(1.0 / 16, 4.0 / shape.getRowCount());
    return new Predictor(
        PlaneKind.TREND, memory, 0, base, (float) Math.min(threshold, MAX_JUMP_THRESHOLD));
  }

  /** Returns the number of bits by which AVERAGE shifts a residual to update the level. */
  int getAverageShift(int row) {
    return Math.min(memory, 31 - Integer.numberOfLeadingZeros(row + 1));
  }

  /** Returns the slope's share of a LINEAR residual, as a bit mask. */
  static int getSlopeMask(int row) {
    return row == 0 ? 0 : -1;
  }

  /** Returns 256 alpha of the filter that fits a least-squares line through the rows above. */
  int getRampLevelGain(int row) {
    return RAMP_LEVEL_GAINS[Math.min(row + 1, memory)];
  }

  /** Returns 256 beta of that filter. */
  int getRampSlopeGain(int row) {
    return RAMP_SLOPE_GAINS[Math.min(row + 1, memory)];
  }

  void writeTo(ByteWriter output) {
    output.writeByte(memory).writeByte(shift).writeInt(base);
    if (kind == PlaneKind.TREND) {
      output.writeInt(Float.floatToRawIntBits(jumpThreshold));
    }
  }

  static Predictor readFrom(PlaneKind kind, ByteReader input) {
    boolean isTrend = kind == PlaneKind.TREND;
    return new Predictor(
        kind,
        Corruption.checkRange(
            "a predictor's memory", input.readUnsignedByte(), isTrend ? 2 : 0, MAX_MEMORY),
        Corruption.checkRange("a predictor's shift", input.readUnsignedByte(), 0, isTrend ? 0 : 31),
        input.readInt(),
        isTrend ? Float.intBitsToFloat(input.readInt()) : 0);
  }
}

package io.kelvin.core;

import org.jspecify.annotations.Nullable;

/**
 * A reusable buffer of selected readings that all fall in one block.
 *
 * <p>It has one column per input expression of the query. NaN is missing; no value is infinite or
 * -0.0. The arrays have at least {@link #PADDING} elements beyond {@link #count}, so that vector
 * loops need no tail. Elements at or past {@link #count} are undefined.
 */
public final class Batch {
  public static final int CAPACITY = 2048;
  public static final int PADDING = 64;

  /** The index of each reading's cell within its block. */
  public final int[] cells;

  /** The float64 arrays that the producer writes. A consumer calls {@link #getValues}. */
  public final double[][] inputs;

  public int count;

  private final float[] @Nullable [] floats;
  private final boolean[] needsWidening;
  private final boolean[] isComplete;

  public Batch(int inputCount) {
    this(new int[CAPACITY + PADDING], new double[inputCount][CAPACITY + PADDING]);
  }

  /** Wraps existing arrays. */
  public Batch(int[] cells, double[][] inputs) {
    this.cells = cells;
    this.inputs = inputs;
    floats = new float[inputs.length][];
    needsWidening = new boolean[inputs.length];
    isComplete = new boolean[inputs.length];
  }

  /**
   * Describes the current values of an input.
   *
   * @param floatValues the values, or null if they are in {@link #inputs}
   */
  public void setInput(int input, float @Nullable [] floatValues, boolean mayBeMissing) {
    floats[input] = floatValues;
    needsWidening[input] = floatValues != null;
    isComplete[input] = !mayBeMissing;
  }

  /** Returns the input's values if they are held as float32, which is cheaper to read. */
  public float @Nullable [] getFloats(int input) {
    return floats[input];
  }

  public double[] getValues(int input) {
    float[] floatValues = floats[input];
    if (needsWidening[input] && floatValues != null) {
      widenFloats(floatValues, inputs[input], count);
      needsWidening[input] = false;
    }
    return inputs[input];
  }

  /** Returns false only if none of the input's values is NaN. */
  public boolean mayBeMissing(int input) {
    return !isComplete[input];
  }

  public static void widenFloats(float[] floatValues, double[] output, int count) {
    for (int index = 0; index < count; index++) {
      output[index] = floatValues[index];
    }
  }
}

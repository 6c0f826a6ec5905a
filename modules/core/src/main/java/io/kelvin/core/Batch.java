package io.kelvin.core;

/**
 * A reusable buffer of selected readings that all fall in one block.
 *
 * <p>The arrays have at least {@link #PADDING} elements beyond {@link #count}, so that vector loops
 * need no tail. Elements at or past {@link #count} are undefined.
 */
public final class Batch {
  public static final int CAPACITY = 2048;
  public static final int PADDING = 64;

  /** The index of each reading's cell within its block. */
  public final int[] cells;

  /** One column per input expression of the query. NaN is missing; no value is infinite or -0.0. */
  public final double[][] inputs;

  public int count;

  public Batch(int inputCount) {
    this(new int[CAPACITY + PADDING], new double[inputCount][CAPACITY + PADDING]);
  }

  /** Wraps existing arrays. */
  public Batch(int[] cells, double[][] inputs) {
    this.cells = cells;
    this.inputs = inputs;
  }
}

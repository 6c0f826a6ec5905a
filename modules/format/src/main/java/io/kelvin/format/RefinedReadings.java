package io.kelvin.format;

/**
 * The current page of a refined coordinate, as quanta and a list of exact values for the readings
 * of the needed buckets. The caller may not change the arrays.
 */
public interface RefinedReadings {
  /** Returns the quanta of all readings. */
  int[] getQuanta();

  int getRefinedCount();

  /** Returns the index in the page of each refined reading. */
  int[] getRefinedIndices();

  double[] getRefinedValues();
}

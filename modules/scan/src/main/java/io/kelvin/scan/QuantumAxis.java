package io.kelvin.scan;

import io.kelvin.core.CoarseCoordinates;
import org.jspecify.annotations.Nullable;

/**
 * The rows or columns of a grid, in units of quanta ({@link CoarseCoordinates}).
 *
 * <p>The interval of a quantum's centre is the integer nearest to {@code (quantum + getBias()) *
 * getScale()}. With magnitudes under 2^19, float32 errs by less than 0.2 quanta. The result is thus
 * exact for a quantum that no edge cuts, whose centre is at least 0.5 from one.
 *
 * @param start the first edge
 * @param cellQuanta the width of an interval
 */
record QuantumAxis(double start, double cellQuanta, int cellCount, int quantaPerDegree) {
  /** With this width, no edge cuts the quantum at the centre of an interval. */
  static final double MIN_UNALIGNED_CELL_QUANTA = 2;

  static QuantumAxis create(
      double originDegrees, double extentDegrees, int cellCount, int quantaPerDegree) {
    return new QuantumAxis(
        originDegrees * quantaPerDegree,
        extentDegrees * quantaPerDegree / cellCount,
        cellCount,
        quantaPerDegree);
  }

  /**
   * Moves the axis by whole turns, so that the offset of each of the longitudes' quanta is in the
   * first two turns. Returns null if there is no such position.
   *
   * @param longitudes the range of a chunk's lon or lon/coarse
   */
  @Nullable QuantumAxis alignWithLongitudes(ValueRange longitudes) {
    int minQuantum = (int) Math.floor(longitudes.min() * quantaPerDegree);
    int maxQuantum = (int) Math.floor(longitudes.max() * quantaPerDegree);
    int shift = Math.floorDiv(minQuantum - getOrigin(), getQuantaPerTurn()) * getQuantaPerTurn();
    return maxQuantum - getOrigin() - shift < 2 * getQuantaPerTurn()
        ? new QuantumAxis(start + shift, cellQuanta, cellCount, quantaPerDegree)
        : null;
  }

  /** Returns the first quantum whose centre is on the axis. */
  int getOrigin() {
    return (int) Math.ceil(start - 0.5);
  }

  /** Returns the number of quanta whose centres are on the axis. */
  int getExtent() {
    return (int) Math.ceil(start + cellQuanta * cellCount - 0.5) - getOrigin();
  }

  int getQuantaPerTurn() {
    return 360 * quantaPerDegree;
  }

  float getBias() {
    return (float) (0.5 - 0.5 * cellQuanta - start);
  }

  float getScale() {
    return (float) (1 / cellQuanta);
  }
}

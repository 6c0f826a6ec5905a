package io.kelvin.scan;

import io.kelvin.core.GeographicMapping;
import io.kelvin.format.RefinedReadings;

/**
 * Lets a refined coordinate be mapped from its quanta. Only the few readings in buckets that cell
 * edges cut are mapped from their exact values, and each then gets a quantum of its cell.
 */
final class QuantumCorrector {
  private static final int FRACTION_BIT_COUNT = 32;

  private final GeographicMapping grid;
  private final boolean isLatitude;
  private int[] quanta = {};

  QuantumCorrector(GeographicMapping grid, boolean isLatitude) {
    this.grid = grid;
    this.isLatitude = isLatitude;
  }

  /**
   * Returns a quantum of each reading's row or column, or one outside the axis.
   *
   * @param column one that {@link PageColumn#hasQuanta}
   * @param indices work space for a page
   */
  int[] getQuanta(PageColumn column, QuantumAxis axis, int[] indices, int count) {
    RefinedReadings refined = column.getRefinedReadings();
    if (refined == null) {
      return column.getKeys();
    }
    int refinedCount = refined.getRefinedCount();
    if (refinedCount == 0) {
      return refined.getQuanta();
    }
    double[] degrees = refined.getRefinedValues();
    if (isLatitude) {
      AxisKernels.mapAnyLatitudes(degrees, grid, indices, refinedCount);
    } else {
      AxisKernels.mapAnyLongitudes(degrees, grid, indices, refinedCount);
    }
    quanta = quanta.length == 0 ? new int[Page.LENGTH] : quanta;
    System.arraycopy(refined.getQuanta(), 0, quanta, 0, count);
    scatterCenters(indices, refined.getRefinedIndices(), refinedCount, axis, quanta);
    return quanta;
  }

  /** Writes the quantum at the centre of each interval; that of interval -1 precedes the axis. */
  private static void scatterCenters(
      int[] intervals, int[] readings, int count, QuantumAxis axis, int[] quanta) {
    double unit = 1L << FRACTION_BIT_COUNT;
    long firstCenter = (long) ((axis.start() + axis.cellQuanta() / 2) * unit);
    long step = (long) (axis.cellQuanta() * unit);
    int lastInterval = axis.cellCount() - 1;
    for (int index = 0; index < count; index++) {
      quanta[readings[index]] =
          (int)
              ((firstCenter + Math.min(intervals[index], lastInterval) * step)
                  >> FRACTION_BIT_COUNT);
    }
  }
}

package io.kelvin.format;

import static io.kelvin.core.CoarseCoordinates.EXACT_BOUNDARIES_PER_DEGREE;
import static io.kelvin.core.CoarseCoordinates.MARGIN_DEGREES;
import static io.kelvin.core.CoarseCoordinates.QUANTA_PER_DEGREE;

import io.kelvin.core.CoarseCoordinates;

/** Derives the keys of a coarse column, as {@link CoarseCoordinates} defines them. */
final class CoordinateQuantizer {
  /** Decodes a key to the centre of its quantum, to within a tenth of a quantum. */
  static final ValueConverter CONVERTER =
      new ValueConverter(
          PackedType.INT32,
          1f / QUANTA_PER_DEGREE,
          0.5f / QUANTA_PER_DEGREE,
          /* isFloat32Arithmetic= */ true);

  private static final double MAX_DISTANCE_FROM_CENTER = 0.5 - MARGIN_DEGREES * QUANTA_PER_DEGREE;

  private CoordinateQuantizer() {}

  /**
   * Writes each coordinate's quantum to {@code keys}, and 0 for a missing one. Returns false if a
   * quantum cannot stand for its coordinate.
   *
   * @param limit the coordinate's greatest valid value, whose quantum lies beyond the valid range
   */
  static boolean quantize(double[] coordinates, int count, double limit, int[] keys) {
    for (int i = 0; i < count; i++) {
      double coordinate = coordinates[i];
      double scaled = coordinate * QUANTA_PER_DEGREE;
      double quantum = Math.floor(scaled);
      keys[i] = (int) quantum;
      if (Math.abs(scaled - quantum - 0.5) > MAX_DISTANCE_FROM_CENTER) {
        double boundaries = coordinate * EXACT_BOUNDARIES_PER_DEGREE;
        if (boundaries != Math.rint(boundaries) || coordinate == limit) {
          return false;
        }
      }
    }
    return true;
  }

  /** Replaces each coordinate that is not missing by the decoded value of its key. */
  static void decodeKeys(int[] keys, int count, double[] coordinates) {
    float scale = (float) CONVERTER.scale();
    float offset = (float) CONVERTER.offset();
    for (int i = 0; i < count; i++) {
      // The product is 0 or NaN, which keeps the loop free of branches.
      coordinates[i] = coordinates[i] * 0 + ((float) keys[i] * scale + offset);
    }
  }

  /** Returns a hash of the first {@code count} keys, which depends on their order. */
  static int hashKeys(int[] keys, int count) {
    int hash = 0;
    for (int i = 0; i < count; i++) {
      hash += keys[i] * (2 * i + 1);
    }
    return hash;
  }
}

package io.kelvin.synthetic;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;

/**
 * A region that additional tiles make denser than its surroundings.
 *
 * @param densityRatio the readings per square degree inside, as a multiple of the dataset's mean
 *     without the hot spot
 */
public record HotSpot(Box box, double densityRatio) {
  public HotSpot {
    if (!(densityRatio >= 1 && Double.isFinite(densityRatio))) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          "the hot spot's density ratio is " + densityRatio + "; it must be at least 1");
    }
  }
}

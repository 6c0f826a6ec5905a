package io.kelvin.compute;

import io.kelvin.compute.ReadingSample.Reading;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Detects that a variable of one tile is no static field, from its values at a few positions. */
final class TimeVariation implements DecodedChunk.Visitor {
  private final List<Reading> positions;
  private final double toleranceDegrees;

  /** By the index of the position, the first valid reading there. */
  private final @Nullable Reading[] firstReadings;

  private boolean differsAtAnotherTime;
  private boolean differsAtSameTime;

  TimeVariation(List<Reading> positions, double toleranceDegrees) {
    this.positions = positions;
    this.toleranceDegrees = toleranceDegrees;
    firstReadings = new Reading[positions.size()];
  }

  @Override
  public void visitReading(
      double lat, double lon, double timeMillis, boolean isValid, long valueBits) {
    for (int index = 0; isValid && index < firstReadings.length; index++) {
      if (positions.get(index).hasPosition(lat, lon, toleranceDegrees)) {
        Reading firstReading = firstReadings[index];
        if (firstReading == null) {
          firstReadings[index] = new Reading(lat, lon, timeMillis, valueBits);
        } else if (firstReading.valueHash() != valueBits) {
          differsAtAnotherTime |= firstReading.timeMillis() != timeMillis;
          differsAtSameTime |= firstReading.timeMillis() == timeMillis;
        }
      }
    }
  }

  /** Returns false for profiles, where a static field too has several values at one position. */
  boolean variesWithTime() {
    return differsAtAnotherTime && !differsAtSameTime;
  }
}

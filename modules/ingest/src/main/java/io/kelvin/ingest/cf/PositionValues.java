package io.kelvin.ingest.cf;

import io.kelvin.core.KelvinException;
import io.kelvin.ingest.IngestOptions;
import io.kelvin.ingest.source.Overrides;
import io.kelvin.ingest.source.SourceVariable;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Recognizes a pair that only repeats the positions of another, in any type or shape. */
final class PositionValues {
  /** Exceeds the rounding error of a float32 longitude. */
  private static final double TOLERANCE_DEGREES = 1e-4;

  /** Limits the heap that is used before the plan has estimated it. */
  private static final long MAX_ELEMENT_COUNT = 1 << 22;

  private PositionValues() {}

  /** Is false if a coordinate cannot be decoded or exceeds {@link #MAX_ELEMENT_COUNT}. */
  static boolean haveEqualPositions(Geolocation first, Geolocation second) {
    try {
      return haveEqualValues(first.lat(), second.lat())
          && haveEqualValues(first.lon(), second.lon());
    } catch (KelvinException _) {
      return false;
    }
  }

  private static boolean haveEqualValues(SourceVariable first, SourceVariable second) {
    if (first.getElementCount() > second.getElementCount()) {
      return isBroadcastOf(first, second);
    }
    return isBroadcastOf(second, first);
  }

  private static boolean isBroadcastOf(SourceVariable larger, SourceVariable smaller) {
    int axis =
        smaller.dimensions().size() == 1
            ? larger.dimensions().indexOf(smaller.dimensions().getFirst())
            : -1;
    if (larger.getElementCount() > MAX_ELEMENT_COUNT
        || smaller.getElementCount() == 0
        || (axis < 0
            && smaller.getElementCount() > 1
            && !smaller.dimensions().equals(larger.dimensions()))) {
      return false;
    }
    long stride =
        axis < 0
            ? 1
            : Arrays.stream(larger.getShape()).skip(axis + 1L).reduce(1, Math::multiplyExact);
    double[] expected = decodeValues(smaller);
    double[] actual = decodeValues(larger);
    return IntStream.range(0, actual.length)
        .allMatch(
            index ->
                areEqualAngles(actual[index], expected[(int) (index / stride % expected.length)]));
  }

  private static boolean areEqualAngles(double first, double second) {
    return (Double.isNaN(first) && Double.isNaN(second))
        || Math.abs(Math.IEEEremainder(first - second, 360)) <= TOLERANCE_DEGREES;
  }

  private static double[] decodeValues(SourceVariable coordinate) {
    Overrides overrides = new Overrides(IngestOptions.DEFAULTS, (_, name) -> name);
    return ColumnReader.create(coordinate, overrides, true).read().decodeValues();
  }
}

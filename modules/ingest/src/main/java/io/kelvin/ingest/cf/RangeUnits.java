package io.kelvin.ingest.cf;

import io.kelvin.format.Packing;
import io.kelvin.format.Packing.ValidRange;
import io.kelvin.ingest.source.NumericArray;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.Stream;

/** Decides from a variable's values the units of a range that its attributes leave open. */
final class RangeUnits {
  private RangeUnits() {}

  /**
   * Returns {@code packing} with its unpacked range as the packed one if it contains none of the
   * unpacked {@code values} but most of the packed ones. Indices in {@code unwritten} are skipped.
   */
  static Packing resolveUnits(Packing packing, NumericArray values, BitSet unwritten) {
    ValidRange range = packing.unpackedRange();
    if (range.min() == null
        || range.max() == null
        || !packing.packedRange().equals(ValidRange.UNBOUNDED)) {
      return packing;
    }
    double min = range.min().doubleValue();
    double max = range.max().doubleValue();
    if (!Stream.of(min, max).allMatch(bound -> IntegerTypes.canRepresent(values.type(), bound))) {
      return packing;
    }
    Scaling scaling = Scaling.fromPacking(packing);
    double lowest = min - scaling.getTolerance(min);
    double highest = max + scaling.getTolerance(max);
    double[] missingValues =
        packing.missingValues().stream().mapToDouble(Number::doubleValue).sorted().toArray();
    long valueCount = 0;
    long insideCount = 0;
    for (int index = 0; index < values.getLength(); index++) {
      double packed = values.getNumber(index).doubleValue();
      if (!unwritten.get(index) && Arrays.binarySearch(missingValues, packed) < 0) {
        double unpacked = packed * packing.scale() + packing.offset();
        if (unpacked >= lowest && unpacked <= highest) {
          return packing;
        }
        valueCount++;
        // Zeros are no evidence: they are what an undeclared fill value usually is.
        insideCount += packed != 0 && packed >= min && packed <= max ? 1 : 0;
      }
    }
    return 2 * insideCount > valueCount
        ? packing.withUnpackedRange(null, null).withPackedRange(min, max)
        : packing;
  }

  /** Returns {@code packing} with an unpacked range that admits the values that pack its limits. */
  static Packing addTolerance(Packing packing) {
    Scaling scaling = Scaling.fromPacking(packing);
    Number min = packing.unpackedRange().min();
    Number max = packing.unpackedRange().max();
    return packing.withUnpackedRange(
        min == null ? null : min.doubleValue() - scaling.getTolerance(min.doubleValue()),
        max == null ? null : max.doubleValue() + scaling.getTolerance(max.doubleValue()));
  }
}

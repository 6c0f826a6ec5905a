package io.kelvin.ingest.geotiff;

import io.kelvin.format.PackedColumn;
import io.kelvin.format.PackedType;
import io.kelvin.format.Packing;
import io.kelvin.format.Strides;
import io.kelvin.ingest.source.NumericArray;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Finds the pixels that GDAL's nodata mask covers although they differ from the nodata value. */
final class InexactNodata {
  /** GDAL's tolerance for float32 and float64, relative to the sum of the compared values. */
  private static final float RELATIVE_TOLERANCE = 0x1p-22f;

  private static final int MAX_CACHED_VALUE_COUNT = 1024;

  private InexactNodata() {}

  /**
   * Returns the indices of such pixels. It omits those that are missing by {@code packing}, so that
   * a band without other such pixels keeps its values and its content hash.
   */
  static BitSet findPixels(
      NumericArray plane, Strides strides, int pixelCount, double nodata, Packing packing) {
    BitSet pixels = new BitSet();
    IntPredicate isMasked = createMatcher(plane, nodata, packing);
    if (isMasked == null) {
      return pixels;
    }
    Map<Number, Boolean> isMissingByValue = new HashMap<>();
    for (int pixel = 0; pixel < pixelCount; pixel++) {
      int index = strides.offset() + pixel * strides.column();
      if (isMasked.test(index)) {
        if (isMissingByValue.size() == MAX_CACHED_VALUE_COUNT) {
          isMissingByValue.clear();
        }
        if (!isMissingByValue.computeIfAbsent(
            plane.getNumber(index), value -> isMissing(plane.type(), value, packing))) {
          pixels.set(pixel);
        }
      }
    }
    return pixels;
  }

  /** Returns a test of an index of {@code plane}, or null if only equal values are masked. */
  private static @Nullable IntPredicate createMatcher(
      NumericArray plane, double nodata, Packing packing) {
    if (plane.values() instanceof float[] values) {
      return index -> isNearButUnequal(values[index], (float) nodata);
    } else if (plane.values() instanceof double[] values) {
      return index -> isNearButUnequal(values[index], nodata);
    }
    // Beside scaled integers, a nodata value with a fraction is an unpacked value.
    boolean isTruncated =
        nodata % 1 != 0
            && packing.scale() == 1
            && packing.offset() == 0
            && plane.type().getByteCount() < Long.BYTES
            && isRepresentable(plane.type(), Math.floor(nodata))
            && isRepresentable(plane.type(), Math.ceil(nodata));
    return isTruncated ? index -> plane.getNumber(index).longValue() == (long) nodata : null;
  }

  /** As in GDAL, the sum has the band's type and can overflow. */
  private static boolean isNearButUnequal(float value, float nodata) {
    return Math.abs(value - nodata) < RELATIVE_TOLERANCE * Math.abs(value + nodata)
        && value != nodata;
  }

  private static boolean isNearButUnequal(double value, double nodata) {
    return Math.abs(value - nodata) < RELATIVE_TOLERANCE * Math.abs(value + nodata)
        && value != nodata;
  }

  private static boolean isRepresentable(PackedType type, double value) {
    return createScalar(type, value).getNumber(0).doubleValue() == value;
  }

  private static boolean isMissing(PackedType type, Number value, Packing packing) {
    Object values = createScalar(type, value).values();
    return Double.isNaN(
        new PackedColumn("", "", type, values, Strides.PER_TILE, packing).decodeValues()[0]);
  }

  private static NumericArray createScalar(PackedType type, Number value) {
    NumericArray scalar = NumericArray.allocate(type, 1);
    scalar.fill(0, 1, value);
    return scalar;
  }
}

package io.kelvin.core;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A 64-bit hash of a parsed JSON value that ignores white space, the order of members, null members
 * and the spelling of numbers. The catalog stores it, so the function must not change.
 */
final class JsonFingerprint {
  private JsonFingerprint() {}

  static long hashValue(@Nullable Object value) {
    return switch (value) {
      case null -> 0;
      case Map<?, ?> object -> {
        long sum = 0;
        for (Map.Entry<?, ?> member : object.entrySet()) {
          if (member.getValue() != null) {
            sum += mixHash(hashValue(member.getKey()), hashValue(member.getValue()));
          }
        }
        yield mixHash(1, sum);
      }
      case List<?> list -> {
        long hash = 2;
        for (Object element : list) {
          hash = mixHash(hash, hashValue(element));
        }
        yield hash;
      }
      case Number number -> mixHash(3, Double.doubleToLongBits(number.doubleValue()));
      case Boolean flag -> mixHash(4, flag ? 1 : 0);
      default -> {
        String text = value.toString();
        long hash = 5;
        for (int index = 0; index < text.length(); index++) {
          hash = mixHash(hash, text.charAt(index));
        }
        yield hash;
      }
    };
  }

  /** Combines the arguments with the finalizer of SplitMix64. */
  private static long mixHash(long hash, long value) {
    long bits = (hash + 1) * 0x9e3779b97f4a7c15L + value;
    bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }
}

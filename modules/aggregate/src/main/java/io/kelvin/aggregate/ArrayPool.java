package io.kelvin.aggregate;

import java.lang.ref.WeakReference;
import java.lang.reflect.Array;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reuses the element arrays of closed partials, and the arrays of encoded results. Thread-safe.
 *
 * <p>An accumulator outlives the young generation, so the collector copies a new array once or
 * twice, and a reused one never (journal/accumulator-memory.md). The references are weak, so the
 * pool needs no part of the memory budget: a full collection empties it.
 */
final class ArrayPool {
  private static final int MAX_SHAPE_COUNT = 64;
  private static final int MAX_ARRAYS_PER_SHAPE = 1024;

  /** Shorter arrays, which sparse blocks have, cost less to allocate than to pool. */
  private static final int MIN_POOLED_LENGTH = 4096;

  private record Shape(Class<?> arrayType, int length) {}

  private static final Map<Shape, Deque<WeakReference<Object>>> FREE_ARRAYS = new HashMap<>();

  private ArrayPool() {}

  /** Returns an array whose content is undefined. */
  static byte[] allocateBytes(int length) {
    byte[] reused = pollArray(byte[].class, length);
    return reused == null ? new byte[length] : reused;
  }

  static int[] allocateInts(int length, int initialValue) {
    return extendInts(new int[0], length, initialValue);
  }

  /** Returns a longer copy of {@code prefix}, which it releases. */
  static int[] extendInts(int[] prefix, int length, int initialValue) {
    int[] reused = pollArray(int[].class, length);
    int[] array = reused == null ? new int[length] : reused;
    if (reused != null || initialValue != 0) {
      Arrays.fill(array, prefix.length, length, initialValue);
    }
    System.arraycopy(prefix, 0, array, 0, prefix.length);
    releaseArray(prefix);
    return array;
  }

  static long[] allocateLongs(int length, long initialValue) {
    return extendLongs(new long[0], length, initialValue);
  }

  /** Returns a longer copy of {@code prefix}, which it releases. */
  static long[] extendLongs(long[] prefix, int length, long initialValue) {
    long[] reused = pollArray(long[].class, length);
    long[] array = reused == null ? new long[length] : reused;
    if (reused != null || initialValue != 0) {
      Arrays.fill(array, prefix.length, length, initialValue);
    }
    System.arraycopy(prefix, 0, array, 0, prefix.length);
    releaseArray(prefix);
    return array;
  }

  /** Offers {@code array} for reuse. The caller must not access it afterwards. */
  static void releaseArray(Object array) {
    if (Array.getLength(array) >= MIN_POOLED_LENGTH) {
      pushArray(array);
    }
  }

  private static synchronized void pushArray(Object array) {
    Shape shape = new Shape(array.getClass(), Array.getLength(array));
    if (FREE_ARRAYS.size() == MAX_SHAPE_COUNT && !FREE_ARRAYS.containsKey(shape)) {
      FREE_ARRAYS.clear();
    }
    Deque<WeakReference<Object>> arrays =
        FREE_ARRAYS.computeIfAbsent(shape, _ -> new ArrayDeque<>());
    if (arrays.size() == MAX_ARRAYS_PER_SHAPE) {
      arrays.removeLast();
    }
    arrays.push(new WeakReference<>(array));
  }

  private static <T> @Nullable T pollArray(Class<T> arrayType, int length) {
    return length >= MIN_POOLED_LENGTH ? popArray(arrayType, length) : null;
  }

  private static synchronized <T> @Nullable T popArray(Class<T> arrayType, int length) {
    Deque<WeakReference<Object>> arrays = FREE_ARRAYS.get(new Shape(arrayType, length));
    Object array = null;
    while (array == null && arrays != null && !arrays.isEmpty()) {
      array = arrays.pop().get();
    }
    return arrayType.cast(array);
  }
}

package io.kelvin.scan;

import io.kelvin.core.Operator;

/**
 * Applies an operator that has no vector form.
 *
 * <p>Packed variables and the coordinates of a grid have few distinct values, so the results of a
 * costly operator are kept in a direct-mapped cache (journal/expression-evaluation.md).
 */
final class ScalarKernel {
  private static final int MIN_CACHED_COST = 50;
  private static final int ENTRY_COUNT_LOG2 = 12;
  private static final int INITIAL_MISS_LIMIT = 32;

  /** The bits of two operands, the operator's ordinal plus 1, and the bits of the result. */
  private static final int ENTRY_LENGTH = 4;

  private static final long HASH_FACTOR = 0x9e3779b97f4a7c15L;
  private static final ThreadLocal<long[]> CACHES =
      ThreadLocal.withInitial(() -> new long[ENTRY_LENGTH << ENTRY_COUNT_LOG2]);

  private ScalarKernel() {}

  static void applyOperator(
      Operator operator, double[] first, double[] second, double[] output, int count) {
    int index = 0;
    if (operator.getCost() >= MIN_CACHED_COST) {
      index =
          applyCached(
              operator, first, operator.getOperandCount() == 1 ? first : second, output, count);
    }
    for (; index < count; index++) {
      output[index] = operator.apply(first[index], second[index], 0);
    }
  }

  /** Returns the number of results written, which is below {@code count} if few were cached. */
  @SuppressWarnings("EnumOrdinal")
  private static int applyCached(
      Operator operator, double[] first, double[] second, double[] output, int count) {
    long[] cache = CACHES.get();
    long tag = operator.ordinal() + 1L;
    int index = 0;
    for (int missCount = 0;
        index < count && missCount <= INITIAL_MISS_LIMIT + index * 3 / 4;
        index++) {
      long firstBits = Double.doubleToRawLongBits(first[index]);
      long secondBits = Double.doubleToRawLongBits(second[index]);
      long hash = (firstBits + Long.rotateLeft(secondBits, 37) + tag) * HASH_FACTOR;
      int entry = (int) (hash >>> (Long.SIZE - ENTRY_COUNT_LOG2)) * ENTRY_LENGTH;
      if (cache[entry] != firstBits || cache[entry + 1] != secondBits || cache[entry + 2] != tag) {
        missCount++;
        cache[entry] = firstBits;
        cache[entry + 1] = secondBits;
        cache[entry + 2] = tag;
        cache[entry + 3] =
            Double.doubleToRawLongBits(operator.apply(first[index], second[index], 0));
      }
      output[index] = Double.longBitsToDouble(cache[entry + 3]);
    }
    return index;
  }
}

package io.kelvin.scan;

import io.kelvin.format.ValueConverter;
import org.jspecify.annotations.Nullable;

/** Applies a {@link KeyCondition} to a page, if its column's values ascend with their keys. */
final class KeyFilter {
  private static final long KEY_COUNT = 1L << Integer.SIZE;

  private final KeyCondition condition;
  private @Nullable ValueConverter converter;
  private double bound;
  private boolean isApplicable;

  /** The selected keys are {@link #keyCount} from this one, and wrap around after the greatest. */
  private int firstKey;

  private long keyCount;

  KeyFilter(KeyCondition condition) {
    this.condition = condition;
  }

  /** Prepares for a chunk, and returns whether {@link #applyCondition} can filter it. */
  boolean beginChunk(PageColumn[] columns, boolean[] float32Columns) {
    ValueConverter newConverter = columns[condition.column()].getKeyConverter();
    if (newConverter == null) {
      return false;
    }
    double newBound = condition.getBound(float32Columns);
    if (!newConverter.equals(converter) || newBound != bound) {
      converter = newConverter;
      bound = newBound;
      isApplicable =
          condition.isBitField()
              ? newConverter.hasIdentityKeys()
              : newConverter.canSearchKeys(bound);
      if (isApplicable) {
        findKeyRange(newConverter);
      }
    }
    return isApplicable;
  }

  void applyCondition(PageColumn[] columns, long[] selection, int count) {
    PageColumn column = columns[condition.column()];
    if (keyCount < KEY_COUNT) {
      SelectionKernels.deselectByRange(
          column.getKeys(), condition.fieldMask(), firstKey, (int) keyCount, selection, count);
    }
    Page.intersect(selection, column.getPresent(), selection);
  }

  private void findKeyRange(ValueConverter keyConverter) {
    long equalStart = findFirstKey(keyConverter, bound);
    long equalEnd = findFirstKey(keyConverter, Math.nextUp(bound));
    boolean selectsBelow = condition.holdsFor(-1);
    boolean selectsEqual = condition.holdsFor(0);
    boolean selectsAbove = condition.holdsFor(1);
    long start = selectsEqual ? equalStart : equalEnd;
    long end = selectsEqual ? equalEnd : equalStart;
    if (selectsBelow && selectsAbove) {
      end += KEY_COUNT;
    } else if (selectsBelow) {
      start = Integer.MIN_VALUE;
    } else if (selectsAbove) {
      end = Integer.MAX_VALUE + 1L;
    }
    firstKey = (int) start;
    keyCount = end - start;
  }

  /** Returns the least masked key whose operand is at least {@code value}, or 2^31. */
  private long findFirstKey(ValueConverter keyConverter, double value) {
    return condition.isBitField()
        ? (long) Math.clamp(Math.scalb(Math.ceil(value), condition.fieldShift()), 0, 0x1p31)
        : keyConverter.findFirstKey(value);
  }
}

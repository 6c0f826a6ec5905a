package io.kelvin.aggregate;

import static io.kelvin.aggregate.Accumulator.GROUP_SIZE;

import java.util.Arrays;

/**
 * Numbers the cells of a sparse block in the order of their first use. A cell's number is its slot.
 *
 * <p>It is a two-level table, which unlike a hash table has no collisions to mispredict, and grows
 * by copying. A page has the slots of 16 consecutive cells, each plus 1, or 0 for an unused cell.
 * Page 0 stays empty, and stands for every page that does not exist.
 */
final class SlotMap {
  static final int MIN_CAPACITY = GROUP_SIZE;
  static final int MAX_CAPACITY = 1 << 15;

  private static final int NO_SLOT = -1;
  private static final int PAGE_CELLS_LOG2 = 4;
  private static final int OFFSET_MASK = (1 << PAGE_CELLS_LOG2) - 1;

  private final int maxCapacity;
  private final char[] pageNumbers;
  private char[] pages = new char[(MIN_CAPACITY / 2) << PAGE_CELLS_LOG2];
  private int[] cells = new int[MIN_CAPACITY];
  private int pageCount = 1;
  private int slotCount;

  /** {@code maxCapacity} is a power of two from {@link #MIN_CAPACITY} to {@link #MAX_CAPACITY}. */
  SlotMap(int cellCount, int maxCapacity) {
    this.maxCapacity = maxCapacity;
    pageNumbers = new char[Math.ceilDiv(cellCount, 1 << PAGE_CELLS_LOG2)];
  }

  int getSlotCount() {
    return slotCount;
  }

  int getCapacity() {
    return cells.length;
  }

  long getAllocatedBytes() {
    return ((long) pageNumbers.length + pages.length) * Character.BYTES
        + (long) cells.length * Integer.BYTES;
  }

  /** Returns the cell of each slot. */
  int[] getCells() {
    return cells;
  }

  /**
   * Writes the slot of each of {@code keys} to padded {@code slots}; false if the slots run out.
   */
  boolean tryMapCells(int[] keys, int length, int[] slots) {
    for (int start = 0; start < length; start += GROUP_SIZE) {
      gatherSlots(keys, start, Math.min(length, start + GROUP_SIZE), slots);
      long unmapped =
          ~Groups.findOccupied(slots, start, NO_SLOT) & Groups.getRangeMask(start, length);
      while (unmapped != 0 && (unmapped = scatterCells(keys, start, unmapped, slots)) != 0) {
        if (slotCount == maxCapacity) {
          return false;
        }
        growCapacity();
      }
    }
    return true;
  }

  /** Returns the slot of {@code cell}, or -1 if it has none. */
  int findSlot(int cell) {
    return pages[pageNumbers[cell >> PAGE_CELLS_LOG2] << PAGE_CELLS_LOG2 | (cell & OFFSET_MASK)]
        - 1;
  }

  /** Has no branch that depends on a load, so that its cache misses overlap. */
  private void gatherSlots(int[] keys, int start, int end, int[] slots) {
    char[] pageNumbers = this.pageNumbers;
    char[] pages = this.pages;
    for (int index = start; index < end; index++) {
      int page = pageNumbers[keys[index] >> PAGE_CELLS_LOG2];
      slots[index] = pages[page << PAGE_CELLS_LOG2 | (keys[index] & OFFSET_MASK)] - 1;
    }
  }

  private void growCapacity() {
    if (slotCount == cells.length) {
      cells = Arrays.copyOf(cells, 2 * slotCount);
    } else {
      int pageCapacity = Math.min(2 * pageCount, pageNumbers.length + 1);
      pages = Arrays.copyOf(pages, pageCapacity << PAGE_CELLS_LOG2);
    }
  }

  /**
   * Maps {@code keys[start + i]} for each bit i of {@code mask}; returns the bits that did not fit.
   */
  private long scatterCells(int[] keys, int start, long mask, int[] slots) {
    char[] pageNumbers = this.pageNumbers;
    char[] pages = this.pages;
    int[] cells = this.cells;
    int pageCount = this.pageCount;
    int slotCount = this.slotCount;
    for (; mask != 0; mask &= mask - 1) {
      int index = start + Long.numberOfTrailingZeros(mask);
      int cell = keys[index];
      int page = pageNumbers[cell >> PAGE_CELLS_LOG2];
      // Masks replace branches, which would be unpredictable.
      int newPageMask = (page - 1) >> (Integer.SIZE - 1);
      page |= pageCount & newPageMask;
      int position = page << PAGE_CELLS_LOG2 | (cell & OFFSET_MASK);
      if (slotCount == cells.length || position >= pages.length) {
        break;
      }
      pageCount -= newPageMask;
      pageNumbers[cell >> PAGE_CELLS_LOG2] = (char) page;
      int newSlotMask = (pages[position] - 1) >> (Integer.SIZE - 1);
      cells[slotCount] = cell;
      slotCount -= newSlotMask;
      int entry = pages[position] | (slotCount & newSlotMask);
      pages[position] = (char) entry;
      slots[index] = entry - 1;
    }
    this.pageCount = pageCount;
    this.slotCount = slotCount;
    return mask;
  }
}

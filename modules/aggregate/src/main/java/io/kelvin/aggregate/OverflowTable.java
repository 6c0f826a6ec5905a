package io.kelvin.aggregate;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.nio.ByteBuffer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Sparse exact sums, by element index, of whatever does not fit in an accumulator's elements.
 *
 * <p>A limb is a signed 64-bit multiple of {@code 2^(32 * limb)}, and an entry is 8 consecutive
 * limbs of one element's sum, so that an addition usually takes one lookup. The hash table is
 * chained by element, so one chain has all limbs of a sum. Slot i holds entry i and the head of
 * chain i; entries count from 1, so that a new table is all zeros. A piece is a sequence of the
 * limbs that are not zero (int32 element, int32 limb, int64 value).
 *
 * <p>Once many elements have entries, whole batches go to {@link DenseLimbs} instead. An element's
 * sum is that of its entries and its dense limbs.
 */
final class OverflowTable implements VariableState {
  static final int LIMB_BITS = 32;
  static final long LIMB_MASK = (1L << LIMB_BITS) - 1;
  private static final long MAX_LIMB_VALUE = 1L << 61;

  /** A shifted mantissa of at most this many bits is added to one limb. */
  private static final int MAX_UNSPLIT_BITS = 56;

  private static final int LIMBS_PER_ENTRY = 8;
  private static final int ELEMENT_OFFSET = 0;
  private static final int FIRST_LIMB_OFFSET = 4;
  private static final int NEXT_OFFSET = 8;
  private static final int HEAD_OFFSET = 12;
  private static final int VALUES_OFFSET = 16;
  private static final int SLOT_BYTES = VALUES_OFFSET + LIMBS_PER_ENTRY * Long.BYTES;
  private static final int NO_ENTRY = 0;
  private static final int EXPORTED_LIMB_BYTES = 16;
  private static final int ENTRIES_PER_PIECE = 7_500;
  private static final int DENSE_ELEMENTS_PER_PIECE =
      ENTRIES_PER_PIECE * LIMBS_PER_ENTRY / DenseLimbs.MAX_LIMB_COUNT;

  /** Dense limbs are used from one entry per this many elements. */
  private static final int MAX_ELEMENTS_PER_ENTRY = 8;

  private static final int INITIAL_CAPACITY = 4;
  private static final int MAX_CAPACITY = 1 << 24;

  private final PartialContext context;
  private final DenseLimbs denseLimbs;
  private SpillableBuffer storage = SpillableBuffer.EMPTY;
  private ByteBuffer slots = storage.getBytes();
  private int capacity;
  private int entryCount;

  OverflowTable(PartialContext context) {
    this.context = context;
    denseLimbs = new DenseLimbs(context);
  }

  /**
   * Adds the finite {@code terms[i]} to {@code elements[i]}, and returns true, if overflows have
   * been so common that this is faster than a compact element's arithmetic.
   */
  boolean tryAddTerms(int[] elements, double[] terms, int length, int elementCount) {
    if ((long) entryCount * MAX_ELEMENTS_PER_ENTRY < elementCount) {
      return false;
    }
    if (denseLimbs.isFull()) {
      denseLimbs.forEachLimb(0, elementCount, this::addToLimb);
      denseLimbs.clear();
    }
    return denseLimbs.tryAddTerms(elements, terms, length, elementCount);
  }

  void addDouble(int element, double value) {
    addScaled(element, ExactNumber.getMantissa(value), ExactNumber.getUlpExponent(value));
  }

  /** Adds {@code mantissa * 2^exponent}. */
  void addScaled(int element, long mantissa, int exponent) {
    int limb = Math.floorDiv(exponent, LIMB_BITS);
    int shift = Math.floorMod(exponent, LIMB_BITS);
    long excess = mantissa >> (MAX_UNSPLIT_BITS - shift);
    if (excess == 0 || excess == -1) {
      addToLimb(element, limb, mantissa << shift);
      return;
    }
    long upper = mantissa >> (LIMB_BITS - shift);
    long low = (mantissa << shift) & LIMB_MASK;
    if ((limb & (LIMBS_PER_ENTRY - 1)) < LIMBS_PER_ENTRY - 2) {
      int entry = findOrInsertEntry(element, limb);
      addToEntry(entry, element, limb, low);
      addToEntry(entry, element, limb + 1, upper & LIMB_MASK);
      addToEntry(entry, element, limb + 2, upper >> LIMB_BITS);
    } else {
      addToLimb(element, limb, low);
      addToLimb(element, limb + 1, upper & LIMB_MASK);
      addToLimb(element, limb + 2, upper >> LIMB_BITS);
    }
  }

  /** Adds {@code value}, whose magnitude is at most {@link #MAX_LIMB_VALUE}. */
  private void addToLimb(int element, int limb, long value) {
    if (value != 0) {
      addToEntry(findOrInsertEntry(element, limb), element, limb, value);
    }
  }

  private void addToEntry(int entry, int element, int limb, long value) {
    int offset = getValueOffset(entry, limb);
    long sum = slots.getLong(offset) + value;
    boolean hasCarry = Math.abs(sum) > MAX_LIMB_VALUE;
    storage.putLong(offset, hasCarry ? sum & LIMB_MASK : sum);
    if (hasCarry) {
      addToLimb(element, limb + 1, sum >> LIMB_BITS);
    }
  }

  private int findOrInsertEntry(int element, int limb) {
    int firstLimb = limb & -LIMBS_PER_ENTRY;
    int entry = findFirstEntry(element);
    while (entry != NO_ENTRY && getField(entry, FIRST_LIMB_OFFSET) != firstLimb) {
      entry = findEntry(element, getNextEntry(entry));
    }
    return entry == NO_ENTRY ? insertEntry(element, firstLimb) : entry;
  }

  boolean containsElement(int element) {
    return findFirstEntry(element) != NO_ENTRY || denseLimbs.containsElement(element);
  }

  ExactNumber getSum(int element) {
    // Every finish in arbitrary precision starts here.
    context.recordStep();
    LimbSum sum = new LimbSum();
    denseLimbs.forEachLimb(element, element + 1, sum);
    int entry = findFirstEntry(element);
    for (; entry != NO_ENTRY; entry = findEntry(element, getNextEntry(entry))) {
      forEachLimb(entry, sum);
    }
    return sum.total;
  }

  private static final class LimbSum implements DenseLimbs.LimbConsumer {
    ExactNumber total = ExactNumber.ZERO;

    @Override
    public void accept(int element, int limb, long value) {
      total = total.add(ExactNumber.valueOf(value, limb * LIMB_BITS));
    }
  }

  /** Visits the limbs of {@code entry} that are not 0. */
  private void forEachLimb(int entry, DenseLimbs.LimbConsumer action) {
    int firstLimb = getField(entry, FIRST_LIMB_OFFSET);
    for (int limb = firstLimb; limb < firstLimb + LIMBS_PER_ENTRY; limb++) {
      long value = slots.getLong(getValueOffset(entry, limb));
      if (value != 0) {
        action.accept(getField(entry, ELEMENT_OFFSET), limb, value);
      }
    }
  }

  /** Returns the sum of an element to which only counts were added. */
  long getCount(int element) {
    ExactNumber sum = getSum(element);
    return sum.mantissa().shiftLeft(sum.exponent()).longValueExact();
  }

  /** Calls {@code action} once for each element that has a sum. */
  void forEachElement(IntConsumer action) {
    for (int entry = 1; entry <= entryCount; entry++) {
      int element = getField(entry, ELEMENT_OFFSET);
      if (findFirstEntry(element) == entry && !denseLimbs.containsElement(element)) {
        action.accept(element);
      }
    }
    IntStream.range(0, denseLimbs.getElementCount())
        .filter(denseLimbs::containsElement)
        .forEach(action);
  }

  private int getField(int slot, int offset) {
    return slots.getInt(slot * SLOT_BYTES + offset);
  }

  private void setField(int slot, int offset, int value) {
    storage.putInt(slot * SLOT_BYTES + offset, value);
  }

  private static int getValueOffset(int entry, int limb) {
    return entry * SLOT_BYTES + VALUES_OFFSET + (limb & (LIMBS_PER_ENTRY - 1)) * Long.BYTES;
  }

  private int findFirstEntry(int element) {
    return entryCount == 0
        ? NO_ENTRY
        : findEntry(element, getLink(getChain(element), HEAD_OFFSET, entryCount));
  }

  private int getNextEntry(int entry) {
    return getLink(entry, NEXT_OFFSET, entry - 1);
  }

  /** The entries of a chain descend, so a damaged link can neither loop nor leave the table. */
  private int getLink(int slot, int offset, int maxEntry) {
    int entry = getField(slot, offset);
    if (entry < 0 || entry > maxEntry) {
      throw new KelvinException(
          ErrorCode.CORRUPT_DATA,
          "a spill file of exact sums and counts has the invalid link " + entry);
    }
    return entry;
  }

  /** Returns the first entry of {@code element} in the chain from {@code entry} on. */
  private int findEntry(int element, int entry) {
    while (entry != NO_ENTRY && getField(entry, ELEMENT_OFFSET) != element) {
      entry = getNextEntry(entry);
    }
    return entry;
  }

  private int getChain(int element) {
    return (element * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(capacity - 1);
  }

  private int insertEntry(int element, int firstLimb) {
    if (entryCount + 1 >= capacity) {
      growCapacity();
    }
    entryCount++;
    setField(entryCount, ELEMENT_OFFSET, element);
    setField(entryCount, FIRST_LIMB_OFFSET, firstLimb);
    linkEntry(entryCount);
    return entryCount;
  }

  private void linkEntry(int entry) {
    int chain = getChain(getField(entry, ELEMENT_OFFSET));
    setField(entry, NEXT_OFFSET, getField(chain, HEAD_OFFSET));
    setField(chain, HEAD_OFFSET, entry);
  }

  private void growCapacity() {
    if (capacity == MAX_CAPACITY) {
      throw new KelvinException(
          ErrorCode.REFUSED,
          "the exact sums of one block need more than "
              + MAX_CAPACITY * LIMBS_PER_ENTRY
              + " 32-bit limbs; reduce the range of magnitudes of the summed values");
    }
    int newCapacity = Math.max(INITIAL_CAPACITY, 2 * capacity);
    SpillableBuffer grown = SpillableBuffer.allocate(newCapacity * SLOT_BYTES, context);
    for (int entry = 1; entry <= entryCount; entry++) {
      int start = entry * SLOT_BYTES;
      for (int offset = start; offset < start + SLOT_BYTES; offset += Long.BYTES) {
        grown.putLong(offset, slots.getLong(offset));
      }
      grown.putInt(start + HEAD_OFFSET, NO_ENTRY);
    }
    try {
      storage.verifyChecksum();
    } catch (KelvinException failure) {
      grown.close();
      throw failure;
    }
    storage.close();
    storage = grown;
    slots = grown.getBytes();
    capacity = newCapacity;
    for (int entry = 1; entry <= entryCount; entry++) {
      linkEntry(entry);
    }
  }

  @Override
  public int getPieceCount() {
    return Math.ceilDiv(entryCount, ENTRIES_PER_PIECE)
        + Math.ceilDiv(denseLimbs.getElementCount(), DENSE_ELEMENTS_PER_PIECE);
  }

  @Override
  public ByteBuffer exportPiece(int pieceIndex, int headerBytes) {
    // A merge exports every piece in order, so it reads the table between these two checks.
    if (pieceIndex == 0) {
      verifyChecksum();
    }
    int[] limbCount = {0};
    forEachLimbOfPiece(pieceIndex, (_, _, _) -> limbCount[0]++);
    ByteBuffer piece = Buffers.allocate(headerBytes + (long) limbCount[0] * EXPORTED_LIMB_BYTES);
    piece.position(headerBytes);
    forEachLimbOfPiece(
        pieceIndex, (element, limb, value) -> piece.putInt(element).putInt(limb).putLong(value));
    if (pieceIndex == getPieceCount() - 1) {
      verifyChecksum();
    }
    return piece.flip();
  }

  @Override
  public void verifyChecksum() {
    storage.verifyChecksum();
  }

  private void forEachLimbOfPiece(int pieceIndex, DenseLimbs.LimbConsumer action) {
    int densePiece = pieceIndex - Math.ceilDiv(entryCount, ENTRIES_PER_PIECE);
    if (densePiece >= 0) {
      int start = densePiece * DENSE_ELEMENTS_PER_PIECE;
      int end = Math.min(denseLimbs.getElementCount(), start + DENSE_ELEMENTS_PER_PIECE);
      denseLimbs.forEachLimb(start, end, action);
      return;
    }
    int lastEntry = Math.min(entryCount, (pieceIndex + 1) * ENTRIES_PER_PIECE);
    for (int entry = 1 + pieceIndex * ENTRIES_PER_PIECE; entry <= lastEntry; entry++) {
      forEachLimb(entry, action);
    }
  }

  /** Returns the cell of each limb of {@code piece}, which begins at index 0. */
  static int[] readCells(ByteBuffer piece, int elementsPerCell) {
    int[] cells = new int[piece.limit() / EXPORTED_LIMB_BYTES];
    for (int index = 0; index < cells.length; index++) {
      cells[index] = piece.getInt(index * EXPORTED_LIMB_BYTES) / elementsPerCell;
    }
    return cells;
  }

  /** Moves limb i of {@code piece} to the corresponding element of {@code cells[i]}. */
  static void replaceCells(ByteBuffer piece, int elementsPerCell, int[] cells) {
    for (int index = 0; index < piece.limit() / EXPORTED_LIMB_BYTES; index++) {
      int offset = index * EXPORTED_LIMB_BYTES;
      piece.putInt(offset, cells[index] * elementsPerCell + piece.getInt(offset) % elementsPerCell);
    }
  }

  @Override
  public void importPiece(ByteBuffer piece) {
    while (piece.hasRemaining()) {
      addToLimb(piece.getInt(), piece.getInt(), piece.getLong());
    }
  }

  @Override
  public void close() {
    denseLimbs.clear();
    storage.close();
    storage = SpillableBuffer.EMPTY;
    slots = storage.getBytes();
  }
}

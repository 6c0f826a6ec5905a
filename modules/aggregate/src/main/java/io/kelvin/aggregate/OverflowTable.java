package io.kelvin.aggregate;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * Sparse exact sums, by element index, of whatever does not fit in an accumulator's elements.
 *
 * <p>An entry is one limb of one element's sum: a signed 64-bit multiple of {@code 2^(32 * limb)}.
 * The hash table is chained by element, so one chain has all limbs of a sum. A piece is a sequence
 * of entries (int32 element, int16 limb, int64 value).
 */
final class OverflowTable implements VariableState {
  private static final int LIMB_BITS = 32;
  private static final long LIMB_MASK = (1L << LIMB_BITS) - 1;
  private static final long MAX_LIMB_VALUE = 1L << 61;
  private static final int ENTRY_BYTES = Integer.BYTES + Short.BYTES + Long.BYTES;
  private static final int BYTES_PER_SLOT = ENTRY_BYTES + 2 * Integer.BYTES;
  private static final int ENTRIES_PER_PIECE = 1 << 16;
  private static final int MAX_CAPACITY = 1 << 30;
  private static final int NO_ENTRY = -1;

  /** A table of this capacity is part of a partial's constant overhead, and needs no budget. */
  private static final int INITIAL_CAPACITY = 16;

  private final PartialContext context;
  private int[] chainHeads = {};
  private int[] nextEntries = {};
  private int[] elements = {};
  private short[] limbs = {};
  private long[] values = {};
  private int entryCount;
  private long reservedBytes;

  OverflowTable(PartialContext context) {
    this.context = context;
  }

  void addDouble(int element, double value) {
    addScaled(element, ExactNumber.getMantissa(value), ExactNumber.getUlpExponent(value));
  }

  /** Adds {@code mantissa * 2^exponent}. */
  void addScaled(int element, long mantissa, int exponent) {
    int limb = Math.floorDiv(exponent, LIMB_BITS);
    int shift = Math.floorMod(exponent, LIMB_BITS);
    if (Math.abs(mantissa >> 1) < 1L << (LIMB_BITS * 2 - 8 - shift)) {
      addToLimb(element, limb, mantissa << shift);
      return;
    }
    long upper = mantissa >> (LIMB_BITS - shift);
    addToLimb(element, limb, (mantissa << shift) & LIMB_MASK);
    addToLimb(element, limb + 1, upper & LIMB_MASK);
    addToLimb(element, limb + 2, upper >> LIMB_BITS);
  }

  /** Adds {@code value}, whose magnitude is at most {@link #MAX_LIMB_VALUE}. */
  private void addToLimb(int element, int limb, long value) {
    if (value == 0) {
      return;
    }
    int entry = findEntry(element);
    while (entry != NO_ENTRY && (elements[entry] != element || limbs[entry] != limb)) {
      entry = nextEntries[entry];
    }
    if (entry == NO_ENTRY) {
      entry = insertEntry(element, limb);
    }
    long sum = values[entry] + value;
    if (Math.abs(sum) <= MAX_LIMB_VALUE) {
      values[entry] = sum;
    } else {
      values[entry] = sum & LIMB_MASK;
      addToLimb(element, limb + 1, sum >> LIMB_BITS);
    }
  }

  boolean containsElement(int element) {
    return findEntry(element) != NO_ENTRY;
  }

  ExactNumber getSum(int element) {
    ExactNumber sum = ExactNumber.ZERO;
    for (int entry = findEntry(element); entry != NO_ENTRY; entry = nextEntries[entry]) {
      if (elements[entry] == element) {
        sum = sum.add(ExactNumber.valueOf(values[entry], limbs[entry] * LIMB_BITS));
      }
    }
    return sum;
  }

  /** Returns the sum of an element to which only counts were added. */
  long getCount(int element) {
    ExactNumber sum = getSum(element);
    return sum.mantissa().shiftLeft(sum.exponent()).longValueExact();
  }

  /** Calls {@code action} once for each element that has a sum. */
  void forEachElement(IntConsumer action) {
    for (int entry = 0; entry < entryCount; entry++) {
      if (findEntry(elements[entry]) == entry) {
        action.accept(elements[entry]);
      }
    }
  }

  /** Returns the first entry of {@code element} in its chain. */
  private int findEntry(int element) {
    int entry = entryCount == 0 ? NO_ENTRY : chainHeads[getChain(element)];
    while (entry != NO_ENTRY && elements[entry] != element) {
      entry = nextEntries[entry];
    }
    return entry;
  }

  private int getChain(int element) {
    return (element * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(chainHeads.length - 1);
  }

  private int insertEntry(int element, int limb) {
    if (entryCount == values.length) {
      growCapacity();
    }
    elements[entryCount] = element;
    limbs[entryCount] = (short) limb;
    linkEntry(entryCount);
    return entryCount++;
  }

  private void linkEntry(int entry) {
    int chain = getChain(elements[entry]);
    nextEntries[entry] = chainHeads[chain];
    chainHeads[chain] = entry;
  }

  private void growCapacity() {
    int capacity = Math.max(INITIAL_CAPACITY, Math.min(entryCount, MAX_CAPACITY / 2) * 2);
    long bytes = capacity == INITIAL_CAPACITY ? 0 : (long) capacity * BYTES_PER_SLOT;
    if (capacity == entryCount || (bytes > 0 && !context.tryReserve(bytes))) {
      throw new KelvinException(
          ErrorCode.REFUSED,
          "exact sums and counts of one block need "
              + bytes
              + " more bytes than the compute node's memory budget has free; raise the budget,"
              + " or reduce the grid size or the range of the summed values");
    }
    elements = Arrays.copyOf(elements, capacity);
    limbs = Arrays.copyOf(limbs, capacity);
    values = Arrays.copyOf(values, capacity);
    nextEntries = new int[capacity];
    chainHeads = new int[capacity];
    Arrays.fill(chainHeads, NO_ENTRY);
    for (int entry = 0; entry < entryCount; entry++) {
      linkEntry(entry);
    }
    releaseReservation();
    reservedBytes = bytes;
  }

  private void releaseReservation() {
    if (reservedBytes > 0) {
      context.release(reservedBytes);
      reservedBytes = 0;
    }
  }

  @Override
  public int getPieceCount() {
    return Math.ceilDiv(entryCount, ENTRIES_PER_PIECE);
  }

  @Override
  public ByteBuffer exportPiece(int pieceIndex, int headerBytes) {
    int start = pieceIndex * ENTRIES_PER_PIECE;
    int end = Math.min(entryCount, start + ENTRIES_PER_PIECE);
    ByteBuffer piece = Buffers.allocate(headerBytes + (long) (end - start) * ENTRY_BYTES);
    piece.position(headerBytes);
    for (int entry = start; entry < end; entry++) {
      piece.putInt(elements[entry]).putShort(limbs[entry]).putLong(values[entry]);
    }
    return piece.flip();
  }

  @Override
  public void importPiece(ByteBuffer piece) {
    while (piece.hasRemaining()) {
      addToLimb(piece.getInt(), piece.getShort(), piece.getLong());
    }
  }

  @Override
  public void close() {
    releaseReservation();
  }
}

package io.kelvin.aggregate;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Zeroed little-endian bytes: on the heap if the budget allows, and else in a mapped file.
 *
 * <p>A file has a checksum on the heap: a weighted sum of its 32-bit words, to which each write
 * adds its difference. Any other change leaves an error in that sum, which later writes do not
 * remove.
 */
final class SpillableBuffer {
  static final SpillableBuffer EMPTY = new SpillableBuffer(Buffers.allocate(0), () -> {});

  /** A buffer of up to this size is part of a partial's constant overhead, and needs no budget. */
  private static final int MAX_UNRESERVED_BYTES = 512;

  private final ByteBuffer bytes;
  private final Runnable release;
  private final boolean isMapped;
  private long checksum;

  private SpillableBuffer(ByteBuffer bytes, Runnable release) {
    this.bytes = bytes;
    this.release = release;
    isMapped = bytes.isDirect();
  }

  static SpillableBuffer allocate(int byteCount, PartialContext context) {
    if (byteCount <= MAX_UNRESERVED_BYTES) {
      return new SpillableBuffer(Buffers.allocate(byteCount), () -> {});
    }
    if (context.tryReserve(byteCount)) {
      return new SpillableBuffer(Buffers.allocate(byteCount), () -> context.release(byteCount));
    }
    try {
      SpillSlab.Slot slot = SpillSlab.allocateSlot(context.getSpillDirectory(), byteCount);
      return new SpillableBuffer(slot.bytes(), slot::release);
    } catch (IOException failure) {
      throw createSpillError("exact sums and counts", context, failure);
    }
  }

  static KelvinException createSpillError(String state, PartialContext context, IOException cause) {
    return new KelvinException(
        ErrorCode.DISK_FULL,
        "the %s exceed the memory budget, and cannot be written to %s: %s"
            .formatted(state, context.getSpillDirectory(), cause),
        cause);
  }

  /** Returns the bytes, which only {@link #putInt} and {@link #putLong} may change. */
  ByteBuffer getBytes() {
    return bytes;
  }

  void putInt(int offset, int value) {
    if (isMapped) {
      checksum += ((long) value - bytes.getInt(offset)) * getWeight(offset);
    }
    bytes.putInt(offset, value);
  }

  void putLong(int offset, long value) {
    if (isMapped) {
      putInt(offset, (int) value);
      putInt(offset + Integer.BYTES, (int) (value >>> Integer.SIZE));
    } else {
      bytes.putLong(offset, value);
    }
  }

  /** Throws CORRUPT_DATA if the file differs from what was written. */
  void verifyChecksum() {
    if (!isMapped) {
      return;
    }
    long actual = 0;
    for (int offset = 0; offset < bytes.capacity(); offset += Integer.BYTES) {
      actual += bytes.getInt(offset) * getWeight(offset);
    }
    if (actual != checksum) {
      throw new KelvinException(
          ErrorCode.CORRUPT_DATA, "a spill file of exact sums and counts has a wrong checksum");
    }
  }

  /** An odd weight detects every change of one word, and unrelated ones that of several words. */
  private static long getWeight(int offset) {
    long product = (offset + 1L) * 0x9E3779B97F4A7C15L;
    return ((product ^ (product >>> 32)) * 0x9E3779B97F4A7C15L) | 1;
  }

  /** Releases the memory or the file; call it once. */
  void close() {
    release.run();
  }
}

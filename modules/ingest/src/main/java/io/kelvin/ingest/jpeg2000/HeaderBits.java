package io.kelvin.ingest.jpeg2000;

import java.nio.ByteBuffer;

/** Reads the bits of a packet's header, in which a byte after 0xFF has only 7. */
final class HeaderBits {
  private final ByteBuffer bytes;
  private int current;
  private int remainingCount;

  HeaderBits(ByteBuffer bytes) {
    this.bytes = bytes;
  }

  int readBits(int count) {
    int value = 0;
    for (int index = 0; index < count; index++) {
      if (remainingCount == 0) {
        remainingCount = current == 0xFF ? 7 : 8;
        current = bytes.get() & 0xFF;
      }
      value = (value << 1) | ((current >> --remainingCount) & 1);
    }
    return value;
  }

  /** Table B.4: a field of all ones continues in the next. */
  int readPassCount() {
    int count = 1;
    for (int width : new int[] {1, 1, 2, 5}) {
      int value = readBits(width);
      count += value;
      if (value != (1 << width) - 1) {
        return count;
      }
    }
    return count + readBits(7);
  }

  /** A header does not end with 0xFF. */
  void skipPadding() {
    if (current == 0xFF) {
      bytes.get();
    }
  }
}

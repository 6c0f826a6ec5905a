package io.kelvin.ingest.source;

/**
 * The bytes of one HDF5 chunk or TIFF block on their way through decoding steps. Two arrays take
 * turns as input and output, and are reused from block to block.
 */
public final class BlockBuffer {
  /** The largest number of bytes in a block, compressed or not. */
  public static final int MAX_BYTES = Integer.MAX_VALUE - 1024;

  /** A decoding step from the start of {@code input} to the start of {@code output}. */
  public interface Step {
    /** Returns the number of bytes written, at most {@code capacity}. */
    int apply(byte[] input, int length, byte[] output, int capacity);
  }

  private byte[] current = new byte[0];
  private byte[] spare = new byte[0];
  private int length;

  public void load(InputFile file, long offset, long byteCount) {
    file.checkRange(offset, byteCount);
    apply(
        (_, _, output, capacity) -> {
          file.read(offset, output, capacity);
          return capacity;
        },
        byteCount);
  }

  /** Replaces the content with the output of {@code step}, of at most {@code capacity} bytes. */
  public void apply(Step step, long capacity) {
    if (capacity > MAX_BYTES) {
      throw Failures.createTooLarge(
          "a block has " + capacity + " bytes; the limit is " + MAX_BYTES);
    }
    byte[] output = spare.length < capacity ? new byte[(int) capacity] : spare;
    length = step.apply(current, length, output, (int) capacity);
    spare = current;
    current = output;
  }

  public void truncate(int newLength) {
    length = newLength;
  }

  public byte[] getBytes() {
    return current;
  }

  public int getLength() {
    return length;
  }
}

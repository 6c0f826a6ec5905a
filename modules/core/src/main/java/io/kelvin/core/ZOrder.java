package io.kelvin.core;

/** Positions along the Z-order curve. */
public final class ZOrder {
  private ZOrder() {}

  /** Moves bit {@code i} of {@code even} to bit {@code 2 i}, and of {@code odd} to the next one. */
  public static long interleaveBits(int even, int odd) {
    return spreadBits(even) | spreadBits(odd) << 1;
  }

  /** {@link Long#expand} does the same, but is slow until it is fully compiled. */
  private static long spreadBits(int value) {
    long bits = Integer.toUnsignedLong(value);
    bits = (bits | bits << 16) & 0x0000_ffff_0000_ffffL;
    bits = (bits | bits << 8) & 0x00ff_00ff_00ff_00ffL;
    bits = (bits | bits << 4) & 0x0f0f_0f0f_0f0f_0f0fL;
    bits = (bits | bits << 2) & 0x3333_3333_3333_3333L;
    return (bits | bits << 1) & 0x5555_5555_5555_5555L;
  }
}

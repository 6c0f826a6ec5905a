package io.kelvin.format;

import org.jspecify.annotations.Nullable;

/** Reads residuals that are packed, split or Rice-coded, a page at a time. */
final class ResidualReader {
  private final BitUnpacker unpacker = new BitUnpacker(SplitPacker.MAX_DEPTH);
  private @Nullable RiceDecoder riceDecoder;
  private boolean hasRiceCodes;

  /** Reads all bytes of {@code count} residuals. Rice codes state their own signedness. */
  void open(ByteReader input, int count, boolean isSigned) {
    hasRiceCodes = input.peekUnsignedByte() >= RiceEncoder.HEADER_FLAG;
    if (hasRiceCodes) {
      getRiceDecoder().open(input, count);
    } else {
      unpacker.open(input, count, isSigned);
    }
  }

  /** Adds {@code addend} to each residual, if called before the first page. */
  void setAddend(int addend) {
    if (hasRiceCodes) {
      getRiceDecoder().setAddend(addend);
    } else {
      unpacker.setAddend(addend);
    }
  }

  /** Returns an array that starts with the next {@code count} residuals, at most a page. */
  int[] readResiduals(int count) {
    return hasRiceCodes ? getRiceDecoder().readResiduals(count) : unpacker.readResiduals(count);
  }

  boolean hasRiceCodes() {
    return hasRiceCodes;
  }

  private RiceDecoder getRiceDecoder() {
    if (riceDecoder == null) {
      riceDecoder = new RiceDecoder(unpacker);
    }
    return riceDecoder;
  }
}

package io.kelvin.ingest.source;

import java.util.BitSet;
import java.util.function.Consumer;

/**
 * Values of type float64 that {@code filler} computes from unpacked ones.
 *
 * @param bufferBytes the heap that {@code filler} needs besides its argument
 */
public record ComputedStorage(long bufferBytes, Consumer<double[]> filler) implements ArrayStorage {
  @Override
  public boolean isDecoded() {
    return true;
  }

  @Override
  public long getBufferBytes() {
    return bufferBytes;
  }

  @Override
  public BitSet read(NumericArray target, long[] shape) {
    filler.accept((double[]) target.values());
    return new BitSet();
  }
}

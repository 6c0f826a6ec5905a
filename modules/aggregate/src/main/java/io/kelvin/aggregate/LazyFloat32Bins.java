package io.kelvin.aggregate;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Creates {@link Float32Bins} at their first use. That takes a bisection per bin, and event loops
 * create layouts only for their sizes. Thread-safe, and equal for equal histograms.
 */
final class LazyFloat32Bins {
  private final double low;
  private final double high;
  private final int binCount;
  private final double toleranceBins;
  private @Nullable Float32Bins bins;
  private volatile boolean isCreated;

  LazyFloat32Bins(double low, double high, int binCount, double toleranceBins) {
    this.low = low;
    this.high = high;
    this.binCount = binCount;
    this.toleranceBins = toleranceBins;
  }

  /** Returns null if the histogram has no float32 formula. */
  @Nullable Float32Bins findBins() {
    if (!isCreated) {
      // Concurrent callers compute equal values.
      bins = Float32Bins.tryCreate(low, high, binCount, toleranceBins);
      isCreated = true;
    }
    return bins;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof LazyFloat32Bins lazy
        && Double.compare(low, lazy.low) == 0
        && Double.compare(high, lazy.high) == 0
        && binCount == lazy.binCount
        && toleranceBins == lazy.toleranceBins;
  }

  @Override
  public int hashCode() {
    return Objects.hash(low, high, binCount, toleranceBins);
  }
}

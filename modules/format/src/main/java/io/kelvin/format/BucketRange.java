package io.kelvin.format;

/**
 * The buckets of a refined chunk of lat or lon. Bucket b has the quanta for which {@code (quantum
 * >> shift) - origin == b}.
 */
public record BucketRange(int quantaPerDegree, int shift, int origin, int count) {
  static BucketRange enclose(CoordinateQuantizer quantizer, int shift, double min, double max) {
    int origin = quantizer.findQuantum(min) >> shift;
    int count = (quantizer.findQuantum(max) >> shift) - origin + 1;
    return new BucketRange(quantizer.quantaPerDegree, shift, origin, count);
  }

  public double getWidthDegrees() {
    return (double) (1 << shift) / quantaPerDegree;
  }

  /** Returns the coordinate at which a bucket starts and the one before it ends. */
  public double getStartDegrees(int bucket) {
    return (origin + bucket) * getWidthDegrees();
  }
}

package io.kelvin.format;

import io.kelvin.core.BucketDirectory;
import io.kelvin.format.CoordinateEncoder.Input;
import org.jspecify.annotations.Nullable;

/** Decides whether a chunk of lat or lon becomes a {@link Refinement}, and chooses its buckets. */
final class CoordinateRefiner {
  /**
   * Residuals are not predicted from neighbours, so they can be longer than the plain column. These
   * limit that growth, per byte that a query saves: for a chunk whose coarse column serves aligned
   * grids anyway, and for one that has a coarse column only if it is refined.
   */
  static final double MAX_GROWTH_RATIO = 1.0 / 3;

  static final double MAX_BOUNDARY_GROWTH_RATIO = 3;

  /**
   * In a chunk of points, a saving of this many bytes per value, as float64 gives, justifies any
   * growth. A projected raster would grow by over 40%; see journal/coarse-coordinates.md.
   */
  private static final int LARGE_SAVING_BYTES = 2;

  /** A bucket's length, width and padding. */
  private static final int BUCKET_OVERHEAD_BYTES = 2;

  private static final int MIN_BUCKET_BYTES = 16;

  /** Cell edges cut many buckets of this width or more, so those may be smaller. */
  private static final double WIDE_BUCKET_DEGREES = 0.008;

  private static final int MIN_WIDE_BUCKET_BYTES = 5;

  /** The stored lengths of a chunk's other encodings, and the growth per byte that it may have. */
  record Limit(int plainLength, int coarseLength, double maxGrowthRatio) {
    boolean allowsLength(Input input, int refinedLength) {
      int saving = plainLength - coarseLength;
      int valueCount = input.buffer().validity.getPresentCount();
      return refinedLength - plainLength <= saving * maxGrowthRatio
          || (input.hasPoints() && saving >= valueCount * LARGE_SAVING_BYTES);
    }
  }

  private final int capacity;
  private final ByteWriter output = new ByteWriter();
  private @Nullable RefinementEncoder encoder;

  CoordinateRefiner(int capacity) {
    this.capacity = capacity;
  }

  /** Returns null if the chunk cannot be refined, or if its estimated length exceeds the limit. */
  EncodedChunk.@Nullable Column encodeRefined(
      Input input,
      CoordinateQuantizer quantizer,
      int[] quanta,
      Limit limit,
      boolean touchesBoundary) {
    CenterKeys centers = CenterKeys.create(input.converter(), quantizer.quantaPerDegree);
    BucketRange buckets = chooseBuckets(quantizer, input.statistics(), limit.plainLength());
    int residualBits =
        centers.estimateResidualWidth(buckets) * input.buffer().validity.getPresentCount();
    int estimatedLength = residualBits / Byte.SIZE + buckets.count() * BUCKET_OVERHEAD_BYTES;
    if (buckets.count() > BucketDirectory.MAX_BUCKET_COUNT
        || !centers.canRepresent(buckets)
        || !limit.allowsLength(input, estimatedLength)) {
      return null;
    }
    if (encoder == null) {
      encoder = new RefinementEncoder(capacity);
    }
    output.clear();
    return encoder.writeBuckets(
            input.buffer(), quanta, input.shape().readingCount(), centers, buckets, output)
        ? EncodedChunk.Column.copyOf(
            output, input.statistics(), new Refinement(buckets.shift(), touchesBoundary))
        : null;
  }

  private static BucketRange chooseBuckets(
      CoordinateQuantizer quantizer, ValueStatistics statistics, int plainLength) {
    for (int shift = 0; ; shift++) {
      BucketRange buckets =
          BucketRange.enclose(quantizer, shift, statistics.min(), statistics.max());
      int minBytes =
          buckets.getWidthDegrees() < WIDE_BUCKET_DEGREES
              ? MIN_BUCKET_BYTES
              : MIN_WIDE_BUCKET_BYTES;
      if (plainLength >= buckets.count() * minBytes || shift == Refinement.MAX_BUCKET_SHIFT) {
        return buckets;
      }
    }
  }
}

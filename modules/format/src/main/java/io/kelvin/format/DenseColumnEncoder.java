package io.kelvin.format;

import java.nio.ByteBuffer;

/** Encodes a decoded column chunk with the encodings of format version 4. */
final class DenseColumnEncoder {
  /** The number of chunks after which the encodings with and without a surface are compared. */
  private static final int COMPARISON_INTERVAL = 8;

  /** A surface whose length grows by this factor has met a jump, as at the antimeridian. */
  private static final double MAX_SURFACE_GROWTH = 1.25;

  /** What the earlier chunks of one column have shown. */
  static final class History {
    private final DensePlaneEncoder.SearchHistory[] searches = {
      new DensePlaneEncoder.SearchHistory(),
      new DensePlaneEncoder.SearchHistory(),
      new DensePlaneEncoder.SearchHistory(),
      new DensePlaneEncoder.SearchHistory()
    };
    private int chunksUntilComparison;

    /** Of the last chunk for which a surface was shorter; 0 if it was longer. */
    private double surfaceBytesPerValue;
  }

  /**
   * A decoded column chunk with at least one value.
   *
   * @param floatSpread the range of the keys as float32 values, or NaN if they are not float32
   * @param isSmooth whether a {@link Surface} is tried
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Input(
      int[] keys,
      int[] highKeys,
      ValidityBitmap validity,
      PackedType type,
      ChunkShape shape,
      double floatSpread,
      boolean isSmooth) {}

  private final DensePlaneEncoder planeEncoder;
  private final SurfaceFitter fitter;
  private final int[] lowCorrections;
  private final int[] highCorrections;
  private final ByteWriter output = new ByteWriter();

  DenseColumnEncoder(RiceEncoder riceEncoder, int capacity) {
    planeEncoder = new DensePlaneEncoder(riceEncoder, capacity);
    fitter = new SurfaceFitter(capacity);
    lowCorrections = new int[capacity];
    highCorrections = new int[capacity];
  }

  /** Returns the contents of the column chunk, without a trailer. */
  ByteBuffer encodeColumn(Input input, History history) {
    int count = input.shape().readingCount();
    if (!input.isSmooth() || input.validity().getPresentCount() < count) {
      return encodeKeys(input, history);
    }
    boolean compares = history.chunksUntilComparison-- <= 0;
    if (!compares && history.surfaceBytesPerValue == 0) {
      return encodeKeys(input, history);
    }
    ByteBuffer corrected = encodeCorrections(input, history);
    double bytesPerValue = (double) corrected.remaining() / count;
    if (!compares && bytesPerValue <= MAX_SURFACE_GROWTH * history.surfaceBytesPerValue) {
      return corrected;
    }
    ByteBuffer direct = encodeKeys(input, history);
    // A surface takes longer to decode, so it must save a sixteenth.
    boolean isShorter = corrected.remaining() < direct.remaining() - direct.remaining() / 16;
    if (compares) {
      history.chunksUntilComparison = COMPARISON_INTERVAL;
      history.surfaceBytesPerValue = isShorter ? bytesPerValue : 0;
    }
    return isShorter ? corrected : direct;
  }

  private ByteBuffer encodeKeys(Input input, History history) {
    output.clear();
    input.validity().writeTo(output, input.shape().getPageLength());
    return writePlanes(input, input.keys(), input.highKeys(), input.floatSpread(), history, 0);
  }

  private ByteBuffer encodeCorrections(Input input, History history) {
    output.clear();
    input.validity().writeTo(output, input.shape().getPageLength());
    fitter.fitSurface(input, lowCorrections, highCorrections).writeTo(output);
    return writePlanes(input, lowCorrections, highCorrections, Double.NaN, history, 2);
  }

  private ByteBuffer writePlanes(
      Input input, int[] lows, int[] highs, double floatSpread, History history, int firstSearch) {
    for (int plane = 0; plane < input.type().getPlaneCount(); plane++) {
      planeEncoder.writePlane(
          plane == 0 ? lows : highs,
          input.validity(),
          input.shape(),
          floatSpread,
          history.searches[firstSearch + plane],
          output);
    }
    return output.copyBytes();
  }
}

package io.kelvin.format;

import static io.kelvin.format.TileIndex.LAT_COLUMN;
import static io.kelvin.format.TileIndex.LON_COLUMN;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Derives the coarse column of lat or lon, and decides for each chunk whether to store it and
 * whether the exact column becomes its {@link Refinement}. See journal/read-volume.md.
 */
final class CoordinateEncoder {
  /** A coarse column that saves less than this many bytes, or a third, is not stored. */
  private static final int MIN_COARSE_SAVING_BYTES = 512;

  /** While chunks are refined, the length of their plain encoding is measured at this interval. */
  private static final int MEASUREMENT_INTERVAL = 4;

  record Columns(EncodedChunk.Column exact, EncodedChunk.Column coarse) {}

  /** One chunk of lat or lon. */
  record Input(
      int column,
      ValueConverter converter,
      ColumnChunk buffer,
      ChunkShape shape,
      boolean hasPoints,
      ValueStatistics statistics) {}

  private final TileFormat format;
  private final CoordinateQuantizer quantizer;
  private final PlaneEncoder planeEncoder;
  private final ByteWriter output = new ByteWriter();

  /** By LAT_COLUMN and LON_COLUMN, the quanta of the current chunk. */
  private final int[][] quanta;

  private final History[] histories = {new History(), new History()};
  private final CoordinateRefiner refiner;
  private @Nullable ZOrderEncoder zOrderEncoder;

  /** What the earlier chunks of lat or lon have shown. */
  private static final class History {
    final PlaneEncoder.SearchHistory coarseSearch = new PlaneEncoder.SearchHistory();
    double plainBytesPerValue;

    /** The number of chunks that were refined with that measurement. */
    int refinedCount;
  }

  CoordinateEncoder(
      TileFormat format, CoordinateQuantizer quantizer, PlaneEncoder planeEncoder, int capacity) {
    this.format = format;
    this.quantizer = quantizer;
    this.planeEncoder = planeEncoder;
    quanta = new int[2][capacity];
    refiner = new CoordinateRefiner(capacity);
  }

  /**
   * Returns both columns of a coordinate.
   *
   * @param plainEncoder encodes the coordinate as it would a variable
   */
  Columns encodeColumns(Input input, Supplier<EncodedChunk.Column> plainEncoder) {
    if (format == TileFormat.VERSION_1) {
      return encodeVersionOneColumns(input, plainEncoder.get());
    }
    History history = histories[input.column()];
    int valueCount = input.buffer().validity.getPresentCount();
    if (history.refinedCount % MEASUREMENT_INTERVAL != 0) {
      return chooseColumns(input, (int) (history.plainBytesPerValue * valueCount), plainEncoder);
    }
    EncodedChunk.Column plain = plainEncoder.get();
    history.plainBytesPerValue = (double) plain.getStoredLength() / valueCount;
    return chooseColumns(input, plain.getStoredLength(), () -> plain);
  }

  /**
   * Returns the coarse columns of the chunk that was encoded last: as Z-order codes in that of lat
   * if that is possible and shorter, and otherwise unchanged.
   */
  List<EncodedChunk.Column> combineCoarseColumns(
      List<EncodedChunk.Column> exactColumns,
      List<EncodedChunk.Column> coarseColumns,
      ValidityBitmap validity,
      ChunkShape shape) {
    int[] minQuanta = new int[2];
    int separateLength = 0;
    for (int column = LAT_COLUMN; column <= LON_COLUMN; column++) {
      ValueStatistics exact = exactColumns.get(column).statistics();
      minQuanta[column] = quantizer.findQuantum(exact.min());
      if (coarseColumns.get(column).statistics().missingCount() == shape.readingCount()
          || quantizer.findQuantum(exact.max()) - minQuanta[column] > ZOrderEncoder.QUANTUM_MASK) {
        return coarseColumns;
      }
      separateLength += coarseColumns.get(column).contents().remaining();
    }
    if (zOrderEncoder == null) {
      zOrderEncoder = new ZOrderEncoder(quanta[0].length);
    }
    output.clear();
    validity.writeTo(output, shape.getPageLength());
    zOrderEncoder.writeCodes(
        quanta[LAT_COLUMN],
        quanta[LON_COLUMN],
        minQuanta[LAT_COLUMN],
        minQuanta[LON_COLUMN],
        validity,
        shape.readingCount(),
        output);
    return output.getLength() >= separateLength
        ? coarseColumns
        : List.of(
            EncodedChunk.Column.copyOf(output, coarseColumns.get(LAT_COLUMN).statistics(), null),
            new EncodedChunk.Column(
                ByteBuffer.allocate(0), coarseColumns.get(LON_COLUMN).statistics(), null));
  }

  private Columns chooseColumns(
      Input input, int plainLength, Supplier<EncodedChunk.Column> plainEncoder) {
    int count = input.shape().readingCount();
    int maxLength = getMaxCoarseLength(input, plainLength);
    EncodedChunk.Column storedCoarse = encodeAbsentCoarse(count);
    if (maxLength > 0) {
      boolean touchesBoundary =
          !quantizer.quantize(input.buffer().values, count, quanta[input.column()]);
      EncodedChunk.Column coarse = encodeCoarse(input);
      if (coarse.getStoredLength() <= maxLength) {
        CoordinateRefiner.Limit limit =
            new CoordinateRefiner.Limit(
                plainLength,
                coarse.getStoredLength(),
                touchesBoundary
                    ? CoordinateRefiner.MAX_BOUNDARY_GROWTH_RATIO
                    : CoordinateRefiner.MAX_GROWTH_RATIO);
        EncodedChunk.Column refined =
            refiner.encodeRefined(input, quantizer, quanta[input.column()], limit, touchesBoundary);
        if (refined != null) {
          histories[input.column()].refinedCount++;
          return new Columns(refined, coarse);
        }
        storedCoarse = touchesBoundary ? storedCoarse : coarse;
      }
    }
    histories[input.column()].refinedCount = 0;
    return new Columns(plainEncoder.get(), storedCoarse);
  }

  /** Version 1 refines nothing, and measures the statistics of the quanta's centres. */
  private Columns encodeVersionOneColumns(Input input, EncodedChunk.Column plain) {
    int count = input.shape().readingCount();
    int maxLength = getMaxCoarseLength(input, plain.contents().remaining());
    double[] coordinates = input.buffer().values;
    int[] keys = quanta[input.column()];
    if (maxLength > 0 && quantizer.quantize(coordinates, count, keys)) {
      ByteBuffer contents = encodeCoarse(input).contents();
      if (contents.remaining() <= maxLength) {
        double[] centers = new double[count + Simd.PADDING];
        for (int i = 0; i < count; i++) {
          // The product is 0 or NaN, which keeps the loop free of branches.
          centers[i] = coordinates[i] * 0 + quantizer.converter.convertInteger(keys[i]);
        }
        return new Columns(
            plain,
            new EncodedChunk.Column(contents, ValueStatistics.measureValues(centers, count), null));
      }
    }
    return new Columns(plain, encodeAbsentCoarse(count));
  }

  /** Returns the length up to which a coarse column is stored; it is positive if one can be. */
  static int getMaxCoarseLength(Input input, int plainLength) {
    // The quantum of the greatest valid value lies beyond the valid range.
    return input.statistics().max() < TileIndex.getGreatestValue(input.column())
        ? Math.min(plainLength * 2 / 3, plainLength - MIN_COARSE_SAVING_BYTES)
        : 0;
  }

  private EncodedChunk.Column encodeAbsentCoarse(int count) {
    output.clear();
    return EncodedChunk.Column.copyOf(output.writeShort(0), ValueStatistics.ofMissing(count), null);
  }

  private EncodedChunk.Column encodeCoarse(Input input) {
    ValidityBitmap validity = input.buffer().validity;
    output.clear();
    validity.writeTo(output, input.shape().getPageLength());
    planeEncoder.writePlane(
        quanta[input.column()],
        validity,
        input.shape(),
        Double.NaN,
        histories[input.column()].coarseSearch,
        output);
    return EncodedChunk.Column.copyOf(output, quantizer.deriveStatistics(input.statistics()), null);
  }
}

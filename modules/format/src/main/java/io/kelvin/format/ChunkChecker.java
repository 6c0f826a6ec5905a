package io.kelvin.format;

import static io.kelvin.format.TileIndex.COARSE_LAT_COLUMN;
import static io.kelvin.format.TileIndex.LAT_COLUMN;
import static io.kelvin.format.TileIndex.LON_COLUMN;
import static io.kelvin.format.TileIndex.TIME_COLUMN;

import io.kelvin.core.KelvinException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntFunction;

/** Decodes column chunks and compares them with the index. Throws CORRUPT_DATA on a mismatch. */
final class ChunkChecker {
  /** Receives the first {@code count} values of a column chunk that has passed the checks. */
  interface ValueSink {
    void addColumn(int chunk, int column, double[] values, int count);
  }

  private final TileIndex index;
  private final ColumnDecoder decoder = new ColumnDecoder();
  private final double[] page = new double[ColumnDecoder.OUTPUT_LENGTH];
  private final long[] present = new long[ColumnDecoder.MAX_PAGE_LENGTH / Long.SIZE];
  private final double[] values;
  private final int[] storedQuanta;
  private final int[] exactQuanta;

  ChunkChecker(TileIndex index) {
    this.index = index;
    int capacity =
        Math.min(index.getSourceReadingCount(), TileIndex.MAX_CHUNK_READINGS) + Simd.PADDING;
    values = new double[capacity];
    storedQuanta = new int[capacity];
    exactQuanta = new int[capacity];
  }

  /** Checks time or a variable. */
  void checkColumn(int chunk, int column, ByteBuffer bytes, ValueSink sink) {
    openColumn(chunk, column, _ -> bytes);
    checkValues(chunk, column);
    sink.addColumn(chunk, column, values, index.getReadingCount(chunk));
  }

  /** Checks the five coordinate columns against each other, and passes on the exact ones. */
  void checkCoordinates(int chunk, IntFunction<ByteBuffer> columnBytes, ValueSink sink) {
    ByteBuffer validity = sliceValidity(columnBytes.apply(TIME_COLUMN));
    for (int column = LAT_COLUMN; column <= LON_COLUMN; column++) {
      checkCoordinate(chunk, column, columnBytes, validity);
      sink.addColumn(chunk, column, values, index.getReadingCount(chunk));
    }
    checkColumn(chunk, TIME_COLUMN, columnBytes.apply(TIME_COLUMN), sink);
  }

  /** A node that does not know format version 4 must be able to read every earlier file. */
  private void openColumn(int chunk, int column, IntFunction<ByteBuffer> columnBytes) {
    decoder.open(index, chunk, column, columnBytes);
    if (decoder.needsVersionFour() && index.getVersion() < SegmentTable.DENSE_FORMAT_VERSION) {
      throw Corruption.createError(
          "%s has an encoding that format version %d lacks"
              .formatted(index.describe(chunk, column), index.getVersion()));
    }
  }

  private void checkCoordinate(
      int chunk, int column, IntFunction<ByteBuffer> columnBytes, ByteBuffer validity) {
    int count = index.getReadingCount(chunk);
    int coarseColumn = COARSE_LAT_COLUMN + column;
    boolean hasQuanta = index.hasQuanta(chunk, column);
    if (hasQuanta) {
      // This comes first, because it proves that each quantum is in a bucket.
      checkValidity(chunk, coarseColumn, columnBytes, validity);
      checkQuanta(chunk, column, columnBytes);
    }
    openColumn(chunk, column, columnBytes);
    checkValues(chunk, column);
    Refinement refinement = index.getRefinement(chunk, column);
    if (refinement == null) {
      checkValidity(chunk, column, columnBytes, validity);
    } else {
      decoder.getRefinementDecoder().checkBucketsConsumed();
    }
    if (hasQuanta) {
      boolean touchesBoundary =
          !index.findView(chunk).getQuantizer().quantize(values, count, exactQuanta);
      if (touchesBoundary != (refinement != null && refinement.touchesBoundary())
          || index.getMax(chunk, column) == TileIndex.getGreatestValue(column)
          || !Arrays.equals(storedQuanta, 0, count, exactQuanta, 0, count)) {
        throw createQuantaError(chunk, coarseColumn);
      }
    }
  }

  /** Decodes a coordinate's coarse column into {@link #storedQuanta}, with 0 where missing. */
  private void checkQuanta(int chunk, int column, IntFunction<ByteBuffer> columnBytes) {
    int coarseColumn = COARSE_LAT_COLUMN + column;
    CoordinateQuantizer quantizer = index.findView(chunk).getQuantizer();
    double min = index.getMin(chunk, column);
    double max = index.getMax(chunk, column);
    boolean isValid =
        index.getMin(chunk, coarseColumn) == quantizer.findCenter(min)
            && index.getMax(chunk, coarseColumn) == quantizer.findCenter(max)
            && index.getMissingCount(chunk, coarseColumn) == index.getMissingCount(chunk, column);
    openColumn(chunk, coarseColumn, columnBytes);
    for (int start = 0, length; (length = decoder.readKeys()) > 0; start += length) {
      isValid &= copyQuanta(start, length, quantizer.findQuantum(min), quantizer.findQuantum(max));
    }
    if (!isValid) {
      throw createQuantaError(chunk, coarseColumn);
    }
  }

  /** Returns whether each present quantum of the page is from {@code min} to {@code max}. */
  private boolean copyQuanta(int start, int length, int min, int max) {
    System.arraycopy(decoder.getKeys(), 0, storedQuanta, start, length);
    replaceMissingQuanta(start, length, min);
    int signs = 0;
    for (int i = start; i < start + length; i++) {
      signs |= (storedQuanta[i] - min) | (max - storedQuanta[i]);
    }
    replaceMissingQuanta(start, length, 0);
    return signs >= 0;
  }

  private void replaceMissingQuanta(int start, int length, int quantum) {
    decoder.selectPresent(present);
    for (int word = 0; word < Math.ceilDiv(length, Long.SIZE); word++) {
      for (long bits = ~present[word]; bits != 0; bits &= bits - 1) {
        storedQuanta[start + word * Long.SIZE + Long.numberOfTrailingZeros(bits)] = quantum;
      }
    }
  }

  private KelvinException createQuantaError(int chunk, int coarseColumn) {
    return Corruption.createError(
        index.describe(chunk, coarseColumn) + " does not hold the quanta of its coordinate");
  }

  /** Decodes the open column into {@link #values}. */
  private void checkValues(int chunk, int column) {
    int count = 0;
    for (int length = decoder.read(page); length > 0; length = decoder.read(page)) {
      System.arraycopy(page, 0, values, count, length);
      count += length;
    }
    ValueStatistics actual = ValueStatistics.measureValues(values, count);
    ColumnDescriptor descriptor = index.findView(chunk).getDescriptor(column);
    BitSummary bits = index.getBits(chunk, column);
    if (actual.min() != index.getMin(chunk, column)
        || actual.max() != index.getMax(chunk, column)
        || actual.missingCount() != index.getMissingCount(chunk, column)
        || !(bits.equals(BitSummary.UNKNOWN)
            || bits.equals(BitSummary.measureValues(descriptor.converter(), values, count)))
        || !descriptor.include(actual).equals(descriptor)
        || (column == LON_COLUMN
            && !LongitudeRange.enclose(values, count, actual)
                .equals(index.getLongitudeRange(chunk)))) {
      throw Corruption.createError(
          "the index does not describe the values of " + index.describe(chunk, column));
    }
  }

  private void checkValidity(
      int chunk, int column, IntFunction<ByteBuffer> columnBytes, ByteBuffer expected) {
    if (!sliceValidity(columnBytes.apply(index.findKeyColumn(chunk, column))).equals(expected)) {
      throw Corruption.createError(
          index.describe(chunk, column) + " is not missing in the same readings as time");
    }
  }

  private static ByteBuffer sliceValidity(ByteBuffer bytes) {
    ByteReader input = new ByteReader(bytes);
    return input.readSlice(input.readUnsignedShort() * Integer.BYTES);
  }
}

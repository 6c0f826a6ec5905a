package io.kelvin.format;

import static io.kelvin.format.TileIndex.LAT_COLUMN;
import static io.kelvin.format.TileIndex.LON_COLUMN;
import static io.kelvin.format.TileIndex.TIME_COLUMN;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * Checks a tile whose bytes arrive in order, holding only its index and one column chunk. Every
 * defect is reported as CORRUPT_DATA.
 *
 * <p>It decodes every value, because pruning and exact sums rely on the index's statistics.
 */
public final class TileValidator {
  private ByteWriter pending = new ByteWriter();
  private @Nullable ColumnChecker checker;
  private int expectedLength = TileIndex.PREFIX_LENGTH;
  private long receivedLength;

  /** Checks a whole tile. */
  public static TileIndex validate(ByteBuffer tile) {
    TileValidator validator = new TileValidator();
    validator.update(tile);
    return validator.finish();
  }

  /** Checks the next bytes, without changing the buffer's position or keeping the buffer. */
  public void update(ByteBuffer bytes) {
    for (int position = bytes.position(); position < bytes.limit(); ) {
      if (expectedLength == 0) {
        throw Corruption.createError(
            "it continues past its length of " + receivedLength + " bytes");
      }
      int length = Math.min(expectedLength - pending.getLength(), bytes.limit() - position);
      pending.writeBytes(bytes.slice(position, length));
      position += length;
      receivedLength += length;
      if (pending.getLength() == expectedLength) {
        checkPending();
      }
    }
  }

  /** Checks that the tile is complete, and returns its index. */
  public TileIndex finish() {
    if (checker == null || expectedLength != 0) {
      throw Corruption.createError("it is truncated after " + receivedLength + " bytes");
    }
    return checker.index;
  }

  private void checkPending() {
    if (checker != null) {
      checker.checkNext(pending.getBytes());
    } else if (expectedLength == TileIndex.PREFIX_LENGTH) {
      expectedLength = TileIndex.getIndexLength(pending.getBytes());
      ByteBuffer prefix = pending.getBytes();
      pending = new ByteWriter(expectedLength);
      pending.writeBytes(prefix);
      return;
    } else {
      TileIndex index = TileIndex.wrapBytes(pending.getBytes().order(ByteOrder.LITTLE_ENDIAN));
      TileIndexChecker.checkIndex(index);
      checker = new ColumnChecker(index);
      pending = new ByteWriter();
    }
    pending.clear();
    expectedLength = checker.getNextLength();
  }

  /** Compares the column chunks, in file order, with the index. */
  private static final class ColumnChecker {
    private final TileIndex index;
    private final ColumnDecoder decoder = new ColumnDecoder();
    private final double[] page = new double[ColumnDecoder.OUTPUT_LENGTH];
    private final double[] values;

    /** The checksum of each chunk's lat bitmap, which lon and time must repeat. */
    private final int[] validityChecksums;

    /** By chunk and axis, the hash of the quanta, or null if they cannot stand for the values. */
    private final @Nullable Integer[] quantumHashes;

    private final int[] quanta;
    private int chunk;
    private int column;

    ColumnChecker(TileIndex index) {
      this.index = index;
      int maxReadingCount = Math.min(index.getSourceReadingCount(), TileIndex.MAX_CHUNK_READINGS);
      values = new double[maxReadingCount + Simd.PADDING];
      validityChecksums = new int[index.getChunkCount()];
      quantumHashes = new Integer[2 * index.getChunkCount()];
      quanta = new int[maxReadingCount + Simd.PADDING];
    }

    /** Returns 0 after the last column chunk. */
    int getNextLength() {
      boolean hasNext = chunk < index.getChunkCount() && column < index.getColumnCount();
      return hasNext ? index.getLength(chunk, column) : 0;
    }

    void checkNext(ByteBuffer bytes) {
      index.verify(chunk, column, bytes);
      decoder.open(index, chunk, column, bytes);
      int count = 0;
      for (int length = decoder.read(page); length > 0; length = decoder.read(page)) {
        System.arraycopy(page, 0, values, count, length);
        count += length;
      }
      checkStatistics(count);
      if (column < TileIndex.FIRST_VARIABLE_COLUMN
          && index.getMissingCount(chunk, column) < count) {
        checkCoordinateValidity(bytes);
        if (column != TIME_COLUMN) {
          checkQuanta(count);
        }
      }
      advancePosition();
    }

    private void checkStatistics(int count) {
      ValueStatistics actual = ValueStatistics.measureValues(values, count);
      ColumnDescriptor descriptor = index.getDescriptor(column);
      if (actual.min() != index.getMin(chunk, column)
          || actual.max() != index.getMax(chunk, column)
          || actual.missingCount() != index.getMissingCount(chunk, column)
          || !descriptor.include(actual).equals(descriptor)
          || (column == LON_COLUMN
              && !LongitudeRange.enclose(values, count, actual)
                  .equals(index.getLongitudeRange(chunk)))) {
        throw Corruption.createError(
            "the index does not describe the values of " + index.describe(chunk, column));
      }
    }

    private void checkCoordinateValidity(ByteBuffer bytes) {
      int wordCount = new ByteReader(bytes).readUnsignedShort();
      int checksum = TileIndex.computeChecksum(bytes.slice(Short.BYTES, wordCount * Integer.BYTES));
      if (column == LAT_COLUMN) {
        validityChecksums[chunk] = checksum;
      } else if (checksum != validityChecksums[chunk]) {
        throw Corruption.createError(
            index.describe(chunk, column) + " is not missing in the same readings as lat");
      }
    }

    private void checkQuanta(int count) {
      int axis = column % TileIndex.COARSE_LAT_COLUMN;
      if (index.findCoarsestColumn(chunk, axis) == axis) {
        return;
      }
      Integer hash =
          CoordinateQuantizer.quantize(values, count, TileIndex.getGreatestValue(axis), quanta)
              ? CoordinateQuantizer.hashKeys(quanta, count)
              : null;
      if (column == axis) {
        quantumHashes[2 * chunk + axis] = hash;
      } else if (hash == null || !hash.equals(quantumHashes[2 * chunk + axis])) {
        throw Corruption.createError(
            index.describe(chunk, column) + " does not hold the quanta of its coordinate");
      }
    }

    private void advancePosition() {
      if (column == LAT_COLUMN || column == TileIndex.COARSE_LAT_COLUMN) {
        column++;
      } else if (++chunk == index.getChunkCount()) {
        chunk = 0;
        column++;
      } else if (column == LON_COLUMN || column == TileIndex.COARSE_LON_COLUMN) {
        column--;
      }
    }
  }
}

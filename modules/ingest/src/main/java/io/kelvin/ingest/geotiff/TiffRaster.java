package io.kelvin.ingest.geotiff;

import io.kelvin.format.PackedType;
import io.kelvin.format.Strides;
import io.kelvin.ingest.source.BlockBuffer;
import io.kelvin.ingest.source.BytePlanes;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.NumericArray;
import io.kelvin.ingest.source.TilePlan;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The pixels of one TIFF image. A <em>block</em> is a strip or a TIFF tile; a <em>plane</em> holds
 * one band, or all bands interleaved by pixel.
 */
final class TiffRaster {
  private static final int IMAGE_WIDTH = 256;
  private static final int IMAGE_LENGTH = 257;
  private static final int BITS_PER_SAMPLE = 258;
  private static final int COMPRESSION = 259;
  private static final int PHOTOMETRIC = 262;
  private static final int FILL_ORDER = 266;
  private static final int STRIP_OFFSETS = 273;
  private static final int ORIENTATION = 274;
  private static final int SAMPLES_PER_PIXEL = 277;
  private static final int ROWS_PER_STRIP = 278;
  private static final int STRIP_BYTE_COUNTS = 279;
  private static final int PLANAR_CONFIGURATION = 284;
  private static final int PREDICTOR = 317;
  private static final int TILE_WIDTH = 322;
  private static final int TILE_LENGTH = 323;
  private static final int TILE_OFFSETS = 324;
  private static final int TILE_BYTE_COUNTS = 325;
  private static final int SAMPLE_FORMAT = 339;

  private static final int YCBCR_PHOTOMETRIC = 6;
  private static final int HORIZONTAL_PREDICTOR = 2;
  private static final int FLOAT_PREDICTOR = 3;

  /** Allows for padding, rational values and the trailer of a cloud-optimized block. */
  private static final int MAX_TRAILER_BYTES = 64;

  final int rowCount;
  final int columnCount;
  final int bandCount;
  final PackedType type;

  private final TiffDirectory directory;
  private final int bandsPerPlane;
  private final int sampleBits;
  private final int predictor;
  private final int blockRowCount;
  private final int blockColumnCount;
  private final int blocksPerPlane;
  private final BlockBuffer.Step decompressor;
  private final NumericArray blockOffsets;
  private final NumericArray blockByteCounts;

  TiffRaster(TiffDirectory directory) {
    this.directory = directory;
    rowCount = directory.getInt(IMAGE_LENGTH, 0);
    columnCount = directory.getInt(IMAGE_WIDTH, 0);
    bandCount = directory.getInt(SAMPLES_PER_PIXEL, 1);
    boolean isTiled = directory.contains(TILE_WIDTH);
    blockRowCount =
        isTiled
            ? directory.getInt(TILE_LENGTH, 0)
            : Math.min(rowCount, directory.getInt(ROWS_PER_STRIP, rowCount));
    blockColumnCount = isTiled ? directory.getInt(TILE_WIDTH, 0) : columnCount;
    if (rowCount <= 0
        || columnCount <= 0
        || bandCount <= 0
        || bandCount > 0xFFFF
        || blockRowCount <= 0
        || blockColumnCount <= 0) {
      throw Failures.createCorrupt(
          "an image has %d x %d pixels in blocks of %d x %d, and %d bands"
              .formatted(rowCount, columnCount, blockRowCount, blockColumnCount, bandCount));
    }
    TilePlan.checkReadingCount(rowCount, columnCount);
    bandsPerPlane = directory.getInt(PLANAR_CONFIGURATION, 1) == 1 ? bandCount : 1;
    sampleBits = directory.getInt(BITS_PER_SAMPLE, 1);
    type = getSampleType(directory.getInt(SAMPLE_FORMAT, 1), sampleBits);
    int compression = directory.getInt(COMPRESSION, TiffCompression.NONE);
    decompressor = TiffCompression.getDecompressor(compression);
    predictor = TiffCompression.usesPredictor(compression) ? directory.getInt(PREDICTOR, 1) : 1;
    checkTag(
        predictor == 1 || (predictor <= FLOAT_PREDICTOR && !isBitPacked()), "Predictor", predictor);
    checkTag(directory.getInt(FILL_ORDER, 1) == 1, "FillOrder", directory.getInt(FILL_ORDER, 1));
    checkTag(
        directory.getInt(ORIENTATION, 1) == 1, "Orientation", directory.getInt(ORIENTATION, 1));
    checkTag(
        directory.getInt(PHOTOMETRIC, 1) != YCBCR_PHOTOMETRIC,
        "PhotometricInterpretation",
        YCBCR_PHOTOMETRIC);
    blocksPerPlane =
        Math.ceilDiv(rowCount, blockRowCount) * Math.ceilDiv(columnCount, blockColumnCount);
    blockOffsets = directory.getNumbers(isTiled ? TILE_OFFSETS : STRIP_OFFSETS);
    blockByteCounts = directory.getNumbers(isTiled ? TILE_BYTE_COUNTS : STRIP_BYTE_COUNTS);
    checkBlocks();
  }

  int getPlaneIndex(int band) {
    return band / bandsPerPlane;
  }

  /** Returns where {@code band} lies in the array of its plane. */
  Strides getStrides(int band) {
    return new Strides(band % bandsPerPlane, 0, columnCount * bandsPerPlane, bandsPerPlane);
  }

  long getPlaneLength() {
    return (long) rowCount * columnCount * bandsPerPlane;
  }

  /**
   * Throws if blocks seem omitted only because the file is unfinished. GDAL first writes a
   * directory without blocks, then appends them, and enters them in the directory last.
   */
  static void checkFinished(List<TiffDirectory> directories) {
    boolean omitsBlocks = false;
    long endOffset = 0;
    for (TiffDirectory image : directories) {
      boolean isTiled = image.contains(TILE_WIDTH);
      double[] offsets = image.getDoubles(isTiled ? TILE_OFFSETS : STRIP_OFFSETS);
      double[] byteCounts = image.getDoubles(isTiled ? TILE_BYTE_COUNTS : STRIP_BYTE_COUNTS);
      long omittedCount = Arrays.stream(byteCounts).filter(count -> count == 0).count();
      if (!image.isOverview() && omittedCount > 0) {
        omitsBlocks = true;
        if (omittedCount == byteCounts.length) {
          throw Failures.createUnfinished(
              "its " + (image.isMask() ? "mask" : "image") + " has no block of pixels");
        }
      }
      endOffset = Math.max(endOffset, image.getEndOffset());
      for (int block = 0; block < Math.min(offsets.length, byteCounts.length); block++) {
        endOffset = Math.max(endOffset, (long) (offsets[block] + byteCounts[block]));
      }
    }
    long trailingBytes = directories.getFirst().file.getSize() - endOffset;
    if (omitsBlocks && trailingBytes > MAX_TRAILER_BYTES) {
      throw Failures.createUnfinished(
          "it omits blocks of pixels, and no TIFF directory refers to its last "
              + trailingBytes
              + " bytes");
    }
  }

  /** Returns whether the file omits a block. */
  boolean isSparse() {
    return IntStream.range(0, blocksPerPlane * (bandCount / bandsPerPlane))
        .anyMatch(block -> blockByteCounts.getNumber(block).longValue() == 0);
  }

  double getBufferBytes() {
    return 3.0 * blockRowCount * blockColumnCount * bandsPerPlane * type.getByteCount();
  }

  /**
   * Reads a plane, and adds the elements of the blocks that a sparse file omits to {@code omitted}.
   */
  NumericArray readPlane(int plane, BitSet omitted) {
    NumericArray target = NumericArray.allocate(type, getPlaneLength());
    BlockBuffer buffer = new BlockBuffer();
    int blocksPerRow = Math.ceilDiv(columnCount, blockColumnCount);
    int rowBytes =
        Math.multiplyExact(
            Math.multiplyExact(blockColumnCount, bandsPerPlane), type.getByteCount());
    ByteOrder order =
        predictor == FLOAT_PREDICTOR || isBitPacked() ? ByteOrder.BIG_ENDIAN : directory.order;
    for (int block = 0; block < blocksPerPlane; block++) {
      int firstRow = block / blocksPerRow * blockRowCount;
      int firstColumn = block % blocksPerRow * blockColumnCount;
      int usedRowCount = Math.min(blockRowCount, rowCount - firstRow);
      int runLength = Math.min(blockColumnCount, columnCount - firstColumn) * bandsPerPlane;
      boolean isPresent =
          decodeBlock(plane * blocksPerPlane + block, usedRowCount, rowBytes, buffer);
      for (int row = 0; row < usedRowCount; row++) {
        int index = ((firstRow + row) * columnCount + firstColumn) * bandsPerPlane;
        if (isPresent) {
          target.put(index, buffer.getBytes(), row * rowBytes, order, runLength);
        } else {
          omitted.set(index, index + runLength);
        }
      }
    }
    return target;
  }

  private boolean decodeBlock(int block, int usedRowCount, int rowBytes, BlockBuffer buffer) {
    long byteCount = blockByteCounts.getNumber(block).longValue();
    if (byteCount == 0) {
      return false;
    }
    int rowLength = rowBytes / type.getByteCount();
    long storedRowBytes = Math.ceilDiv((long) rowLength * sampleBits, 8);
    long capacity = storedRowBytes * blockRowCount;
    buffer.load(
        directory.file,
        blockOffsets.getNumber(block).longValue(),
        Math.min(byteCount, 2 * capacity + 1024));
    buffer.apply(decompressor, capacity);
    if (buffer.getLength() < storedRowBytes * usedRowCount) {
      throw Failures.createCorrupt(
          "block %d decodes to %d bytes instead of %d"
              .formatted(block, buffer.getLength(), storedRowBytes * usedRowCount));
    }
    if (predictor != 1 || isBitPacked()) {
      buffer.apply(
          (input, _, output, outputBytes) -> {
            for (int row = 0; row < usedRowCount; row++) {
              if (isBitPacked()) {
                unpackBits(input, (int) (row * storedRowBytes), output, row * rowBytes, rowLength);
              } else if (predictor == HORIZONTAL_PREDICTOR) {
                addDifferences(input, output, row * rowBytes, rowBytes, type.getByteCount());
              } else {
                addDifferences(input, input, row * rowBytes, rowBytes, 1);
                BytePlanes.interleave(
                    input, output, row * rowBytes, rowLength, type.getByteCount());
              }
            }
            return outputBytes;
          },
          (long) usedRowCount * rowBytes);
    }
    return true;
  }

  /** Adds to each integer of {@code width} bytes that of the same band in the previous pixel. */
  private void addDifferences(byte[] input, byte[] output, int start, int rowBytes, int width) {
    int pixelBytes = bandsPerPlane * width;
    System.arraycopy(input, start, output, start, rowBytes);
    ByteBuffer row = ByteBuffer.wrap(output).order(directory.order);
    for (int offset = start + pixelBytes; offset < start + rowBytes; offset += width) {
      switch (width) {
        case 1 -> row.put(offset, (byte) (row.get(offset) + row.get(offset - pixelBytes)));
        case 2 ->
            row.putShort(
                offset, (short) (row.getShort(offset) + row.getShort(offset - pixelBytes)));
        case 4 -> row.putInt(offset, row.getInt(offset) + row.getInt(offset - pixelBytes));
        default -> row.putLong(offset, row.getLong(offset) + row.getLong(offset - pixelBytes));
      }
    }
  }

  /** Expands samples of 1 to 15 bits to big-endian elements. */
  private void unpackBits(byte[] input, int inputStart, byte[] output, int outputStart, int count) {
    int inputPosition = inputStart;
    int position = outputStart;
    int window = 0;
    int windowBits = 0;
    for (int index = 0; index < count; index++) {
      for (; windowBits < sampleBits; windowBits += 8) {
        window = (window << 8) | (input[inputPosition++] & 0xFF);
      }
      windowBits -= sampleBits;
      int value = (window >>> windowBits) & ((1 << sampleBits) - 1);
      if (sampleBits > 8) {
        output[position++] = (byte) (value >> 8);
      }
      output[position++] = (byte) value;
    }
  }

  private boolean isBitPacked() {
    return sampleBits % 8 != 0;
  }

  private void checkBlocks() {
    long blockCount = (long) blocksPerPlane * (bandCount / bandsPerPlane);
    if (blockOffsets.getLength() < blockCount || blockByteCounts.getLength() < blockCount) {
      throw Failures.createCorrupt(
          "an image lists %d of its %d blocks".formatted(blockOffsets.getLength(), blockCount));
    }
    for (int block = 0; block < blockCount; block++) {
      directory.file.checkRange(
          blockOffsets.getNumber(block).longValue(), blockByteCounts.getNumber(block).longValue());
    }
  }

  private static PackedType getSampleType(int format, int bits) {
    boolean isWholeInteger = bits == 8 || bits == 16 || bits == 32 || bits == 64;
    if (format == 3 && (bits == 32 || bits == 64)) {
      return bits == 32 ? PackedType.FLOAT32 : PackedType.FLOAT64;
    }
    if ((format == 1 && bits > 0 && bits < 16)
        || ((format == 1 || format == 2) && isWholeInteger)) {
      return NumericArray.getIntegerType(Math.ceilDiv(bits, 8), format == 2);
    }
    throw Failures.createInvalid(
        "TIFF SampleFormat " + format + " with " + bits + " bits is not supported");
  }

  private static void checkTag(boolean isSupported, String name, int value) {
    if (!isSupported) {
      throw Failures.createInvalid("TIFF " + name + " " + value + " is not supported");
    }
  }
}

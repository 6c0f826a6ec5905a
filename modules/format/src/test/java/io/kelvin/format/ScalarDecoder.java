package io.kelvin.format;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Decodes a column chunk one value and one bit at a time, from the documented layout. */
final class ScalarDecoder {
  private final ByteBuffer input;
  private final int count;
  private final int rowLength;
  private final boolean[] isPresent;

  /** Those of the groups of the last packed values. */
  private int[] widths = {};

  private ScalarDecoder(ByteBuffer input, ChunkShape shape) {
    this.input = input.slice().order(ByteOrder.LITTLE_ENDIAN);
    count = shape.readingCount();
    rowLength = shape.rowLength();
    isPresent = new boolean[count];
  }

  static double[] decodeColumn(
      TileIndex index, int chunk, int column, IntFunction<ByteBuffer> bytes) {
    BucketRange buckets = index.findBuckets(chunk, column);
    int planeColumn = buckets == null ? column : TileIndex.COARSE_LAT_COLUMN + column;
    boolean hasCodes =
        TileIndex.isCoarse(planeColumn) && index.getLength(chunk, TileIndex.COARSE_LON_COLUMN) == 4;
    ScalarDecoder decoder =
        new ScalarDecoder(
            bytes.apply(hasCodes ? TileIndex.COARSE_LAT_COLUMN : planeColumn),
            index.getChunkShape(chunk));
    double[] values = new double[decoder.count];
    Arrays.fill(values, Double.NaN);
    int presentCount = decoder.count - index.getMissingCount(chunk, column);
    if (presentCount > 0) {
      decoder.readValidity();
      ValueConverter converter = index.getConverter(column);
      Surface surface =
          !hasCodes && decoder.input.get(decoder.input.position()) == 11
              ? decoder.readSurface()
              : null;
      int[] low =
          hasCodes
              ? decoder.readCodes(presentCount, planeColumn - TileIndex.COARSE_LAT_COLUMN)
              : decoder.readPlane(presentCount);
      int[] high = new int[low.length];
      if (buckets == null && converter.type().getPlaneCount() == 2) {
        high = decoder.readPlane(presentCount);
      }
      if (surface != null) {
        decoder.addPredictions(surface, low, high);
      }
      if (buckets != null) {
        new ScalarDecoder(bytes.apply(column), index.getChunkShape(chunk))
            .refineQuanta(buckets, converter, decoder.isPresent, low, high);
      }
      for (int i = 0; i < values.length; i++) {
        if (decoder.isPresent[i]) {
          values[i] = unpackValue(converter, toPackedValue(converter.type(), low[i], high[i]));
        }
      }
    }
    return values;
  }

  /** Decodes packed, split or Rice-coded values. */
  static int[] decodeValues(ByteBuffer bytes, int count) {
    return new ScalarDecoder(bytes, new ChunkShape(count, 32)).readSplitValues(count, true);
  }

  static double unpackValue(ValueConverter converter, double packed) {
    return converter.isFloat32Arithmetic()
        ? (float) packed * (float) converter.scale() + (float) converter.offset()
        : packed * converter.scale() + converter.offset();
  }

  private static double toPackedValue(PackedType type, int low, int high) {
    long bits = (long) high << 32 | Integer.toUnsignedLong(low);
    return switch (type) {
      case FLOAT32 -> Float.intBitsToFloat(low);
      case FLOAT64 -> Double.longBitsToDouble(bits);
      case INT64 -> (double) bits;
      case UINT32, UINT64 -> Double.parseDouble(Long.toUnsignedString(bits));
      default -> low;
    };
  }

  /** Replaces the quanta in {@code low} by the halves of the coordinate's keys. */
  private void refineQuanta(
      BucketRange buckets, ValueConverter converter, boolean[] hasQuantum, int[] low, int[] high) {
    int varintLength = input.position(15).getChar();
    int[] positions = new int[buckets.count()];
    int[] widths = new int[buckets.count()];
    for (int bucket = 0, offset = input.position() + varintLength;
        bucket < widths.length;
        bucket++) {
      widths[bucket] = input.get(offset) & 63;
      positions[bucket] = 8 * offset + 6;
      offset += readVarint();
    }
    double step = 1.0 / buckets.quantaPerDegree() / converter.scale();
    double origin = (0.5 / buckets.quantaPerDegree() - converter.offset()) / converter.scale();
    for (int i = 0; i < count; i++) {
      if (hasQuantum[i]) {
        int bucket = (low[i] >> buckets.shift()) - buckets.origin();
        long zigzag = 0;
        for (int bit = 0; bit < widths[bucket]; bit++, positions[bucket]++) {
          zigzag |= (long) getBit(input.get(positions[bucket] / 8), positions[bucket] % 8) << bit;
        }
        long center =
            switch (converter.type()) {
              case FLOAT32 -> Float.floatToRawIntBits(low[i] * (float) step + (float) origin);
              case FLOAT64 -> Double.doubleToRawLongBits(low[i] * step + origin);
              default -> (long) Math.rint(low[i] * step + origin);
            };
        long key = center + ((zigzag >>> 1) ^ -(zigzag & 1));
        low[i] = (int) key;
        high[i] = (int) (key >> 32);
      }
    }
  }

  private void readValidity() {
    if (input.getShort() == 0) {
      Arrays.fill(isPresent, true);
      return;
    }
    int pageLength = 1024 / rowLength * rowLength;
    for (int page = 0; page < count; page += pageLength) {
      int fullWords = input.getInt();
      int mixedWords = input.getInt();
      int word = 0;
      for (int i = 0; i < Math.min(pageLength, count - page); i++) {
        if (i % 32 == 0) {
          word = getBit(mixedWords, i / 32) == 1 ? input.getInt() : -getBit(fullWords, i / 32);
        }
        isPresent[page + i] = getBit(word, i % 32) == 1;
      }
    }
  }

  /** Returns the quanta of LAT_COLUMN or LON_COLUMN. */
  private int[] readCodes(int presentCount, int column) {
    int minQuantum = new int[] {input.getInt(), input.getInt()}[column];
    int[] residuals = readResiduals(presentCount, false);
    int[] quanta = new int[count];
    for (int rank = 0, code = 0; rank < count; rank++) {
      int i = findIndex(rank);
      code += residuals[i];
      int lowBits =
          Integer.compress(code, column == TileIndex.LON_COLUMN ? 0x5555_5555 : 0xAAAA_AAAA);
      quanta[i] = minQuantum + Math.floorMod(lowBits - minQuantum, 1 << 16);
    }
    return quanta;
  }

  private int findIndex(int rank) {
    int offset = rank % 1024;
    int rowCount = Math.min(1024, count - rank + offset) / 32;
    return offset < 32 * rowCount
        ? rank - offset + offset % rowCount * 32 + offset / rowCount
        : rank;
  }

  private Surface readSurface() {
    input.get();
    int flags = input.get();
    long[][] coefficients = new long[input.get() + 1][];
    int exponent = input.get();
    for (int j = 0; j < coefficients.length; j++) {
      coefficients[j] = new long[flags >= 4 ? 1 : coefficients.length - j];
      Arrays.setAll(coefficients[j], _ -> readSignedVarint());
    }
    return new Surface(Surface.Domain.values()[flags % 4], flags >= 4, exponent, coefficients);
  }

  private void addPredictions(Surface surface, int[] low, int[] high) {
    int columnCount = surface.isOfRank() ? count : rowLength;
    int rowCount = Math.ceilDiv(count, columnCount);
    for (int rank = 0; rank < count; rank++) {
      double u = (2 * (rank % columnCount) + 1 - columnCount) * (1.0 / columnCount);
      double v = (2 * (rank / columnCount) + 1 - rowCount) * (1.0 / rowCount);
      double prediction = 0;
      for (int j = surface.coefficients().length - 1; j >= 0; j--) {
        double factor = 0;
        for (int i = surface.coefficients()[j].length - 1; i >= 0; i--) {
          factor =
              factor * v + Math.scalb((double) surface.coefficients()[j][i], surface.exponent());
        }
        prediction = prediction * u + factor;
      }
      int i = surface.isOfRank() ? findIndex(rank) : rank;
      switch (surface.domain()) {
        case INTEGER -> low[i] += (int) Double.doubleToRawLongBits(prediction + 0x1.8p52);
        case FLOAT32 -> low[i] += Float.floatToRawIntBits((float) prediction);
        case FLOAT64 -> {
          long key = Double.doubleToRawLongBits(prediction) + low[i] + ((long) high[i] << 32);
          low[i] = (int) key;
          high[i] = (int) (key >> 32);
        }
      }
    }
  }

  private int[] readRiceCodes(int valueCount) {
    int flags = input.get() & 63;
    int[] codes = new int[Math.ceilDiv(valueCount, 32) * 32];
    if ((flags & 8) != 0) {
      codes = readPackedValues(codes.length, false);
      addUnaryParts(codes);
    }
    if ((flags & 16) != 0) {
      int field = (int) readSignedVarint();
      int[] gaps = readPatchField(field);
      int[] patchCodes = readPatchField(field);
      for (int patch = 0, i = -1; patch < gaps.length; patch++) {
        i += gaps[patch] + 1;
        codes[i] = patchCodes[patch] + 1;
      }
    }
    int[] values =
        Arrays.stream(codes, 0, valueCount)
            .map(code -> (flags & 4) == 0 ? code : (code >>> 1) ^ -(code & 1))
            .toArray();
    for (int pass = 0; pass < (flags & 3); pass++) {
      for (int i = 1; i < valueCount; i++) {
        values[i] += values[i - 1];
      }
    }
    return values;
  }

  private void addUnaryParts(int[] codes) {
    byte[] mask = new byte[input.get() * Math.ceilDiv(widths.length, 8)];
    input.get(mask);
    byte[] bits = new byte[(int) readSignedVarint()];
    input.get(bits);
    for (int i = 0, position = 0; i < codes.length; i++) {
      if (mask.length == 0 || getBit(mask[i / 256], i / 32 % 8) == 1) {
        for (; getBit(bits[position / 8], position % 8) == 0; position++) {
          codes[i] += 1 << widths[i / 32];
        }
        position++;
      }
    }
  }

  private int[] readPatchField(int countField) {
    return countField % 2 == 1
        ? readRiceCodes(countField / 2)
        : IntStream.range(0, countField / 2).map(_ -> (int) readSignedVarint()).toArray();
  }

  private long readSignedVarint() {
    long zigzag = 0;
    for (int shift = 0, next = -1; next < 0; shift += 7) {
      next = input.get();
      zigzag |= (next & 127L) << shift;
    }
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  private int[] readPlane(int presentCount) {
    int[] keys = new int[count];
    PlaneKind kind = PlaneKind.values()[input.get()];
    if (kind.hasResiduals()) {
      readPredictedKeys(kind, presentCount, keys);
    } else if (kind == PlaneKind.SCALED) {
      int factor = input.getInt();
      int base = input.getInt();
      return Arrays.stream(readPlane(presentCount)).map(key -> key * factor + base).toArray();
    } else {
      int key = 0;
      int difference = 0;
      for (int i = 0; i < count; i++) {
        int period = kind == PlaneKind.CONSTANT || kind.hasRowKeys() ? 1 : rowLength;
        boolean isStored = i < period || (kind.hasRowKeys() && i % rowLength == 0);
        if (isStored && kind.hasDifferences()) {
          int zigzag = readVarint();
          difference += (zigzag >>> 1) ^ -(zigzag & 1);
          key += difference;
        } else {
          key = isStored ? input.getInt() : keys[i - period];
        }
        keys[i] = key;
      }
    }
    return keys;
  }

  private void readPredictedKeys(PlaneKind kind, int presentCount, int[] keys) {
    int memory = input.get();
    int shift = input.get();
    int base = input.getInt();
    float threshold = kind == PlaneKind.TREND ? input.getFloat() : 0;
    int[] residuals = readResiduals(presentCount, kind != PlaneKind.OFFSET);
    for (int column = 0; column < rowLength; column++) {
      int level = 0;
      int slope = 0;
      float floatLevel = Float.intBitsToFloat(base);
      float floatSlope = 0;
      for (int row = 0, i = column; i < count; row++, i += rowLength) {
        keys[i] = ((level + slope + residuals[i]) << shift) + base;
        switch (kind) {
          case AVERAGE -> {
            int bitCount = Math.min(memory, Math.getExponent(row + 1.0));
            level += (residuals[i] + (1 << bitCount) / 2) >> bitCount;
          }
          case LINEAR -> {
            level += slope + residuals[i];
            slope += row == 0 ? 0 : residuals[i];
          }
          case RAMP -> {
            int value = ((level + slope) >> 8) + 1 + residuals[i];
            keys[i] = (value << shift) + base;
            int error = value * 256 - level - slope;
            int k = Math.min(row + 1, memory);
            level += slope + ((error * (512 * (2 * k - 1) / (k * k + k)) + 128) >> 8);
            slope += row == 0 ? 0 : (error * (1536 / (k * k + k)) + 128) >> 8;
          }
          case TREND -> {
            float prediction = floatLevel + floatSlope;
            keys[i] = Float.floatToRawIntBits(prediction) + residuals[i];
            float value = Float.intBitsToFloat(keys[i]);
            float error = Math.abs(value - prediction) < threshold ? value - prediction : 0;
            int k = Math.min(row + 1, memory);
            floatLevel = value - error * ((k - 1f) * (k - 2) / (k * (k + 1)));
            floatSlope += error * (row == 0 ? 0 : 6f / (k * (k + 1)));
          }
          default -> {}
        }
      }
    }
  }

  /** Returns one residual per reading, 0 where it is missing. */
  private int[] readResiduals(int presentCount, boolean isSigned) {
    int[] stored = readSplitValues(presentCount, isSigned);
    int[] residuals = new int[count];
    for (int i = 0, rank = 0; i < count; i++) {
      residuals[i] = isPresent[i] ? stored[rank++] : 0;
    }
    return residuals;
  }

  private int[] readSplitValues(int valueCount, boolean isSigned) {
    if (input.get(input.position()) >= 0) {
      return readPackedValues(valueCount, isSigned);
    }
    if (input.get(input.position()) >= (byte) 192) {
      return readRiceCodes(valueCount);
    }
    int width = input.get() & 127;
    int[] summary = new int[Math.ceilDiv(valueCount, 1024)];
    Arrays.setAll(summary, _ -> input.getInt());
    int[] masks = new int[Math.ceilDiv(valueCount, 32)];
    Arrays.setAll(
        masks, group -> getBit(summary[group / 32], group % 32) == 1 ? input.getInt() : 0);
    int[] values = width == 0 ? new int[valueCount] : readPackedValues(valueCount, isSigned);
    int[] highParts = readSplitValues(Arrays.stream(masks).map(Integer::bitCount).sum(), isSigned);
    for (int i = 0, rank = 0; i < valueCount; i++) {
      if (getBit(masks[i / 32], i % 32) == 1) {
        int high = highParts[rank++];
        values[i] += (high < 0 ? high : high + 1) << width;
      }
    }
    return values;
  }

  private int[] readPackedValues(int valueCount, boolean isSigned) {
    boolean hasHeader = input.get(input.position()) >= 64;
    int codeBits = hasHeader ? input.get() - 64 : 4;
    byte[] widthTable = new byte[1 << codeBits];
    widths = new int[Math.ceilDiv(valueCount, 32)];
    byte[] codes = new byte[Math.ceilDiv(widths.length * codeBits, 8)];
    input.get(widthTable).get(codes);
    Arrays.setAll(
        widths,
        group ->
            widthTable[
                codeBits == 0
                    ? 0
                    : (codes[group * codeBits / 8] >> (group * codeBits % 8))
                        & (widthTable.length - 1)]);
    int bitCount = Arrays.stream(widths).sum();
    int[] words = new int[Math.ceilDiv(bitCount, 32) * 32];
    int wholeWordCount = hasHeader ? bitCount / 32 * 32 : words.length;
    Arrays.setAll(words, index -> index < wholeWordCount ? input.getInt() : 0);
    for (int i = 0; hasHeader && i < Math.ceilDiv(bitCount % 32, 8) * 32; i++) {
      words[wholeWordCount + i % 32] |= (input.get() & 0xFF) << (i / 32 * 8);
    }
    int[] values = new int[valueCount];
    int groupStart = 0;
    int width = 0;
    for (int i = 0; i < valueCount; i++) {
      if (i % 32 == 0) {
        groupStart += width;
        width = widths[i / 32];
      }
      for (int bit = 0; bit < width; bit++) {
        int wordIndex = (groupStart + bit) / 32 * 32 + i % 32;
        values[i] |= getBit(words[wordIndex], (groupStart + bit) % 32) << bit;
      }
      values[i] -= isSigned && width > 0 ? 1 << (width - 1) : 0;
    }
    return values;
  }

  private int readVarint() {
    int next = input.get();
    return next >= 0 ? next : (next & 127) | (readVarint() << 7);
  }

  private static int getBit(int word, int index) {
    return (word >> index) & 1;
  }
}

package io.kelvin.format;

import java.util.Arrays;

/** Reads what {@link PlaneEncoder} writes, a page at a time. */
final class PlaneDecoder {
  private static final PlaneKind[] KINDS = PlaneKind.values();

  private final BitUnpacker unpacker = new BitUnpacker();
  private final PredictorState state = new PredictorState();
  private final int[] keys = new int[ColumnDecoder.OUTPUT_LENGTH];

  /** The expanded residuals of a page, or the stored keys of a plane without residuals. */
  private final int[] scratch = new int[ColumnDecoder.OUTPUT_LENGTH];

  private PlaneKind kind = PlaneKind.CONSTANT;
  private int rowLength;
  private int nextRow;

  /** Reads the plane's header, and advances {@code input} to the end of the plane. */
  void open(ByteReader input, ChunkShape shape, int presentCount) {
    kind =
        KINDS[Corruption.checkRange("a plane kind", input.readUnsignedByte(), 0, KINDS.length - 1)];
    rowLength = shape.rowLength();
    nextRow = 0;
    switch (kind) {
      case CONSTANT -> Arrays.fill(keys, input.readInt());
      case PER_ROW -> input.readInts(scratch, shape.getRowCount());
      case PER_COLUMN -> {
        input.readInts(keys, rowLength);
        for (int start = rowLength; start < shape.getPageLength(); start += rowLength) {
          System.arraycopy(keys, 0, keys, start, rowLength);
        }
      }
      default -> {
        state.reset(Predictor.readFrom(kind, input), rowLength);
        unpacker.open(input, presentCount, kind.hasSignedResiduals());
      }
    }
  }

  /** Returns the next page's keys, which the caller may not change. */
  int[] readKeys(ByteReader input, ValidityReader validity, int length) {
    if (kind == PlaneKind.PER_ROW) {
      for (int start = 0; start < length; start += rowLength) {
        Arrays.fill(keys, start, start + rowLength, scratch[nextRow++]);
      }
    } else if (kind.hasResiduals()) {
      state.decodeRows(readResiduals(input, validity, length), length, keys);
    }
    return keys;
  }

  boolean hasTrend() {
    return kind == PlaneKind.TREND;
  }

  /** Writes the next page's keys as float32 values; requires {@link #hasTrend}. */
  void readFloats(ByteReader input, ValidityReader validity, int length, float[] output) {
    state.decodeTrendRows(readResiduals(input, validity, length), length, keys, output);
  }

  private int[] readResiduals(ByteReader input, ValidityReader validity, int length) {
    int[] residuals = unpacker.readResiduals(input, validity.getPagePresentCount());
    if (validity.getPagePresentCount() == length) {
      return residuals;
    }
    validity.expandResiduals(residuals, scratch);
    return scratch;
  }
}

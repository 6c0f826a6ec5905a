package io.kelvin.format;

import static io.kelvin.format.Simd.INTS;
import static io.kelvin.format.Simd.INT_LANES;

import java.util.Arrays;
import jdk.incubator.vector.IntVector;

/** Reads what {@link PlaneEncoder} writes, a page at a time. */
final class PlaneDecoder {
  private static final PlaneKind[] KINDS = PlaneKind.values();

  private final ResidualReader reader = new ResidualReader();
  private final ResidualDecoder state = new ResidualDecoder();
  private final int[] keys = new int[ColumnDecoder.OUTPUT_LENGTH];

  /** The expanded residuals of a page, or the stored keys of a plane without residuals. */
  private final int[] scratch = new int[ColumnDecoder.OUTPUT_LENGTH];

  private PlaneKind kind = PlaneKind.CONSTANT;
  private int rowLength;
  private int nextRow;
  private boolean isScaled;
  private int factor;
  private int base;

  /** Reads all bytes of the plane. */
  void open(ByteReader input, ChunkShape shape, int presentCount) {
    kind = readKind(input, PlaneKind.CONSTANT, PlaneKind.SCALED);
    isScaled = kind == PlaneKind.SCALED;
    factor = isScaled ? input.readInt() : 1;
    base = isScaled ? input.readInt() : 0;
    if (isScaled) {
      kind = readKind(input, PlaneKind.OFFSET, PlaneKind.RAMP);
    }
    rowLength = shape.rowLength();
    nextRow = 0;
    switch (kind) {
      case CONSTANT -> Arrays.fill(keys, input.readInt());
      case PER_ROW, ROW_DIFFERENCES -> readKeyList(input, scratch, shape.getRowCount());
      case PER_COLUMN, COLUMN_DIFFERENCES -> {
        readKeyList(input, keys, rowLength);
        for (int start = rowLength; start < shape.getPageLength(); start += rowLength) {
          System.arraycopy(keys, 0, keys, start, rowLength);
        }
      }
      default -> openResiduals(input, presentCount);
    }
  }

  /** Moves the predictor's shift, which is usually 0, out of its loop and into the scaling. */
  private void openResiduals(ByteReader input, int presentCount) {
    Predictor predictor = Predictor.readFrom(kind, input);
    int firstPrediction = predictor.base();
    if (predictor.shift() > 0) {
      isScaled = true;
      base += firstPrediction * factor;
      factor <<= predictor.shift();
      firstPrediction = 0;
    }
    reader.open(input, presentCount, kind.hasSignedResiduals());
    if (kind == PlaneKind.OFFSET) {
      reader.setAddend(firstPrediction);
    } else {
      state.reset(predictor, firstPrediction, rowLength);
    }
  }

  boolean hasRiceCodes() {
    return kind.hasResiduals() && reader.hasRiceCodes();
  }

  boolean dependsOnlyOn(ColumnDecoder.Dimension dimension) {
    return kind == PlaneKind.CONSTANT
        || (!kind.hasResiduals()
            && kind.hasRowKeys() == (dimension == ColumnDecoder.Dimension.ROW));
  }

  /** Returns the key of each row or position, for a plane that {@link #dependsOnlyOn} it. */
  int[] getAxisKeys() {
    return kind.hasRowKeys() ? scratch : keys;
  }

  /** Returns the next page's keys, which the caller may not change. */
  int[] readKeys(ValidityReader validity, int length) {
    if (kind.hasRowKeys()) {
      for (int start = 0; start < length; start += rowLength) {
        Arrays.fill(keys, start, start + rowLength, scratch[nextRow++]);
      }
    } else if (kind.hasResiduals()) {
      int[] residuals = readResiduals(validity, length);
      if (kind != PlaneKind.OFFSET) {
        state.decodeRows(residuals, length, keys);
      }
      int[] unscaledKeys = kind == PlaneKind.OFFSET ? residuals : keys;
      if (!isScaled) {
        return unscaledKeys;
      }
      scaleKeys(unscaledKeys, length, factor, base, keys);
    }
    return keys;
  }

  private int[] readResiduals(ValidityReader validity, int length) {
    int[] residuals = reader.readResiduals(validity.getPagePresentCount());
    if (validity.getPagePresentCount() == length) {
      return residuals;
    }
    validity.expandResiduals(residuals, scratch);
    return scratch;
  }

  private static void scaleKeys(int[] unscaledKeys, int length, int factor, int base, int[] keys) {
    for (int i = 0; i < length; i += INT_LANES) {
      IntVector.fromArray(INTS, unscaledKeys, i).mul(factor).add(base).intoArray(keys, i);
    }
  }

  private void readKeyList(ByteReader input, int[] target, int count) {
    if (!kind.hasDifferences()) {
      input.readInts(target, count);
      return;
    }
    for (int i = 0, key = 0, difference = 0; i < count; i++) {
      difference += (int) input.readSignedVarint();
      key += difference;
      target[i] = key;
    }
  }

  private static PlaneKind readKind(ByteReader input, PlaneKind first, PlaneKind last) {
    return KINDS[
        Corruption.checkRange(
            "a plane kind", input.readUnsignedByte(), first.ordinal(), last.ordinal())];
  }
}

package io.kelvin.scan;

import io.kelvin.core.BucketFilter;
import io.kelvin.format.ColumnDecoder;
import io.kelvin.format.RefinedReadings;
import io.kelvin.format.TileIndex;
import io.kelvin.format.ValueConverter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One column of the current page, which is decoded or constant. It is decoded, and each form of its
 * values computed, when first needed, and once for all queries that scan the page. Callers may not
 * change them.
 *
 * <p>A refined coordinate can yield its quantum's centre, which is in the same cell but can lie
 * outside the chunk's range.
 */
final class PageColumn {
  private final long[] present = new long[Page.WORD_COUNT];
  private float[] floats = {};
  private double[] values = {};

  /** Null if the column is constant. */
  private final @Nullable ColumnDecoder decoder;

  private double constant = Double.NaN;
  private boolean isFloat32 = true;
  private boolean isCoarse;

  /** The number of pages that the decoder has yet to read, including the current one. */
  private int pendingPageCount;

  private boolean hasFloats;
  private boolean hasMissingFloats;
  private boolean hasValues;
  private boolean hasPresent;

  private PageColumn(@Nullable ColumnDecoder decoder) {
    this.decoder = decoder;
  }

  static PageColumn createDecoded() {
    return new PageColumn(new ColumnDecoder());
  }

  static PageColumn createConstant() {
    return new PageColumn(null);
  }

  /** Returns the decoder from which the chunk's later columns take any Z-order codes. */
  @Nullable ColumnDecoder openChunk(
      TileIndex index,
      int chunk,
      int tileColumn,
      IntFunction<ByteBuffer> bytes,
      @Nullable ColumnDecoder codeSource) {
    getDecoder().open(index, chunk, tileColumn, bytes, codeSource);
    isFloat32 = index.isFloat32(tileColumn);
    isCoarse = TileIndex.isCoarse(tileColumn);
    pendingPageCount = 0;
    return getDecoder().hasZOrderCodes() ? decoder : codeSource;
  }

  /** See {@link ColumnDecoder#addNeededBuckets}. */
  void addNeededBuckets(BucketFilter filter) {
    getDecoder().addNeededBuckets(filter);
  }

  /** Advances a decoded column to its next page. */
  void advancePage() {
    discardForms();
    pendingPageCount++;
    // Columns that share codes must read each page together.
    if (getDecoder().hasZOrderCodes()) {
      decodePendingPages();
    }
  }

  void setConstant(double value) {
    if (Double.compare(value, constant) != 0) {
      constant = value;
      isFloat32 = Double.compare((float) value, value) == 0;
      discardForms();
    }
  }

  boolean isConstant() {
    return decoder == null;
  }

  boolean isFloat32() {
    return isFloat32;
  }

  /** Returns whether every reading of the page has a value. */
  boolean isComplete() {
    decodePendingPages();
    return decoder == null ? !Double.isNaN(constant) : decoder.isPageComplete();
  }

  /** See {@link ColumnDecoder#getKeyConverter}; null for a constant. */
  @Nullable ValueConverter getKeyConverter() {
    return decoder == null ? null : decoder.getKeyConverter();
  }

  /** Returns the keys of a decoded column of one plane. A missing value has any key. */
  int[] getKeys() {
    decodePendingPages();
    return getDecoder().getKeys();
  }

  /** Returns whether the column is coarse, or has {@link #getRefinedReadings}. */
  boolean hasQuanta() {
    return decoder != null && (isCoarse || decoder.getRefinedReadings() != null);
  }

  /** See {@link ColumnDecoder#getRefinedReadings}. */
  @Nullable RefinedReadings getRefinedReadings() {
    decodePendingPages();
    return getDecoder().getRefinedReadings();
  }

  /** See {@link ColumnDecoder#dependsOnlyOn}. */
  boolean dependsOnlyOn(ColumnDecoder.Dimension dimension) {
    return decoder == null ? !Double.isNaN(constant) : decoder.dependsOnlyOn(dimension);
  }

  /** See {@link ColumnDecoder#convertAxis}. */
  void convertAxis(double[] output, int count) {
    if (decoder == null) {
      Arrays.fill(output, 0, count, constant);
    } else {
      decoder.convertAxis(output, count);
    }
  }

  /**
   * Requires {@link #isFloat32}.
   *
   * @param needsMissing whether missing values must be NaN; otherwise they are undefined
   */
  float[] getFloats(boolean needsMissing) {
    if (!hasFloats) {
      decodePendingPages();
      floats = floats.length == 0 ? new float[Page.LENGTH] : floats;
      if (decoder == null) {
        Arrays.fill(floats, (float) constant);
      } else {
        decoder.convertPresent(floats);
      }
      hasFloats = true;
    }
    if (needsMissing && !hasMissingFloats && decoder != null) {
      decoder.markMissing(floats);
      hasMissingFloats = true;
    }
    return floats;
  }

  double[] getValues() {
    if (!hasValues) {
      decodePendingPages();
      values = values.length == 0 ? new double[Page.LENGTH] : values;
      if (decoder == null) {
        Arrays.fill(values, constant);
      } else {
        decoder.convertPage(values);
      }
      hasValues = true;
    }
    return values;
  }

  /** Returns the readings that have a value; the bits past the page's end are undefined. */
  long[] getPresent() {
    if (!hasPresent) {
      decodePendingPages();
      if (decoder == null) {
        Arrays.fill(present, Double.isNaN(constant) ? 0 : -1L);
      } else {
        decoder.selectPresent(present);
      }
      hasPresent = true;
    }
    return present;
  }

  /** Each page is predicted from the one before it, so only a chunk's last pages can be skipped. */
  private void decodePendingPages() {
    for (; pendingPageCount > 0; pendingPageCount--) {
      getDecoder().readKeys();
    }
  }

  private void discardForms() {
    hasFloats = false;
    hasMissingFloats = false;
    hasValues = false;
    hasPresent = false;
  }

  private ColumnDecoder getDecoder() {
    if (decoder == null) {
      throw new IllegalStateException("the column is the constant " + constant);
    }
    return decoder;
  }
}

package io.kelvin.format;

import io.kelvin.core.BucketFilter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decodes one column of one chunk, a page at a time. Reusable; not thread-safe.
 *
 * <p>Missing values are NaN; no value is infinite or -0.0. A reading with an invalid lat, lon or
 * time is NaN in every column. All columns of a chunk have the same page lengths. Malformed bytes
 * cause CORRUPT_DATA.
 */
public final class ColumnDecoder {
  /** The largest number of values that one read returns. */
  public static final int MAX_PAGE_LENGTH = 1024;

  /** The least length of an output array. Elements past the returned count are undefined. */
  public static final int OUTPUT_LENGTH = MAX_PAGE_LENGTH + Simd.PADDING;

  /** A dimension of a {@link ChunkShape}. */
  public enum Dimension {
    ROW,
    /** The position in a row. */
    POSITION
  }

  private final ValidityReader validity = new ValidityReader();
  private final PlaneDecoder lowPlane = new PlaneDecoder();

  private @Nullable PlaneDecoder highPlane;
  private @Nullable RefinementDecoder refinementDecoder;
  private @Nullable SurfaceEvaluator surface;

  private @Nullable ZOrderDecoder ownCodes;

  /** Supplies the quanta if the column has Z-order codes; it can be another decoder's. */
  private @Nullable ZOrderDecoder codes;

  private boolean sharesCodes;
  private ValueConverter converter = new ValueConverter(PackedType.INT8, 1, 0, false);
  private boolean isAllMissing;
  private boolean isComplete;
  private boolean isRefined;
  private boolean hasSurface;
  private boolean needsVersionFour;

  /** Whether {@link #keys} still holds the quanta of a refined page. */
  private boolean lacksRefinedKeys;

  private int pageLength;
  private int unreadCount;
  private int currentLength;
  private int[] quanta = {};
  private int[] keys = {};
  private int[] highKeys = {};

  /**
   * Starts on a column chunk. If that is only some of the buckets of a refined coordinate, the
   * readings of the others decode to the centres of their quanta, which can exceed its range.
   *
   * @param columnBytes by column, the chunk's verified bytes: those of {@code column} and of its
   *     {@link TileIndex#findKeyColumn}. No buffer is changed or kept.
   */
  public void open(TileIndex index, int chunk, int column, IntFunction<ByteBuffer> columnBytes) {
    open(index, chunk, column, columnBytes, null);
  }

  /**
   * As the other {@code open}, but takes any Z-order codes from {@code source}: a decoder of the
   * same chunk that {@link #hasZOrderCodes}, and that reads each page before this one.
   */
  public void open(
      TileIndex index,
      int chunk,
      int column,
      IntFunction<ByteBuffer> columnBytes,
      @Nullable ColumnDecoder source) {
    ChunkShape shape = index.getChunkShape(chunk);
    int presentCount = shape.readingCount() - index.getMissingCount(chunk, column);
    unreadCount = 0;
    converter = index.findView(chunk).getConverter(column);
    BucketRange buckets = index.findBuckets(chunk, column);
    isRefined = buckets != null;
    if (buckets != null) {
      getRefinementDecoder().open(columnBytes.apply(column), converter, buckets);
    }
    int keyColumn = index.findKeyColumn(chunk, column);
    ByteReader input = new ByteReader(index.sliceContents(columnBytes.apply(keyColumn)));
    isAllMissing = presentCount == 0;
    isComplete = presentCount == shape.readingCount();
    lacksRefinedKeys = false;
    validity.open(input, shape.readingCount(), presentCount);
    codes = null;
    sharesCodes = false;
    hasSurface = false;
    needsVersionFour = false;
    if (!isAllMissing && keyColumn == TileIndex.COARSE_LAT_COLUMN && index.hasZOrderCodes(chunk)) {
      sharesCodes = source != null;
      codes = source != null ? source.codes : openCodes(input, shape, presentCount);
      quanta =
          Objects.requireNonNull(codes)
              .getQuanta(isRefined ? column : column - TileIndex.COARSE_LAT_COLUMN);
      needsVersionFour = codes.hasRiceCodes();
    } else if (!isAllMissing) {
      openPlanes(input, shape, presentCount, isRefined ? 1 : converter.type().getPlaneCount());
    }
    if (!sharesCodes) {
      Corruption.checkRange("a column's trailing byte count", input.getRemainingLength(), 0, 0);
    }
    pageLength = shape.getPageLength();
    unreadCount = shape.readingCount();
  }

  private void openPlanes(ByteReader input, ChunkShape shape, int presentCount, int planeCount) {
    hasSurface = input.peekUnsignedByte() == Surface.KIND_CODE;
    if (hasSurface) {
      getSurface().open(Surface.readFrom(input, shape, planeCount), shape);
    }
    lowPlane.open(input, shape, presentCount);
    needsVersionFour = hasSurface || lowPlane.hasRiceCodes();
    if (planeCount == 2) {
      getHighPlane().open(input, shape, presentCount);
      needsVersionFour |= getHighPlane().hasRiceCodes();
    }
  }

  /** Returns whether the open column chunk has an encoding that only format version 4 allows. */
  boolean needsVersionFour() {
    return needsVersionFour;
  }

  /** Returns whether the keys come from codes that hold the quanta of both coordinates. */
  public boolean hasZOrderCodes() {
    return codes != null;
  }

  /**
   * Names buckets that one consumer needs of a refined coordinate, before its first page. If any
   * are named, the readings of the other buckets may decode to the centres of their quanta.
   */
  public void addNeededBuckets(BucketFilter filter) {
    if (isRefined) {
      getRefinementDecoder().addNeededBuckets(filter);
    }
  }

  /** Decodes the next page and returns its length, or 0 at the end of the chunk. */
  public int read(double[] output) {
    int length = readKeys();
    convertPage(output);
    return length;
  }

  /** As {@link #read(double[])}, but leaves the page as keys, which the methods below convert. */
  public int readKeys() {
    currentLength = advancePage();
    if (!isAllMissing && currentLength > 0) {
      if (codes != null && !sharesCodes) {
        codes.readPage(validity, currentLength);
      }
      keys = codes != null ? quanta : lowPlane.readKeys(validity, currentLength);
      if (!isRefined && converter.type().getPlaneCount() == 2) {
        highKeys = getHighPlane().readKeys(validity, currentLength);
      }
      if (hasSurface) {
        SurfaceEvaluator evaluator = getSurface();
        evaluator.addPredictions(keys, highKeys, currentLength);
        keys = evaluator.getKeys();
        highKeys = evaluator.getHighKeys(highKeys);
      }
      if (isRefined) {
        getRefinementDecoder().refinePage(keys, validity, currentLength);
        lacksRefinedKeys = true;
      }
    }
    return currentLength;
  }

  /** Returns the page's keys, which the caller may not change. A missing value has any key. */
  public int[] getKeys() {
    if (lacksRefinedKeys) {
      RefinementDecoder refiner = getRefinementDecoder();
      refiner.computeAllKeys();
      keys = refiner.getKeys();
      highKeys = refiner.getHighKeys();
      lacksRefinedKeys = false;
    }
    return keys;
  }

  /** Returns a view of each page if the column is refined, but not in all buckets; else null. */
  public @Nullable RefinedReadings getRefinedReadings() {
    return isRefined && !getRefinementDecoder().refinesAllBuckets() ? refinementDecoder : null;
  }

  /** Returns true only if no value is missing, and each is a function of {@code dimension}. */
  public boolean dependsOnlyOn(Dimension dimension) {
    return isComplete
        && !isRefined
        && codes == null
        && !hasSurface
        && lowPlane.dependsOnlyOn(dimension)
        && (converter.type().getPlaneCount() == 1 || getHighPlane().dependsOnlyOn(dimension));
  }

  /** Writes the first {@code count} values along the dimension that it {@link #dependsOnlyOn}. */
  public void convertAxis(double[] output, int count) {
    int[] axisKeys = lowPlane.getAxisKeys();
    converter.convertKeys(
        axisKeys,
        converter.type().getPlaneCount() == 1 ? axisKeys : getHighPlane().getAxisKeys(),
        count,
        output);
  }

  /** Writes the values of the page that {@link #readKeys} read. */
  public void convertPage(double[] output) {
    if (isAllMissing) {
      Arrays.fill(output, 0, currentLength, Double.NaN);
    } else if (currentLength > 0) {
      converter.convertKeys(getKeys(), highKeys, currentLength, output);
      validity.markMissing(output);
    }
  }

  /**
   * As {@link #convertPage(double[])} but faster, if {@link TileIndex#isFloat32} holds for the
   * column. Missing values are undefined until {@link #markMissing}.
   */
  public void convertPresent(float[] output) {
    if (!converter.isFloat32()) {
      throw new IllegalStateException("the column does not decode to float32: " + converter);
    }
    if (!isAllMissing) {
      converter.convertKeys(getKeys(), currentLength, output, 0);
    }
  }

  /** Sets the page's missing values to NaN. */
  public void markMissing(float[] output) {
    if (isAllMissing) {
      Arrays.fill(output, 0, currentLength, Float.NaN);
    } else {
      validity.markMissing(output);
    }
  }

  /** Returns the converter of {@link #getKeys} if it needs no other keys; otherwise null. */
  public @Nullable ValueConverter getKeyConverter() {
    return !isAllMissing && converter.convertsOneKey() ? converter : null;
  }

  /** Returns whether every reading of the page has a value. */
  public boolean isPageComplete() {
    return validity.getPagePresentCount() == currentLength;
  }

  /** Sets bit i of the words if reading i of the page has a value; later bits are undefined. */
  public void selectPresent(long[] words) {
    validity.selectPresent(words);
  }

  /** Returns the upper halves of the keys that {@link #getKeys} last returned, if it has any. */
  int[] getHighKeys() {
    return highKeys;
  }

  private SurfaceEvaluator getSurface() {
    if (surface == null) {
      surface = new SurfaceEvaluator();
    }
    return surface;
  }

  RefinementDecoder getRefinementDecoder() {
    if (refinementDecoder == null) {
      refinementDecoder = new RefinementDecoder();
    }
    return refinementDecoder;
  }

  private ZOrderDecoder openCodes(ByteReader input, ChunkShape shape, int presentCount) {
    if (ownCodes == null) {
      ownCodes = new ZOrderDecoder();
    }
    ownCodes.open(input, shape, presentCount);
    return ownCodes;
  }

  private int advancePage() {
    int length = Math.min(pageLength, unreadCount);
    if (length > 0) {
      unreadCount -= length;
      validity.readPage(length);
    }
    return length;
  }

  private PlaneDecoder getHighPlane() {
    if (highPlane == null) {
      highPlane = new PlaneDecoder();
    }
    return highPlane;
  }
}

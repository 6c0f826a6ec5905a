package io.kelvin.format;

import static io.kelvin.format.Refinement.WIDTH_BITS;
import static io.kelvin.format.Simd.HALF_INTS;
import static io.kelvin.format.Simd.INDEX_MASK;
import static io.kelvin.format.Simd.INTS;
import static io.kelvin.format.Simd.INT_LANES;
import static io.kelvin.format.Simd.LONGS;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.I2L;
import static jdk.incubator.vector.VectorOperators.L2I;
import static jdk.incubator.vector.VectorOperators.LE;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.XOR;

import io.kelvin.core.BucketDirectory;
import io.kelvin.core.BucketFilter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import org.jspecify.annotations.Nullable;

/**
 * Turns the quanta of a page into the keys of a {@link Refinement}. A reading whose bucket is
 * excluded keeps the key of its quantum's centre.
 */
final class RefinementDecoder implements RefinedReadings {

  private static final int WORD_COUNT = ColumnDecoder.MAX_PAGE_LENGTH / Long.SIZE;

  /** The cursor of an empty bucket. Its width is not 0, so that any use changes it. */
  private static final int UNUSED_CURSOR = 1;

  private final BucketDirectory directory = new BucketDirectory();
  private final long[] present = new long[WORD_COUNT];
  private final long[] included = new long[WORD_COUNT];

  // For each refined reading of the page: its index, quantum and cursor, the eight bytes at that
  // cursor, and the halves of its key.
  private final int[] indices = new int[ColumnDecoder.OUTPUT_LENGTH];
  private final int[] listedQuanta = new int[ColumnDecoder.OUTPUT_LENGTH];
  private final int[] readingCursors = new int[ColumnDecoder.OUTPUT_LENGTH];
  private final long[] words = new long[ColumnDecoder.OUTPUT_LENGTH];
  private final int[] listedKeys = new int[ColumnDecoder.OUTPUT_LENGTH];
  private final int[] listedHighKeys = new int[ColumnDecoder.OUTPUT_LENGTH];

  // Allocated on first use.
  private double[] listedValues = {};
  private int[] keys = {};
  private int[] highKeys = {};

  private int[] quanta = {};
  private int pageLength;
  private int listedCount;
  private boolean hasListedValues;
  private byte[] bytes = {};

  /** By bucket, the cursor of {@link Refinement#advanceCursor}. */
  private int[] cursors = {};

  private CenterKeys centers = CenterKeys.create(CoordinateQuantizer.DEFAULT.converter, 1);
  private BucketRange buckets = new BucketRange(1, 0, 0, 0);
  private int[] listedBuckets = {};

  /** The buckets that are refined, or null while no caller has named those that it needs. */
  private @Nullable BucketFilter neededBuckets;

  private boolean hasCursors;

  void open(ByteBuffer columnBytes, ValueConverter converter, BucketRange buckets) {
    directory.open(columnBytes);
    int count =
        Corruption.checkRange(
            "a bucket count", directory.getBucketCount(), buckets.count(), buckets.count());
    centers = CenterKeys.create(converter, buckets.quantaPerDegree());
    this.buckets = buckets;
    neededBuckets = null;
    hasCursors = false;
    int length = columnBytes.remaining();
    bytes = bytes.length < length + Long.BYTES ? new byte[length + length / 4 + Long.BYTES] : bytes;
    cursors = cursors.length < count ? new int[count + count / 4] : cursors;
    columnBytes.get(columnBytes.position(), bytes, 0, length);
  }

  /** See {@link ColumnDecoder#addNeededBuckets}. */
  void addNeededBuckets(BucketFilter filter) {
    neededBuckets = neededBuckets == null ? filter : neededBuckets.unite(filter);
  }

  private BucketFilter getRefinedBuckets() {
    return neededBuckets != null && directory.getFilter().isAll()
        ? neededBuckets
        : directory.getFilter();
  }

  private void createCursors(BucketFilter filter) {
    if (filter.isAll() || !directory.getFilter().isAll()) {
      for (int index = 0; index < directory.getIncludedCount(); index++) {
        createCursor(index);
      }
    } else {
      listedBuckets =
          listedBuckets.length < cursors.length ? new int[cursors.length] : listedBuckets;
      for (int index = filter.listBuckets(buckets.count(), listedBuckets) - 1;
          index >= 0;
          index--) {
        createCursor(listedBuckets[index]);
      }
    }
    hasCursors = true;
  }

  private void createCursor(int includedIndex) {
    int offset = directory.getOffset(includedIndex);
    cursors[directory.getIncludedBucket(includedIndex)] =
        offset == directory.getOffset(includedIndex + 1)
            ? UNUSED_CURSOR
            : Refinement.createCursor(offset, bytes[offset]);
  }

  boolean refinesAllBuckets() {
    return getRefinedBuckets().isAll();
  }

  /** Decodes the readings of the needed buckets. Each present quantum must be in a bucket. */
  void refinePage(int[] pageQuanta, ValidityReader validity, int count) {
    BucketFilter filter = getRefinedBuckets();
    if (!hasCursors) {
      createCursors(filter);
    }
    quanta = pageQuanta;
    pageLength = count;
    hasListedValues = false;
    int[] refinedQuanta = pageQuanta;
    listedCount = count;
    if (!filter.isAll() || validity.getPagePresentCount() < count) {
      listReadings(filter, validity);
      refinedQuanta = listedQuanta;
    }
    computeBuckets(refinedQuanta, listedCount, buckets.shift(), buckets.origin(), readingCursors);
    advanceCursors(listedCount, readingCursors, cursors);
    try {
      readWords(listedCount, readingCursors, bytes, words);
    } catch (IndexOutOfBoundsException _) {
      throw Corruption.createError("the residuals of a coordinate end past its buckets");
    }
    centers.computeKeys(refinedQuanta, listedCount, listedKeys, listedHighKeys);
    addResiduals(listedCount, readingCursors, words, listedKeys, listedHighKeys);
  }

  /** Prepares {@link #getKeys} and {@link #getHighKeys} for the page. */
  void computeAllKeys() {
    if (listedCount == pageLength) {
      return;
    }
    if (keys.length == 0) {
      keys = new int[ColumnDecoder.OUTPUT_LENGTH];
      highKeys = new int[ColumnDecoder.OUTPUT_LENGTH];
    }
    centers.computeKeys(quanta, pageLength, keys, highKeys);
    scatterKeys(listedKeys, indices, listedCount, keys);
    if (centers.converter().type() == PackedType.FLOAT64) {
      scatterKeys(listedHighKeys, indices, listedCount, highKeys);
    }
  }

  int[] getKeys() {
    return listedCount == pageLength ? listedKeys : keys;
  }

  int[] getHighKeys() {
    return listedCount == pageLength ? listedHighKeys : highKeys;
  }

  @Override
  public int[] getQuanta() {
    return quanta;
  }

  @Override
  public int getRefinedCount() {
    return listedCount;
  }

  @Override
  public int[] getRefinedIndices() {
    return indices;
  }

  @Override
  public double[] getRefinedValues() {
    if (!hasListedValues) {
      listedValues =
          listedValues.length == 0 ? new double[ColumnDecoder.OUTPUT_LENGTH] : listedValues;
      centers.converter().convertKeys(listedKeys, listedHighKeys, listedCount, listedValues);
      hasListedValues = true;
    }
    return listedValues;
  }

  /** Lists the index and the quantum of each present reading in the buckets of {@code filter}. */
  private void listReadings(BucketFilter filter, ValidityReader validity) {
    int wordCount = Math.ceilDiv(pageLength, Long.SIZE);
    validity.selectPresent(present);
    present[wordCount - 1] &= -1L >>> -pageLength;
    Arrays.fill(included, 0);
    List<BucketFilter.Term> terms = filter.terms();
    for (int term = 0; term < terms.size(); term++) {
      selectIncluded(wordCount, terms.get(term));
    }
    listedCount = BitLister.listBits(included, wordCount, indices);
    gatherQuanta(quanta, indices, listedCount, listedQuanta);
  }

  /** Throws CORRUPT_DATA unless the pages have used each bucket's residuals, and no others. */
  void checkBucketsConsumed() {
    boolean isValid = hasCursors && getRefinedBuckets().isAll();
    for (int bucket = 0; bucket < directory.getBucketCount(); bucket++) {
      int start = directory.getOffset(bucket);
      int end = directory.getOffset(bucket + 1);
      isValid &=
          start == end
              ? cursors[bucket] == UNUSED_CURSOR
              : Math.ceilDiv(cursors[bucket] >>> WIDTH_BITS, Byte.SIZE) == end;
    }
    if (!isValid) {
      throw Corruption.createError("the buckets of a coordinate do not match its quanta");
    }
  }

  private void selectIncluded(int wordCount, BucketFilter.Term term) {
    int shift = buckets.shift();
    int step = term.step();
    // Adding MIN_VALUE to both sides makes the signed comparison an unsigned one.
    int phase = term.phase() - buckets.origin() * step + Integer.MIN_VALUE;
    int limit = term.limit() + Integer.MIN_VALUE;
    for (int word = 0; word < wordCount; word++) {
      int start = (word * Long.SIZE) & INDEX_MASK;
      long bits = 0;
      for (int bit = 0; bit < Long.SIZE; bit += INT_LANES) {
        IntVector bucket = IntVector.fromArray(INTS, quanta, start + bit).lanewise(ASHR, shift);
        bits |= bucket.mul(step).add(phase).compare(LE, limit).toLong() << bit;
      }
      included[word] |= bits & present[word];
    }
  }

  private static void gatherQuanta(int[] quanta, int[] indices, int count, int[] output) {
    for (int i = 0; i < count; i++) {
      output[i] = quanta[indices[i]];
    }
  }

  private static void scatterKeys(int[] keys, int[] indices, int count, int[] output) {
    for (int i = 0; i < count; i++) {
      output[indices[i]] = keys[i];
    }
  }

  private static void computeBuckets(int[] quanta, int count, int shift, int origin, int[] output) {
    for (int i = 0; i < count; i += INT_LANES) {
      IntVector.fromArray(INTS, quanta, i).lanewise(ASHR, shift).sub(origin).intoArray(output, i);
    }
  }

  /**
   * Replaces each reading's bucket by its cursor. One loop with the passes before and after this
   * takes nearly twice as long (journal/scan-structure.md).
   */
  private static void advanceCursors(int count, int[] readingCursors, int[] cursors) {
    for (int i = 0; i < count; i++) {
      int bucket = readingCursors[i];
      int cursor = cursors[bucket];
      cursors[bucket] = Refinement.advanceCursor(cursor);
      readingCursors[i] = cursor;
    }
  }

  /** The fields are parameters, because the compiler reloads fields after each unaligned load. */
  private static void readWords(int count, int[] readingCursors, byte[] bytes, long[] words) {
    for (int i = 0; i < count; i++) {
      words[i] = (long) PackedArray.LONGS.get(bytes, readingCursors[i] >>> (WIDTH_BITS + 3));
    }
  }

  /** Extracts each residual from its word, and adds it to the 64 bits of its key. */
  private static void addResiduals(
      int count, int[] readingCursors, long[] words, int[] keys, int[] highKeys) {
    LongVector ones = LongVector.broadcast(LONGS, -1L);
    for (int i = 0; i < count; i += Simd.DOUBLE_LANES) {
      LongVector cursor =
          (LongVector)
              IntVector.fromArray(HALF_INTS, readingCursors, i).convertShape(I2L, LONGS, 0);
      LongVector low =
          (LongVector) IntVector.fromArray(HALF_INTS, keys, i).convertShape(I2L, LONGS, 0);
      LongVector high =
          (LongVector) IntVector.fromArray(HALF_INTS, highKeys, i).convertShape(I2L, LONGS, 0);
      // A shift of a long uses the low 6 bits of the cursor, which are the width.
      LongVector code =
          LongVector.fromArray(LONGS, words, i)
              .lanewise(LSHR, cursor.lanewise(LSHR, WIDTH_BITS).and(7L))
              .and(ones.lanewise(LSHL, cursor).not());
      LongVector key =
          code.lanewise(LSHR, 1)
              .lanewise(XOR, code.and(1L).neg())
              .add(high.lanewise(LSHL, 32).or(low.and(0xFFFF_FFFFL)));
      ((IntVector) key.convertShape(L2I, HALF_INTS, 0)).intoArray(keys, i);
      ((IntVector) key.lanewise(LSHR, 32).convertShape(L2I, HALF_INTS, 0)).intoArray(highKeys, i);
    }
  }
}

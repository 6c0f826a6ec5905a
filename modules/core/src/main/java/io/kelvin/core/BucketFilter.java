package io.kelvin.core;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A set of buckets ({@link BucketDirectory}) as a union of periodic terms. One term describes, in
 * 12 bytes, the buckets that the evenly spaced cell edges of a grid cut.
 */
public record BucketFilter(List<Term> terms) {
  public static final BucketFilter ALL = new BucketFilter(List.of(new Term(0, 0, -1)));

  private static final int MAX_TERM_COUNT = 16;
  private static final long MODULUS = 1L << Integer.SIZE;
  private static final int TERM_BYTES = 3 * Integer.BYTES;

  /** Above this share of its buckets, a column chunk is read whole, so that it can be cached. */
  private static final double MAX_SELECTIVITY = 0.5;

  /** The buckets for which {@code bucket * step + phase <= limit}, all unsigned modulo 2^32. */
  public record Term(int step, int phase, int limit) {
    /**
     * Returns a term that has every bucket within {@code margin} of an integer, where bucket b
     * extends from {@code start + b * width} to the start of the next.
     */
    public static Term aroundIntegers(double start, double width, double margin, int bucketCount) {
      // Rounding the step errs by up to half a unit of 2^-32 per bucket.
      double tolerance = margin + (bucketCount + 2) * 0x1p-32;
      double end = start + width + tolerance;
      return new Term(
          (int) Math.round(width * 0x1p32),
          (int) Math.round((end - Math.floor(end)) * 0x1p32),
          (int) Math.min(Math.round((width + 2 * tolerance) * 0x1p32), 0xFFFF_FFFFL));
    }

    /** Sets the bit of each of the term's buckets below {@code bucketCount}. */
    private void markBuckets(int bucketCount, long[] words) {
      long increment = Integer.toUnsignedLong(step);
      long maxPosition = Integer.toUnsignedLong(limit);
      long position = Integer.toUnsignedLong(phase);
      markRun(0, bucketCount, position, increment, maxPosition, words);
      if (increment == 0) {
        return;
      }
      // Each later run starts where the position wraps around, which is after one of two distances.
      long distance = MODULUS / increment;
      long remainder = MODULUS % increment;
      long bucket = Math.ceilDiv(MODULUS - position, increment);
      for (position += bucket * increment - MODULUS; bucket < bucketCount; ) {
        markRun((int) bucket, bucketCount, position, increment, maxPosition, words);
        position -= remainder;
        long borrow = position >> (Long.SIZE - 1);
        position += increment & borrow;
        bucket += distance - borrow;
      }
    }

    private static void markRun(
        int first, int end, long firstPosition, long increment, long maxPosition, long[] words) {
      long position = firstPosition;
      for (int bucket = first; position <= maxPosition && bucket < end; bucket++) {
        words[bucket >>> 6] |= 1L << bucket;
        position += increment;
      }
    }
  }

  public BucketFilter {
    terms = List.copyOf(terms);
  }

  /** Returns the union of the terms, or {@link #ALL} if that would exclude too little. */
  public static BucketFilter ofTerms(List<Term> terms) {
    BucketFilter filter = new BucketFilter(terms);
    return terms.size() > MAX_TERM_COUNT || filter.getSelectivity() > MAX_SELECTIVITY
        ? ALL
        : filter;
  }

  public BucketFilter unite(BucketFilter other) {
    if (isAll() || other.isAll()) {
      return ALL;
    }
    List<Term> union = new ArrayList<>(terms);
    for (Term term : other.terms) {
      if (!union.contains(term)) {
        union.add(term);
      }
    }
    return ofTerms(union);
  }

  public boolean isAll() {
    return terms.size() == 1 && terms.getFirst().limit() == -1;
  }

  /** Returns the share of a long run of buckets that the terms have, if they do not overlap. */
  public double getSelectivity() {
    double selectivity = 0;
    for (Term term : terms) {
      selectivity += Integer.toUnsignedLong(term.limit()) * 0x1p-32;
    }
    return selectivity;
  }

  /**
   * Writes the filter's buckets below {@code bucketCount} in ascending order; returns their count.
   */
  public int listBuckets(int bucketCount, int[] buckets) {
    long[] words = new long[Math.ceilDiv(bucketCount, Long.SIZE)];
    for (int term = 0; term < terms.size(); term++) {
      terms.get(term).markBuckets(bucketCount, words);
    }
    int count = 0;
    for (int word = 0; word < words.length; word++) {
      for (long bits = words[word]; bits != 0; bits &= bits - 1) {
        buckets[count++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
      }
    }
    return count;
  }

  public int getEncodedLength() {
    return 1 + terms.size() * TERM_BYTES;
  }

  /** Appends a u8 term count, and for each term its step, phase and limit as u32. */
  public void writeTo(ByteBuffer output) {
    output.put((byte) terms.size());
    terms.forEach(term -> output.putInt(term.step()).putInt(term.phase()).putInt(term.limit()));
  }

  /** Reads what {@link #writeTo} writes, or throws CORRUPT_DATA. */
  public static BucketFilter readFrom(ByteBuffer input) {
    int termCount = input.hasRemaining() ? input.get() : -1;
    if (termCount < 0 || termCount > Math.min(MAX_TERM_COUNT, input.remaining() / TERM_BYTES)) {
      throw new KelvinException(
          ErrorCode.CORRUPT_DATA,
          "a bucket filter has %d terms in %d bytes".formatted(termCount, input.remaining()));
    }
    Term[] terms = new Term[termCount];
    for (int index = 0; index < termCount; index++) {
      terms[index] = new Term(input.getInt(), input.getInt(), input.getInt());
    }
    return new BucketFilter(List.of(terms));
  }
}

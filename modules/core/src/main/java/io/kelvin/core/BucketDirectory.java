package io.kelvin.core;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.stream.IntStream;

/**
 * The layout of a column chunk that consists of buckets, of which a storage node can return a
 * subset without decoding them. A subset has the same layout. Reusable; not thread-safe.
 *
 * <pre>
 * the {@link BucketFilter} of the included buckets; ALL in a tile
 * u16       bucket count, including the excluded ones
 * u16       length of the next field
 * varint[]  the length of each included bucket
 * u8[]      the included buckets
 * a {@link ChecksumTrailer}
 * </pre>
 */
public final class BucketDirectory {
  public static final int MAX_BUCKET_COUNT = 16_384;

  private static final int MAX_VARINT_BYTES = 3;
  private static final int COUNT_BYTES = 2 * Short.BYTES;

  private static final int[] ALL_BUCKETS = IntStream.range(0, MAX_BUCKET_COUNT).toArray();

  private BucketFilter filter = BucketFilter.ALL;
  private int bucketCount;
  private int[] offsets = {};
  private int[] includedBuckets = {};
  private int[] listedBuckets = {};
  private int includedCount;
  private byte[] varints = {};
  private byte[] storedBytes = {};

  /** Returns the fields that precede the buckets, given the lengths of the included ones. */
  public static ByteBuffer createHeader(
      BucketFilter filter, int bucketCount, int[] lengths, int includedCount) {
    int varintStart = filter.getEncodedLength() + COUNT_BYTES;
    byte[] bytes = new byte[varintStart + includedCount * MAX_VARINT_BYTES];
    int end = varintStart;
    for (int index = 0; index < includedCount; index++) {
      int bits = lengths[index];
      for (; bits >= 0x80; bits >>>= 7) {
        bytes[end++] = (byte) (bits | 0x80);
      }
      bytes[end++] = (byte) bits;
    }
    ByteBuffer header = ByteBuffer.wrap(bytes, 0, end).order(ByteOrder.LITTLE_ENDIAN);
    filter.writeTo(header);
    return header.putChar((char) bucketCount).putChar((char) (end - varintStart)).rewind();
  }

  /**
   * Parses the directory of a column chunk, or throws CORRUPT_DATA. Keeps the buffer's position.
   */
  public void open(ByteBuffer columnBytes) {
    ByteBuffer input = columnBytes.slice().order(ByteOrder.LITTLE_ENDIAN);
    filter = BucketFilter.readFrom(input);
    checkField(input.remaining() >= COUNT_BYTES, "header");
    bucketCount = input.getChar();
    int varintLength = input.getChar();
    checkField(bucketCount <= MAX_BUCKET_COUNT, "bucket count");
    includedCount = filter.isAll() ? bucketCount : listBuckets(filter);
    includedBuckets = filter.isAll() ? ALL_BUCKETS : listedBuckets;
    checkField(
        varintLength <= Math.min(input.remaining(), includedCount * MAX_VARINT_BYTES), "length");
    if (offsets.length <= includedCount) {
      offsets = new int[includedCount + includedCount / 4 + 1];
      varints = new byte[offsets.length * MAX_VARINT_BYTES];
    }
    input.get(varints, 0, varintLength);
    readOffsets(varintLength, input.position(), input.limit() - ChecksumTrailer.LENGTH);
  }

  public BucketFilter getFilter() {
    return filter;
  }

  public int getBucketCount() {
    return bucketCount;
  }

  public int getIncludedCount() {
    return includedCount;
  }

  public int getIncludedBucket(int index) {
    return includedBuckets[index];
  }

  /** Returns where in the column chunk an included bucket starts, and the one before it ends. */
  public int getOffset(int index) {
    return offsets[index];
  }

  /**
   * Returns the buckets of {@code subset} from a stored column chunk, or all of them if that is
   * shorter. The result has the salt that the stored bytes imply, so it fails the reader's checksum
   * if they are corrupt. Throws CORRUPT_DATA if the directory is malformed.
   */
  public ByteBuffer selectBuckets(ByteBuffer columnBytes, BucketFilter subset) {
    open(columnBytes);
    checkField(filter.isAll(), "filter");
    int[] lengths = new int[listBuckets(subset)];
    int[] buckets = listedBuckets;
    int length = ChecksumTrailer.LENGTH;
    for (int index = 0; index < lengths.length; index++) {
      lengths[index] = offsets[buckets[index] + 1] - offsets[buckets[index]];
      length += lengths[index];
    }
    ByteBuffer header = createHeader(subset, bucketCount, lengths, lengths.length);
    if (header.remaining() + length >= columnBytes.remaining()) {
      return ByteBuffer.allocate(columnBytes.remaining()).put(columnBytes.duplicate()).flip();
    }
    ByteBuffer output = ByteBuffer.allocate(header.remaining() + length).put(header);
    copyBuckets(columnBytes, lengths, output.array(), output.position());
    ChecksumTrailer.writeTrailer(output.rewind(), ChecksumTrailer.recoverSalt(columnBytes));
    return output;
  }

  private int listBuckets(BucketFilter subset) {
    if (listedBuckets.length < bucketCount) {
      listedBuckets = new int[bucketCount + bucketCount / 4];
    }
    return subset.listBuckets(bucketCount, listedBuckets);
  }

  /** A bucket has about 16 bytes, so one copy of all costs less than a buffer's copy of each. */
  private void copyBuckets(ByteBuffer columnBytes, int[] lengths, byte[] output, int start) {
    int storedLength = columnBytes.remaining();
    if (storedBytes.length < storedLength) {
      storedBytes = new byte[storedLength + storedLength / 4];
    }
    columnBytes.get(columnBytes.position(), storedBytes, 0, storedLength);
    for (int index = 0, end = start; index < lengths.length; end += lengths[index++]) {
      System.arraycopy(storedBytes, offsets[listedBuckets[index]], output, end, lengths[index]);
    }
  }

  private void readOffsets(int varintLength, int start, int end) {
    byte[] input = varints;
    int[] output = offsets;
    long offset = start;
    int index = 0;
    int count = includedCount;
    // Most directories have only lengths of one byte, which need no position of their own.
    for (; index < count && input[index] >= 0; index++) {
      output[index] = (int) offset;
      offset += input[index];
    }
    int position = index;
    for (; index < count; index++) {
      output[index] = (int) offset;
      int next = input[position++];
      offset += next & 0x7F;
      for (int shift = 7; next < 0 && shift < 7 * MAX_VARINT_BYTES; shift += 7) {
        next = input[position++];
        offset += (next & 0x7FL) << shift;
      }
    }
    output[includedCount] = end;
    checkField(position == varintLength && offset == end, "sum of bucket lengths");
  }

  private static void checkField(boolean isValid, String field) {
    if (!isValid) {
      throw new KelvinException(
          ErrorCode.CORRUPT_DATA, "corrupt tile: a bucket directory has an invalid " + field);
    }
  }
}

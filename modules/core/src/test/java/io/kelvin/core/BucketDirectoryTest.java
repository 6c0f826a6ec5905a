package io.kelvin.core;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.BucketFilter.Term;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class BucketDirectoryTest {
  private static final int SALT = 12_345;
  private static final int[] LENGTHS = {0, 5, 127, 128, 300, 0, 1, 9, 2, 7};
  private static final BucketFilter EVERY_FOURTH =
      new BucketFilter(List.of(new Term(1 << 30, 0, 0)));

  private final BucketDirectory directory = new BucketDirectory();

  @Test
  void filterListsTheBucketsOfItsDefinition() {
    Random random = new Random(1);
    for (int attempt = 0; attempt < 2000; attempt++) {
      Term term =
          new Term(
              random.nextInt() >> random.nextInt(32),
              random.nextInt(),
              random.nextInt() >>> random.nextInt(9));
      int[] expected =
          IntStream.range(0, 500)
              .filter(
                  bucket ->
                      Integer.compareUnsigned(bucket * term.step() + term.phase(), term.limit())
                          <= 0)
              .toArray();
      assertArrayEquals(expected, listBuckets(new BucketFilter(List.of(term)), 500));
    }
  }

  @Test
  void termHasBothNeighboursOfAnIntegerOnABoundary() {
    int count = BucketDirectory.MAX_BUCKET_COUNT;
    for (int period : new int[] {5, 7, 30, 600, 9001}) {
      Term term = Term.aroundIntegers(-3, 1.0 / period, 0, count);
      assertArrayEquals(
          IntStream.range(0, count).filter(bucket -> (bucket + 1) % period <= 1).toArray(),
          listBuckets(BucketFilter.ofTerms(List.of(term)), count));
    }
  }

  @Test
  void unionBecomesAllOnceItExcludesLittle() {
    BucketFilter first = BucketFilter.ofTerms(List.of(Term.aroundIntegers(0.1, 0.2, 0, 10)));
    BucketFilter second = BucketFilter.ofTerms(List.of(Term.aroundIntegers(0.5, 0.2, 0, 10)));
    BucketFilter third = BucketFilter.ofTerms(List.of(Term.aroundIntegers(0.7, 0.2, 0, 10)));
    assertArrayEquals(new int[] {2, 4, 7, 9}, listBuckets(first.unite(second).unite(first), 10));
    assertTrue(first.unite(second).unite(third).isAll());
    assertTrue(first.unite(BucketFilter.ALL).isAll());
  }

  @Test
  void subsetHasItsBucketsAndTheChecksumOfTheWhole() {
    ByteBuffer subset = directory.selectBuckets(createColumn(), EVERY_FOURTH);
    CRC32C checksum = new CRC32C();
    checksum.update(subset.duplicate());
    assertEquals(ChecksumTrailer.getTotalChecksum(SALT), (int) checksum.getValue());
    directory.open(subset);
    assertEquals(3, directory.getIncludedCount());
    for (int index = 0; index < 3; index++) {
      assertEquals(4 * index, directory.getIncludedBucket(index));
      int offset = directory.getOffset(index);
      assertEquals(
          ByteBuffer.wrap(createBucket(4 * index)),
          subset.slice(offset, directory.getOffset(index + 1) - offset));
    }
  }

  @Test
  void corruptionOfAnyStoredByteIsDetected() {
    for (int bit = 0; bit < createColumn().remaining() * Byte.SIZE; bit++) {
      ByteBuffer column = createColumn();
      int offset = bit / Byte.SIZE;
      column.put(offset, (byte) (column.get(offset) ^ (1 << (bit % Byte.SIZE))));
      try {
        assertNotEquals(
            SALT, ChecksumTrailer.recoverSalt(directory.selectBuckets(column, EVERY_FOURTH)));
      } catch (KelvinException error) {
        assertEquals(ErrorCode.CORRUPT_DATA, error.getCode());
      }
    }
  }

  private static ByteBuffer createColumn() {
    ByteBuffer column = ByteBuffer.allocate(1000);
    column.put(
        BucketDirectory.createHeader(BucketFilter.ALL, LENGTHS.length, LENGTHS, LENGTHS.length));
    IntStream.range(0, LENGTHS.length).forEach(bucket -> column.put(createBucket(bucket)));
    ChecksumTrailer.writeTrailer(column.putInt(0).flip(), SALT);
    return column;
  }

  private static byte[] createBucket(int bucket) {
    byte[] bytes = new byte[LENGTHS[bucket]];
    new Random(bucket).nextBytes(bytes);
    return bytes;
  }

  private static int[] listBuckets(BucketFilter filter, int bucketCount) {
    int[] buckets = new int[bucketCount];
    return Arrays.copyOf(buckets, filter.listBuckets(bucketCount, buckets));
  }
}

package io.kelvin.executor.read;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.BucketFilter;
import io.kelvin.executor.cache.CacheDisk;
import io.kelvin.executor.cache.CacheFile;
import io.kelvin.executor.cache.LocalCacheFile;
import io.kelvin.executor.read.ChunkLease.Demand;
import io.kelvin.fakes.FakeLoop;
import io.kelvin.fakes.FakeNetwork;
import io.kelvin.format.TileIndex;
import io.kelvin.protocol.BlobHeader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskCacheTest {
  private static final long SMALL_CACHE_BYTES = 8 << 20;
  private static final long INDEX_RANGE_BYTES =
      (long) BlobHeader.LENGTH + FakeStorage.INDEX.getIndexLength();

  private static final BucketFilter SOME_BUCKETS =
      BucketFilter.ofTerms(List.of(BucketFilter.Term.aroundIntegers(0.3, 0.01, 0, 0)));

  @TempDir Path directory;

  private final FakeLoop clock = new FakeLoop();
  private final FakeNetwork network = new FakeNetwork(clock);
  private final FakeStorage storage = new FakeStorage(network, clock, "storage", 1_000_000);
  private LocalCacheFile file;
  private TestReader reader;
  private long diskDelayMillis;
  private long diskBytes = 1L << 30;

  @AfterEach
  void closeFile() throws IOException {
    file.close();
  }

  @Test
  void laterQueryReadsNeitherColumnsNorIndexesFromStorage() {
    startCache(SMALL_CACHE_BYTES);
    Demand first = readTiles(1, 3);
    assertEquals(new Demand(0, storage.servedBytes), first);
    assertEquals(new Demand(first.uncachedBytes(), 0), readTiles(1, 3));
    assertEquals(first.uncachedBytes(), storage.servedBytes);
  }

  @Test
  void prefetchedRangesAreCachedAndCachedOnesAreNotPrefetched() {
    startCache(SMALL_CACHE_BYTES);
    reader.source.getPrefetchBuffer().setCapacityBytes(SMALL_CACHE_BYTES);
    reader.afterPrefetch = () -> {};
    long expectedBytes = readTiles(1, 2).uncachedBytes();
    assertEquals(new Demand(expectedBytes, 0), readTiles(1, 2));
    assertEquals(expectedBytes, storage.servedBytes);
  }

  @Test
  void cacheThatIsClearedDuringAPrefetchIsNotRead() {
    startCache(SMALL_CACHE_BYTES);
    readTiles(1, 2);
    reader.afterPrefetch = reader.source::clear;
    assertEquals(2 * INDEX_RANGE_BYTES, readTiles(1, 2).cachedBytes());
  }

  @Test
  void overlappingSelectionsReadEachByteFromStorageOnce() {
    startCache(Long.MAX_VALUE);
    long expectedBytes = readTiles(1, 1).uncachedBytes();
    for (int chunkStride : new int[] {3, 1, 2, 4}) {
      reader.chunkStride = chunkStride;
      readTiles(2, 1);
    }
    assertEquals(2 * expectedBytes, storage.servedBytes);
  }

  @Test
  void bucketsAreNotCachedButACachedColumnServesThem() {
    startCache(SMALL_CACHE_BYTES);
    reader.lonFilter = SOME_BUCKETS;
    reader.expectedLonFilter = SOME_BUCKETS;
    readTiles(1, 1);
    long bucketBytes = readTiles(1, 1).uncachedBytes();
    reader.lonFilter = BucketFilter.ALL;
    reader.expectedLonFilter = BucketFilter.ALL;
    long columnBytes = readTiles(1, 1).uncachedBytes();
    assertEquals(0.01, (double) bucketBytes / (double) columnBytes, 0.003);
    reader.lonFilter = SOME_BUCKETS;
    assertEquals(0, readTiles(1, 1).uncachedBytes());
  }

  @Test
  void corruptColumnFailsAReadOfAnyOfItsBuckets() {
    startCache(SMALL_CACHE_BYTES);
    reader.lonFilter = SOME_BUCKETS;
    storage.bytes[FakeStorage.INDEX.getOffset(1, TileIndex.LAT_COLUMN) - 10]++;
    Throwable failure = assertThrows(CompletionException.class, () -> readTiles(1, 1));
    assertInstanceOf(UnreadableTilesException.class, failure.getCause());
    assertEquals(1, storage.verifyCount);
  }

  @Test
  void limitOfZeroKeepsIndexesForTheSameQueryOnly() {
    startCache(0);
    ChunkSource.CacheAccess access = reader.source.createCacheAccess(true);
    Demand first = readTiles(1, 1, access);
    readTiles(1, 1, access);
    assertEquals(1, storage.indexReadCount);
    assertEquals(first, readTiles(1, 1));
    assertEquals(0, getFileLength());
  }

  @Test
  void queryWithoutCacheReadsEverythingFromStorage() {
    startCache(Long.MAX_VALUE);
    assertEquals(readTiles(1, 2), readTiles(1, 2, reader.source.createCacheAccess(false)));
  }

  @Test
  void scanDoesNotEvictFrequentRanges() {
    startCache(SMALL_CACHE_BYTES);
    readTiles(100, 20);
    for (int count = 0; count < 3; count++) {
      readTiles(1, 3);
    }
    readTiles(100, 20);
    assertEquals(0, readTiles(1, 3).uncachedBytes());
    assertTrue(getFileLength() <= SMALL_CACHE_BYTES);
  }

  @Test
  void corruptOrTruncatedFileIsRefilled() throws IOException {
    startCache(SMALL_CACHE_BYTES);
    Demand first = readTiles(1, 3);
    for (int length : new int[] {(int) getFileLength(), 10}) {
      Files.write(directory.resolve("cache"), new byte[length]);
      assertEquals(first, readTiles(1, 3));
      assertEquals(0, readTiles(1, 3).uncachedBytes());
    }
  }

  @Test
  void failingDiskCausesMisses() throws IOException {
    startCache(SMALL_CACHE_BYTES);
    Demand first = readTiles(1, 3);
    file.close();
    assertEquals(first, readTiles(1, 3));
    assertEquals(first, readTiles(1, 3));
  }

  @Test
  void stalledDiskIsBypassedUntilItResponds() {
    startCache(SMALL_CACHE_BYTES);
    Demand first = readTiles(1, 3);
    diskDelayMillis = 60_000;
    long startMillis = clock.getMillis();
    for (int count = 0; count < 5; count++) {
      assertEquals(first, readTiles(1, 3));
    }
    assertTrue(clock.getMillis() - startMillis < 1_500);
    diskDelayMillis = 0;
    clock.runFor(60_000);
    assertEquals(0, readTiles(1, 3).uncachedBytes());
  }

  @Test
  void fileShrinksWithTheFreeDiskSpaceAndGrowsAgain() {
    startCache(Long.MAX_VALUE);
    readTiles(1, 6);
    diskBytes = 4 << 20;
    clock.runFor(2_000);
    assertEquals(2 << 20, getFileLength());
    assertTrue(readTiles(1, 6).cachedBytes() > 1 << 20);
    diskBytes = 1 << 30;
    clock.runFor(2_000);
    readTiles(1, 6);
    assertEquals(0, readTiles(1, 6).uncachedBytes());
  }

  @Test
  void indexesStayInMemoryWhileTasksLeaveTheirPoolFree() throws IOException {
    startCache(32 << 20);
    // Only memory can now serve an index.
    file.close();
    readTiles(1, 1);
    readTiles(1, 1);
    assertEquals(1, storage.indexReadCount);
    reader.freeIndexPoolBytes = 0;
    readTiles(1, 1);
    assertEquals(2, storage.indexReadCount);
  }

  @Test
  void indexesAndFileTogetherStayWithinTheLimit() {
    long maxBytes = 16 << 20;
    startCache(maxBytes);
    readTiles(1, 40);
    int indexCount = 5_000;
    IndexCache indexes = reader.source.indexCache;
    LongStream.range(0, indexCount).forEach(blobId -> indexes.putIndex(blobId, FakeStorage.INDEX));
    long keptCount =
        LongStream.range(0, indexCount).filter(id -> indexes.findIndex(id, 0) != null).count();
    long keptBytes = getFileLength() + keptCount * FakeStorage.INDEX.estimateHeapBytes();
    assertTrue(keptBytes <= maxBytes && keptBytes > 0.9 * maxBytes, keptBytes + " bytes");
  }

  @Test
  void queryWithoutCacheWritesNothingToTheFile() {
    startCache(Long.MAX_VALUE);
    readTiles(1, 2, reader.source.createCacheAccess(false));
    assertEquals(0, getFileLength());
  }

  @Test
  void clearDropsIndexesAndRanges() {
    startCache(Long.MAX_VALUE);
    Demand first = readTiles(1, 3);
    reader.source.clear();
    assertEquals(first, readTiles(1, 3));
    assertEquals(new Demand(first.uncachedBytes() - 3 * INDEX_RANGE_BYTES, 0), readTiles(1, 3));
  }

  @Test
  void queryFromBeforeAClearNeitherFillsNorReadsTheCaches() {
    startCache(Long.MAX_VALUE);
    ChunkSource.CacheAccess earlierAccess = reader.source.createCacheAccess(true);
    CompletableFuture<Demand> pendingRead = reader.readTiles(1, 3, 0, earlierAccess);
    reader.source.clear();
    clock.runFor(1_000);
    Demand uncached = pendingRead.resultNow();
    assertEquals(uncached, readTiles(1, 3));
    assertEquals(uncached, readTiles(1, 3, earlierAccess));
  }

  @Test
  void fileOfAnEarlierProcessIsDiscarded() throws IOException {
    Files.write(directory.resolve("cache"), new byte[1000]);
    startCache(Long.MAX_VALUE);
    assertEquals(0, getFileLength());
  }

  private void startCache(long maxBytes) {
    file = new LocalCacheFile(directory.resolve("cache"), 0);
    CacheDisk disk =
        new CacheDisk(new SmallDiskFile(), job -> clock.schedule(diskDelayMillis, job), maxBytes);
    reader =
        new TestReader(clock, network.connect("compute", clock), disk, List.of(storage.address));
    clock.runFor(10);
  }

  private long getFileLength() {
    return directory.resolve("cache").toFile().length();
  }

  private Demand readTiles(long firstBlobId, int tileCount) {
    return readTiles(firstBlobId, tileCount, reader.source.createCacheAccess(true));
  }

  private Demand readTiles(long firstBlobId, int tileCount, ChunkSource.CacheAccess access) {
    CompletableFuture<Demand> read = reader.readTiles(firstBlobId, tileCount, 0, access);
    clock.runUntil(read::isDone, 5_000);
    clock.runFor(10);
    return read.join();
  }

  /** The real file, on a disk of {@code diskBytes}. */
  private final class SmallDiskFile implements CacheFile {
    @Override
    public void read(long position, ByteBuffer destination) throws IOException {
      file.read(position, destination);
    }

    @Override
    public void write(long position, ByteBuffer[] sources) throws IOException {
      file.write(position, sources);
    }

    @Override
    public void truncate(long length) throws IOException {
      file.truncate(length);
    }

    @Override
    public long getMaxLength() throws IOException {
      return Math.min(diskBytes, file.getMaxLength());
    }
  }
}

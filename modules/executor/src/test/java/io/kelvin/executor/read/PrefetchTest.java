package io.kelvin.executor.read;

import static io.kelvin.executor.read.FakeStorage.INDEX;
import static io.kelvin.executor.read.PrefetchBuffer.PAGE_LENGTH;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.BucketFilter;
import io.kelvin.executor.cache.CacheDisk;
import io.kelvin.executor.cache.LocalCacheFile;
import io.kelvin.fakes.FakeLoop;
import io.kelvin.fakes.FakeNetwork;
import io.kelvin.protocol.proto.ReadBlobsResponse;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs that prefetch their input. {@link TestReader} compares every byte. */
class PrefetchTest {
  private static final int TILE_COUNT = 3;

  @TempDir private static Path directory;

  private final FakeLoop clock = new FakeLoop();
  private final FakeNetwork network = new FakeNetwork(clock);
  private final List<FakeStorage> nodes =
      IntStream.range(0, 2)
          .mapToObj(id -> new FakeStorage(network, clock, "storage" + id, 1_000_000))
          .toList();
  private final FakeNetwork.Endpoint endpoint = network.connect("compute", clock);
  private final TestReader reader =
      new TestReader(
          clock,
          endpoint,
          new CacheDisk(new LocalCacheFile(directory.resolve("cache"), 0), clock, 0),
          nodes.stream().map(node -> node.address).toList());
  private final PrefetchBuffer buffer = reader.source.getPrefetchBuffer();
  private long prefetchedBytes;

  @BeforeEach
  void enablePrefetch() {
    nodes.forEach(node -> node.disk.readMillis = 10);
    buffer.setCapacityBytes(64 << 20);
    reader.afterPrefetch = () -> prefetchedBytes = countServedBytes();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void prefetchedBytesAreReadOnceAndTheirPagesAreReused(boolean selectsBuckets) {
    if (selectsBuckets) {
      reader.lonFilter =
          BucketFilter.ofTerms(List.of(BucketFilter.Term.aroundIntegers(0.3, 0.01, 0, 0)));
      reader.expectedLonFilter = reader.lonFilter;
    }
    readTiles().join();
    assertEquals(prefetchedBytes, countServedBytes());
    long heapBytes = buffer.getHeapBytes();
    assertTrue(heapBytes > 0);
    readTiles().join();
    assertEquals(heapBytes, buffer.getHeapBytes());
  }

  @Test
  void prefetchedInputIsRestoredIntoPayloadsNoLongerThanARead() {
    CompletableFuture<?> read = reader.readTiles(1, 20, 0, reader.source.createCacheAccess(false));
    clock.runUntil(read::isDone, 5_000);
    read.join();
    assertEquals(prefetchedBytes, countServedBytes());
    assertTrue(prefetchedBytes > 4L * ReadUnits.MAX_READ_LENGTH);
    int maxLength = endpoint.getPayloads().getMaxPayloadLength();
    assertTrue(maxLength <= ReadUnits.MAX_READ_LENGTH, maxLength + " bytes");
    assertEquals(0, endpoint.getPayloads().getOpenBytes());
  }

  @Test
  void inputThatIsDroppedAfterItsPrefetchIsReadAgain() {
    reader.afterPrefetch =
        () -> {
          prefetchedBytes = countServedBytes();
          buffer.setCapacityBytes(0);
        };
    readTiles().join();
    assertEquals(0, buffer.getHeapBytes());
    assertEquals(2, (double) countServedBytes() / (double) prefetchedBytes, 0.01);
  }

  @Test
  void inputBeyondTheCapacityIsReadWithoutTheBuffer() {
    buffer.setCapacityBytes(1 << 20);
    readTiles().join();
    assertTrue(buffer.getHeapBytes() <= 1 << 20);
    assertTrue(countServedBytes() > prefetchedBytes);
  }

  @Test
  void lateResponseOfAHedgedPrefetchLeavesItsRangeToTheNextRead() {
    List<Replica> replicas =
        nodes.stream().map(node -> reader.source.reader.getReplica(node.address)).toList();
    nodes.forEach(node -> node.disk.isHung = true);
    TileRange range = new TileRange.Columns(new TileReplicas(1, replicas), INDEX, 0, 1);
    ReplicaReader.Reads reads = reader.source.reader.new Reads(0, TestReader.PROBE_TIMEOUT_MILLIS);
    reads.prefetchInto(buffer.openArea(0));
    CompletableFuture<?> read = reads.readRanges(List.of(range));
    clock.runUntil(() -> replicas.stream().allMatch(replica -> replica.pendingBytes > 0), 2_000);
    nodes.getFirst().disk.isHung = false;
    clock.runUntil(read::isDone, 1_000);
    range.markPrefetched(-1, 0);
    nodes.getLast().disk.isHung = false;
    clock.runUntil(() -> replicas.getLast().pendingBytes == 0, 1_000);
    assertTrue(nodes.getLast().servedBytes > 0);
    assertFalse(range.isRead());
  }

  @Test
  void replicasThatAreCorruptInDifferentChunksStillGiveTheInput() {
    nodes.getFirst().bytes[INDEX.getEntryStart(0) + 100] ^= 1;
    nodes.getLast().bytes[INDEX.getEntryStart(1) + 100] ^= 1;
    readTiles().join();
    assertTrue(nodes.stream().allMatch(node -> node.verifyCount > 0));
  }

  @Test
  void chunkThatIsCorruptOnEveryReplicaFailsTheRead() {
    nodes.forEach(node -> node.bytes[INDEX.getEntryStart(0) + 100] ^= 1);
    assertInstanceOf(UnreadableTilesException.class, readTiles().exceptionNow());
  }

  @Test
  void bufferDropsTheLeastUrgentInputFirst() {
    buffer.setCapacityBytes(4 * PAGE_LENGTH);
    PrefetchBuffer.Area urgent = buffer.openArea(1);
    PrefetchBuffer.Area late = buffer.openArea(2);
    ByteBuffer bytes = ByteBuffer.wrap(FakeStorage.TILE_BYTES, 7, PAGE_LENGTH + 1).slice();
    assertEquals(0, late.appendBytes(bytes));
    assertEquals(0, urgent.appendBytes(bytes));
    int position = urgent.appendBytes(bytes);
    ByteBuffer copy = ByteBuffer.allocate(bytes.remaining());
    assertFalse(late.tryReadBytes(0, copy));
    assertEquals(-1, late.appendBytes(bytes));
    assertTrue(urgent.tryReadBytes(position, copy));
    assertEquals(bytes, copy);
  }

  @Test
  void jobsPrefetchOnlyWhileTheDisksHaveAQueue() {
    readTiles().join();
    clock.runFor(5_000);
    assertEquals(0, reader.source.getPrefetchBytes());
    nodes.forEach(node -> IntStream.range(0, 200).forEach(_ -> node.disk.loadBytes(1 << 20)));
    reader.readTiles(9, 1, 0, reader.source.createCacheAccess(false));
    clock.runFor(500);
    assertEquals(64 << 20, reader.source.getPrefetchBytes());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100, 10_000})
  void queueThatThePageCacheServesStartsNoPrefetch(int readMicros) {
    Replica replica = reader.source.reader.getReplica(nodes.getFirst().address);
    replica.recordLoad(
        ReadBlobsResponse.newBuilder()
            .setDiskBacklogMillis(1_000)
            .setDiskReadMicros(readMicros)
            .build(),
        clock.getMillis());
    reader.source.getDiskLoad().recordResponse(replica);
    assertEquals(readMicros == 1 ? 0 : 64 << 20, reader.source.getPrefetchBytes());
  }

  @Test
  void everySelectionIsCutAtTheSameOffsets() {
    int entryCount = INDEX.getChunkCount() * INDEX.getColumnCount();
    ReadUnits cursor = new ReadUnits(INDEX);
    int[] units = IntStream.range(0, entryCount).map(cursor::findUnitNumber).toArray();
    assertTrue(units[0] < units[entryCount - 1]);
    int[] unitLengths = new int[entryCount];
    for (int entry = 0; entry < entryCount; entry++) {
      assertEquals(units[entry], new ReadUnits(INDEX).findUnitNumber(entry));
      unitLengths[units[entry]] += INDEX.getEntryStart(entry + 1) - INDEX.getEntryStart(entry);
      assertTrue(unitLengths[units[entry]] <= ReadUnits.MAX_LENGTH);
    }
  }

  private CompletableFuture<?> readTiles() {
    CompletableFuture<?> read =
        reader.readTiles(1, TILE_COUNT, 0, reader.source.createCacheAccess(false));
    clock.runUntil(read::isDone, 5_000);
    return read;
  }

  private long countServedBytes() {
    return nodes.stream().mapToLong(node -> node.servedBytes).sum();
  }
}

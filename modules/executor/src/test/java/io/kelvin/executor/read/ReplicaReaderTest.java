package io.kelvin.executor.read;

import static io.kelvin.executor.read.FakeStorage.INDEX;
import static io.kelvin.executor.read.FakeStorage.TILE_BYTES;
import static io.kelvin.executor.read.TestReader.PROBE_TIMEOUT_MILLIS;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.BucketFilter;
import io.kelvin.executor.cache.CacheDisk;
import io.kelvin.executor.cache.LocalCacheFile;
import io.kelvin.executor.peer.Peers;
import io.kelvin.fakes.FakeLoop;
import io.kelvin.fakes.FakeNetwork;
import io.kelvin.format.TileIndex;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.proto.ReadBlobsRequest;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaReaderTest {
  @TempDir static Path directory;

  private final FakeLoop clock = new FakeLoop();
  private final FakeNetwork network = new FakeNetwork(clock);
  private final FakeStorage fast = new FakeStorage(network, clock, "fast", 40_000);
  private final FakeStorage slow = new FakeStorage(network, clock, "slow", 10_000);
  private final FaultyTransport transport = new FaultyTransport(network.connect("compute", clock));
  private final TestReader reader =
      new TestReader(
          clock,
          transport,
          new CacheDisk(new LocalCacheFile(directory.resolve("cache"), 0), clock, 0),
          List.of(fast.address, slow.address));
  private long linkIdleMillis;

  @Test
  void keepsReplicasOfUnequalSpeedBusyUntilTheEnd() {
    CompletableFuture<?> read = readTiles(200, 0);
    long millis = clock.runUntil(read::isDone, 60_000);
    read.join();
    long idealMillis = (fast.servedBytes + slow.servedBytes) / 50_000;
    assertTrue(millis < idealMillis * 1.1, millis + " ms, ideally " + idealMillis);
  }

  @Test
  void rangesOfOneDiskReadShareARequest() {
    reader.chunkStride = 3;
    List<Long> requestedIds = new ArrayList<>();
    network.addObserver(
        new FakeNetwork.Observer() {
          @Override
          public void onRequest(FakeNetwork.Call call) {
            if (call.request() instanceof ReadBlobsRequest request) {
              requestedIds.addAll(Set.copyOf(request.getIdsList()));
            }
          }
        });
    CompletableFuture<?> read = readColumns(30);
    clock.runUntil(read::isDone, 60_000);
    read.resultNow();
    assertEquals(30, requestedIds.size());
  }

  @Test
  void bucketsFarOverTheirEstimateEndTheReads() {
    fast.obeysLimits = false;
    slow.obeysLimits = false;
    // The term has every bucket, and a selectivity near 0.
    reader.lonFilter = new BucketFilter(List.of(new BucketFilter.Term(0, 0, 1)));
    CompletableFuture<?> read = readColumns(20);
    clock.runUntil(read::isDone, 60_000);
    assertInstanceOf(DenseBucketsException.class, read.exceptionNow());
    assertEquals(0, reader.source.reader.getReplica(fast.address).pendingBytes);
    assertEquals(0, reader.source.reader.getReplica(slow.address).pendingBytes);
  }

  @Test
  void bucketsStayWithinTheirReservation() {
    reader.lonFilter = new BucketFilter(List.of(new BucketFilter.Term(0, 0, 1)));
    CompletableFuture<?> read = readColumns(20);
    clock.runUntil(read::isDone, 60_000);
    assertInstanceOf(DenseBucketsException.class, read.exceptionNow());
    long servedBytes = fast.servedBytes + slow.servedBytes;
    assertTrue(
        servedBytes <= reader.reservedBytes,
        "a job that reserved %d bytes received %d".formatted(reader.reservedBytes, servedBytes));
  }

  @Test
  void shortQueryOvertakesALongOne() {
    CompletableFuture<?> longRead = readTiles(200, 10_000);
    clock.runFor(500);
    // The slow replica takes 52 ms for the range in progress, and as long for the short query's.
    clock.runUntil(readColumns(1)::isDone, 120);
    assertTrue(clock.runUntil(longRead::isDone, 60_000) > 1_000);
  }

  @Test
  void readsCorruptRangesFromTheOtherReplica() {
    for (int offset = INDEX.getIndexLength(); offset < fast.bytes.length; offset++) {
      fast.bytes[offset] ^= 1;
    }
    CompletableFuture<?> read = readTiles(4, 0);
    clock.runFor(5_000);
    read.resultNow();
    assertTrue(fast.verifyCount > 0);
    assertEquals(0, slow.verifyCount);
  }

  @Test
  void readsACorruptIndexFromTheOtherReplica() {
    // The corrupt replica is then tried first.
    reader.source.reader.getReplica(slow.address).markOverdue(clock.getMillis());
    fast.bytes[30] ^= 1;
    CompletableFuture<?> read = readTiles(1, 0);
    clock.runFor(5_000);
    read.resultNow();
    assertEquals(List.of(1, 0), List.of(fast.verifyCount, slow.verifyCount));
  }

  @Test
  void failsWithinTwoProbeTimeoutsHoweverManyRangesWait() {
    network.requestDelayMillis = _ -> -1;
    CompletableFuture<?> read = readColumns(100);
    clock.runUntil(read::isDone, 3 * PROBE_TIMEOUT_MILLIS);
    assertInstanceOf(UnreadableTilesException.class, read.exceptionNow());
  }

  @Test
  void namesTheTileWhoseIndexIsCorruptOnEveryReplica() {
    fast.bytes[30] ^= 1;
    slow.bytes[40] ^= 1;
    CompletableFuture<?> read = readTiles(1, 0);
    clock.runUntil(read::isDone, 1_000);
    assertArrayEquals(
        new long[] {1},
        assertInstanceOf(UnreadableTilesException.class, read.exceptionNow()).blobIds);
  }

  @Test
  void rejectsTheIntactIndexOfAnotherTile() {
    fast.headerIdOffset = 1;
    slow.headerIdOffset = 1;
    CompletableFuture<?> read = readTiles(1, 0);
    clock.runUntil(read::isDone, 1_000);
    assertInstanceOf(UnreadableTilesException.class, read.exceptionNow());
    clock.runFor(10);
    assertEquals(List.of(1, 1), List.of(fast.verifyCount, slow.verifyCount));
  }

  @Test
  void resendsLostRequestsToTheLastReplica() {
    reader.addresses = List.of(fast.address);
    network.requestDelayMillis = _ -> -1;
    CompletableFuture<?> read = readColumns(20);
    clock.runFor(10);
    network.requestDelayMillis = _ -> 1;
    clock.runUntil(read::isDone, 5 * PROBE_TIMEOUT_MILLIS);
    read.resultNow();
  }

  @Test
  void resendDoesNotDelayTheFailureIfBothReplicasStall() {
    // The ping time decides whether the resend is due before the second stall is detected.
    for (int pingMillis = 0; pingMillis < 100; pingMillis += 5) {
      new ReplicaReaderTest().assertStalledReadFails(pingMillis);
    }
  }

  /** Drops every read, while pings pass. */
  private void assertStalledReadFails(int pingMillis) {
    network.requestDelayMillis =
        call -> call.method().equals(BlobMethods.READ_BLOBS) ? -1 : pingMillis;
    CompletableFuture<?> read = readTiles(1, 0);
    clock.runUntil(read::isDone, 5 * PROBE_TIMEOUT_MILLIS);
    assertInstanceOf(UnreadableTilesException.class, read.exceptionNow());
  }

  @Test
  void readOfTheLastReplicaTimesOutWhileTheBulkThreadIsBlocked() {
    transport.isBulkThreadBlocked = true;
    reader.addresses = List.of(fast.address);
    CompletableFuture<?> read = readColumns(1);
    long millis = clock.runUntil(read::isDone, Peers.CALL_TIMEOUT_MILLIS + 10_000);
    assertTrue(millis >= Peers.CALL_TIMEOUT_MILLIS, millis + " ms");
    assertInstanceOf(UnreadableTilesException.class, read.exceptionNow());

    clock.runUntil(readColumns(1)::isCompletedExceptionally, 5 * PROBE_TIMEOUT_MILLIS);

    transport.isBulkThreadBlocked = false;
    read = readColumns(1);
    clock.runUntil(read::isDone, PROBE_TIMEOUT_MILLIS);
    read.resultNow();
  }

  @Test
  void readsOverASaturatedLinkThatLosesProbes() {
    transport.isReceivingSlowly = true;
    linkIdleMillis = clock.getMillis();
    // Each response with ranges takes the link for 12 s, and pings pass in 2 of every 10 s.
    network.responseDelayMillis =
        call -> {
          if (!call.method().equals(BlobMethods.READ_BLOBS)) {
            return Math.floorMod(clock.getMillis(), 10_000) < 2_000 ? 1 : -1;
          }
          int transferMillis = ((ReadBlobsRequest) call.request()).getIdsCount() > 0 ? 12_000 : 1;
          linkIdleMillis = Math.max(linkIdleMillis, clock.getMillis()) + transferMillis;
          return linkIdleMillis - clock.getMillis();
        };
    CompletableFuture<?> read = readColumns(3);
    clock.runUntil(read::isDone, 600_000);
    read.resultNow();
    assertTrue(fast.servedBytes + slow.servedBytes <= 2L * 3 * TILE_BYTES.length);
  }

  @Test
  void slowResponsesOfOtherNodesDoNotHideUnreachableReplicas() {
    transport.isReceivingSlowly = true;
    network.requestDelayMillis = _ -> -1;
    CompletableFuture<?> read = readColumns(100);
    clock.runUntil(read::isDone, Peers.CALL_TIMEOUT_MILLIS + 5 * PROBE_TIMEOUT_MILLIS);
    assertInstanceOf(UnreadableTilesException.class, read.exceptionNow());
  }

  @Test
  void hedgesOverdueRangesAtTheOtherReplica() {
    slow.freeMillis = clock.getMillis() + 2_500;
    CompletableFuture<?> read = readColumns(4);
    clock.runUntil(read::isDone, 400);
    read.resultNow();
    assertTrue(slow.servedBytes > 0);
    clock.runFor(5_000);
    assertEquals(0, reader.source.reader.getReplica(slow.address).pendingBytes);
  }

  @Test
  void usesTheOverdueResponseIfTheHedgeIsCorrupt() {
    Arrays.fill(fast.bytes, (byte) 0);
    slow.freeMillis = clock.getMillis() + 1_000;
    CompletableFuture<?> read = readTiles(4, 0);
    clock.runUntil(read::isDone, 5_000);
    read.join();
  }

  @Test
  void readsEachRangeOnceWhileResponsesArrive() {
    CompletableFuture<ChunkLease.Demand> read = readTiles(200, 0);
    clock.runUntil(read::isDone, 60_000);
    assertEquals(read.join().uncachedBytes(), fast.servedBytes + slow.servedBytes);
  }

  @Test
  void readsATileWhoseColumnChunksAreEachIntactOnSomeReplica() {
    for (int chunk = 0; chunk < INDEX.getChunkCount(); chunk++) {
      (chunk % 2 == 0 ? fast : slow).bytes[INDEX.getOffset(chunk, TileIndex.LAT_COLUMN)] ^= 1;
    }
    fast.bytes[INDEX.getOffset(0, TileIndex.LON_COLUMN)] ^= 1;
    CompletableFuture<?> read = readTiles(2, 0);
    clock.runFor(2_000);
    read.resultNow();
    assertEquals(List.of(2, 2), List.of(fast.verifyCount, slow.verifyCount));
  }

  @Test
  void reportsAsDamagedOnlyATileThatNodesReturnedCorrupt() {
    int offset = INDEX.getOffset(1, TileIndex.LAT_COLUMN);
    fast.bytes[offset] ^= 1;
    slow.bytes[offset] ^= 1;
    assertArrayEquals(new long[] {1}, awaitFailure(readTiles(1, 0)).damagedBlobIds);

    reader.chunkStride = 2;
    CompletableFuture<?> readOfOtherChunks = readTiles(1, 0);
    clock.runFor(1_000);
    readOfOtherChunks.resultNow();

    network.requestDelayMillis = _ -> -1;
    UnreadableTilesException failure = awaitFailure(readTiles(1, 0));
    assertArrayEquals(new long[] {1}, failure.blobIds);
    assertArrayEquals(new long[0], failure.damagedBlobIds);
  }

  private UnreadableTilesException awaitFailure(CompletableFuture<?> read) {
    clock.runUntil(read::isDone, 5 * PROBE_TIMEOUT_MILLIS);
    return assertInstanceOf(UnreadableTilesException.class, read.exceptionNow());
  }

  /** Reads tiles whose indexes are in memory. */
  private CompletableFuture<?> readColumns(int tileCount) {
    ChunkSource.CacheAccess access = reader.source.createCacheAccess(false);
    for (int blobId = 1; blobId <= tileCount; blobId++) {
      reader.source.indexCache.putIndex(blobId, INDEX);
    }
    return reader.readTiles(1, tileCount, 0, access);
  }

  private CompletableFuture<ChunkLease.Demand> readTiles(int tileCount, long deferralMillis) {
    return reader.readTiles(1, tileCount, deferralMillis, reader.source.createCacheAccess(false));
  }
}

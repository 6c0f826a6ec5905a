package io.kelvin.executor;

import static io.kelvin.executor.FakeStorage.INDEX;
import static io.kelvin.executor.FakeStorage.TILE_BYTES;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.fakes.FakeLoop;
import io.kelvin.fakes.FakeNetwork;
import io.kelvin.format.TileIndex;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.proto.NodeInfo;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReplicaReaderTest {
  private static final long PROBE_TIMEOUT_MILLIS = 1_000;

  private final FakeLoop clock = new FakeLoop();
  private final FakeNetwork network = new FakeNetwork(clock);
  private final FaultyTransport transport = new FaultyTransport(network.connect("compute", clock));
  private final ReplicaReader reader =
      new ReplicaReader(
          new ExecutorContext(
              NodeInfo.getDefaultInstance(),
              clock,
              transport,
              Runnable::run,
              Runnable::run,
              new SplittableRandom(1),
              Path.of(""),
              (_, _) -> new CompletableFuture<>()),
          new Peers(transport, clock));
  private final FakeStorage fast = new FakeStorage(network, clock, "fast", 40_000);
  private final FakeStorage slow = new FakeStorage(network, clock, "slow", 10_000);
  private long linkIdleMillis;

  @Test
  void keepsReplicasOfUnequalSpeedBusyUntilTheEnd() {
    CompletableFuture<?> read = readTiles(1, createTiles(200));
    long millis = clock.runUntil(read::isDone, 60_000);
    read.resultNow();
    long idealMillis = (fast.servedBytes + slow.servedBytes) / 50_000;
    assertTrue(millis < idealMillis * 1.1, millis + " ms, ideally " + idealMillis);
  }

  @Test
  void shortQueryOvertakesTheUnsentRangesOfALongOne() {
    CompletableFuture<?> longRead = readTiles(1000, createTiles(200));
    clock.runFor(500);
    // The slow replica takes 52 ms for the range in progress, and as long for the short query's.
    clock.runUntil(readTiles(0.01, createTiles(1))::isDone, 120);
    assertTrue(clock.runUntil(longRead::isDone, 60_000) > 1_000);
  }

  @Test
  void readsCorruptRangesFromTheOtherReplica() {
    for (int offset = 0; offset < fast.bytes.length; offset++) {
      fast.bytes[offset] ^= 1;
    }
    List<TileInput> tiles = createTiles(4);
    clock.runUntil(readTiles(1, tiles)::isDone, 5_000);
    clock.runFor(10);
    assertTrue(fast.verifyCount > 0);
    assertEquals(0, slow.verifyCount);
    assertColumnsAreIntact(tiles);
  }

  @Test
  void failsWithinTwoProbeTimeoutsHoweverManyRangesWait() {
    network.requestDelayMillis = _ -> -1;
    CompletableFuture<?> read = readTiles(1, createTiles(100));
    clock.runUntil(read::isDone, 3 * PROBE_TIMEOUT_MILLIS);
    assertInstanceOf(ReplicaReader.UnreadableTilesException.class, read.exceptionNow());
  }

  @Test
  void namesTheTileWhoseIndexIsCorruptOnEveryReplica() {
    fast.bytes[30] ^= 1;
    slow.bytes[40] ^= 1;
    TileRange range = new TileRange.Index(createTiles(1).getFirst(), INDEX.getIndexLength());
    CompletableFuture<?> read = createReads(1).readRanges(List.of(range));
    clock.runUntil(read::isDone, 1_000);
    assertArrayEquals(
        new long[] {1},
        assertInstanceOf(ReplicaReader.UnreadableTilesException.class, read.exceptionNow())
            .blobIds);
  }

  @Test
  void rejectsTheIntactIndexOfAnotherTile() {
    fast.idShift = 1;
    slow.idShift = 1;
    TileRange range = new TileRange.Index(createTiles(1).getFirst(), INDEX.getIndexLength());
    CompletableFuture<?> read = createReads(1).readRanges(List.of(range));
    clock.runUntil(read::isDone, 1_000);
    assertInstanceOf(ReplicaReader.UnreadableTilesException.class, read.exceptionNow());
    clock.runFor(10);
    assertEquals(List.of(1, 1), List.of(fast.verifyCount, slow.verifyCount));
  }

  @Test
  void resendsLostRequestsToTheLastReplica() {
    List<TileInput> tiles = createTiles(20);
    tiles.forEach(tile -> tile.usableReplicas.removeLast());
    network.requestDelayMillis = _ -> -1;
    CompletableFuture<?> read = readTiles(1, tiles);
    clock.runFor(10);
    network.requestDelayMillis = _ -> 1;
    clock.runUntil(read::isDone, 5 * PROBE_TIMEOUT_MILLIS);
    read.resultNow();
    assertColumnsAreIntact(tiles);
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
    TileRange range = new TileRange.Index(createTiles(1).getFirst(), INDEX.getIndexLength());
    CompletableFuture<?> read = createReads(1).readRanges(List.of(range));
    clock.runUntil(read::isDone, 5 * PROBE_TIMEOUT_MILLIS);
    assertInstanceOf(ReplicaReader.UnreadableTilesException.class, read.exceptionNow());
  }

  @Test
  void readOfTheLastReplicaTimesOutWhileTheBulkThreadIsBlocked() {
    transport.isBulkThreadBlocked = true;
    List<TileInput> tiles = createTiles(1);
    tiles.getFirst().usableReplicas.removeLast();
    CompletableFuture<?> read = readTiles(1, tiles);
    long millis = clock.runUntil(read::isDone, Peers.CALL_TIMEOUT_MILLIS + 10_000);
    assertTrue(millis >= Peers.CALL_TIMEOUT_MILLIS, millis + " ms");
    assertInstanceOf(ReplicaReader.UnreadableTilesException.class, read.exceptionNow());

    tiles = createTiles(1);
    tiles.getFirst().usableReplicas.removeLast();
    clock.runUntil(readTiles(1, tiles)::isCompletedExceptionally, 5 * PROBE_TIMEOUT_MILLIS);

    transport.isBulkThreadBlocked = false;
    tiles = createTiles(1);
    tiles.getFirst().usableReplicas.removeLast();
    clock.runUntil(readTiles(1, tiles)::isDone, PROBE_TIMEOUT_MILLIS);
    assertColumnsAreIntact(tiles);
  }

  @Test
  void readsOverASaturatedLinkThatLosesProbes() {
    transport.isReceivingSlowly = true;
    linkIdleMillis = clock.getMillis();
    // Each response takes the link for 12 s, and probes pass in 2 of every 10 s.
    network.responseDelayMillis =
        call -> {
          if (!call.method().equals(BlobMethods.READ_BLOBS)) {
            return Math.floorMod(clock.getMillis(), 10_000) < 2_000 ? 1 : -1;
          }
          linkIdleMillis = Math.max(linkIdleMillis, clock.getMillis()) + 12_000;
          return linkIdleMillis - clock.getMillis();
        };
    List<TileInput> tiles = createTiles(3);
    CompletableFuture<?> read = readTiles(1, tiles);
    clock.runUntil(read::isDone, 600_000);
    read.resultNow();
    assertColumnsAreIntact(tiles);
    assertTrue(fast.servedBytes + slow.servedBytes <= 2L * tiles.size() * TILE_BYTES.length);
  }

  @Test
  void slowResponsesOfOtherNodesDoNotHideUnreachableReplicas() {
    transport.isReceivingSlowly = true;
    network.requestDelayMillis = _ -> -1;
    CompletableFuture<?> read = readTiles(1, createTiles(100));
    clock.runUntil(read::isDone, Peers.CALL_TIMEOUT_MILLIS + 5 * PROBE_TIMEOUT_MILLIS);
    assertInstanceOf(ReplicaReader.UnreadableTilesException.class, read.exceptionNow());
  }

  @Test
  void hedgesOverdueRangesAtTheOtherReplica() {
    slow.freeMillis = clock.getMillis() + 2_500;
    List<TileInput> tiles = createTiles(4);
    CompletableFuture<?> read = readTiles(1, tiles);
    clock.runUntil(read::isDone, 2 * HedgeTimer.MIN_TIMEOUT_MILLIS);
    read.resultNow();
    assertTrue(slow.servedBytes > 0);
    assertColumnsAreIntact(tiles);
    clock.runFor(5_000);
    assertEquals(0, reader.getReplica(slow.address).getLoad());
  }

  @Test
  void usesTheOverdueResponseIfTheHedgeIsCorrupt() {
    Arrays.fill(fast.bytes, (byte) 0);
    slow.freeMillis = clock.getMillis() + 1_000;
    List<TileInput> tiles = createTiles(4);
    CompletableFuture<?> read = readTiles(1, tiles);
    clock.runUntil(read::isDone, 5_000);
    read.resultNow();
    assertColumnsAreIntact(tiles);
  }

  @Test
  void readsEachRangeOnceWhileResponsesArrive() {
    clock.runUntil(readTiles(1, createTiles(200))::isDone, 60_000);
    long bytesPerTile =
        createTiles(1).getFirst().createRanges().stream().mapToLong(range -> range.length).sum();
    assertEquals(200 * bytesPerTile, fast.servedBytes + slow.servedBytes);
  }

  private static void assertColumnsAreIntact(List<TileInput> tiles) {
    for (TileInput tile : tiles) {
      for (int chunk = 0; chunk < INDEX.getChunkCount(); chunk++) {
        int column = TileIndex.LON_COLUMN;
        assertEquals(
            ByteBuffer.wrap(
                TILE_BYTES, INDEX.getOffset(chunk, column), INDEX.getLength(chunk, column)),
            tile.getColumn(chunk, column));
      }
    }
  }

  private List<TileInput> createTiles(int tileCount) {
    List<TileInput> tiles = new ArrayList<>();
    for (int id = 1; id <= tileCount; id++) {
      List<Replica> replicas =
          List.of(reader.getReplica(fast.address), reader.getReplica(slow.address));
      TileInput tile = new TileInput(id, INDEX.getIndexLength(), new ArrayList<>(replicas));
      tile.setIndex(INDEX);
      for (int chunk = 0; chunk < INDEX.getChunkCount(); chunk++) {
        tile.selectColumn(chunk, TileIndex.LAT_COLUMN);
        tile.selectColumn(chunk, TileIndex.LON_COLUMN);
      }
      tiles.add(tile);
    }
    return tiles;
  }

  private ReplicaReader.Reads createReads(double coreSeconds) {
    return reader.new Reads(new QueryFlow("user", coreSeconds), PROBE_TIMEOUT_MILLIS);
  }

  private CompletableFuture<?> readTiles(double coreSeconds, List<TileInput> tiles) {
    return createReads(coreSeconds)
        .readRanges(tiles.stream().flatMap(tile -> tile.createRanges().stream()).toList());
  }
}

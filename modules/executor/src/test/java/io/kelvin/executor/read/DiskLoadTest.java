package io.kelvin.executor.read;

import static io.kelvin.executor.read.FakeStorage.INDEX;
import static io.kelvin.executor.read.TestReader.PROBE_TIMEOUT_MILLIS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.executor.peer.Peers;
import io.kelvin.fakes.FakeLoop;
import io.kelvin.fakes.FakeNetwork;
import io.kelvin.protocol.proto.ReadState;
import io.kelvin.transport.Transport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One reader against storage nodes whose hard disks are busy, slow or hung. */
class DiskLoadTest {
  private static final int READ_MILLIS = 10;

  private final FakeLoop clock = new FakeLoop();
  private final FakeNetwork network = new FakeNetwork(clock);
  private final List<FakeStorage> nodes =
      IntStream.range(0, 4)
          .mapToObj(id -> new FakeStorage(network, clock, "storage" + id, 1_000_000))
          .toList();
  private final Transport transport = network.connect("compute", clock);
  private final Peers peers = new Peers(transport, clock);
  private final ReplicaReader reader =
      new ReplicaReader(clock, transport, new SplittableRandom(1), peers);

  @BeforeEach
  void addDisks() {
    nodes.forEach(node -> node.disk.readMillis = READ_MILLIS);
  }

  @Test
  void deepQueueCausesNoHedgeAndNoSuspicion() {
    nodes.forEach(node -> queueReads(node, 700));
    CompletableFuture<?> read = readTile(0, 1);
    long millis =
        clock.runUntil(
            () -> {
              assertFalse(nodes.stream().anyMatch(node -> peers.isSuspected(node.address)));
              return read.isDone();
            },
            8_000);
    read.resultNow();
    assertTrue(millis > 6_000, millis + " ms");
    clock.runFor(10_000);
    assertEquals(1, countTileReads());
  }

  @Test
  void waitInADeepQueueAndTheTimePerReadAreReported() {
    DiskLoad load = reader.getDiskLoad();
    clock.runUntil(readTile(0, 1)::isDone, 1_000);
    assertFalse(load.isWaiting());

    nodes.forEach(node -> queueReads(node, 700));
    CompletableFuture<?> read = readTile(0, 1);
    clock.runFor(500);
    for (int step = 0; step < 60; step++) {
      assertTrue(load.isWaiting());
      clock.runFor(100);
    }
    clock.runUntil(read::isDone, 2_000);
    clock.runFor(DiskLoad.WAIT_LIFETIME_MILLIS);
    assertFalse(load.isWaiting());
    assertEquals(READ_MILLIS / 1e3, load.getSecondsPerRead(), 1e-9);
  }

  @Test
  void lateProbeOfABusyDiskCausesNoHedge() {
    nodes.forEach(node -> queueReads(node, 500));
    CompletableFuture<?> read = readTile(0, 1);
    clock.runFor(500);
    network.responseDelayMillis = _ -> 400;
    clock.runUntil(read::isDone, 8_000);
    clock.runFor(10_000);
    assertEquals(1, countTileReads());
  }

  @Test
  void readsOfATileGoToOneOfTwoEquallyBusyDisks() {
    CompletableFuture<?> firstReads = CompletableFuture.allOf(readTile(0), readTile(1));
    clock.runFor(READ_MILLIS / 2);
    nodes.forEach(node -> queueReads(node, 100));
    clock.runUntil(firstReads::isDone, 2_000);
    nodes.forEach(node -> node.servedBytes = 0);
    clock.runUntil(startReadsOfEveryReplica()::isDone, 2_000);
    assertEquals(8, countTileReads());
    assertEquals(1, nodes.stream().filter(node -> node.servedBytes > 0).count());
  }

  @Test
  void stripesOfATileAreSpreadEvenlyWhateverTheOrderOfItsReplicas() {
    List<Replica> replicas = List.of(reader.getReplica("storage0"), reader.getReplica("storage1"));
    TileReplicas tile = new TileReplicas(7, replicas);
    int firstCount = 0;
    for (int unit = 0; unit < 480; unit++) {
      Replica replica = tile.chooseDisk(replicas, unit, 0);
      assertEquals(replica, tile.chooseDisk(replicas.reversed(), unit, 0));
      firstCount += replica == replicas.getFirst() ? 1 : 0;
    }
    assertEquals(240, firstCount, 24);
  }

  @Test
  void readsAvoidTheDeeperQueue() {
    queueReads(nodes.getFirst(), 500);
    readTile(0);
    clock.runFor(200);
    for (int count = 0; count < 50; count++) {
      clock.runUntil(readTile(0, 1)::isDone, 3 * READ_MILLIS);
    }
  }

  @Test
  void stragglingDiskIsHedgedAndItsRequestsAreWithdrawn() {
    nodes.getFirst().disk.readMillis = 10 * READ_MILLIS;
    queueReads(nodes.getFirst(), 70);
    clock.runUntil(startReadsOfEveryReplica()::isDone, 1_000);
    assertEquals(0, reader.getReplica(nodes.getFirst().address).pendingBytes);
    assertEquals(ReadState.READ_STATE_SUCCEEDING, reader.getMonitor().getState());
  }

  @Test
  void hardDiskIsNoStragglerBesideFlash() {
    nodes.forEach(node -> node.disk.readMillis = 1);
    nodes.getFirst().disk.readMillis = READ_MILLIS;
    IntStream.range(1, nodes.size()).forEach(node -> clock.runUntil(readTile(node)::isDone, 100));
    queueReads(nodes.getFirst(), 300);
    int earlierCount = countTileReads();
    clock.runUntil(startReadsOfEveryReplica()::isDone, 5_000);
    clock.runFor(5_000);
    assertEquals(earlierCount + 8, countTileReads());
  }

  @Test
  void hungDiskIsHedgedAndThenSuspectedAlthoughItsNodeResponds() {
    nodes.getFirst().disk.isHung = true;
    CompletableFuture<?> reads = startReadsOfEveryReplica();
    clock.runUntil(reads::isDone, 1_000);
    reads.resultNow();
    clock.runUntil(() -> peers.isSuspected(nodes.getFirst().address), 5 * PROBE_TIMEOUT_MILLIS);
  }

  @Test
  void readsFailInTimeWhileEveryDiskHangsAndSucceedAfterwards() {
    nodes.forEach(node -> node.disk.isHung = true);
    CompletableFuture<?> read = readTile(0, 1);
    clock.runUntil(read::isDone, 6 * PROBE_TIMEOUT_MILLIS);
    assertInstanceOf(UnreadableTilesException.class, read.exceptionNow());
    assertEquals(ReadState.READ_STATE_FAILING, reader.getMonitor().getState());

    for (long endMillis = clock.getMillis() + 20_000; clock.getMillis() < endMillis; ) {
      clock.runUntil(readTile(0, 1)::isCompletedExceptionally, 6 * PROBE_TIMEOUT_MILLIS);
      clock.runFor(100);
    }
    assertFalse(readTile(0, 1).isDone());
    assertTrue(readTile(0, 1).isCompletedExceptionally());

    nodes.forEach(node -> node.disk.isHung = false);
    clock.runFor(1_000);
    read = readTile(0, 1);
    clock.runUntil(read::isDone, 1_000);
    read.resultNow();
  }

  @Test
  void waitingReadsMoveToTheDiskThatIsAhead() {
    nodes.forEach(FakeStorage::enableMoves);
    int earlierReadCount = 0;
    for (int deepIndex = 0; deepIndex < 2; deepIndex++) {
      queueReads(nodes.get(deepIndex), 500);
      queueReads(nodes.get(1 - deepIndex), 50);
      CompletableFuture<?> read = readTile(0, 1);
      clock.runUntil(read::isDone, 1_000);
      read.resultNow();
      clock.runFor(60_000);
      assertEquals(++earlierReadCount, countTileReads());
    }
  }

  @Test
  void readOfTheLastReplicaStaysInItsQueue() {
    nodes.forEach(FakeStorage::enableMoves);
    queueReads(nodes.getFirst(), 500);
    CompletableFuture<?> read = readTile(0);
    assertTrue(clock.runUntil(read::isDone, 6_000) > 4_000);
    read.resultNow();
  }

  @Test
  void refusalsByTheHungLastReplicaAreNotRetriedForever() {
    nodes.getFirst().disk.isHung = true;
    queueReads(nodes.getFirst(), 1);
    clock.runUntil(readTile(0)::isCompletedExceptionally, Peers.CALL_TIMEOUT_MILLIS);
  }

  /** Queues the reads of other compute nodes. */
  private static void queueReads(FakeStorage node, int count) {
    IntStream.range(0, count).forEach(_ -> node.disk.loadBytes(1 << 20));
  }

  private int countTileReads() {
    long byteCount = nodes.stream().mapToLong(node -> node.servedBytes).sum();
    return (int) (byteCount / (INDEX.getEntryStart(1) - INDEX.getEntryStart(0)));
  }

  /** Starts eight reads of the first two nodes, which take turns while neither has responded. */
  private CompletableFuture<?> startReadsOfEveryReplica() {
    return CompletableFuture.allOf(
        IntStream.range(0, 8).mapToObj(_ -> readTile(0, 1)).toArray(CompletableFuture[]::new));
  }

  private CompletableFuture<?> readTile(int... nodeIndices) {
    List<Replica> replicas = new ArrayList<>();
    Arrays.stream(nodeIndices)
        .forEach(index -> replicas.add(reader.getReplica(nodes.get(index).address)));
    TileRange range = new TileRange.Columns(new TileReplicas(1, replicas), INDEX, 0, 1);
    return reader.new Reads(clock.getMillis(), PROBE_TIMEOUT_MILLIS).readRanges(List.of(range));
  }
}

package io.kelvin.executor.read;

import static io.kelvin.executor.read.FakeStorage.INDEX;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.executor.peer.Peers;
import io.kelvin.fakes.FakeLoop;
import io.kelvin.fakes.FakeNetwork;
import io.kelvin.transport.SendQueue;
import io.kelvin.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Many readers against storage nodes whose send queues and links are saturated. */
class StorageLoadTest {
  private static final int STORAGE_COUNT = 6;
  private static final int READER_COUNT = 20;
  private static final int JOB_TILE_COUNT = 12;
  private static final int JOBS_PER_READER = 3;
  private static final int LINK_BYTES_PER_MILLI = 20_000;

  private final FakeLoop clock = new FakeLoop();
  private final FakeNetwork network = new FakeNetwork(clock);
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<FakeStorage> nodes =
      IntStream.range(0, STORAGE_COUNT)
          .mapToObj(id -> new FakeStorage(network, clock, "storage" + id, LINK_BYTES_PER_MILLI))
          .toList();
  private long completedBytes;
  private long hedgedBytes;
  private long backgroundBytes;
  private int failureCount;

  @AfterEach
  void checkNoReadFailed() {
    assertEquals(0, failureCount);
  }

  @Test
  void linksStayBusyWhileAnUrgentReadOvertakes() {
    startLoad(5_000);
    assertTrue(measureUtilization(2_000) > 0.95);
    clock.runUntil(readTiles(createReader("urgent"), 3, 0)::isDone, 70);
    assertEquals(0, hedgedBytes);
  }

  @Test
  void readThatOutwaitsTheCallTimeoutIsNeitherHedgedNorFailed() {
    startLoad(0);
    CompletableFuture<?> read = readTiles(createReader("deferred"), 6, 35_000);
    assertTrue(clock.runUntil(read::isDone, 40_000) > Peers.CALL_TIMEOUT_MILLIS);
    assertEquals(0, hedgedBytes);
  }

  @Test
  void slowOrHungNodeLeavesTheOthersBusy() {
    startLoad(0);
    nodes.getFirst().bytesPerMilli /= 10;
    assertTrue(measureUtilization(5_000) > 0.75);
    nodes.getFirst().bytesPerMilli *= 10;
    clock.runFor(3_000);
    assertTrue(measureUtilization(2_000) > 0.9);
    nodes.getLast().freeMillis = clock.getMillis() + 60_000;
    assertTrue(measureUtilization(5_000) > 0.7);
  }

  @Test
  void pausedReceiversDoNotBlockTheOthers() {
    startLoad(0);
    for (FakeStorage node : nodes) {
      SendQueue.Receiver paused = new SendQueue.Receiver(() -> 0);
      for (int count = 0; count < 10; count++) {
        node.queue.submitRequest(
            paused, new SendQueue.Demand(1 << 20, -9_000, false), isSent -> isSent ? 1 << 20 : 0);
      }
    }
    assertTrue(measureUtilization(3_000) > 0.9);
  }

  @Test
  void responseCountsWithItsLengthAndNotItsDemand() {
    SendQueue queue = nodes.getFirst().queue;
    queue.submitRequest(
        new SendQueue.Receiver(() -> 0), new SendQueue.Demand(1 << 20, 0, false), _ -> 100);
    clock.runFor(10);
    assertEquals(100, queue.getLoad().unacknowledgedBytes());
  }

  @Test
  void backgroundReadsGetAFifthOfASaturatedLink() {
    startLoad(-60_000);
    for (int count = 0; count < 10; count++) {
      readInBackground(nodes.getFirst().new Connection());
    }
    clock.runFor(5_000);
    assertEquals(0.2, backgroundBytes / 5_000.0 / LINK_BYTES_PER_MILLI, 0.03);
  }

  private void readInBackground(FakeStorage.Connection connection) {
    connection.submitRequest(
        new SendQueue.Demand(1 << 20, 0, true),
        isSent -> {
          backgroundBytes += isSent ? 1 << 20 : 0;
          readInBackground(connection);
        });
  }

  private void startLoad(long deferralMillis) {
    for (int id = 0; id < READER_COUNT; id++) {
      ReplicaReader reader = createReader("compute" + id);
      for (int job = 0; job < JOBS_PER_READER; job++) {
        repeatJob(reader, deferralMillis);
      }
    }
    clock.runFor(2_000);
  }

  private void repeatJob(ReplicaReader reader, long deferralMillis) {
    readTiles(reader, JOB_TILE_COUNT, deferralMillis)
        .thenRun(() -> repeatJob(reader, deferralMillis));
  }

  /** Returns the bytes of the jobs that end within {@code millis}, over the links' capacity. */
  private double measureUtilization(long millis) {
    completedBytes = 0;
    clock.runFor(millis);
    return (double) completedBytes / (double) (millis * STORAGE_COUNT * LINK_BYTES_PER_MILLI);
  }

  private ReplicaReader createReader(String address) {
    Transport transport = network.connect(address, clock);
    return new ReplicaReader(clock, transport, random, new Peers(transport, clock));
  }

  /** Reads one column chunk of each tile, from two random replicas. */
  private CompletableFuture<?> readTiles(ReplicaReader reader, int tileCount, long deferralMillis) {
    List<TileRange> ranges = new ArrayList<>();
    for (int blobId = 0; blobId < tileCount; blobId++) {
      List<Replica> replicas = new ArrayList<>();
      random
          .ints(0, STORAGE_COUNT)
          .distinct()
          .limit(2)
          .forEach(node -> replicas.add(reader.getReplica(nodes.get(node).address)));
      ranges.add(new TileRange.Columns(new TileReplicas(blobId, replicas), INDEX, 0, 1));
    }
    long byteCount = (long) tileCount * ranges.getFirst().length;
    ReplicaReader.Reads reads =
        reader.new Reads(clock.getMillis() + deferralMillis, TestReader.PROBE_TIMEOUT_MILLIS);
    return reads
        .readRanges(ranges)
        .whenComplete(
            (_, failure) -> {
              reads.close();
              failureCount += failure == null ? 0 : 1;
              completedBytes += byteCount;
              hedgedBytes += reads.getByteCount() - byteCount;
            });
  }
}

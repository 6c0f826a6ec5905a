package io.kelvin.storage;

import static io.kelvin.protocol.proto.BlobKind.BLOB_KIND_TILE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.transport.InboundCall;
import io.kelvin.transport.SendQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The policy in virtual time, on a disk that serves the running batches in turn. */
class DiskSchedulerTest {
  private static final int MIB = 1 << 20;

  private static final class Client implements InboundCall.Client {
    boolean isBlocked;

    @Override
    public boolean isBlocked() {
      return isBlocked;
    }
  }

  private long nowNanos;
  private long fileCount;
  private int slowdown = 1;
  private final DiskScheduler<String> scheduler = new DiskScheduler<>(() -> nowNanos);
  private final Queue<DiskScheduler<String>.Batch> running = new ArrayDeque<>();

  @Test
  void queriesStartByDeadlineAndThenByArrival() {
    addQuery("late", 900);
    addQuery("first", 100);
    addQuery("second", 100);
    addQuery("overdue", -5);
    assertEquals(List.of("overdue", "first", "second", "late"), serveAll());
  }

  @Test
  void requestsForTheSameBytesShareABatchWithinTheReadAhead() {
    addQuery("other", 5);
    for (int index = 0; index < 20; index++) {
      addRequest("same", IoClass.QUERY, 1000L * index, new Client(), 0, 3 * MIB);
    }
    assertEquals(ReadAheadBudget.MAX_BYTES_IN_BATCH / (3 * MIB), getNames(serveBatch()).size());
    assertEquals(List.of("other"), getNames(serveBatch()));
  }

  @Test
  void batchTakesAChainOfAdjacentRequestsAndLeavesDistantOnes() {
    int[] startMebibytes = {10, 30, 14, 12, 8};
    for (int index = 0; index < startMebibytes.length; index++) {
      addRead("at" + startMebibytes[index], index, startMebibytes[index] << 10, 1024);
    }
    assertEquals(List.of("at10", "at8", "at12", "at14"), getNames(serveBatch()));
    assertEquals(List.of("at30"), getNames(serveBatch()));
  }

  @Test
  void laterRequestJoinsABatchOnlyIfItCostsNoRead() {
    addRead("urgent", 0, 4_000, 600);
    addRead("inside", 1_000, 4_100, 100);
    addRead("before", 2_000, 3_400, 600);
    addRead("after", 3_000, 4_600, 600);
    assertEquals(List.of("urgent", "inside", "before"), getNames(serveBatch()));
    assertEquals(List.of("after"), getNames(serveBatch()));
  }

  @Test
  void longRunIsCutIntoFullReadsFromItsStart() {
    for (int unit = 0; unit < 17; unit++) {
      addRead(String.valueOf(unit), unit == 11 ? 0 : 1, 636L * unit, 636);
    }
    assertEquals(List.of("11", "8", "9", "10", "12", "13", "14", "15"), getNames(serveBatch()));
    assertEquals(8, getNames(serveBatch()).size());
    assertEquals(List.of("16"), getNames(serveBatch()));
  }

  @Test
  void backlogCountsASharedReadOnce() {
    for (int index = 0; index < 8_000; index++) {
      addRequest("query", IoClass.QUERY, index, new Client(), index / 2, MIB);
      if (index % 2 == 1 && index >= 200) {
        serveBatch();
      }
    }
    double expectedMillis = 100 * getServiceNanos(MIB) / 1e6;
    assertEquals(expectedMillis, (double) scheduler.getStatus().backlogMillis(), 50);
    long meanMillis = scheduler.getStatus().meanBacklogMillis();
    assertEquals(expectedMillis, (double) meanMillis, 100);
    IntStream.range(0, 100).forEach(_ -> addQuery("burst", 0));
    assertEquals(meanMillis, scheduler.getStatus().meanBacklogMillis());
  }

  @Test
  void earlierDeadlinesStarveNoRequest() {
    IntStream.range(0, 20).forEach(_ -> addQuery("late", 1_000_000));
    int servedCount = 0;
    while (getMillis() < SendQueue.MAX_WAIT_MILLIS) {
      while (scheduler.getStatus().waitingCount() < 40) {
        addQuery("urgent", getMillis());
      }
      servedCount += getNames(serveBatch()).contains("late") ? 1 : 0;
      assertTrue(servedCount == 0 || getMillis() >= 2_000);
    }
    assertEquals(20, servedCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {16 << 10, MIB, 4 * MIB})
  void classesGetTheirSharesOfABusyDisk(int queryBytes) {
    Map<IoClass, Double> shares = measureShares(queryBytes, IoClass.values());
    assertEquals(0.2, shares.get(IoClass.REPAIR), 0.01);
    assertEquals(0.2, shares.get(IoClass.SCRUB), 0.01);
    assertEquals(0.1, shares.get(IoClass.UPLOAD), 0.01);
    assertEquals(0.1, shares.get(IoClass.COMPACTION), 0.01);
  }

  @Test
  void queriesGetTheSharesThatNoOtherClassTakes() {
    assertEquals(0.8, measureShares(MIB, IoClass.QUERY, IoClass.REPAIR).get(IoClass.QUERY), 0.01);
  }

  @Test
  void repairHasAnIdleDiskAndOwesNothingForIt() {
    assertEquals(1, measureShares(MIB, IoClass.REPAIR).get(IoClass.REPAIR), 1e-6);
    assertEquals(0.2, measureShares(MIB, IoClass.QUERY, IoClass.REPAIR).get(IoClass.REPAIR), 0.01);
  }

  @Test
  void repairDoesNotStarveTheScrubOnAnIdleDisk() {
    assertTrue(measureShares(MIB, IoClass.REPAIR, IoClass.SCRUB).get(IoClass.SCRUB) >= 0.19);
  }

  @Test
  void backgroundWorkLeavesAThreadToQueries() {
    measureShares(MIB, IoClass.QUERY);
    serveAll();
    IntStream.range(0, 10).forEach(_ -> addWork(IoClass.REPAIR, MIB));
    startBatches();
    addQuery("query", 0);
    assertEquals(List.of("query"), getNames(scheduler.startBatch()));
  }

  @Test
  void readAheadIsBoundedUntilItsBytesAreReleased() {
    IntStream.range(0, 100).forEach(_ -> addQuery("query", 0));
    List<DiskScheduler<String>.Request> loaded = loadWithoutSending();
    assertEquals(ReadAheadBudget.MAX_BYTES / MIB, loaded.size());
    addWork(IoClass.SCRUB, 0);
    assertEquals(1, loadWithoutSending().size());
    scheduler.releaseRequest(loaded.getFirst());
    assertEquals(1, loadWithoutSending().size());
  }

  @Test
  void blockedClientsDoNotHoldTheReadAheadAgainstOthers() {
    List<Client> clients = IntStream.range(0, 10).mapToObj(_ -> new Client()).toList();
    for (Client client : clients) {
      for (int index = 0; index < 20; index++) {
        addRequest("stalled", IoClass.QUERY, 0, client, ++fileCount, MIB);
      }
    }
    IntStream.range(0, 50).forEach(_ -> addQuery("healthy", 1_000));
    int healthyCount = 0;
    for (int round = 0; round < clients.size() + 50; round++) {
      for (DiskScheduler<String>.Request request : loadWithoutSending()) {
        if (request.attachment.equals("healthy")) {
          healthyCount++;
          scheduler.releaseRequest(request);
        } else {
          ((Client) request.demand.client()).isBlocked = true;
        }
      }
    }
    assertEquals(50, healthyCount);
    long maxLoadedCount = clients.size() * ReadAheadBudget.MAX_CLIENT_BYTES / MIB;
    assertTrue(scheduler.getStatus().startedCount() - healthyCount <= maxLoadedCount);
  }

  @Test
  void requestOverEveryLimitStartsAlone() {
    addRequest("large", IoClass.QUERY, 0, new Client(), 0, 200 * MIB);
    addQuery("small", 1);
    assertEquals(1, loadWithoutSending().size());
  }

  @Test
  void cancelledAndExpiredRequestsLeaveTheBacklog() {
    scheduler.cancelRequest(addQuery("cancelled", 0));
    addQuery("expired", 0);
    addWork(IoClass.SCRUB, 0);
    assertEquals(MIB, scheduler.getStatus().queryBytes());
    nowNanos += (SendQueue.MAX_WAIT_MILLIS - 1) * 1_000_000;
    assertEquals(List.of(), scheduler.removeExpiredRequests());
    nowNanos += 1_000_000;
    assertEquals("expired", scheduler.removeExpiredRequests().getFirst().attachment);
    assertEquals(0, scheduler.getStatus().queryBytes());
    assertEquals(List.of("SCRUB"), serveAll());
    assertFalse(scheduler.hasWaitingRequest());
  }

  @Test
  void diskHasPassedADeadlineOnceOnlyLaterRequestsWait() {
    addQuery("early", 1_000);
    addQuery("late", 9_000);
    assertTrue(scheduler.hasPassed(0));
    assertFalse(scheduler.hasPassed(1_000));
    assertNotNull(scheduler.startBatch());
    assertTrue(scheduler.hasPassed(1_000));
    assertFalse(scheduler.hasPassed(9_000));
  }

  @Test
  void diskWhoseLinkIsBehindHasPassedNoDeadline() {
    addRequest("large", IoClass.QUERY, 0, new Client(), 0, (int) DiskScheduler.MAX_UNSENT_BYTES);
    startBatches();
    assertTrue(scheduler.hasPassed(1_000));
    DiskScheduler<String>.Batch batch = loadBatch();
    assertFalse(scheduler.hasPassed(1_000));
    assertTrue(scheduler.isBusyHardDisk());
    batch.requests.forEach(scheduler::releaseRequest);
    assertTrue(scheduler.hasPassed(1_000));
    assertFalse(scheduler.isBusyHardDisk());
  }

  @Test
  void hungDiskHasPassedNoDeadline() {
    addQuery("hung", 0);
    startBatches();
    nowNanos += DiskScheduler.HUNG_MILLIS * 1_000_000;
    assertFalse(scheduler.hasPassed(1_000));
  }

  @Test
  void moveTakesTheDueRequestsOfAFileAndThoseThatShareTheirReads() {
    addRead("next", 0, 0, 600);
    IntStream.range(0, 10).forEach(_ -> addQuery("other file", 1));
    addRead("due", 2, 4_000, 600);
    addRead("pinned", 2, 8_000, 600);
    addRead("sharing", 5_000, 4_100, 100);
    addRead("later", 5_000, 20_000, 600);
    BlobKey file = new BlobKey(BLOB_KIND_TILE, 0, 0);
    assertEquals(
        List.of("due", "sharing"),
        getNames(scheduler.removeMovableRequests(file, 2, name -> !name.equals("pinned"))));
    assertEquals(
        List.of("next", "pinned", "later"),
        serveAll().stream().filter(name -> !name.equals("other file")).toList());
    assertEquals(0, scheduler.getStatus().queryBytes());
  }

  @Test
  void fullQueueDropsTheLatestDeadline() {
    List<String> dropped = new ArrayList<>();
    for (int deadline : new int[] {1, 3, 2, 0}) {
      int rangeCount = DiskScheduler.MAX_WAITING_RANGES / 3;
      scheduler.addRequest(
          new DiskScheduler.Demand(
              IoClass.QUERY, deadline, new Client(), null, List.of(), 1, 1, rangeCount),
          "deadline" + deadline);
      scheduler.removeExcessRequests().forEach(request -> dropped.add(request.attachment));
    }
    assertEquals(List.of("deadline3", "deadline2"), dropped);
  }

  @Test
  void deepQueueIsNeitherSlowNorStalledButASlowDiskIs() {
    IntStream.range(0, 2_000).forEach(_ -> addQuery("query", 0));
    IntStream.range(0, 300).forEach(_ -> assertEquals(0, serveAndGetStatus().stallMillis()));
    DiskScheduler.Status healthy = scheduler.getStatus();
    assertEquals(getServiceNanos(MIB) / 1e3, (double) healthy.readMicros(), 100);
    assertEquals(1_700 * getServiceNanos(MIB) / 1e6, (double) healthy.backlogMillis(), 200);
    assertEquals(getMillis(), healthy.busyMillis());
    slowdown = 10;
    IntStream.range(0, 30).forEach(_ -> serveBatch());
    assertTrue(scheduler.getStatus().readMicros() > 4 * healthy.readMicros());
  }

  @Test
  void hungFileFailsOnlyItsOwnRequests() {
    addRequest("hung", IoClass.QUERY, 0, new Client(), 0, MIB);
    assertNotNull(scheduler.startBatch());
    while (getMillis() < DiskScheduler.HUNG_MILLIS) {
      assertEquals(List.of(), scheduler.removeHungRequests());
      addWork(IoClass.REPAIR, MIB);
      assertEquals(List.of("REPAIR"), serveAllOrWait());
    }
    addRequest("same file", IoClass.QUERY, 0, new Client(), 0, MIB);
    addQuery("other file", 0);
    assertEquals(List.of("same file"), getNames(scheduler.removeHungRequests()));
    assertTrue(scheduler.getStatus().stallMillis() >= DiskScheduler.HUNG_MILLIS);
  }

  @Test
  void hungDiskFailsEveryWaitingRequest() {
    IntStream.range(0, 10).forEach(_ -> addQuery("query", 0));
    startBatches();
    nowNanos += 600_000_000;
    assertEquals(600, scheduler.getStatus().stallMillis());
    assertEquals(List.of(), scheduler.removeHungRequests());
    nowNanos += DiskScheduler.HUNG_MILLIS * 1_000_000;
    assertEquals(10 - running.size(), scheduler.removeHungRequests().size());
  }

  /** Keeps requests of each class waiting for 60 s, and returns their shares of that time. */
  private Map<IoClass, Double> measureShares(int queryBytes, IoClass... classes) {
    Map<IoClass, Double> shares = new EnumMap<>(IoClass.class);
    Map<IoClass, Integer> lengths =
        Map.of(
            IoClass.QUERY,
            queryBytes,
            IoClass.REPAIR,
            MIB,
            IoClass.SCRUB,
            5 * MIB,
            IoClass.UPLOAD,
            8 * MIB,
            IoClass.COMPACTION,
            4 * MIB);
    for (IoClass ioClass : classes) {
      IntStream.range(0, 8).forEach(_ -> addWork(ioClass, lengths.get(ioClass)));
    }
    long startNanos = nowNanos;
    while (nowNanos - startNanos < 60e9) {
      long readStartNanos = nowNanos;
      IoClass ioClass = serveBatch().requests.getFirst().demand.ioClass();
      shares.merge(ioClass, (double) (nowNanos - readStartNanos), Double::sum);
      addWork(ioClass, lengths.get(ioClass));
    }
    shares.replaceAll((_, nanos) -> nanos / (double) (nowNanos - startNanos));
    return shares;
  }

  private DiskScheduler<String>.Request addQuery(String name, long deadlineMillis) {
    return addRequest(name, IoClass.QUERY, deadlineMillis, new Client(), ++fileCount, MIB);
  }

  private void addRead(String name, long deadlineMillis, long startKib, long lengthKib) {
    Extent read = new Extent(startKib << 10, (startKib + lengthKib) << 10);
    addRequest(name, IoClass.QUERY, deadlineMillis, new Client(), 0, read);
  }

  private void addWork(IoClass ioClass, int byteCount) {
    Client client = ioClass == IoClass.SCRUB ? null : new Client();
    addRequest(ioClass.name(), ioClass, getMillis(), client, ++fileCount, byteCount);
  }

  private DiskScheduler<String>.Request addRequest(
      String name, IoClass ioClass, long deadlineMillis, Client client, long file, int byteCount) {
    return addRequest(name, ioClass, deadlineMillis, client, file, new Extent(0, byteCount));
  }

  private DiskScheduler<String>.Request addRequest(
      String name, IoClass ioClass, long deadlineMillis, Client client, long file, Extent read) {
    BlobKey key = new BlobKey(BLOB_KIND_TILE, file, 0);
    return scheduler.addRequest(
        new DiskScheduler.Demand(
            ioClass, deadlineMillis, client, key, List.of(read), read.getLength(), 1, 1),
        name);
  }

  private void startBatches() {
    for (var batch = scheduler.startBatch(); batch != null; batch = scheduler.startBatch()) {
      running.add(batch);
    }
  }

  private DiskScheduler<String>.Batch loadBatch() {
    DiskScheduler<String>.Batch batch = running.remove();
    for (List<Extent> reads :
        batch.requests.stream().map(request -> request.demand.fileReads()).distinct().toList()) {
      nowNanos += getServiceNanos(reads.getFirst().getLength());
      scheduler.recordRead(batch, reads.getFirst().getLength(), true);
    }
    scheduler.finishBatch(batch);
    return batch;
  }

  private DiskScheduler<String>.Batch serveBatch() {
    startBatches();
    DiskScheduler<String>.Batch batch = loadBatch();
    batch.requests.forEach(scheduler::releaseRequest);
    return batch;
  }

  private DiskScheduler.Status serveAndGetStatus() {
    serveBatch();
    return scheduler.getStatus();
  }

  private List<String> serveAll() {
    List<String> names = new ArrayList<>();
    for (startBatches(); !running.isEmpty(); startBatches()) {
      names.addAll(getNames(serveBatch()));
    }
    return names;
  }

  /** Background work waits until a running query counts as stalled. */
  private List<String> serveAllOrWait() {
    List<String> names = serveAll();
    if (names.isEmpty()) {
      nowNanos += 2_000_000_000;
      return serveAll();
    }
    return names;
  }

  private List<DiskScheduler<String>.Request> loadWithoutSending() {
    List<DiskScheduler<String>.Request> loaded = new ArrayList<>();
    for (startBatches(); !running.isEmpty(); startBatches()) {
      loaded.addAll(loadBatch().requests);
    }
    return loaded;
  }

  private long getServiceNanos(long byteCount) {
    return slowdown * (6_700_000 + 5 * byteCount);
  }

  private long getMillis() {
    return nowNanos / 1_000_000;
  }

  private static List<String> getNames(DiskScheduler<String>.Batch batch) {
    return getNames(batch.requests);
  }

  private static List<String> getNames(List<DiskScheduler<String>.Request> requests) {
    return requests.stream().map(request -> request.attachment).toList();
  }
}

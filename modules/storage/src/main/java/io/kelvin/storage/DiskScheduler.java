package io.kelvin.storage;

import io.kelvin.protocol.BlobMethods;
import io.kelvin.transport.InboundCall;
import io.kelvin.transport.SendQueue;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a disk does next. It is deterministic, does no I/O, and is not thread-safe. See
 * journal/disk-queue.md.
 *
 * <p>Queries' requests start by earliest deadline. Every other {@link Lane} earns its share of the
 * disk's time as credit, and goes first while it has some; without credit it runs only while no
 * query does. Time is charged as a hard disk would need it, since a device does not say whose
 * request it is serving.
 *
 * @param <T> what the owner attaches to a request
 */
final class DiskScheduler<T> {
  static final int MAX_RUNNING_BATCHES = 4;

  /** Bounds the heap: a range takes about 60 bytes. */
  static final int MAX_WAITING_RANGES = 96 << 10;

  /** A batch without progress for this long is hung, and what waits for it fails. */
  static final long HUNG_MILLIS = 10_000;

  private static final int RANGES_PER_REQUEST_OVERHEAD = 16;
  private static final int MAX_UNCREDITED_BATCHES = 2;

  /** Also bounds the files that loaded requests keep open. */
  private static final long MIN_HELD_BYTES_PER_READ = 64 << 10;

  /** About 3 s of a busy disk, since readers compare the backlogs of different disks. */
  private static final int RATIO_SAMPLE_READ_COUNT = 1024;

  /** A move takes two round trips, and can split a read in two. */
  static final long MIN_MOVED_WAIT_MILLIS = 40;

  /** With more loaded bytes than this, the link is behind although the disk is not. */
  static final long MAX_UNSENT_BYTES = 12 << 20;

  private static final long OLD_REQUEST_MILLIS = 2_000;

  /** A healthy disk does not leave one batch without progress for this long. */
  private static final long STALLED_MILLIS = 2_000;

  private static final long SEEK_MICROS = 6_700;
  private static final long BYTES_PER_MICRO = 200;
  private static final long MIN_BATCH_MICROS = 100;
  private static final long MAX_CREDIT_MICROS = 100_000;

  /** A source of batches, with its share of the disk's time. */
  enum Lane {
    REPAIR(IoClass.REPAIR, 20),
    SCRUB(IoClass.SCRUB, 20),
    COMPACTION(IoClass.COMPACTION, 10),
    UPLOAD(IoClass.UPLOAD, 10),
    /** Queries' requests in order of arrival, so that earlier deadlines starve none. */
    AGE(IoClass.QUERY, 10),
    /** Has all the time that the other lanes do not take. */
    DEADLINE(IoClass.QUERY, 0);

    final IoClass ioClass;
    final int percent;

    Lane(IoClass ioClass, int percent) {
      this.ioClass = ioClass;
      this.percent = percent;
    }
  }

  /**
   * What a request asks of the disk.
   *
   * @param client who is to receive the bytes; null for the node's own job, which never expires
   * @param file the blob that has most of the bytes, if any
   * @param fileReads the reads of {@code file} that the request would take by itself
   * @param readCount the estimated number of disk reads
   */
  record Demand(
      IoClass ioClass,
      long deadlineMillis,
      InboundCall.@Nullable Client client,
      @Nullable BlobKey file,
      List<Extent> fileReads,
      long byteCount,
      int readCount,
      int rangeCount) {

    static Demand forJob(IoClass ioClass, long nowMillis) {
      return new Demand(ioClass, nowMillis, null, null, List.of(), 0, 0, 0);
    }
  }

  /**
   * The state of the queue, for readers and metrics.
   *
   * @param queryBytes the bytes of queries' requests that wait or are being loaded
   * @param backlogMillis the estimated time until those are loaded
   * @param stallMillis for how long the disk, or one stalled batch, has made no progress
   * @param waitMillis the sum of the waits of the {@code startedCount} requests
   */
  record Status(
      int waitingCount,
      long queryBytes,
      long backlogMillis,
      long meanBacklogMillis,
      long readMicros,
      long stallMillis,
      long startedCount,
      long waitMillis,
      long busyMillis) {}

  /** A request, from its arrival until its bytes are released. */
  final class Request {
    final Demand demand;
    final T attachment;
    private final long arrivalMillis = getMillis();
    private final long sequence = requestCount++;

    private Request(Demand demand, T attachment) {
      this.demand = demand;
      this.attachment = attachment;
    }

    private long getHeldBytes() {
      return Math.max(
          demand.byteCount(), MIN_HELD_BYTES_PER_READ * Math.max(1, demand.readCount()));
    }
  }

  /** Requests that one thread serves together. All have the file and the class of the first. */
  final class Batch {
    final List<Request> requests = new ArrayList<>();
    private final Lane lane;
    private long progressMillis = getMillis();
    private int readCount;

    private Batch(Lane lane) {
      this.lane = lane;
    }
  }

  private final LongSupplier nanoClock;
  private final Comparator<Request> deadlineOrder =
      Comparator.<Request>comparingLong(request -> request.demand.deadlineMillis())
          .thenComparingLong(request -> request.sequence);
  private final SequencedSet<Request> byArrival = new LinkedHashSet<>();
  private final Map<IoClass, TreeSet<Request>> byClass = new EnumMap<>(IoClass.class);
  private final Map<BlobKey, TreeSet<Request>> byFile = new HashMap<>();
  private final List<Batch> batches = new ArrayList<>();
  private final long[] creditMicros = new long[Lane.values().length];
  private final ReadAheadBudget readAhead = new ReadAheadBudget();
  private final BatchPlanner<Request> batchPlanner = new BatchPlanner<>(request -> request.demand);
  private final DiskStatistics statistics = new DiskStatistics();
  private long requestCount;
  private int waitingRangeCount;
  private long queryBytes;
  private long queryReadExpiryNanos = Long.MIN_VALUE;
  private long queryReadCount;
  private long queryMicros;

  /** The recent ratio of the reads of queries' batches to the sum of their requests' estimates. */
  private double readsPerEstimate = 1;

  private long startedCount;
  private long waitMillis;

  DiskScheduler(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** The caller then calls {@link #removeExcessRequests}. */
  Request addRequest(Demand demand, T attachment) {
    Request request = new Request(demand, attachment);
    byArrival.add(request);
    getRequests(demand.ioClass()).add(request);
    if (demand.file() != null) {
      byFile.computeIfAbsent(demand.file(), _ -> new TreeSet<>(deadlineOrder)).add(request);
    }
    waitingRangeCount += demand.rangeCount() + RANGES_PER_REQUEST_OVERHEAD;
    countBacklog(demand, 1);
    return request;
  }

  /** Does nothing unless the request is waiting. */
  void cancelRequest(Request request) {
    if (byArrival.contains(request)) {
      removeWaiting(request);
      countBacklog(request.demand, -1);
    }
  }

  /** While the queue is over its limit, removes the least urgent request of the longest class. */
  List<Request> removeExcessRequests() {
    List<Request> removed = new ArrayList<>();
    while (waitingRangeCount > MAX_WAITING_RANGES) {
      removed.add(
          byClass.values().stream()
              .max(Comparator.comparingInt(TreeSet::size))
              .orElseThrow()
              .last());
      cancelRequest(removed.getLast());
    }
    return removed;
  }

  /** Removes the clients' requests that have waited for {@link SendQueue#MAX_WAIT_MILLIS}. */
  List<Request> removeExpiredRequests() {
    long lastArrivalMillis = getMillis() - SendQueue.MAX_WAIT_MILLIS;
    List<Request> expired =
        byArrival.stream()
            .takeWhile(request -> request.arrivalMillis <= lastArrivalMillis)
            .filter(request -> request.demand.client() != null)
            .toList();
    expired.forEach(this::cancelRequest);
    return expired;
  }

  /** Removes the clients' requests that wait for a hung file, or for a disk that is hung. */
  List<Request> removeHungRequests() {
    List<Batch> hungBatches =
        batches.stream().filter(batch -> getStallMillis(batch) >= HUNG_MILLIS).toList();
    if (hungBatches.isEmpty()) {
      return List.of();
    }
    // Hung batches can hold every thread, or the whole read-ahead of a client.
    boolean isDiskHung = statistics.getStallNanos(nanoClock.getAsLong()) / 1_000_000 >= HUNG_MILLIS;
    List<Request> hung =
        byArrival.stream()
            .filter(request -> request.demand.client() != null)
            .filter(request -> isDiskHung || isFileIn(hungBatches, request.demand.file()))
            .toList();
    hung.forEach(this::cancelRequest);
    return hung;
  }

  /**
   * Returns whether no query's request waits that is about as urgent as {@code deadlineMillis}, and
   * the link keeps up.
   */
  boolean hasPassed(long deadlineMillis) {
    NavigableSet<Request> requests = getRequests(IoClass.QUERY);
    long loadingBytes =
        batches.stream()
            .flatMap(batch -> batch.requests.stream())
            .filter(request -> request.demand.client() != null)
            .mapToLong(Request::getHeldBytes)
            .sum();
    return (requests.isEmpty() || !isDueBy(requests.first(), deadlineMillis))
        && readAhead.countBytes() - loadingBytes < MAX_UNSENT_BYTES
        && batches.stream().allMatch(batch -> getStallMillis(batch) < STALLED_MILLIS);
  }

  /** Returns whether a query has lately missed the page cache. A scrub reads cached pages too. */
  boolean hasRecentQueryRead() {
    return nanoClock.getAsLong() < queryReadExpiryNanos;
  }

  /** Returns whether this is a hard disk with a query's request that has not been sent yet. */
  boolean isBusyHardDisk() {
    long readMicros = statistics.getMeanReadNanos(nanoClock.getAsLong()) / 1000;
    return readMicros >= BlobMethods.MIN_HARD_DISK_READ_MICROS
        && (queryBytes > 0 || readAhead.countBytes() > 0);
  }

  /**
   * Removes the movable requests for {@code file} up to {@code deadlineMillis}, and the later ones
   * that would share their reads. Those that this disk is about to start stay.
   */
  List<Request> removeMovableRequests(BlobKey file, long deadlineMillis, Predicate<T> isMovable) {
    Request firstMovable = findRequestAfter(MIN_MOVED_WAIT_MILLIS);
    if (firstMovable == null || !byFile.containsKey(file)) {
      return List.of();
    }
    List<Request> candidates =
        byFile.get(file).tailSet(firstMovable).stream()
            .filter(request -> isMovable.test(request.attachment))
            .toList();
    List<Request> moved = new ArrayList<>();
    candidates.stream().filter(request -> isDueBy(request, deadlineMillis)).forEach(moved::add);
    if (!moved.isEmpty()) {
      batchPlanner.addFreeRequests(moved, candidates);
    }
    moved.forEach(this::cancelRequest);
    return moved;
  }

  private boolean isDueBy(Request request, long deadlineMillis) {
    return request.demand.deadlineMillis()
        <= deadlineMillis + BatchPlanner.DEADLINE_TOLERANCE_MILLIS;
  }

  /** Returns the first request of a query that is expected to wait for {@code waitMillis}. */
  private @Nullable Request findRequestAfter(long waitMillis) {
    double remainingReadCount = (double) (waitMillis * 1000) / getMicrosPerEstimatedRead();
    for (Request request : getRequests(IoClass.QUERY)) {
      if (remainingReadCount <= 0) {
        return request;
      }
      remainingReadCount -= request.demand.readCount();
    }
    return null;
  }

  private double getMicrosPerEstimatedRead() {
    long readMicros = statistics.getMeanReadNanos(nanoClock.getAsLong()) / 1000;
    return readsPerEstimate * (double) (readMicros > 0 ? readMicros : SEEK_MICROS);
  }

  /** Returns the next batch, or null if none may start now. */
  @Nullable Batch startBatch() {
    if (byArrival.isEmpty() || batches.size() >= MAX_RUNNING_BATCHES) {
      return null;
    }
    boolean hasReadAhead = readAhead.hasRoom();
    long backgroundCount =
        batches.stream().filter(batch -> batch.lane.ioClass != IoClass.QUERY).count();
    for (Lane lane : listLanesByPrecedence()) {
      long maxBackgroundCount =
          getCredit(lane) > 0
              ? MAX_RUNNING_BATCHES - 1
              : isQueryRunning() ? 0 : MAX_UNCREDITED_BATCHES;
      if (lane.ioClass == IoClass.QUERY || backgroundCount < maxBackgroundCount) {
        Request first = findStartable(lane, hasReadAhead);
        if (first != null) {
          return startBatch(lane, first);
        }
      }
    }
    return null;
  }

  void recordRead(Batch batch, int byteCount, boolean isSeek) {
    batch.progressMillis = getMillis();
    batch.readCount++;
    long nowNanos = nanoClock.getAsLong();
    statistics.recordRead(nowNanos);
    if (batch.lane.ioClass == IoClass.QUERY) {
      queryReadExpiryNanos = nowNanos + DiskStatistics.MEAN_LIFETIME_NANOS;
    }
    recordTransfer(batch, byteCount, isSeek);
  }

  /** Charges the batch's lane for a read, or for a write that is made elsewhere. */
  void recordTransfer(Batch batch, int byteCount, boolean isSeek) {
    chargeLane(batch.lane, (isSeek ? SEEK_MICROS : 0) + byteCount / BYTES_PER_MICRO);
  }

  /** The owner later calls {@link #releaseRequest} once for each of the batch's requests. */
  void finishBatch(Batch batch) {
    chargeLane(batch.lane, MIN_BATCH_MICROS);
    batches.remove(batch);
    int estimate = batch.requests.stream().mapToInt(request -> request.demand.readCount()).sum();
    if (batch.lane.ioClass == IoClass.QUERY && estimate > 0 && batch.readCount > 0) {
      double weight = (double) estimate / (estimate + RATIO_SAMPLE_READ_COUNT);
      readsPerEstimate +=
          weight * (Math.min(1, (double) batch.readCount / estimate) - readsPerEstimate);
    }
    statistics.recordEnd(nanoClock.getAsLong());
    batch.requests.forEach(request -> countBacklog(request.demand, -1));
  }

  /** Returns the read-ahead of a request whose bytes have been sent or dropped. */
  void releaseRequest(Request request) {
    InboundCall.Client client = request.demand.client();
    if (client != null) {
      readAhead.releaseBytes(client, request.getHeldBytes());
    }
  }

  boolean hasWaitingRequest() {
    return !byArrival.isEmpty();
  }

  /** Returns how many bytes the disk could have streamed in all the time charged to queries. */
  long getQueryCostBytes() {
    return queryMicros * BYTES_PER_MICRO;
  }

  Status getStatus() {
    long nowNanos = nanoClock.getAsLong();
    long stallMillis = statistics.getStallNanos(nowNanos) / 1_000_000;
    for (Batch batch : batches) {
      long batchMillis = getStallMillis(batch);
      stallMillis = Math.max(stallMillis, batchMillis >= STALLED_MILLIS ? batchMillis : 0);
    }
    long readMicros = statistics.getMeanReadNanos(nowNanos) / 1000;
    long backlogMillis = (long) ((double) queryReadCount * getMicrosPerEstimatedRead() / 1000);
    return new Status(
        byArrival.size(),
        queryBytes,
        backlogMillis,
        statistics.updateMeanBacklog(backlogMillis, nowNanos),
        readMicros,
        stallMillis,
        startedCount,
        waitMillis,
        statistics.getBusyNanos(nowNanos) / 1_000_000);
  }

  /** The lanes that have credit, then the deadline lane, then the others. */
  private List<Lane> listLanesByPrecedence() {
    List<Lane> lanes = new ArrayList<>(List.of(Lane.values()));
    lanes.sort(
        Comparator.comparingLong(
            lane -> lane == Lane.DEADLINE ? -1 : getCredit(lane) > 0 ? -2 - getCredit(lane) : 0));
    return lanes;
  }

  private @Nullable Request findStartable(Lane lane, boolean hasReadAhead) {
    Collection<Request> candidates = lane == Lane.AGE ? byArrival : getRequests(lane.ioClass);
    long lastArrivalMillis = lane == Lane.AGE ? getMillis() - OLD_REQUEST_MILLIS : Long.MAX_VALUE;
    if (lane.ioClass == IoClass.QUERY && !hasReadAhead) {
      return null;
    }
    for (Request request : candidates) {
      if (request.arrivalMillis > lastArrivalMillis) {
        break;
      }
      InboundCall.Client client = request.demand.client();
      // One batch per file lets its requests gather, and a hung file takes only one thread.
      if (request.demand.ioClass() == lane.ioClass
          && (client == null || (hasReadAhead && readAhead.hasRoom(client)))
          && !isFileIn(batches, request.demand.file())) {
        return request;
      }
    }
    return null;
  }

  private Batch startBatch(Lane lane, Request first) {
    Batch batch = new Batch(lane);
    startRequest(batch, first);
    addSharingRequests(batch);
    batches.add(batch);
    statistics.recordStart(nanoClock.getAsLong());
    return batch;
  }

  /** Adds the requests that {@link BatchPlanner} chooses, while they fit in the read-ahead. */
  private void addSharingRequests(Batch batch) {
    Request first = batch.requests.getFirst();
    TreeSet<Request> others = byFile.get(first.demand.file());
    if (others == null) {
      return;
    }
    List<Request> candidates =
        others.stream()
            .filter(request -> request.demand.ioClass() == batch.lane.ioClass)
            .filter(this::hasClientRoom)
            .toList();
    for (Request request : batchPlanner.planBatch(first, candidates)) {
      if (request != first && readAhead.hasRoomInBatch() && hasClientRoom(request)) {
        startRequest(batch, request);
      }
    }
  }

  private boolean hasClientRoom(Request request) {
    InboundCall.Client client = request.demand.client();
    return client != null && readAhead.hasRoom(client);
  }

  private void startRequest(Batch batch, Request request) {
    removeWaiting(request);
    batch.requests.add(request);
    startedCount++;
    waitMillis += getMillis() - request.arrivalMillis;
    InboundCall.Client client = request.demand.client();
    if (client != null) {
      readAhead.acquireBytes(client, request.getHeldBytes());
    }
  }

  private void removeWaiting(Request request) {
    byArrival.remove(request);
    getRequests(request.demand.ioClass()).remove(request);
    byFile.computeIfPresent(
        request.demand.file(),
        (_, requests) -> requests.remove(request) && requests.isEmpty() ? null : requests);
    waitingRangeCount -= request.demand.rangeCount() + RANGES_PER_REQUEST_OVERHEAD;
  }

  private void countBacklog(Demand demand, int sign) {
    if (demand.ioClass() == IoClass.QUERY) {
      queryBytes += sign * demand.byteCount();
      queryReadCount += (long) sign * demand.readCount();
    }
  }

  private void chargeLane(Lane charged, long micros) {
    queryMicros += charged.ioClass == IoClass.QUERY ? micros : 0;
    // Time in which no query could use the disk is no debt.
    boolean isContended = isQueryRunning();
    for (Lane lane : Lane.values()) {
      long credit = getCredit(lane) + micros * lane.percent / 100 - (lane == charged ? micros : 0);
      long minCredit = isContended ? Long.MIN_VALUE : Math.min(0, getCredit(lane));
      creditMicros[lane.ordinal()] =
          lane == Lane.DEADLINE ? 0 : Math.clamp(credit, minCredit, MAX_CREDIT_MICROS);
    }
  }

  private long getCredit(Lane lane) {
    return creditMicros[lane.ordinal()];
  }

  private boolean isQueryRunning() {
    return batches.stream()
        .anyMatch(
            batch -> batch.lane.ioClass == IoClass.QUERY && getStallMillis(batch) < STALLED_MILLIS);
  }

  private boolean isFileIn(List<Batch> candidates, @Nullable BlobKey file) {
    for (Batch batch : candidates) {
      if (file != null && file.equals(batch.requests.getFirst().demand.file())) {
        return true;
      }
    }
    return false;
  }

  private NavigableSet<Request> getRequests(IoClass ioClass) {
    return byClass.computeIfAbsent(ioClass, _ -> new TreeSet<>(deadlineOrder));
  }

  private long getStallMillis(Batch batch) {
    return getMillis() - batch.progressMillis;
  }

  private long getMillis() {
    return nanoClock.getAsLong() / 1_000_000;
  }
}

package io.kelvin.executor.read;

import com.google.protobuf.ByteString;
import io.kelvin.core.BucketFilter;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.executor.peer.Peers;
import io.kelvin.protocol.BlobMessages;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.proto.BlobId;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.ReadBlobsRequest;
import io.kelvin.protocol.proto.ReadBlobsResponse;
import io.kelvin.protocol.proto.VerifyBlobRequest;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.Payload;
import io.kelvin.transport.Transport;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Reads and verifies ranges of tiles, in requests of whole {@link ReadUnits}. The storage nodes
 * order the requests by deadline. A range goes to the {@link Replica} with the least backlog, and
 * fails over to the others. An overdue range is hedged at another replica, and the first intact
 * bytes count. Confined to the event loop.
 */
final class ReplicaReader {
  /**
   * In stored bytes. A response that has started delays all more urgent ones, and longer requests
   * save no seeks; see journal/storage-priority.md.
   */
  private static final int MAX_REQUEST_BYTES = ReadUnits.MAX_READ_LENGTH;

  /** A job's further ranges stay free to go to whichever replica turns out to be faster. */
  private static final int MAX_JOB_BYTES_PER_REPLICA = 4 << 20;

  /** A disk with a backlog gets all of a job's ranges, to join them with those of other jobs. */
  private static final int MAX_JOB_BYTES_PER_BUSY_DISK = 16 << 20;

  /**
   * A tile's preferred replica, or one whose request has room, is chosen unless its wait is this
   * many times as long.
   */
  private static final double PREFERENCE_WAIT_RATIO = 2;

  private static final int MAX_REQUEST_RANGES = 1024;
  private static final long VERIFY_TIMEOUT_MILLIS = 10_000;

  /** A request that is overdue for this many probe timeouts may have been lost. */
  private static final int PROBE_TIMEOUTS_PER_RESEND = 3;

  private static final long RESEND_RETRY_MILLIS = 100;

  private final EventLoop loop;
  private final Transport transport;
  private final RandomGenerator random;
  private final Peers peers;
  private final ReadMonitor monitor;
  private final ReplicaWatcher watcher;
  private double meanLatencyMillis;

  /** The one batch that reads from unresponsive replicas, which may just have recovered. */
  private @Nullable Reads trialReads;

  ReplicaReader(EventLoop loop, Transport transport, RandomGenerator random, Peers peers) {
    this.loop = loop;
    this.transport = transport;
    this.random = random;
    this.peers = peers;
    monitor = new ReadMonitor(loop);
    watcher = new ReplicaWatcher(loop, peers, monitor);
  }

  DiskLoad getDiskLoad() {
    return watcher.getDiskLoad();
  }

  ReadMonitor getMonitor() {
    return monitor;
  }

  double getMeanLatencyMillis() {
    return meanLatencyMillis;
  }

  Replica getReplica(String address) {
    return watcher.getReplica(address);
  }

  /** Returns 0 for a healthy replica, and more for a worse one. */
  private int rankHealth(Replica replica) {
    return peers.isSuspected(replica.address) ? 2 : replica.isOverdue(loop.getMillis()) ? 1 : 0;
  }

  /** One batch of a job's ranges. The bytes are valid until it is closed. */
  final class Reads implements AutoCloseable {
    private final long probeTimeoutMillis;

    private final List<Payload> payloads = new ArrayList<>();
    private List<TileRange> unsentRanges = new ArrayList<>();

    /**
     * The hedged requests to withdraw once all is read, which relieves a slow node. One to a silent
     * node stays, so that its timeout makes {@link Peers} suspect the node.
     */
    private final List<Request> slowRequests = new ArrayList<>();

    private final Map<Replica, Integer> pendingBytesByReplica = new HashMap<>();
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private final long deadlineMillis;
    private final Set<Request> pendingRequests = new LinkedHashSet<>();
    private final ReadMover mover;
    private long freeBytes = Long.MAX_VALUE;

    /** The share of a range's bytes beyond its estimate for which the job has memory. */
    private double marginShare = 1;

    /** If set, it gets the bytes, and the ranges get no contents. */
    private PrefetchBuffer.@Nullable Area area;

    private int unreadRangeCount;
    private boolean hasUnreadableTile;
    private boolean isAborted;
    private long byteCount;

    Reads(long deadlineMillis, long probeTimeoutMillis) {
      this.probeTimeoutMillis = probeTimeoutMillis;
      this.deadlineMillis = deadlineMillis;
      mover = new ReadMover(loop, transport, deadlineMillis, pendingRequests);
    }

    /** Includes the bytes of pending requests, so a hedged range counts twice. */
    long getByteCount() {
      return byteCount;
    }

    /** Reads the ranges, or fails with {@link UnreadableTilesException}. Called once. */
    CompletableFuture<Void> readRanges(List<? extends TileRange> ranges) {
      ReadUnits.measureUnits(ranges);
      unsentRanges.addAll(ranges);
      unreadRangeCount = ranges.size();
      sendRanges();
      return completion;
    }

    /**
     * Makes the reads fail if the buckets of a request exceed their part of the job's memory. A
     * node of release 0.6.0 sends them anyway, so the total is checked too.
     */
    void limitToEstimates(List<? extends TileRange> ranges) {
      long expectedBytes = ranges.stream().mapToLong(TileRange::estimateLength).sum();
      long unexpectedBytes = ranges.stream().mapToLong(range -> range.length).sum() - expectedBytes;
      long marginBytes = TileRange.Buckets.getMarginBytes(unexpectedBytes);
      marginShare =
          marginBytes == unexpectedBytes ? 1 : (double) marginBytes / (double) unexpectedBytes;
      freeBytes = expectedBytes + marginBytes;
    }

    /** Makes the reads fail with {@link PrefetchDroppedException} if {@code area} is dropped. */
    void prefetchInto(PrefetchBuffer.Area area) {
      this.area = area;
    }

    /** Withdraws the pending requests, and fails the reads unless they are complete. */
    void abortReads(RuntimeException failure) {
      if (!completion.isDone()) {
        isAborted = true;
        List.copyOf(pendingRequests).forEach(Request::cancel);
        completion.completeExceptionally(failure);
      }
    }

    @Override
    public void close() {
      payloads.forEach(Payload::close);
      payloads.clear();
    }

    private void sendRanges() {
      if (isAborted) {
        return;
      }
      if (freeBytes < 0) {
        abortReads(new DenseBucketsException());
        return;
      }
      Map<Replica, Request> requests = new LinkedHashMap<>();
      List<TileRange> ranges = unsentRanges;
      unsentRanges = new ArrayList<>();
      hasUnreadableTile = false;
      Request request = null;
      for (TileRange range : ranges) {
        if (!needsRange(range)) {
          continue;
        }
        if (request != null
            && request.replica != range.overdueReplica
            && !range.isCorruptAt(request.replica)
            && request.ranges.getLast().tile == range.tile
            && request.hasCapacity(range)) {
          request.addRange(range);
          continue;
        }
        List<Replica> candidates = range.getUsableReplicas();
        if (!candidates.isEmpty()
            && watcher.tryRejectRead(candidates, probeTimeoutMillis)
            && !tryStartTrial()) {
          range.tile.usableReplicas.removeAll(List.copyOf(candidates));
        }
        hasUnreadableTile |= range.isUnreadable();
        Replica replica = hasUnreadableTile ? null : chooseReplica(range, requests);
        if (replica == null) {
          unsentRanges.add(range);
          continue;
        }
        request = requests.get(replica);
        if (request == null || !request.hasCapacity(range)) {
          if (request != null) {
            request.send();
          }
          request = new Request(this, replica);
          requests.put(replica, request);
        }
        request.addRange(range);
      }
      requests.values().forEach(Request::send);
      completeIfDone();
    }

    /** A prefetched range can be unread again after these reads end, and then belongs to others. */
    private boolean needsRange(TileRange range) {
      return !range.isRead() && !completion.isDone();
    }

    private boolean tryStartTrial() {
      if (trialReads == null) {
        trialReads = this;
        completion.whenComplete((_, _) -> trialReads = null);
      }
      return trialReads == this;
    }

    /**
     * Returns the replica with the least wait, or null if {@code range} must wait for a response.
     */
    private @Nullable Replica chooseReplica(TileRange range, Map<Replica, Request> openRequests) {
      List<Replica> candidates = listHealthiestReplicas(range);
      if (candidates.isEmpty()) {
        return null;
      }
      long nowMillis = loop.getMillis();
      Replica best;
      if (candidates.stream().anyMatch(Replica::readsFromDisk)
          && candidates.stream().noneMatch(Replica::isLinkBound)) {
        best = range.tile.chooseDisk(candidates, range.unitNumber, nowMillis);
      } else {
        Collections.rotate(candidates, -random.nextInt(candidates.size()));
        best =
            Collections.min(
                candidates,
                Comparator.comparingDouble(
                    replica ->
                        replica.estimateWaitMillis(nowMillis)
                            / getWaitRatio(range, replica, openRequests.get(replica))));
      }
      return acceptsRequest(best) ? best : null;
    }

    /** Leaves out the replica at which {@code range} is overdue. */
    private List<Replica> listHealthiestReplicas(TileRange range) {
      List<Replica> healthiest = new ArrayList<>();
      int bestRank = Integer.MAX_VALUE;
      for (Replica replica : range.getUsableReplicas()) {
        int rank = 2 * rankHealth(replica) + (replica == range.movedReplica ? 1 : 0);
        if (replica != range.overdueReplica && rank <= bestRank) {
          if (rank < bestRank) {
            healthiest.clear();
          }
          bestRank = rank;
          healthiest.add(replica);
        }
      }
      return healthiest;
    }

    private static double getWaitRatio(
        TileRange range, Replica replica, @Nullable Request openRequest) {
      // Where the links are the limit, unequal queues only leave one idle.
      if (replica == range.tile.preferredReplica && !replica.isLinkBound()) {
        return PREFERENCE_WAIT_RATIO;
      }
      // A disk without a measurement gets reads too, since a slow one is found by comparison.
      return replica.getDiskReadMicros() == 0
              || (openRequest != null && openRequest.hasCapacity(range))
          ? PREFERENCE_WAIT_RATIO
          : 1;
    }

    private boolean acceptsRequest(Replica replica) {
      return pendingBytesByReplica.getOrDefault(replica, 0)
          < (replica.readsFromDisk() ? MAX_JOB_BYTES_PER_BUSY_DISK : MAX_JOB_BYTES_PER_REPLICA);
    }

    private void completeIfDone() {
      if (unreadRangeCount == 0) {
        completion.complete(null);
        while (!slowRequests.isEmpty()) {
          slowRequests.removeLast().cancel();
        }
      } else if (hasUnreadableTile && pendingRequests.isEmpty()) {
        completion.completeExceptionally(
            new UnreadableTilesException(
                unsentRanges.stream()
                    .filter(TileRange::isUnreadable)
                    .map(range -> range.tile)
                    .distinct()
                    .toList()));
      }
    }
  }

  /** One READ_BLOBS call. */
  private final class Request implements ReplicaWatcher.Request, ReadMover.Request {
    private final Reads reads;
    private final Replica replica;
    private final long sendMillis = loop.getMillis();
    private final List<TileRange> ranges = new ArrayList<>();
    private int byteCount;
    private int storedBytes;

    /** The part of {@link #byteCount} that counts as pending at the replica. */
    private int pendingBytes;

    private boolean isResend;
    private boolean isMovable;
    private @Nullable CompletableFuture<Envelope<ReadBlobsResponse>> call;

    /** Whether a stall of the replica fails this request. A resend has the original's value. */
    private boolean hasAlternative = true;

    /** Per range, what to do with the response. Filled on the transport's thread. */
    private final List<Runnable> outcomes = new ArrayList<>();

    Request(Reads reads, Replica replica) {
      this.reads = reads;
      this.replica = replica;
    }

    @Override
    public Replica getReplica() {
      return replica;
    }

    @Override
    public long getSendMillis() {
      return sendMillis;
    }

    @Override
    public long getPeerTimeoutMillis() {
      return reads.probeTimeoutMillis;
    }

    @Override
    public long getBlobId() {
      return ranges.getFirst().tile.blobId;
    }

    @Override
    public List<Replica> listMoveTargets() {
      return isMovable ? listAlternatives(ranges.getFirst()) : List.of();
    }

    private List<Replica> listAlternatives(TileRange range) {
      return range.getUsableReplicas().stream()
          .filter(other -> other != replica && rankHealth(other) == 0)
          .toList();
    }

    boolean hasCapacity(TileRange range) {
      return ranges.size() < MAX_REQUEST_RANGES
          && storedBytes + range.remainingUnitBytes <= MAX_REQUEST_BYTES
          && (!replica.readsFromDisk() || ranges.getLast().hasUnitOf(range));
    }

    void addRange(TileRange range) {
      ranges.add(range);
      int length = range.estimateLength();
      byteCount += length;
      storedBytes += range.length;
      addPendingBytes(length);
    }

    private void addPendingBytes(int addedBytes) {
      pendingBytes += addedBytes;
      replica.pendingBytes += addedBytes;
      reads.pendingBytesByReplica.merge(replica, addedBytes, Integer::sum);
    }

    void send() {
      // An index is small, and the job's other reads depend on it.
      int remainingMillis =
          ranges.getFirst() instanceof TileRange.Index
              ? Integer.MIN_VALUE
              : Math.clamp(reads.deadlineMillis - sendMillis, Integer.MIN_VALUE, Integer.MAX_VALUE);
      isMovable =
          !(ranges.getFirst() instanceof TileRange.Index)
              && ranges.getFirst().tile == ranges.getLast().tile
              && !listAlternatives(ranges.getFirst()).isEmpty();
      if (isMovable) {
        reads.mover.scheduleCheck();
      }
      ReadBlobsRequest.Builder message =
          ReadBlobsRequest.newBuilder()
              .setKind(BlobKind.BLOB_KIND_TILE)
              .setIsMovable(isMovable)
              .setRemainingMillis(remainingMillis);
      for (TileRange range : ranges) {
        hasAlternative &= isResend || range.getUsableReplicas().size() > 1;
        message.addIds(range.tile.blobId).addOffsets(range.offset).addLengths(range.length);
      }
      if (ranges.stream().anyMatch(range -> !range.getFilter().isAll())) {
        ranges.forEach(range -> message.addBucketFilters(encodeFilter(range.getFilter())));
        message.setMaxSelectedBytes(computeMaxSelectedBytes());
      }
      reads.pendingRequests.add(this);
      reads.byteCount += byteCount;
      watcher.addRequest(this);
      call =
          peers.readTiles(
              replica.address,
              message.build(),
              reads.probeTimeoutMillis,
              hasAlternative,
              this::readsLastReplica,
              this::verifyResponse);
      call.whenComplete(this::acceptResponse);
    }

    /** Returns 0 if the job has memory for all of the buckets. */
    private int computeMaxSelectedBytes() {
      if (reads.marginShare >= 1) {
        return 0;
      }
      int expectedBytes =
          ranges.stream()
              .filter(range -> !range.getFilter().isAll())
              .mapToInt(TileRange::estimateLength)
              .sum();
      return expectedBytes + (int) (reads.marginShare * (storedBytes - byteCount));
    }

    void cancel() {
      if (call != null) {
        call.cancel(false);
      }
    }

    private boolean readsLastReplica() {
      return ranges.stream().anyMatch(this::isLastReplica);
    }

    private boolean isLastReplica(TileRange range) {
      return range.getUsableReplicas().equals(List.of(replica));
    }

    /** Runs on the thread that received the bytes, whose cache still holds them. */
    private void verifyResponse(Envelope<ReadBlobsResponse> response) {
      if (response.message().getIsMoved()) {
        ranges.forEach(range -> outcomes.add(() -> moveRange(range)));
        return;
      }
      if (response.message().getExceedsLimit()) {
        outcomes.add(() -> reads.abortReads(new DenseBucketsException()));
        return;
      }
      ByteBuffer buffer = response.payload().getBuffer();
      List<Integer> missingIndices = response.message().getMissingRangeIndicesList();
      List<Integer> selectedLengths = response.message().getSelectedLengthsList();
      Iterator<Integer> nextLengths = selectedLengths.iterator();
      int bucketBytes =
          Math.clamp(
              selectedLengths.stream().mapToLong(Integer::longValue).sum(), 0, buffer.limit());
      ByteBuffer buckets = buffer.slice(0, bucketBytes);
      buffer.position(bucketBytes);
      for (int index = 0; index < ranges.size(); index++) {
        TileRange range = ranges.get(index);
        if (!missingIndices.isEmpty() && missingIndices.contains(index)) {
          outcomes.add(() -> retryMissingRange(range));
        } else if (range.getFilter().isAll()) {
          outcomes.add(verifyRange(range, buffer, range.length));
        } else {
          outcomes.add(verifyRange(range, buckets, nextLengths.hasNext() ? nextLengths.next() : 0));
        }
      }
    }

    /** Consumes {@code length} bytes of {@code source}, and returns the range's outcome. */
    private Runnable verifyRange(TileRange range, ByteBuffer source, int length) {
      if (length <= 0 || length > source.remaining()) {
        return () -> retryMissingRange(range);
      }
      ByteBuffer bytes = source.slice(source.position(), length);
      source.position(source.position() + length);
      Runnable store = range.verifyBytes(bytes);
      if (store == null) {
        return () -> rejectRange(range);
      }
      if (reads.area == null) {
        return () -> storeRange(range, length, store);
      }
      int position = reads.area.appendBytes(bytes);
      return position < 0
          ? () -> reads.abortReads(new PrefetchDroppedException())
          : () -> storeRange(range, length, () -> range.markPrefetched(position, length));
    }

    private void acceptResponse(@Nullable Envelope<ReadBlobsResponse> response, Throwable failure) {
      call = null;
      replica.hasPendingResend &= !isResend;
      reads.pendingRequests.remove(this);
      reads.byteCount -= byteCount;
      watcher.removeRequest(this);
      if (response == null) {
        handleFailure(failure);
      } else {
        monitor.recordSuccess();
        meanLatencyMillis += ((double) (loop.getMillis() - sendMillis) - meanLatencyMillis) / 32;
        watcher.recordResponse(replica, sendMillis, response.message());
        reads.byteCount += response.payload().getLength();
        int earlierUnreadCount = reads.unreadRangeCount;
        outcomes.forEach(Runnable::run);
        if (reads.unreadRangeCount < earlierUnreadCount && reads.area == null) {
          reads.payloads.add(response.payload());
        } else {
          response.payload().close();
        }
      }
      addPendingBytes(-pendingBytes);
      reads.sendRanges();
    }

    private void handleFailure(Throwable failure) {
      if (failure instanceof CancellationException) {
        return;
      }
      ErrorCode code = KelvinException.from(failure).getCode();
      if (code == ErrorCode.REFUSED && replica.isDiskStalled()) {
        code = ErrorCode.TIMEOUT;
      }
      watcher.recordFailure(replica, code, reads.probeTimeoutMillis);
      if (code == ErrorCode.REFUSED) {
        // The node is healthy, and the deadline keeps the ranges' position in its queue.
        ranges.forEach(this::requeueRange);
        return;
      }
      // On a saturated link, a failover does not show that the replica is unreachable.
      boolean keepsLastReplica = transport.isReceivingSlowly() && !readsLastReplica();
      ranges.forEach(this::retryRange);
      if (peers.isSuspected(replica.address)) {
        // Otherwise the unsent ranges would take further timeouts.
        reads.unsentRanges.stream()
            .filter(range -> !(keepsLastReplica && isLastReplica(range)))
            .forEach(range -> range.tile.usableReplicas.remove(replica));
      }
    }

    private void storeRange(TileRange range, int length, Runnable store) {
      if (reads.needsRange(range)) {
        reads.unreadRangeCount--;
        store.run();
        reads.freeBytes -= length;
      }
    }

    @Override
    public void hedgeRanges(boolean isResponsive) {
      if (isResponsive) {
        reads.slowRequests.add(this);
      }
      for (TileRange range : ranges) {
        if (range.overdueReplica == null && reads.needsRange(range)) {
          range.overdueReplica = replica;
          reads.unsentRanges.add(range);
        }
      }
      reads.sendRanges();
      if (!isResend) {
        loop.schedule(PROBE_TIMEOUTS_PER_RESEND * reads.probeTimeoutMillis, this::resendRanges);
      }
    }

    /** Hedges the ranges that no other replica can serve at this one. Both requests stay valid. */
    private void resendRanges() {
      List<TileRange> unreadRanges =
          ranges.stream().filter(range -> reads.needsRange(range) && isLastReplica(range)).toList();
      if (call == null || unreadRanges.isEmpty()) {
        return;
      }
      if (replica.hasPendingResend || replica.isDiskStalled() || transport.isReceivingSlowly()) {
        loop.schedule(RESEND_RETRY_MILLIS, this::resendRanges);
        return;
      }
      replica.hasPendingResend = true;
      addPendingBytes(-pendingBytes);
      Request copy = new Request(reads, replica);
      copy.isResend = true;
      copy.hasAlternative = hasAlternative;
      unreadRanges.forEach(copy::addRange);
      copy.send();
    }

    private void moveRange(TileRange range) {
      range.movedReplica = replica;
      requeueRange(range);
    }

    private void retryMissingRange(TileRange range) {
      range.tile.hasDamagedReplica = true;
      retryRange(range);
    }

    private void retryRange(TileRange range) {
      range.tile.usableReplicas.remove(replica);
      requeueRange(range);
    }

    private void requeueRange(TileRange range) {
      if (range.overdueReplica == replica) {
        range.overdueReplica = null; // The hedge is the retry.
      } else {
        reads.unsentRanges.add(range);
      }
    }

    /** Discards bytes that failed their checksum, and has the replica check its copy. */
    private void rejectRange(TileRange range) {
      if (range.tile.reportedReplicas.add(replica)) {
        BlobId blob = BlobMessages.createTileId(range.tile.blobId);
        VerifyBlobRequest request = VerifyBlobRequest.newBuilder().setBlob(blob).build();
        transport.call(replica.address, BlobMethods.VERIFY_BLOB, request, VERIFY_TIMEOUT_MILLIS);
      }
      range.tile.hasDamagedReplica = true;
      range.addCorruptReplica(replica);
      requeueRange(range);
    }
  }

  private static ByteString encodeFilter(BucketFilter filter) {
    if (filter.isAll()) {
      return ByteString.EMPTY;
    }
    ByteBuffer bytes = ByteBuffer.allocate(filter.getEncodedLength());
    filter.writeTo(bytes);
    return ByteString.copyFrom(bytes.array());
  }
}

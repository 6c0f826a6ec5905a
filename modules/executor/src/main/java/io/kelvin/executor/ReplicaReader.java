package io.kelvin.executor;

import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.proto.BlobId;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.ReadBlobsRequest;
import io.kelvin.protocol.proto.ReadBlobsResponse;
import io.kelvin.protocol.proto.VerifyBlobRequest;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.Payload;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads and verifies ranges of tiles, in batches per storage node. A range waits here until one of
 * its {@link Replica}s has room, short queries first, and fails over to the others. An overdue
 * range is hedged at another replica, and the first intact bytes count. Confined to the event loop.
 */
final class ReplicaReader {
  /** Keeps response buffers small enough to pool, and to verify while they are in cache. */
  static final int MAX_REQUEST_BYTES = 4 << 20;

  private static final int MAX_REQUEST_RANGES = 1024;
  private static final long VERIFY_TIMEOUT_MILLIS = 10_000;

  /** A request that is overdue for this many probe timeouts may have been lost. */
  private static final int PROBE_TIMEOUTS_PER_RESEND = 3;

  private static final long RESEND_RETRY_MILLIS = 100;

  /** Bounds the time by which a short query overtakes one of twice its size. */
  private static final double DEFERRAL_MILLIS_PER_DOUBLING = 1_000;

  /** No replica of some tiles gave intact bytes. */
  static final class UnreadableTilesException extends RuntimeException {
    private static final long serialVersionUID = 1;
    final long[] blobIds;

    /** Those that failed at a node that responded. */
    final long[] damagedBlobIds;

    UnreadableTilesException(List<TileInput> tiles) {
      super(null, null, false, false);
      blobIds = tiles.stream().mapToLong(tile -> tile.blobId).toArray();
      damagedBlobIds =
          tiles.stream()
              .filter(tile -> tile.hasDamagedReplica)
              .mapToLong(tile -> tile.blobId)
              .toArray();
    }
  }

  private final ExecutorContext context;
  private final Peers peers;
  private final ReadMonitor monitor;
  private final HedgeTimer<Request> hedgeTimer;
  private final Map<String, Replica> replicas = new HashMap<>();

  /** The reads that have unsent ranges, by ascending deadline. */
  private final List<Reads> waitingReads = new ArrayList<>();

  ReplicaReader(ExecutorContext context, Peers peers) {
    this.context = context;
    this.peers = peers;
    monitor = new ReadMonitor(context.loop());
    hedgeTimer = new HedgeTimer<>(context.loop(), Request::hedgeRanges);
  }

  ReadMonitor getMonitor() {
    return monitor;
  }

  Replica getReplica(String address) {
    return replicas.computeIfAbsent(address, Replica::new);
  }

  /** The reads of one {@link ScanJob}. The bytes are valid until it is closed. */
  final class Reads implements AutoCloseable {
    private final long probeTimeoutMillis;
    private final long deferralMillis;
    private final List<Payload> payloads = new ArrayList<>();
    private List<TileRange> unsentRanges = new ArrayList<>();
    private CompletableFuture<Void> completion = new CompletableFuture<>();
    private long deadlineMillis = Long.MAX_VALUE;
    private int pendingRequestCount;
    private int unreadRangeCount;
    private boolean hasUnreadableTile;
    private long byteCount;

    Reads(QueryFlow flow, long probeTimeoutMillis) {
      this.probeTimeoutMillis = probeTimeoutMillis;
      deferralMillis = (long) (DEFERRAL_MILLIS_PER_DOUBLING * flow.sizeRank);
    }

    /** Includes the bytes of pending requests, so a hedged range counts twice. */
    long getByteCount() {
      return byteCount;
    }

    /**
     * Reads the ranges, or fails with {@link UnreadableTilesException}. The previous call must have
     * succeeded.
     */
    CompletableFuture<Void> readRanges(List<? extends TileRange> ranges) {
      CompletableFuture<Void> result = new CompletableFuture<>();
      completion = result;
      deadlineMillis = Math.min(deadlineMillis, context.loop().getMillis() + deferralMillis);
      unsentRanges.addAll(ranges);
      unreadRangeCount = ranges.size();
      enqueueReads(this);
      sendWaitingRanges();
      return result;
    }

    @Override
    public void close() {
      payloads.forEach(Payload::close);
      payloads.clear();
    }

    private void sendRanges() {
      Map<Replica, Request> requests = new LinkedHashMap<>();
      List<TileRange> ranges = unsentRanges;
      unsentRanges = new ArrayList<>();
      hasUnreadableTile = false;
      Request request = null;
      for (TileRange range : ranges) {
        if (range.isRead) {
          continue;
        }
        if (request != null
            && request.replica != range.overdueReplica
            && !range.isCorruptAt(request.replica)
            && request.ranges.getLast().tile == range.tile
            && request.hasRoom(range)) {
          request.addRange(range);
          continue;
        }
        hasUnreadableTile |= range.getUsableReplicas().isEmpty();
        Replica replica = hasUnreadableTile ? null : chooseReplica(range, requests);
        if (replica == null) {
          unsentRanges.add(range);
          continue;
        }
        request = requests.get(replica);
        if (request == null || !request.hasRoom(range)) {
          if (request != null) {
            request.send();
          }
          request = new Request(this, replica);
          requests.put(replica, request);
        }
        request.addRange(range);
      }
      requests.values().forEach(Request::send);
    }

    private void completeIfDone() {
      if (unreadRangeCount == 0) {
        completion.complete(null);
      } else if (hasUnreadableTile && pendingRequestCount == 0) {
        completion.completeExceptionally(
            new UnreadableTilesException(
                unsentRanges.stream()
                    .filter(range -> range.getUsableReplicas().isEmpty())
                    .map(range -> range.tile)
                    .distinct()
                    .toList()));
      }
    }
  }

  /** One READ_BLOBS call. */
  private final class Request {
    private final Reads reads;
    private final Replica replica;
    private final long sendMillis = context.loop().getMillis();
    private final List<TileRange> ranges = new ArrayList<>();
    private int byteCount;

    /** The part of {@link #byteCount} that occupies the replica's window. */
    private int reservedBytes;

    private boolean isResend;
    private boolean hasEnded;

    /** Whether a stall of the replica fails this request. A resend has the original's value. */
    private boolean hasAlternative = true;

    /** Per range, what to do with the response. Filled on the transport's thread. */
    private final List<Runnable> outcomes = new ArrayList<>();

    Request(Reads reads, Replica replica) {
      this.reads = reads;
      this.replica = replica;
    }

    boolean hasRoom(TileRange range) {
      return ranges.size() < MAX_REQUEST_RANGES
          && byteCount + range.length <= Math.min(MAX_REQUEST_BYTES, replica.getMaxRequestBytes());
    }

    void addRange(TileRange range) {
      ranges.add(range);
      byteCount += range.length;
      reservedBytes += range.length;
      replica.reserveBytes(range.length, sendMillis);
    }

    void send() {
      ReadBlobsRequest.Builder message =
          ReadBlobsRequest.newBuilder().setKind(BlobKind.BLOB_KIND_TILE);
      for (TileRange range : ranges) {
        hasAlternative &= isResend || range.getUsableReplicas().size() > 1;
        message.addIds(range.tile.blobId).addOffsets(range.offset).addLengths(range.length);
      }
      reads.pendingRequestCount++;
      reads.byteCount += byteCount;
      hedgeTimer.addRequest(this);
      peers
          .exchange(
              replica.address,
              BlobMethods.READ_BLOBS,
              Envelope.of(message.build()),
              reads.probeTimeoutMillis,
              hasAlternative,
              this::readsLastReplica,
              this::verifyResponse)
          .whenComplete((response, _) -> acceptResponse(response));
    }

    private boolean readsLastReplica() {
      return ranges.stream().anyMatch(this::isLastReplica);
    }

    private boolean isLastReplica(TileRange range) {
      return range.getUsableReplicas().equals(List.of(replica));
    }

    /** Runs on the thread that received the bytes, whose cache still holds them. */
    private void verifyResponse(Envelope<ReadBlobsResponse> response) {
      ByteBuffer buffer = response.payload().getBuffer();
      List<Integer> missingIndices = response.message().getMissingRangeIndicesList();
      for (int index = 0, offset = 0; index < ranges.size(); index++) {
        TileRange range = ranges.get(index);
        if ((!missingIndices.isEmpty() && missingIndices.contains(index))
            || offset + range.length > buffer.limit()) {
          outcomes.add(() -> range.tile.hasDamagedReplica = true);
          outcomes.add(() -> retryRange(range));
        } else {
          Runnable store = range.verifyBytes(buffer.slice(offset, range.length));
          outcomes.add(store != null ? () -> storeRange(range, store) : () -> rejectRange(range));
          offset += range.length;
        }
      }
    }

    private void acceptResponse(@Nullable Envelope<ReadBlobsResponse> response) {
      hasEnded = true;
      replica.hasPendingResend &= !isResend;
      replica.releaseBytes(reservedBytes);
      reads.pendingRequestCount--;
      reads.byteCount -= byteCount;
      hedgeTimer.removeRequest(this);
      if (response == null) {
        monitor.recordFailure(replica.address);
        // On a saturated link, a failover does not show that the replica is unreachable.
        boolean keepsLastReplica = context.transport().isReceivingSlowly() && !readsLastReplica();
        ranges.forEach(this::retryRange);
        if (peers.isSuspected(replica.address)) {
          // Otherwise each window of waiting ranges would take a timeout of its own.
          for (Reads waiting : waitingReads) {
            waiting.unsentRanges.stream()
                .filter(range -> !(keepsLastReplica && isLastReplica(range)))
                .forEach(range -> range.tile.usableReplicas.remove(replica));
          }
        }
      } else {
        monitor.recordSuccess();
        replica.recordResponse(byteCount, sendMillis, context.loop().getMillis());
        reads.byteCount += response.payload().getLength();
        int earlierUnreadCount = reads.unreadRangeCount;
        outcomes.forEach(Runnable::run);
        if (reads.unreadRangeCount < earlierUnreadCount) {
          reads.payloads.add(response.payload());
        } else {
          response.payload().close();
        }
      }
      enqueueReads(reads);
      sendWaitingRanges();
    }

    private void storeRange(TileRange range, Runnable store) {
      if (!range.isRead) {
        range.isRead = true;
        reads.unreadRangeCount--;
        store.run();
      }
    }

    void hedgeRanges() {
      for (TileRange range : ranges) {
        if (range.overdueReplica == null) {
          range.overdueReplica = replica;
          reads.unsentRanges.add(range);
        }
      }
      enqueueReads(reads);
      sendWaitingRanges();
      if (!isResend) {
        context
            .loop()
            .schedule(PROBE_TIMEOUTS_PER_RESEND * reads.probeTimeoutMillis, this::resendRanges);
      }
    }

    /** Hedges the ranges that no other replica can serve at this one. Both requests stay valid. */
    private void resendRanges() {
      List<TileRange> unreadRanges =
          ranges.stream().filter(range -> !range.isRead && isLastReplica(range)).toList();
      if (hasEnded || unreadRanges.isEmpty()) {
        return;
      }
      if (replica.hasPendingResend || context.transport().isReceivingSlowly()) {
        context.loop().schedule(RESEND_RETRY_MILLIS, this::resendRanges);
        return;
      }
      replica.hasPendingResend = true;
      replica.releaseBytes(reservedBytes);
      reservedBytes = 0;
      Request copy = new Request(reads, replica);
      copy.isResend = true;
      copy.hasAlternative = hasAlternative;
      unreadRanges.forEach(copy::addRange);
      copy.send();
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
        BlobId blob =
            BlobId.newBuilder().setKind(BlobKind.BLOB_KIND_TILE).setId(range.tile.blobId).build();
        VerifyBlobRequest request = VerifyBlobRequest.newBuilder().setBlob(blob).build();
        context
            .transport()
            .call(replica.address, BlobMethods.VERIFY_BLOB, request, VERIFY_TIMEOUT_MILLIS);
      }
      range.tile.hasDamagedReplica = true;
      range.addCorruptReplica(replica);
      requeueRange(range);
    }
  }

  private void enqueueReads(Reads reads) {
    if (!waitingReads.contains(reads)) {
      int position = waitingReads.size();
      while (position > 0 && waitingReads.get(position - 1).deadlineMillis > reads.deadlineMillis) {
        position--;
      }
      waitingReads.add(position, reads);
    }
  }

  private void sendWaitingRanges() {
    List<Reads> sentReads = new ArrayList<>();
    for (Reads reads : waitingReads) {
      reads.sendRanges();
      if (reads.unsentRanges.isEmpty() || reads.hasUnreadableTile) {
        sentReads.add(reads);
      }
    }
    waitingReads.removeAll(sentReads);
    // A completion can start further reads.
    sentReads.forEach(Reads::completeIfDone);
  }

  /**
   * Returns the replica whose open request has room for {@code range}, or else the least loaded
   * one, or null if the range must wait. A suspected replica is used only if all are.
   */
  private @Nullable Replica chooseReplica(TileRange range, Map<Replica, Request> openRequests) {
    List<Replica> candidates = range.getUsableReplicas();
    boolean skipsSuspected = false;
    for (Replica replica : candidates) {
      skipsSuspected |= !peers.isSuspected(replica.address);
    }
    Replica best = null;
    int start = context.random().nextInt(candidates.size());
    for (int index = 0; index < candidates.size(); index++) {
      Replica replica = candidates.get((start + index) % candidates.size());
      if (replica == range.overdueReplica
          || (skipsSuspected && peers.isSuspected(replica.address))) {
        continue;
      }
      Request request = openRequests.get(replica);
      if (request != null && request.hasRoom(range)) {
        return replica;
      }
      // An index is small, and the task's other reads depend on it.
      if ((range instanceof TileRange.Index || replica.hasRoom())
          && (best == null || replica.getLoad() < best.getLoad())) {
        best = replica;
      }
    }
    return best;
  }
}

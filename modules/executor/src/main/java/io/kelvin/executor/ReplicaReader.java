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
 * Reads ranges of tiles, in batches per storage node, from the replica with the shortest queue, and
 * fails over to the others. Confined to the event loop.
 */
final class ReplicaReader {
  /** Keeps response buffers small enough to pool. */
  static final int MAX_REQUEST_BYTES = 1 << 20;

  private static final int MAX_REQUEST_RANGES = 1024;
  private static final long VERIFY_TIMEOUT_MILLIS = 10_000;

  /** No replica of some tiles gave intact bytes. */
  static final class UnreadableTilesException extends RuntimeException {
    private static final long serialVersionUID = 1;
    final long[] blobIds;

    UnreadableTilesException(long[] blobIds) {
      super(null, null, false, false);
      this.blobIds = blobIds;
    }
  }

  private final ExecutorContext context;
  private final Peers peers;
  private final ReadMonitor monitor;
  private final Map<String, Long> pendingBytes = new HashMap<>();

  ReplicaReader(ExecutorContext context, Peers peers) {
    this.context = context;
    this.peers = peers;
    monitor = new ReadMonitor(context.loop());
  }

  ReadMonitor getMonitor() {
    return monitor;
  }

  /** The reads of one attempt at a task. The bytes are valid until it is closed. */
  final class Reads implements AutoCloseable {
    private final long probeTimeoutMillis;
    private final List<Payload> payloads = new ArrayList<>();
    private long byteCount;

    Reads(long probeTimeoutMillis) {
      this.probeTimeoutMillis = probeTimeoutMillis;
    }

    long getByteCount() {
      return byteCount;
    }

    /** Fills the ranges that have no bytes, or fails with {@link UnreadableTilesException}. */
    CompletableFuture<Void> fillRanges(List<TileRange> ranges) {
      List<TileRange> missing = ranges.stream().filter(range -> range.bytes == null).toList();
      if (missing.isEmpty()) {
        return CompletableFuture.completedFuture(null);
      }
      long[] unreadable =
          missing.stream()
              .map(range -> range.source)
              .filter(source -> source.failedAddresses.containsAll(source.replicaAddresses))
              .mapToLong(source -> source.blobId)
              .distinct()
              .toArray();
      if (unreadable.length > 0) {
        return CompletableFuture.failedFuture(new UnreadableTilesException(unreadable));
      }
      List<CompletableFuture<?>> requests = new ArrayList<>();
      groupByReplica(missing).forEach((address, group) -> sendRequests(address, group, requests));
      return CompletableFuture.allOf(requests.toArray(CompletableFuture[]::new))
          .thenCompose(done -> fillRanges(missing));
    }

    /** Discards bytes that failed their checksum, and has the replica check its copy. */
    void rejectRange(TileRange range) {
      range.bytes = null;
      if (range.source.failedAddresses.add(range.address)) {
        BlobId blob =
            BlobId.newBuilder().setKind(BlobKind.BLOB_KIND_TILE).setId(range.source.blobId).build();
        VerifyBlobRequest request = VerifyBlobRequest.newBuilder().setBlob(blob).build();
        context
            .transport()
            .call(range.address, BlobMethods.VERIFY_BLOB, request, VERIFY_TIMEOUT_MILLIS);
      }
    }

    @Override
    public void close() {
      payloads.forEach(Payload::close);
      payloads.clear();
    }

    private void sendRequests(
        String address, List<TileRange> ranges, List<CompletableFuture<?>> requests) {
      int start = 0;
      long bytes = 0;
      for (int index = 0; index < ranges.size(); index++) {
        int length = ranges.get(index).length;
        boolean isFull = bytes + length > MAX_REQUEST_BYTES || index - start == MAX_REQUEST_RANGES;
        if (isFull && index > start) {
          requests.add(sendRequest(address, ranges.subList(start, index), bytes));
          start = index;
          bytes = 0;
        }
        bytes += length;
      }
      requests.add(sendRequest(address, ranges.subList(start, ranges.size()), bytes));
    }

    private CompletableFuture<?> sendRequest(String address, List<TileRange> ranges, long bytes) {
      ReadBlobsRequest.Builder request =
          ReadBlobsRequest.newBuilder().setKind(BlobKind.BLOB_KIND_TILE);
      boolean hasAlternative = true;
      for (TileRange range : ranges) {
        hasAlternative &=
            range.source.failedAddresses.size() + 1 < range.source.replicaAddresses.size();
        request.addIds(range.source.blobId).addOffsets(range.offset).addLengths(range.length);
      }
      return peers
          .exchange(
              address,
              BlobMethods.READ_BLOBS,
              Envelope.of(request.build()),
              probeTimeoutMillis,
              hasAlternative)
          .handle(
              (response, failure) -> {
                pendingBytes.merge(address, -bytes, Long::sum);
                acceptResponse(address, ranges, failure == null ? response : null);
                return true;
              });
    }

    private void acceptResponse(
        String address, List<TileRange> ranges, @Nullable Envelope<ReadBlobsResponse> response) {
      if (response == null) {
        monitor.recordFailure(address);
        ranges.forEach(range -> range.source.failedAddresses.add(address));
        return;
      }
      monitor.recordSuccess();
      payloads.add(response.payload());
      ByteBuffer buffer = response.payload().getBuffer();
      byteCount += buffer.remaining();
      List<Integer> missingIndices = response.message().getMissingRangeIndicesList();
      for (int index = 0, offset = 0; index < ranges.size(); index++) {
        TileRange range = ranges.get(index);
        if (missingIndices.contains(index) || offset + range.length > buffer.limit()) {
          range.source.failedAddresses.add(address);
        } else {
          range.address = address;
          range.bytes = buffer.slice(offset, range.length);
          offset += range.length;
        }
      }
    }
  }

  private Map<String, List<TileRange>> groupByReplica(List<TileRange> ranges) {
    Map<String, List<TileRange>> groups = new LinkedHashMap<>();
    TileRange.Source source = null;
    String address = "";
    for (TileRange range : ranges) {
      if (range.source != source) {
        source = range.source;
        address = chooseReplica(source);
      }
      groups.computeIfAbsent(address, key -> new ArrayList<>()).add(range);
      pendingBytes.merge(address, (long) range.length, Long::sum);
    }
    return groups;
  }

  private String chooseReplica(TileRange.Source source) {
    List<String> addresses = source.replicaAddresses;
    String best = "";
    long bestLoad = Long.MAX_VALUE;
    int start = context.random().nextInt(addresses.size());
    for (int index = 0; index < addresses.size(); index++) {
      String address = addresses.get((start + index) % addresses.size());
      long load =
          peers.isSuspected(address) ? Long.MAX_VALUE - 1 : pendingBytes.getOrDefault(address, 0L);
      if (load < bestLoad && !source.failedAddresses.contains(address)) {
        best = address;
        bestLoad = load;
      }
    }
    return best;
  }
}

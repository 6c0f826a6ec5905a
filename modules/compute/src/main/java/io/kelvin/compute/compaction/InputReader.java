package io.kelvin.compute.compaction;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.format.TileIndex;
import io.kelvin.protocol.BlobHeader;
import io.kelvin.protocol.BlobMessages;
import io.kelvin.protocol.PeerProber;
import io.kelvin.protocol.proto.CompactionInput;
import io.kelvin.protocol.proto.ReadBlobsRequest;
import io.kelvin.storage.BlobContext;
import io.kelvin.storage.BlobKey;
import io.kelvin.storage.RemoteBlob;
import io.kelvin.transport.Payload;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Reads the inputs of one task within compaction's share of the disks, each request from the first
 * replica that has it intact. Thread-safe.
 */
final class InputReader {
  static final int MAX_PARALLEL_INDEX_COUNT = 16;

  /** A busy disk gives compaction a tenth of its time. */
  private static final long READ_TIMEOUT_MILLIS = 60_000;

  /** A node refuses a request that has waited for some seconds. */
  private static final int MAX_REFUSAL_COUNT = 16;

  private static final long PROBE_INTERVAL_MILLIS = 2_000;
  private static final long PROBE_TIMEOUT_MILLIS = 5_000;

  private final BlobContext context;
  private final TaskState task;

  /** These are tried last, so that a paused node does not delay each read. */
  private final Set<String> failedAddresses = ConcurrentHashMap.newKeySet();

  InputReader(BlobContext context, TaskState task) {
    this.context = context;
    this.task = task;
  }

  /** Returns the memory for reading and parsing the index of any one of {@code inputs}. */
  static long estimateIndexReadBytes(List<CompactionInput> inputs) {
    int length = inputs.stream().mapToInt(CompactionInput::getIndexLength).max().orElse(0);
    return length + TileIndex.estimateHeapBytes(length);
  }

  /** Like {@link #readRanges}, for the index. The blob's header shows that it is the input's. */
  <T> CompletableFuture<T> readIndex(CompactionInput input, Function<ByteBuffer, T> parser) {
    return readRanges(
        input,
        ReadBlobsRequest.newBuilder()
            .addOffsets(BlobHeader.OFFSET)
            .addLengths(BlobHeader.LENGTH + input.getIndexLength())
            .build(),
        bytes ->
            parser.apply(
                BlobHeader.getVerifiedContent(
                    BlobMessages.createTileId(input.getBlobId()), bytes)));
  }

  /**
   * Passes the concatenated ranges to {@code consumer}, on the tile executor. If that throws
   * CORRUPT_DATA, it gets those of another replica.
   */
  <T> CompletableFuture<T> readRanges(
      CompactionInput input, ReadBlobsRequest ranges, Function<ByteBuffer, T> consumer) {
    List<String> addresses = new ArrayList<>(input.getReplicaAddressesList());
    // All tasks prefer the same replica, whose node can then coalesce or cache their reads.
    Collections.rotate(addresses, Long.hashCode(input.getBlobId()));
    addresses.sort(Comparator.comparing(Set.copyOf(failedAddresses)::contains));
    return new Read<>(input, ranges, consumer, addresses).tryNextReplica();
  }

  private final class Read<T> {
    private final CompactionInput input;
    private final ReadBlobsRequest ranges;
    private final Function<ByteBuffer, T> consumer;
    private final List<String> addresses;
    private int refusalCount;
    private String lastFailure = "no replica is on a live node";

    Read(
        CompactionInput input,
        ReadBlobsRequest ranges,
        Function<ByteBuffer, T> consumer,
        List<String> addresses) {
      this.input = input;
      this.ranges = ranges;
      this.consumer = consumer;
      this.addresses = addresses;
    }

    CompletableFuture<T> tryNextReplica() {
      task.checkNotCancelled();
      if (addresses.isEmpty()) {
        task.recordUnreadableInput(input.getBlobId());
        return CompletableFuture.failedFuture(
            new KelvinException(
                ErrorCode.DATA_UNAVAILABLE,
                "blob %x cannot be read: %s".formatted(input.getBlobId(), lastFailure)));
      }
      RemoteBlob blob =
          new RemoteBlob(
              context.transport(),
              addresses.removeFirst(),
              BlobKey.of(BlobMessages.createTileId(input.getBlobId())));
      return sendRequest(blob)
          .handleAsync(
              (bytes, failure) ->
                  failure == null
                      ? consumeBytes(blob, bytes)
                      : retryRead(blob, KelvinException.from(failure)),
              context.tileExecutor())
          .thenCompose(result -> result);
    }

    /** Fails early if the node answers no probe, and then closes a late response. */
    private CompletableFuture<Payload> sendRequest(RemoteBlob blob) {
      CompletableFuture<Payload> response = new CompletableFuture<>();
      blob.readRanges(ranges.toBuilder().setIsCompaction(true), READ_TIMEOUT_MILLIS)
          .whenComplete(
              (bytes, failure) -> {
                if (failure != null) {
                  response.completeExceptionally(failure);
                } else if (!response.complete(bytes)) {
                  bytes.close();
                }
              });
      new PeerProber(context.transport(), context.loop())
          .watchCall(blob.address(), response, PROBE_INTERVAL_MILLIS, PROBE_TIMEOUT_MILLIS);
      return response;
    }

    private CompletableFuture<T> consumeBytes(RemoteBlob blob, Payload bytes) {
      try (bytes) {
        task.recordStep();
        return CompletableFuture.completedFuture(consumer.apply(bytes.getBuffer()));
      } catch (KelvinException error) {
        if (error.getCode() != ErrorCode.CORRUPT_DATA) {
          throw error;
        }
        blob.reportIfCorrupt(error);
        return retryRead(blob, error);
      }
    }

    private CompletableFuture<T> retryRead(RemoteBlob blob, KelvinException error) {
      lastFailure = blob.address() + ": " + error.getMessage();
      if (error.getCode() != ErrorCode.REFUSED) {
        failedAddresses.add(blob.address());
      } else if (++refusalCount < MAX_REFUSAL_COUNT) {
        addresses.add(blob.address());
      } else {
        throw error;
      }
      return tryNextReplica();
    }
  }
}

package io.kelvin.coordinator.http;

import io.kelvin.cluster.ChunkResponses;
import io.kelvin.coordinator.leader.LeaderServices;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.DriverMethods;
import io.kelvin.protocol.proto.ReadChunkRequest;
import io.kelvin.protocol.proto.ReadChunkResponse;
import io.kelvin.protocol.proto.SliceResult;
import io.kelvin.result.ZeroChunk;
import io.kelvin.transport.ByteBudget;
import io.kelvin.transport.http.HttpResponse;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Passes chunks through the leader. A Zarr reader that is redirected tries only one compute node,
 * and if that connection fails, it fails too or, like GDAL, takes the chunk for an empty one.
 */
final class ChunkRelay {
  /** For each server but the last, which gets the rest of {@link #REQUEST_TIMEOUT_MILLIS}. */
  private static final long TIMEOUT_MILLIS = 30_000;

  /** Allows for a slice's recomputation, and ends before a follower's forwarded call times out. */
  private static final long REQUEST_TIMEOUT_MILLIS = 115_000;

  /** Bounds the heap of the chunks in transit. Further requests wait. */
  private static final int MAX_PENDING_COUNT = 64;

  private final ByteBudget permits = new ByteBudget(MAX_PENDING_COUNT);

  /** Tries each of {@code servers}, of which there is at least one, in turn. */
  CompletableFuture<HttpResponse> fetchChunk(
      LeaderServices leader,
      List<Node> servers,
      long planHash,
      SliceResult slice,
      String key,
      Optional<ZeroChunk> zeroChunk) {
    ReadChunkRequest request =
        ReadChunkRequest.newBuilder()
            .setPlanHash(planHash)
            .setSlice(slice.getSlice())
            .setPackLength(slice.getLength())
            .addAllAddresses(
                leader.membership().findNodes(slice.getCopiesList()).stream()
                    .map(Node::getAddress)
                    .toList())
            .setKey(key)
            .build();
    long deadlineMillis = leader.term().getMillis() + REQUEST_TIMEOUT_MILLIS;
    return permits
        .acquire(1)
        .thenComposeAsync(
            _ -> readFromAny(leader, servers, request, deadlineMillis), leader.term().getLoop())
        .whenComplete((_, _) -> permits.release(1))
        .thenApply(
            response ->
                response.hasChunk()
                    ? ChunkResponses.addChunkHeaders(
                        HttpResponse.bytes(
                            200, HttpResponse.BINARY_TYPE, response.getChunk().toByteArray()),
                        key)
                    : ChunkResponses.createEmptyResponse(key, zeroChunk));
  }

  private static CompletableFuture<ReadChunkResponse> readFromAny(
      LeaderServices leader, List<Node> servers, ReadChunkRequest request, long deadlineMillis) {
    long remainingMillis = deadlineMillis - leader.term().getMillis();
    if (remainingMillis <= 0) {
      throw new KelvinException(
          ErrorCode.UNAVAILABLE,
          "no compute node sent chunk %s within %d ms"
              .formatted(request.getKey(), REQUEST_TIMEOUT_MILLIS));
    }
    boolean isLastServer = servers.size() == 1;
    CompletableFuture<ReadChunkResponse> response =
        leader
            .term()
            .call(
                servers.getFirst().getAddress(),
                DriverMethods.READ_CHUNK,
                request,
                isLastServer ? remainingMillis : Math.min(TIMEOUT_MILLIS, remainingMillis));
    return isLastServer
        ? response
        : response.exceptionallyCompose(
            _ -> readFromAny(leader, servers.subList(1, servers.size()), request, deadlineMillis));
  }
}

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
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.http.HttpResponse;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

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

  /** Reads of lost slices wait for a recomputation, so they have permits of their own. */
  private static final int MAX_LOST_SLICE_PENDING_COUNT = 16;

  private static final long LOSS_CHECK_INTERVAL_MILLIS = 250;

  private final ByteBudget permits = new ByteBudget(MAX_PENDING_COUNT);
  private final ByteBudget lostSlicePermits = new ByteBudget(MAX_LOST_SLICE_PENDING_COUNT);

  /**
   * Tries each server in turn.
   *
   * @param serverSupplier returns at least one; it is called after each wait for a permit, during
   *     which a node can fail
   */
  CompletableFuture<HttpResponse> fetchChunk(
      LeaderServices leader,
      Supplier<List<Node>> serverSupplier,
      long queryId,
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
    EventLoop loop = leader.term().getLoop();
    BooleanSupplier isSliceLost =
        () -> leader.queries().getRecovery().isSliceLost(queryId, planHash, slice.getSlice());
    Function<BooleanSupplier, CompletableFuture<ReadChunkResponse>> reader =
        isAbandoned ->
            readFromAny(leader, serverSupplier.get(), request, deadlineMillis, isAbandoned);
    return runWithPermit(permits, loop, () -> readUnlessLost(loop, reader, isSliceLost))
        .thenCompose(
            response ->
                response.isPresent()
                    ? CompletableFuture.completedFuture(response.get())
                    : runWithPermit(lostSlicePermits, loop, () -> reader.apply(() -> false)))
        .thenApply(
            response ->
                response.hasChunk()
                    ? ChunkResponses.addChunkHeaders(
                        HttpResponse.bytes(
                            200, HttpResponse.BINARY_TYPE, response.getChunk().toByteArray()),
                        key)
                    : ChunkResponses.createEmptyResponse(key, zeroChunk));
  }

  private static <T> CompletableFuture<T> runWithPermit(
      ByteBudget budget, EventLoop loop, Supplier<CompletableFuture<T>> action) {
    return budget
        .acquire(1)
        .thenComposeAsync(_ -> action.get(), loop)
        .whenComplete((_, _) -> budget.release(1));
  }

  /** Completes with an empty value once the slice is lost; a later response is then discarded. */
  private static CompletableFuture<Optional<ReadChunkResponse>> readUnlessLost(
      EventLoop loop,
      Function<BooleanSupplier, CompletableFuture<ReadChunkResponse>> reader,
      BooleanSupplier isSliceLost) {
    if (isSliceLost.getAsBoolean()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    CompletableFuture<Optional<ReadChunkResponse>> result = new CompletableFuture<>();
    reader
        .apply(result::isDone)
        .whenComplete(
            (response, failure) -> {
              if (failure == null) {
                result.complete(Optional.of(response));
              } else {
                result.completeExceptionally(failure);
              }
            });
    // The timer refers to this future, not to result, which would retain the chunk.
    CompletableFuture<Boolean> isAbandoned = new CompletableFuture<>();
    isAbandoned.thenRun(() -> result.complete(Optional.empty()));
    result.whenComplete((_, _) -> isAbandoned.complete(false));
    scheduleLossCheck(loop, isAbandoned, isSliceLost);
    return result;
  }

  private static void scheduleLossCheck(
      EventLoop loop, CompletableFuture<Boolean> isAbandoned, BooleanSupplier isSliceLost) {
    loop.schedule(
        LOSS_CHECK_INTERVAL_MILLIS,
        () -> {
          if (isSliceLost.getAsBoolean()) {
            isAbandoned.complete(true);
          } else if (!isAbandoned.isDone()) {
            scheduleLossCheck(loop, isAbandoned, isSliceLost);
          }
        });
  }

  private static CompletableFuture<ReadChunkResponse> readFromAny(
      LeaderServices leader,
      List<Node> servers,
      ReadChunkRequest request,
      long deadlineMillis,
      BooleanSupplier isAbandoned) {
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
            .callRelay(
                servers.getFirst().getAddress(),
                DriverMethods.READ_CHUNK,
                request,
                isLastServer ? remainingMillis : Math.min(TIMEOUT_MILLIS, remainingMillis));
    return isLastServer
        ? response
        : response.exceptionallyCompose(
            failure ->
                isAbandoned.getAsBoolean()
                    ? CompletableFuture.failedFuture(failure)
                    : readFromAny(
                        leader,
                        servers.subList(1, servers.size()),
                        request,
                        deadlineMillis,
                        isAbandoned));
  }
}

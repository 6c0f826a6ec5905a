package io.kelvin.executor.finish;

import io.kelvin.aggregate.BlockPartial;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.executor.peer.Peers;
import io.kelvin.executor.session.ExecutorResources;
import io.kelvin.executor.session.QuerySession;
import io.kelvin.executor.state.StateSegment;
import io.kelvin.executor.state.StateStore;
import io.kelvin.protocol.ExecutorMethods;
import io.kelvin.protocol.proto.AttemptReport;
import io.kelvin.protocol.proto.FetchStateRequest;
import io.kelvin.protocol.proto.FetchStateResponse;
import io.kelvin.protocol.proto.FinishSlice;
import io.kelvin.protocol.proto.StateRef;
import io.kelvin.protocol.proto.WorkStats;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.EventLoop;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** Both ends of an owner's fetch of a kept state, one segment at a time. */
public final class StateTransfer {
  private final QuerySession session;
  private final FinishSlice command;
  private final AttemptReport.Builder report;
  private final IntFunction<BlockPartial> mergedBlocks;

  /** {@code mergedBlocks} is thread-safe, and returns the target for one of the slice's blocks. */
  StateTransfer(
      QuerySession session,
      FinishSlice command,
      AttemptReport.Builder report,
      IntFunction<BlockPartial> mergedBlocks) {
    this.session = session;
    this.command = command;
    this.report = report;
    this.mergedBlocks = mergedBlocks;
  }

  /** Serves a segment. The node needs no session of the query that fetches it. */
  public static CompletableFuture<Envelope<FetchStateResponse>> serveSegment(
      ExecutorResources resources, FetchStateRequest request) {
    EventLoop loop = resources.context().loop();
    StateStore store = resources.stateStore();
    return new ResponseBuffers(resources.receivePool(), loop)
        .createResponse(
            loop.getMillis(), store.getSegmentLength(request), () -> store.readSegment(request));
  }

  /** Merges the blocks of {@code state} that are in the slice. */
  CompletableFuture<Void> mergeState(StateRef state) {
    int[] starts = session.layout.sliceStarts();
    return mergeSegments(
        state.getAddress(),
        FetchStateRequest.newBuilder()
            .setStateId(state.getStateId())
            .setFirstBlock(starts[command.getSlice()] + command.getBlockShift())
            .setEndBlock(starts[command.getSlice() + 1] + command.getBlockShift())
            .build());
  }

  private CompletableFuture<Void> mergeSegments(String address, FetchStateRequest request) {
    return fetchSegment(address, request)
        .whenComplete(
            (_, failure) -> report.setIsStateLost(report.getIsStateLost() || failure != null))
        .thenCompose(response -> mergeResponse(request, response))
        .thenCompose(
            nextSegment ->
                nextSegment == 0
                    ? CompletableFuture.completedFuture(null)
                    : mergeSegments(
                        address, request.toBuilder().setFirstSegment(nextSegment).build()));
  }

  private CompletableFuture<Envelope<FetchStateResponse>> fetchSegment(
      String address, FetchStateRequest request) {
    Peers peers = session.resources.peers();
    // Otherwise each slice whose state is on a silent node would wait for its own timeout.
    return peers.isSuspected(address)
        ? CompletableFuture.failedFuture(
            new KelvinException(ErrorCode.UNAVAILABLE, address + " has failed to answer"))
        : peers.exchange(
            address,
            ExecutorMethods.FETCH_STATE,
            Envelope.of(request),
            session.request.getPeerTimeoutMillis(),
            true);
  }

  private CompletableFuture<Integer> mergeResponse(
      FetchStateRequest request, Envelope<FetchStateResponse> response) {
    WorkStats.Builder stats = report.getStatsBuilder();
    stats.setBytesReused(stats.getBytesReused() + response.payload().getLength());
    return session
        .resources
        .workers()
        .submitUrgent(
            session.priority,
            () -> {
              session.checkOpen();
              StateSegment.forEachPiece(
                  response.payload().getBuffer(),
                  (piece, block) -> mergePiece(request, piece, block));
              return response.message().getNextSegment();
            })
        .whenComplete((_, _) -> response.payload().close());
  }

  private void mergePiece(FetchStateRequest request, ByteBuffer piece, int baseBlock) {
    if (baseBlock >= request.getFirstBlock() && baseBlock < request.getEndBlock()) {
      BlockPartial target = mergedBlocks.apply(baseBlock - command.getBlockShift());
      synchronized (target) {
        target.importPiece(piece);
      }
    }
  }
}

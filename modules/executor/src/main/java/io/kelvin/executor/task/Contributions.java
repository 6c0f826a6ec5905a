package io.kelvin.executor.task;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.executor.partial.Fragments;
import io.kelvin.executor.partial.SlicePartial;
import io.kelvin.executor.session.ExecutorResources;
import io.kelvin.executor.session.QuerySession;
import io.kelvin.protocol.ExecutorMethods;
import io.kelvin.protocol.proto.ContributeRequest;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.protocol.proto.FetchContributionRequest;
import io.kelvin.protocol.proto.Fragment;
import io.kelvin.protocol.proto.PartialKey;
import io.kelvin.protocol.proto.SliceContribution;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.Payload;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The shuffle: moves what a task has for a holder on another node. The holder applies nothing until
 * it has all of it, so a sender that dies midway leaves no trace. Confined to the event loop.
 */
public final class Contributions {
  /** A contribution up to this size travels with its announcement, and saves a round trip. */
  private static final int MAX_INLINE_BYTES = 32 << 10;

  /** Contributions are received in order of arrival, since each holds a buffer of its sender. */
  private static final long RECEIVE_DEADLINE_MILLIS = Long.MIN_VALUE;

  /** What one task has for one holder. */
  record Outgoing(String address, List<SliceContribution> slices, ByteBuffer payload) {}

  private final ExecutorResources resources;
  private final Map<Long, ByteBuffer> transfers = new HashMap<>();

  public Contributions(ExecutorResources resources) {
    this.resources = resources;
  }

  /** Completes when the holder's partials contain the task. */
  public CompletableFuture<?> send(QuerySession session, int task, Outgoing outgoing) {
    long transferId = resources.context().random().nextLong();
    transfers.put(transferId, outgoing.payload());
    ContributeRequest request =
        ContributeRequest.newBuilder()
            .setTask(task)
            .addAllSlices(outgoing.slices())
            .setSenderAddress(resources.context().node().getAddress())
            .setTransferId(transferId)
            .build();
    Payload inline =
        outgoing.payload().remaining() <= MAX_INLINE_BYTES
            ? Payload.wrap(outgoing.payload())
            : Payload.EMPTY;
    return session
        .callPeer(outgoing.address(), ExecutorMethods.CONTRIBUTE, new Envelope<>(request, inline))
        .whenComplete((response, failure) -> transfers.remove(transferId));
  }

  public Envelope<Empty> serve(FetchContributionRequest request) {
    ByteBuffer payload = transfers.get(request.getTransferId());
    if (payload == null) {
      throw new KelvinException(ErrorCode.NOT_FOUND, "the sender has abandoned the contribution");
    }
    return new Envelope<>(Empty.getDefaultInstance(), Payload.wrap(payload));
  }

  public CompletableFuture<Envelope<Empty>> receive(
      Envelope<ContributeRequest> envelope, Function<PartialKey, QuerySession> sessions) {
    ContributeRequest request = envelope.message();
    long byteCount = request.getSlicesList().stream().mapToLong(Contributions::getByteCount).sum();
    boolean isInline =
        envelope.payload().getLength() == byteCount
            && resources.receivePool().hasCapacity(byteCount);
    if (!isInline) {
      envelope.payload().close();
    }
    PartialKey key = request.getSlices(0).getPartial();
    return resources
        .receivePool()
        .runWithBytes(
            RECEIVE_DEADLINE_MILLIS,
            byteCount,
            () ->
                (isInline
                        ? CompletableFuture.completedFuture(envelope.payload())
                        : fetchPayload(sessions.apply(key), request))
                    .thenCompose(
                        payload ->
                            CompletableFuture.completedFuture(key)
                                .thenApply(sessions)
                                .thenCompose(session -> apply(session, request, payload))
                                .whenComplete((value, failure) -> payload.close())))
        .thenApply(applied -> Envelope.of(Empty.getDefaultInstance()));
  }

  private static long getByteCount(SliceContribution slice) {
    return slice.getFragmentsList().stream().mapToLong(Fragment::getLength).sum();
  }

  private CompletableFuture<Payload> fetchPayload(QuerySession session, ContributeRequest request) {
    FetchContributionRequest fetch =
        FetchContributionRequest.newBuilder().setTransferId(request.getTransferId()).build();
    return session
        .callPeer(
            request.getSenderAddress(), ExecutorMethods.FETCH_CONTRIBUTION, Envelope.of(fetch))
        .thenApply(Envelope::payload);
  }

  private CompletableFuture<Boolean> apply(
      QuerySession session, ContributeRequest request, Payload payload) {
    // A released partial is one whose slice is finished or abandoned; the driver ignores it.
    List<SlicePartial> targets = new ArrayList<>();
    for (SliceContribution slice : request.getSlicesList()) {
      PartialKey key = slice.getPartial();
      SlicePartial target = session.partials.findPartial(key.getSlice(), key.getPartialId());
      if (target != null) {
        targets.add(target);
      }
    }
    return session
        .partials
        .beginWrite(request.getTask(), targets, session::checkOpen)
        .thenCompose(
            writable ->
                resources
                    .workers()
                    .submitUrgent(
                        session.priority,
                        () -> applySlices(session, request, payload.getBuffer(), writable))
                    .whenComplete(
                        (value, failure) ->
                            session.partials.endWrite(request.getTask(), writable, failure)));
  }

  private static boolean applySlices(
      QuerySession session,
      ContributeRequest request,
      ByteBuffer payload,
      List<SlicePartial> writable) {
    long startNanos = session.resources.getNanos();
    session.receivedBytes.add(payload.remaining());
    int nextTarget = 0;
    for (SliceContribution slice : request.getSlicesList()) {
      if (nextTarget == writable.size()
          || writable.get(nextTarget).slice != slice.getPartial().getSlice()) {
        payload.position(payload.position() + (int) getByteCount(slice));
        continue;
      }
      SlicePartial target = writable.get(nextTarget++);
      for (Fragment fragment : slice.getFragmentsList()) {
        target
            .getOrCreateBlock(fragment.getBlock())
            .update(partial -> Fragments.applyFragment(fragment, payload, partial));
      }
    }
    session.applyNanos.add(session.resources.getNanos() - startNanos);
    return true;
  }
}

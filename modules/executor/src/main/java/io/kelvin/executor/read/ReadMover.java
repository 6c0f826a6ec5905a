package io.kelvin.executor.read;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.executor.peer.Peers;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.proto.DiskPosition;
import io.kelvin.protocol.proto.MoveReadsRequest;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.Transport;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Moves one job's waiting requests to a replica whose disk has passed the job's deadline, so that a
 * query ends on all disks at about the same time. The disk that has the requests decides which it
 * returns, so none is read twice. See journal/moving-reads.md. Confined to the event loop.
 */
final class ReadMover {
  /** A query's requests reach all disks within about this time. */
  static final long CHECK_INTERVAL_MILLIS = 150;

  /** A pending read. */
  interface Request {
    Replica getReplica();

    long getBlobId();

    /** Returns the other healthy replicas, or none unless the request was sent as movable. */
    List<Replica> listMoveTargets();
  }

  private record Target(long blobId, Replica replica) {}

  private final EventLoop loop;
  private final Transport transport;
  private final long deadlineMillis;
  private final Collection<? extends Request> pendingRequests;

  /** A call that has failed stays, so a node without the method is asked only once. */
  private final Map<Target, CompletableFuture<?>> calls = new LinkedHashMap<>();

  private boolean isScheduled;

  /** {@code pendingRequests} is a live view. */
  ReadMover(
      EventLoop loop,
      Transport transport,
      long deadlineMillis,
      Collection<? extends Request> pendingRequests) {
    this.loop = loop;
    this.transport = transport;
    this.deadlineMillis = deadlineMillis;
    this.pendingRequests = pendingRequests;
  }

  /** Watches the pending requests until none is left. */
  void scheduleCheck() {
    if (!isScheduled) {
      isScheduled = true;
      loop.schedule(CHECK_INTERVAL_MILLIS, this::checkRequests);
    }
  }

  private void checkRequests() {
    isScheduled = false;
    List<Target> targets =
        pendingRequests.stream()
            .filter(request -> request.getReplica().getDiskBacklogMillis() > 0)
            .flatMap(
                request ->
                    request.listMoveTargets().stream()
                        .map(replica -> new Target(request.getBlobId(), replica)))
            .distinct()
            .toList();
    for (Target target : List.copyOf(calls.keySet())) {
      if (!targets.contains(target)) {
        Objects.requireNonNull(calls.remove(target)).cancel(false);
      }
    }
    targets.stream().filter(target -> !calls.containsKey(target)).forEach(this::awaitPosition);
    if (!pendingRequests.isEmpty()) {
      scheduleCheck();
    }
  }

  private void awaitPosition(Target target) {
    CompletableFuture<? extends Envelope<?>> call =
        transport.exchange(
            target.replica().address,
            BlobMethods.AWAIT_DISK_POSITION,
            Envelope.of(createPosition()),
            Peers.CALL_TIMEOUT_MILLIS);
    calls.put(target, call);
    call.whenCompleteAsync(
        (response, failure) -> {
          if (failure == null) {
            response.payload().close();
            calls.remove(target, call);
            moveRequests(target);
          } else if (KelvinException.from(failure).getCode() == ErrorCode.REFUSED) {
            calls.remove(target, call);
          }
        },
        loop);
  }

  private void moveRequests(Target target) {
    MoveReadsRequest message =
        MoveReadsRequest.newBuilder()
            .setBlobId(target.blobId())
            .setPosition(createPosition())
            .build();
    pendingRequests.stream()
        .filter(request -> request.getBlobId() == target.blobId())
        .filter(request -> request.listMoveTargets().contains(target.replica()))
        .map(request -> request.getReplica().address)
        .distinct()
        .forEach(
            address ->
                transport.call(
                    address, BlobMethods.MOVE_READS, message, Peers.CALL_TIMEOUT_MILLIS));
  }

  private DiskPosition createPosition() {
    long remainingMillis = deadlineMillis - loop.getMillis();
    return DiskPosition.newBuilder()
        .setRemainingMillis(Math.clamp(remainingMillis, Integer.MIN_VALUE, Integer.MAX_VALUE))
        .build();
  }
}

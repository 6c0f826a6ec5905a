package io.kelvin.coordinator.compaction;

import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.CompactionMethods;
import io.kelvin.protocol.proto.CompactionTaskId;
import io.kelvin.protocol.proto.CompactionTaskResult;
import io.kelvin.protocol.proto.CompactionTaskStatus;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.StartCompactionTaskRequest;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of a task on one compute node. Its polls end with the term; it runs on for its lease,
 * within which the next leader can resume them.
 */
final class RemoteTask {
  private static final long CALL_TIMEOUT_MILLIS = 10_000;

  /** Exceeds the timeouts of the task's own calls, so that only a hung node reaches it. */
  private static final long MAX_STALL_MILLIS = 300_000;

  /** The limit while the node's disk stalls, which holds the task's spool. */
  private static final long MAX_DISK_STALL_MILLIS = 15_000;

  private final LeaderTerm term;
  private final NodeInfo node;
  private final BooleanSupplier hasStalledDisk;
  private final CompactionTaskId id;
  private final CompletableFuture<CompactionTaskResult> result = new CompletableFuture<>();
  private CompactionTaskStatus status = CompactionTaskStatus.getDefaultInstance();
  private long progressMillis;

  RemoteTask(LeaderTerm term, NodeInfo node, long taskId, BooleanSupplier hasStalledDisk) {
    this.term = term;
    this.hasStalledDisk = hasStalledDisk;
    this.node = node;
    id = CompactionTaskId.newBuilder().setTaskId(taskId).build();
  }

  /** Returns the result, which can describe a failure; fails if the node does not deliver one. */
  CompletableFuture<CompactionTaskResult> run(StartCompactionTaskRequest.Builder request) {
    if (result.isDone()) {
      return result;
    }
    request.setTaskId(id.getTaskId()).setIncarnation(node.getIncarnation());
    return pollAfter(
        term.call(
            node.getAddress(), CompactionMethods.START_TASK, request.build(), CALL_TIMEOUT_MILLIS));
  }

  /** Like {@link #run}, for an attempt that an earlier leader has started. */
  CompletableFuture<CompactionTaskResult> resumePolling() {
    return pollAfter(CompletableFuture.completedFuture(null));
  }

  private CompletableFuture<CompactionTaskResult> pollAfter(CompletableFuture<?> start) {
    progressMillis = term.getMillis();
    start.thenRun(this::pollStatus).exceptionally(this::failResult);
    return result.whenComplete(
        (_, _) ->
            term.call(node.getAddress(), CompactionMethods.END_TASK, id, CALL_TIMEOUT_MILLIS));
  }

  /** Ends the attempt, even before it runs. */
  void fail(KelvinException error) {
    result.completeExceptionally(error);
  }

  long getFinishedBytes() {
    return status.getFinishedBytes();
  }

  private void pollStatus() {
    if (!result.isDone()) {
      term.call(node.getAddress(), CompactionMethods.POLL_TASK, id, CALL_TIMEOUT_MILLIS)
          .thenAccept(this::acceptStatus)
          .exceptionally(this::failResult);
    }
  }

  private void acceptStatus(CompactionTaskStatus latest) {
    if (latest.getStepCount() != status.getStepCount()) {
      progressMillis = term.getMillis();
    }
    status = latest;
    long stallMillis = Math.max(latest.getStallMillis(), term.getMillis() - progressMillis);
    if (latest.hasResult()) {
      result.complete(latest.getResult());
    } else if (stallMillis > MAX_STALL_MILLIS
        || (stallMillis > MAX_DISK_STALL_MILLIS && hasStalledDisk.getAsBoolean())) {
      throw new KelvinException(
          ErrorCode.TIMEOUT,
          "the compaction task on %s has made no progress for %d ms"
              .formatted(node.getNodeId(), stallMillis));
    } else {
      pollStatus();
    }
  }

  private @Nullable Void failResult(Throwable failure) {
    result.completeExceptionally(failure);
    return null;
  }
}

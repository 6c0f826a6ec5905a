package io.kelvin.coordinator.compaction;

import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.Backoff;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.CompactionAttempt;
import io.kelvin.protocol.proto.CompactionTaskResult;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.StartCompactionTaskRequest;
import io.kelvin.transport.Failures;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the tasks of one batch on compute nodes, each with a bounded number of attempts. */
final class TaskRunner {
  private static final Logger LOG = LoggerFactory.getLogger(TaskRunner.class);
  private static final int MAX_ATTEMPT_COUNT = 5;
  private static final Backoff BACKOFF = new Backoff(200, 5_000);

  /** A second attempt has the replicas that repair has made meanwhile. */
  private static final int MAX_UNREADABLE_ATTEMPT_COUNT = 2;

  /** Creates the request of one attempt, once that has a node. */
  interface RequestFactory
      extends Function<CompactionAttempt, CompletableFuture<StartCompactionTaskRequest.Builder>> {}

  private final LeaderTerm term;
  private final TaskSlots slots;
  private final List<CompletableFuture<NodeInfo>> awaitedSlots = new ArrayList<>();
  private final Set<RemoteTask> runningTasks = new LinkedHashSet<>();
  private final Set<String> failedTargetAddresses = new HashSet<>();
  private final Set<Long> unreadableBlobIds = new HashSet<>();
  private boolean isCancelled;

  TaskRunner(LeaderTerm term, TaskSlots slots) {
    this.term = term;
    this.slots = slots;
  }

  /**
   * Returns the result of the first attempt that succeeds, or the error of the last one.
   *
   * @param earlierAttempt one that an earlier leader may have started, or an empty message
   */
  CompletableFuture<CompactionTaskResult> runTask(
      CompactionAttempt earlierAttempt, RequestFactory createRequest) {
    Task task = new Task(createRequest);
    Optional<NodeInfo> node =
        isCancelled ? Optional.empty() : slots.occupySlot(earlierAttempt.getNode());
    return node.isPresent()
        ? task.resumeAttempt(node.get(), earlierAttempt.getTaskId())
        : task.runAttempts();
  }

  /** Fails every task. No request is created afterwards. */
  void cancelTasks() {
    isCancelled = true;
    new ArrayList<>(awaitedSlots).forEach(slot -> slot.completeExceptionally(createCancellation()));
    new ArrayList<>(runningTasks).forEach(task -> task.fail(createCancellation()));
  }

  /** Returns the input bytes that the running attempts have stored in segments. */
  long getFinishedBytes() {
    return runningTasks.stream().mapToLong(RemoteTask::getFinishedBytes).sum();
  }

  Set<String> getFailedTargetAddresses() {
    return failedTargetAddresses;
  }

  /** Returns the inputs that have made a task's last attempt fail. */
  Set<Long> getUnreadableBlobIds() {
    return unreadableBlobIds;
  }

  private final class Task {
    private final RequestFactory createRequest;
    private int attemptCount;
    private long lastMemoryBytes;

    /** Exceeds the node.memory of each node on which an attempt has failed with TOO_LARGE. */
    private long minMemoryBytes;

    Task(RequestFactory createRequest) {
      this.createRequest = createRequest;
    }

    CompletableFuture<CompactionTaskResult> runAttempts() {
      attemptCount++;
      return acquireSlot(minMemoryBytes)
          .thenComposeAsync(
              node -> {
                lastMemoryBytes = node.getMemoryBudgetBytes();
                return runOnNode(node, createRequest);
              },
              term.getLoop())
          .handle(
              (result, failure) ->
                  failure == null
                      ? acceptResult(result)
                      : retryTask(KelvinException.from(failure), List.of()))
          .thenCompose(result -> result);
    }

    /** This attempt is not counted, since it may never have started, or have lost its lease. */
    CompletableFuture<CompactionTaskResult> resumeAttempt(NodeInfo node, long taskId) {
      lastMemoryBytes = node.getMemoryBudgetBytes();
      return runRemoteTask(node, taskId, task -> watchNode(node, task.resumePolling()))
          .handle((result, failure) -> failure == null ? acceptResult(result) : runAttempts())
          .thenCompose(result -> result);
    }

    private CompletableFuture<CompactionTaskResult> acceptResult(CompactionTaskResult result) {
      if (result.getErrorCode().isEmpty()) {
        return CompletableFuture.completedFuture(result);
      }
      failedTargetAddresses.addAll(result.getFailedTargetAddressesList());
      KelvinException error =
          new KelvinException(
              ErrorCode.fromWireName(result.getErrorCode()), result.getErrorMessage());
      if (error.getCode() == ErrorCode.TOO_LARGE) {
        minMemoryBytes = lastMemoryBytes + 1;
        if (minMemoryBytes > slots.getMaxMemoryBytes()) {
          throw error;
        }
      }
      return retryTask(error, result.getUnreadableBlobIdsList());
    }

    private CompletableFuture<CompactionTaskResult> retryTask(
        KelvinException error, List<Long> unreadableIds) {
      if (isCancelled || term.hasEnded()) {
        throw error;
      }
      if (attemptCount
          >= (unreadableIds.isEmpty() ? MAX_ATTEMPT_COUNT : MAX_UNREADABLE_ATTEMPT_COUNT)) {
        unreadableBlobIds.addAll(unreadableIds);
        throw error;
      }
      LOG.info("attempt {} of a compaction task failed: {}", attemptCount, error.getMessage());
      CompletableFuture<Void> delay = new CompletableFuture<>();
      term.getLoop()
          .schedule(
              BACKOFF.getDelayMillis(Math.max(1, attemptCount), term.getRandom()),
              () -> delay.complete(null));
      return delay.thenCompose(_ -> runAttempts());
    }
  }

  private CompletableFuture<NodeInfo> acquireSlot(long minMemoryBytes) {
    if (isCancelled || term.hasEnded()) {
      return CompletableFuture.failedFuture(createCancellation());
    }
    CompletableFuture<NodeInfo> slot = slots.acquireSlot(minMemoryBytes);
    awaitedSlots.removeIf(CompletableFuture::isDone);
    awaitedSlots.add(slot);
    return slot;
  }

  private CompletableFuture<CompactionTaskResult> runOnNode(
      NodeInfo node, RequestFactory createRequest) {
    if (isCancelled) {
      slots.releaseSlot(node);
      throw createCancellation();
    }
    CompactionAttempt attempt =
        CompactionAttempt.newBuilder()
            .setTaskId(term.getRandom().nextLong())
            .setNode(
                BlobCopy.newBuilder()
                    .setNodeId(node.getNodeId())
                    .setIncarnation(node.getIncarnation()))
            .build();
    return runRemoteTask(
        node,
        attempt.getTaskId(),
        task ->
            Failures.capture(() -> createRequest.apply(attempt))
                .thenCompose(request -> watchNode(node, task.run(request))));
  }

  /** Makes later tasks avoid the node if it causes a failure; an ended lease is not its fault. */
  private CompletableFuture<CompactionTaskResult> watchNode(
      NodeInfo node, CompletableFuture<CompactionTaskResult> outcome) {
    return outcome.whenComplete(
        (result, failure) -> {
          if (!isCancelled
              && (failure == null
                  ? isNodeAtFault(result)
                  : KelvinException.from(failure).getCode() != ErrorCode.NOT_FOUND)) {
            slots.avoidNode(node);
          }
        });
  }

  private CompletableFuture<CompactionTaskResult> runRemoteTask(
      NodeInfo node,
      long taskId,
      Function<RemoteTask, CompletableFuture<CompactionTaskResult>> run) {
    RemoteTask task = new RemoteTask(term, node, taskId, () -> slots.hasStalledDisk(node));
    runningTasks.add(task);
    return run.apply(task)
        .whenComplete(
            (_, _) -> {
              runningTasks.remove(task);
              slots.releaseSlot(node);
            });
  }

  private static boolean isNodeAtFault(CompactionTaskResult result) {
    return !result.getErrorCode().isEmpty()
        && result.getFailedTargetAddressesCount() == 0
        && ErrorCode.fromWireName(result.getErrorCode()) != ErrorCode.TOO_LARGE;
  }

  private static KelvinException createCancellation() {
    return new KelvinException(ErrorCode.CANCELLED, "another task of the batch has failed");
  }
}

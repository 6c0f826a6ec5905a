package io.kelvin.compute.compaction;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.CompactionMethods;
import io.kelvin.protocol.MemoryBudget;
import io.kelvin.protocol.MemoryLender;
import io.kelvin.protocol.proto.CompactionTaskId;
import io.kelvin.protocol.proto.CompactionTaskResult;
import io.kelvin.protocol.proto.CompactionTaskStatus;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.protocol.proto.PlanUsage;
import io.kelvin.protocol.proto.StartCompactionTaskRequest;
import io.kelvin.storage.BlobContext;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.Failures;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Serves {@link CompactionMethods} on the event loop of its blob context. A task changes no file of
 * the catalog, so it can be cancelled, lost or repeated at any time.
 */
public final class CompactionService {
  /** Exceeds what one leader starts, since the tasks of its predecessor last for their lease. */
  private static final int MAX_TASK_COUNT = 16;

  private static final class Task {
    final TaskState state = new TaskState();
    final CompletableFuture<CompactionTaskResult> result = new CompletableFuture<>();
    EventLoop.Timer leaseTimer = () -> {};
    long polledStepCount = -1;
    long progressMillis;
  }

  private final BlobContext blobs;
  private final MemoryBudget budget;
  private final CompactionMemory memory;
  private final Executor workers;
  private final Map<Long, Task> tasksById = new HashMap<>();
  private int runningCount;

  private CompactionService(
      BlobContext blobs, MemoryBudget budget, MemoryLender lender, Executor workers) {
    this.blobs = blobs;
    this.budget = budget;
    this.workers = workers;
    memory = new CompactionMemory(lender, budget, blobs.loop());
  }

  /** Registers the methods. {@code workers} plan, write and verify segments. */
  public static CompactionService start(
      BlobContext blobs, MemoryBudget budget, MemoryLender lender, Executor workers) {
    CompactionService service = new CompactionService(blobs, budget, lender, workers);
    blobs.transport().register(CompactionMethods.START_TASK, blobs.loop(), service::startTask);
    blobs.transport().register(CompactionMethods.POLL_TASK, blobs.loop(), service::pollTask);
    blobs.transport().register(CompactionMethods.END_TASK, blobs.loop(), service::endTask);
    return service;
  }

  /**
   * Adds the memory that tasks have borrowed or await, which the leader must not grant to queries.
   */
  public PlanUsage addBorrowedBytes(PlanUsage usage) {
    return memory.addUsage(usage);
  }

  private CompletableFuture<Empty> startTask(StartCompactionTaskRequest request) {
    if (request.getIncarnation() != blobs.self().getIncarnation()) {
      throw new KelvinException(
          ErrorCode.FENCED, "the compaction task is for another incarnation of this node");
    }
    if (!tasksById.containsKey(request.getTaskId())) {
      if (runningCount >= MAX_TASK_COUNT) {
        throw new KelvinException(
            ErrorCode.REFUSED, "this node already runs " + runningCount + " compaction tasks");
      }
      Task task = new Task();
      tasksById.put(request.getTaskId(), task);
      renewLease(request.getTaskId(), task);
      runningCount++;
      memory.beginTask();
      Failures.capture(() -> runTask(request, task.state))
          .exceptionally(
              failure -> task.state.createFailedResult(Failures.report("compaction", failure)))
          .thenAcceptAsync(
              result -> {
                runningCount--;
                memory.endTask();
                task.result.complete(result);
              },
              blobs.loop());
    }
    return CompletableFuture.completedFuture(Empty.getDefaultInstance());
  }

  private CompletableFuture<CompactionTaskResult> runTask(
      StartCompactionTaskRequest request, TaskState state) {
    TaskContext context =
        new TaskContext(blobs, budget, memory, workers, state, new InputReader(blobs, state));
    return switch (request.getTaskCase()) {
      case PLAN -> PlanTask.planBatch(context, request.getInputsList(), request.getPlan());
      case BUILD -> BuildTask.buildSegments(context, request.getInputsList(), request.getBuild());
      case TASK_NOT_SET ->
          throw new KelvinException(ErrorCode.INVALID_INPUT, "the request has no known task");
    };
  }

  private CompletableFuture<CompactionTaskStatus> pollTask(CompactionTaskId id) {
    Task task = tasksById.get(id.getTaskId());
    if (task == null) {
      throw new KelvinException(
          ErrorCode.NOT_FOUND, "this node has no compaction task %x".formatted(id.getTaskId()));
    }
    renewLease(id.getTaskId(), task);
    CompletableFuture<CompactionTaskStatus> response =
        task.result.thenApply(result -> createStatus(task).setResult(result).build());
    blobs
        .loop()
        .schedule(
            CompactionMethods.POLL_HOLD_MILLIS,
            () -> response.complete(createStatus(task).build()));
    return response;
  }

  /** The node measures a stall, since that can outlast any leader. */
  private CompactionTaskStatus.Builder createStatus(Task task) {
    CompactionTaskStatus.Builder status = task.state.createStatus();
    long nowMillis = blobs.loop().getMillis();
    if (status.getStepCount() != task.polledStepCount) {
      task.polledStepCount = status.getStepCount();
      task.progressMillis = nowMillis;
    }
    return status.setStallMillis(nowMillis - task.progressMillis);
  }

  private CompletableFuture<Empty> endTask(CompactionTaskId id) {
    removeTask(id.getTaskId());
    return CompletableFuture.completedFuture(Empty.getDefaultInstance());
  }

  private void renewLease(long taskId, Task task) {
    task.leaseTimer.cancel();
    task.leaseTimer =
        blobs.loop().schedule(CompactionMethods.LEASE_MILLIS, () -> removeTask(taskId));
  }

  private void removeTask(long taskId) {
    Task task = tasksById.remove(taskId);
    if (task != null) {
      task.leaseTimer.cancel();
      task.state.cancel();
    }
  }
}

package io.kelvin.executor.task;

import io.kelvin.core.Batch;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.executor.partial.SlicePartial;
import io.kelvin.protocol.proto.PartialRef;
import io.kelvin.scan.BatchSink;
import io.kelvin.scan.ChunkReader;
import io.kelvin.scan.ChunkScanner;
import io.kelvin.scan.TileScan;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One task's part in a {@link SharedScan}. It keeps its accumulator's failure to itself, so that
 * the other tasks go on. A worker uses it between its creation and {@link #end}.
 */
final class TaskScan implements BatchSink {
  record Outcome(List<Integer> untouchedSlices, List<Contributions.Outgoing> contributions) {}

  final TaskRun run;
  final TaskInput input;

  private final List<SlicePartial> writable;
  private final ContributionBudget budget;
  private final TaskRouter router;
  private final CompletableFuture<Outcome> completion = new CompletableFuture<>();

  private @Nullable Outcome outcome;
  private @Nullable RuntimeException failure;
  private long sharedReadingCount;

  /** {@code writable} is from {@link TaskRun#beginWrite}. */
  TaskScan(TaskRun run, TaskInput input, List<SlicePartial> writable) {
    this.run = run;
    this.input = input;
    this.writable = writable;
    budget = new ContributionBudget(run.session.partials.getAccount(), input::getContributionBytes);
    run.setContributionBudget(budget);
    router = new TaskRouter(run.session, run.command, writable, budget);
  }

  CompletableFuture<Outcome> getOutcome() {
    return completion;
  }

  /** Returns whether the scan is to go on. It ends if the query has. */
  @Override
  public boolean isActive() {
    if (failure == null && run.session.partials.isClosed()) {
      failure = new KelvinException(ErrorCode.FENCED, "the query has ended");
    }
    return failure == null;
  }

  /** Subscribes to the chunk that {@code reader} has open. */
  void joinChunk(ChunkReader reader, ChunkScanner scanner, TileScan scan, int sharedCount) {
    if (failure == null) {
      reader.addQuery(scanner, scan, this);
      sharedReadingCount += sharedCount;
    }
  }

  @Override
  public void accept(int block, Batch batch) {
    try {
      if (failure == null) {
        router.accept(block, batch);
      }
    } catch (RuntimeException exception) {
      failure = exception;
    }
  }

  @Override
  public boolean isBlockNeeded(int block) {
    run.session.resources.workers().recordStep();
    return isActive() && router.isBlockNeeded(block);
  }

  /** Creates the contributions, after the last chunk. */
  void finishChunks() {
    try {
      if (isActive()) {
        List<Integer> untouchedSlices =
            run.command.getBindingsList().stream()
                .map(PartialRef::getSlice)
                .filter(slice -> !router.isTouched(slice))
                .toList();
        outcome = new Outcome(untouchedSlices, router.createContributions());
      }
    } catch (RuntimeException exception) {
      failure = exception;
    }
  }

  void closeRouter() {
    router.close();
  }

  /** Releases the partials, on the event loop. {@code scanFailure} concerns all of the tasks. */
  void end(@Nullable Throwable scanFailure) {
    Throwable cause = scanFailure != null ? scanFailure : failure;
    run.session.partials.endWrite(run.command.getTask(), writable, cause);
    if (cause != null) {
      completion.completeExceptionally(cause);
    } else if (budget.isExceeded()) {
      outcome = null;
      completion.completeExceptionally(budget.createExceededError());
    } else {
      run.stats.setReadingsScanned(input.getReadingCount()).setReadingsShared(sharedReadingCount);
      completion.complete(Objects.requireNonNull(outcome));
    }
  }
}

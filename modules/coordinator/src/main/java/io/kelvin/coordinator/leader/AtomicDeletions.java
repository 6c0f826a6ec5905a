package io.kelvin.coordinator.leader;

import io.kelvin.catalog.DeletionBatch;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.ContinueDeletion;
import io.kelvin.protocol.proto.StartDeletion;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * Commits deletions of several batches at one version, and applies them in bounded commands. See
 * journal/bulk-deletion.md.
 */
public final class AtomicDeletions {
  /** Keeps a StartDeletion, with up to 8 bytes per bound, below the limit of a log entry. */
  private static final int MAX_RANGE_COUNT = 350_000;

  private static final long RESUME_INTERVAL_MILLIS = 250;

  private final LeaderTerm term;

  /** One deletion per dataset runs at a time, so a repeated request waits for the first. */
  private final Map<String, CompletableFuture<Void>> runsByDataset = new HashMap<>();

  AtomicDeletions(LeaderTerm term) {
    this.term = term;
    term.schedulePeriodic(RESUME_INTERVAL_MILLIS, this::resumeDeletions);
  }

  /**
   * Deletes the tiles of the batch after {@code afterVersion} and of all later ones. Does nothing
   * if that batch has no live tile or is the last, for which one DeleteTiles command suffices.
   *
   * @param selectBatch returns the batch after a version
   */
  public CompletableFuture<Void> deleteBatches(
      String dataset,
      String requestId,
      long afterVersion,
      LongFunction<DeletionBatch> selectBatch) {
    resumeDeletions();
    CompletableFuture<Void> running = runsByDataset.get(dataset);
    if (running != null) {
      return running
          .exceptionally(_ -> null)
          .thenCompose(_ -> deleteBatches(dataset, requestId, afterVersion, selectBatch));
    }
    DeletionBatch batch = selectBatch.apply(afterVersion);
    if (batch.versionBounds().isEmpty() || batch.nextAfterVersion() == null) {
      return CompletableFuture.completedFuture(null);
    }
    StartDeletion.Builder command =
        StartDeletion.newBuilder().setDataset(dataset).setRequestId(requestId);
    return registerRun(
        dataset,
        addRanges(command, batch, selectBatch)
            .thenCompose(_ -> term.submit(Command.newBuilder().setStartDeletion(command)))
            .thenCompose(_ -> finishDeletion(dataset)));
  }

  private CompletableFuture<Void> addRanges(
      StartDeletion.Builder command, DeletionBatch batch, LongFunction<DeletionBatch> selectBatch) {
    command.addAllVersionBounds(batch.versionBounds());
    if (command.getVersionBoundsCount() > 2 * MAX_RANGE_COUNT) {
      throw new KelvinException(
          ErrorCode.TOO_LARGE,
          "a filter selects over %d separate runs of tiles, so none was deleted; narrow it by time"
              .formatted(MAX_RANGE_COUNT));
    }
    Long afterVersion = batch.nextAfterVersion();
    return afterVersion == null
        ? CompletableFuture.completedFuture(null)
        : term.yieldLoop()
            .thenCompose(_ -> addRanges(command, selectBatch.apply(afterVersion), selectBatch));
  }

  /** Finishes the deletions that an earlier leader, or a restored backup, has left pending. */
  private void resumeDeletions() {
    for (String dataset : term.getCatalog().listDatasetsWithPendingDeletion()) {
      if (!runsByDataset.containsKey(dataset)) {
        term.logFailure(registerRun(dataset, finishDeletion(dataset)), "a deletion of tiles");
      }
    }
  }

  private CompletableFuture<Void> finishDeletion(String dataset) {
    return term.getCatalog().listDatasetsWithPendingDeletion().contains(dataset)
        ? term.submit(
                Command.newBuilder()
                    .setContinueDeletion(ContinueDeletion.newBuilder().setDataset(dataset)))
            .thenCompose(_ -> finishDeletion(dataset))
        : CompletableFuture.completedFuture(null);
  }

  /** Returns a future that completes after the run has been unregistered. */
  private CompletableFuture<Void> registerRun(String dataset, CompletableFuture<Void> run) {
    CompletableFuture<Void> unregistered =
        run.whenComplete((_, _) -> runsByDataset.remove(dataset));
    if (!unregistered.isDone()) {
      runsByDataset.put(dataset, unregistered);
    }
    return unregistered;
  }
}

package io.kelvin.driver;

import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.AttemptReport;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Records the reports of task attempts in the ledger, and retries what they left missing. */
record TaskOutcomes(
    QueryScope scope,
    Roster roster,
    CoverageLedger ledger,
    TileLocations locations,
    TaskDispatcher dispatcher,
    FailureLimits limits) {
  private static final long RETRY_DELAY_MILLIS = 250;

  void acceptReport(Participant runner, Attempt.OfTask attempt, AttemptReport report) {
    int task = attempt.task();
    dispatcher.endAttempt(runner, attempt, report.getStats());
    KelvinException error = FailureLimits.findError(report);
    if (error != null) {
      limits.evictFailedHolders(roster, runner, report, error);
      retryLater(task, runner);
      return;
    }
    Set<Integer> untouchedSlices = new HashSet<>(report.getUntouchedSlicesList());
    Set<Integer> appliedSlices = new HashSet<>(report.getAppliedSlicesList());
    for (Partial binding : attempt.bindings()) {
      if (untouchedSlices.contains(binding.slice.index)) {
        ledger.recordUntouched(task, binding.slice);
      } else if (appliedSlices.contains(binding.slice.index)) {
        ledger.recordApplied(task, binding);
      }
    }
    if (report.getUnreadableBlobIdsCount() == 0 && report.getFailedAddressesCount() == 0) {
      limits.recordProgress("task " + task);
      runner.unreadableTasks.clear();
      roster.recordSuccessfulTask(runner.node);
      evictFailedReaders(task);
      dispatcher.retryTask(task, null);
    } else if (ledger.findSlicesNeeding(task).isEmpty()) {
      limits.forgetFailures("task " + task);
    } else if (report.getUnreadableBlobIdsCount() == 0) {
      retryContributions(attempt, report);
    } else {
      retryReading(attempt, runner, report);
    }
  }

  /** A holder can advance too slowly to answer in time. Its eviction is the last resort. */
  private void retryContributions(Attempt.OfTask attempt, AttemptReport report) {
    String subject = "task " + attempt.task();
    limits.evictUnreachableNodes(roster, subject, attempt, report, "it takes no contribution of ");
    limits.recordFailure(subject, attempt, () -> limits.createUnreachableError(report));
    retryLater(attempt.task(), null);
  }

  /** A node that fails to read what another node can read is cut off from storage. */
  private void evictFailedReaders(int task) {
    for (Participant reader : roster.getParticipants()) {
      if (reader.unreadableTasks.contains(task)) {
        scope.execute(() -> evictReader(reader, task));
      }
    }
  }

  /** The tiles may have moved, or the runner alone may be unable to reach them. */
  private void retryReading(Attempt.OfTask attempt, Participant runner, AttemptReport report) {
    List<Long> blobIds = report.getUnreadableBlobIdsList();
    int task = attempt.task();
    runner.unreadableTasks.add(task);
    dispatcher.holdTask(task);
    locations.relocateTiles(
        blobIds,
        () -> {
          locations.checkLostBlocks(report.getDamagedBlobIdsList(), attempt.startMillis());
          // A read from outdated replicas does not count, or it could end the query.
          if (locations.isAnyUnchangedSince(blobIds, attempt.startMillis())) {
            recordReadFailure(attempt, runner, blobIds);
          } else if (locations.haveNewReplicas(task, blobIds)) {
            runner.unreadableTasks.remove(task);
          }
          dispatcher.releaseTask(task);
          retryLater(task, runner);
        });
  }

  /**
   * While the tiles have live replicas, one node's failures do not end the query. If no second node
   * has had memory to try them, the runner is evicted, and the query waits in the leader's queue.
   */
  private void recordReadFailure(Attempt.OfTask attempt, Participant runner, List<Long> blobIds) {
    int task = attempt.task();
    String subject = "task " + task;
    String readerId = locations.haveLiveReplicas(blobIds) ? runner.node.getNodeId() : null;
    if (readerId != null && !roster.getParticipants().contains(runner)) {
      return;
    }
    if (readerId != null
        && limits.isExpiredForOneReader(subject, attempt, readerId)
        && roster.tryKeepOutReader(runner.node)) {
      limits.forgetFailures(subject);
      evictReader(runner, task);
    } else if (limits.recordFailure(
            subject, attempt, readerId, () -> locations.createUnavailableError(task, blobIds))
        > 1) {
      roster.requireSecondNode();
    }
  }

  private void evictReader(Participant reader, int task) {
    limits.evictReader(roster, reader, "it cannot read the tiles of task " + task);
  }

  private void retryLater(int task, @Nullable Participant failedRunner) {
    dispatcher.holdTask(task);
    scope.schedule(
        RETRY_DELAY_MILLIS,
        () -> {
          dispatcher.releaseTask(task);
          dispatcher.retryTask(task, failedRunner);
        });
  }
}

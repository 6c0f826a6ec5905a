package io.kelvin.driver;

import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.AttemptReport;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Records the reports of task attempts in the coverage table, and retries what they left missing.
 *
 * @param unreadableTasks the tasks that some node has failed to read
 * @param recoveredTasks those of them that a later attempt has read
 */
record TaskOutcomes(
    QueryScope scope,
    SessionManager sessions,
    CoverageTable coverageTable,
    TileLocations locations,
    TaskDispatcher dispatcher,
    FailureLimits limits,
    StorageFaults storageFaults,
    Set<Integer> unreadableTasks,
    Set<Integer> recoveredTasks) {
  private static final long RETRY_DELAY_MILLIS = 250;
  private static final int CHECKS_PER_RELOCATION = 10;

  void acceptReport(Participant runner, Attempt.OfTask attempt, AttemptReport report) {
    int task = attempt.task();
    dispatcher.endAttempt(runner, attempt);
    KelvinException error = FailureLimits.findError(report);
    if (error != null) {
      coverageTable.stopOvercommitting();
      limits.evictFailedHolders(sessions, runner, report, error);
      retryLater(task, runner);
      return;
    }
    if (report.getNeedsFewerBindings()) {
      dispatcher.limitBindings(task);
      dispatcher.retryTask(task, null);
      return;
    }
    Set<Integer> untouchedSlices = new HashSet<>(report.getUntouchedSlicesList());
    Set<Integer> appliedSlices = new HashSet<>(report.getAppliedSlicesList());
    for (Partial binding : attempt.bindings()) {
      if (untouchedSlices.contains(binding.slice.index)) {
        coverageTable.recordUntouched(task, binding.slice);
      } else if (appliedSlices.contains(binding.slice.index)) {
        coverageTable.recordApplied(task, binding);
      }
    }
    if (report.getUnreadableBlobIdsCount() == 0 && report.getFailedAddressesCount() == 0) {
      limits.recordProgress("task " + task);
      runner.unreadableTasks.clear();
      sessions.recordSuccessfulTask(runner.node);
      // An eviction can make the task run again. If it then fails too, the replicas are the cause.
      if (unreadableTasks.remove(task) && recoveredTasks.add(task)) {
        evictFailedReaders(task);
      }
      dispatcher.retryTask(task, null);
    } else if (coverageTable.findSlicesNeeding(task).isEmpty()) {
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
    limits.evictUnreachableNodes(
        sessions, subject, attempt, report, "it takes no contribution of ");
    limits.recordFailure(subject, attempt, () -> limits.createUnreachableError(report));
    retryLater(attempt.task(), null);
  }

  /** A node that fails to read what another node can read is cut off from storage. */
  private void evictFailedReaders(int task) {
    for (Participant reader : sessions.getParticipants()) {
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
    unreadableTasks.add(task);
    dispatcher.holdTask(task);
    // The task can have waited for a slot, or for its reads, during most of an outage.
    limits.backdateFailures(
        "task " + task,
        Math.max(storageFaults.getOutageStartMillis(), locations.getLastWaitMillis()));
    locations.relocateTiles(
        blobIds,
        () -> {
          locations.checkLostBlocks(report.getDamagedBlobIdsList(), attempt.startMillis());
          if (locations.checkAwaited(blobIds)) {
            runner.unreadableTasks.remove(task);
            limits.forgetFailures("task " + task);
            waitForNodes(task, blobIds, 1);
            return;
          }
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

  /** Holds the task without any read, which would count against its runner. */
  private void waitForNodes(int task, List<Long> blobIds, int checkCount) {
    Runnable check =
        () -> {
          if (locations.checkAwaited(blobIds)) {
            waitForNodes(task, blobIds, checkCount + 1);
          } else {
            dispatcher.releaseTask(task);
            dispatcher.retryTask(task, null);
          }
        };
    // A repeated ingest can restore a tile on other nodes.
    boolean relocates = checkCount % CHECKS_PER_RELOCATION == 0;
    scope.schedule(
        TileLocations.WAIT_CHECK_MILLIS,
        relocates ? () -> locations.relocateTiles(blobIds, check) : check);
  }

  /**
   * While the tiles have live replicas, one node's failures do not end the query. If no second node
   * has had memory to try them, the runner is evicted, and the query waits in the leader's queue.
   */
  private void recordReadFailure(Attempt.OfTask attempt, Participant runner, List<Long> blobIds) {
    int task = attempt.task();
    String subject = "task " + task;
    String readerId = locations.haveLiveReplicas(blobIds) ? runner.node.getNodeId() : null;
    if (readerId != null && !sessions.getParticipants().contains(runner)) {
      return;
    }
    if (readerId != null
        && limits.isExpiredForOneReader(subject, attempt, readerId)
        && sessions.tryKeepOutReader(runner.node)) {
      limits.forgetFailures(subject);
      evictReader(runner, task);
    } else if (limits.recordFailure(
            subject, attempt, readerId, () -> locations.createUnavailableError(task, blobIds))
        > 1) {
      sessions.requireSecondNode();
    }
  }

  private void evictReader(Participant reader, int task) {
    limits.evictReader(sessions, reader, "it cannot read the tiles of task " + task);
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

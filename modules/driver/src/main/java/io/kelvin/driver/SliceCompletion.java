package io.kelvin.driver;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.core.Optimization;
import io.kelvin.planner.Planner;
import io.kelvin.planner.QueryModel;
import io.kelvin.protocol.TaskSets;
import io.kelvin.protocol.proto.AttemptReport;
import io.kelvin.protocol.proto.ExecutorCommand;
import io.kelvin.protocol.proto.FinishSlice;
import io.kelvin.protocol.proto.SliceResult;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** Has an owner finish each slice whose coverage is complete, and keeps the results safe. */
final class SliceCompletion {
  private static final long RETRY_DELAY_MILLIS = 250;

  /** Two failures of one link evict one of its ends, so an owner gets two attempts. */
  private static final int ATTEMPTS_PER_OWNER = 2;

  private final QueryScope scope;
  private final QueryModel model;
  private final Roster roster;
  private final CoverageLedger ledger;
  private final FailureLimits limits;
  private final QueryStats stats;
  private final Consumer<SliceResult> onResult;
  private final ResultCopies copies;
  private final BitSet slicesWithoutSpace = new BitSet();

  /** {@code onResult} is called when a slice is finished, and when its copies change. */
  SliceCompletion(
      QueryScope scope,
      Members members,
      Planner planner,
      Roster roster,
      CoverageLedger ledger,
      FailureLimits limits,
      QueryStats stats,
      Consumer<SliceResult> onResult) {
    this.scope = scope;
    this.roster = roster;
    this.ledger = ledger;
    this.limits = limits;
    this.stats = stats;
    this.onResult = onResult;
    model = planner.getModel();
    long planHash = planner.getDecomposition().shape().getPlanHash();
    copies = new ResultCopies(scope, members, roster, planHash, onResult, this::recomputeSlice);
  }

  /** Records the slices that earlier drivers finished, and those that no task can touch. */
  void recordInitialResults(List<SliceResult> earlierResults) {
    earlierResults.forEach(
        result -> recordResult(ledger.getSlices().get(result.getSlice()), result));
    for (SliceState slice : ledger.getSlices()) {
      if (slice.possibleTasks.isEmpty()) {
        recordResult(
            slice,
            SliceResult.newBuilder()
                .setSlice(slice.index)
                .setFirstBlock(slice.definition.firstBlock())
                .setBlockCount(slice.definition.blockCount())
                .build());
      }
    }
  }

  /** Returns whether every slice is finished and on a live node. */
  boolean isDone() {
    return ledger.isFinished() && copies.isSafe();
  }

  /** Restores the copies that results lack; {@code haveNodesChanged} looks for new such results. */
  void restoreCopies(boolean haveNodesChanged) {
    if (haveNodesChanged || !copies.isSafe()) {
      ledger.getSlices().forEach(copies::checkSlice);
    }
    copies.restoreCopies();
  }

  /** Recomputes the slice, unless its result has changed since {@code lost}. */
  void recomputeIfCurrent(SliceResult lost) {
    SliceState slice = ledger.getSlices().get(lost.getSlice());
    if (lost.equals(slice.result)) {
      scope.logInfo("recomputing slice " + slice.index + ": a relay cannot read it");
      lost.getCopiesList().forEach(copy -> recordUnreadablePack(copy.getNodeId()));
      recomputeSlice(slice);
      copies.checkSlice(slice);
    }
  }

  void recordUnreadablePack(String nodeId) {
    copies.recordUnreadablePack(nodeId);
  }

  /** Forgets the attempts and the copies of an evicted node. */
  void removeOwner(Participant evicted) {
    for (Attempt attempt : evicted.attempts.values()) {
      if (attempt instanceof Attempt.OfSlice ofSlice && ofSlice.isCurrent()) {
        ofSlice.slice().finishAttempt = null;
      }
    }
    restoreCopies(true);
  }

  void finishIfComplete(SliceState slice) {
    if (!slice.isOpen() || !slice.missingTasks.isEmpty() || slice.finishAttempt != null) {
      return;
    }
    Participant owner = chooseOwner(slice);
    FinishSlice.Builder command =
        FinishSlice.newBuilder()
            .setAttemptId(scope.createId())
            .setSlice(slice.index)
            .setPossibleTasks(TaskSets.encode(slice.possibleTasks))
            .setUntouchedTasks(TaskSets.encode(slice.untouchedTasks))
            .addAllTargetAddresses(copies.chooseTargets(owner))
            .setBufferBytes(
                slice.definition.denseBytes()
                    / model.accumulator().getBytesPerCell()
                    * model.getBufferBytesPerCell());
    slice.partials.stream()
        .filter(
            partial ->
                !slice.untouchedTasks.contains(partial.boundTasks)
                    || !model.query().isEnabled(Optimization.SPARSE_REPLICAS))
        .forEach(partial -> command.addSources(partial.createRef(owner)));
    slice.finishAttempt = new Attempt.OfSlice(slice, command.getAttemptId(), scope.getMillis());
    owner.attempts.put(command.getAttemptId(), slice.finishAttempt);
    owner.channel.send(ExecutorCommand.newBuilder().setFinishSlice(command).build());
  }

  void acceptReport(Participant owner, Attempt.OfSlice attempt, AttemptReport report) {
    SliceState slice = attempt.slice();
    if (report.hasResult()) {
      // The owner has checked the coverage, so even a superseded attempt's result is right.
      limits.recordProgress("slice " + slice.index);
      if (report.getResult().getLength() > 0) {
        limits.recordStoredPack(owner);
      }
      recordResult(
          slice, report.getResult().toBuilder().setAttemptId(report.getAttemptId()).build());
    } else if (attempt.isCurrent()) {
      // Other targets, or another owner, may have room.
      KelvinException error = FailureLimits.findError(report);
      if (error != null && error.getCode() != ErrorCode.DISK_FULL) {
        limits.evictFailedHolders(roster, owner, report, error);
        scope.schedule(RETRY_DELAY_MILLIS, () -> retrySlice(attempt));
        return;
      }
      if (error != null && error.getCode() == ErrorCode.DISK_FULL) {
        slicesWithoutSpace.set(slice.index);
      }
      if (error == null) {
        limits.evictStalledOwner(roster, owner, attempt, report);
        limits.evictUnreachableNodes(
            roster, "slice " + slice.index, attempt, report, "it blocks the completion of ");
      }
      slice.finishFailureCount =
          limits.recordFailure(
              "slice " + slice.index,
              attempt,
              () -> error != null ? error : limits.createUnreachableError(report));
      if (slice.finishFailureCount == ATTEMPTS_PER_OWNER) {
        roster.requireSecondNode();
      }
      scope.schedule(RETRY_DELAY_MILLIS, () -> retrySlice(attempt));
    }
  }

  /** Returns why slices cannot be stored now, or the empty string. */
  String getWaitReason() {
    return slicesWithoutSpace.isEmpty()
        ? ""
        : "waiting for disk space for %d slices of the result; release other results, or add space"
            .formatted(slicesWithoutSpace.cardinality());
  }

  private void retrySlice(Attempt.OfSlice failed) {
    if (failed.isCurrent()) {
      failed.slice().finishAttempt = null;
      finishIfComplete(failed.slice());
    }
  }

  /** Returns the holder with the most readings, and after failures the other nodes in turn. */
  private Participant chooseOwner(SliceState slice) {
    Participant holder =
        Collections.max(slice.partials, Comparator.comparingDouble(partial -> partial.readingCount))
            .holder;
    List<Participant> participants = roster.getParticipants();
    int offset = slice.finishFailureCount / ATTEMPTS_PER_OWNER;
    return offset == 0
        ? holder
        : participants.get((participants.indexOf(holder) + offset) % participants.size());
  }

  private void recordResult(SliceState slice, SliceResult result) {
    if (slice.result == null) {
      slicesWithoutSpace.clear(slice.index);
      ledger.finishSlice(slice, result);
      stats.resultBytes += result.getLength();
      copies.checkSlice(slice);
      onResult.accept(result);
    }
  }

  private void recomputeSlice(SliceState slice) {
    stats.resultBytes -= Objects.requireNonNull(slice.result).getLength();
    stats.redoneReadingCount += slice.definition.readingCount();
    ledger.resetSlice(slice);
  }
}

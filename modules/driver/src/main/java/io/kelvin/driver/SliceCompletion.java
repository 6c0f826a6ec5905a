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

  private static final double MAX_OWNED_RATIO = 1.25;

  private final QueryScope scope;
  private final QueryModel model;
  private final SessionManager sessions;
  private final CoverageTable coverageTable;
  private final FailureLimits limits;
  private final QueryStats stats;
  private final Consumer<SliceResult> onResult;
  private final ResultCopies copies;
  private final boolean keepsState;
  private final BitSet slicesWithoutSpace = new BitSet();

  /** {@code onResult} is called when a slice is finished, and when its copies change. */
  SliceCompletion(
      QueryScope scope,
      Members members,
      Planner planner,
      SessionManager sessions,
      CoverageTable coverageTable,
      FailureLimits limits,
      QueryStats stats,
      Consumer<SliceResult> onResult) {
    this.scope = scope;
    this.sessions = sessions;
    this.coverageTable = coverageTable;
    this.limits = limits;
    this.stats = stats;
    this.onResult = onResult;
    model = planner.getModel();
    keepsState = planner.keepsState();
    long planHash = planner.getDecomposition().shape().getPlanHash();
    copies = new ResultCopies(scope, members, sessions, planHash, onResult, this::recomputeSlice);
  }

  /** Records the slices that earlier drivers finished, and those that no task can touch. */
  void recordInitialResults(List<SliceResult> earlierResults) {
    earlierResults.forEach(
        result -> recordResult(coverageTable.getSlices().get(result.getSlice()), result));
    for (SliceState slice : coverageTable.getSlices()) {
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
    return coverageTable.isFinished() && copies.isSafe();
  }

  /** Restores the copies that results lack; {@code haveNodesChanged} looks for new such results. */
  void restoreCopies(boolean haveNodesChanged) {
    if (haveNodesChanged || !copies.isSafe()) {
      coverageTable.getSlices().forEach(copies::checkSlice);
    }
    copies.restoreCopies();
  }

  /** Recomputes the slice, unless its result has changed since {@code lost}. */
  void recomputeIfCurrent(SliceResult lost) {
    SliceState slice = coverageTable.getSlices().get(lost.getSlice());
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

  /** Has other nodes finish the slices that slow ones have yet to. The first result is kept. */
  void replaceSlowOwners() {
    for (Participant owner : sessions.getParticipants()) {
      if (owner.isSlow()) {
        for (Attempt attempt : List.copyOf(owner.attempts.values())) {
          // After a failure, the owners take turns whatever their speed.
          if (attempt instanceof Attempt.OfSlice ofSlice
              && ofSlice.slice().finishFailureCount == 0) {
            retrySlice(ofSlice);
          }
        }
      }
    }
  }

  void finishIfComplete(SliceState slice) {
    if (!slice.isOpen() || !slice.missingTasks.isEmpty() || slice.finishAttempt != null) {
      return;
    }
    Participant owner = chooseOwner(slice);
    owner.ownedSliceCount++;
    FinishSlice.Builder command =
        FinishSlice.newBuilder()
            .setAttemptId(scope.createId())
            .setSlice(slice.index)
            .setPossibleTasks(TaskSets.encode(slice.possibleTasks))
            .setUntouchedTasks(TaskSets.encode(slice.untouchedTasks))
            .addAllTargetAddresses(copies.chooseTargets(owner))
            .setKeepsState(keepsState)
            .setBufferBytes(
                slice.definition.denseBytes()
                    / model.accumulator().getBytesPerCell()
                    * model.getBufferBytesPerCell());
    if (slice.base != null && !slice.keptTasks.isEmpty()) {
      command
          .addAllStates(slice.base.listStates(slice.definition))
          .setKeptTasks(TaskSets.encode(slice.keptTasks))
          .setBlockShift(slice.base.getBlockShift());
    }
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
        coverageTable.stopOvercommitting();
        limits.evictFailedHolders(sessions, owner, report, error);
        scope.schedule(RETRY_DELAY_MILLIS, () -> retrySlice(attempt));
        return;
      }
      if (error != null) {
        recordFullDisks(slice, error);
      } else {
        limits.evictStalledOwner(sessions, owner, attempt, report);
        limits.evictUnreachableNodes(
            sessions, "slice " + slice.index, attempt, report, "it blocks the completion of ");
      }
      slice.finishFailureCount =
          limits.recordFailure(
              "slice " + slice.index,
              attempt,
              () -> error != null ? error : limits.createUnreachableError(report));
      if (slice.finishFailureCount == ATTEMPTS_PER_OWNER) {
        sessions.requireSecondNode();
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

  private void recordFullDisks(SliceState slice, KelvinException error) {
    if (slicesWithoutSpace.isEmpty()) {
      scope.logInfo("waiting for disk space: " + error.getMessage());
    }
    slicesWithoutSpace.set(slice.index);
  }

  private void retrySlice(Attempt.OfSlice failed) {
    if (failed.isCurrent()) {
      failed.slice().finishAttempt = null;
      finishIfComplete(failed.slice());
    }
  }

  /**
   * Returns the holder with the most readings that has not finished far more than its share, and
   * after failures the other nodes in turn. A slow node is chosen only after failures.
   */
  private Participant chooseOwner(SliceState slice) {
    List<Participant> participants = sessions.getParticipants();
    double maxOwnedCount =
        slice.finishFailureCount > 0
            ? Double.POSITIVE_INFINITY
            : MAX_OWNED_RATIO * coverageTable.getSlices().size() / participants.size();
    Participant holder =
        Collections.max(
                slice.partials,
                Comparator.<Partial>comparingDouble(
                        partial -> Math.min(0, maxOwnedCount - partial.holder.ownedSliceCount))
                    .thenComparingDouble(partial -> partial.readingCount))
            .holder;
    if (holder.avoidsSlices && slice.finishFailureCount == 0) {
      return Collections.min(
          participants,
          Comparator.comparing((Participant node) -> node.avoidsSlices)
              .thenComparing(node -> !node.partials.containsKey(slice))
              .thenComparingInt(node -> node.ownedSliceCount));
    }
    int offset = slice.finishFailureCount / ATTEMPTS_PER_OWNER;
    return offset == 0
        ? holder
        : participants.get((participants.indexOf(holder) + offset) % participants.size());
  }

  private void recordResult(SliceState slice, SliceResult result) {
    if (slice.result == null) {
      slicesWithoutSpace.clear(slice.index);
      coverageTable.finishSlice(slice, result);
      stats.resultBytes += result.getLength();
      stats.reusedReadingCount += slice.keptReadingCount;
      copies.checkSlice(slice);
      onResult.accept(result);
    }
  }

  private void recomputeSlice(SliceState slice) {
    stats.resultBytes -= Objects.requireNonNull(slice.result).getLength();
    stats.redoneReadingCount += slice.definition.readingCount();
    stats.reusedReadingCount -= slice.keptReadingCount;
    coverageTable.resetSlice(slice);
  }
}

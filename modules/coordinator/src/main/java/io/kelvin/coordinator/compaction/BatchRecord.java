package io.kelvin.coordinator.compaction;

import com.google.protobuf.InvalidProtocolBufferException;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommandResult;
import io.kelvin.protocol.proto.CompactionStep;
import io.kelvin.protocol.proto.ForgetCompaction;
import io.kelvin.protocol.proto.RecordCompactionStep;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The catalog's record of one batch. A later leader can swap in any segment that it names, so such
 * a file is deleted only after a commit has removed it from the record. Below {@link
 * FeatureLevels#RESUMABLE_COMPACTIONS}, nothing is recorded. See journal/resumable-compaction.md.
 */
final class BatchRecord {
  static final int INPUTS_STEP = 0;
  static final int PLAN_STEP = 1;

  /** Each group of the plan has one step. */
  static final int FIRST_GROUP_STEP = 2;

  private static final long RETRY_DELAY_MILLIS = 500;
  private static final int MAX_RETRY_COUNT = 60;

  private final LeaderTerm term;
  private final long compactionId;
  private final boolean isEnabled;
  private final Map<Integer, RecordCompactionStep> earlierSteps = new HashMap<>();

  BatchRecord(LeaderTerm term, long compactionId) {
    this.term = term;
    this.compactionId = compactionId;
    isEnabled = term.getCatalog().getFeatureLevel() >= FeatureLevels.RESUMABLE_COMPACTIONS;
  }

  /** Returns the records that earlier leaders have left, in the order of their batches' starts. */
  static List<BatchRecord> listRecords(LeaderTerm term) {
    Map<Long, BatchRecord> recordsById = new LinkedHashMap<>();
    for (RecordCompactionStep step : term.getCatalog().listCompactionSteps()) {
      recordsById
          .computeIfAbsent(step.getCompactionId(), id -> new BatchRecord(term, id))
          .earlierSteps
          .put(step.getStepNumber(), step);
    }
    return List.copyOf(recordsById.values());
  }

  long getCompactionId() {
    return compactionId;
  }

  /** Returns the step as an earlier leader has recorded it, or else an empty one. */
  CompactionStep getEarlierStep(int stepNumber) {
    try {
      return CompactionStep.parseFrom(
          earlierSteps
              .getOrDefault(stepNumber, RecordCompactionStep.getDefaultInstance())
              .getStep());
    } catch (InvalidProtocolBufferException e) {
      throw new KelvinException(
          ErrorCode.INTERNAL,
          "step %d of compaction %016x is malformed".formatted(stepNumber, compactionId),
          e);
    }
  }

  CompletableFuture<?> recordStep(int stepNumber, CompactionStep.Builder step) {
    return submitCommand(
        Command.newBuilder()
            .setRecordCompactionStep(
                RecordCompactionStep.newBuilder()
                    .setCompactionId(compactionId)
                    .setStepNumber(stepNumber)
                    .setStep(step.build().toByteString())));
  }

  /** Completes once no leader can resume the batch. */
  CompletableFuture<?> forgetBatch() {
    return submitCommand(
        Command.newBuilder()
            .setForgetCompaction(ForgetCompaction.newBuilder().setCompactionId(compactionId)));
  }

  private CompletableFuture<?> submitCommand(Command.Builder command) {
    return isEnabled
        ? submitWithRetries(command, MAX_RETRY_COUNT)
        : CompletableFuture.completedFuture(null);
  }

  /** A commit queue that is full for a moment must not cost the batch its work. */
  private CompletableFuture<CommandResult> submitWithRetries(
      Command.Builder command, int retryCount) {
    return term.submit(command)
        .exceptionallyCompose(
            failure -> {
              if (retryCount == 0
                  || KelvinException.from(failure).getCode() != ErrorCode.UNAVAILABLE) {
                return CompletableFuture.failedFuture(failure);
              }
              return CompletableFuture.runAsync(
                      term::checkNotEnded,
                      action -> term.getLoop().schedule(RETRY_DELAY_MILLIS, action))
                  .thenCompose(_ -> submitWithRetries(command, retryCount - 1));
            });
  }
}

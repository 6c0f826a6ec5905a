package io.kelvin.catalog;

import io.kelvin.core.ErrorCode;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.RecordCompactionStep;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The steps of the compactions that have yet to swap, from which a new leader resumes them. */
final class CompactionSteps {
  private final NavigableMap<Long, NavigableMap<Integer, RecordCompactionStep>> stepsByCompaction =
      new TreeMap<>();

  void recordStep(RecordCompactionStep command, int featureLevel, long watermark) {
    FeatureLevels.checkEnabled(
        "the record of a compaction", FeatureLevels.RESUMABLE_COMPACTIONS, featureLevel);
    long compactionId = command.getCompactionId();
    if (compactionId < watermark
        || (command.getStepNumber() != 0 && !stepsByCompaction.containsKey(compactionId))) {
      throw Rejections.create(
          ErrorCode.FENCED,
          "compaction %016x has ended, or is below the collection watermark %016x",
          compactionId,
          watermark);
    }
    putStep(command);
  }

  void putStep(RecordCompactionStep step) {
    stepsByCompaction
        .computeIfAbsent(step.getCompactionId(), _ -> new TreeMap<>())
        .put(step.getStepNumber(), step);
  }

  void removeCompaction(long compactionId) {
    stepsByCompaction.remove(compactionId);
  }

  void removeCompactionsBelow(long blobId) {
    stepsByCompaction.headMap(blobId).clear();
  }

  /** Returns all steps, ascending by compaction id and then by step number. */
  List<RecordCompactionStep> listSteps() {
    return stepsByCompaction.values().stream().flatMap(steps -> steps.values().stream()).toList();
  }
}

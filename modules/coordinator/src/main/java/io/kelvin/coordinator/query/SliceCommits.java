package io.kelvin.coordinator.query;

import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.FinishQueryRequest;
import io.kelvin.protocol.proto.QueryRecord;
import io.kelvin.protocol.proto.SliceResult;
import io.kelvin.protocol.proto.StageSlices;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Commits the slices of a result in log entries of bounded size. */
final class SliceCommits {
  private static final int MAX_BATCH_BYTES = 1 << 20;

  private SliceCommits() {}

  /** Returns how many of the first slices go into one log entry. */
  static int countBatchSlices(Iterable<SliceResult> slices) {
    int count = 0;
    long bytes = 0;
    for (SliceResult slice : slices) {
      bytes += slice.getSerializedSize();
      if (count > 0 && bytes > MAX_BATCH_BYTES) {
        break;
      }
      count++;
    }
    return count;
  }

  /** Stages all batches but the last, and passes the request with that one to {@code commit}. */
  static CompletableFuture<QueryRecord> stageSlices(
      LeaderTerm term,
      FinishQueryRequest request,
      Function<FinishQueryRequest, CompletableFuture<QueryRecord>> commit) {
    List<SliceResult> slices = request.getSlicesList();
    int batchCount = countBatchSlices(slices);
    if (batchCount == slices.size()) {
      return commit.apply(request);
    }
    StageSlices.Builder batch =
        StageSlices.newBuilder()
            .setQueryId(request.getQueryId())
            .setEpoch(request.getEpoch())
            .setFirstIndex(request.getStagedSliceCount())
            .addAllSlices(slices.subList(0, batchCount));
    FinishQueryRequest remainder =
        request.toBuilder()
            .clearSlices()
            .addAllSlices(slices.subList(batchCount, slices.size()))
            .setStagedSliceCount(request.getStagedSliceCount() + batchCount)
            .build();
    return term.submit(Command.newBuilder().setStageSlices(batch))
        .thenCompose(_ -> stageSlices(term, remainder, commit));
  }
}

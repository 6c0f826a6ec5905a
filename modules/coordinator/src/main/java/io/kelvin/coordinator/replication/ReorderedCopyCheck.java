package io.kelvin.coordinator.replication;

import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.KelvinException;
import io.kelvin.core.PositionSample;
import io.kelvin.protocol.SampleMessages;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.CommitUploadRequest;
import io.kelvin.protocol.proto.TileAcknowledgement;
import io.kelvin.protocol.proto.UploadMetadata;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Rejects an upload that is a reordered copy of a live tile. The state machine does not apply this
 * rule, so the check waits for the running commits that may add such a tile.
 */
final class ReorderedCopyCheck {
  private ReorderedCopyCheck() {}

  /** {@code runningCommits} has only commits that began before {@code command}. */
  static CompletableFuture<Void> checkCommit(
      LeaderTerm term,
      CommitTile command,
      List<UploadMetadata> reorderedSamples,
      Map<CommitUploadRequest, CompletableFuture<TileAcknowledgement>> runningCommits) {
    CompletableFuture<?>[] earlierCommits =
        runningCommits.entrySet().stream()
            .filter(entry -> entry.getKey().getUpload().getDataset().equals(command.getDataset()))
            .filter(
                entry ->
                    matchesAnySample(entry.getKey().getUpload().getMetadata(), reorderedSamples))
            .map(Map.Entry::getValue)
            .toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.allOf(earlierCommits)
        .exceptionally(_ -> null)
        .thenCompose(
            _ -> {
              try {
                term.getCatalog().checkReorderedCopies(command, reorderedSamples);
                return CompletableFuture.completedFuture(null);
              } catch (KelvinException rejection) {
                return term.rejectIfLeader(rejection);
              }
            });
  }

  private static boolean matchesAnySample(UploadMetadata other, List<UploadMetadata> samples) {
    return other.getSampleDegreesCount() == PositionSample.VALUE_COUNT
        && samples.stream().anyMatch(sample -> toSample(sample).isNear(toSample(other)));
  }

  private static PositionSample toSample(UploadMetadata metadata) {
    return Objects.requireNonNull(SampleMessages.getSample(metadata));
  }
}

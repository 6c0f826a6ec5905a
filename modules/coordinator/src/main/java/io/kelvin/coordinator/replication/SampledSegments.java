package io.kelvin.coordinator.replication;

import io.kelvin.coordinator.replication.SegmentReader.FoundSegment;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.HeartbeatRequest;
import io.kelvin.protocol.proto.NodeInfo;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads the sampled files of a node that has not registered, to find a tile of this catalog. */
public final class SampledSegments {
  private final LeaderTerm term;
  private final NodeInfo node;
  private final Deque<Long> unreadIds;
  private boolean hasRetainedMember;
  private @Nullable KelvinException readError;

  private SampledSegments(LeaderTerm term, HeartbeatRequest heartbeat) {
    this.term = term;
    node = heartbeat.getInfo();
    unreadIds = new ArrayDeque<>(heartbeat.getSampleBlobIdsList());
  }

  /**
   * Returns whether a sampled file is a segment with a retained tile. Fails if none is, and a read
   * has failed for another reason than damage.
   */
  public static CompletableFuture<Boolean> findRetainedMember(
      LeaderTerm term, HeartbeatRequest heartbeat) {
    return new SampledSegments(term, heartbeat).readFiles();
  }

  private CompletableFuture<Boolean> readFiles() {
    return new QueueWorker<>(
            term, () -> hasRetainedMember ? null : unreadIds.poll(), this::readFile)
        .drainQueue(UnknownFiles.READER_COUNT)
        .thenApply(
            _ -> {
              if (!hasRetainedMember && readError != null) {
                throw readError;
              }
              return hasRetainedMember;
            });
  }

  private CompletableFuture<?> readFile(long blobId) {
    return new SegmentReader(term)
        .readCopy(blobId, node)
        .thenAccept(found -> found.ifPresent(this::checkMembers))
        .exceptionally(
            failure -> {
              KelvinException error = KelvinException.from(failure);
              if (error.getCode() != ErrorCode.CORRUPT_DATA) {
                readError = error;
              }
              return null;
            });
  }

  private void checkMembers(FoundSegment segment) {
    String dataset = segment.description().origin().dataset();
    hasRetainedMember |=
        segment.description().members().stream()
            .anyMatch(
                member -> SegmentReader.findMember(term.getCatalog(), dataset, member).isPresent());
  }
}

package io.kelvin.compute;

import io.kelvin.compute.sections.SectionMessages;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.format.TileIndex;
import io.kelvin.format.TileSummary;
import io.kelvin.protocol.BlobMessages;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.BlobWriter;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.PeerProber;
import io.kelvin.protocol.Separation;
import io.kelvin.protocol.StatsMessages;
import io.kelvin.protocol.WriteFlowControl;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.BlobId;
import io.kelvin.protocol.proto.CommitUploadRequest;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.PlaceTileRequest;
import io.kelvin.protocol.proto.PlaceTileResponse;
import io.kelvin.protocol.proto.RenewUploadRequest;
import io.kelvin.protocol.proto.TileAcknowledgement;
import io.kelvin.protocol.proto.TileUpload;
import io.kelvin.storage.BlobContext;
import io.kelvin.transport.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** Places one tile, writes its replicas and commits it, starting again if a target fails. */
final class TileReplication {
  /** The leader's {@code reply}; if that is undecided, {@code request} is to be repeated. */
  record Outcome(CommitUploadRequest request, TileAcknowledgement reply) {}

  private static final int MIN_COPY_COUNT = 2;
  private static final int MAX_ATTEMPT_COUNT = 5;

  /** Later attempts accept copies that share a host or rack, which the leader then moves. */
  private static final int MAX_SEPARATION_ATTEMPT_COUNT = 2;

  private static final long LEADER_TIMEOUT_MILLIS = 10_000;
  private static final long EXCLUDING_PLACEMENT_TIMEOUT_MILLIS = 1500;
  private static final long PIECE_TIMEOUT_MILLIS = 20_000;
  private static final long PROBE_INTERVAL_MILLIS = 1000;
  private static final long PROBE_TIMEOUT_MILLIS = 2000;

  private final BlobContext context;
  private final WriteFlowControl flowControl;
  private final BooleanSupplier isStorageUnreachable;
  private final TileUpload upload;
  private final TileSpool source;
  private final CompletableFuture<TileIndex> index;
  private final long leaderTimeoutMillis;
  private final Map<String, KelvinException> failuresByNodeId = new ConcurrentSkipListMap<>();

  TileReplication(
      BlobContext context,
      WriteFlowControl flowControl,
      BooleanSupplier isStorageUnreachable,
      TileUpload upload,
      TileSpool source,
      CompletableFuture<TileIndex> index) {
    this.context = context;
    this.flowControl = flowControl;
    this.isStorageUnreachable = isStorageUnreachable;
    this.upload = upload;
    this.source = source;
    this.index = index;
    leaderTimeoutMillis = getLeaderTimeoutMillis(source.getLength());
  }

  /** The leader has the copies of a known tile verified before it acknowledges that again. */
  static long getLeaderTimeoutMillis(long tileLength) {
    return LEADER_TIMEOUT_MILLIS + BlobMethods.getConfirmTimeoutMillis(tileLength);
  }

  CompletableFuture<Outcome> run() {
    return runAttempt(1);
  }

  private CompletableFuture<Outcome> runAttempt(int attempt) {
    return placeTile()
        .thenCompose(
            placement ->
                placement.hasAcknowledgement()
                    ? CompletableFuture.completedFuture(
                        new Outcome(
                            CommitUploadRequest.getDefaultInstance(),
                            placement.getAcknowledgement()))
                    : writeCopies(placement, attempt)
                        .thenCompose(copies -> commitOrRetry(placement, copies, attempt)));
  }

  /** Avoids the nodes that have failed, unless too few others remain. */
  private CompletableFuture<PlaceTileResponse> placeTile() {
    PlaceTileRequest request =
        PlaceTileRequest.newBuilder()
            .setUpload(upload)
            .setLength(source.getLength())
            .setRelayId(context.self().getNodeId())
            .build();
    if (failuresByNodeId.isEmpty()) {
      return context.leader().call(LeaderMethods.PLACE_TILE, request, leaderTimeoutMillis);
    }
    return context
        .leader()
        .call(
            LeaderMethods.PLACE_TILE,
            request.toBuilder().addAllExcludedNodeIds(failuresByNodeId.keySet()).build(),
            EXCLUDING_PLACEMENT_TIMEOUT_MILLIS)
        .exceptionallyCompose(
            _ -> context.leader().call(LeaderMethods.PLACE_TILE, request, leaderTimeoutMillis));
  }

  private CompletableFuture<List<BlobCopy>> writeCopies(PlaceTileResponse placement, int attempt) {
    BlobId blob = BlobMessages.createTileId(placement.getBlobId());
    // The timeout grows with each attempt, so that disks that are merely slow succeed.
    long timeoutMillis = PIECE_TIMEOUT_MILLIS * attempt;
    // Elsewhere, the timeouts of its pieces move a tile from a slow node to another one.
    boolean awaitsSlowLink =
        placement.getHasNoSpareNode() || attempt > MAX_SEPARATION_ATTEMPT_COUNT;
    CompletableFuture<List<BlobCopy>> copies = index.thenApply(_ -> new ArrayList<>());
    for (NodeInfo target : placement.getTargetsList()) {
      CompletableFuture<BlobCopy> copy =
          BlobWriter.write(
              context.transport(),
              target.getAddress(),
              blob,
              source,
              timeoutMillis,
              awaitsSlowLink ? flowControl : null);
      new PeerProber(context.transport(), context.loop())
          .watchCall(
              target.getAddress(), copy, PROBE_INTERVAL_MILLIS, PROBE_TIMEOUT_MILLIS * attempt);
      if (attempt == 1) {
        // The tile's own fsync can block the disk's probe for this long.
        long syncMillis = BlobWriter.getMaxTransferMillis(source.getLength(), 0);
        watchDisk(target.getAddress(), copy, PROBE_INTERVAL_MILLIS + syncMillis);
      }
      CompletableFuture<List<BlobCopy>> outcome =
          copy.thenApply(List::of)
              .exceptionally(
                  failure -> {
                    failuresByNodeId.put(target.getNodeId(), KelvinException.from(failure));
                    return List.of();
                  });
      copies =
          copies.thenCombine(
              outcome,
              (collected, written) -> {
                collected.addAll(written);
                return collected;
              });
    }
    if (placement.getHasLease()) {
      scheduleRenewal(placement.getBlobId(), copies);
    }
    return copies;
  }

  /** Tells the leader of the upload's progress until {@code writes} are done. */
  private void scheduleRenewal(long blobId, CompletableFuture<?> writes) {
    long progressCount = source.getProgressCount();
    long intervalMillis = LeaderMethods.WRITE_RENEWAL_INTERVAL_MILLIS;
    // The timer must not retain this upload, whose memory is released when it ends.
    EventLoop.Timer timer =
        context
            .loop()
            .schedule(
                intervalMillis,
                () -> {
                  if (writes.isDone()) {
                    return;
                  }
                  if (source.getProgressCount() != progressCount) {
                    RenewUploadRequest renewal =
                        RenewUploadRequest.newBuilder().setBlobId(blobId).build();
                    var _ =
                        context.leader().call(LeaderMethods.RENEW_UPLOAD, renewal, intervalMillis);
                  }
                  scheduleRenewal(blobId, writes);
                });
    writes.whenComplete((_, _) -> timer.cancel());
  }

  /** Fails {@code copy} once the node reports that its disk completes no write. */
  private void watchDisk(String address, CompletableFuture<BlobCopy> copy, long delayMillis) {
    context.loop().schedule(delayMillis, () -> checkDisk(address, copy));
  }

  private void checkDisk(String address, CompletableFuture<BlobCopy> copy) {
    if (copy.isDone()) {
      return;
    }
    context
        .transport()
        .call(address, BlobMethods.CHECK_WRITES, Empty.getDefaultInstance(), PROBE_TIMEOUT_MILLIS)
        .whenComplete(
            (_, failure) -> {
              if (failure != null && KelvinException.from(failure).getCode() == ErrorCode.REFUSED) {
                copy.completeExceptionally(failure);
              } else {
                watchDisk(address, copy, PROBE_INTERVAL_MILLIS);
              }
            });
  }

  private CompletableFuture<Outcome> commitOrRetry(
      PlaceTileResponse placement, List<BlobCopy> copies, int attempt) {
    if (copies.isEmpty() && isStorageUnreachable.getAsBoolean()) {
      // Further attempts would keep the client from moving to another compute node.
      throw createExhaustedError();
    }
    if (copies.size() < MIN_COPY_COUNT
        || (attempt <= MAX_SEPARATION_ATTEMPT_COUNT && hasLostSeparation(placement, copies))) {
      return retry(attempt);
    }
    return commitUpload(createCommit(placement, copies))
        .exceptionallyCompose(
            failure ->
                KelvinException.from(failure).getCode() == ErrorCode.FENCED
                    ? retry(attempt)
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Outcome> commitUpload(CommitUploadRequest request) {
    return context
        .leader()
        .call(LeaderMethods.COMMIT_UPLOAD, request, leaderTimeoutMillis)
        .thenApply(reply -> new Outcome(request, reply));
  }

  /** Returns whether failed writes have left the copies on one host or rack, unlike the targets. */
  private static boolean hasLostSeparation(PlaceTileResponse placement, List<BlobCopy> copies) {
    List<String> writtenIds = copies.stream().map(BlobCopy::getNodeId).toList();
    List<NodeInfo> targets = placement.getTargetsList();
    List<NodeInfo> written =
        targets.stream().filter(target -> writtenIds.contains(target.getNodeId())).toList();
    return Separation.getWidest(written) != Separation.getWidest(targets);
  }

  private CompletableFuture<Outcome> retry(int attempt) {
    if (attempt == MAX_ATTEMPT_COUNT) {
      throw createExhaustedError();
    }
    return runAttempt(attempt + 1);
  }

  private CommitUploadRequest createCommit(PlaceTileResponse placement, List<BlobCopy> copies) {
    TileSummary summary = index.resultNow().getSummary();
    copies.sort(Comparator.comparing(BlobCopy::getNodeId));
    CommitUploadRequest.Builder request =
        CommitUploadRequest.newBuilder()
            .setUpload(upload)
            .setBlobId(placement.getBlobId())
            .addAllCopies(copies)
            .setAcceptsAwaitedTileId(true)
            .setPositionHash(source.getPositionHash())
            .addAllSketchKeys(source.getSketchKeys())
            .setLength(source.getLength())
            .setIndexLength(index.resultNow().getIndexLength())
            .setTileFormatVersion(index.resultNow().getVersion())
            .setReadingCount(summary.readingCount());
    request.addAllSections(SectionMessages.listSections(summary));
    summary.variables().forEach(stats -> request.addVariables(StatsMessages.toMessage(stats)));
    return request.build();
  }

  private boolean isEveryFailureDiskFull() {
    return !failuresByNodeId.isEmpty()
        && failuresByNodeId.values().stream()
            .allMatch(failure -> failure.getCode() == ErrorCode.DISK_FULL);
  }

  private KelvinException createExhaustedError() {
    return new KelvinException(
        isEveryFailureDiskFull() ? ErrorCode.DISK_FULL : ErrorCode.UNAVAILABLE,
        "fewer than 2 storage nodes could store the tile"
            + failuresByNodeId.entrySet().stream()
                .map(entry -> "; " + entry.getKey() + ": " + entry.getValue().getMessage())
                .collect(Collectors.joining()));
  }
}

package io.kelvin.coordinator.replication;

import static io.kelvin.coordinator.term.LeaderOptions.MIN_REPLICA_COUNT;

import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.membership.Permission;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.coordinator.term.TokenIds;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.core.UploadBacklog;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.UploadReplies;
import io.kelvin.protocol.proto.CheckTicketRequest;
import io.kelvin.protocol.proto.CheckTicketResponse;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.CommitUploadRequest;
import io.kelvin.protocol.proto.CompareTilesRequest;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.protocol.proto.PlaceTileRequest;
import io.kelvin.protocol.proto.PlaceTileResponse;
import io.kelvin.protocol.proto.RenewUploadRequest;
import io.kelvin.protocol.proto.TileAcknowledgement;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.protocol.proto.TileUpload;
import io.kelvin.protocol.proto.UploadMetadata;
import io.kelvin.transport.Failures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** The leader's part of an upload: placement before the copies are written, and the commit. */
public final class TileIngest {
  private static final long SLOW_CONFIRMATION_MILLIS = 5_000;

  /** A retry can wait for minutes in the queue of its relay. */
  private static final long ACKNOWLEDGEMENT_RETENTION_MILLIS = 600_000;

  /** The confirmations count as advancing for this long after one has succeeded. */
  private static final long CONFIRMATION_PROGRESS_MILLIS = 30_000;

  private final LeaderTerm term;
  private final Membership membership;
  private final Placement placement;
  private final ReplicaSets replicaSets;
  private final BlobIdAllocator blobIds;
  private final TileCopier copier;
  private final ReplicaConfirmer confirmer;
  private final ResultEviction eviction;
  private final PendingUploads pendingUploads;
  private final TileCommitter committer;
  private final UploadProgress progress;
  private final UploadLimiter limiter = new UploadLimiter();
  private final Map<TileUpload, TileAcknowledgement> slowAcknowledgements = new HashMap<>();
  private final Map<TileUpload, Long> confirmationStartMillis = new HashMap<>();

  /** A slow request is resent, and its duplicates must not add to the log. */
  private final Map<CommitUploadRequest, CompletableFuture<TileAcknowledgement>> runningCommits =
      new HashMap<>();

  private Runnable restoreListener = () -> {};

  TileIngest(
      LeaderTerm term,
      Membership membership,
      Placement placement,
      ReplicaSets replicaSets,
      BlobIdAllocator blobIds,
      TileCopier copier,
      ReplicaConfirmer confirmer,
      ResultEviction eviction) {
    this.eviction = eviction;
    this.confirmer = confirmer;
    this.copier = copier;
    this.term = term;
    this.membership = membership;
    this.placement = placement;
    this.replicaSets = replicaSets;
    this.blobIds = blobIds;
    pendingUploads = new PendingUploads(term);
    progress = new UploadProgress(term);
    committer =
        new TileCommitter(term, pendingUploads, commit -> !listReadableAddresses(commit).isEmpty());
  }

  UploadProgress getProgress() {
    return progress;
  }

  /** Fails unless two storage nodes can take a tile, or lack only the space for it. */
  public void checkCapacity() {
    try {
      getCandidates(0, List.of());
    } catch (KelvinException failure) {
      // A stored tile is acknowledged without space, and the placement refuses a new one.
      if (failure.getCode() != ErrorCode.DISK_FULL) {
        throw failure;
      }
    }
  }

  /** Checks the token of an upload or a download, and gives an upload's relay its limit. */
  public CompletableFuture<CheckTicketResponse> checkTicket(CheckTicketRequest request) {
    int maxRunningCount =
        request.getUploadRelayId().isEmpty()
            ? 0
            : limiter.recordRelay(request.getUploadRelayId(), term.getMillis());
    return TokenIds.checkTicket(term, request)
        .thenApply(
            response -> response.toBuilder().setMaxRunningUploadCount(maxRunningCount).build());
  }

  public CompletableFuture<PlaceTileResponse> placeTile(PlaceTileRequest request) {
    limiter.recordRelay(request.getRelayId(), term.getMillis());
    TileUpload upload = request.getUpload();
    Names.checkDatasetName(upload.getDataset());
    Names.checkTileId(upload.getTileId());
    CommitTile commit = createCommit(upload).build();
    if (wouldAddVersion(commit)) {
      return chooseTargets(request);
    }
    // An acknowledgement or a conflict is final, so it must not come from a deposed leader.
    return term.awaitReadBarrier()
        .thenApply(_ -> term.getCatalog().findAcknowledgement(commit))
        .thenCompose(
            known ->
                known.isEmpty()
                    ? chooseTargets(request)
                    : recordSources(upload, known.get())
                        .thenCompose(_ -> placeKnownTile(request, known.get())));
  }

  /**
   * Earlier releases recorded no sources, so only repeated uploads can show that a name denotes
   * different levels or groups in their tiles. Fails with CONFLICT in that case. Their declarations
   * are recorded likewise.
   */
  private CompletableFuture<?> recordSources(TileUpload upload, TileRecord tile) {
    return committer
        .recordSources(tile, upload.getMetadata().getSourcesList())
        .thenCompose(
            _ -> committer.recordDeclarations(tile, upload.getMetadata().getDeclarationsList()));
  }

  public CompletableFuture<TileAcknowledgement> commitUpload(CommitUploadRequest request) {
    if (!TokenIds.isKnown(term, request.getUpload().getTokenId())) {
      return term.rejectIfLeader(TokenIds.createRevokedError());
    }
    int featureLevel = term.getCatalog().getFeatureLevel();
    if (request.getTileFormatVersion() > FeatureLevels.getTileFormatVersion(featureLevel)) {
      return term.rejectIfLeader(
          new KelvinException(
              ErrorCode.INVALID_INPUT,
              "the tile has format version %d, and feature level %d of the cluster permits at most %d; upgrade or remove the nodes of earlier releases"
                  .formatted(
                      request.getTileFormatVersion(),
                      featureLevel,
                      FeatureLevels.getTileFormatVersion(featureLevel))));
    }
    placement.recordSuccessfulWrites(request.getCopiesList());
    CompletableFuture<TileAcknowledgement> commit =
        runningCommits.computeIfAbsent(request, this::commitOrAcknowledge);
    progress.recordProgress(request.getBlobId());
    return commit.whenComplete(
        (reply, failure) -> {
          runningCommits.remove(request, commit);
          if (failure != null || !UploadReplies.isUndecided(reply)) {
            progress.removeUpload(request.getBlobId());
          }
        });
  }

  public CompletableFuture<Empty> renewUpload(RenewUploadRequest request) {
    if (request.getIsAbandoned()) {
      progress.removeUpload(request.getBlobId());
      pendingUploads.abandonUpload(request.getBlobId());
    } else {
      progress.recordProgress(request.getBlobId());
      pendingUploads.renewLease(request.getBlobId());
    }
    return CompletableFuture.completedFuture(Empty.getDefaultInstance());
  }

  /** {@code listener} runs before the acknowledgement of each upload that rewrote a known blob. */
  public void setRestoreListener(Runnable listener) {
    restoreListener = listener;
  }

  private CompletableFuture<TileAcknowledgement> commitOrAcknowledge(CommitUploadRequest request) {
    // The blob is known if the upload restores it, or if this repeats a commit that took effect.
    TileRecord known =
        findIdenticalTile(request.getUpload(), request.getLength())
            .filter(
                tile ->
                    tile.getBlobId() == request.getBlobId()
                        && tile.getIndexLength() == request.getIndexLength())
            .orElse(null);
    if (known == null) {
      return commitTile(request);
    }
    if (known.getIsCompacted()) {
      return restoreCompactedTile(request, known);
    }
    List<Node> unrecorded =
        membership.findNodes(request.getCopiesList()).stream()
            .filter(node -> !ReplicaSets.isRecorded(known, node))
            .toList();
    CompletableFuture<Void> recording =
        unrecorded.isEmpty()
            ? CompletableFuture.completedFuture(null)
            : copier.recordUploadedCopies(known, unrecorded);
    term.logFailure(recording, "recording the uploaded copies of tile " + known.getTileId());
    return recording
        .thenRun(restoreListener)
        .exceptionally(_ -> null)
        .thenCompose(_ -> term.awaitReadBarrier())
        .thenCompose(
            _ ->
                acknowledgeKnownTile(
                    request.getUpload(),
                    term.getCatalog().findTile(known.getBlobId()).orElse(known)));
  }

  /**
   * Gives a tile of a lost segment its own file again, under its version. Until that commit the
   * file can be collected, so a failure is FENCED, which restarts the upload.
   */
  private CompletableFuture<TileAcknowledgement> restoreCompactedTile(
      CommitUploadRequest request, TileRecord tile) {
    return copier
        .recordUploadedCopies(tile, membership.findNodes(request.getCopiesList()))
        .exceptionally(
            failure -> {
              term.checkNotEnded();
              throw new KelvinException(
                  ErrorCode.FENCED,
                  "the uploaded copies of tile %s could not be recorded; upload it again: %s"
                      .formatted(tile.getTileId(), KelvinException.from(failure).getMessage()));
            })
        .thenRun(restoreListener)
        .thenCompose(
            _ ->
                acknowledgeKnownTile(
                    request.getUpload(),
                    term.getCatalog().findTile(tile.getBlobId()).orElse(tile)));
  }

  /** Acknowledges {@code tile} or, if no copy is intact, has the upload restore its blob. */
  private CompletableFuture<PlaceTileResponse> placeKnownTile(
      PlaceTileRequest request, TileRecord tile) {
    return confirmForUpload(request.getUpload(), tile)
        .thenCompose(
            acknowledgement -> {
              if (acknowledgement.isPresent()) {
                return CompletableFuture.completedFuture(
                    PlaceTileResponse.newBuilder()
                        .setAcknowledgement(acknowledgement.get())
                        .build());
              }
              if (tile.getLength() != request.getLength()) {
                throw new KelvinException(
                    ErrorCode.UNAVAILABLE,
                    "tile %s has no reachable copy, and an upload of %d bytes cannot restore its %d"
                        .formatted(tile.getTileId(), request.getLength(), tile.getLength()));
              }
              return chooseTargets(request);
            });
  }

  /**
   * Keeps a slow confirmation for the retries of {@code upload}. Its relay can have timed out, and
   * another confirmation would wait for as long. Until then, the retries learn that they are
   * queued, so that their client does not give up.
   */
  private CompletableFuture<Optional<TileAcknowledgement>> confirmForUpload(
      TileUpload upload, TileRecord tile) {
    TileAcknowledgement earlier = slowAcknowledgements.get(upload);
    if (earlier != null && isStillValid(earlier, tile)) {
      return CompletableFuture.completedFuture(Optional.of(earlier));
    }
    long nowMillis = term.getMillis();
    long startMillis = confirmationStartMillis.computeIfAbsent(upload, _ -> nowMillis);
    if (nowMillis - startMillis >= SLOW_CONFIRMATION_MILLIS
        && nowMillis - CONFIRMATION_PROGRESS_MILLIS < confirmer.getLastSuccessMillis()) {
      throw new KelvinException(ErrorCode.UNAVAILABLE, UploadBacklog.CONFIRMATION_MESSAGE);
    }
    return Failures.capture(() -> confirmTile(upload, tile))
        .whenComplete((_, _) -> confirmationStartMillis.remove(upload, startMillis))
        .thenApply(
            acknowledgement -> {
              acknowledgement.ifPresent(found -> recordConfirmation(upload, found, startMillis));
              return acknowledgement;
            });
  }

  private void recordConfirmation(
      TileUpload upload, TileAcknowledgement acknowledgement, long startMillis) {

    if (term.getMillis() - startMillis >= SLOW_CONFIRMATION_MILLIS
        && slowAcknowledgements.put(upload, acknowledgement) == null) {
      term.getLoop()
          .schedule(ACKNOWLEDGEMENT_RETENTION_MILLIS, () -> slowAcknowledgements.remove(upload));
    }
  }

  /** Returns whether the confirmed replicas are still recorded, on nodes that are not dead. */
  private boolean isStillValid(TileAcknowledgement acknowledgement, TileRecord tile) {
    Predicate<Node> isNotDead = node -> node.getState() != Node.State.DEAD;
    if (acknowledgement.getVersion() != tile.getVersion()) {
      return false;
    }
    return tile.getIsCompacted()
        ? term.getCatalog().listFilesOf(tile).stream()
            .allMatch(
                segment -> replicaSets.getReplicas(segment, isNotDead).size() >= MIN_REPLICA_COUNT)
        : replicaSets.getReplicas(tile, isNotDead).stream()
            .map(Node::getId)
            .toList()
            .containsAll(acknowledgement.getReplicaNodeIdsList());
  }

  /**
   * Checks the sources of {@code upload}, whose placement can precede the commit of {@code tile}.
   * Fails with FENCED, which restarts the upload, if no copy of {@code tile} is intact.
   */
  private CompletableFuture<TileAcknowledgement> acknowledgeKnownTile(
      TileUpload upload, TileRecord tile) {
    return recordSources(upload, tile)
        .thenCompose(_ -> confirmTile(upload, tile))
        .thenApply(
            acknowledgement ->
                acknowledgement.orElseThrow(
                    () ->
                        new KelvinException(
                            ErrorCode.FENCED,
                            "tile " + tile.getTileId() + " has no intact copy; upload it again")));
  }

  /** Returns the acknowledgement of a committed tile, or nothing if no copy is intact. */
  private CompletableFuture<Optional<TileAcknowledgement>> confirmTile(
      TileUpload upload, TileRecord tile) {
    if (tile.getEndVersion() != 0) {
      // A delayed retry gets its first reply, although its version has been replaced or deleted.
      return CompletableFuture.completedFuture(Optional.of(toAcknowledgement(tile)));
    }
    return confirmer
        .confirmReplicas(upload, tile)
        .thenApply(
            nodes -> {
              if (nodes.isEmpty()) {
                return Optional.empty();
              }
              if (nodes.size() < MIN_REPLICA_COUNT) {
                throw createCapacityError(tile.getLength(), nodes.size(), List.of());
              }
              return Optional.of(
                  toAcknowledgement(tile).toBuilder()
                      .clearReplicaNodeIds()
                      .addAllReplicaNodeIds(nodes.stream().map(Node::getId).toList())
                      .build());
            });
  }

  private CommitTile createCommand(CommitUploadRequest request) {
    CommitTile.Builder command =
        createCommit(request.getUpload())
            .setBlobId(request.getBlobId())
            .setLength(request.getLength())
            .setIndexLength(request.getIndexLength())
            .setReadingCount(request.getReadingCount())
            .addAllVariables(request.getVariablesList())
            .addAllCopies(request.getCopiesList())
            .addAllSections(request.getSectionsList());
    if (request.hasPositionHash()) {
      command.setPositionHash(request.getPositionHash());
    }
    return command.build();
  }

  private CompletableFuture<TileAcknowledgement> commitTile(CommitUploadRequest request) {
    term.getCatalog()
        .getCommitPolicy()
        .cacheSketch(request.getBlobId(), request.getSketchKeysList());
    return committer
        .commitTile(createCommand(request), request.getComparisonsList())
        .thenCompose(
            outcome ->
                switch (outcome) {
                  case TileCommitter.Added added ->
                      CompletableFuture.completedFuture(
                          toAcknowledgement(added.tile()).toBuilder()
                              .addAllOverlaps(added.overlaps())
                              .build());
                  case TileCommitter.Known(TileRecord tile) ->
                      acknowledgeKnownTile(request.getUpload(), tile);
                  case TileCommitter.Undecided(List<CompareTilesRequest> comparisons) ->
                      CompletableFuture.completedFuture(requireComparisons(request, comparisons));
                  case TileCommitter.Waiting(String tileId) ->
                      CompletableFuture.completedFuture(requireRepetition(request, tileId));
                });
  }

  private static TileAcknowledgement requireRepetition(
      CommitUploadRequest request, String awaitedTileId) {
    if (!request.getAcceptsAwaitedTileId()) {
      throw new KelvinException(ErrorCode.UNAVAILABLE, UploadBacklog.DUPLICATE_CHECK_MESSAGE);
    }
    return TileAcknowledgement.newBuilder()
        .setAwaitedTileId(awaitedTileId)
        .setHasLease(true)
        .build();
  }

  private List<String> listReadableAddresses(CommitTile commit) {
    return membership.findNodes(commit.getCopiesList()).stream()
        .filter(node -> node.permits(Permission.READ))
        .map(Node::getAddress)
        .toList();
  }

  private TileAcknowledgement requireComparisons(
      CommitUploadRequest request, List<CompareTilesRequest> comparisons) {
    TileAcknowledgement.Builder reply = TileAcknowledgement.newBuilder().setHasLease(true);
    for (CompareTilesRequest comparison : comparisons) {
      CompareTilesRequest.Builder located =
          DuplicateScan.locateTiles(term, membership, replicaSets, comparison);
      if (located.getFirst().getBlobId() == request.getBlobId()) {
        membership
            .findNodes(request.getCopiesList())
            .forEach(node -> located.getFirstBuilder().addReplicaAddresses(node.getAddress()));
      }
      for (CompareTilesRequest.Tile.Builder other : DuplicateScan.listOtherTiles(located)) {
        pendingUploads
            .findCommit(other.getBlobId())
            .filter(_ -> other.getReplicaAddressesCount() == 0)
            .ifPresent(pending -> other.addAllReplicaAddresses(listReadableAddresses(pending)));
      }
      reply.addRequiredComparisons(located);
    }
    return reply.build();
  }

  private boolean wouldAddVersion(CommitTile commit) {
    try {
      return term.getCatalog().findAcknowledgement(commit).isEmpty();
    } catch (KelvinException _) {
      return false;
    }
  }

  /**
   * Returns the live version if it has the upload's content in a file of its own or a lost segment,
   * so that the upload can restore its blob. Another length shows that another version of Kelvin
   * encoded it.
   */
  private Optional<TileRecord> findIdenticalTile(TileUpload upload, long length) {
    return term.getCatalog()
        .findLiveTile(upload.getDataset(), upload.getTileId())
        .filter(
            tile ->
                (!tile.getIsCompacted() || canMoveToOwnFile(upload))
                    && tile.getContentHash().equals(upload.getContentHash())
                    && tile.getLength() == length
                    && !term.getCatalog().replacesMetadata(createCommit(upload).build()));
  }

  private boolean canMoveToOwnFile(TileUpload upload) {
    return term.getCatalog().getFeatureLevel() >= FeatureLevels.TILE_MOVES
        && hasUnreachableSegment(upload);
  }

  private CompletableFuture<PlaceTileResponse> chooseTargets(PlaceTileRequest request) {
    return findIdenticalTile(request.getUpload(), request.getLength())
        .map(tile -> recordSources(request.getUpload(), tile).thenApply(_ -> tile.getBlobId()))
        .orElseGet(blobIds::allocateBlobId)
        .thenApply(
            blobId -> {
              List<Node> candidates =
                  getCandidates(request.getLength(), request.getExcludedNodeIdsList());
              PlaceTileResponse.Builder response =
                  PlaceTileResponse.newBuilder()
                      .setBlobId(blobId)
                      .setHasLease(true)
                      .setHasNoSpareNode(candidates.size() == MIN_REPLICA_COUNT);
              placement
                  .getPolicy()
                  .chooseTargets(candidates, term.getOptions().replicaCount())
                  .forEach(node -> response.addTargets(node.getInfo()));
              return response.build();
            });
  }

  private List<Node> getCandidates(long length, List<String> excludedNodeIds) {
    Predicate<Node> isAllowed = node -> !excludedNodeIds.contains(node.getId());
    List<Node> candidates = new ArrayList<>(placement.getCandidates(length));
    List<Node> failedNodes = candidates.stream().filter(isAllowed.negate()).toList();
    candidates.removeAll(failedNodes);
    // A drained node can be erased at any time, so one replica must be on a node that stays.
    if (candidates.size() == 1 && !placement.recordFailedWrites(failedNodes)) {
      placement.findFallbackTarget(length, candidates, isAllowed).ifPresent(candidates::add);
    }
    if (candidates.size() < MIN_REPLICA_COUNT) {
      throw createCapacityError(length, candidates.size(), excludedNodeIds);
    }
    return candidates;
  }

  private KelvinException createCapacityError(
      long length, int candidateCount, List<String> excludedNodeIds) {
    List<Node> withSpace = placement.getCandidates(length);
    List<Node> fullNodes =
        placement.getSchedulableNodes().stream().filter(node -> !withSpace.contains(node)).toList();
    List<String> fullNodeIds = fullNodes.stream().map(Node::getId).toList();
    int returningCount =
        membership.getNodes(node -> node.isStorage() && membership.isInRepairGrace(node)).size();
    if (!fullNodeIds.isEmpty() && withSpace.size() + returningCount < MIN_REPLICA_COUNT) {
      if (eviction.tryEvictResults(fullNodes, MIN_REPLICA_COUNT - withSpace.size(), length)) {
        return new KelvinException(
            ErrorCode.UNAVAILABLE,
            "the disks of %s are full, and copies of results are being deleted to free space"
                .formatted(fullNodeIds));
      }
      return new KelvinException(
          ErrorCode.DISK_FULL,
          "a tile needs %d storage nodes with more than %d free bytes; the disks of %s are full"
              .formatted(MIN_REPLICA_COUNT, length, fullNodeIds));
    }
    List<Node> storageNodes = membership.getNodes(Node::isStorage);
    long unavailableCount =
        storageNodes.stream().filter(membership::isLastinglyUnavailable).count();
    boolean isLasting =
        unavailableCount > 0 && storageNodes.size() - unavailableCount < MIN_REPLICA_COUNT;
    return new KelvinException(
        isLasting ? ErrorCode.INSUFFICIENT_NODES : ErrorCode.UNAVAILABLE,
        "a tile needs %d storage nodes and %d can take it; %s%s"
            .formatted(
                MIN_REPLICA_COUNT,
                candidateCount,
                membership.describeUnavailableNodes(true),
                excludedNodeIds.isEmpty() ? "" : "; writing failed on " + excludedNodeIds));
  }

  private CommitTile.Builder createCommit(TileUpload upload) {
    UploadMetadata.Builder metadata = upload.getMetadata().toBuilder();
    if (term.getCatalog().getFeatureLevel() < FeatureLevels.TILE_SOURCES) {
      metadata.clearSource();
    }
    if (term.getCatalog().getFeatureLevel() < FeatureLevels.VARIABLE_DECLARATIONS) {
      metadata.clearDeclarations();
    }
    return CommitTile.newBuilder()
        .setDataset(upload.getDataset())
        .setTileId(upload.getTileId())
        .setContentHash(upload.getContentHash())
        .setReplace(upload.getReplace())
        .setKeepBoth(upload.getKeepBoth())
        .setDryRun(upload.getDryRun())
        .setComparesReplacedLevel(true)
        .setMetadata(metadata)
        .setMaxSupersededVersion(upload.getMaxSupersededVersion())
        .setBaseVersion(upload.getBaseVersion())
        .setRestoresCompactedTile(hasUnreachableSegment(upload))
        .setRequestId(upload.getRequestId());
  }

  /** Returns whether a segment of the live tile is only on nodes that are not merely restarting. */
  private boolean hasUnreachableSegment(TileUpload upload) {
    Predicate<Node> mayServe =
        node -> node.getState() != Node.State.DEAD || !membership.isLastinglyUnavailable(node);
    return term.getCatalog().findLiveTile(upload.getDataset(), upload.getTileId()).stream()
        .filter(TileRecord::getIsCompacted)
        .flatMap(tile -> term.getCatalog().listFilesOf(tile).stream())
        .anyMatch(segment -> replicaSets.getReplicas(segment, mayServe).isEmpty());
  }

  private TileAcknowledgement toAcknowledgement(TileRecord tile) {
    TileAcknowledgement.Builder acknowledgement =
        TileAcknowledgement.newBuilder()
            .setTileId(tile.getTileId())
            .setVersion(tile.getVersion())
            .addAllSupersededTileIds(tile.getSupersededTileIdsList())
            .setReadingCount(tile.getReadingCount());
    for (int nodeNumber : replicaSets.findLeastReplicatedFile(tile).getReplicaNodeNumbersList()) {
      term.getCatalog()
          .findNode(nodeNumber)
          .ifPresent(node -> acknowledgement.addReplicaNodeIds(node.getInfo().getNodeId()));
    }
    return acknowledgement.build();
  }
}

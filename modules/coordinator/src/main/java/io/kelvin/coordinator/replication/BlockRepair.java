package io.kelvin.coordinator.replication;

import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.membership.Permission;
import io.kelvin.coordinator.placement.ReplicaHealth;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.Backoff;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.SalvageBlobResponse;
import io.kelvin.protocol.proto.SegmentRecord;
import io.kelvin.protocol.proto.TileLocation;
import io.kelvin.protocol.proto.TileRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Salvages the tiles that have no live replica from their damaged files. If every block is intact
 * in some file, the tile gets one replica, and {@link Repair} adds the others. Otherwise the full
 * count of nodes keeps a partial file with the remaining blocks, which queries read. Nothing here
 * deletes a file. See journal/repair-by-block.md.
 */
public final class BlockRepair {
  private static final Logger LOG = LoggerFactory.getLogger(BlockRepair.class);
  private static final int MAX_RUNNING_COUNT = 16;

  /** The number of targets that may fail in one round. */
  private static final int MAX_FAILED_TARGET_COUNT = 3;

  private static final Backoff BACKOFF = new Backoff(1_000, 60_000);

  /** Partial files are verified by salvaging them again, which writes only what is damaged. */
  private static final long VERIFICATION_INTERVAL_MILLIS = 3_600_000;

  /** The same, for a tile that a query reads. */
  private static final long READ_VERIFICATION_INTERVAL_MILLIS = 60_000;

  /** A tile of which, or of whose segment, {@code lostBytes} are intact in no file. */
  public record DamagedTile(TileRecord tile, long lostBytes, List<Node> holders) {}

  /** What the outcome of a round depends on. */
  private record Inputs(List<BlobCopy> liveNodes, List<Node> schedulableNodes, Set<Node> holders) {}

  private final LeaderTerm term;
  private final Membership membership;
  private final Placement placement;
  private final ReplicaSets replicaSets;
  private final TileCopier copier;
  private final BlobClient blobs;
  private final DamagedFiles files;

  /** The latest round that has ended, by blob id. */
  private final Map<Long, Round> rounds = new LinkedHashMap<>();

  private final SequencedSet<Long> queuedIds = new LinkedHashSet<>();
  private List<BlobCopy> liveNodes = List.of();
  private List<Node> schedulableNodes = List.of();
  private int runningCount;

  BlockRepair(
      LeaderTerm term,
      Membership membership,
      Placement placement,
      ReplicaSets replicaSets,
      TileCopier copier,
      Inventory inventory,
      BlobClient blobs) {
    this.term = term;
    this.membership = membership;
    this.placement = placement;
    this.replicaSets = replicaSets;
    this.copier = copier;
    this.blobs = blobs;
    files = new DamagedFiles(term, membership, inventory, blobs);
  }

  /**
   * Returns up to {@code limit} live tiles whose files have lost blocks. Ingesting their files
   * again restores them.
   */
  public List<DamagedTile> listDamagedTiles(int limit) {
    VersionSet listedVersions = new VersionSet();
    return streamLossyRounds()
        .flatMap(
            round ->
                streamLiveVersions(round.tile.getBlobId())
                    .filter(listedVersions::addVersion)
                    .flatMap(
                        version ->
                            term
                                .getCatalog()
                                .findTileByVersion(round.tile.getDataset(), version)
                                .stream())
                    .map(tile -> new DamagedTile(tile, round.lostBytes, round.getLiveHolders())))
        .limit(limit)
        .toList();
  }

  public long countDamagedTiles() {
    VersionSet countedVersions = new VersionSet();
    return streamLossyRounds()
        .flatMap(round -> streamLiveVersions(round.tile.getBlobId()))
        .filter(countedVersions::addVersion)
        .count();
  }

  private Stream<Round> streamLossyRounds() {
    return rounds.values().stream().filter(round -> round.lostBytes > 0);
  }

  /** Returns the versions of the live tiles that need the file, if that has no live replica. */
  private Stream<Long> streamLiveVersions(long blobId) {
    return findUnavailableTile(blobId).stream()
        .filter(file -> !DefectiveTileCounter.isDeleted(term.getCatalog(), file.getDataset()))
        .flatMap(
            file ->
                term.getCatalog()
                    .findSegment(blobId)
                    .map(BlockRepair::streamLiveMembers)
                    .orElseGet(
                        () ->
                            Stream.of(file.getVersion())
                                .filter(_ -> file.getEndVersion() == 0 && !file.getIsCompacted())));
  }

  private static Stream<Long> streamLiveMembers(SegmentRecord segment) {
    return IntStream.range(0, segment.getMemberEndVersionsCount())
        .filter(
            index ->
                segment.getRetiredVersion() == 0
                    && segment.getMemberEndVersions(index) == Long.MAX_VALUE)
        .mapToObj(segment.getContent()::getMemberVersions);
  }

  void recordLostTiles(String nodeId) {
    files.recordLoss(nodeId);
  }

  void checkTiles(ReplicaCensus census) {
    boolean hasUnavailableTiles = census.getTileCount(ReplicaHealth.UNRECOVERABLE) > 0;
    files.updateListings(hasUnavailableTiles);
    rounds.keySet().removeIf(blobId -> findUnavailableTile(blobId).isEmpty());
    if (!hasUnavailableTiles) {
      return;
    }
    for (Node node : updateNodes()) {
      files.getBlobIds(node).stream()
          .filter(blobId -> isDue(blobId, VERIFICATION_INTERVAL_MILLIS))
          .forEach(queuedIds::add);
    }
    startRounds();
  }

  /** Tells a reader where the damaged files of the tile are, and gives its salvage priority. */
  void describeDamage(TileLocation.Builder location) {
    long blobId = location.getBlobId();
    TileRecord tile = findUnavailableTile(blobId).orElse(null);
    if (tile == null) {
      return;
    }
    updateNodes();
    boolean isDue = isDue(blobId, READ_VERIFICATION_INTERVAL_MILLIS);
    if (isDue) {
      queuedIds.addFirst(blobId);
    }
    Round round = rounds.get(blobId);
    List<Node> holders = round == null ? List.of() : round.getLiveHolders();
    if (round != null && (!holders.isEmpty() || round.hasFullTarget)) {
      location
          .setLostBytes(round.lostBytes)
          .setIsLossConfirmed(!isDue && !round.isInconclusive && !mayNodeReturn());
    }
    (holders.isEmpty() ? files.getReadableHolders(tile) : holders)
        .forEach(node -> location.addDamagedNodeNumbers(node.getNumber()));
  }

  /** Returns whether a draining node has yet to list its damaged files, or has a needed one. */
  boolean holdsBlocks(Node node) {
    return (node.isStorage()
            && node.getState() != Node.State.DEAD
            && !files.hasCurrentListing(node))
        || streamNeededTiles(node).findAny().isPresent();
  }

  /** Returns why damaged files cannot leave a draining node unless something changes. */
  Optional<String> findDrainObstacle(Node node) {
    long count =
        streamNeededTiles(node)
            .map(tile -> rounds.get(tile.getBlobId()))
            .filter(round -> !node.isLive() || (round != null && round.failureCount > 1))
            .count();
    return count == 0
        ? Optional.empty()
        : Optional.of(
            ("%d of its damaged files can have the last copy of a block, and cannot be copied;"
                    + " add a node or disk space, ingest their tiles again, or remove it by force")
                .formatted(count));
  }

  /** Throws CONFLICT if a dead node can have a damaged file of a tile that has no live replica. */
  void checkRemovable(Node node) {
    long count =
        streamNeededTiles(node)
            .filter(tile -> findUnavailableTile(tile.getBlobId()).isPresent())
            .count();
    if (count > 0) {
      throw new KelvinException(
          ErrorCode.CONFLICT,
          "%d damaged files of node %s can have the last copy of a block; start it, or pass force=true"
              .formatted(count, node.getId()));
    }
    // A node that died in an earlier term, or just after a loss, has files that are unknown here.
    if (node.isStorage()
        && !files.hasCurrentListing(node)
        && replicaSets.takeCensus().getUnavailableCount() > 0) {
      throw new KelvinException(
          ErrorCode.CONFLICT,
          ("some tiles have no live replica, and a damaged file of node %s can have the last copy"
                  + " of a block; start it, ingest those tiles again, or pass force=true")
              .formatted(node.getId()));
    }
  }

  /** Returns the tiles of the node's damaged files that lack the full count of copies elsewhere. */
  private Stream<TileRecord> streamNeededTiles(Node node) {
    return files
        .streamAllBlobIds(node)
        .flatMap(blobId -> term.getCatalog().findTile(blobId).stream())
        .filter(
            tile ->
                getCopyHolders(tile).stream()
                        .filter(other -> other.permits(Permission.SCHEDULE) && !other.equals(node))
                        .count()
                    < term.getOptions().replicaCount());
  }

  /** Returns the nodes with a replica or, if none is live, with every remaining block. */
  private List<Node> getCopyHolders(TileRecord tile) {
    List<Node> replicas = replicaSets.getReplicas(tile, Node::isLive);
    Round round = rounds.get(tile.getBlobId());
    return replicas.isEmpty() && round != null && !round.isInconclusive && round.isCurrent()
        ? round.getLiveHolders()
        : replicas;
  }

  /** Returns the live storage nodes. */
  private List<Node> updateNodes() {
    List<Node> nodes = membership.getNodes(node -> node.isStorage() && node.isLive());
    List<BlobCopy> copies = nodes.stream().map(Node::toCopy).toList();
    List<Node> schedulable = nodes.stream().filter(Permission.SCHEDULE).toList();
    // Unchanged lists keep their identity, which makes the comparison of inputs cheap.
    liveNodes = copies.equals(liveNodes) ? liveNodes : copies;
    schedulableNodes = schedulable.equals(schedulableNodes) ? schedulableNodes : schedulable;
    return nodes;
  }

  private boolean mayNodeReturn() {
    return membership.getNodes(node -> node.isStorage() && !node.isLive()).stream()
        .anyMatch(node -> !membership.isLastinglyDead(node));
  }

  private Optional<TileRecord> findUnavailableTile(long blobId) {
    return term.getCatalog()
        .findTile(blobId)
        .filter(tile -> replicaSets.getReplicas(tile, Node::isLive).isEmpty());
  }

  private boolean isDue(long blobId, long verificationIntervalMillis) {
    Round round = rounds.get(blobId);
    if (round == null || !round.isCurrent()) {
      return true;
    }
    long intervalMillis = round.hasReadError ? BACKOFF.maxMillis() : verificationIntervalMillis;
    if (round.failureCount > 0) {
      intervalMillis = BACKOFF.getDelayMillis(round.failureCount);
    }
    return term.getMillis() - round.endMillis >= intervalMillis;
  }

  private Inputs getInputs(long blobId) {
    return new Inputs(liveNodes, schedulableNodes, new HashSet<>(files.getHolders(blobId)));
  }

  private void startRounds() {
    while (runningCount < MAX_RUNNING_COUNT && !queuedIds.isEmpty()) {
      findUnavailableTile(queuedIds.removeFirst())
          .filter(tile -> !copier.isLocked(tile.getBlobId()))
          .filter(tile -> isDue(tile.getBlobId(), READ_VERIFICATION_INTERVAL_MILLIS))
          .filter(tile -> !files.getHolders(tile.getBlobId()).isEmpty())
          .filter(tile -> replicaSets.getReplicas(tile, membership::isBrieflyUnavailable).isEmpty())
          .ifPresent(tile -> new Round(tile).start());
    }
  }

  /** Salvages one tile on one node after another, until it is whole or has its partial files. */
  private final class Round {
    private final TileRecord tile;
    private final Inputs inputs;
    private final List<Node> partialHolders = new ArrayList<>();
    private final List<Node> failedTargets = new ArrayList<>();
    private long lostBytes;

    /** Whether a source was unreachable or absent, or the targets recovered different blocks. */
    private boolean isInconclusive;

    /** Whether a target has counted the lost bytes, and had no space for a partial file. */
    private boolean hasFullTarget;

    private boolean hasReadError;
    private long endMillis;

    /** The number of consecutive rounds, up to this one, that have not done all their work. */
    private int failureCount;

    Round(TileRecord tile) {
      this.tile = tile;
      inputs = getInputs(tile.getBlobId());
      Round previous = rounds.get(tile.getBlobId());
      lostBytes = previous == null ? 0 : previous.lostBytes;
    }

    void start() {
      runningCount++;
      copier.lockTile(tile.getBlobId());
      salvageOnNextTarget().whenCompleteAsync((_, failure) -> end(failure), term.getLoop());
    }

    boolean isCurrent() {
      return inputs.equals(getInputs(tile.getBlobId()));
    }

    List<Node> getLiveHolders() {
      return partialHolders.stream().filter(Node::isLive).toList();
    }

    private CompletableFuture<?> salvageOnNextTarget() {
      Node target = chooseTarget();
      if (target == null) {
        return CompletableFuture.completedFuture(null);
      }
      // A node that is absent now can be back, with the same inputs, when the round ends.
      updateNodes();
      isInconclusive |= !inputs.liveNodes().equals(liveNodes);
      return blobs
          .salvageTile(tile, listSources(target), target)
          .handle(
              (response, failure) ->
                  failure == null
                      ? recordSalvage(target, response)
                      : recordFailure(target, failure))
          .thenCompose(next -> next);
    }

    /** Prefers a node with a damaged file, which a replica replaces without needing more space. */
    private @Nullable Node chooseTarget() {
      if (partialHolders.size() >= term.getOptions().replicaCount()
          || failedTargets.size() >= MAX_FAILED_TARGET_COUNT) {
        return null;
      }
      Round previous = rounds.get(tile.getBlobId());
      for (List<Node> nodes :
          List.of(
              previous == null ? List.<Node>of() : previous.partialHolders,
              files.getHolders(tile.getBlobId()),
              placement.getCandidates(tile.getLength()))) {
        List<Node> candidates =
            nodes.stream()
                .filter(node -> node.permits(Permission.SCHEDULE) && !failedTargets.contains(node))
                .toList();
        Node target = placement.getPolicy().chooseTarget(candidates, partialHolders, _ -> true);
        if (target != null) {
          return target;
        }
      }
      return null;
    }

    /**
     * Lists every live storage node, because one can have a file that is unknown here, such as the
     * unrecorded result of a salvage. A new file takes its lost blocks from a draining node.
     */
    private List<Node> listSources(Node target) {
      return Stream.concat(
              Stream.of(target),
              membership.getNodes(node -> node.isStorage() && node.isLive()).stream()
                  .sorted(Comparator.comparing(node -> !node.isDraining())))
          .distinct()
          .toList();
    }

    private CompletableFuture<?> recordSalvage(Node target, SalvageBlobResponse response) {
      isInconclusive |= !partialHolders.isEmpty() && lostBytes != response.getLostBytes();
      lostBytes = response.getLostBytes();
      if (lostBytes == 0) {
        partialHolders.clear();
        return replicaSets.addReplicas(response.getCopy(), List.of(tile.getBlobId()));
      }
      isInconclusive |= response.getHasUnreachableSource();
      hasReadError |= response.getHasReadError();
      if (response.getIsUnwritten()) {
        hasFullTarget = true;
        failedTargets.add(target);
        return salvageOnNextTarget();
      }
      partialHolders.add(target);
      files.addFile(target, tile.getBlobId(), tile.getLength());
      inputs.holders().add(target);
      return salvageOnNextTarget();
    }

    private CompletableFuture<?> recordFailure(Node target, Throwable failure) {
      term.checkNotEnded();
      if (!rounds.containsKey(tile.getBlobId())) {
        LOG.warn(
            "salvaging tile blob {} on {} failed: {}",
            Long.toHexString(tile.getBlobId()),
            target.getId(),
            KelvinException.from(failure).getMessage());
      }
      failedTargets.add(target);
      return salvageOnNextTarget();
    }

    private void end(@Nullable Throwable failure) {
      runningCount--;
      copier.unlockTile(tile.getBlobId());
      if (term.hasEnded()) {
        return;
      }
      endMillis = term.getMillis();
      Round previous = rounds.put(tile.getBlobId(), this);
      if (failure != null
          || isInconclusive
          || partialHolders.size() < term.getOptions().replicaCount()) {
        failureCount = 1 + (previous == null ? 0 : previous.failureCount);
      }
      if (lostBytes > 0 && (previous == null || previous.lostBytes != lostBytes)) {
        LOG.error(
            "{} bytes of tile {} of dataset {} are damaged in every file; ingest its file again",
            lostBytes,
            tile.getTileId(),
            tile.getDataset());
      }
      startRounds();
    }
  }
}

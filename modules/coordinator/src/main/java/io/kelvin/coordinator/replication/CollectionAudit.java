package io.kelvin.coordinator.replication;

import io.kelvin.catalog.Catalog;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.membership.Permission;
import io.kelvin.coordinator.replication.SegmentReader.FoundSegment;
import io.kelvin.coordinator.replication.UnknownFiles.Identity;
import io.kelvin.coordinator.replication.UnknownFiles.SegmentFile;
import io.kelvin.coordinator.replication.UnknownFiles.StoredFile;
import io.kelvin.coordinator.replication.UnknownFiles.TileFile;
import io.kelvin.coordinator.replication.UnknownFiles.UnreadableFile;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.format.SegmentDescription;
import io.kelvin.protocol.proto.SegmentRecord;
import io.kelvin.protocol.proto.TileRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Finds the tiles in the files that a confirmation would give up: those that the catalog lacks, and
 * the members that do not count in the segments that it has.
 */
final class CollectionAudit {
  /** Distinct tiles: their number in each dataset, and the first one. */
  static final class TileCounts {
    private final VersionSet versions = new VersionSet();
    private final SortedMap<String, Long> countsByDataset = new TreeMap<>();
    private TileRecord firstTile = TileRecord.getDefaultInstance();

    private void addTile(String dataset, long version) {
      if (versions.addVersion(version)) {
        countsByDataset.merge(dataset, 1L, Long::sum);
      }
    }

    private void addTile(TileRecord tile) {
      firstTile = versions.isEmpty() ? tile : firstTile;
      addTile(tile.getDataset(), tile.getVersion());
    }

    long getTileCount() {
      return countsByDataset.values().stream().mapToLong(Long::longValue).sum();
    }

    SortedMap<String, Long> getCountsByDataset() {
      return countsByDataset;
    }

    TileRecord getFirstTile() {
      return firstTile;
    }
  }

  /** Live tiles without a live replica. */
  final TileCounts lostTiles = new TileCounts();

  /** Deleted or replaced tiles without a live replica. Ingest cannot restore them. */
  final TileCounts lostEndedTiles = new TileCounts();

  /** Retained tiles with a live replica, but fewer than replica_count. */
  final TileCounts underReplicatedTiles = new TileCounts();

  /** The members of segments that are later than the backup. */
  final TileCounts unknownMembers = new TileCounts();

  /** The files that may be deleted only after a confirmation. */
  final NavigableSet<Long> unconfirmedIds = new TreeSet<>();

  /** The adopted segments whose unknown members have been counted. */
  final Set<Long> unconfirmedSegmentIds = new TreeSet<>();

  private final LeaderTerm term;
  private final Catalog catalog;
  private final ReplicaSets replicaSets;
  private final UnknownFiles files;
  private final Deque<StoredFile> unreadFiles = new ArrayDeque<>();
  private final VersionSet checkedVersions = new VersionSet();

  /** The unconfirmed files that are one tile each. */
  private final Set<Long> tileFileIds = new HashSet<>();

  /** For an unconfirmed file, the latest compaction that names it as an input. */
  private final Map<Long, Long> compactionIdsByInput = new HashMap<>();

  private final Map<Long, TileCounts> unknownMembersByCompaction = new HashMap<>();
  private long unreadableFileCount;
  private boolean hasUnreadableFile;

  CollectionAudit(LeaderTerm term, ReplicaSets replicaSets, UnknownFiles files) {
    this.term = term;
    catalog = term.getCatalog();
    this.replicaSets = replicaSets;
    this.files = files;
  }

  /** Fails unless every one of {@code nodes} answers. */
  CompletableFuture<CollectionAudit> auditNodes(List<Node> nodes) {
    return CompletableFuture.allOf(
            nodes.stream().map(files::listNode).toArray(CompletableFuture<?>[]::new))
        .thenRun(() -> files.getFiles().forEach(this::queueFile))
        .thenCompose(
            _ -> StaleSegments.visitSegments(term, catalog.getDatasetNames(), this::addSegment))
        .thenRun(this::addRetiredSegments)
        .thenCompose(
            _ ->
                new QueueWorker<>(term, unreadFiles::poll, this::readFile)
                    .drainQueue(UnknownFiles.READER_COUNT))
        .thenCompose(
            _ -> hasUnreadableFile ? checkAllTiles() : CompletableFuture.completedFuture(null))
        .thenApply(_ -> this);
  }

  /** Leaves out the inputs of compactions whose tiles are in {@link #unknownMembers}. */
  long countTileFiles() {
    Map<Long, Long> countsByCompaction = new HashMap<>();
    tileFileIds.forEach(
        blobId ->
            countsByCompaction.merge(compactionIdsByInput.getOrDefault(blobId, 0L), 1L, Long::sum));
    unknownMembersByCompaction.forEach(
        (compactionId, members) ->
            countsByCompaction.computeIfPresent(
                compactionId, (_, count) -> Math.max(0, count - members.getTileCount())));
    return countsByCompaction.values().stream().mapToLong(Long::longValue).sum();
  }

  long getUnreadableFileCount() {
    return unreadableFileCount;
  }

  private void queueFile(StoredFile file) {
    if (file.streamNodes()
        .anyMatch(node -> catalog.needsConfirmation(file.blobId(), node.getNumber()))) {
      unconfirmedIds.add(file.blobId());
      if (catalog.hasUnconfirmedTiles(file.blobId())) {
        unconfirmedSegmentIds.add(file.blobId());
      }
      unreadFiles.add(file);
    } else if (!catalog.isCollectionEnabled()) {
      unreadFiles.add(file);
    }
  }

  private void addRetiredSegments() {
    catalog.findDatasetsWithRetiredFiles().stream()
        .flatMap(dataset -> catalog.listUnreleasedSwaps(dataset).stream())
        .flatMap(swap -> swap.inputBlobIds().stream())
        .filter(catalog::hasUnconfirmedTiles)
        .flatMap(blobId -> catalog.findSegment(blobId).stream())
        .forEach(this::addSegment);
  }

  /** A rewrite of the segment drops the members that do not count in it. */
  private void addSegment(SegmentRecord segment) {
    long blobId = segment.getContent().getBlobId();
    boolean isUnconfirmed = catalog.hasUnconfirmedTiles(blobId);
    if (!isUnconfirmed && catalog.isCollectionEnabled()) {
      return;
    }
    if (isUnconfirmed) {
      unconfirmedSegmentIds.add(blobId);
    }
    IntStream.range(0, segment.getMemberEndVersionsCount())
        .filter(index -> segment.getMemberEndVersions(index) == 0)
        .mapToLong(segment.getContent()::getMemberVersions)
        .forEach(
            version -> {
              catalog.findTileByVersion(segment.getDataset(), version).ifPresent(this::checkTile);
              if (isUnconfirmed && catalog.isLostInRestore(version)) {
                addUnknownMember(segment.getDataset(), segment.getCompactionId(), version);
              }
            });
    // Its description names the unknown files that are its inputs.
    List<Node> nodes =
        replicaSets.getReplicas(catalog.findTile(blobId).orElseThrow(), Node::isLive);
    if (isUnconfirmed && !unconfirmedIds.isEmpty() && !nodes.isEmpty()) {
      unreadFiles.add(new StoredFile(blobId, nodes, new ArrayList<>()));
    }
  }

  private CompletableFuture<?> readFile(StoredFile file) {
    TileRecord tile = catalog.findTileByBlobId(file.blobId()).orElse(null);
    if (tile != null) {
      checkTile(tile);
      return CompletableFuture.completedFuture(null);
    }
    return files.identifyFile(file).thenAccept(identity -> addFile(file.blobId(), identity));
  }

  private void addFile(long blobId, Identity identity) {
    boolean isUnconfirmed = unconfirmedIds.contains(blobId);
    switch (identity) {
      case SegmentFile(FoundSegment segment) -> addMembers(blobId, segment.description());
      case TileFile _ -> {
        if (isUnconfirmed) {
          tileFileIds.add(blobId);
        }
      }
      case UnreadableFile _ -> {
        hasUnreadableFile = true;
        unreadableFileCount += isUnconfirmed ? 1 : 0;
      }
    }
  }

  private void addMembers(long blobId, SegmentDescription segment) {
    SegmentDescription.Origin origin = segment.origin();
    origin.inputBlobIds().stream()
        .filter(unconfirmedIds::contains)
        .forEach(inputId -> compactionIdsByInput.merge(inputId, origin.compactionId(), Math::max));
    if (catalog.findTile(blobId).isPresent()) {
      return;
    }
    for (SegmentDescription.Member member : segment.members()) {
      TileRecord tile = SegmentReader.findMember(catalog, origin.dataset(), member).orElse(null);
      if (tile != null) {
        checkTile(tile);
      } else if (unconfirmedIds.contains(blobId) && !isPurged(origin.dataset(), member.version())) {
        addUnknownMember(origin.dataset(), origin.compactionId(), member.version());
      }
    }
  }

  /** Returns whether this catalog has assigned {@code version}, to a tile that it has purged. */
  private boolean isPurged(String dataset, long version) {
    return version <= catalog.getVersion()
        && !catalog.isLostInRestore(version)
        && catalog.findTileByVersion(dataset, version).isEmpty();
  }

  private void addUnknownMember(String dataset, long compactionId, long version) {
    unknownMembers.addTile(dataset, version);
    unknownMembersByCompaction
        .computeIfAbsent(compactionId, _ -> new TileCounts())
        .addTile(dataset, version);
  }

  /** A file that cannot be identified can have any tile. */
  private CompletableFuture<Void> checkAllTiles() {
    return new UnderReplicatedTiles(term, replicaSets, term.getOptions().replicaCount())
        .visitTiles(
            (file, version) ->
                catalog.findTileByVersion(file.getDataset(), version).ifPresent(this::checkTile));
  }

  private void checkTile(TileRecord tile) {
    if (!checkedVersions.addVersion(tile.getVersion())) {
      return;
    }
    int replicaCount =
        replicaSets.getReplicas(replicaSets.findLeastReplicatedFile(tile), Permission.READ).size();
    if (replicaCount == 0) {
      (isLive(tile) ? lostTiles : lostEndedTiles).addTile(tile);
    } else if (replicaCount < term.getOptions().replicaCount()) {
      underReplicatedTiles.addTile(tile);
    }
  }

  private boolean isLive(TileRecord tile) {
    return tile.getEndVersion() == 0
        && catalog.findDataset(tile.getDataset()).orElseThrow().getDeletedVersion() == 0;
  }
}

package io.kelvin.coordinator.replication;

import io.kelvin.catalog.Catalog;
import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.membership.Permission;
import io.kelvin.coordinator.replication.SegmentReader.FoundSegment;
import io.kelvin.coordinator.replication.UnknownFiles.SegmentFile;
import io.kelvin.coordinator.replication.UnknownFiles.StoredFile;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.format.SegmentDescription;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.AdoptSegments;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.SegmentRecord;
import io.kelvin.protocol.proto.SwapFiles;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.transport.Failures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves each tile that lacks replicas to other files that have all its chunks and more replicas:
 * segments that the catalog lacks, the inputs of a compaction, or segments that it has left. It
 * decides by chunks, since compactions can have been abandoned, or rewritten without a trace. A
 * move deletes nothing. See journal/tile-moves.md.
 */
final class AdoptionPass {
  private static final Logger LOG = LoggerFactory.getLogger(AdoptionPass.class);
  private static final int MAX_MOVE_COUNT = 1_024;
  private static final int TARGET_COMMAND_BYTES = 1 << 20;

  /** The copy count of a segment to which no tile can move. */
  private static final int UNUSABLE = -1;

  /** The segments that have chunks of a tile, and which. */
  private static final class Candidates {
    final String dataset;
    final Map<Long, BitSet> chunksBySegment = new TreeMap<>();
    int chunkCount;

    Candidates(String dataset) {
      this.dataset = dataset;
    }
  }

  private final LeaderTerm term;
  private final Catalog catalog;
  private final Membership membership;
  private final ReplicaSets replicaSets;
  private final UnknownFiles unknownFiles;
  private final TileCopier copier;
  private final boolean usesMoveCommand;

  /** Can be every tile of the catalog, if the storage nodes have not started. */
  private final VersionSet versions = new VersionSet();

  private final Set<String> datasets = new TreeSet<>();

  /** Of the tiles that have another file, by version, which is unique over all datasets. */
  private final NavigableMap<Long, Candidates> candidatesByVersion = new TreeMap<>();

  private final Deque<StoredFile> unreadFiles = new ArrayDeque<>();
  private final Set<Long> queuedSegmentIds = new HashSet<>();
  private final Map<Long, AdoptSegments.Segment> newSegments = new HashMap<>();

  /** The released files of retained tiles that a node still has. */
  private final Deque<StoredFile> releasedFiles = new ArrayDeque<>();

  /** By dataset, the latest swap whose tiles have returned to its inputs. */
  private final Map<String, Long> undoneVersionsByDataset = new TreeMap<>();

  private boolean hasCompactedTile;
  private boolean hasMovedTiles;
  private @Nullable Throwable firstFailure;

  AdoptionPass(
      LeaderTerm term,
      Membership membership,
      ReplicaSets replicaSets,
      UnknownFiles unknownFiles,
      TileCopier copier) {
    this.term = term;
    catalog = term.getCatalog();
    this.membership = membership;
    this.replicaSets = replicaSets;
    this.unknownFiles = unknownFiles;
    this.copier = copier;
    usesMoveCommand = catalog.getFeatureLevel() >= FeatureLevels.TILE_MOVES;
  }

  /** Goes on after a node or a command has failed, and fails with that error at its end. */
  CompletableFuture<Void> moveTiles(UnderReplicatedTiles tiles) {
    return tiles
        .visitTiles(
            (file, version) -> {
              versions.addVersion(version);
              datasets.add(file.getDataset());
              hasCompactedTile |= file.getIsSegment();
            })
        .thenCompose(_ -> queueKnownFiles())
        .thenCompose(_ -> queueUnknownFiles())
        .thenCompose(_ -> readFiles())
        .thenRun(this::queuePresentSegments)
        .thenCompose(_ -> readFiles())
        .thenCompose(
            _ -> new QueueWorker<>(term, this::createNextCommand, this::submitMoves).drainQueue(1))
        .thenCompose(
            _ -> new QueueWorker<>(term, releasedFiles::poll, this::restoreFile).drainQueue(1))
        .thenCompose(
            _ ->
                firstFailure == null
                    ? CompletableFuture.completedFuture(null)
                    : CompletableFuture.failedFuture(firstFailure));
  }

  boolean hasMovedTiles() {
    return hasMovedTiles;
  }

  Map<String, Long> getUndoneVersionsByDataset() {
    return undoneVersionsByDataset;
  }

  private CompletableFuture<?> deferFailure(CompletableFuture<?> step) {
    return step.handle(
        (_, failure) -> firstFailure = firstFailure == null ? failure : firstFailure);
  }

  /** Finds the retired files, and the segments with chunks that count elsewhere. */
  private CompletableFuture<Void> queueKnownFiles() {
    for (String dataset : usesMoveCommand ? datasets : Set.<String>of()) {
      catalog.listUnreleasedSwaps(dataset).stream()
          .flatMap(swap -> swap.inputBlobIds().stream())
          .flatMap(blobId -> catalog.findTile(blobId).stream())
          .forEach(this::addRetiredFile);
    }
    return StaleSegments.visitSegments(term, datasets, this::queueSegment);
  }

  private void addRetiredFile(TileRecord file) {
    if (file.getIsSegment()) {
      catalog.findSegment(file.getBlobId()).ifPresent(this::queueSegment);
    } else if (versions.containsVersion(file.getVersion())) {
      getCandidates(file);
    }
  }

  private Candidates getCandidates(TileRecord tile) {
    return candidatesByVersion.computeIfAbsent(
        tile.getVersion(), _ -> new Candidates(tile.getDataset()));
  }

  private void queueSegment(SegmentRecord segment) {
    if (segment.getContent().getMemberVersionsList().stream().anyMatch(versions::containsVersion)) {
      catalog.findTile(segment.getContent().getBlobId()).ifPresent(this::queueSegmentFile);
    }
  }

  private void queueSegmentFile(TileRecord file) {
    List<Node> nodes = replicaSets.getReplicas(file, Permission.READ);
    if (!nodes.isEmpty() && queuedSegmentIds.add(file.getBlobId())) {
      unreadFiles.add(new StoredFile(file.getBlobId(), nodes, new ArrayList<>()));
    }
  }

  private CompletableFuture<Void> queueUnknownFiles() {
    boolean wasRestored =
        !catalog.isCollectionEnabled() || catalog.getLineage().getEarlierGenerationIdsCount() > 0;
    if (versions.isEmpty() || !(wasRestored || hasCompactedTile)) {
      return CompletableFuture.completedFuture(null);
    }
    return CompletableFuture.allOf(
            membership.getNodes(node -> node.isStorage() && node.isLive()).stream()
                .map(node -> deferFailure(unknownFiles.listNode(node)))
                .toArray(CompletableFuture<?>[]::new))
        .thenRun(
            () ->
                unknownFiles
                    .getFiles()
                    .forEach(
                        file ->
                            (catalog.findTileByBlobId(file.blobId()).isPresent()
                                    ? releasedFiles
                                    : unreadFiles)
                                .add(file)));
  }

  /** A tile can keep some of its segments. */
  private void queuePresentSegments() {
    candidatesByVersion.forEach(
        (version, candidates) ->
            catalog.findTileByVersion(candidates.dataset, version).stream()
                .filter(tile -> tile.getIsCompacted() && !candidates.chunksBySegment.isEmpty())
                .flatMap(tile -> catalog.listFilesOf(tile).stream())
                .forEach(this::queueSegmentFile));
  }

  private CompletableFuture<Void> readFiles() {
    return new QueueWorker<>(term, unreadFiles::poll, this::readFile)
        .drainQueue(UnknownFiles.READER_COUNT);
  }

  private CompletableFuture<?> readFile(StoredFile file) {
    return deferFailure(
        unknownFiles
            .identifyFile(file)
            .thenAccept(
                identity -> {
                  if (identity instanceof SegmentFile(FoundSegment segment)) {
                    addSegment(segment, file);
                  }
                }));
  }

  private void addSegment(FoundSegment segment, StoredFile file) {
    SegmentDescription.Origin origin = segment.description().origin();
    for (SegmentDescription.Member member : segment.description().members()) {
      TileRecord tile =
          versions.containsVersion(member.version())
              ? SegmentReader.findMember(catalog, origin.dataset(), member).orElse(null)
              : null;
      if (tile == null) {
        continue;
      }
      Candidates candidates = getCandidates(tile);
      candidates.chunkCount = member.chunkCount();
      candidates.chunksBySegment.put(
          file.blobId(), segment.chunksByMember().getOrDefault(member.version(), new BitSet()));
      if (!queuedSegmentIds.contains(file.blobId())) {
        newSegments.computeIfAbsent(
            file.blobId(),
            _ ->
                AdoptSegments.Segment.newBuilder()
                    .setFile(
                        SwapFiles.Output.newBuilder()
                            .setContent(segment.content())
                            .addAllCopies(unknownFiles.getCopies(file)))
                    .setCompactionId(origin.compactionId())
                    .build());
      }
    }
  }

  /** Returns null once every tile has been considered. */
  private @Nullable AdoptSegments createNextCommand() {
    if (candidatesByVersion.isEmpty()) {
      return null;
    }
    String dataset = candidatesByVersion.firstEntry().getValue().dataset;
    AdoptSegments.Builder command = AdoptSegments.newBuilder().setDataset(dataset);
    Set<Long> usedIds = new HashSet<>();
    int byteCount = 0;
    for (int count = 0; count < MAX_MOVE_COUNT && byteCount < TARGET_COMMAND_BYTES; count++) {
      Map.Entry<Long, Candidates> next = candidatesByVersion.firstEntry();
      if (next == null || !next.getValue().dataset.equals(dataset)) {
        break;
      }
      long version = next.getKey();
      Candidates candidates = Objects.requireNonNull(candidatesByVersion.remove(version));
      List<Long> segmentIds =
          catalog
              .findTileByVersion(dataset, version)
              .flatMap(tile -> chooseFiles(tile, candidates, usedIds))
              .orElse(null);
      if (segmentIds == null) {
        continue;
      }
      command.addMovesBuilder().setMemberVersion(version).addAllSegmentBlobIds(segmentIds);
      for (long blobId : segmentIds) {
        byteCount += Long.BYTES;
        if (usedIds.add(blobId) && catalog.findTile(blobId).isEmpty()) {
          AdoptSegments.Segment segment = Objects.requireNonNull(newSegments.get(blobId));
          command.addNewSegments(segment);
          byteCount += segment.getSerializedSize();
        }
      }
    }
    return command.build();
  }

  /**
   * Returns the segments whose least count of copies is highest, or none for the tile's own file.
   * Returns nothing unless that count exceeds the one of the tile's present files.
   */
  private Optional<List<Long>> chooseFiles(
      TileRecord tile, Candidates candidates, Set<Long> usedIds) {
    int presentCount =
        catalog.listFilesOf(tile).stream().mapToInt(this::countPresentCopies).min().orElse(0);
    for (int count = term.getOptions().replicaCount(); count > presentCount; count--) {
      if (usesMoveCommand && count > 0 && tile.getIsCompacted() && countReplicas(tile) >= count) {
        return Optional.of(List.of());
      }
      Optional<List<Long>> segmentIds = findSegments(candidates, count, usedIds);
      if (segmentIds.isPresent()) {
        return segmentIds;
      }
    }
    return Optional.empty();
  }

  /** A file of which nothing is left ranks below a segment of which every copy is damaged. */
  private int countPresentCopies(TileRecord file) {
    return file.getReplicaNodeNumbersCount() == 0 && !unknownFiles.hasDamagedFile(file.getBlobId())
        ? UNUSABLE
        : countReplicas(file);
  }

  private int countReplicas(TileRecord file) {
    return replicaSets.getReplicas(file, Permission.READ).size();
  }

  private int countCopies(long segmentId) {
    AdoptSegments.Segment added = newSegments.get(segmentId);
    if (added != null && added.getFile().getCopiesCount() == 0) {
      return usesMoveCommand ? 0 : UNUSABLE;
    }
    int count =
        catalog
            .findTile(segmentId)
            .map(this::countReplicas)
            .orElseGet(() -> added == null ? 0 : added.getFile().getCopiesCount());
    return count == 0 ? UNUSABLE : count;
  }

  /** Prefers the segments that other tiles use, so that few are needed, and then the latest. */
  private Optional<List<Long>> findSegments(
      Candidates candidates, int minCopyCount, Set<Long> usedIds) {
    SequencedMap<Long, BitSet> chunksBySegment = new LinkedHashMap<>();
    candidates.chunksBySegment.entrySet().stream()
        .filter(entry -> countCopies(entry.getKey()) >= minCopyCount)
        .sorted(
            Comparator.comparing(
                    (Map.Entry<Long, BitSet> entry) ->
                        usedIds.contains(entry.getKey())
                            || catalog.findTile(entry.getKey()).isPresent())
                .thenComparing(Map.Entry::getKey)
                .reversed())
        .forEach(entry -> chunksBySegment.put(entry.getKey(), entry.getValue()));
    return chunksBySegment.isEmpty()
        ? Optional.empty()
        : ChunkCover.findFiles(candidates.chunkCount, chunksBySegment);
  }

  private CompletableFuture<?> submitMoves(AdoptSegments moves) {
    if (moves.getMovesCount() == 0) {
      return CompletableFuture.completedFuture(null);
    }
    recordUndoneSwaps(moves);
    Command.Builder command = Command.newBuilder();
    return deferFailure(
        term.submit(usesMoveCommand ? command.setMoveTiles(moves) : command.setAdoptSegments(moves))
            .thenRun(() -> recordMoves(moves.getDataset(), moves.getMovesCount())));
  }

  private void recordUndoneSwaps(AdoptSegments moves) {
    Set<Long> targetIds = new HashSet<>();
    for (AdoptSegments.Move move : moves.getMovesList()) {
      targetIds.addAll(move.getSegmentBlobIdsList());
      catalog
          .findTileByVersion(moves.getDataset(), move.getMemberVersion())
          .filter(_ -> move.getSegmentBlobIdsCount() == 0)
          .ifPresent(tile -> targetIds.add(tile.getBlobId()));
    }
    if (catalog.isCollectionEnabled()) {
      catalog.listUnreleasedSwaps(moves.getDataset()).stream()
          .filter(swap -> swap.inputBlobIds().stream().anyMatch(targetIds::contains))
          .forEach(
              swap -> undoneVersionsByDataset.merge(moves.getDataset(), swap.version(), Math::max));
    }
  }

  private CompletableFuture<?> restoreFile(StoredFile file) {
    TileRecord tile = catalog.findTileByBlobId(file.blobId()).orElse(null);
    if (!usesMoveCommand
        || tile == null
        || !tile.getIsCompacted()
        || file.intactNodes().isEmpty()
        || !versions.containsVersion(tile.getVersion())
        || countReplicas(replicaSets.findLeastReplicatedFile(tile)) > 0) {
      return CompletableFuture.completedFuture(null);
    }
    return deferFailure(
        Failures.capture(() -> copier.recordUploadedCopies(tile, file.intactNodes()))
            .thenRun(() -> recordMoves(tile.getDataset(), 1)));
  }

  private void recordMoves(String dataset, int tileCount) {
    hasMovedTiles = true;
    LOG.info("found {} tiles of dataset {} in other files with more replicas", tileCount, dataset);
  }
}

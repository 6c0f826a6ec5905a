package io.kelvin.coordinator.replication;

import io.kelvin.catalog.Catalog;
import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.placement.NodeSet;
import io.kelvin.coordinator.replication.SegmentReader.FoundSegment;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.format.SegmentDescription;
import io.kelvin.protocol.proto.AdoptSegments;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.SegmentRecord;
import io.kelvin.protocol.proto.SwapFiles;
import io.kelvin.protocol.proto.TileRecord;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * After a restore, finds the tiles whose files have no live replica in the segments that later
 * compactions wrote. It decides for each tile by its chunks, since the compactions in between can
 * have been abandoned, or rewritten without a trace. See journal/segment-catalog.md.
 */
final class SegmentAdoption {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentAdoption.class);
  private static final long CHECK_INTERVAL_MILLIS = 1_000;
  private static final int MAX_MOVE_COUNT = 1_024;
  private static final int TARGET_COMMAND_BYTES = 1 << 20;

  /** The segments that have chunks of a tile, and which. */
  private static final class LostTile {
    final String dataset;
    final Map<Long, BitSet> chunksBySegment = new TreeMap<>();
    int chunkCount;

    LostTile(String dataset) {
      this.dataset = dataset;
    }
  }

  private final LeaderTerm term;
  private final Membership membership;
  private final ReplicaSets replicaSets;
  private final BlobClient blobs;
  private CompletableFuture<Void> pass = CompletableFuture.completedFuture(null);
  private long passMembersVersion;
  private long lostFileCount;

  SegmentAdoption(
      LeaderTerm term, Membership membership, ReplicaSets replicaSets, BlobClient blobs) {
    this.term = term;
    this.membership = membership;
    this.replicaSets = replicaSets;
    this.blobs = blobs;
    term.schedulePeriodic(CHECK_INTERVAL_MILLIS, this::checkNodes);
  }

  /** Completes once a pass has ended that began with the present nodes and lost files. */
  CompletableFuture<Void> adoptSegments() {
    if (term.getCatalog().isCollectionEnabled()) {
      return CompletableFuture.completedFuture(null);
    }
    if (!pass.isDone()) {
      return pass.thenCompose(_ -> adoptSegments());
    }
    long previousLostCount = lostFileCount;
    lostFileCount = term.getCatalog().countTiles(createLostFilter());
    if (pass.isCompletedExceptionally()
        || passMembersVersion != membership.getVersion()
        || lostFileCount > previousLostCount) {
      passMembersVersion = membership.getVersion();
      pass = lostFileCount == 0 ? CompletableFuture.completedFuture(null) : new Pass().run();
      term.logFailure(pass, "the search for segments that the restored catalog lacks");
    }
    return pass;
  }

  private Predicate<int[]> createLostFilter() {
    NodeSet liveNodes = replicaSets.selectNodes(Node::isLive);
    return replicas -> liveNodes.countReplicas(replicas) == 0;
  }

  /** The catalog has the replicas of its backup until a node's disk has been compared with it. */
  private void checkNodes() {
    if (pass.isDone()
        && !term.getCatalog().isCollectionEnabled()
        && membership.getNodes(Node::isStorage).stream()
            .allMatch(node -> node.isLive() || node.getState() == Node.State.DEAD)) {
      adoptSegments();
    }
  }

  /** Runs {@code step} until {@code isDone}, and lets other work run in between. */
  private CompletableFuture<Void> repeatStep(
      BooleanSupplier isDone, Supplier<CompletableFuture<?>> step) {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    runStep(isDone, step, completion);
    return completion;
  }

  private void runStep(
      BooleanSupplier isDone,
      Supplier<CompletableFuture<?>> step,
      CompletableFuture<Void> completion) {
    if (isDone.getAsBoolean()) {
      completion.complete(null);
      return;
    }
    term.yieldLoop()
        .thenCompose(_ -> step.get())
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                runStep(isDone, step, completion);
              } else {
                completion.completeExceptionally(failure);
              }
            });
  }

  private final class Pass {
    private final Catalog catalog = term.getCatalog();

    /** Can be every tile of the catalog, if the storage nodes have not started. */
    private final VersionSet lostVersions = new VersionSet();

    /** Those that a file has named, by version, which is unique over all datasets. */
    private final NavigableMap<Long, LostTile> lostTiles = new TreeMap<>();

    /**
     * The files that are yet to be read: the unknown ones, and the other segments of lost tiles.
     */
    private final NavigableMap<Long, List<BlobCopy>> copiesByFile = new TreeMap<>();

    private final Map<Long, AdoptSegments.Segment> foundSegments = new TreeMap<>();

    /**
     * Only an unknown file, or a segment with chunks that count elsewhere, can replace a lost one.
     */
    CompletableFuture<Void> run() {
      return listFiles(this::mayHaveUncountedChunks)
          .thenCompose(
              _ ->
                  copiesByFile.isEmpty()
                      ? CompletableFuture.completedFuture(null)
                      : scanLostFiles())
          .thenCompose(_ -> repeatStep(copiesByFile::isEmpty, this::readNextFile))
          .thenCompose(
              _ ->
                  lostTiles.isEmpty()
                      ? CompletableFuture.completedFuture(null)
                      : listFiles(this::hasOtherChunksOfLostTile))
          .thenCompose(_ -> repeatStep(copiesByFile::isEmpty, this::readNextFile))
          .thenCompose(_ -> repeatStep(lostTiles::isEmpty, this::submitNextMoves));
    }

    private CompletableFuture<Void> scanLostFiles() {
      return replicaSets.scanTiles(
          catalog.scanTiles(createLostFilter()),
          files -> {
            files.forEach(this::addLostFile);
            return CompletableFuture.completedFuture(null);
          });
    }

    private void addLostFile(TileRecord file) {
      SegmentRecord segment = catalog.findSegment(file.getBlobId()).orElse(null);
      if (segment == null) {
        if (!file.getIsCompacted()) {
          lostVersions.addVersion(file.getVersion());
        }
        return;
      }
      for (int index = 0; index < segment.getMemberEndVersionsCount(); index++) {
        if (segment.getRetiredVersion() == 0 && segment.getMemberEndVersions(index) != 0) {
          lostVersions.addVersion(segment.getContent().getMemberVersions(index));
        }
      }
    }

    private CompletableFuture<Void> listFiles(Predicate<Long> filter) {
      return CompletableFuture.allOf(
          membership.getNodes(node -> node.isStorage() && node.isLive()).stream()
              .map(node -> listNode(node, filter))
              .toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<Void> listNode(Node node, Predicate<Long> filter) {
      BlobCopy copy = node.toCopy();
      return blobs.listBlobs(
          node.getInfo(),
          BlobKind.BLOB_KIND_TILE,
          page -> {
            page.getIdsList().stream()
                .filter(filter)
                .forEach(
                    blobId ->
                        copiesByFile.computeIfAbsent(blobId, _ -> new ArrayList<>()).add(copy));
            return CompletableFuture.completedFuture(null);
          });
    }

    private boolean mayHaveUncountedChunks(long blobId) {
      return catalog
          .findSegment(blobId)
          .map(
              segment ->
                  segment.getRetiredVersion() == 0
                      && segment.getMemberEndVersionsList().contains(0L))
          .orElseGet(() -> catalog.findTileByBlobId(blobId).isEmpty());
    }

    private boolean hasOtherChunksOfLostTile(long blobId) {
      return !foundSegments.containsKey(blobId)
          && catalog
              .findSegment(blobId)
              .filter(
                  segment ->
                      segment.getRetiredVersion() == 0
                          && hasMember(segment, lostTiles::containsKey))
              .isPresent();
    }

    private static boolean hasMember(SegmentRecord segment, Predicate<Long> versionFilter) {
      return segment.getContent().getMemberVersionsList().stream().anyMatch(versionFilter);
    }

    private CompletableFuture<?> readNextFile() {
      Map.Entry<Long, List<BlobCopy>> file = copiesByFile.pollFirstEntry();
      if (lostVersions.isEmpty()
          || catalog
              .findSegment(file.getKey())
              .filter(known -> !hasMember(known, lostVersions::containsVersion))
              .isPresent()) {
        return CompletableFuture.completedFuture(null);
      }
      return new SegmentReader(term)
          .readSegment(file.getKey(), membership.findNodes(file.getValue()))
          .thenAccept(found -> found.ifPresent(segment -> addSegment(segment, file.getValue())));
    }

    private void addSegment(FoundSegment segment, List<BlobCopy> copies) {
      long blobId = segment.content().getBlobId();
      SegmentDescription.Origin origin = segment.description().origin();
      for (SegmentDescription.Member member : segment.description().members()) {
        TileRecord record =
            catalog.findTileByVersion(origin.dataset(), member.version()).orElse(null);
        if (record != null
            && lostVersions.containsVersion(member.version())
            && record.getTileId().equals(member.tileId())
            && record.getContentHash().equals(member.contentHash())) {
          LostTile tile =
              lostTiles.computeIfAbsent(member.version(), _ -> new LostTile(record.getDataset()));
          tile.chunkCount = member.chunkCount();
          tile.chunksBySegment.put(
              blobId, segment.chunksByMember().getOrDefault(member.version(), new BitSet()));
          foundSegments.computeIfAbsent(
              blobId,
              _ ->
                  AdoptSegments.Segment.newBuilder()
                      .setFile(
                          SwapFiles.Output.newBuilder()
                              .setContent(segment.content())
                              .addAllCopies(copies))
                      .setCompactionId(origin.compactionId())
                      .build());
        }
      }
    }

    private CompletableFuture<?> submitNextMoves() {
      String dataset = lostTiles.firstEntry().getValue().dataset;
      AdoptSegments.Builder command = AdoptSegments.newBuilder().setDataset(dataset);
      Set<Long> addedIds = new HashSet<>();
      int byteCount = 0;
      for (int count = 0; count < MAX_MOVE_COUNT && byteCount < TARGET_COMMAND_BYTES; count++) {
        Map.Entry<Long, LostTile> next = lostTiles.firstEntry();
        if (next == null || !next.getValue().dataset.equals(dataset)) {
          break;
        }
        lostTiles.remove(next.getKey());
        List<Long> segmentIds = findSegments(next.getValue(), addedIds);
        if (!segmentIds.isEmpty()) {
          command
              .addMovesBuilder()
              .setMemberVersion(next.getKey())
              .addAllSegmentBlobIds(segmentIds);
        }
        for (long blobId : segmentIds) {
          byteCount += Long.BYTES;
          if (catalog.findTile(blobId).isEmpty() && addedIds.add(blobId)) {
            AdoptSegments.Segment segment = Objects.requireNonNull(foundSegments.get(blobId));
            command.addNewSegments(segment);
            byteCount += segment.getSerializedSize();
          }
        }
      }
      if (command.getMovesCount() == 0) {
        return CompletableFuture.completedFuture(null);
      }
      return term.submit(Command.newBuilder().setAdoptSegments(command))
          .thenRun(
              () ->
                  LOG.info(
                      "found {} tiles of dataset {} in segments that are later than the backup",
                      command.getMovesCount(),
                      dataset));
    }

    /**
     * Prefers the segments that other tiles use, so that few are needed, and then the latest.
     * Returns none if the segments lack a chunk.
     */
    private List<Long> findSegments(LostTile tile, Set<Long> addedIds) {
      SequencedMap<Long, BitSet> candidates = new LinkedHashMap<>();
      tile.chunksBySegment.entrySet().stream()
          .sorted(
              Comparator.comparing(
                      (Map.Entry<Long, BitSet> entry) ->
                          addedIds.contains(entry.getKey())
                              || catalog.findTile(entry.getKey()).isPresent())
                  .thenComparing(Map.Entry::getKey)
                  .reversed())
          .forEach(entry -> candidates.put(entry.getKey(), entry.getValue()));
      return ChunkCover.findFiles(tile.chunkCount, candidates).orElse(List.of());
    }
  }
}

package io.kelvin.testing.simulation;

import com.google.protobuf.MessageLite;
import io.kelvin.core.Json;
import io.kelvin.fakes.FakeNetwork;
import io.kelvin.format.TileIndex;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.proto.BlobFileKind;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommandResult;
import io.kelvin.protocol.proto.DeleteBlobsRequest;
import io.kelvin.protocol.proto.QueryPhase;
import io.kelvin.protocol.proto.QueryRecord;
import io.kelvin.protocol.proto.SegmentRecord;
import io.kelvin.protocol.proto.SwapFiles;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.storage.BlobKey;
import io.kelvin.storage.BlobStore;
import io.kelvin.testing.MemoryBlobStore;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Checks that every chunk of every retained tile is in exactly one file of the present layout, and
 * that every file has an intact copy. The contents of a file are taken from a disk, and not from
 * the catalog.
 */
final class LayoutChecker implements FakeNetwork.Observer {
  private record Chunk(int number, int readingCount) {}

  private record IngestedTile(int formatVersion, List<Chunk> chunks) {}

  private final SimulatedCluster cluster;
  private final Faults faults;
  private final DeletionChecker deletions;
  private final BooleanSupplier hasDestroyedTiles;
  private final Map<CompactionEvent, Integer> eventCounts = new EnumMap<>(CompactionEvent.class);
  private final Map<Long, IngestedTile> tilesByVersion = new TreeMap<>();
  private final Map<Long, Long> tileVersionsByBlobId = new HashMap<>();

  /** The chunks of each segment, by the version of their tile. */
  private final Map<Long, Map<Long, List<Chunk>>> segmentsByBlobId = new HashMap<>();

  /** The blob ids of the inputs that were released without a replica or a redundant successor. */
  private final Set<Long> lostInputIds = new HashSet<>();

  LayoutChecker(
      SimulatedCluster cluster,
      Faults faults,
      DeletionChecker deletions,
      BooleanSupplier hasDestroyedTiles) {
    this.deletions = deletions;
    this.cluster = cluster;
    this.faults = faults;
    this.hasDestroyedTiles = hasDestroyedTiles;
    cluster.network.addObserver(this);
    cluster.raft.addCommitListener(this::checkCommit);
  }

  Map<CompactionEvent, Integer> getEventCounts() {
    return eventCounts;
  }

  /** Names a replaced or deleted tile that is still retained, and may have no file of its own. */
  Optional<String> findUnpurgedTile() {
    return tilesByVersion.keySet().stream()
        .flatMap(version -> findTile(version).stream())
        .filter(tile -> tile.getEndVersion() != 0)
        .map(tile -> tile.getTileId() + " has been replaced or deleted, and is not purged")
        .findFirst();
  }

  /** Names a segment that has chunks of a tile that is no longer retained. */
  Optional<String> findPurgedReadings() {
    return cluster.getRetainedTiles().stream()
        .filter(TileRecord::getIsSegment)
        .filter(
            file ->
                segmentsByBlobId.get(file.getBlobId()).keySet().stream()
                    .anyMatch(version -> findTile(version).isEmpty()))
        .map(file -> file.getTileId() + " still has readings of a purged tile")
        .findFirst();
  }

  @Override
  public void onRequest(FakeNetwork.Call call) {
    if (call.request() instanceof DeleteBlobsRequest request
        && request.getKind() == BlobKind.BLOB_KIND_TILE) {
      request.getIdsList().stream()
          .filter(lostInputIds::contains)
          .forEach(this::checkLostInputDeletion);
    }
  }

  @Override
  public void onResponse(FakeNetwork.Call call, MessageLite response) {
    if (call.method().id() == BlobMethods.DELETE_BLOBS.id() && call.to().startsWith("storage")) {
      checkCopies();
    }
  }

  private void checkCommit(Command command, CommandResult result) {
    if (command.hasAddTile()) {
      recordTile(result.getTile());
    } else if (command.hasSwapFiles()) {
      recordSwap(command.getSwapFiles());
    } else if (command.hasReleaseFiles() && result.getPurgedTilesCount() > 0) {
      checkRelease(command.getReleaseFiles().getLayoutVersion());
      checkReleasedChunks(result.getPurgedTilesList());
    }
    if (command.hasSwapFiles()
        || command.hasMoveTiles()
        || result.hasTile()
        || result.getPurgedTilesCount() > 0) {
      checkChunks();
      checkCopies();
    }
    countIf(
        command.hasAddReplicas()
            && result.getChangedBlobIdsList().stream().anyMatch(segmentsByBlobId::containsKey),
        CompactionEvent.SEGMENT_REPAIRED);
    countQueryEvents(command, result.getQuery());
  }

  private void recordTile(TileRecord tile) {
    if (tilesByVersion.containsKey(tile.getVersion())) {
      return;
    }
    tileVersionsByBlobId.put(tile.getBlobId(), tile.getVersion());
    readIndex(tile.getBlobId(), tile.getIndexLength())
        .map(
            index ->
                new IngestedTile(
                    index.getVersion(),
                    IntStream.range(0, index.getChunkCount())
                        .mapToObj(chunk -> new Chunk(chunk, index.getReadingCount(chunk)))
                        .toList()))
        .ifPresent(ingested -> tilesByVersion.put(tile.getVersion(), ingested));
  }

  private void recordSwap(SwapFiles swap) {
    for (SwapFiles.Output output : swap.getOutputsList()) {
      long blobId = output.getContent().getBlobId();
      if (!segmentsByBlobId.containsKey(blobId) && cluster.catalog.findTile(blobId).isPresent()) {
        checkNewCopies(cluster.catalog.findTile(blobId).orElseThrow());
        segmentsByBlobId.put(blobId, new TreeMap<>());
        readIndex(blobId, output.getContent().getIndexLength())
            .ifPresent(index -> recordSegment(segmentsByBlobId.get(blobId), index));
      }
    }
    countIf(true, CompactionEvent.SWAP);
    countIf(!cluster.catalog.getActiveQueries().isEmpty(), CompactionEvent.SWAP_DURING_QUERY);
    countIf(
        swap.getInputBlobIdsList().stream().anyMatch(segmentsByBlobId::containsKey),
        CompactionEvent.SEGMENT_REWRITTEN);
    List<TileRecord> tiles =
        swap.getInputBlobIdsList().stream()
            .filter(tileVersionsByBlobId::containsKey)
            .flatMap(blobId -> findTile(tileVersionsByBlobId.get(blobId)).stream())
            .toList();
    countIf(
        tiles.stream().anyMatch(tile -> tile.getEndVersion() != 0),
        CompactionEvent.SWAP_OF_ENDED_TILE);
    countIf(
        tiles.stream().anyMatch(tile -> cluster.listBlobIdsOf(tile).size() > 1),
        CompactionEvent.TILE_SPLIT);
  }

  private void recordSegment(Map<Long, List<Chunk>> chunksByVersion, TileIndex index) {
    for (int chunk = 0; chunk < index.getChunkCount(); chunk++) {
      chunksByVersion
          .computeIfAbsent(index.getMemberVersion(chunk), _ -> new ArrayList<>())
          .add(new Chunk(index.getOriginalChunk(chunk), index.getReadingCount(chunk)));
    }
    long formatCount =
        chunksByVersion.keySet().stream()
            .filter(tilesByVersion::containsKey)
            .map(version -> tilesByVersion.get(version).formatVersion())
            .distinct()
            .count();
    countIf(formatCount > 1, CompactionEvent.FORMATS_MIXED);
  }

  /** Checks P2 at the instant of a swap: {@code replica_count} disks have the segment durably. */
  private void checkNewCopies(TileRecord segment) {
    BlobKey key = SimulatedCluster.getKey(segment);
    List<SimulatedDataNode> holders =
        cluster.getReplicas(segment).stream()
            .filter(
                node ->
                    node.disk.copyDurableBlobs().getInfo(key) != null || faults.isLossUnknown(node))
            .toList();
    if (holders.size() < cluster.configuration.replicaCount()) {
      cluster.reportFailure(
          "P2: %s is swapped in, and only on %s".formatted(segment.getTileId(), holders));
    }
  }

  private void checkRelease(long layoutVersion) {
    countIf(true, CompactionEvent.RELEASE);
    for (QueryRecord query : cluster.catalog.getActiveQueries()) {
      if (query.getSpec().getLayoutVersion() < layoutVersion) {
        cluster.reportFailure(
            "the files up to layout %d are released while a query reads layout %d"
                .formatted(layoutVersion, query.getSpec().getLayoutVersion()));
      }
    }
  }

  /**
   * Each retained chunk of a released file must be in a remaining file that is redundant, unless
   * its tile has ended and the file has no replica that the release could delete. {@link
   * #onRequest} then checks the deletion of any copy instead.
   */
  private void checkReleasedChunks(List<TileRecord> releasedFiles) {
    Map<Long, Set<Chunk>> keptChunks = findRedundantChunks();
    for (TileRecord file : releasedFiles) {
      for (TileRecord tile : listUncoveredTiles(file.getBlobId(), keptChunks)) {
        if (file.getReplicaNodeNumbersCount() == 0 && tile.getEndVersion() != 0) {
          lostInputIds.add(file.getBlobId());
        } else {
          cluster.reportFailure(
              "P2: blob %x is released without verified copies of version %d"
                  .formatted(file.getBlobId(), tile.getVersion()));
        }
      }
    }
  }

  private void checkLostInputDeletion(long blobId) {
    if (findIntactCopy(copyDisks(), SimulatedCluster.getKey(blobId)).isEmpty()) {
      return;
    }
    for (TileRecord tile : listUncoveredTiles(blobId, findRedundantChunks())) {
      cluster.reportFailure(
          "P2: blob %x is deleted without verified copies of version %d"
              .formatted(blobId, tile.getVersion()));
    }
  }

  /**
   * Returns the retained tiles that have a chunk in {@code blobId} and not in {@code keptChunks}.
   */
  private List<TileRecord> listUncoveredTiles(long blobId, Map<Long, Set<Chunk>> keptChunks) {
    return getContents(blobId).entrySet().stream()
        .filter(
            entry ->
                !keptChunks.getOrDefault(entry.getKey(), Set.of()).containsAll(entry.getValue()))
        .flatMap(entry -> findTile(entry.getKey()).stream())
        .toList();
  }

  private Map<Long, Set<Chunk>> findRedundantChunks() {
    Map<Long, Set<Chunk>> keptChunks = new HashMap<>();
    cluster.getRetainedTiles().stream()
        .map(TileRecord::getBlobId)
        .filter(deletions::isRedundant)
        .forEach(
            blobId ->
                getContents(blobId)
                    .forEach(
                        (version, chunks) ->
                            keptChunks
                                .computeIfAbsent(version, _ -> new HashSet<>())
                                .addAll(chunks)));
    return keptChunks;
  }

  private Map<Long, List<Chunk>> getContents(long blobId) {
    Long version = tileVersionsByBlobId.get(blobId);
    return version != null && tilesByVersion.containsKey(version)
        ? Map.of(version, tilesByVersion.get(version).chunks())
        : segmentsByBlobId.getOrDefault(blobId, Map.of());
  }

  private void checkChunks() {
    if (hasDestroyedTiles.getAsBoolean()) {
      return;
    }
    Map<Long, List<Chunk>> chunksByVersion = new HashMap<>();
    for (TileRecord file : cluster.getRetainedTiles()) {
      Map<Long, List<Chunk>> contents = Map.of();
      if (!file.getIsSegment() && !file.getIsCompacted()) {
        contents = Map.of(file.getVersion(), tilesByVersion.get(file.getVersion()).chunks());
      } else if (file.getIsSegment()
          && cluster.catalog.findSegment(file.getBlobId()).orElseThrow().getRetiredVersion() == 0) {
        contents = listCountedChunks(file.getBlobId());
      }
      contents.forEach(
          (version, chunks) ->
              chunksByVersion.computeIfAbsent(version, _ -> new ArrayList<>()).addAll(chunks));
    }
    tilesByVersion.forEach(
        (version, tile) -> {
          List<Chunk> chunks = chunksByVersion.getOrDefault(version, List.of());
          if (findTile(version).isPresent()
              && (chunks.size() != tile.chunks().size() || !chunks.containsAll(tile.chunks()))) {
            cluster.reportFailure(
                "the layout has the chunks %s of version %d, expected %s"
                    .formatted(chunks, version, tile.chunks()));
          }
        });
  }

  /** Leaves out the members that queries exclude because they have moved to other files. */
  private Map<Long, List<Chunk>> listCountedChunks(long segmentId) {
    SegmentRecord segment = cluster.catalog.findSegment(segmentId).orElseThrow();
    Map<Long, List<Chunk>> contents = new TreeMap<>(segmentsByBlobId.get(segmentId));
    for (int index = 0; index < segment.getMemberEndVersionsCount(); index++) {
      if (segment.getMemberEndVersions(index) == 0) {
        contents.remove(segment.getContent().getMemberVersions(index));
      }
    }
    return contents;
  }

  /** Retired files count too, since running queries read them. */
  private void checkCopies() {
    if (hasDestroyedTiles.getAsBoolean()) {
      return;
    }
    List<MemoryBlobStore> disks = copyDisks();
    for (TileRecord file : cluster.getRetainedTiles()) {
      if (findIntactCopy(disks, SimulatedCluster.getKey(file)).isEmpty()) {
        cluster.reportFailure("P2: " + file.getTileId() + " has no intact copy");
      }
    }
  }

  private void countQueryEvents(Command command, QueryRecord query) {
    long layoutVersion = query.getSpec().getLayoutVersion();
    countIf(
        command.hasFinishRecomputation()
            && layoutVersion < cluster.catalog.getFileLayout(TestQuery.DATASET).getVersion(),
        CompactionEvent.RECOMPUTATION_IN_LATER_LAYOUT);
    if (command.hasFinishQuery()
        && query.getPhase() == QueryPhase.QUERY_PHASE_SUCCEEDED
        && layoutVersion != 0) {
      countIf(true, CompactionEvent.QUERY_OF_SEGMENTS);
      countIf(
          query.getSpec().getSnapshotVersion() < layoutVersion,
          CompactionEvent.QUERY_OF_SNAPSHOT_BEFORE_SWAP);
      countIf(
          Json.getLong(Json.parseObject(query.getStatsJson()), "bytes_reused") > 0,
          CompactionEvent.STATE_REUSED_ON_SEGMENTS);
    }
  }

  private Optional<TileRecord> findTile(long version) {
    return cluster.catalog.findTileByVersion(TestQuery.DATASET, version);
  }

  /** Returns nothing only if the file is lost, which {@link #checkCopies} reports. */
  private Optional<TileIndex> readIndex(long blobId, int indexLength) {
    BlobKey key = SimulatedCluster.getKey(blobId);
    BlobStore.Range range = new BlobStore.Range(key, 0, indexLength);
    return findIntactCopy(copyDisks(), key)
        .map(
            disk ->
                TileIndex.parse(disk.readFile(BlobFileKind.BLOB_FILE_KIND_STORED, range).bytes()));
  }

  /** The copies have only durable files, and none of the faults that leave the bytes intact. */
  private List<MemoryBlobStore> copyDisks() {
    return cluster.storageNodes.stream().map(node -> node.disk.copyDurableBlobs()).toList();
  }

  private static Optional<MemoryBlobStore> findIntactCopy(
      List<MemoryBlobStore> disks, BlobKey key) {
    return disks.stream()
        .filter(disk -> disk.verify(key) == BlobStore.Condition.INTACT)
        .findFirst();
  }

  private void countIf(boolean hasOccurred, CompactionEvent event) {
    if (hasOccurred) {
      eventCounts.merge(event, 1, Integer::sum);
    }
  }
}

package io.kelvin.catalog;

import io.kelvin.core.Bounds;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.core.PositionSample;
import io.kelvin.protocol.proto.AddReplicas;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.ClassifyTiles;
import io.kelvin.protocol.proto.CommandResult;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.DeleteTile;
import io.kelvin.protocol.proto.NodeRecord;
import io.kelvin.protocol.proto.RecordSources;
import io.kelvin.protocol.proto.RemoveReplicas;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.protocol.proto.TileSection;
import io.kelvin.protocol.proto.UploadMetadata;
import io.kelvin.protocol.proto.VariableInfo;
import io.kelvin.protocol.proto.VariableSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The rules by which tiles are committed, deleted, replicated and purged. */
final class TileCommands {
  private static final int MAX_SECTION_COUNT = 16;
  private static final int MAX_COORDINATE_COUNT = 8192;
  private static final int MAX_DATASET_COUNT = 10_000;
  private static final int MAX_DATASET_NAME_LENGTH = 255;
  private static final int MAX_TILE_ID_LENGTH = 1024;
  private static final int MAX_CONTENT_HASH_LENGTH = 256;
  private static final int MAX_PURGED_TILE_COUNT = 4096;

  /** The number of versions of one tile id that are searched for a request id. */
  private static final int MAX_HISTORY_DEPTH = 1000;

  private final TileTable tiles;
  private final VersionHistory history;
  private final NodeRegistry nodes;
  private final BlobIds blobIds;

  TileCommands(TileTable tiles, VersionHistory history, NodeRegistry nodes, BlobIds blobIds) {
    this.tiles = tiles;
    this.history = history;
    this.nodes = nodes;
    this.blobIds = blobIds;
  }

  TileRecord commitTile(CommitTile commit, long timeMillis) {
    Tile acknowledged = findAcknowledged(commit);
    if (acknowledged != null) {
      return tiles.toRecord(acknowledged);
    }
    Bounds bounds = validateSummary(commit);
    int[] nodeNumbers = validateCopies(commit);
    boolean isNewDataset = !tiles.getDatasets().containsKey(commit.getDataset());
    if (tiles.isFull() || (isNewDataset && tiles.getDatasets().size() >= MAX_DATASET_COUNT)) {
      throw Rejections.create(
          ErrorCode.REFUSED,
          "the catalog is full: it holds at most %d datasets and about 2 billion tiles",
          MAX_DATASET_COUNT);
    }
    Tile latest = tiles.findLatest(commit.getDataset(), commit.getTileId());
    List<Tile> supersededTiles = new DuplicateRules(tiles, commit, bounds).findSupersededTiles();
    List<Tile> endedTiles = new ArrayList<>(supersededTiles);
    if (latest != null && latest.isLive()) {
      endedTiles.add(latest);
    }
    Dataset dataset = tiles.getDatasets().get(commit.getDataset());
    if (commit.hasPositionHash() && dataset != null) {
      List<TileDetails> endedDetails = endedTiles.stream().map(Tile::getDetails).toList();
      // A corrected coordinate must not give the names of the replaced tile to other levels.
      boolean changesOnlyMetadata =
          latest != null
              && replacesMetadata(commit)
              && latest.getDetails().contentHash().equals(commit.getContentHash());
      dataset.summary().checkSources(commit, changesOnlyMetadata ? List.of() : endedTiles);
      dataset.summary().checkUnits(commit, endedDetails);
    }
    long version = history.incrementVersion(timeMillis);
    long oldestVersion = history.getOldestVersion();
    Tile tile = tiles.add(commit, bounds, version, oldestVersion, nodeNumbers, latest);
    endedTiles.forEach(ended -> tiles.markEnded(ended, version, oldestVersion, 0));
    return tiles.toRecord(tile).toBuilder()
        .addAllSupersededTileIds(
            supersededTiles.stream().map(ended -> ended.getDetails().tileId()).toList())
        .build();
  }

  /** See {@link Catalog#checkNewCommit}. */
  CommitTile checkNewCommit(CommitTile commit) {
    Dataset dataset = tiles.getDatasets().get(commit.getDataset());
    if (dataset == null) {
      return commit;
    }
    Bounds bounds = validateSummary(commit);
    if (commit.getReplace()) {
      dataset.summary().checkSources(commit, List.of());
    }
    DuplicateRules rules = new DuplicateRules(tiles, commit, bounds);
    rules.checkKeptUnhashedTiles();
    return rules.checkUnsampledTiles() ? commit.toBuilder().setKeepBoth(true).build() : commit;
  }

  List<Tile> findUnhashedTiles(CommitTile commit) {
    return new DuplicateRules(tiles, commit, validateSummary(commit)).findUnhashedTiles();
  }

  /** Returns the version that acknowledges {@code commit}, or null if it can add one. */
  @Nullable Tile findAcknowledged(CommitTile commit) {
    String dataset = commit.getDataset();
    String tileId = commit.getTileId();
    Rejections.checkName("dataset", dataset, MAX_DATASET_NAME_LENGTH);
    Rejections.checkName("tile_id", tileId, MAX_TILE_ID_LENGTH);
    Rejections.checkName("content_hash", commit.getContentHash(), MAX_CONTENT_HASH_LENGTH);
    Tile latest = tiles.findLatest(dataset, tileId);
    Tile retried =
        findByRequest(
            latest,
            commit.getRequestId(),
            tile ->
                tile.getDetails().contentHash().equals(commit.getContentHash())
                    ? tile.getDetails().requestHash()
                    : 0);
    if (retried != null) {
      return retried;
    }
    if (latest != null && latest.isLive()) {
      boolean isSameContent = latest.getDetails().contentHash().equals(commit.getContentHash());
      if (isSameContent && !replacesMetadata(commit) && tiles.getReplicas(latest).length > 0) {
        return latest;
      }
      if (!isSameContent && !commit.getReplace()) {
        throw Rejections.create(
            ErrorCode.CONFLICT,
            "%s already has different content, at version %d; use --replace to replace it",
            describeTile(dataset, tileId),
            latest.getVersion());
      }
    }
    if (commit.hasBaseVersion()) {
      long lastChange =
          latest == null
              ? history.getPurgedEndVersion(Hashes.hashTileId(dataset, tileId))
              : Math.max(latest.getVersion(), latest.getEndVersion());
      checkBaseVersion(dataset, tileId, lastChange, commit.getBaseVersion());
    }
    return null;
  }

  boolean replacesMetadata(CommitTile commit) {
    Tile latest = tiles.findLatest(commit.getDataset(), commit.getTileId());
    return commit.getReplace()
        && commit.getComparesReplacedLevel()
        && latest != null
        && new CoordinateComparator(commit).changesMetadataOf(latest);
  }

  /** Searches {@code latest} and its predecessors for the hash of {@code requestId}. */
  private @Nullable Tile findByRequest(
      @Nullable Tile latest, String requestId, ToLongFunction<Tile> getRequestHash) {
    if (latest == null || requestId.isEmpty()) {
      return null;
    }
    long requestHash = Hashes.hashRequestId(requestId);
    Tile tile = latest;
    for (int depth = 0; tile != null && depth < MAX_HISTORY_DEPTH; depth++) {
      if (getRequestHash.applyAsLong(tile) == requestHash) {
        return tile;
      }
      tile = tiles.findPrevious(tile);
    }
    return null;
  }

  private static void checkBaseVersion(
      String dataset, String tileId, long lastChange, long baseVersion) {
    if (lastChange > baseVersion) {
      throw Rejections.create(
          ErrorCode.CONFLICT,
          "%s changed at version %d, after this request's base_version %d; send a new request",
          describeTile(dataset, tileId),
          lastChange,
          baseVersion);
    }
  }

  /** Checks the sections and variables, and returns the union of the sections, if there are any. */
  private static @Nullable Bounds validateSummary(CommitTile commit) {
    try {
      if (commit.getSectionsCount() > MAX_SECTION_COUNT) {
        throw new IllegalArgumentException(
            "%d sections exceed %d".formatted(commit.getSectionsCount(), MAX_SECTION_COUNT));
      }
      Set<String> names = new HashSet<>();
      for (VariableInfo variable : commit.getVariablesList()) {
        if (!names.add(variable.getName())) {
          throw new IllegalArgumentException("two variables are named " + variable.getName());
        }
      }
      validateMetadata(commit.getMetadata(), names);
      Bounds union = null;
      long nextChunk = 0;
      for (TileSection section : commit.getSectionsList()) {
        if (section.getFirstChunk() < nextChunk || section.getChunkCount() <= 0) {
          throw new IllegalArgumentException(
              "the section at chunk %d is empty or out of order"
                  .formatted(section.getFirstChunk()));
        }
        nextChunk = (long) section.getFirstChunk() + section.getChunkCount();
        Bounds bounds = DatasetSummary.getBounds(section);
        union = union == null ? bounds : union.union(bounds);
      }
      return union;
    } catch (IllegalArgumentException e) {
      throw Rejections.create(
          ErrorCode.INVALID_INPUT,
          "%s has an invalid summary: %s",
          describeTile(commit.getDataset(), commit.getTileId()),
          String.valueOf(e.getMessage()));
    }
  }

  private static void validateMetadata(UploadMetadata metadata, Set<String> variableNames) {
    Set<String> unusedNames = new HashSet<>(variableNames);
    Set<String> sources = new HashSet<>();
    for (VariableSource variable : metadata.getSourcesList()) {
      if (!unusedNames.remove(variable.getName()) || !sources.add(variable.getSource())) {
        throw new IllegalArgumentException(
            "sources has an unknown variable or a repeated source at "
                + Json.describe(variable.getName()));
      }
    }
    if (metadata.getCoordinatesCount() > MAX_COORDINATE_COUNT) {
      throw new IllegalArgumentException(
          "%d coordinate_hashes exceed %d"
              .formatted(metadata.getCoordinatesCount(), MAX_COORDINATE_COUNT));
    }
    List<Float> degrees = metadata.getSampleDegreesList();
    float tolerance = metadata.getToleranceDegrees();
    if (!degrees.isEmpty()
        && !(degrees.size() == PositionSample.VALUE_COUNT
            && degrees.stream().allMatch(value -> Math.abs(value) <= 360)
            && tolerance >= 0
            && tolerance <= PositionSample.MAX_TOLERANCE_DEGREES)) {
      throw new IllegalArgumentException(
          "the sample needs %d degrees from -360 to 360, and tolerance_degrees from 0 to %s"
              .formatted(PositionSample.VALUE_COUNT, PositionSample.MAX_TOLERANCE_DEGREES));
    }
  }

  /** Checks the blob id and the copies, and returns the node numbers of the current copies. */
  private int[] validateCopies(CommitTile commit) {
    long blobId = commit.getBlobId();
    if (blobId < blobIds.getWatermark() || tiles.findByBlobId(blobId) != null) {
      throw Rejections.create(
          ErrorCode.FENCED,
          "blob id %d is in use or below the collection watermark %d; upload the tile again",
          blobId,
          blobIds.getWatermark());
    }
    int[] nodeNumbers =
        commit.getCopiesList().stream()
            .flatMap(copy -> nodes.findCurrentStorageNode(copy).stream())
            .mapToInt(NodeRecord::getNodeNumber)
            .sorted()
            .distinct()
            .toArray();
    int requiredCount = Math.max(2, commit.getMinCopyCount());
    if (nodeNumbers.length < requiredCount) {
      throw Rejections.create(
          ErrorCode.FENCED,
          "%s needs %d copies on storage nodes that have not restarted or been dropped since the"
              + " write, but has %d among %s; upload the tile again",
          describeTile(commit.getDataset(), commit.getTileId()),
          requiredCount,
          nodeNumbers.length,
          commit.getCopiesList().stream().map(BlobCopy::getNodeId).toList());
    }
    return nodeNumbers;
  }

  TileRecord deleteTile(DeleteTile delete, long timeMillis) {
    Tile latest = tiles.findLatest(delete.getDataset(), delete.getTileId());
    Tile retried =
        findByRequest(
            latest, delete.getRequestId(), tile -> tile.getSegment().getEndRequestHash(tile.row()));
    if (retried != null) {
      return tiles.toRecord(retried);
    }
    if (latest == null || !latest.isLive()) {
      throw Rejections.create(
          ErrorCode.NOT_FOUND,
          "%s does not exist",
          describeTile(delete.getDataset(), delete.getTileId()));
    }
    if (delete.hasBaseVersion()) {
      checkBaseVersion(
          delete.getDataset(), delete.getTileId(), latest.getVersion(), delete.getBaseVersion());
    }
    tiles.markEnded(
        latest,
        history.incrementVersion(timeMillis),
        history.getOldestVersion(),
        Hashes.hashRequestId(delete.getRequestId()));
    return tiles.toRecord(latest);
  }

  boolean hasUnrecordedSources(RecordSources command) {
    Tile tile = tiles.findByBlobId(command.getBlobId());
    return tile != null
        && tile.isLive()
        && tile.getSummary().hasUnrecordedSources(tile, command.getSourcesList());
  }

  void recordSources(RecordSources command) {
    Tile tile = tiles.findByBlobId(command.getBlobId());
    if (tile == null || !hasUnrecordedSources(command)) {
      return;
    }
    DatasetSummary summary = tile.getSummary();
    TileDetails details = tile.getDetails();
    try {
      validateMetadata(
          UploadMetadata.newBuilder().addAllSources(command.getSourcesList()).build(),
          Set.copyOf(summary.getSchema(details).variableNames()));
    } catch (IllegalArgumentException e) {
      throw Rejections.create(
          ErrorCode.INVALID_INPUT,
          "%s has invalid metadata: %s",
          describeTile(summary.getName(), details.tileId()),
          String.valueOf(e.getMessage()));
    }
    summary.recordSources(tile, command.getSourcesList());
  }

  void classifyTiles(ClassifyTiles command) {
    for (ClassifyTiles.Entry entry : command.getTilesList()) {
      Tile tile = tiles.findByBlobId(entry.getBlobId());
      if (tile != null) {
        tile.getSummary()
            .classifyTile(
                tile,
                entry.getVariablesList(),
                history.getVersion() + 1,
                history.getOldestVersion());
      }
    }
  }

  List<Long> addReplicas(AddReplicas command) {
    BlobCopy copy = command.getCopy();
    int nodeNumber =
        nodes
            .findCurrentStorageNode(copy)
            .orElseThrow(() -> createFencedError(copy.getNodeId(), copy.getIncarnation()))
            .getNodeNumber();
    return updateReplicas(
        command.getBlobIdsList(),
        replicas ->
            IntStream.concat(Arrays.stream(replicas), IntStream.of(nodeNumber))
                .sorted()
                .distinct()
                .toArray());
  }

  List<Long> removeReplicas(RemoveReplicas command) {
    NodeRecord node = nodes.getNode(command.getNodeId());
    if (command.hasIncarnation() && command.getIncarnation() != node.getInfo().getIncarnation()) {
      throw createFencedError(command.getNodeId(), command.getIncarnation());
    }
    return updateReplicas(
        command.getBlobIdsList(),
        replicas ->
            replicas.length <= command.getMinRemainingCount()
                ? replicas
                : Arrays.stream(replicas)
                    .filter(number -> number != node.getNodeNumber())
                    .toArray());
  }

  /** Applies {@code update} to the replicas of each known blob, and returns the changed ids. */
  private List<Long> updateReplicas(List<Long> ids, UnaryOperator<int[]> update) {
    List<Long> changedIds = new ArrayList<>();
    for (long blobId : ids) {
      Tile tile = tiles.findByBlobId(blobId);
      if (tile != null) {
        int[] replicas = update.apply(tiles.getReplicas(tile));
        if (replicas.length != tiles.getReplicas(tile).length) {
          tiles.setReplicas(tile, replicas);
          changedIds.add(blobId);
        }
      }
    }
    return changedIds;
  }

  /** Purges a bounded number of the tiles that no version from {@code oldestVersion} on sees. */
  void purgeTiles(long oldestVersion, int exactPurgeCount, CommandResult.Builder result) {
    long compactionCount = tiles.getCompactionCount();
    for (Tile tile; (tile = tiles.findPurgeable(oldestVersion)) != null; ) {
      // A compaction takes milliseconds, so one command does only a few.
      if (result.getPurgedTilesCount() == MAX_PURGED_TILE_COUNT
          || tiles.getCompactionCount() > compactionCount + 8) {
        result.setHasMore(true);
        return;
      }
      result.addPurgedTiles(
          TileRecord.newBuilder()
              .setBlobId(tile.getBlobId())
              .addAllReplicaNodeNumbers(Arrays.stream(tiles.getReplicas(tile)).boxed().toList()));
      history.recordPurge(tile.getTileIdHash(), tile.getEndVersion(), exactPurgeCount);
      tiles.purge(tile);
    }
  }

  private static KelvinException createFencedError(String nodeId, long incarnation) {
    return Rejections.create(
        ErrorCode.FENCED,
        "incarnation %x is not the current one of storage node %s",
        incarnation,
        nodeId);
  }

  private static String describeTile(String dataset, String tileId) {
    return "tile %s of dataset %s".formatted(Json.describe(tileId), Json.describe(dataset));
  }
}

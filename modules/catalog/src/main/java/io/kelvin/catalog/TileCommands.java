package io.kelvin.catalog;

import io.kelvin.core.Bounds;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.AddReplicas;
import io.kelvin.protocol.proto.AddTile;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.ClassifyTiles;
import io.kelvin.protocol.proto.CommandResult;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.DeleteTile;
import io.kelvin.protocol.proto.NodeRecord;
import io.kelvin.protocol.proto.RecordSources;
import io.kelvin.protocol.proto.RemoveReplicas;
import io.kelvin.protocol.proto.SetDeclarations;
import io.kelvin.protocol.proto.SetFingerprints;
import io.kelvin.protocol.proto.TileRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Applies the commands that add, delete, replicate and purge tiles. */
final class TileCommands {
  private static final int MAX_PURGED_TILE_COUNT = 4096;

  /** In pairs of a tile and a segment. A replay uses these two, so their values are frozen. */
  private static final int MAX_PURGE_SEGMENT_WORK = 1 << 13;

  private static final int SEGMENT_SEARCH_WORK = 1 << 10;

  private final TileTable tiles;
  private final VersionHistory history;
  private final NodeRegistry nodes;
  private final BlobIds blobIds;
  private final UploadChecks checks;

  TileCommands(TileTable tiles, VersionHistory history, NodeRegistry nodes, BlobIds blobIds) {
    this.tiles = tiles;
    this.history = history;
    this.nodes = nodes;
    this.blobIds = blobIds;
    checks = new UploadChecks(tiles, history);
  }

  TileRecord addTile(AddTile command, long timeMillis) {
    CommitTile commit = command.getTile();
    UploadChecks.checkNotDeleted(tiles, commit.getDataset());
    Tile repeated = tiles.findByBlobId(commit.getBlobId());
    if (repeated != null
        && repeated.getDetails().tileId().equals(commit.getTileId())
        && repeated.getDetails().requestHash() == Hashes.hashRequestId(commit.getRequestId())) {
      return tiles.toRecord(repeated);
    }
    int[] nodeNumbers = validateCopies(commit);
    Tile replaced = tiles.findLive(commit.getDataset(), commit.getTileId());
    if (replaced != null && !command.getEndedBlobIdsList().contains(replaced.getBlobId())) {
      throw createStaleDecisionError(commit);
    }
    List<Tile> endedTiles = new ArrayList<>();
    for (long blobId : command.getEndedBlobIdsList()) {
      Tile ended = tiles.findByBlobId(blobId);
      if (ended == null || !ended.isLive()) {
        throw createStaleDecisionError(commit);
      }
      endedTiles.add(ended);
    }
    TileRecord record = storeTile(commit, nodeNumbers, endedTiles, timeMillis);
    for (String tileId : command.getGroupTileIdsList()) {
      Tile member = tiles.findLive(commit.getDataset(), tileId);
      if (member != null) {
        member.getSummary().getGroups().addMember(tileId, command.getGroupId());
      }
    }
    return record;
  }

  private static KelvinException createStaleDecisionError(CommitTile commit) {
    return Rejections.create(
        ErrorCode.CONFLICT,
        "the tiles that %s ends have changed since the leader accepted it",
        UploadChecks.describeTile(commit.getDataset(), commit.getTileId()));
  }

  /** Adds a version that sees {@code commit} in place of the live {@code endedTiles}. */
  TileRecord storeTile(
      CommitTile commit, int[] nodeNumbers, List<Tile> endedTiles, long timeMillis) {
    if (tiles.isFull()) {
      throw Rejections.create(
          ErrorCode.REFUSED, "the catalog is full: it holds about 2 billion tiles");
    }
    Bounds bounds =
        commit.getSectionsList().stream()
            .map(DatasetSummary::getBounds)
            .reduce(Bounds::union)
            .orElse(null);
    Tile latest = tiles.findLatest(commit.getDataset(), commit.getTileId());
    long version = history.incrementVersion(timeMillis);
    long oldestVersion = history.getOldestVersion();
    Tile tile =
        tiles.add(
            commit, bounds, version, oldestVersion, nodeNumbers, latest, nodes.getFeatureLevel());
    TileRecord.Builder record = tiles.toRecord(tile).toBuilder();
    tiles.markEnded(endedTiles, version, oldestVersion, 0);
    for (Tile ended : endedTiles) {
      String tileId = ended.getDetails().tileId();
      if (!tileId.equals(commit.getTileId())) {
        record.addSupersededTileIds(tileId);
        ended.getSummary().getGroups().removeMember(tileId);
      }
    }
    return record.build();
  }

  /** Checks the blob id and the copies, and returns the node numbers of the current copies. */
  int[] validateCopies(CommitTile commit) {
    long blobId = commit.getBlobId();
    if (blobId < blobIds.getWatermark()
        || tiles.isBlobIdUsed(blobId)
        || blobIds.isReleased(blobId)) {
      throw Rejections.create(
          ErrorCode.FENCED,
          "blob id %d is in use or below the collection watermark %d; upload the tile again",
          blobId,
          blobIds.getWatermark());
    }
    int[] nodeNumbers = nodes.findCurrentNodeNumbers(commit.getCopiesList());
    int requiredCount = Math.max(2, commit.getMinCopyCount());
    if (nodeNumbers.length < requiredCount) {
      throw Rejections.create(
          ErrorCode.FENCED,
          "%s needs %d copies on storage nodes that have not restarted or been dropped since the"
              + " write, but has %d among %s; upload the tile again",
          UploadChecks.describeTile(commit.getDataset(), commit.getTileId()),
          requiredCount,
          nodeNumbers.length,
          commit.getCopiesList().stream().map(BlobCopy::getNodeId).toList());
    }
    return nodeNumbers;
  }

  TileRecord deleteTile(DeleteTile delete, long timeMillis) {
    UploadChecks.checkNotDeleted(tiles, delete.getDataset());
    Tile latest = tiles.findLatest(delete.getDataset(), delete.getTileId());
    Tile retried =
        checks.findByRequest(
            latest, delete.getRequestId(), tile -> tile.getBlock().getEndRequestHash(tile.row()));
    if (retried != null) {
      return tiles.toRecord(retried);
    }
    if (latest == null || !latest.isLive()) {
      throw Rejections.create(
          ErrorCode.NOT_FOUND,
          "%s does not exist",
          UploadChecks.describeTile(delete.getDataset(), delete.getTileId()));
    }
    if (delete.hasBaseVersion()) {
      UploadChecks.checkBaseVersion(
          delete.getDataset(), delete.getTileId(), latest.getVersion(), delete.getBaseVersion());
    }
    tiles.markEnded(
        List.of(latest),
        history.incrementVersion(timeMillis),
        history.getOldestVersion(),
        Hashes.hashRequestId(delete.getRequestId()));
    latest.getSummary().getGroups().removeMember(delete.getTileId());
    return tiles.toRecord(latest);
  }

  void setSources(RecordSources command) {
    Tile tile = tiles.findByBlobId(command.getBlobId());
    if (tile != null && tile.isLive()) {
      tile.getSummary().setSources(tile, command.getSourcesList());
    }
  }

  void setDeclarations(SetDeclarations command) {
    Tile tile = tiles.findByBlobId(command.getBlobId());
    if (tile != null && tile.isLive()) {
      tile.getSummary().setDeclarations(tile, command.getDeclarationsList());
    }
  }

  void setFingerprints(SetFingerprints command) {
    Dataset dataset = tiles.getDatasets().get(command.getDataset());
    for (SetFingerprints.Entry entry : command.getTilesList()) {
      Tile tile = dataset == null ? null : dataset.findTile(entry.getVersion());
      if (tile != null && tile.isLive()) {
        tile.getBlock().setFingerprint(tile.row(), entry.getFingerprint());
      }
    }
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
      Segment segment = tiles.getSegments().findSegment(blobId);
      if (segment != null) {
        int[] replicas = update.apply(tiles.getSegments().getReplicas(segment));
        if (replicas.length != tiles.getSegments().getReplicas(segment).length) {
          tiles.getSegments().setReplicas(segment, replicas);
          changedIds.add(blobId);
        }
      } else if (tile != null && tile.hasFile()) {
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
    long repackCount = tiles.getRepackCount();
    long startVersion = history.getVersion();
    // The segments that one command retires share a version, and so a release.
    LongSupplier layoutVersion =
        nodes.getFeatureLevel() < FeatureLevels.TILE_MOVES
            ? null
            : () ->
                history.getVersion() == startVersion
                    ? history.incrementLayoutVersion()
                    : history.getVersion();
    boolean limitsSegmentWork = nodes.getFeatureLevel() >= FeatureLevels.BOUNDED_PURGES;
    long segmentWork = 0;
    for (Tile first; (first = tiles.findPurgeable(oldestVersion)) != null; ) {
      if (isPurgeFull(result, repackCount)
          || (limitsSegmentWork && segmentWork >= MAX_PURGE_SEGMENT_WORK)) {
        result.setHasMore(true);
        return;
      }
      boolean hasSegments = first.getFiles().getSegments().getSize() > 0;
      MemberPurge group = tiles.startPurge(first, oldestVersion, layoutVersion);
      segmentWork += hasSegments ? SEGMENT_SEARCH_WORK + group.getMembershipCount() : 0;
      for (int index = 0;
          index < group.getMemberCount() && !isPurgeFull(result, repackCount);
          index++) {
        Tile tile = Objects.requireNonNull(tiles.findPurgeable(oldestVersion));
        result.addPurgedTiles(describePurge(tile.getBlobId(), tiles.getReplicas(tile)));
        history.recordPurge(tile.getTileIdHash(), tile.getEndVersion(), exactPurgeCount);
        for (Segment segment : tiles.purge(tile, group)) {
          result.addPurgedTiles(
              describePurge(segment.getBlobId(), tiles.getSegments().getReplicas(segment)));
        }
      }
      group.applyChanges();
    }
  }

  /** Repacking a block takes milliseconds, so one command does only a few. */
  private boolean isPurgeFull(CommandResult.Builder result, long startRepackCount) {
    return result.getPurgedTilesCount() >= MAX_PURGED_TILE_COUNT
        || tiles.getRepackCount() > startRepackCount + 8;
  }

  static TileRecord describePurge(long blobId, int[] replicaNodeNumbers) {
    return TileRecord.newBuilder()
        .setBlobId(blobId)
        .addAllReplicaNodeNumbers(Arrays.stream(replicaNodeNumbers).boxed().toList())
        .build();
  }

  private static KelvinException createFencedError(String nodeId, long incarnation) {
    return Rejections.create(
        ErrorCode.FENCED,
        "incarnation %x is not the current one of storage node %s",
        incarnation,
        nodeId);
  }
}
